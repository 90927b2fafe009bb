//! P1 and P2: how much of the log a lease's floor demands, and who is too far behind for a lease.
//!
//! An entry falls due once half of the servers have it, and one that takes in [`BYTES_A_SECOND`] would.
//! From then on every lease demands it, so no holder can delay it by more than one lease. The peers
//! alone would be too strict in a burst, and the size alone when the whole fleet is slow.

use std::cmp::Reverse;
use std::time::Duration;

use super::weighted_median;
use crate::timeline::Timeline;
use crate::{GRACE_PERIOD, MAX_LEASE, Moment, Position};

/// That gives a burst of 20,000 revocations about 640 ms.
const BYTES_A_SECOND: u64 = 125_000;

const LEASE_IN_A_BURST: Duration = Duration::from_millis(500);

/// What has fallen due at one grantor, and when.
#[derive(Clone, Debug, Default)]
pub(crate) struct Due {
    by_size: Timeline,
    /// When the slowest holder that is waited for will have all that has been weighed.
    taken_in_at: Moment,
    weighed: Position,
    by_peers: Position,
    demanded: Timeline,
    floor: Position,
}

impl Due {
    /// The log has grown to `upto`, by this many `bytes` of changes.
    pub(crate) fn weigh(&mut self, now: Moment, upto: Position, bytes: u64) {
        let takes = Duration::from_micros(bytes.saturating_mul(1_000_000) / BYTES_A_SECOND);
        self.taken_in_at = (self.taken_in_at.max(now) + takes).min(now + MAX_LEASE);
        self.by_size.raise(now, self.taken_in_at, upto);
        self.weighed = upto;
    }

    /// Each vote is how far some servers have got, and how many they are.
    pub(crate) fn count(&mut self, votes: &mut [(Reverse<Position>, u32)]) {
        let half = weighted_median(votes).map_or(Position::ZERO, |Reverse(position)| position);
        self.by_peers = self.by_peers.max(half);
    }

    /// P1: the floor of a lease that is granted now, which is no lower than `least`.
    pub(crate) fn floor(&mut self, now: Moment, least: Position) -> Position {
        if self.by_peers.max(least) > self.floor {
            let due = self.by_size.ago(now, Duration::ZERO).min(self.by_peers);
            self.floor = self.floor.max(due).max(least);
            self.demanded.raise(now, now, self.floor);
        }
        // What the holders have taken in sooner keeps no later entry from falling due.
        if self.floor >= self.weighed && self.taken_in_at > now {
            self.taken_in_at = now;
            self.by_size = Timeline::default();
        }
        self.floor
    }

    /// The least length of a lease while a very large range is on its way. If a lease lapsed, the range could
    /// come into force, and the holder's checks would have to wait for all of it.
    pub(crate) fn least_lease(&self, now: Moment) -> Duration {
        self.taken_in_at.since(now + GRACE_PERIOD).min(LEASE_IN_A_BURST)
    }

    /// P2: whether a holder that has `applied` this much lacks what was due a whole `lease` ago.
    /// It could make no use of another, which would only delay writes.
    pub(crate) fn is_behind(&self, now: Moment, applied: Position, lease: Duration) -> bool {
        applied < self.floor && applied < self.demanded.ago(now, lease)
    }
}
