//! The watermark: how far a disk has come, noted where a rollback of the disk cannot reach (D5).

use serde::{Deserialize, Serialize};

use super::Contents;
use crate::history::HistoryId;
use crate::types::LogId;

/// A term and a log id that cover every promise that the node has made in its history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Watermark {
    pub(crate) history: Option<HistoryId>,
    pub(crate) term: u64,
    pub(crate) last: Option<LogId>,
}

impl Watermark {
    /// No disk meets this one.
    pub(crate) const UNMET: Self = Self { history: None, term: u64::MAX, last: None };

    /// Nor this one, which stands for a disk that was not known bad when its node was parked (S1).
    pub(crate) const PARKED: Self = Self { term: u64::MAX - 1, ..Self::UNMET };

    /// The watermark of `log`, once that is synced.
    pub(crate) fn of(log: &Contents) -> Self {
        Self { history: log.history(), term: log.term(), last: log.last().max(log.snapshot().last) }
    }

    /// What the disk meets all the way from this watermark to `next`, through a truncation too.
    pub(crate) fn lowered_for(self, next: Self) -> Self {
        Self { last: self.last.min(next.last), ..self }
    }

    /// What the disk must hold once it has voted for a founding in `term` (D10).
    pub(crate) fn raised_to(self, term: u64) -> Self {
        Self { term: self.term.max(term), ..self }
    }

    fn is_met_by(self, log: &Contents) -> bool {
        log.history() == self.history
            && log.term() >= self.term
            && (log.holds(self.last) || self.last <= log.snapshot().last)
    }
}

/// What a node can tell about its own disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Integrity {
    /// The disk meets its watermark, and so has forgotten nothing.
    Intact,
    /// There is no watermark, as after a reboot.
    Unknown,
    /// The same, and a torn record was cut off the log's end (D9).
    Torn,
    /// The node has been parked, so another may have founded a new history (S1).
    Parked,
    /// The disk is empty, or fails its watermark.
    KnownBad,
}

impl Integrity {
    pub(crate) fn of(log: &Contents, watermark: Option<Watermark>) -> Self {
        match watermark {
            _ if log.last().is_none() => Self::KnownBad,
            Some(Watermark::PARKED) => Self::Parked,
            Some(watermark) if watermark.is_met_by(log) => Self::Intact,
            Some(_) => Self::KnownBad,
            None if log.is_torn() => Self::Torn,
            None => Self::Unknown,
        }
    }
}
