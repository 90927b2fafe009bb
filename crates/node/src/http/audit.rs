//! `/v1/audit`: search, explain, verify, download and trim the audit trail.

use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use inforce_api::{
    Administration, AuditPage, AuditQuery, ExplainQuery, Explanation, Grant, Name, POSITION_HEADER,
    PastQuery, Paths, Problem, SegmentQuery, Segments, TrimRequest, Verification, VerifyQuery,
    WriteReply,
};
use inforce_audit::{ReadError, Reader, SegmentMeta};
use inforce_http::{Failures, Query};
use inforce_index::relate::Scope;
use inforce_ledger::{Pin, fold_subject};
use inforce_protocol::Position;
use inforce_rights::Act;
use tokio::time::timeout;

use super::auth::{Caller, Operator};
use super::problems::unavailable;
use super::questions::{answer, under_model};
use super::{Api, Shared};
use crate::audit::TrailCopy;

/// How often a wait for the trail looks at the disk. A watcher's heartbeat must take longer.
const STALL_POLL: Duration = Duration::from_millis(250);

/// Search the audit trail
#[utoipa::path(
    get,
    path = "/v1/audit",
    params(AuditQuery),
    responses((status = OK, description = "One page.", body = AuditPage), Failures)
)]
pub(super) async fn search(
    State(api): Shared,
    caller: Caller,
    Query(query): Query<AuditQuery>,
) -> Result<Json<AuditPage>, Problem> {
    let present = api.read(&caller).await?;
    let position = present.position();
    let only_stores = present.owned_stores();
    let query = AuditQuery {
        with_groups: query.with_groups && only_stores.is_none(),
        only_stores,
        ..query
    };
    let search = move |trail: &Reader| {
        let member = query.subject.as_ref().filter(|_| query.with_groups);
        let spellings = member.into_iter().flat_map(|member| member.spellings());
        let groups = Vec::from_iter(spellings.flat_map(|member| present.groups(&member)));
        let others = Vec::from_iter(query.subject.iter().flat_map(|it| other_cases(it, &present)));
        drop(present);
        trail.search_widely(&query, &others, &groups)
    };
    api.consult(position, search).await.map(Json)
}

/// If `subject` is a provider's user, the spellings of her that facts mention, and the folded one.
fn other_cases(subject: &Name, present: &Pin) -> Vec<Name> {
    let folded = present.person_since(subject).map(|_| fold_subject(subject).to_string());
    let names = present.other_spellings(subject).chain(folded).filter_map(|it| Name::new(it).ok());
    names.flat_map(|it| Vec::from_iter(it.spellings())).collect()
}

/// List every path by which a grant reaches a check, with who added each link and when
#[utoipa::path(
    get,
    path = "/v1/paths",
    params(Grant),
    responses((status = OK, description = "The decision, and the paths.", body = Paths), Failures)
)]
pub(super) async fn paths(
    State(api): Shared,
    caller: Caller,
    Query(check): Query<Grant>,
) -> Result<Json<Paths>, Problem> {
    let Json(paths) = answer(&api, &caller, move |pin| pin.paths(&check)).await?;
    api.consult(paths.explanation.position, move |trail| trail.attribute(paths)).await.map(Json)
}

/// Ask what a check would have answered at a time gone by, and why
#[utoipa::path(
    get,
    path = "/v1/audit/explain",
    params(PastQuery),
    responses((status = OK, description = "As of that time.", body = Explanation), Failures)
)]
pub(super) async fn explain_past(
    State(api): Shared,
    caller: Caller,
    Query(PastQuery { subject, action, resource, store, model, links, at }): Query<PastQuery>,
) -> Result<Json<Explanation>, Problem> {
    let present = api.read(&caller).await?;
    let check = ExplainQuery { subject, action, resource, store, model, context: None, links };
    let given = check.given()?;
    let position = present.position();
    let explain = move |trail: &Reader| match under_model(&check, &present)? {
        Some((scope, question)) => {
            trail.explain_at_in(Scope { given: Some(&given), ..scope }, question, at, &present)
        }
        None => trail.explain_at(&check.names(), at, &present),
    };
    api.consult(position, explain).await.map(Json)
}

