//! What it means to keep up: a cache is measured against its peers, never against the log.
//!
//! When most of the fleet lags, the fault is not theirs. Positions then fall due later, nobody is
//! late, and the writers wait instead.

use std::time::Duration;

use crate::timeline::Timeline;
use crate::{MAX_LEASE, Moment, Position};

/// A cache may take this many times as long again as its peers did. The allowance grows with a
/// burst, or a busy network, just as the spread between healthy caches does.
const SLACK_FACTOR: u32 = 2;

/// When each position falls due, given how fast the leaseholders applied it.
#[derive(Debug, Default)]
pub(super) struct FleetProgress {
    /// When this node *began* on each position. Nodes differ by as much as a heavy batch takes, and
    /// their caches with them, so that time has to count towards the slack.
    pub(super) offered: Timeline,
    /// When this node finished each position, and so could first send it to a cache.
    pub(super) applied: Timeline,
    /// When all but the stragglers had applied each position.
    reached: Timeline,
    due: Timeline,
}

impl FleetProgress {
    /// For how much longer N2 lets a cache answer from `applied`. The time that this node took over
    /// a heavy batch does not count, since the cache could not begin until it had finished.
    pub(super) fn until_overdue(&self, now: Moment, applied: Position) -> Duration {
        MAX_LEASE.saturating_sub(self.behind_node(now, applied))
    }

    /// For how long this node has had something to send to a cache that is still at `applied`.
    pub(super) fn behind_node(&self, now: Moment, applied: Position) -> Duration {
        self.applied.passed(applied).map_or(Duration::ZERO, |since| now.since(since))
    }

    /// For how long this node has been ahead of a cache that is still at `applied`.
    pub(super) fn behind_log(&self, now: Moment, applied: Position) -> Duration {
        self.offered.passed(applied).map_or(Duration::ZERO, |since| now.since(since))
    }

    /// Takes note of what all but the stragglers have `reached`.
    pub(super) fn observe(&mut self, now: Moment, reached: Position) {
        self.reached.raise(now, now, reached);
        if let Some(offered) = self.offered.passed(reached.previous()) {
            self.due.raise(now, now + now.since(offered) * SLACK_FACTOR, reached);
        }
    }

    /// For how long its peers have been ahead of a cache that is still at `applied`.
    pub(super) fn behind_peers(&self, now: Moment, applied: Position) -> Duration {
        self.reached.passed(applied).map_or(Duration::ZERO, |since| now.since(since))
    }

    /// Since when a cache that is still at `applied` has been late, if it is.
    pub(super) fn late_since(
        &self,
        now: Moment,
        applied: Position,
        tolerated: Duration,
    ) -> Option<Moment> {
        let due = self.due.passed(applied)?;
        Some(due + tolerated).filter(|&since| since < now)
    }
}
