//! How a node's load lengthens leases, and spaces ranges and renewals.

use std::time::Duration;

use super::tuning::{
    BURST_LEASE, CONGESTED, CONGESTED_RESCUE_FACTOR, LONGEST_ADAPTIVE, SHORTEST_ADAPTIVE,
};
use crate::{LeaseLength, Position};

/// How busy a feeder is. It knows before its caches can measure it.
#[derive(Clone, Copy, Debug, Default)]
pub struct FeedLoad {
    /// The time between two ranges, which grows with the queueing that the feeder measures.
    pub batch_interval: Duration,
    /// Whether a large range is about to go out, or is not yet in force.
    pub burst: bool,
}

/// How far a fleet has got, not counting its slowest quarter.
#[derive(Clone, Copy, Debug, Default)]
pub struct FleetLag {
    /// What it has applied, unless it has no leaseholders.
    pub reached: Option<Position>,
    /// For how long the node has been ahead of that.
    pub behind: Duration,
}

impl FleetLag {
    /// Backpressure: whether to hold the next range back, since one that ends at `upto` has been
    /// out for this `long`. Writes wait for the fleet anyway, and more would only lengthen its queue.
    pub fn holds_back(self, upto: Position, long: Duration) -> bool {
        long > CONGESTED && !self.has_reached(upto)
    }

    /// Whether the fleet has applied `position`.
    pub fn has_reached(self, position: Position) -> bool {
        self.reached.is_none_or(|reached| reached >= position)
    }

    /// About how far apart ranges are while they are held back.
    pub fn batch_interval(self) -> Duration {
        self.behind.saturating_sub(CONGESTED)
    }

    /// The least lease for a cache that asks directly.
    ///
    /// The cache cannot tell a hiccup of its own from congestion until a round trip later, and by
    /// then a longer lease would be stuck in the queue. The node can tell at once.
    pub(super) fn rescue_length(self) -> Duration {
        let congested = self.behind > CONGESTED;
        (self.behind * CONGESTED_RESCUE_FACTOR * u32::from(congested)).min(LONGEST_ADAPTIVE)
    }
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
