//! OpenID AuthZEN 1.0: evaluations and discovery. The searches are on the nodes.

mod point;

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::Uri;
use axum::{Json, middleware};
use inforce_api::authzen::{Decision, Decisions, Evaluation, Evaluations};
use inforce_api::{Problem, StoreName};
use inforce_http::authzen::echo_request_id;
use inforce_http::{BaseUrl, Failures};
use utoipa::IntoParams;
use utoipa::openapi::RefOr;
use utoipa_axum::router::{OpenApiRouter, UtoipaMethodRouter};
use utoipa_axum::routes;

use self::point::{DecisionPoint, store_name};
use crate::api::{Api, Caller, Shared};

type Route = UtoipaMethodRouter<Arc<Api>>;

pub(crate) fn routes() -> OpenApiRouter<Arc<Api>> {
    let one = "AuthZEN: evaluate one access request under a store's model";
    let many = "AuthZEN: evaluate many access requests under a store's model, each at a position of its own";
    OpenApiRouter::new()
        .routes(routes!(evaluation))
        .routes(routes!(evaluations))
        .routes(routes!(configuration))
        .routes(in_a_store(routes!(evaluation), one))
        .routes(in_a_store(routes!(evaluations), many))
        .routes(routes!(store_configuration))
        .layer(middleware::from_fn(echo_request_id))
}

/// Each store is a decision point of its own, with the same handlers at the paths that OpenFGA uses.
fn in_a_store((schemas, mut paths, handler): Route, summary: &str) -> Route {
    for (path, mut item) in std::mem::take(&mut paths.paths) {
        if let Some(post) = &mut item.post {
            post.summary = Some(summary.to_owned());
            post.operation_id = post.operation_id.take().map(|id| format!("store_{id}"));
            let parameters = InStore::into_params(|| None);
            post.parameters = Some(parameters.into_iter().map(RefOr::T).collect());
        }
        paths.paths.insert(format!("/stores/{{store}}{path}"), item);
    }
    (schemas, paths, handler)
}

#[derive(IntoParams)]
#[into_params(names("store"), parameter_in = Path)]
#[expect(dead_code, reason = "it only describes a path's parameter")]
struct InStore(
    /// A store's id or name.
    String,
);

/// AuthZEN: evaluate one access request
#[utoipa::path(
    post,
    path = "/access/v1/evaluation",
    request_body = Evaluation,
    responses((status = OK, description = "Allowed or denied.", body = Decision), Failures)
)]
async fn evaluation(
    State(api): Shared,
    _: Caller,
    point: DecisionPoint,
    body: Body,
) -> Result<Json<Decision>, Problem> {
    let evaluation = api.bodies.json(body).await?;
    point.evaluate(&api, &evaluation, &evaluation).await.map(Json)
}

/// AuthZEN: evaluate many access requests at one position
#[utoipa::path(
    post,
    path = "/access/v1/evaluations",
    request_body = Evaluations,
    responses((status = OK, description = "Each allowed or denied.", body = Decisions), Failures)
)]
async fn evaluations(
    State(api): Shared,
    _: Caller,
    point: DecisionPoint,
    body: Body,
) -> Result<Json<Decisions>, Problem> {
    let request = api.bodies.json(body).await?;
    let Evaluations { subject, action, resource, context, evaluations, options } = request;
    let defaults = Evaluation { subject, action, resource, context };
    if evaluations.is_empty() {
        return Ok(Json(Decisions::One(point.evaluate(&api, &defaults, &defaults).await?)));
    }
    let items = evaluations.into_iter().map(|it| Evaluation::of_item(&it));
    let semantic = options.evaluations_semantic;
    let evaluations = point.evaluate_all(&api, items, &defaults, semantic).await?;
    Ok(Json(Decisions::Many { evaluations }))
}

/// AuthZEN: find the endpoints
#[utoipa::path(
    get,
    path = "/.well-known/authzen-configuration",
    responses((status = OK, description = "Their URLs.", body = BTreeMap<String, String>))
)]
async fn configuration(
    State(api): Shared,
    BaseUrl(here): BaseUrl,
) -> Json<BTreeMap<String, String>> {
    let searches = api.search_url.iter().flat_map(|url| {
        let url = url.trim_end_matches('/');
        ["subject", "resource", "action"]
            .map(|it| (format!("search_{it}_endpoint"), format!("{url}/access/v1/search/{it}")))
    });
    Json(searches.chain(endpoints(here)).collect())
}

/// AuthZEN: find a store's endpoints
#[utoipa::path(
    get,
    path = "/.well-known/authzen-configuration/stores/{store}",
    params(InStore),
    responses((status = OK, description = "Their URLs.", body = BTreeMap<String, String>), Failures)
)]
async fn store_configuration(
    BaseUrl(here): BaseUrl,
    store: Result<Path<StoreName>, PathRejection>,
    uri: Uri,
) -> Result<Json<BTreeMap<String, String>>, Problem> {
    store_name(store)?;
    // As the client spelled it, since it will compare the two.
    let store = uri.path().rsplit('/').next().unwrap_or_default();
    Ok(Json(endpoints(format!("{here}/stores/{store}")).collect()))
}

/// What discovery says of the decision point at `url`.
fn endpoints(url: String) -> impl Iterator<Item = (String, String)> {
    let evaluations = ["evaluation", "evaluations"]
        .map(|it| (format!("access_{it}_endpoint"), format!("{url}/access/v1/{it}")));
    evaluations.into_iter().chain([("policy_decision_point".to_owned(), url)])
}
