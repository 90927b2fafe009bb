//! `/v1/servers/strike-off`: an operator's word that a missing server has no session left (L8).

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use inforce_api::{Administration, Problem, ProblemKind, StrikeOffRequest, WriteReply};
use inforce_http::Failures;
use inforce_rights::Act;

use super::Shared;
use super::auth::Operator;

/// Strike off a server that is missing
///
/// Needs the right `operate`. A server that falls silent while it may have sessions open is among the
/// status's `missing_servers`, and no removal is `verified` until it reports. Strike it off only once
/// its applications have stopped, or the machine is gone. Agents of that name that are heard stay on record.
#[utoipa::path(
    post,
    path = "/v1/servers/strike-off",
    request_body = StrikeOffRequest,
    responses((status = OK, description = "In force.", body = WriteReply), Failures)
)]
pub(super) async fn strike_off(
    State(api): Shared,
    Operator(actor): Operator,
    body: Body,
) -> Result<Json<WriteReply>, Problem> {
    let StrikeOffRequest { server, reason } = api.bodies.json(body).await?;
    api.node.reader.refresh_rights().await?;
    let own = api.leases.missing().into_iter().filter(|&(name, _)| name == server);
    let agents = Vec::from_iter(own.map(|(_, agent)| agent.to_string()));
    if agents.is_empty() {
        let detail =
            format!("no server {server} is missing: `inforce status` lists those that are");
        return Err(Problem::new(ProblemKind::NotFound, detail));
    }
    let action = Administration::StrikeOff { server, agents };
    api.act(Act::new(actor, action, reason)).await.map(Json)
}
