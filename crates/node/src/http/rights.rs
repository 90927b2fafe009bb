//! Routes that list, appoint and dismiss administrators, and issue their API tokens.

use std::time::Instant;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::header::CACHE_CONTROL;
use axum::response::IntoResponse;
use inforce_api::{
    Administration, Administrator, Administrators, Problem, RightsRequest, TIME_HEADER, TokenReply,
    TokenRequest, WriteReply,
};
use inforce_http::Failures;
use inforce_rights::{Act, ApiSecret, Need};
use inforce_state::command::FirstSent;

use super::age::Sent;
use super::auth::{Caller, Operator};
use super::problems::unavailable;
use super::{Api, Shared};
use crate::write::Proposal;

/// See whom your token stands for, and what you may do
///
/// It reflects every change of rights that was acknowledged before the call. The header
/// `inforce-time` has the time by the nodes' clocks.
#[utoipa::path(
    get,
    path = "/v1/whoami",
    responses((status = OK, description = "You.", body = Administrator), Failures)
)]
pub(super) async fn whoami(
    State(api): Shared,
    caller: Caller,
) -> Result<impl IntoResponse, Problem> {
    let rights = api.admit_afresh(&caller, Need::Nothing).await?;
    let you = api.node.reader.rights.get().describe(&caller.0.name, &rights);
    let now = inforce_api::time(api.peers.wall_clock.unix_ms());
    Ok(([(TIME_HEADER, now.to_string())], Json(you)))
}

/// List the administrators
///
/// Needs the right `operate`.
#[utoipa::path(
    get,
    path = "/v1/administrators",
    responses((status = OK, description = "Everyone but root.", body = Administrators), Failures)
)]
pub(super) async fn list(State(api): Shared, _: Operator) -> Result<Json<Administrators>, Problem> {
    api.node.reader.refresh_rights().await.map_err(unavailable)?;
    let applied = api.node.reader.rights.get();
    let all = applied.administrators.all().map(|(name, rights)| applied.describe(name, rights));
    Ok(Json(Administrators { administrators: all.collect() }))
}

/// Appoint or dismiss an administrator, or revoke a token
///
/// Needs the right `operate`. After the reply, no write of theirs can land without the right, not
/// even one that was already on its way.
#[utoipa::path(
    post,
    path = "/v1/administrators",
    request_body = RightsRequest,
    responses((status = OK, description = "In force.", body = WriteReply), Failures)
)]
pub(super) async fn change_rights(
    State(api): Shared,
    Operator(actor): Operator,
    Sent(first_sent): Sent,
    body: Body,
) -> Result<Json<WriteReply>, Problem> {
    let RightsRequest { id, reason, change } = api.bodies.json(body).await?;
    let action = Administration::Rights(change);
    let act = Act { actor, id: Some(id), reason, action, secret_hash: None };
    api.keyed_act(act, first_sent).await.map(Json)
}

/// Issue an API token
///
/// Needs the right `operate`, or the root token if the holder has the right `provision`. The token
/// is shown this once: only its hash is kept.
#[utoipa::path(
    post,
    path = "/v1/tokens",
    request_body = TokenRequest,
    responses((status = OK, description = "The token.", body = TokenReply), Failures)
)]
pub(super) async fn issue_token(
    State(api): Shared,
    Operator(actor): Operator,
    body: Body,
) -> Result<impl IntoResponse, Problem> {
    let TokenRequest { name, expires_at, reason } = api.bodies.json(body).await?;
    let secret = ApiSecret::random();
    let action = Administration::IssueToken { name, expires_at };
    let act = Act { actor, id: None, reason, action, secret_hash: Some(secret.hash()) };
    let id = api.act(act).await?.position;
    Ok(([(CACHE_CONTROL, "no-store")], Json(TokenReply { id, token: secret.into_token(id) })))
}

impl Api {
    /// Commits an act that has no idempotency key. It too is dropped if it is held up for an hour.
    pub(super) async fn act(&self, act: Act) -> Result<WriteReply, Problem> {
        self.keyed_act(act, FirstSent(self.arrivals.earliest().log_seconds)).await
    }

    /// The same, for an act that has an idempotency key.
    pub(super) async fn keyed_act(
        &self,
        act: Act,
        first_sent: FirstSent,
    ) -> Result<WriteReply, Problem> {
        let proposal = Proposal::act(&self.node.writer, act, Some(first_sent));
        self.commit(proposal, Instant::now(), |_| ()).await
    }
}
