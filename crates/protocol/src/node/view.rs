//! One cache as `status` shows it. Nothing is decided by this.

use std::time::Duration;

use super::Record;
use crate::timeline::Timeline;
use crate::{CacheName, ClockTrust, GRACE_PERIOD, Moment, Position};

/// A cache is named as delaying writes once one has waited this long for it. That must be well
/// within the shortest lease, or a frozen server would lapse without ever being named.
const NOTICEABLE_DELAY: Duration = Duration::from_millis(50);

/// One cache, as a node sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CacheView {
    /// The server that it runs on.
    pub name: CacheName,
    /// What it has reported.
    pub applied: Position,
    /// Whether it answers, and whether writes wait for it.
    pub standing: Standing,
    /// Whether it has been without this node's lease, or has said that it cannot answer in spite
    /// of one, for longer than a check waits.
    pub refusing: bool,
    /// The length of the latest lease that this node granted it.
    pub lease: Duration,
    /// Until the last of this node's leases to it runs out.
    pub lease_left: Duration,
    /// Since anything was heard of it.
    pub silent_for: Duration,
    /// Whether it relies on this node's leases, and has no link of its own to it (R3).
    pub unlinked: bool,
    /// The clock that its checks go by.
    pub clock: ClockTrust,
}

/// Where a cache stands with one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// It holds a lease and keeps up.
    Current,
    /// It holds a lease and is late, so writes are waiting for it.
    Delaying,
    /// It has been delaying writes, and gets no lease until it has kept up for a while.
    Suppressed,
    /// It holds no lease.
    Lapsed,
}

impl CacheView {
    /// `log` is the node's own progress. The fleet's will not do: when a whole rack stalls nobody
    /// is late by it, and that is just when an operator wants to know who writes wait for.
    pub(super) fn of(
        now: Moment,
        record: &Record,
        log: &Timeline,
        suppressed: bool,
    ) -> Option<Self> {
        let late = record.applied() < log.ago(now, NOTICEABLE_DELAY);
        let standing = match (record.holds_lease(now), late) {
            (true, true) => Standing::Delaying,
            _ if suppressed => Standing::Suppressed,
            (true, false) => Standing::Current,
            (false, _) => Standing::Lapsed,
        };
        let lapsed_for = now.since(record.last_expiry()).max(record.refused_for());
        Some(Self {
            name: record.server().filter(|_| record.is_counted())?,
            applied: record.applied(),
            standing,
            refusing: lapsed_for >= GRACE_PERIOD,
            lease: record.length(),
            lease_left: record.last_expiry().since(now),
            silent_for: now.since(record.heard_at()),
            clock: record.clock,
            unlinked: record.held_lease_lately(now) && !record.direct_link.is_open(now),
        })
    }
}
