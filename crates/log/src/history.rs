//! D8: the name of a log's history. Log ids and terms compare only within one.

use serde::{Deserialize, Serialize};

use crate::WallClock;
use crate::types::LogId;

/// Names the history that `init`, a restore, a skip or a forced excuse has founded.
///
/// A later one compares greater. That does not make it the right one: a rehearsal is later too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct HistoryId {
    /// The time of the founding in Unix milliseconds, or more if the clock was behind.
    pub(crate) generation: u64,
    /// Its upper half names the lineage.
    pub(crate) random: u64,
}

/// What a skip and a forced excuse keep of the name. `init` and a restore draw it anew.
const LINEAGE: u64 = u64::MAX << 32;

impl HistoryId {
    /// A new history, which is later than `generation` whatever the clock says.
    pub(crate) fn after(generation: u64) -> Self {
        let generation = WallClock::local_ms().max(generation.saturating_add(1));
        Self { generation, random: rand::random() }
    }

    /// A new history, which descends from the one that it replaces.
    pub(crate) fn replacing(old: Option<Self>) -> Self {
        let Some(old) = old else { return Self::after(0) };
        let new = Self::after(old.generation);
        Self { random: (old.random & LINEAGE) | (new.random & !LINEAGE), ..new }
    }

    /// Raises the generation above the term of `last`, the end of the log that it is founded from.
    /// The founding's term is then the generation, whatever the clock says.
    pub(crate) fn above(self, last: Option<LogId>) -> Self {
        let term = last.map_or(0, |id| id.leader_id.term);
        Self { generation: self.generation.max(term + 1), ..self }
    }

    /// Whether a log of this history that ends in `last` holds an entry of an elected leader.
    pub(crate) fn has_run(self, last: Option<LogId>) -> bool {
        last.is_some_and(|id| id.leader_id.term > self.generation)
    }

    /// Whether this is a later history of the same lineage, which no rehearsed restore is.
    pub(crate) fn descends_from(self, old: Self) -> bool {
        self > old && self.shares_lineage(old)
    }

    pub(crate) fn shares_lineage(self, other: Self) -> bool {
        self.random & LINEAGE == other.random & LINEAGE
    }
}
