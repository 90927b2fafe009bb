//! `POST /v1/check` and `POST /v1/checks`. A refusal is a 503, and never a denial.

use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::HeaderMap;
use inforce_api::{
    Check, CheckReply, CheckRequest, ChecksReply, ChecksRequest, FallbackChecks, Given, Problem,
    ProblemKind, Verdict,
};
use inforce_http::{Failures, until_readable};
use inforce_protocol::Token;
use inforce_worker::{
    Answered, Began, CheckError, Demand, FALLBACK_HEADER, Proof, Question, Refusal, Reply, Scope,
    Wait,
};
use tokio::time::{Instant, sleep, timeout};

use crate::api::{Api, Caller, Shared};

pub(crate) const CHECK: &str = "check";
pub(crate) const FALLBACK: &str = "fallback";

pub(crate) const MAX_WAIT: Duration = Duration::from_secs(30);

/// How long a waiting check sleeps before it looks again: while a renewal is expected, and later.
const GRACE_POLL: Duration = Duration::from_millis(1);
pub(crate) const POLL: Duration = Duration::from_millis(16);

/// How often a check that waits for a round looks whether late replies have proved it.
const ROUND_POLL: Duration = Duration::from_millis(4);

/// Check whether a subject may do an action to a resource
#[utoipa::path(
    post,
    path = "/v1/check",
    request_body = CheckRequest,
    responses((status = OK, description = "Allowed or denied.", body = CheckReply), Failures)
)]
pub(crate) async fn one(
    State(api): Shared,
    _: Caller,
    body: Body,
) -> Result<Json<CheckReply>, Problem> {
    let proof = api.cache.prove();
    let request @ CheckRequest { at_least, wait_ms, .. } = api.bodies.json(body).await?;
    let checks = vec![request.into()];
    let reply =
        api.decide(CHECK, &ChecksRequest { checks, at_least, wait_ms }, false, proof).await?;
    Ok(Json(CheckReply { decision: reply.decisions[0], position: reply.position }))
}

/// Make many checks at one position
#[utoipa::path(
    post,
    path = "/v1/checks",
    request_body = ChecksRequest,
    responses((status = OK, description = "Each allowed or denied.", body = ChecksReply), Failures)
)]
pub(crate) async fn many(
    State(api): Shared,
    _: Caller,
    headers: HeaderMap,
    body: Body,
) -> Result<Json<ChecksReply>, Problem> {
    // Q7: it travels while the body is read and parsed.
    let proof = api.cache.prove();
    if !headers.contains_key(FALLBACK_HEADER) {
        return api.decide(CHECK, &api.bodies.json(body).await?, false, proof).await.map(Json);
    }
    let FallbackChecks { checks, at_least, wait_ms, shares_given } = api.bodies.json(body).await?;
    let request = ChecksRequest { checks, at_least, wait_ms };
    // The worker that falls back records the check. No header may hide a request altogether.
    let mut reply = api.decide(FALLBACK, &request, shares_given, proof).await?;
    reply.replaces = api.replaced_by(reply.token);
    Ok(Json(reply))
}

fn reply_at(token: Token, decisions: Vec<Verdict>, unanswerable: Option<String>) -> ChecksReply {
    ChecksReply { decisions, position: token.position, token, unanswerable, replaces: Vec::new() }
}

impl Api {
    /// The histories that the one of `token` has replaced, for a worker that falls back.
    pub(crate) fn replaced_by(&self, token: Token) -> Vec<String> {
        let progress = self.progress.borrow();
        let record = progress.record.iter().filter(|it| it.history == token.origin);
        record.flat_map(|it| &it.replaces).map(ToString::to_string).collect()
    }

    /// Answers every check at one position, or none. `event` names them in the decision log.
    async fn decide(
        &self,
        event: &str,
        request: &ChecksRequest,
        shares_given: bool,
        proof: Proof,
    ) -> Result<ChecksReply, Problem> {
        let givers = request.checks.iter().take(if shares_given { 1 } else { usize::MAX });
        let given: Vec<_> = givers.map(Check::given).collect::<Result<_, _>>()?;
        let questions =
            Vec::from_iter(request.checks.iter().zip(given.iter().cycle()).map(question));
        let mut allowed = vec![false; questions.len()];
        let wait = request.wait_ms.map(|ms| MAX_WAIT.min(Duration::from_millis(ms.into())));
        let began = &mut proof.began();
        let asked = self.ask(&questions, &mut allowed, request.at_least, wait, began).await;
        self.record(event, &questions, &allowed, asked);
        if event == FALLBACK
            && let Err(CheckError::Unanswerable(_)) = asked
        {
            return self.unanswerable(&questions, &mut allowed, began).await;
        }
        let Answered { token, .. } = asked.map_err(problem)?;
        let decisions = allowed.into_iter().map(Verdict::of).collect();
        Ok(reply_at(token, decisions, None))
    }

