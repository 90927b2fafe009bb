//! A worker's handle on its server's cache, which outlives any one agent.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use arc_swap::ArcSwapOption;
use inforce_index::{Question, Reader};
use inforce_protocol::{Backoff, Position, Token};

use crate::error::{CheckError, Refusal, validate};

/// A waiting check polls: workers cannot write to the cache, so they cannot ask to be woken.
const BACKOFF: Backoff = Backoff::new(Duration::from_micros(100), Duration::from_millis(4));

/// The answer to a check.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use = "a check that succeeds may still have denied"]
pub struct Decision {
    /// Whether the subject may go ahead.
    pub allowed: bool,
    /// The position of the state that gave the answer.
    pub position: Position,
}

/// What a check may ask for beyond being current.
#[derive(Clone, Copy, Debug, Default)]
pub struct Demand {
    /// Refuse unless the answer reflects the write that returned this token.
    pub at_least: Option<Token>,
    /// Rather than refuse, block the thread and keep trying until this moment.
    pub wait_until: Option<Instant>,
}

/// Answers checks. One handle serves every thread of a worker, and keeps working after a fork.
pub struct Cache {
    path: Option<PathBuf>,
    source: ArcSwapOption<Source>,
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
        let cache = Self { path: Some(path), source: ArcSwapOption::empty() };
        // Each check reports a failure to open, until the cause is gone.
        cache.follow(&None).ok();
        cache
    }

    /// A handle that refuses until it is given a region with [`attach`](Self::attach).
    pub fn detached() -> Self {
        Self { path: None, source: ArcSwapOption::empty() }
    }

    /// Answers from `reader` from now on. This is how a private cache serves the handle.
    pub fn attach(&self, reader: Reader) {
        self.source.rcu(|old| Some(Source::succeeding(old, reader.clone())));
    }

    /// May `subject` do `action` on `resource`?
    #[inline]
    pub fn check(
        &self,
        subject: &str,
        action: &str,
        resource: &str,
    ) -> Result<Decision, CheckError> {
        self.check_with(subject, action, resource, Demand::default())
    }

    /// Like [`check`](Self::check), but can demand a token, or wait for the cache to be current.
    pub fn check_with(
        &self,
        subject: &str,
        action: &str,
        resource: &str,
        demand: Demand,
    ) -> Result<Decision, CheckError> {
        let mut allowed = [false];
        let question = Question { subject, action, resource };
        let position = self.check_many(&[question], &mut allowed, demand)?;
        Ok(Decision { allowed: allowed[0], position })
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
    ) -> Result<Position, CheckError> {
        let valid = questions.iter().try_for_each(validate).map_err(CheckError::from);
        let answered = valid.and_then(|()| self.answer_or_wait(questions, allowed, demand));
        answered.map(|token| token.position).inspect_err(|_| allowed.fill(false))
    }

    /// The cache's position as a token if a check would be answered now, or else the refusal.
    pub fn status(&self) -> Result<Token, Refusal> {
        self.answer(&[], &mut [], None).map_err(|error| match error {
            CheckError::NotCurrent(refusal) => refusal,
            CheckError::BadName(_) => unreachable!("nothing was asked"),
        })
    }

    fn answer_or_wait(
        &self,
        questions: &[Question],
        allowed: &mut [bool],
        demand: Demand,
    ) -> Result<Token, CheckError> {
        let mut retries = 0u32;
        loop {
            let outcome = self.answer(questions, allowed, demand.at_least);
            let refused = outcome.is_err_and(|error| error.is_retryable());
            let until = demand.wait_until.filter(|_| refused);
            let Some(left) = until.and_then(|it| it.checked_duration_since(Instant::now())) else {
                return outcome;
            };
            std::thread::sleep(BACKOFF.delay(retries).min(left));
            retries = retries.saturating_add(1);
        }
    }

    /// Asks the current region, and looks for a successor only after a refusal.
    fn answer(
        &self,
        questions: &[Question],
        allowed: &mut [bool],
        at_least: Option<Token>,
    ) -> Result<Token, CheckError> {
        let mut ask = |source: &Option<Arc<Source>>| {
            source.as_ref().ok_or(Refusal::NoCache)?.answer(questions, allowed, at_least)
        };
        let source = self.source.load();
        match ask(&source) {
            Err(CheckError::NotCurrent(_)) if self.follow(&source)? => ask(&self.source.load()),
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
    ) -> Result<Token, CheckError> {
        // Loaded before the state, so that a faster thread's answer cannot make this one refuse.
        let answered = Position(self.answered.load(Ordering::Acquire));
        let position = self.reader.check(questions, allowed)?;
        let origin = self.reader.origin();
        if at_least.is_some_and(|token| token.origin != origin) {
            return Err(Refusal::OtherOrigin.into());
        }
        let needed = at_least.map_or(answered, |token| token.position.max(answered));
        if position < needed {
            return Err(Refusal::Behind { position, needed }.into());
        }
        // Most checks find the position unchanged, and leave the cache line shared.
        if position > answered {
            self.answered.fetch_max(position.0, Ordering::Release);
        }
        Ok(Token { origin, position })
    }
}
