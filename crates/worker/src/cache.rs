//! A worker's handle on its server's cache, which outlives any one agent.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use arc_swap::ArcSwapOption;
use inforce_index::{Question, Reader};
use inforce_protocol::{Backoff, Position, Token};

use crate::demand::{Answered, DEFAULT_GRACE, Decision, Demand, Via, Wait};
use crate::error::{CheckError, Refusal, validate};

/// A renewal wakes a waiting check. For anything else the check polls.
const BACKOFF: Backoff = Backoff::new(Duration::from_micros(100), Duration::from_millis(2));

/// How often a check that waits for a renewal looks for another way to an answer.
const RENEWAL_POLL: Duration = Duration::from_millis(20);

/// Answers checks. One handle serves every thread of a worker, and keeps working after a fork.
pub struct Cache {
    path: Option<PathBuf>,
    source: ArcSwapOption<Source>,
    grace: Duration,
}

/// The region that a handle reads at present.
struct Source {
    reader: Reader,
    /// The highest position that the handle has answered from, in any region of this origin (K2).
    answered: Arc<AtomicU64>,
}

impl Cache {
    /// A handle on the cache that an agent keeps at `path`.
    ///
    /// The agent need not be running yet: checks are refused until it is, and the handle follows
    /// it through restarts by itself.
    pub fn open(path: impl Into<PathBuf>) -> Self {
        let path = path.into();
        // The worker may change its directory later.
        let path = std::path::absolute(&path).unwrap_or(path);
        let cache = Self { path: Some(path), ..Self::detached() };
        // Each check reports a failure to open, until the cause is gone.
        cache.follow(&None).ok();
        cache
    }

    /// A handle that refuses until it is given a region with [`attach`](Self::attach).
    pub fn detached() -> Self {
        Self { path: None, source: ArcSwapOption::empty(), grace: DEFAULT_GRACE }
    }

    /// Sets how long after a lapse checks still wait for the renewal. With zero, they never do.
    #[must_use]
    pub fn with_grace(self, grace: Duration) -> Self {
        Self { grace, ..self }
    }

    /// Answers from `reader` from now on. This is how a private cache serves the handle.
    pub fn attach(&self, reader: Reader) {
        self.source.rcu(|old| Some(Source::succeeding(old, reader.clone())));
    }

    /// May `subject` do `action` on `resource`?
    ///
    /// If the lease has only just lapsed, this blocks until the renewal: see [`Wait::Grace`].
    #[inline]
    pub fn check(
        &self,
        subject: &str,
        action: &str,
        resource: &str,
    ) -> Result<Decision, CheckError> {
        self.check_with(subject, action, resource, Demand::default())
    }

    /// Like [`check`](Self::check), but can demand a token, or say how long to wait.
    pub fn check_with(
        &self,
        subject: &str,
        action: &str,
        resource: &str,
        demand: Demand,
    ) -> Result<Decision, CheckError> {
        let mut allowed = [false];
        let question = Question { subject, action, resource };
        let Answered { token, via } = self.check_many(&[question], &mut allowed, demand)?;
        Ok(Decision { allowed: allowed[0], position: token.position, via })
    }

    /// Answers all `questions` at one position, each into its slot in `allowed`. After an error,
    /// `allowed` is all false.
    ///
    /// # Panics
    /// If the two slices differ in length.
    pub fn check_many(
        &self,
        questions: &[Question],
        allowed: &mut [bool],
        demand: Demand,
    ) -> Result<Answered, CheckError> {
        let valid = questions.iter().try_for_each(validate).map_err(CheckError::from);
        let answered =
            valid.and_then(|()| match self.answer(questions, allowed, demand.at_least) {
                Ok(token) => Ok(Answered { token, via: Via::Cache }),
                Err(refusal) => Ok(self.persist(questions, allowed, demand, refusal)?),
            });
        answered.inspect_err(|_| allowed.fill(false))
    }

    /// The local cache's position as a token if it would answer now, or else the refusal.
    pub fn status(&self) -> Result<Token, Refusal> {
        self.answer(&[], &mut [], None)
    }

    /// How much longer a check that met `refusal` should wait for a renewal. This is for a caller
    /// that checks with [`Wait::NonBlocking`], and sleeps in its own way.
    pub fn grace_left(&self, refusal: Refusal) -> Duration {
        let lapsed_for = self.lapsed(refusal).and_then(|source| source.reader.lapsed_for());
        lapsed_for.map_or(Duration::ZERO, |lapsed_for| self.grace.saturating_sub(lapsed_for))
    }