/// Recompute the hash chain of this node's copy of the trail
#[utoipa::path(
    get,
    path = "/v1/audit/verify",
    params(VerifyQuery),
    responses((status = OK, description = "What was found.", body = Verification), Failures)
)]
pub(super) async fn verify(
    State(api): Shared,
    caller: Caller,
    Query(VerifyQuery { after, through }): Query<VerifyQuery>,
) -> Result<Json<Verification>, Problem> {
    let position = api.read(&caller).await?.position();
    let after = after.unwrap_or_default();
    let through = through.unwrap_or(position);
    let lacks_any = |trail: &Reader| Ok(trail.missing().is_ok_and(|it| !it.is_empty()));
    // A snapshot lists segments that only the peers have written, which is no fault of the trail.
    if api.node.audit.copy.get() == TrailCopy::Fetching && api.consult(position, lacks_any).await? {
        return Err(unavailable("this node is still fetching audit segments from its peers"));
    }
    api.consult(position, move |trail| trail.verify(after, through)).await.map(Json)
}

/// List the trail's sealed volumes, which a backup needs beside it
#[utoipa::path(
    get,
    path = "/v1/audit/volumes",
    responses((status = OK, description = "All of them.", body = Segments), Failures)
)]
pub(super) async fn volumes(State(api): Shared, caller: Caller) -> Result<Json<Segments>, Problem> {
    let position = api.read(&caller).await?.position();
    let list = |trail: &Reader| {
        Ok(Segments { spines: trail.sealed().iter().map(SegmentMeta::encode).collect() })
    };
    api.consult(position, list).await.map(Json)
}

/// Download one sealed volume
#[utoipa::path(
    get,
    path = "/v1/audit/volume",
    params(SegmentQuery),
    responses(
        (
            status = OK,
            description = "The file, which the node has just checked against the chain.",
            content_type = "application/octet-stream",
            body = String,
            headers(("Inforce-Position" = u64, description = "A position whose trail lists it."))
        ),
        Failures
    )
)]
pub(super) async fn volume(
    State(api): Shared,
    caller: Caller,
    Query(SegmentQuery { spine: segment }): Query<SegmentQuery>,
) -> Result<impl IntoResponse, Problem> {
    let position = api.read(&caller).await?.position();
    let name = SegmentMeta::decode(&segment).map(|segment| segment.file_name());
    let read = move |trail: &Reader| trail.file(&name.ok_or(ReadError::NoSuchSegment)?);
    let file = api.consult(position, read).await?;
    Ok(([(CONTENT_TYPE, "application/octet-stream")], [(POSITION_HEADER, position.0)], file))
}

/// Delete the oldest part of the trail, on every node
///
/// Needs the right `operate`. The chain goes on from the last entry deleted, and records this.
/// Entries younger than the node's `--audit-min-retention` cannot be deleted, even by root.
#[utoipa::path(
    post,
    path = "/v1/audit/trim",
    request_body = TrimRequest,
    responses((status = OK, description = "In force.", body = WriteReply), Failures)
)]
pub(super) async fn trim(
    State(api): Shared,
    Operator(actor): Operator,
    body: Body,
) -> Result<Json<WriteReply>, Problem> {
    let TrimRequest { before, reason } = api.bodies.json(body).await?;
    let action = Administration::Trim { before };
    api.act(Act::new(actor, action, reason)).await.map(Json)
}

impl Api {
    /// The trail, once it has been written up to `position`. On a disk that hangs it never is.
    pub(super) async fn trail(&self, position: Position) -> Result<Reader, Problem> {
        loop {
            if let Ok(trail) = timeout(STALL_POLL, self.node.audit.trail.through(position)).await {
                return trail.map_err(unavailable);
            }
            if self.node.log().stalled_disk().is_some() {
                return Err(unavailable(
                    "this node's disk has stalled, so its trail may be behind",
                ));
            }
        }
    }

    pub(super) async fn consult<T: Send + 'static>(
        &self,
        position: Position,
        ask: impl FnOnce(&Reader) -> Result<T, ReadError> + Send + 'static,
    ) -> Result<T, Problem> {
        let trail = self.trail(position).await?;
        Ok(self.searches.run(move || ask(&trail)).await??)
    }
}
