//! K2: the highest position that a handle has answered from, wherever the answer came from.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use arc_swap::ArcSwap;
use inforce_protocol::{Origin, Position, Token};

use crate::error::Refusal;

/// A handle meets another origin only after a restore.
const MAX_ORIGINS: usize = 16;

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
    position: AtomicU64,
    latest: Arc<AtomicU64>,
}

impl Floors {
    pub(crate) fn of(&self, origin: Origin) -> Arc<Floor> {
        loop {
            let all = self.all.load();
            if let Some(floor) = all.iter().find(|floor| floor.origin == origin) {
                return Arc::clone(floor);
            }
            let new = Floor { origin, position: AtomicU64::new(0), latest: self.latest.clone() };
            let kept = all.iter().skip((all.len() + 1).saturating_sub(MAX_ORIGINS)).cloned();
            self.all.compare_and_swap(&all, Arc::new(kept.chain([Arc::new(new)]).collect()));
        }
    }

    /// The handle's highest answer in the origin that it is in.
    pub(crate) fn latest(&self) -> Token {
        let origin = Origin(self.latest.load(Ordering::Acquire));
        Token { origin, position: self.of(origin).get() }
    }

    /// Accepts a neighbour's answer from `state`, to a check that began after the answer `before`.
    ///
    /// A neighbour may take the handle on to a new origin, but never back to one that it has left.
    pub(crate) fn admit(
        &self,
        state: Token,
        before: Token,
        at_least: Option<Token>,
    ) -> Result<(), Refusal> {
        let floor = self.of(state.origin);
        let answered = if state.origin == before.origin { before.position } else { floor.get() };
        if answered > Position::ZERO && self.latest().origin != state.origin {
            return Err(Refusal::OtherOrigin);
        }
        floor.admit(state.position, answered, at_least).map(drop)
    }
}

impl Floor {
    /// Read before the state, so that a faster thread's answer cannot make a check refuse.
    #[inline]
    pub(crate) fn get(&self) -> Position {
        Position(self.position.load(Ordering::Acquire))
    }

    /// Accepts an answer from `position`, to a check that began when the floor was `answered`.
    #[inline]
    pub(crate) fn admit(
        &self,
        position: Position,
        answered: Position,
        at_least: Option<Token>,
    ) -> Result<Token, Refusal> {
        if at_least.is_some_and(|token| token.origin != self.origin) {
            return Err(Refusal::OtherOrigin);
        }
        let needed = at_least.map_or(answered, |token| token.position.max(answered));
        if position < needed {
            return Err(Refusal::Behind { position, needed });
        }
        // Most checks find the position unchanged, and leave the cache lines shared.
        if position > answered {
            self.latest.store(self.origin.0, Ordering::Release);
            self.position.fetch_max(position.0, Ordering::Release);
        }
        Ok(Token { origin: self.origin, position })
    }
}
