//! P5: how often a relay may speak to the nodes.
//!
//! A node's packets grow with its relays, and the log and the vouches queue behind them. So the nodes name
//! a *cadence* that follows the number of relays, and a relay sends each node one message in that time. The
//! message is its report, its renewal and the round for all its waiting checks at once, and the grant
//! carries TCP's acknowledgement. So no number of checks or of writes adds to a node's packets.

use std::time::Duration;

use super::tuning::SHORTEST_LEASE;
use crate::Moment;

/// So up to 300 relays send a node about 12,000 messages a second at most.
const FOR_EACH_RELAY: Duration = Duration::from_micros(83);

/// Rounds overlap no closer than this. A few relays thus keep within the same bound without a cadence.
pub(crate) const CLOSEST_OVERLAP: Duration = Duration::from_millis(1);

/// The cadence of so many `relays` that have caches.
pub(crate) fn of(relays: u32) -> Duration {
    let cadence = (FOR_EACH_RELAY * relays).min(SHORTEST_LEASE);
    if cadence < CLOSEST_OVERLAP { Duration::ZERO } else { cadence }
}

/// What a relay has spent. It may be one message ahead, so that a lone write or check waits for nothing.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Spent {
    free_at: Moment,
}

impl Spent {
    /// When the relay may next speak.
    pub(crate) fn free_at(self) -> Moment {
        self.free_at
    }

    pub(crate) fn speak(&mut self, now: Moment, cadence: Duration) {
        self.free_at = (self.free_at + cadence).clamp(now, now + cadence);
    }
}
