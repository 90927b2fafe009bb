//! The decision point that a request is addressed to: the grants, or one store.

use axum::extract::rejection::PathRejection;
use axum::extract::{FromRequestParts, Path};
use axum::http::request::Parts;
use inforce_api::authzen::{Context, Decision, Evaluation, Semantic};
use inforce_api::{Check, Name, Problem, ProblemKind, StoreName, Verdict};
use inforce_http::authzen::expect_json;
use tokio::task::yield_now;

use crate::api::Api;

/// Pins a request to one of the store's models.
const MODEL_HEADER: &str = "openfga-authorization-model-id";

pub(super) enum DecisionPoint {
    Grants,
    Store { store: Name, model: Option<Name> },
}

impl<S: Send + Sync> FromRequestParts<S> for DecisionPoint {
    type Rejection = Problem;

    async fn from_request_parts(request: &mut Parts, state: &S) -> Result<Self, Problem> {
        expect_json(&request.headers)?;
        let path = Option::<Path<StoreName>>::from_request_parts(request, state).await;
        let Some(path) = path.transpose() else { return Ok(Self::Grants) };
        let store = store_name(path)?;
        let model = request.headers.get(MODEL_HEADER);
        let model = model.map(|it| String::from_utf8_lossy(it.as_bytes()).parse());
        Ok(Self::Store { store, model: model.transpose().map_err(Problem::bad_request)? })
    }
}

impl DecisionPoint {
    pub(super) async fn evaluate(
        &self,
        api: &Api,
        asked: &Evaluation,
        defaults: &Evaluation,
    ) -> Result<Decision, Problem> {
        let check = match self {
            Self::Grants => asked.check(defaults)?.into(),
            Self::Store { store, model } => Check {
                store: Some(store.clone()),
                model: model.clone(),
                ..asked.relation_check(defaults)?
            },
        };
        Ok(Decision::of(&api.decide_plain(vec![check]).await?))
    }

    /// Lists a decision for each of `items`, up to the one at which `semantic` stops.
    pub(super) async fn evaluate_all(
        &self,
        api: &Api,
        items: impl Iterator<Item = Result<Evaluation, Problem>>,
        defaults: &Evaluation,
        semantic: Semantic,
    ) -> Result<Vec<Decision>, Problem> {
        if let Self::Grants = self {
            let mut decisions = at_one_position(api, items, defaults).await?;
            let last = decisions.iter().position(|it| semantic.stops_at(it.decision));
            decisions.truncate(last.map_or(decisions.len(), |last| last + 1));
            return Ok(decisions);
        }
        let mut decisions = Vec::new();
        for item in items {
            let answer = async { self.evaluate(api, &item?, defaults).await };
            let answer = answer.await.or_else(fail_alone)?;
            let is_last = semantic.stops_at(answer.decision);
            decisions.push(answer);
            if is_last {
                break;
            }
            // Conditions can be costly, and the agent serves every caller from one thread.
            yield_now().await;
        }
        Ok(decisions)
    }
}

/// A check of grants is cheap and always has an answer, so all of them are asked together.
async fn at_one_position(
    api: &Api,
    items: impl Iterator<Item = Result<Evaluation, Problem>>,
    defaults: &Evaluation,
) -> Result<Vec<Decision>, Problem> {
    let checks: Vec<_> = items.map(|it| it?.check(defaults)).collect();
    let reply =
        api.decide_plain(checks.iter().flatten().cloned().map(Check::from).collect()).await?;
    let mut verdicts = reply.decisions.into_iter();
    let mut answered = |_| Decision {
        decision: verdicts.next() == Some(Verdict::Allow),
        context: Context::Position(reply.position),
    };
    Ok(checks.into_iter().map(|it| it.map_or_else(Decision::failed, &mut answered)).collect())
}

/// An item that has no answer spoils only itself, but a refusal or a missing store spoils them all.
fn fail_alone(problem: Problem) -> Result<Decision, Problem> {
    match problem.kind {
        ProblemKind::BadRequest | ProblemKind::TooComplex => Ok(Decision::failed(problem)),
        _ => Err(problem),
    }
}

pub(super) fn store_name(path: Result<Path<StoreName>, PathRejection>) -> Result<Name, Problem> {
    path.map_err(Problem::bad_request)?.parse().map_err(Problem::bad_request)
}
