//! D8: the name of a log's history. Log ids and terms compare only within one.

use serde::{Deserialize, Serialize};

use crate::types::LogId;

/// Names the history that `init`, a restore, a skip or a forced excuse has founded.
///
/// A later one compares greater. That does not make it the right one: a trial may be later too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct HistoryId {
    /// The time of the founding in Unix milliseconds, or more if the clock was behind.
    pub(crate) generation: u64,
    /// Its upper half names the lineage.
    pub(crate) random: u64,
    /// The `random` of the history from whose log a skip or a forced excuse has founded it.
    pub(crate) parent: Option<u64>,
}

/// What a skip and a forced excuse keep of the name. `init` and a restore draw it anew.
const LINEAGE: u64 = u64::MAX << 32;

impl HistoryId {
    /// A new history, which is later than `generation` whatever the time.
    pub(crate) fn after(generation: u64, unix_ms: u64) -> Self {
        Self {
            generation: unix_ms.max(generation.saturating_add(1)),
            random: rand::random(),
            parent: None,
        }
    }

    /// A new history, which descends from the one that it replaces.
    pub(crate) fn replacing(old: Option<Self>, unix_ms: u64) -> Self {
        let Some(old) = old else { return Self::after(0, unix_ms) };
        let new = Self::after(old.generation, unix_ms);
        Self {
            random: (old.random & LINEAGE) | (new.random & !LINEAGE),
            parent: Some(old.random),
            ..new
        }
    }

    /// Whether a log of this history that ends in `last` holds an entry of an elected leader.
    pub(crate) fn has_run(self, last: Option<LogId>) -> bool {
        last.is_some_and(|id| id.leader_id.term > self.generation)
    }

    /// Whether a log of `other` that ends in `last` may hold changes that the founder of this one
    /// never saw. Only clocks order two such histories, so the later need not be the one in use.
    pub(crate) fn may_have_missed(self, other: Self, last: Option<LogId>) -> bool {
        other != self && other.has_run(last) && self.parent != Some(other.random)
    }

    /// Whether this is a later history of the same lineage, which no rehearsed restore is.
    pub(crate) fn descends_from(self, old: Self) -> bool {
        self > old && self.shares_lineage(old)
    }

    pub(crate) fn shares_lineage(self, other: Self) -> bool {
        self.random & LINEAGE == other.random & LINEAGE
    }
}