    /// The region, if `refusal` is one that a renewal of its lease would end.
    fn lapsed(&self, refusal: Refusal) -> Option<Arc<Source>> {
        self.source.load_full().filter(|_| matches!(refusal, Refusal::Lapsed(_)))
    }

    /// Keeps trying after a first refusal, for as long as `demand` says.
    #[cold]
    fn persist(
        &self,
        questions: &[Question],
        allowed: &mut [bool],
        demand: Demand,
        mut refusal: Refusal,
    ) -> Result<Answered, Refusal> {
        let (began, mut retries) = (Instant::now(), 0u32);
        loop {
            let left = match demand.wait {
                Wait::NonBlocking => return Err(refusal),
                Wait::For(wait) => wait.saturating_sub(began.elapsed()),
                // The second bound ends a wait in which leases keep lapsing before they are seen.
                Wait::Grace => {
                    self.grace_left(refusal).min(self.grace.saturating_sub(began.elapsed()))
                }
            };
            if left.is_zero() {
                return Err(refusal);
            }
            match self.lapsed(refusal).filter(|source| source.reader.lapsed_for().is_some()) {
                Some(source) => source.reader.await_renewal(RENEWAL_POLL.min(left)),
                None => std::thread::sleep(BACKOFF.delay(retries).min(left)),
            }
            retries = retries.saturating_add(1);
            refusal = match self.answer(questions, allowed, demand.at_least) {
                Ok(token) => return Ok(Answered { token, via: Via::Waiting }),
                Err(refusal) => refusal,
            };
        }
    }

    /// Asks the current region, and looks for a successor only after a refusal.
    fn answer(
        &self,
        questions: &[Question],
        allowed: &mut [bool],
        at_least: Option<Token>,
    ) -> Result<Token, Refusal> {
        let mut ask = |source: &Option<Arc<Source>>| {
            source.as_ref().ok_or(Refusal::NoCache)?.answer(questions, allowed, at_least)
        };
        let source = self.source.load();
        match ask(&source) {
            Err(_) if self.follow(&source)? => ask(&self.source.load()),
            outcome => outcome,
        }
    }

    /// Switches to the region that has replaced `old`, if any, and returns whether one has.
    #[cold]
    fn follow(&self, old: &Option<Arc<Source>>) -> Result<bool, Refusal> {
        let Some(path) = &self.path else {
            let address = |source: &Option<Arc<Source>>| source.as_ref().map(Arc::as_ptr);
            return Ok(address(&self.source.load()) != address(old));
        };
        if old.as_ref().is_some_and(|old| old.reader.is_at(path)) {
            return Ok(false);
        }
        let successor = Source::succeeding(old, Reader::open(path)?);
        // If another thread got there first, its region is at least as good.
        self.source.compare_and_swap(old, Some(successor));
        Ok(true)
    }
}

impl Source {
    /// Positions of another origin are not comparable, so K2 starts afresh (H1).
    fn succeeding(old: &Option<Arc<Self>>, reader: Reader) -> Arc<Self> {
        let same_origin = old.as_ref().filter(|old| old.reader.origin() == reader.origin());
        let answered = same_origin.map(|old| Arc::clone(&old.answered)).unwrap_or_default();
        Arc::new(Self { reader, answered })
    }

    fn answer(
        &self,
        questions: &[Question],
        allowed: &mut [bool],
        at_least: Option<Token>,
    ) -> Result<Token, Refusal> {
        // Loaded before the state, so that a faster thread's answer cannot make this one refuse.
        let answered = Position(self.answered.load(Ordering::Acquire));
        let position = self.reader.check(questions, allowed)?;
        let origin = self.reader.origin();
        if at_least.is_some_and(|token| token.origin != origin) {
            return Err(Refusal::OtherOrigin);
        }
        let needed = at_least.map_or(answered, |token| token.position.max(answered));
        if position < needed {
            return Err(Refusal::Behind { position, needed });
        }
        // Most checks find the position unchanged, and leave the cache line shared.
        if position > answered {
            self.answered.fetch_max(position.0, Ordering::Release);
        }
        Ok(Token { origin, position })
    }
}
