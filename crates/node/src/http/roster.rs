//! `/v1/roster` and `POST /v1/drain`: list, add, remove and drain nodes.

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use inforce_api::{Drain, Problem, ProblemKind, Progress, RosterChange};
use inforce_http::Failures;
use inforce_log::ChangeError;
use inforce_protocol::{NodeAddress, NodeName};

use super::Shared;
use super::auth::Operator;
use crate::node::Node;
use crate::roster::{RosterDriver, RosterError};

/// List the names of the members
///
/// Unlike the status, this needs a majority, and includes every change made before the request.
#[utoipa::path(
    get,
    path = "/v1/roster",
    responses((status = OK, description = "Voters and learners.", body = Vec<NodeName>), Failures)
)]
pub(super) async fn members(
    State(api): Shared,
    _: Operator,
) -> Result<Json<Vec<NodeName>>, Problem> {
    api.node.reader.catch_up().await.map_err(RosterError::from)?;
    Ok(Json(api.node.log().status().members.nodes.iter().map(|node| node.name).collect()))
}

/// Add, remove or replace a node
///
/// No check is refused on the way. Repeat the request, on any node, until `waiting_for` is null.
#[utoipa::path(
    post,
    path = "/v1/roster",
    request_body = RosterChange,
    responses((status = OK, description = "How far it has come.", body = Progress), Failures)
)]
pub(super) async fn change(
    State(api): Shared,
    Operator(actor): Operator,
    body: Body,
) -> Result<Json<Progress>, Problem> {
    let change = well_formed(api.bodies.json(body).await?)?;
    Ok(Json(driver(&api.node).change(actor, &change).await?))
}

/// Prepare a node to be stopped
///
/// Waits until every other node serves, and moves the leadership away. Repeat the request until
/// `waiting_for` is null; then stop the node.
#[utoipa::path(
    post,
    path = "/v1/drain",
    request_body = Drain,
    responses((status = OK, description = "How far it has come.", body = Progress), Failures)
)]
pub(super) async fn drain(
    State(api): Shared,
    Operator(actor): Operator,
    body: Body,
) -> Result<Json<Progress>, Problem> {
    let drain = api.bodies.json::<Drain>(body).await?;
    Ok(Json(driver(&api.node).drain(actor, &drain).await?))
}

fn driver(node: &Node) -> RosterDriver<'_> {
    RosterDriver { reader: &node.reader, writer: &node.writer }
}

fn well_formed(change: RosterChange) -> Result<RosterChange, Problem> {
    let address = change.add.as_ref().map(|node| node.to_string().parse::<NodeAddress>());
    address.transpose().map_err(Problem::bad_request)?;
    Ok(change)
}

impl From<RosterError> for Problem {
    fn from(error: RosterError) -> Self {
        match error {
            RosterError::Refused(_) | RosterError::Log(ChangeError::BadAddress(_)) => {
                Self::new(ProblemKind::BadRequest, error)
            }
            RosterError::Forbidden(refusal) => refusal.into(),
            RosterError::Log(_) | RosterError::Unavailable(_) => {
                Self::unknown(ProblemKind::Unavailable, error)
            }
        }
    }
}
