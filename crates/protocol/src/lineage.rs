//! Which names are those of one cache (L5).
//!
//! A cache that takes a new name (C11, Q5) keeps its state, its holds and its tallies, so what it reports
//! under one name is true of the others too. One that loads afresh does not. A name therefore ends with its
//! agent and the number of its load, and only the rest is drawn anew.

use crate::{AgentId, Incarnation};

/// The part of a name that is drawn for it alone.
const DRAWN: u128 = (1 << 48) - 1;

/// What all the names of one loaded state have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Lineage(u128);

impl Incarnation {
    /// The name with which `agent` begins its `nth` state, given a `random` number.
    pub fn first(agent: AgentId, nth: u16, random: u64) -> Self {
        agent.incarnation(u64::from(nth) << DRAWN.count_ones()).renamed(random)
    }

    /// Another name of the same cache.
    #[must_use]
    pub fn renamed(self, random: u64) -> Self {
        let kept = u128::from_le_bytes(self.0) & !DRAWN;
        Self((kept | u128::from(random) & DRAWN).to_le_bytes())
    }

    pub(crate) fn lineage(self) -> Lineage {
        Lineage(u128::from_le_bytes(self.0) & !DRAWN)
    }
}
