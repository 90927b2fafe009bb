//! Each store as an AuthZEN decision point of its own, at the paths that OpenFGA uses.

use std::collections::BTreeMap;

use axum::Json;
use axum::body::Body;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::{HeaderMap, Uri};
use inforce_api::authzen::{Decision, Decisions, Evaluation, Evaluations};
use inforce_api::{Check, ChecksRequest, Name, Problem, ProblemKind, StoreName};
use inforce_http::authzen::expect_json;
use inforce_http::{BaseUrl, Failures};
use tokio::task::yield_now;

use crate::api::{Api, Caller, Shared};

/// Pins a request to one of the store's models.
const MODEL_HEADER: &str = "openfga-authorization-model-id";

/// AuthZEN: evaluate one access request under a store's model
#[utoipa::path(
    post,
    path = "/stores/{store}/access/v1/evaluation",
    operation_id = "store_evaluation",
    params(("store" = String, Path, description = "A store's id or name.")),
    request_body = Evaluation,
    responses((status = OK, description = "Allowed or denied.", body = Decision), Failures)
)]
pub(super) async fn evaluation(
    State(api): Shared,
    _: Caller,
    store: Store,
    headers: HeaderMap,
    body: Body,
) -> Result<Json<Decision>, Problem> {
    expect_json(&headers)?;
    let point = DecisionPoint::new(&api, store, &headers)?;
    let (evaluation, _memory) = api.bodies.json(body).await?;
    point.evaluate(&evaluation, &evaluation).await.map(Json)
}

/// AuthZEN: evaluate many access requests under a store's model, each at a position of its own
#[utoipa::path(
    post,
    path = "/stores/{store}/access/v1/evaluations",
    operation_id = "store_evaluations",
    params(("store" = String, Path, description = "A store's id or name.")),
    request_body = Evaluations,
    responses((status = OK, description = "Each allowed or denied.", body = Decisions), Failures)
)]
pub(super) async fn evaluations(
    State(api): Shared,
    _: Caller,
    store: Store,
    headers: HeaderMap,
    body: Body,
) -> Result<Json<Decisions>, Problem> {
    expect_json(&headers)?;
    let point = DecisionPoint::new(&api, store, &headers)?;
    let (request, _memory) = api.bodies.json(body).await?;
    let Evaluations { subject, action, resource, context, evaluations: items, options } = request;
    let defaults = Evaluation { subject, action, resource, context };
    if items.is_empty() {
        return Ok(Json(Decisions::One(point.evaluate(&defaults, &defaults).await?)));
    }
    let mut evaluations = Vec::new();
    for item in items {
        let answer = async { point.evaluate(&Evaluation::of_item(&item)?, &defaults).await };
        let answer = answer.await.or_else(fail_alone)?;
        let is_last = options.evaluations_semantic.stops_at(answer.decision);
        evaluations.push(answer);
        if is_last {
            break;
        }
        // Conditions can be costly, and the agent serves every caller from one thread.
        yield_now().await;
    }
    Ok(Json(Decisions::Many { evaluations }))
}

/// AuthZEN: find a store's endpoints
#[utoipa::path(
    get,
    path = "/.well-known/authzen-configuration/stores/{store}",
    operation_id = "store_configuration",
    params(("store" = String, Path, description = "A store's id or name.")),
    responses((status = OK, description = "Their URLs.", body = BTreeMap<String, String>), Failures)
)]
pub(super) async fn configuration(
    BaseUrl(here): BaseUrl,
    store: Store,
    uri: Uri,
) -> Result<Json<BTreeMap<String, String>>, Problem> {
    name(store)?;
    // As the client spelled it, since it will compare the two.
    let store = uri.path().rsplit('/').next().unwrap_or_default();
    Ok(Json(super::endpoints(format!("{here}/stores/{store}")).collect()))
}

type Store = Result<Path<StoreName>, PathRejection>;

struct DecisionPoint<'a> {
    api: &'a Api,
    store: Name,
    model: Option<Name>,
}

impl<'a> DecisionPoint<'a> {
    fn new(api: &'a Api, store: Store, headers: &HeaderMap) -> Result<Self, Problem> {
        let model =
            headers.get(MODEL_HEADER).map(|it| String::from_utf8_lossy(it.as_bytes()).parse());
        Ok(Self {
            api,
            store: name(store)?,
            model: model.transpose().map_err(Problem::bad_request)?,
        })
    }

    async fn evaluate(
        &self,
        asked: &Evaluation,
        defaults: &Evaluation,
    ) -> Result<Decision, Problem> {
        let (store, model) = (Some(self.store.clone()), self.model.clone());
        let checks = vec![Check { store, model, ..asked.relation_check(defaults)? }];
        Ok(Decision::of(
            &self.api.decide(&ChecksRequest { checks, at_least: None, wait_ms: None }).await?,
        ))
    }
}

/// An item that has no answer spoils only itself, but a refusal or a missing store spoils them all.
fn fail_alone(problem: Problem) -> Result<Decision, Problem> {
    match problem.kind {
        ProblemKind::BadRequest | ProblemKind::TooComplex => Ok(Decision::failed(problem)),
        _ => Err(problem),
    }
}

fn name(store: Store) -> Result<Name, Problem> {
    store.map_err(Problem::bad_request)?.parse().map_err(Problem::bad_request)
}
