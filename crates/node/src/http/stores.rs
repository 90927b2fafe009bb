//! `GET /v1/stores`, `/v1/model` and `/v1/tuples`. All three are changed through `/v1/changes`.

use axum::Json;
use axum::extract::State;
use inforce_api::{
    ModelInfo, ModelQuery, Problem, ProblemKind, StoresPage, StoresQuery, TuplesPage, TuplesQuery,
};
use inforce_http::{Failures, Query};
use inforce_index::relate::Unanswerable;
use inforce_ledger::{Pin, Selection};
use inforce_model::{Malformed, Object};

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
        let store = pin.store(&query.store)?;
        let model = store.model(query.model.as_deref()).ok_or(Unanswerable::NoModel)?;
        let definition = model.json().parse().expect("it has been compiled");
        Ok::<_, Unanswerable>(ModelInfo { id: model.id(), definition })
    })
    .await?;
    found.map(Json).map_err(|why| Problem::new(ProblemKind::NotFound, why))
}

/// List a store's tuples, or those on one object
#[utoipa::path(
    get,
    path = "/v1/tuples",
    params(TuplesQuery),
    responses((status = OK, description = "One page.", body = TuplesPage), Failures)
)]
pub(super) async fn tuples(
    State(api): Shared,
    caller: Caller,
    Query(query): Query<TuplesQuery>,
) -> Result<Json<TuplesPage>, Problem> {
    let start = query.after.as_deref().map(str::parse).transpose();
    let start = start.map_err(Problem::bad_request)?;
    let list = move |pin: &Pin| {
        let store = pin.store(&query.store)?;
        let read =
            |it| Object::parse_known(it, &|it| pin.knows_subject(it)).ok_or(Malformed::Object);
        let object = query.object.as_deref().map(read);
        let on = |object| Selection::On { object, relation: None, user: None };
        let selection = object.transpose()?.map_or(Selection::All, on);
        let page = if query.tombstones { Pin::tombstones } else { Pin::tuples };
        let (found, next) =
            page(pin, store, selection, start.unwrap_or_default(), query.limit.get());
        let tuples = found.into_iter().map(|tuple| pin.listed(tuple)).collect();
        Ok::<_, Unanswerable>(TuplesPage { tuples, next: next.map(|next| next.to_string()) })
    };
    answer(&api, &caller, list).await?.0.map(Json).map_err(Problem::from)
}
