//! What a node does while its fleet cannot keep up: it holds ranges back, and puts rescues first.

use std::collections::BTreeSet;
use std::time::Duration;

use super::tuning::{CONGESTED, CONGESTED_RESCUE_FACTOR, LONGEST_ADAPTIVE, RESCUES_OVER};
use crate::{CacheName, LeaseRequest, Moment, Position, Renewal};

/// A cache that needs this many times the lease that it asks for did not see the congestion coming.
const SURPRISE_FACTOR: u32 = 3;

/// The length that a cache asks for allows for a lag of one part in this many. Distance alone makes
/// a fleet lag, and has lengthened its leases already.
const EXPECTED_LAG_ONE_IN: u32 = 3;

/// Fewer rescues than this are what distance and lost packets bring, and cost a node little.
const LEAST_WAVE: u32 = 32;

/// How far a fleet has got, not counting its slowest quarter.
#[derive(Clone, Copy, Debug, Default)]
pub struct FleetLag {
    /// What it has applied, unless it has no leaseholders.
    pub reached: Option<Position>,
    /// For how long the node has been ahead of that.
    pub behind: Duration,
    /// Whether caches that congestion took by surprise are still asking for rescues. They have no
    /// lease to spare, so feeds and writes should leave them the node's processor and its link.
    pub rescuing: bool,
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

    /// The least lease for a cache that has `asked` directly for this length.
    ///
    /// The cache cannot tell a hiccup of its own from congestion until a round trip later, and by
    /// then a longer lease would be stuck in the queue. The node can tell at once.
    pub(super) fn rescue_length(self, asked: Duration) -> Duration {
        let congested = self.behind > CONGESTED.max(asked / EXPECTED_LAG_ONE_IN);
        (self.behind * CONGESTED_RESCUE_FACTOR * u32::from(congested)).min(LONGEST_ADAPTIVE)
    }
}

/// Keeps a [`FleetLag`] up to date.
#[derive(Debug, Default)]
pub(super) struct Congestion {
    lag: FleetLag,
    /// Each server counts once in a spell of congestion, so that none can keep the feeds waiting.
    rescued: BTreeSet<CacheName>,
    /// The servers that have come one close after another, and until when the next would join them.
    wave: u32,
    rescuing_until: Moment,
}

impl Congestion {
    pub(super) fn fleet_lag(&self) -> FleetLag {
        self.lag
    }

    /// Takes note of what the fleet has reached and how far that is behind, if there is a fleet.
    pub(super) fn survey(&mut self, now: Moment, lag: Option<(Position, Duration)>) {
        let (reached, behind) = lag.unzip();
        let behind = behind.unwrap_or_default();
        if behind <= CONGESTED {
            self.rescued.clear();
        }
        if now >= self.rescuing_until {
            self.wave = 0;
        }
        self.lag = FleetLag { reached, behind, rescuing: self.wave >= LEAST_WAVE };
    }

    /// A `request` from `server` is being granted.
    pub(super) fn note_request(&mut self, now: Moment, server: CacheName, request: &LeaseRequest) {
        let asked = request.length.get();
        if request.condition.renewal == Renewal::Direct
            && self.lag.rescue_length(asked) > asked * SURPRISE_FACTOR
            && self.rescued.insert(server)
        {
            (self.wave, self.rescuing_until) = (self.wave + 1, now + RESCUES_OVER);
        }
    }
}
