//! A worker's handle on its server's cache, which outlives any one agent.

mod looks;
mod plans;
mod proofs;
mod refused;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwapOption;
use inforce_index::{Began, Question, ReadError, Reader, Reason, boottime, is_abandoned};
use inforce_protocol::{GRACE_PERIOD, Position, Token};

use self::looks::LastLook;
use crate::call::{Call, Checks};
use crate::decisions::Decisions;
use crate::demand::{Answered, Decision, Demand, Via, Wait};
use crate::error::{CheckError, Refusal, unless_refused, validate};
use crate::floors::{Floor, Floors};
#[cfg(feature = "private")]
use crate::mailbox::Mailbox;
use crate::neighbours::{Neighbour, Neighbours, Reply};

/// Answers checks. One handle serves every thread of a worker, and keeps working after a fork.
pub struct Cache {
    path: Option<PathBuf>,
    #[cfg(feature = "private")]
    mailbox: Option<Arc<Mailbox>>,
    source: ArcSwapOption<Source>,
    floors: Floors,
    grace: Duration,
    neighbours: Neighbours,
    decisions: Option<Decisions>,
}

/// The region that a handle reads at present.
struct Source {
    reader: Reader,
    floor: Arc<Floor>,
    last_look: LastLook,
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

    /// A handle with no local cache, unless it is given one with [`attach`](Self::attach).
    pub fn detached() -> Self {
        Self {
            path: None,
            #[cfg(feature = "private")]
            mailbox: None,
            source: ArcSwapOption::empty(),
            floors: Floors::default(),
            grace: GRACE_PERIOD,
            neighbours: Neighbours::default(),
            decisions: Decisions::from_environment(),
        }
    }

    /// Sets how long after a lapse checks still wait for the renewal. With zero, they never do.
    #[must_use]
    pub fn with_grace(self, grace: Duration) -> Self {
        Self { grace, ..self }
    }

    /// Sets whom to ask when the local cache refuses. `with_fallback` makes them from URLs.
    #[must_use]
    pub fn with_neighbours(self, neighbours: Vec<Box<dyn Neighbour>>) -> Self {
        Self { neighbours: Neighbours::new(neighbours), ..self }
    }

    /// Records every check in `directory`, or nowhere, whatever `INFORCE_DECISION_LOG` says.
    /// Dropping the handle flushes the log.
    #[must_use]
    pub fn with_decision_log(self, directory: Option<PathBuf>) -> Self {
        Self { decisions: directory.map(Decisions::new), ..self }
    }

    /// Sets where it finds a private cache's next region, in a process that is not told of it.
    #[cfg(feature = "private")]
    pub(crate) fn following(self, mailbox: Arc<Mailbox>) -> Self {
        Self { mailbox: Some(mailbox), ..self }
    }

    /// Answers from `reader` from now on. This is how a private cache serves the handle.
    pub fn attach(&self, reader: Reader) {
        self.source.store(Some(self.successor(self.source.load().as_deref(), reader)));
    }

