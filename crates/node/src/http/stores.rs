//! `GET /v1/stores` and `GET /v1/model`. Stores and models are changed through `/v1/changes`.

use axum::Json;
use axum::extract::State;
use inforce_api::{ModelInfo, ModelQuery, Problem, ProblemKind, StoresPage, StoresQuery};
use inforce_http::{Failures, Query};
use inforce_index::relate::Unanswerable;

use super::Shared;
use super::auth::Caller;
use super::questions::answer;

/// List the stores, and the models that answer in each
#[utoipa::path(
    get,
    path = "/v1/stores",
    params(StoresQuery),
    responses((status = OK, description = "One page.", body = StoresPage), Failures)
)]
pub(super) async fn stores(
    State(api): Shared,
    caller: Caller,
    Query(query): Query<StoresQuery>,
) -> Result<Json<StoresPage>, Problem> {
    answer(&api, &caller, move |pin| pin.stores(&query)).await
}

/// Read a model back
#[utoipa::path(
    get,
    path = "/v1/model",
    params(ModelQuery),
    responses((status = OK, description = "The model as it was written.", body = ModelInfo), Failures)
)]
pub(super) async fn model(
    State(api): Shared,
    caller: Caller,
    Query(query): Query<ModelQuery>,
) -> Result<Json<ModelInfo>, Problem> {
    let Json(found) = answer(&api, &caller, move |pin| {
        let store = pin.store(&query.store).ok_or(Unanswerable::NoStore)?;
        let model = store.model(query.model.as_deref()).ok_or(Unanswerable::NoModel)?;
        let definition = model.json().parse().expect("it has been compiled");
        Ok::<_, Unanswerable>(ModelInfo { id: model.id(), definition })
    })
    .await?;
    found.map(Json).map_err(|why| Problem::new(ProblemKind::NotFound, why))
}
