//! Routes that give the caller emergency access, and that list and review such accesses.

use std::future::ready;
use std::time::Instant;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use inforce_api::{
    Administration, BreakGlassReply, BreakGlassRequest, DEFAULT_BREAK_GLASS_SECONDS, Problem,
    ProblemKind, ReviewPage, ReviewQuery, ReviewRequest, WriteReply,
};
use inforce_http::{Failures, Query};
use inforce_ledger::Pin;
use inforce_rights::{Act, Need, Refusal};
use inforce_state::command::FirstSent;

use super::age::Sent;
use super::auth::Caller;
use super::{Api, Shared};
use crate::write::{Proposal, WriteError};

/// Break the glass: give yourself a short access in an emergency
///
/// You must be allowed the action `break-glass:ACTION` on the resource. It raises an alert, and
/// somebody else reviews it. It never overrides a suspension or a block, or shortens a grant or a
/// tuple of yours. If your check would still be denied, it is refused and applies nothing.
#[utoipa::path(
    post,
    path = "/v1/break-glass",
    request_body = BreakGlassRequest,
    responses((status = OK, description = "In force everywhere.", body = BreakGlassReply), Failures)
)]
pub(super) async fn break_glass(
    State(api): Shared,
    caller: Caller,
    Sent(first_sent): Sent,
    body: Body,
) -> Result<Json<BreakGlassReply>, Problem> {
    api.admit(&caller, Need::Nothing).await?;
    let BreakGlassRequest { id, action, resource, store, via, reason, seconds } =
        api.bodies.json(body).await?;
    let seconds = seconds.unwrap_or(DEFAULT_BREAK_GLASS_SECONDS);
    let names = [&caller.0.name, via.as_ref().unwrap_or(&action), &resource].map(Clone::clone);
    let rights = |pin: &Pin| pin.emergency_rights(&names[0], &names[1], &names[2]);
    let action = Administration::BreakGlass { action, resource, seconds, store, via };
    let actor = caller.0;
    let id = Some(id);
    let reason = Some(reason);
    let act = Act { actor, id, reason, action, secret_hash: None };
    // C8: the emergency waits only if the right is overdue to expire, or at a node that has just
    // started, which cannot tell yet.
    let clock = &api.peers.wall_clock;
    let is_overdue =
        !api.leases.is_granting() || api.node.next_expiry.overdue(clock.latest_ms()).is_some();
    let mut may_meet_overdue_block = false;
    if is_overdue {
        let rights =
            api.node.outwait_expiries(|present| ready(Ok(present.settle(&rights)))).await?;
        may_meet_overdue_block = rights.contains(&true);
    }
    // The access counts from the earlier of two clocks, and servers would end it by the later.
    if clock.latest_ms() > clock.unix_ms() + u64::from(seconds.max(1)) * 1_000 {
        return Err(Refusal::NoTime.into());
    }
    let write = match api.limited_act(act.clone(), Some(first_sent)).await {
        Err(problem) if may_meet_overdue_block && problem.kind == ProblemKind::Forbidden => {
            api.node
                .outwait_expiries(|present| ready(Ok((!present.has_overdue()).then_some(()))))
                .await?;
            api.limited_act(act, Some(first_sent)).await?
        }
        written => written?,
    };
    api.node.reader.apply_through(write.position).await?;
    let administrators = api.node.reader.administrators();
    let access = administrators.review_list.get(write.position);
    let access = access.ok_or(WriteError::NotInForce(write.position))?;
    Ok(Json(BreakGlassReply { write, store: access.store.clone(), expires_at: access.expires_at }))
}

/// List the emergency accesses that wait for a review, or that have had one
///
/// Needs the right `read`.
#[utoipa::path(
    get,
    path = "/v1/break-glass",
    params(ReviewQuery),
    responses((status = OK, description = "One page.", body = ReviewPage), Failures)
)]
pub(super) async fn review_list(
    State(api): Shared,
    caller: Caller,
    Query(query): Query<ReviewQuery>,
) -> Result<Json<ReviewPage>, Problem> {
    api.read(&caller).await?;
    Ok(Json(api.node.reader.administrators().review_list.page(&query)))
}

/// Mark somebody else's emergency access as reviewed
///
/// Needs the right `read`. It does not end the access: a revocation does.
#[utoipa::path(
    post,
    path = "/v1/break-glass/reviews",
    request_body = ReviewRequest,
    responses((status = OK, description = "Recorded.", body = WriteReply), Failures)
)]
pub(super) async fn review(
    State(api): Shared,
    caller: Caller,
    body: Body,
) -> Result<Json<WriteReply>, Problem> {
    api.admit(&caller, Need::Read).await?;
    let ReviewRequest { position, unjustified, note } = api.bodies.json(body).await?;
    let action = Administration::Review { position, unjustified };
    let act = Act::new(caller.0, action, note);
    api.limited_act(act, None).await.map(Json)
}

impl Api {
    async fn limited_act(
        &self,
        act: Act,
        first_sent: Option<FirstSent>,
    ) -> Result<WriteReply, Problem> {
        let proposal = Proposal::limited_act(&self.node.writer, act, first_sent);
        self.commit(proposal, Instant::now(), |_| ()).await
    }
}
