//! K2: the highest position that a handle has answered from, wherever the answer came from.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use arc_swap::{ArcSwap, ArcSwapOption};
use inforce_protocol::{MAX_LEASE, Origin, Position, Token};

use crate::error::Refusal;

/// A handle meets another origin only after a restore.
const MAX_ORIGINS: usize = 16;

/// K4: a cache with a lease has all that its nodes had applied [`MAX_LEASE`] ago (N2). The rest is
/// slack for clocks, and for nodes that apply an entry later than the neighbour's relay did.
const LONGEST_HONEST_LAG: Duration = MAX_LEASE.saturating_add(Duration::from_millis(500));

/// A floor for each origin, since positions of different origins are not comparable (H1).
///
/// There is no lock, which a forked child could inherit in its locked state.
#[derive(Default)]
pub(crate) struct Floors {
    all: ArcSwap<Vec<Arc<Floor>>>,
    /// The origin whose floor rose last.
    latest: Arc<AtomicU64>,
}

/// The highest position answered from in one origin.
pub(crate) struct Floor {
    origin: Origin,
    /// From the server's own cache. It never falls.
    own: AtomicU64,
    /// From a neighbour, whose word it is.
    claimed: AtomicU64,
    lag: ArcSwapOption<Lag>,
    latest: Arc<AtomicU64>,
}

/// What a floor was when a check began.
#[derive(Clone, Copy)]
pub(crate) struct Level {
    own: Position,
    claimed: Position,
}

/// A cache that had a lease was found below the floor.
#[derive(Clone, Copy)]
pub(crate) struct Lag {
    floor: Position,
    since: Instant,
}

impl Floors {
    pub(crate) fn of(&self, origin: Origin) -> Arc<Floor> {
        loop {
            let all = self.all.load();
            if let Some(floor) = all.iter().find(|floor| floor.origin == origin) {
                return Arc::clone(floor);
            }
            let new = Floor::new(origin, Arc::clone(&self.latest));
            let kept = all.iter().skip((all.len() + 1).saturating_sub(MAX_ORIGINS)).cloned();
            self.all.compare_and_swap(&all, Arc::new(kept.chain([Arc::new(new)]).collect()));
        }
    }

    /// Lets the origin of `floor` start afresh. If several threads do this, it happens once.
    pub(crate) fn forget(&self, floor: &Arc<Floor>) {
        self.all
            .rcu(|all| Vec::from_iter(all.iter().filter(|it| !Arc::ptr_eq(it, floor)).cloned()));
    }

    /// The handle's highest answer in the origin that it is in, unless it has never answered.
    pub(crate) fn latest(&self) -> Option<Token> {
        let origin = Origin(self.latest.load(Ordering::Acquire));
        let token = || Token { origin, position: self.of(origin).level().highest() };
        (origin != Origin::default()).then(token)
    }

    /// Accepts a neighbour's answer from `state`, to a check that began after the answer `before`.
    ///
    /// A neighbour may take the handle on to a new origin, but never back to one that it has left.
    pub(crate) fn admit(
        &self,
        state: Token,
        before: Option<Token>,
        at_least: Option<Token>,
    ) -> Result<(), Refusal> {
        let floor = self.of(state.origin);
        let before = before.filter(|it| it.origin == state.origin);
        let answered = before.map_or_else(|| floor.level().highest(), |it| it.position);
        if answered > Position::ZERO && self.latest.load(Ordering::Acquire) != state.origin.0 {
            return Err(Refusal::OtherOrigin);
        }
        floor.judge(state.position, answered, at_least)?;
        if state.position > answered {
            floor.raise(&floor.claimed, state.position);
        }
        Ok(())
    }
}

impl Floor {
    fn new(origin: Origin, latest: Arc<AtomicU64>) -> Self {
        let lag = ArcSwapOption::empty();
        Self { origin, own: AtomicU64::new(0), claimed: AtomicU64::new(0), lag, latest }
    }

    /// Read before the state, so that a faster thread's answer cannot make a check refuse.
    #[inline]
    pub(crate) fn level(&self) -> Level {
        let read = |part: &AtomicU64| Position(part.load(Ordering::Acquire));
        Level { own: read(&self.own), claimed: read(&self.claimed) }
    }

    /// Accepts the own cache's answer from `position`, to a check that began at `level`.
    #[inline]
    pub(crate) fn admit(
        &self,
        position: Position,
        level: Level,
        at_least: Option<Token>,
    ) -> Result<Token, Refusal> {
        self.judge(position, level.highest(), at_least)?;
        // Most checks find the position unchanged, and leave the cache lines shared.
        if position > level.own {
            self.raise(&self.own, position);
        }
        Ok(Token { origin: self.origin, position })
    }

    #[inline]
    fn judge(
        &self,
        position: Position,
        answered: Position,
        at_least: Option<Token>,
    ) -> Result<(), Refusal> {
        if at_least.is_some_and(|token| token.origin != self.origin) {
            return Err(Refusal::OtherOrigin);
        }
        let needed = at_least.map_or(answered, |token| token.position.max(answered));
        if position < needed {
            return Err(Refusal::Behind { position, needed });
        }
        Ok(())
    }

    #[inline]
    fn raise(&self, part: &AtomicU64, position: Position) {
        self.latest.store(self.origin.0, Ordering::Release);
        part.fetch_max(position.0, Ordering::Release);
    }

    /// Notes that the cache has a lease at `position`. Returns its lag, if that is below the floor.
    pub(crate) fn note_leased(&self, position: Position) -> Option<Lag> {
        let floor = Some(self.level().highest()).filter(|&floor| position < floor)?;
        self.lag_behind(floor).or_else(|| {
            let lag = Lag { floor, since: Instant::now() };
            self.lag.store(Some(Arc::new(lag)));
            Some(lag)
        })
    }

    /// The cache's lag behind exactly `floor`. A floor that has risen is timed anew.
    pub(crate) fn lag_behind(&self, floor: Position) -> Option<Lag> {
        self.lag.load().as_deref().copied().filter(|lag| lag.floor == floor)
    }

    /// K4: drops the neighbour's claim that an [overdue](Lag::is_overdue) `lag` is behind, if the
    /// cache still has a lease at a `position` below it. Returns the claim that was dropped.
    pub(crate) fn overrule(&self, lag: Lag, position: Position) -> Option<Token> {
        if position >= lag.floor || self.level().own >= lag.floor {
            return None;
        }
        self.claimed
            .compare_exchange(lag.floor.0, position.0, Ordering::AcqRel, Ordering::Acquire)
            .ok()?;
        self.lag.store(None);
        Some(Token { origin: self.origin, position: lag.floor })
    }
}

impl Level {
    #[inline]
    fn highest(self) -> Position {
        self.own.max(self.claimed)
    }
}

impl Lag {
    pub(crate) fn age(self) -> Duration {
        self.since.elapsed()
    }

    /// Whether the cache would have reached a floor that was true.
    pub(crate) fn is_overdue(self) -> bool {
        self.age() > LONGEST_HONEST_LAG
    }
}
