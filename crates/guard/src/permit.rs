//! One request's permission: its checks and its hold, neither of which blocks the runtime.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use inforce_worker::{
    Cache, CheckError, Demand, Hold, HoldError, Holds, Proof, Question, Scope, Terms, Unanswerable,
    Wait,
};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;

use crate::rejection::Rejection;

/// Each has a thread and a connection to the agent.
const HOLDS_TAKEN_AT_ONCE: usize = 32;

/// The longest that a write may wait. It returns as soon as the connections are cut.
const CLOSE_WITHIN: Duration = Duration::from_secs(1);

/// What a route demands of a request.
pub(crate) struct Claim {
    pub(crate) store: Option<String>,
    pub(crate) subject: String,
    pub(crate) action: String,
    pub(crate) resource: String,
}

/// The guard's handles on its server's cache and agent.
pub(crate) struct Judge {
    logged: Cache,
    /// For a request's later checks, which would swamp the decision log.
    unlogged: Cache,
    holds: Holds,
    taking: Arc<Semaphore>,
}

impl Judge {
    pub(crate) fn open(cache: &Path, decision_log: Option<PathBuf>) -> Self {
        Self {
            logged: Cache::open(cache).with_decision_log(decision_log),
            unlogged: Cache::open(cache).with_decision_log(None),
            holds: Holds::open(cache),
            taking: Arc::new(Semaphore::new(HOLDS_TAKEN_AT_ONCE)),
        }
    }

    /// Q7: begins the proof for the first check of a request whose head has just been read.
    pub(crate) fn prove(&self) -> Proof {
        self.logged.prove()
    }
}

/// A claim that was allowed when its request's head had been read.
pub(crate) struct Permit {
    judge: Arc<Judge>,
    claim: Claim,
    was_denied: AtomicBool,
}

impl Permit {
    pub(crate) async fn obtain(
        judge: &Arc<Judge>,
        claim: Claim,
        proof: Proof,
    ) -> Result<Arc<Self>, Rejection> {
        let permit = Arc::new(Self { judge: Arc::clone(judge), claim, was_denied: false.into() });
        permit.check(|judge| &judge.logged, proof).await?;
        Ok(permit)
    }

    /// Whether all that has been read so far may be passed on. The request's proof is older than that, and
    /// would let through what the application has sent after a pause and a revocation.
    pub(crate) async fn confirm(self: &Arc<Self>) -> Result<(), Rejection> {
        let outcome = self.check(|judge| &judge.unlogged, Proof::default()).await;
        self.was_denied.fetch_or(outcome == Err(Rejection::Denied), Ordering::Relaxed);
        outcome
    }

    pub(crate) fn was_denied(&self) -> bool {
        self.was_denied.load(Ordering::Relaxed)
    }

    /// Takes a hold and gives it to `keep`, even if this future has been dropped by then.
    pub(crate) async fn hold(
        self: &Arc<Self>,
        on_revoked: impl FnOnce() + Send + 'static,
        keep: impl FnOnce(Hold) + Send + 'static,
    ) -> Result<(), Rejection> {
        let turn = Arc::clone(&self.judge.taking).acquire_owned().await;
        let permit = Arc::clone(self);
        let taken = spawn_blocking(move || {
            let _turn = turn;
            let terms = Terms { close_within: Some(CLOSE_WITHIN), ..Terms::default() };
            let hold = permit.judge.holds.hold(permit.question(), terms, |_| on_revoked());
            hold.map_err(|error| without_hold(&error))?.map(keep).ok_or(Rejection::Denied)
        });
        taken.await.unwrap_or(Err(Rejection::Refused))
    }

    async fn check(
        self: &Arc<Self>,
        cache: fn(&Judge) -> &Cache,
        proof: Proof,
    ) -> Result<(), Rejection> {
        let mut allowed = [false];
        let mut began = proof.began();
        let at_once = Demand { wait: Wait::NonBlocking, ..Demand::default() };
        match cache(&self.judge).attempt(&[self.question()], &mut allowed, at_once, &mut began) {
            Err(error) if error.is_retryable() => {}
            outcome => return verdict(outcome.map(|_| allowed[0])),
        }
        // It may have to wait for a lease or a round trip.
        let permit = Arc::clone(self);
        let waited = spawn_blocking(move || {
            let questions = [permit.question()];
            let cache = cache(&permit.judge);
            let outcome = cache.conclude(&questions, &mut allowed, Demand::default(), &mut began);
            verdict(outcome.map(|_| allowed[0]))
        });
        waited.await.unwrap_or(Err(Rejection::Refused))
    }

    fn question(&self) -> Question<'_> {
        let Claim { store, subject, action, resource } = &self.claim;
        Question { subject, action, resource, scope: store.as_deref().map(Scope::new) }
    }
}

fn verdict(is_allowed: Result<bool, CheckError>) -> Result<(), Rejection> {
    match is_allowed {
        Ok(true) => Ok(()),
        // Nothing can have been granted under a name that is malformed.
        Ok(false)
        | Err(CheckError::BadName(_) | CheckError::Unanswerable(Unanswerable::Malformed(_))) => {
            Err(Rejection::Denied)
        }
        Err(CheckError::NotCurrent(why)) => {
            tracing::warn!(%why, "a check was refused");
            Err(Rejection::Refused)
        }
        Err(CheckError::Unanswerable(why)) => {
            tracing::warn!(%why, "a route's check has no answer");
            Err(Rejection::Unanswerable)
        }
    }
}

fn without_hold(error: &HoldError) -> Rejection {
    tracing::warn!(%error, "a long request got no hold");
    if error.is_retryable() { Rejection::Refused } else { Rejection::Unanswerable }
}
