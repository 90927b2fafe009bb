//! OpenID AuthZEN 1.0: evaluations and discovery. The searches are on the nodes.

mod stores;

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::{Json, middleware};
use inforce_api::authzen::{Context, Decision, Decisions, Evaluation, Evaluations, Semantic};
use inforce_api::{Grant, Problem, Verdict};
use inforce_http::authzen::{echo_request_id, expect_json};
use inforce_http::{BaseUrl, Failures};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::api::{Api, Caller, Shared};

pub(crate) fn routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::new()
        .routes(routes!(evaluation))
        .routes(routes!(evaluations))
        .routes(routes!(configuration))
        .routes(routes!(stores::evaluation))
        .routes(routes!(stores::evaluations))
        .routes(routes!(stores::configuration))
        .layer(middleware::from_fn(echo_request_id))
}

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
    headers: HeaderMap,
    body: Body,
) -> Result<Json<Decision>, Problem> {
    expect_json(&headers)?;
    let (evaluation, _memory) = api.bodies.json(body).await?;
    evaluate(&api, &evaluation).await.map(Json)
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
    headers: HeaderMap,
    body: Body,
) -> Result<Json<Decisions>, Problem> {
    expect_json(&headers)?;
    let (request, _memory) = api.bodies.json(body).await?;
    let Evaluations { subject, action, resource, context, evaluations, options } = request;
    let defaults = Evaluation { subject, action, resource, context };
    if evaluations.is_empty() {
        return Ok(Json(Decisions::One(evaluate(&api, &defaults).await?)));
    }
    let checks = evaluations.iter().map(|it| Evaluation::of_item(it)?.check(&defaults)).collect();
    let evaluations = evaluate_all(&api, checks, options.evaluations_semantic).await?;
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

/// What discovery says of the decision point at `url`.
fn endpoints(url: String) -> impl Iterator<Item = (String, String)> {
    let evaluations = ["evaluation", "evaluations"]
        .map(|it| (format!("access_{it}_endpoint"), format!("{url}/access/v1/{it}")));
    evaluations.into_iter().chain([("policy_decision_point".to_owned(), url)])
}

async fn evaluate(api: &Api, evaluation: &Evaluation) -> Result<Decision, Problem> {
    Ok(Decision::of(&api.decide_plain(vec![evaluation.check(evaluation)?]).await?))
}

async fn evaluate_all(
    api: &Api,
    checks: Vec<Result<Grant, Problem>>,
    semantic: Semantic,
) -> Result<Vec<Decision>, Problem> {
    let reply = api.decide_plain(checks.iter().flatten().cloned().collect()).await?;
    let (mut verdicts, mut decisions) = (reply.decisions.into_iter(), Vec::new());
    for check in checks {
        let answered = |_| Decision {
            decision: verdicts.next() == Some(Verdict::Allow),
            context: Context::Position(reply.position),
        };
        let answer = check.map_or_else(Decision::failed, answered);
        let is_last = semantic.stops_at(answer.decision);
        decisions.push(answer);
        if is_last {
            break;
        }
    }
    Ok(decisions)
}
