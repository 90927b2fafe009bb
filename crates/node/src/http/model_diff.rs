//! `POST /v1/model/diff`: what a model would change, before it is written.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use inforce_api::{Change, ModelDiff, ModelDiffRequest, Problem, ProblemKind};
use inforce_http::Failures;
use inforce_ledger::{Pin, type_check};
use inforce_model::Plan;
use inforce_rights::Need;

use super::Shared;
use super::auth::Caller;
use super::questions::{answer, timer};

/// After this long, a comparison makes do with the sample that it has.
const DIFF_TIME: Duration = Duration::from_secs(8);

/// See who would gain or lose access under another model, and which tuples it would orphan
#[utoipa::path(
    post,
    path = "/v1/model/diff",
    request_body = ModelDiffRequest,
    responses((status = OK, description = "Nothing has changed.", body = ModelDiff), Failures)
)]
pub(super) async fn diff(
    State(api): Shared,
    caller: Caller,
    body: Body,
) -> Result<Json<ModelDiff>, Problem> {
    api.admit(&caller, Need::Read).await?;
    let request: ModelDiffRequest = api.bodies.json(body).await?;
    let store = request.store.clone();
    let plan = Arc::new(api.models.run(move || compile(request)).await??);
    let diff = answer(&api, &caller, move |pin| {
        pin.diff_model(&store, &plan, Pin::DIFF_WORK, &timer(DIFF_TIME))
    });
    diff.await?.0.map(Json).map_err(Problem::from)
}

/// Refuses what a write of the model would refuse as invalid.
fn compile(ModelDiffRequest { store, definition }: ModelDiffRequest) -> Result<Plan, Problem> {
    let plan =
        Plan::compile(&definition).map_err(|why| Problem::new(ProblemKind::InvalidModel, why))?;
    type_check(&[Change::WriteModel { store, definition, id: None }]).map(|()| plan)
}
