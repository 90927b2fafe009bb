//! `POST /v1/plan`. A refusal is a 503, and never a filter that selects nothing.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::response::{IntoResponse, Response};
use inforce_api::{Given, PlanReply, PlanRequest, Problem};
use inforce_http::Failures;
use inforce_worker::filter::Filter;
use inforce_worker::{
    Began, CheckError, FALLBACK_HEADER, FilterQuestion, Plan, Refusal, Reply, Scope, Via,
};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use crate::api::{Api, Caller, Shared};
use crate::checks::{FALLBACK, MAX_WAIT, POLL, problem};

/// A plan can take a thousand times as long as a check, so plans run on threads apart from the
/// checks, and only so many at once.
static THREADS: Semaphore = Semaphore::const_new(2);

/// Plan a filter for the rows on which a subject may do an action
///
/// It reflects every acknowledged change, as a check does, so make one for each query.
#[utoipa::path(
    post,
    path = "/v1/plan",
    request_body = PlanRequest,
    responses((status = OK, description = "The whole filter.", body = PlanReply), Failures)
)]
pub(crate) async fn plan(
    State(api): Shared,
    _: Caller,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, Problem> {
    let mut began = api.cache.prove().began();
    let request: PlanRequest = api.bodies.json(body).await?;
    let is_fallback = headers.contains_key(FALLBACK_HEADER);
    let wait = request.wait_ms.map(|ms| MAX_WAIT.min(Duration::from_millis(ms.into())));
    let job = Arc::new(Job { given: request.given()?, request, is_fallback, api });
    let called_at = Instant::now();
    let mut is_last = wait == Some(Duration::ZERO);
    loop {
        let left = || wait.map(|wait| wait.saturating_sub(called_at.elapsed()));
        // A call with no question waits for the lease, the round trip and the token.
        let current = job.api.ask(&[], &mut [], job.request.at_least, left(), &mut began).await;
        current.map_err(|error| job.fail(error))?;
        let refusal = match Arc::clone(&job).attempt(&mut began).await {
            Ok(reply) => return reply,
            Err(refusal) => refusal,
        };
        let left = left().unwrap_or_else(|| job.api.cache.grace_left(refusal));
        if refusal != Refusal::Unconfirmed {
            // As for a check, the time must have run out before the attempt began.
            if left.is_zero() && is_last {
                return Err(job.fail(refusal.into()));
            }
            is_last = left.is_zero();
            sleep(POLL.min(left)).await;
        }
    }
}

struct Job {
    api: Arc<Api>,
    request: PlanRequest,
    given: Given,
    is_fallback: bool,
}

impl Job {
    fn question(&self) -> FilterQuestion<'_> {
        let PlanRequest { subject, action, kind, columns, store, model, .. } = &self.request;
        let scope = Scope::of_request(store.as_deref(), model.as_deref(), &self.given);
        FilterQuestion { subject, action, kind, columns, scope }
    }

    /// Plans and renders on another thread.
    async fn attempt(
        self: Arc<Self>,
        began: &mut Began,
    ) -> Result<Result<Response, Problem>, Refusal> {
        let turn = THREADS.acquire().await;
        let mut noted = *began;
        let work = spawn_blocking(move || {
            let _turn = turn;
            let cache = &self.api.cache;
            let outcome =
                match cache.reply_plan(&self.question(), self.request.at_least, &mut noted) {
                    Ok((reply, filter)) => Ok(self.respond(reply, filter)),
                    Err(CheckError::NotCurrent(refusal)) => Err(refusal),
                    Err(error) => Ok(Err(self.fail(error))),
                };
            (outcome, noted)
        });
        let outcome;
        (outcome, *began) = work.await.expect("planning does not panic");
        outcome
    }

    fn respond(
        &self,
        Reply { token, unanswerable }: Reply,
        filter: Filter,
    ) -> Result<Response, Problem> {
        let mut reply = self.request.reply(&filter, token)?;
        match unanswerable.map(|why| (why, self.fail(why.into()))) {
            // A worker needs an error with its position, to tell whether it is stale.
            Some((why, _)) if self.is_fallback => reply.unanswerable = Some(why.spelled()),
            Some((_, problem)) => return Err(problem),
            None => self.record(&Ok(Plan { filter, token, via: Via::Cache })),
        }
        if self.is_fallback {
            reply.replaces = self.api.replaced_by(token);
        }
        Ok(Json(reply).into_response())
    }

    fn fail(&self, error: CheckError) -> Problem {
        self.record(&Err(error));
        problem(error)
    }

    fn record(&self, outcome: &Result<Plan, CheckError>) {
        let event = if self.is_fallback { FALLBACK } else { "plan" };
        self.api.decisions.iter().for_each(|it| it.record_plan(event, &self.question(), outcome));
    }
}
