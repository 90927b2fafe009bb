//! What a party has been in a position to know about histories, whatever it has made of that.
//!
//! After a restore, some stale answers cannot be helped: to a cache and to old nodes that reach
//! nobody who knows of it, nothing has happened. The judge excuses those and no others. So it keeps
//! its own account of who has heard from whom, which uses none of the protocol's records.

use crate::log::HistoryId;

/// Facts about histories, as one bit for each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Knowledge {
    /// Those that an operator has founded in earnest.
    founded: u32,
    /// Those that an operator has named as given up.
    replaced: u32,
}

impl Knowledge {
    /// That `history` was founded in place of those that it `replaces`.
    pub(crate) fn of(history: HistoryId, replaces: impl Iterator<Item = HistoryId>) -> Self {
        Self { founded: bit(history), replaced: replaces.map(bit).fold(0, |all, it| all | it) }
    }

    pub(crate) fn add(&mut self, other: Self) {
        self.founded |= other.founded;
        self.replaced |= other.replaced;
    }

    /// Keeps only what is known to be replaced.
    pub(crate) fn forget_unreplaced(&mut self) {
        self.founded = 0;
    }

    pub(crate) fn includes(self, other: Self) -> bool {
        other.founded & !self.founded == 0 && other.replaced & !self.replaced == 0
    }

    /// The part that a node of `history` must heed and pass on: that its own is replaced.
    pub(crate) fn against(self, history: HistoryId) -> Self {
        Self { founded: 0, replaced: self.replaced & bit(history) }
    }

    pub(crate) fn replaces(self, history: HistoryId) -> bool {
        self.replaced & bit(history) != 0
    }

    /// Whether a cache that knows this has no excuse for a stale answer from `history`.
    pub(crate) fn rules_out(self, history: HistoryId) -> bool {
        self.replaces(history) || self.founded >> history.0 > 1
    }
}

fn bit(history: HistoryId) -> u32 {
    1 << history.0
}
