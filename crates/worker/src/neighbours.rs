//! Which neighbour to ask when the local cache refuses, and how long to leave a failing one alone.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use arc_swap::ArcSwapOption;
use inforce_index::Question;
use inforce_index::relate::Unanswerable;
use inforce_protocol::{Backoff, Token};

use crate::demand::{Answered, Via};
use crate::error::{CheckError, Refusal};

/// An agent answers no more questions than this in one request.
pub(crate) const MAX_QUESTIONS: usize = 1_000;

/// A neighbour that refuses is backed off too, or an outage would multiply the fleet's traffic.
const BACKOFF: Backoff = Backoff::new(Duration::from_millis(2), Duration::from_millis(500));

/// A failure adds this many times its cost to the backoff, so that a neighbour that times out takes
/// at most a fifth of a worker's time.
const COST_FACTOR: u32 = 4;

/// What a cache that is current says, besides its answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reply {
    /// The state that it speaks for.
    pub token: Token,
    /// Why that state has no answer to one of the questions. None of the answers counts then.
    pub unanswerable: Option<Unanswerable>,
}

impl From<Token> for Reply {
    fn from(token: Token) -> Self {
        Self { token, unanswerable: None }
    }
}

impl Reply {
    #[inline]
    pub(crate) fn answered(self, via: Via) -> Result<Answered, CheckError> {
        self.unanswerable.map_or(Ok(Answered { token: self.token, via }), |why| Err(why.into()))
    }
}

/// Another server's cache, which answers on its own leases.
pub trait Neighbour: Send + Sync {
    /// Answers all `questions` from one state, and names it. Otherwise says, for a person, why not.
    /// It must return within a bounded time, and must not wait for a lease.
    fn ask(&self, questions: &[Question], allowed: &mut [bool]) -> Result<Reply, String>;
}

#[derive(Default)]
pub(crate) struct Neighbours {
    all: Vec<(Box<dyn Neighbour>, ArcSwapOption<Failing>)>,
    /// The one that answered last. Its connection is open, and it is not behind that answer.
    preferred: AtomicUsize,
}

/// A neighbour's failures since its last answer.
struct Failing {
    since: Instant,
    count: u32,
    retry_at: Instant,
    why: String,
}

impl Neighbours {
    pub(crate) fn new(all: Vec<Box<dyn Neighbour>>) -> Self {
        let all = all.into_iter().map(|neighbour| (neighbour, ArcSwapOption::empty())).collect();
        Self { all, ..Self::default() }
    }

    pub(crate) fn exist(&self) -> bool {
        !self.all.is_empty()
    }

    /// Asks each in turn, until `admit` accepts an answer. It cannot see whether that is a denial.
    pub(crate) fn ask(
        &self,
        questions: &[Question],
        allowed: &mut [bool],
        admit: impl Fn(Token) -> Result<(), Refusal>,
    ) -> Result<Reply, Refusal> {
        if questions.len() > MAX_QUESTIONS {
            return Err(Refusal::TooManyQuestions);
        }
        let (first, mut refusal) = (self.preferred.load(Relaxed), Refusal::NoNeighbour);
        for nth in (first..self.all.len()).chain(0..first) {
            let Some(reply) = self.ask_one(nth, questions, allowed) else { continue };
            match admit(reply.token) {
                Ok(()) => {
                    self.preferred.store(nth, Relaxed);
                    return Ok(reply);
                }
                Err(rejection) => refusal = rejection,
            }
        }
        Err(refusal)
    }

    fn ask_one(&self, nth: usize, questions: &[Question], allowed: &mut [bool]) -> Option<Reply> {
        let (neighbour, state) = &self.all[nth];
        let (earlier, began) = (state.load_full(), Instant::now());
        if earlier.as_ref().is_some_and(|failing| began < failing.retry_at) {
            return None;
        }
        let outcome = neighbour.ask(questions, allowed);
        let failing = outcome.as_ref().err().map(|why| {
            let (since, count) = earlier.map_or((began, 0), |it| (it.since, it.count));
            let retry_at = Instant::now() + BACKOFF.delay(count) + COST_FACTOR * began.elapsed();
            Arc::new(Failing { since, count: count.saturating_add(1), retry_at, why: why.clone() })
        });
        state.store(failing);
        outcome.ok()
    }

    /// How long every neighbour has been failing: zero if one is well.
    pub(crate) fn failing_for(&self) -> Duration {
        let spans = self.all.iter().map(|(_, it)| Some(it.load().as_ref()?.since.elapsed()));
        spans.map(Option::unwrap_or_default).min().unwrap_or(Duration::MAX)
    }

    /// Why each failing neighbour failed last.
    pub(crate) fn failures(&self) -> impl Iterator<Item = String> {
        self.all.iter().filter_map(|(_, state)| Some(state.load().as_ref()?.why.clone()))
    }
}
