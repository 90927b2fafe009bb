//! One request's permission: its checks and its hold, neither of which blocks the runtime.

use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use inforce_worker::{
    Cache, CheckError, Decision, Demand, Hold, HoldError, Holds, Question, Refusal, Revocation,
    Scope, Terms, Unanswerable, Wait,
};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio_util::task::TaskTracker;

use crate::proofs::Proofs;
use crate::records::{Asked, Records};
use crate::rejection::Rejection;

/// Each has a thread and a connection to the agent.
const HOLDS_TAKEN_AT_ONCE: usize = 32;

/// The longest that a write may wait. It returns as soon as the connections are cut.
const CLOSE_WITHIN: Duration = Duration::from_secs(1);

/// What a route demands of a request.
#[derive(Clone, PartialEq)]
pub(crate) struct Claim {
    pub(crate) store: Option<String>,
    pub(crate) subject: String,
    pub(crate) action: String,
    pub(crate) resource: String,
}

impl Claim {
    fn question(&self) -> Question<'_> {
        let Self { store, subject, action, resource } = self;
        Question { subject, action, resource, scope: store.as_deref().map(Scope::new) }
    }
}

/// All that a request needs.
pub(crate) struct Claims {
    pub(crate) own: Claim,
    /// That of a path which one of its headers names.
    pub(crate) other: Option<Claim>,
}

/// The guard's handles on its server's cache and agent.
pub(crate) struct Judge {
    pub(crate) cache: Arc<Cache>,
    pub(crate) holds: Holds,
    pub(crate) records: Records,
    /// The checks that a guard in shadow makes beside its requests.
    pub(crate) shadows: TaskTracker,
    proofs: Proofs,
    taking: Arc<Semaphore>,
}

impl Judge {
    pub(crate) fn open(path: &Path, decision_log: Option<PathBuf>, is_shadow: bool) -> Self {
        // A request's later checks would swamp the decision log, so the guard writes the lines itself.
        let cache = Arc::new(Cache::open(path).with_decision_log(None));
        Self {
            proofs: Proofs::start(Arc::clone(&cache)),
            cache,
            holds: Holds::open(path),
            records: Records::new(decision_log, is_shadow),
            shadows: TaskTracker::new(),
            taking: Arc::new(Semaphore::new(HOLDS_TAKEN_AT_ONCE)),
        }
    }

    /// A request's first check, which is recorded.
    async fn admit(
        &self,
        asked: &Asked,
        claims: Result<Claims, Rejection>,
    ) -> Result<Claims, Rejection> {
        let claims = claims.inspect_err(|&rejection| self.records.lack_claim(asked, rejection))?;
        let (claim, outcome) = self.check_all(&claims).await;
        let verdict = verdict(outcome);
        self.records.check(asked, claim, outcome, verdict);
        verdict.map(|()| claims)
    }

    /// The claim that decides, and its outcome.
    async fn check_all<'a>(&self, claims: &'a Claims) -> (&'a Claim, Result<Decision, CheckError>) {
        if let Some(other) = &claims.other {
            let outcome = self.check(other).await;
            if !outcome.is_ok_and(|it| it.allowed) {
                return (other, outcome);
            }
        }
        (&claims.own, self.check(&claims.own).await)
    }

    /// It reflects every write that had returned before this call.
    async fn check(&self, claim: &Claim) -> Result<Decision, CheckError> {
        let mut began = self.proofs.fresh().await.began();
        let mut allowed = [false];
        let at_once = Demand { wait: Wait::NonBlocking, ..Demand::default() };
        let mut outcome =
            self.cache.attempt(&[claim.question()], &mut allowed, at_once, &mut began);
        if let Err(CheckError::NotCurrent(refusal)) = outcome {
            if refusal == Refusal::Unconfirmed {
                self.proofs.note_the_need();
            }
            // It may have to wait for a lease.
            let cache = Arc::clone(&self.cache);
            let claim = claim.clone();
            let waited = spawn_blocking(move || {
                let questions = [claim.question()];
                (cache.conclude(&questions, &mut allowed, Demand::default(), &mut began), allowed)
            });
            (outcome, allowed) = waited.await.map_err(|_| refusal)?;
        }
        outcome.map(|it| Decision { allowed: allowed[0], position: it.token.position, via: it.via })
    }
}

