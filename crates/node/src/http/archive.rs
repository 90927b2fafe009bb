//! Routes around a restore: the log for an archiver, the seal before, and the release after.

use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use inforce_api::{
    Administration, AmendRequest, LogQuery, Problem, ProblemKind, Reason, ReleaseQuery,
    SealRequest, WriteReply,
};
use inforce_archive::Batch;
use inforce_http::{Charge, Failures, Query};
use inforce_log::{Committed, Phase};
use inforce_protocol::Origin;
use inforce_rights::{Act, Credential, Need, Refusal};
use tokio::time::timeout;

use super::auth::{Caller, Operator};
use super::problems::unavailable;
use super::{Api, Shared};
use crate::release::Review;
use crate::shared_state::with_state;

/// An idle log gets a barrier this often. So the age of an archive's last entry is its lag, and a
/// node that is cut off fails rather than saying that there is no news.
const HEARTBEAT: Duration = Duration::from_secs(2);

const BATCH_BYTES: usize = 4 << 20;

/// Fetch the next committed entries of the log, for `inforce archive`
///
/// Needs the rights `operate` and `read`. It waits for at least one entry, and fails with `gone` if
/// this node's log does not go on from `after`.
#[utoipa::path(
    get,
    path = "/v1/log",
    params(LogQuery),
    responses(
        (
            status = OK,
            description = "In the archive's own encoding.",
            content_type = "application/octet-stream",
            body = String
        ),
        Failures
    )
)]
pub(super) async fn log(
    State(api): Shared,
    caller: Caller,
    Query(end): Query<LogQuery>,
) -> Result<Vec<u8>, Problem> {
    for need in [Need::Operate, Need::Read] {
        api.admit(&caller, need).await?;
    }
    // Its log would look compacted, and the archiver would report a gap.
    if api.node.reader.log.status().phase != Phase::Running {
        return Err(unavailable("this node is still starting"));
    }
    api.metrics.archived(&end);
    let reader = &api.node.reader;
    let after = end.after;
    if timeout(HEARTBEAT, reader.rights.wait_for(after.next())).await.is_err() {
        reader.lengthen_log().await.map_err(unavailable)?;
    }
    let history = with_state(reader.state.clone(), |state| state.head.history.clone()).await;
    // Again, so that nobody reads past their own dismissal.
    for need in [Need::Operate, Need::Read] {
        api.judge(&caller, need)?;
    }
    let log = reader.log.clone();
    let credentials = api.node.credentials.clone();
    let build = move || {
        let entries = log.committed_after(after, history.position(), BATCH_BYTES);
        // For the copy that is hashed. The reply is charged like any other.
        Charge::hold(entries.iter().map(Committed::command_bytes).sum())?;
        let gone =
            || Problem::new(ProblemKind::Gone, format!("the log does not go on from {after}"));
        let mut batch = Batch::new(&history, entries).ok_or_else(gone)?;
        batch.signature = credentials.sign(&batch.hash()).map_err(unavailable)?;
        Ok(batch.encode())
    };
    api.batches.run(build).await?
}

/// Seal the cluster: it accepts no further change, ever
///
/// Needs the root token. Checks go on. An archive that holds the seal has every change.
#[utoipa::path(
    post,
    path = "/v1/seal",
    request_body = SealRequest,
    responses((status = OK, description = "In force.", body = WriteReply), Failures)
)]
pub(super) async fn seal(
    State(api): Shared,
    Operator(actor): Operator,
    body: Body,
) -> Result<Json<WriteReply>, Problem> {
    let SealRequest { confirm } = api.bodies.json(body).await?;
    if confirm != SealRequest::CONFIRMATION {
        let why =
            "only a restore undoes a seal; the API's description gives the words for `confirm`";
        return Err(Problem::bad_request(why));
    }
    api.act(Act::new(actor, Administration::Seal {}, None)).await.map(Json)
}

/// Let servers answer again, after a restore that held them
///
/// Needs the root token. It is refused while a later change has undone a lock-out of the hold.
/// Without `accept_doubts`, it is also refused while somebody may be back in who had been shut out.
#[utoipa::path(
    post,
    path = "/v1/release",
    params(ReleaseQuery),
    responses((status = OK, description = "In force.", body = WriteReply), Failures)
)]
pub(super) async fn release(
    State(api): Shared,
    caller: Caller,
    Query(ReleaseQuery { accept_doubts }): Query<ReleaseQuery>,
) -> Result<Json<WriteReply>, Problem> {
    admit_root(&api, &caller).await?;
    // Only root can undo a lock-out between this look and the release.
    let position = api.read(&caller).await?.position();
    if api.node.reader.rights.get().mode.held {
        let review = with_state(api.node.reader.state.clone(), Review::of).await;
        let findings =
            api.consult(position, |trail| review.findings(|it| trail.search(it))).await?;
        findings.admit_release(accept_doubts)?;
    }
    let reason = Reason::new("doubts are accepted").ok().filter(|_| accept_doubts);
    api.act(Act::new(caller.0, Administration::Release {}, reason)).await.map(Json)
}

/// Say which history is the right one, when servers know of two
///
/// Needs the root token. It cannot be undone: the nodes of the replaced histories retire.
#[utoipa::path(
    post,
    path = "/v1/amend",
    request_body = AmendRequest,
    responses((status = OK, description = "In force.", body = WriteReply), Failures)
)]
pub(super) async fn amend(
    State(api): Shared,
    caller: Caller,
    body: Body,
) -> Result<Json<WriteReply>, Problem> {
    admit_root(&api, &caller).await?;
    let AmendRequest { keep, replace } = api.bodies.json(body).await?;
    let parse = |name: &String| name.parse::<Origin>().map_err(Problem::bad_request);
    let keep = parse(&keep)?;
    let replaces = replace.iter().map(parse).collect::<Result<Vec<_>, _>>()?;
    if replaces.is_empty() || replaces.contains(&keep) {
        return Err(Problem::bad_request("name a history to replace, and not the one to keep"));
    }
    api.node.writer.await_recovery().await?;
    if api.leases.records.own() != Some(keep) {
        let why = format!("this node does not hold the history {keep}: send this to one that does");
        return Err(Problem::bad_request(why));
    }
    let replaces = replaces.iter().map(Origin::to_string).collect();
    api.act(Act::new(caller.0, Administration::Amend { replaces }, None)).await.map(Json)
}

async fn admit_root(api: &Api, caller: &Caller) -> Result<(), Problem> {
    if caller.0.credential != Credential::Root {
        api.admit(caller, Need::Nothing).await?;
        return Err(Refusal::RootOnly.into());
    }
    Ok(())
}