    /// May `subject` do `action` on `resource`?
    ///
    /// If the lease has only just lapsed, this blocks until the renewal: see [`Wait`].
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
        self.ask(Question::new(subject, action, resource), demand)
    }

    /// Answers one question, which may name a store whose model then decides it.
    #[inline]
    pub fn ask(&self, question: Question, demand: Demand) -> Result<Decision, CheckError> {
        let mut allowed = [false];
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
        self.conclude(questions, allowed, demand, &mut Began::default())
    }

    /// Like [`check_many`](Self::check_many), for a caller that will ask again after a refusal. The
    /// decision log leaves that refusal out, and so has each check once.
    ///
    /// All attempts of one check share `began`, so that a lease which arrives late still answers
    /// it. With [`Wait::NonBlocking`] this never blocks: while the check's round trip is under way,
    /// it returns [`Refusal::Unconfirmed`].
    pub fn attempt(
        &self,
        questions: &[Question],
        allowed: &mut [bool],
        demand: Demand,
        began: &mut Began,
    ) -> Result<Answered, CheckError> {
        let may_block = demand.wait != Wait::NonBlocking;
        let outcome = self.decide(questions, allowed, demand, began, may_block);
        if !outcome.is_err_and(|error| error.is_retryable()) {
            *began = Began::default();
            self.record(questions, allowed, &outcome);
        }
        outcome
    }

    /// The last [`attempt`](Self::attempt) of a check. It is recorded even if it is refused, and it
    /// blocks for the check's round trip, where no clock is trusted.
    #[inline]
    pub fn conclude(
        &self,
        questions: &[Question],
        allowed: &mut [bool],
        demand: Demand,
        began: &mut Began,
    ) -> Result<Answered, CheckError> {
        let outcome = self.decide(questions, allowed, demand, &mut std::mem::take(began), true);
        self.record(questions, allowed, &outcome);
        outcome
    }

    #[inline]
    fn record(&self, questions: &[Question], allowed: &[bool], of: &Result<Answered, CheckError>) {
        if let Some(decisions) = &self.decisions {
            decisions.record("check", questions, allowed, of);
        }
    }

    #[inline]
    fn decide(
        &self,
        questions: &[Question],
        allowed: &mut [bool],
        demand: Demand,
        began: &mut Began,
        may_block: bool,
    ) -> Result<Answered, CheckError> {
        let valid = questions.iter().try_for_each(validate).map_err(CheckError::from);
        let call = &mut Checks { questions, allowed };
        let answered = valid.and_then(|()| self.pursue(call, demand, began, may_block));
        answered.inspect_err(|_| allowed.fill(false))
    }

    /// Asks the local cache and, if that refuses and the call `may_block`, keeps trying.
    #[inline]
    fn pursue(
        &self,
        call: &mut impl Call,
        demand: Demand,
        began: &mut Began,
        may_block: bool,
    ) -> Result<Answered, CheckError> {
        match self.answer(call, demand.at_least, began) {
            Ok(reply) => reply.answered(Via::Cache),
            Err(refusal) if may_block => self.persist(call, demand, began, refusal),
            Err(refusal) => Err(refusal.into()),
        }
    }

    /// Makes one attempt on the local cache, and records nothing. This is how an agent serves a
    /// neighbour, which must judge even an error by the position that it comes from.
    pub fn reply(
        &self,
        questions: &[Question],
        allowed: &mut [bool],
        began: &mut Began,
    ) -> Result<Reply, Refusal> {
        self.answer(&mut Checks { questions, allowed }, None, began)
    }

    /// The local cache's position as a token if it has a lease, or else the refusal. It never
    /// blocks, and so goes by the machine's own clock: only a check is sure to notice a pause.
    pub fn status(&self) -> Result<Token, Refusal> {
        let source = self.source.load();
        let reply = Source::status(&source)
            .or_else(|refusal| self.reconsider(&source, refusal, Source::status));
        reply.map(|reply| reply.token)
    }

    /// Asks the current region, and looks for a successor only after a refusal.
    #[inline(always)]
    fn answer(
        &self,
        call: &mut impl Call,
        at_least: Option<Token>,
        began: &mut Began,
    ) -> Result<Reply, Refusal> {
        let source = self.source.load();
        Source::ask(&source, call, at_least, began).or_else(|refusal| {
            let outcome = self
                .reconsider(&source, refusal, |source| Source::ask(source, call, at_least, began));
            // The check waits for something else than a lease, and must notice if that lapses too.
            if outcome.is_err_and(Refusal::is_under_lease) {
                *began = Began::default();
            }
            outcome
        })
    }

    /// Asks again if `source`, which gave `refusal`, has a successor or was behind a false claim.
    #[cold]
    fn reconsider(
        &self,
        source: &Option<Arc<Source>>,
        refusal: Refusal,
        mut ask: impl FnMut(&Option<Arc<Source>>) -> Result<Reply, Refusal>,
    ) -> Result<Reply, Refusal> {
        if refusal == Refusal::Unconfirmed {
            return Err(refusal);
        }
        // C6: a private region is closed before another is posted.
        if self.path.is_none()
            && matches!(refusal, Refusal::Lapsed(Reason::NoMajority | Reason::CatchingUp))
        {
            return Err(refusal);
        }
        let now = boottime();
        let was_dead = source.as_ref().and_then(|it| it.last_look.recall(refusal, now));
        let has_moved = was_dead.is_none() && self.follow(source)?;
        let successor = has_moved.then(|| self.source.load());
        let source = successor.as_deref().unwrap_or(source);
        let outcome = if has_moved { ask(source) } else { Err(refusal) };
        // A dead agent could not say why its lease would lapse.
        let may_be_dead = matches!(outcome, Err(Refusal::Lapsed(it)) if it != Reason::Closed);
        let is_dead = was_dead.unwrap_or_else(|| may_be_dead && self.has_died(source));
        if let Some(source) = source.as_ref().filter(|_| was_dead.is_none() && !has_moved) {
            source.last_look.note(refusal, is_dead, now);
        }
        match outcome {
            Err(Refusal::Behind { position, .. }) if self.overrule(source, position) => ask(source),
            _ if is_dead => Err(Refusal::AgentDead),
            outcome => outcome,
        }
    }

    /// Whether the agent has gone without closing `source`. It may have closed it since the refusal, so
    /// the reason is read again. The lock is then tried again too, since a successor changes the reason.
    fn has_died(&self, source: &Option<Arc<Source>>) -> bool {
        let is_gone = || self.path.as_deref().is_some_and(is_abandoned);
        let closed = Err(ReadError::Lapsed(Reason::Closed));
        let is_closed = || source.as_ref().is_some_and(|it| it.reader.leased_position() == closed);
        is_gone() && !is_closed() && is_gone()
    }

    /// K4: notes that `source` has a lease at `position`. If it has been behind a neighbour's claim
    /// for longer than a true one allows, drops the claim and the neighbour. Returns whether the
    /// refusal is out of date.
    fn overrule(&self, source: &Option<Arc<Source>>, position: Position) -> bool {
        let Some(Source { floor, .. }) = source.as_deref() else { return false };
        let Some(lag) = floor.note_leased(position).filter(|lag| lag.is_overdue()) else {
            return false;
        };
        // Read again after the clock: this thread may have been paused since it read `position`.
        let Err(Refusal::Behind { position, .. }) = Source::status(source) else {
            return true;
        };
        floor.overrule(lag, position).inspect(|&claim| self.neighbours.distrust(claim)).is_some()
    }

    /// The source that reads `reader` in place of `old`.
    fn successor(&self, old: Option<&Source>, reader: Reader) -> Arc<Source> {
        // H1: a log that has lost its end keeps its origin, but is another history.
        let is_lost =
            |old: &&Source| old.reader.has_diverged() && old.reader.origin() == reader.origin();
        if let Some(old) = old.filter(is_lost) {
            self.floors.forget(&old.floor);
        }
        let floor = self.floors.of(reader.origin());
        Arc::new(Source { reader, floor, last_look: LastLook::default() })
    }

    /// Switches to the region that has replaced `old`, if any, and returns whether one has.
    #[cold]
    fn follow(&self, old: &Option<Arc<Source>>) -> Result<bool, Refusal> {
        let Some(path) = &self.path else {
            #[cfg(feature = "private")]
            if let Some(mailbox) = &self.mailbox
                && let Some(reader) = mailbox.peek(old.as_ref().map(|it| it.reader.incarnation()))
            {
                self.source.compare_and_swap(old, Some(self.successor(old.as_deref(), reader)));
            }
            let address = |source: &Option<Arc<Source>>| source.as_ref().map(Arc::as_ptr);
            return Ok(address(&self.source.load()) != address(old));
        };
        if old.as_ref().is_some_and(|old| old.reader.is_at(path)) {
            return Ok(false);
        }
        let successor = self.successor(old.as_deref(), Reader::open(path)?);
        // If another thread got there first, its region is at least as good.
        self.source.compare_and_swap(old, Some(successor));
        Ok(true)
    }
}

impl Source {
    /// The handle reads a region only here, so that the compiler inlines the whole read.
    fn ask(
        source: &Option<Arc<Self>>,
        call: &mut impl Call,
        at_least: Option<Token>,
        began: &mut Began,
    ) -> Result<Reply, Refusal> {
        let Self { reader, floor, .. } = source.as_deref().ok_or(Refusal::NoCache)?;
        let level = floor.level();
        // "No such store" from before a token would be as stale as a denial.
        let (position, unanswerable) = unless_refused(call.read(reader, began))?;
        Ok(Reply { token: floor.admit(position, level, at_least)?, unanswerable })
    }

    /// Whether the region has a lease by the machine's own clock, and is not behind the handle.
    fn status(source: &Option<Arc<Self>>) -> Result<Reply, Refusal> {
        let Self { reader, floor, .. } = source.as_deref().ok_or(Refusal::NoCache)?;
        let level = floor.level();
        let (position, _) = unless_refused(reader.leased_position())?;
        floor.admit(position, level, None).map(Reply::from)
    }
}