/// Claims that were allowed when their request had been read. A guard in shadow has none, and passes all.
pub(crate) struct Permit {
    judge: Arc<Judge>,
    claims: Option<Claims>,
    ended: OnceLock<Rejection>,
}

impl Permit {
    pub(crate) async fn obtain(
        judge: &Arc<Judge>,
        asked: Asked,
        claims: Result<Claims, Rejection>,
    ) -> Result<Arc<Self>, Rejection> {
        let claims = if judge.records.is_shadow {
            let own = Arc::clone(judge);
            judge.shadows.spawn(async move { own.admit(&asked, claims).await });
            None
        } else {
            Some(judge.admit(&asked, claims).await?)
        };
        Ok(Arc::new(Self { judge: Arc::clone(judge), claims, ended: OnceLock::new() }))
    }

    /// Whether all that has been read so far may be passed on. The request's proof is older than that, and
    /// would let through what the application has sent after a pause and a revocation.
    pub(crate) async fn confirm(&self) -> Result<(), Rejection> {
        let Some(claims) = &self.claims else { return Ok(()) };
        verdict(self.judge.check_all(claims).await.1).inspect_err(|&why| self.end(why))
    }

    /// Notes why the exchange is cut short. The first reason counts.
    pub(crate) fn end(&self, why: Rejection) {
        _ = self.ended.set(why);
    }

    pub(crate) fn was_denied(&self) -> bool {
        self.ended.get() == Some(&Rejection::Denied)
    }

    /// Takes a hold for each claim and gives it to `keep`, even if this future has been dropped by then.
    pub(crate) async fn hold(
        self: &Arc<Self>,
        on_revoked: impl FnOnce(Rejection) + Clone + Send + 'static,
        keep: impl Fn(Hold) + Send + 'static,
    ) -> Result<(), Rejection> {
        let Some(Claims { own, other }) = &self.claims else { return Ok(()) };
        let claims = [Some(own.clone()), other.clone().filter(|it| it != own)];
        let turn = Arc::clone(&self.judge.taking).acquire_owned().await;
        let judge = Arc::clone(&self.judge);
        let taken = spawn_blocking(move || {
            let _turn = turn;
            let terms = Terms { close_within: Some(CLOSE_WITHIN), ..Terms::default() };
            claims.iter().flatten().try_for_each(|claim| {
                let on_revoked = on_revoked.clone();
                let hold = judge.holds.hold(claim.question(), terms, |it| on_revoked(cause(&it)));
                hold.map_err(|error| without_hold(&error))?.map(&keep).ok_or(Rejection::Denied)
            })
        });
        taken.await.unwrap_or(Err(Rejection::Refused)).inspect_err(|&why| self.end(why))
    }
}

/// Here, so that the one thread which hears all revocations does no more for each than to cut it.
impl Drop for Permit {
    fn drop(&mut self) {
        if let (Some(claims), Some(&why)) = (&self.claims, self.ended.get()) {
            self.judge.records.cut(&claims.own, why);
        }
    }
}

fn verdict(outcome: Result<Decision, CheckError>) -> Result<(), Rejection> {
    match outcome.map(|it| it.allowed) {
        Ok(true) => Ok(()),
        // Nothing can have been granted under a name that is malformed.
        Ok(false) | Err(CheckError::BadName(_)) => Err(Rejection::Denied),
        Err(CheckError::Unanswerable(why @ Unanswerable::Malformed(_))) => {
            tracing::warn!(%why, "a check is denied: see its route's `subject_prefix` and `resource`");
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

fn cause(revocation: &Revocation) -> Rejection {
    match revocation.reason.as_str() {
        "denied" => Rejection::Denied,
        "unanswerable" => Rejection::Unanswerable,
        _ => Rejection::Refused,
    }
}

fn without_hold(error: &HoldError) -> Rejection {
    tracing::warn!(%error, "a long request got no hold");
    if error.is_retryable() { Rejection::Refused } else { Rejection::Unanswerable }
}
