//! The decision point that a request is addressed to: the grants, or one store.

use std::collections::BTreeSet;

use axum::extract::rejection::PathRejection;
use axum::extract::{FromRequestParts, Path};
use axum::http::request::Parts;
use inforce_api::authzen::{Context, Decision, Evaluation, Semantic};
use inforce_api::{Check, Name, Problem, ProblemKind, StoreName, Verdict};
use inforce_http::Charge;
use inforce_http::authzen::expect_json;
use tokio::task::yield_now;

use crate::api::Api;
use crate::checks::{problem, question};

/// Pins a request to one of the store's models.
const MODEL_HEADER: &str = "openfga-authorization-model-id";

/// An item takes about this much anyway.
const SMALL_CONTEXT_BYTES: usize = 256;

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
        Ok(Decision::of(&api.decide_plain(vec![self.check(asked, defaults)?]).await?))
    }

    /// Lists a decision for each of `items`, up to the one at which `semantic` stops.
    pub(super) async fn evaluate_all(
        &self,
        api: &Api,
        items: impl Iterator<Item = Result<Evaluation, Problem>>,
        defaults: &Evaluation,
        semantic: Semantic,
    ) -> Result<Vec<Decision>, Problem> {
        let mut checks = Vec::new();
        let mut contexts = BTreeSet::<inforce_api::Context>::new();
        for item in items {
            let mut check = item.and_then(|it| self.check(&it, defaults));
            // Each item inherits the request's context, so the body's size does not bound theirs.
            if let Ok(Check { context, .. }) = &mut check
                && context.len() > SMALL_CONTEXT_BYTES
            {
                if let Some(same) = contexts.get(context) {
                    context.clone_from(same);
                } else {
                    Charge::hold(context.len())?;
                    contexts.insert(context.clone());
                }
                yield_now().await;
            }
            checks.push(check);
        }
        let mut decisions = match self {
            Self::Grants => of_grants(api, checks).await?,
            Self::Store { .. } => of_store(api, checks).await?,
        };
        let last = decisions.iter().position(|it| semantic.stops_at(it.decision));
        decisions.truncate(last.map_or(decisions.len(), |last| last + 1));
        Ok(decisions)
    }

    fn check(&self, asked: &Evaluation, defaults: &Evaluation) -> Result<Check, Problem> {
        Ok(match self {
            Self::Grants => asked.check(defaults)?.into(),
            Self::Store { store, model } => Check {
                store: Some(store.clone()),
                model: model.clone(),
                ..asked.relation_check(defaults)?
            },
        })
    }
}

/// A check of grants is cheap and always has an answer, so all of them are asked together.
async fn of_grants(
    api: &Api,
    checks: Vec<Result<Check, Problem>>,
) -> Result<Vec<Decision>, Problem> {
    let reply = api.decide_plain(checks.iter().flatten().cloned().collect()).await?;
    let mut verdicts = reply.decisions.into_iter();
    let mut answered = |_| Decision {
        decision: verdicts.next() == Some(Verdict::Allow),
        context: Context::Position(reply.position),
    };
    Ok(checks.into_iter().map(|it| it.map_or_else(Decision::failed, &mut answered)).collect())
}

async fn of_store(
    api: &Api,
    checks: Vec<Result<Check, Problem>>,
) -> Result<Vec<Decision>, Problem> {
    let given: Vec<_> = checks.iter().flatten().map(Check::given).collect::<Result<_, _>>()?;
    let questions = Vec::from_iter(checks.iter().flatten().zip(&given).map(question));
    let mut outcomes = api.ask_each(&questions).await.map_err(problem)?.into_iter();
    let mut answer = |_| {
        let (decision, position) = outcomes.next().expect("each has one").map_err(problem)?;
        Ok(Decision { decision, context: Context::Position(position) })
    };
    checks.into_iter().map(|check| check.and_then(&mut answer).or_else(fail_alone)).collect()
}

/// An item that has no answer spoils only itself, but a refusal or a missing store spoils them all.
fn fail_alone(problem: Problem) -> Result<Decision, Problem> {
    match problem.kind {
        ProblemKind::BadRequest | ProblemKind::MissingLink | ProblemKind::TooComplex => {
            Ok(Decision::failed(problem))
        }
        _ => Err(problem),
    }
}

pub(super) fn store_name(path: Result<Path<StoreName>, PathRejection>) -> Result<Name, Problem> {
    path.map_err(Problem::bad_request)?.parse().map_err(Problem::bad_request)
}
