//! D8: the name of a log's history. Log ids and terms compare only within one.

use serde::{Deserialize, Serialize};

use crate::WallClock;

/// Names the history that `init`, a restore, a skip or a forced excuse has founded.
///
/// A later one compares greater. That does not make it the right one: a rehearsal is later too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct HistoryId {
    /// The time of the founding in Unix milliseconds, or more if the clock was behind.
    pub(crate) generation: u64,
    pub(crate) random: u64,
}

impl HistoryId {
    /// A new history, which is later than `generation` whatever the clock says.
    pub(crate) fn after(generation: u64) -> Self {
        let generation = WallClock::local_ms().max(generation.saturating_add(1));
        Self { generation, random: rand::random() }
    }

    /// A new history, which is later than the one that it replaces.
    pub(crate) fn replacing(old: Option<Self>) -> Self {
        Self::after(old.map_or(0, |it| it.generation))
    }
}
