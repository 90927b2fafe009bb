//! The route that sets the ceiling on the size of the state.

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use inforce_api::{Administration, CeilingRequest, Problem, WriteReply};
use inforce_http::Failures;
use inforce_rights::Act;

use super::Shared;
use super::age::Sent;
use super::auth::Operator;

/// A lower ceiling is a slip, such as megabytes given for bytes, and would stop every grant.
const MIN_CEILING_BYTES: u64 = 1_000_000;

/// Set the ceiling on the size of the state
///
/// Needs the right `operate`. At the ceiling, only removals, lock-outs, blocks and breaking the glass
/// apply. Set it to at most 75% of the shared memory of the smallest server. `/v1/status` shows it.
#[utoipa::path(
    post,
    path = "/v1/ceiling",
    request_body = CeilingRequest,
    responses((status = OK, description = "In force.", body = WriteReply), Failures)
)]
pub(super) async fn set_ceiling(
    State(api): Shared,
    Operator(actor): Operator,
    Sent(first_sent): Sent,
    body: Body,
) -> Result<Json<WriteReply>, Problem> {
    let CeilingRequest { id, bytes, reason } = api.bodies.json(body).await?;
    if bytes < MIN_CEILING_BYTES {
        let detail = format!("the ceiling must be at least {MIN_CEILING_BYTES} bytes");
        return Err(Problem::bad_request(detail));
    }
    let action = Administration::SetCeiling { bytes };
    let act = Act { actor, id: Some(id), reason, action, secret_hash: None };
    api.keyed_act(act, first_sent).await.map(Json)
}
