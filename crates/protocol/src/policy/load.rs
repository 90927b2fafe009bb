//! How a feeder's load lengthens leases, and spaces renewals.

use std::time::Duration;

use super::tuning::{BURST_LEASE, CONGESTED, LONGEST_ADAPTIVE, SHORTEST_ADAPTIVE};
use crate::LeaseLength;

/// How busy a feeder is. It knows before its caches can measure it.
#[derive(Clone, Copy, Debug, Default)]
pub struct FeedLoad {
    /// The time between two ranges, which grows with the queueing that the feeder measures.
    pub batch_interval: Duration,
    /// Whether a large range is about to go out, or is not yet in force.
    pub burst: bool,
}

impl FeedLoad {
    /// The lease to obtain for a cache that has `asked` for this length.
    ///
    /// A grant waits one interval for its range, and must last until the next. The factor leaves
    /// room for both to be heartbeats. A long interval means a crowded fleet, whose delays vary more
    /// and which could not bear many rescues, so that gets more room.
    pub(crate) fn lengthen(self, asked: LeaseLength) -> LeaseLength {
        let crowded = self.batch_interval.saturating_sub(CONGESTED) * 4;
        let paced = (self.batch_interval * 9 / 2 + crowded).min(LONGEST_ADAPTIVE);
        let burst = if self.burst { BURST_LEASE } else { Duration::ZERO };
        LeaseLength::clamped(asked.get().max(paced).max(burst))
    }

    /// How long grants wait for a range before they go alone. A heartbeat between two ranges would
    /// wake the cache twice, and so undo the batching.
    /// But the lease that was last `delivered` has to be replaced in time.
    pub(crate) fn heartbeat(self, delivered: Option<LeaseLength>) -> Duration {
        let in_time = delivered.map_or(Duration::MAX, |lease| lease.get() / 3);
        (self.batch_interval * 3 / 2).min(in_time).max(Self::least_spacing(delivered) * 2)
    }

    /// However often ranges go out, a cache renews at most 10 times in a lease.
    pub(crate) fn least_spacing(lease: Option<LeaseLength>) -> Duration {
        lease.map_or(SHORTEST_ADAPTIVE, LeaseLength::get).max(SHORTEST_ADAPTIVE) / 10
    }
}
