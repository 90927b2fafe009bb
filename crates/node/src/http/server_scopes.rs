//! `/v1/servers/scopes`, and the scopes in `/v1/status`.

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use inforce_api::{Administration, Problem, ScopeRequest, ScopeStatus, WriteReply};
use inforce_http::Failures;
use inforce_protocol::{Audience, Member};
use inforce_rights::Act;

use super::age::Sent;
use super::auth::Operator;
use super::{Api, Shared};
use crate::shared_state::with_state;

/// Set the scope of servers and relays
///
/// Needs the right `operate`. They are then sent only those stores, besides what lock-outs need, and
/// answer other questions with a 421. Each one whose scope changes loads its state afresh.
#[utoipa::path(
    post,
    path = "/v1/servers/scopes",
    request_body = ScopeRequest,
    responses((status = OK, description = "In force.", body = WriteReply), Failures)
)]
pub(super) async fn set_scope(
    State(api): Shared,
    Operator(actor): Operator,
    Sent(first_sent): Sent,
    body: Body,
) -> Result<Json<WriteReply>, Problem> {
    let ScopeRequest { id, servers, relays, scope, everything, reason } =
        api.bodies.json(body).await?;
    if scope.is_some() == everything {
        return Err(Problem::bad_request("give either a `scope`, or `\"everything\": true`"));
    }
    if servers.is_empty() && relays.is_empty() {
        return Err(Problem::bad_request("name some `servers` or `relays`"));
    }
    let action = Administration::SetScope { servers, relays, scope };
    let act = Act { actor, id: Some(id), reason, action, secret_hash: None };
    api.keyed_act(act, first_sent).await.map(Json)
}

impl Api {
    /// Every scope, as far as this node has applied the log.
    pub(super) async fn scopes(&self) -> Vec<ScopeStatus> {
        if self.leases.membership().scopes.is_empty() {
            return Vec::new();
        }
        with_state(self.node.reader.state.clone(), describe).await
    }
}

fn describe(state: &inforce_state::State) -> Vec<ScopeStatus> {
    let teams = state.head.membership.scopes.teams().map(|(scope, members)| {
        let stores = scope.stores().map(|(id, _)| state.ledger.store_called(id.as_str()));
        let mut status = ScopeStatus {
            stores: stores.collect(),
            grants: scope.is_in(Audience::Grants),
            servers: Vec::new(),
            relays: Vec::new(),
        };
        status.stores.sort();
        for member in members {
            match member {
                Member::Server(name) => status.servers.push(name),
                Member::Relay(name) => status.relays.push(name),
                Member::Node => {}
            }
        }
        status
    });
    teams.collect()
}
