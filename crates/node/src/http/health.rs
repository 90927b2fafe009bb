//! Status, liveness and readiness. They need no quorum, since they are wanted most without one.

use axum::Json;
use axum::extract::State;
use inforce_api::{NodeState, Problem, Status, Waits};
use inforce_http::Failures;
use inforce_log::Phase;
use inforce_rights::Need;

use super::Shared;
use super::auth::Caller;
use super::owners::{may_see_fleet, status_for_owner};
use super::problems::unavailable;

/// See the nodes, the caches, and who is delaying writes
///
/// This is one node's own view, so that it works without a majority. It may be out of date, and
/// so may the node's judgement of your token. `reaches_majority` is false if it is cut off.
#[utoipa::path(
    get,
    path = "/v1/status",
    responses((status = OK, description = "As this node sees it.", body = Status), Failures)
)]
pub(super) async fn status(State(api): Shared, caller: Caller) -> Result<Json<Status>, Problem> {
    let rights = api.admit(&caller, Need::Nothing).await?;
    let mut status = api.survey().await.status.clone();
    status.token_warnings.retain(|it| rights.operate || it.name == caller.0.name);
    status.sources.retain(|_| rights.read || rights.operate);
    status.stopped_providers.retain(|_| rights.operate);
    status.unidentified_administrators.retain(|_| rights.operate);
    if rights.operate {
        status.scopes = api.scopes().await;
    }
    Ok(Json(if may_see_fleet(&rights) { status } else { status_for_owner(status) }))
}

/// See how long changes have waited for the caches in the last two minutes
///
/// Like the status, this is one node's own view.
#[utoipa::path(
    get,
    path = "/v1/waits",
    responses((status = OK, description = "As this node saw them.", body = Waits), Failures)
)]
pub(super) async fn waits(State(api): Shared, caller: Caller) -> Result<Json<Waits>, Problem> {
    api.admit(&caller, Need::Nothing).await?;
    Ok(Json(api.waits()))
}

/// Ask whether the process is alive
#[utoipa::path(
    get,
    path = "/healthz",
    security(()),
    responses((status = OK, description = "It is.", body = String))
)]
pub(super) async fn alive() -> &'static str {
    "ok\n"
}

/// Ask whether the node grants leases, vouches, and knows a leader
#[utoipa::path(
    get,
    path = "/readyz",
    security(()),
    responses((status = OK, description = "It does.", body = String), Failures)
)]
pub(super) async fn ready(State(api): Shared) -> Result<&'static str, Problem> {
    if api.node.credentials.may_be_reverted() {
        return Err(unavailable("this machine was paused, and the node may have to start again"));
    }
    if let Some(directory) = api.node.log().stalled_disk() {
        return Err(unavailable(format!(
            "the disk under {} has stalled or is gone",
            directory.display()
        )));
    }
    let log = api.node.log().status();
    let why = match log.phase {
        phase @ Phase::Parked(_) => return Err(unavailable(format!("the node is {phase}"))),
        Phase::Running if api.leases.retired_by().is_some() => "the node has retired",
        Phase::Running if api.node.writer.is_off_the_roster() => "the node is not on the roster",
        Phase::Running if log.leader.is_none() => "the node knows no leader",
        Phase::Running => match api.state_of(&api.node.name()) {
            NodeState::Serving => return Ok("ready\n"),
            NodeState::CatchingUp => "the node is catching up with the others",
            _ => "the node is starting",
        },
        _ => "the node is repairing its disk, or waiting for `inforce init`",
    };
    Err(unavailable(why))
}