    /// A worker needs an error with its position, to tell whether it is stale.
    async fn unanswerable(
        &self,
        questions: &[Question<'_>],
        allowed: &mut [bool],
        began: &mut Began,
    ) -> Result<ChecksReply, Problem> {
        let attempt = |began: &mut Began| Ok(self.cache.reply(questions, allowed, began)?);
        let reply = self.persist(0, Some(Duration::ZERO), began, attempt).await;
        let reply = reply.map_err(problem)?;
        let Reply { token, unanswerable: Some(why) } = reply else {
            return Err(Problem::new(ProblemKind::NotCurrent, "the store has just changed"));
        };
        Ok(reply_at(token, Vec::new(), Some(why.spelled())))
    }

    /// Answers checks for protocols that have no way to ask for a token or a wait.
    pub(crate) async fn decide_plain(&self, checks: Vec<Check>) -> Result<ChecksReply, Problem> {
        self.decide(
            CHECK,
            &ChecksRequest { checks, at_least: None, wait_ms: None },
            false,
            Proof::default(),
        )
        .await
    }

    /// Asks, and enters the outcome in the decision log and the metrics.
    pub(crate) async fn ask_and_record(
        &self,
        event: &str,
        questions: &[Question<'_>],
        allowed: &mut [bool],
        at_least: Option<Token>,
        wait: Option<Duration>,
    ) -> Result<Answered, CheckError> {
        let asked = self.ask(questions, allowed, at_least, wait, &mut Began::default()).await;
        self.record(event, questions, allowed, asked);
        asked
    }

    /// Enters an outcome in the decision log and the metrics.
    pub(crate) fn record(
        &self,
        event: &str,
        questions: &[Question<'_>],
        allowed: &[bool],
        asked: Result<Answered, CheckError>,
    ) {
        if let Some(decisions) = &self.decisions {
            decisions.record(event, questions, allowed, &asked);
        }
        let allows = allowed.iter().filter(|&&allowed| allowed).count();
        match asked {
            Ok(_) => {
                self.count("allow", allows);
                self.count("deny", allowed.len() - allows);
            }
            Err(error) if error.is_retryable() => self.count("refused", questions.len()),
            Err(_) => self.count("error", questions.len()),
        }
    }

    /// Answers `questions`, and records nothing. The checks of one request share `began`, and so
    /// share a round trip.
    pub(crate) async fn ask(
        &self,
        questions: &[Question<'_>],
        allowed: &mut [bool],
        at_least: Option<Token>,
        wait: Option<Duration>,
        began: &mut Began,
    ) -> Result<Answered, CheckError> {
        let demand = Demand { at_least, wait: Wait::NonBlocking };
        let attempt = |began: &mut Began| self.cache.attempt(questions, allowed, demand, began);
        self.persist(questions.len() as u64, wait, began, attempt).await
    }

    /// Repeats an `attempt` at so many `checks`. It waits here and not in the worker's library,
    /// whose waiting would block a thread.
    async fn persist<T>(
        &self,
        checks: u64,
        wait: Option<Duration>,
        began: &mut Began,
        mut attempt: impl FnMut(&mut Began) -> Result<T, CheckError>,
    ) -> Result<T, CheckError> {
        let called_at = Instant::now();
        let mut waited = false;
        let mut place = None;
        let mut progress = None;
        let mut is_last = wait == Some(Duration::ZERO);
        loop {
            // An attempt that succeeds clears its copy, and the request may have more to ask.
            let mut noted = *began;
            let answer = attempt(&mut noted);
            let Err(CheckError::NotCurrent(refusal)) = answer else {
                self.waited.inc_by(if waited { checks } else { 0 });
                return answer;
            };
            *began = noted;
            if refusal == Refusal::Unconfirmed {
                if let Some(readiness) = self.cache.readiness(began) {
                    until_readable(readiness.socket, readiness.within).await;
                    continue;
                }
                // A new receiver has seen nothing, so a round that was confirmed just now wakes it.
                let progress = progress.get_or_insert_with(|| self.progress.clone());
                if let Ok(Err(_stopped)) = timeout(ROUND_POLL, progress.changed()).await {
                    return answer;
                }
                continue;
            }
            let mut left = self.cache.grace_left(refusal);
            let poll = if left.is_zero() { POLL } else { GRACE_POLL };
            // The grace period is short and ends for all at once. Only longer waits need a limit.
            if let Some(wait) = wait {
                place = place.or_else(|| self.waiting.try_acquire().ok());
                let asked = wait.saturating_sub(called_at.elapsed());
                left = if place.is_some() { asked } else { asked.min(left) };
            }
            // The thread may have been paused in this attempt, so the time must have run out before it.
            if left.is_zero() && is_last {
                return answer;
            }
            is_last = left.is_zero();
            if !is_last {
                sleep(poll.min(left)).await;
                waited = true;
            }
        }
    }

    fn count(&self, result: &'static str, checks: usize) {
        self.checks.get_or_create(&[("result", result)]).inc_by(checks as u64);
    }
}

/// A check, with what [it gives](Check::given).
pub(crate) fn question<'a>(
    (Check { subject, action, resource, store, model, .. }, given): (&'a Check, &'a Given),
) -> Question<'a> {
    let scope = Scope::of_request(store.as_deref(), model.as_deref(), given);
    Question { subject, action, resource, scope }
}

pub(crate) fn problem(error: CheckError) -> Problem {
    match error {
        CheckError::NotCurrent(refusal) => Problem::new(ProblemKind::NotCurrent, refusal),
        CheckError::BadName(why) => Problem::bad_request(why),
        CheckError::Unanswerable(why) => why.into(),
    }
}
