//! The wall-clock time that a leader stamps on entries, checked against the other nodes' clocks.
//!
//! A stamp revokes the grants that expire before it, and says how old the audit trail is. Neither
//! can be undone, so one node's wall clock is trusted only while most of the others agree.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use inforce_protocol::NodeName;
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

/// Far more than a reading is delayed on its way, so nodes with good clocks use their own.
const MAX_SKEW_MS: u64 = 5_000;

/// This node's wall clock, unless that is far from the median of all the nodes'. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct WallClock(Arc<Mutex<BTreeMap<NodeName, (u64, Instant)>>>);

impl WallClock {
    /// What this machine's own clock reads, in milliseconds since 1970.
    pub fn local_ms() -> u64 {
        UNIX_EPOCH.elapsed().unwrap_or_default().as_millis().try_into().unwrap_or(u64::MAX)
    }

    /// Notes what a peer's own clock has just read. The reading runs on if the peer falls silent.
    pub fn hear(&self, peer: NodeName, unix_ms: u64) {
        self.0.lock().insert(peer, (unix_ms, Instant::now()));
    }

    /// Forgets the peers that have left the cluster.
    pub fn retain(&self, is_member: impl Fn(NodeName) -> bool) {
        self.0.lock().retain(|&peer, _| is_member(peer));
    }

    /// The time, in milliseconds since 1970.
    pub fn unix_ms(&self) -> u64 {
        let now = Instant::now();
        let running_on = |&(read, at): &(u64, Instant)| {
            read.saturating_add(now.saturating_duration_since(at).as_millis() as u64)
        };
        let own = Self::local_ms();
        let peers = self.0.lock();
        // Every write asks several times, so the usual case sorts nothing.
        if peers.values().all(|peer| running_on(peer).abs_diff(own) <= MAX_SKEW_MS) {
            return own;
        }
        agreed(own, peers.values().map(running_on).collect())
    }
}

/// The clock of D6 and D7, which runs on while the machine is suspended.
pub(crate) fn since_boot() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().expect("the time since boot is positive")
}

/// Of an even number of clocks, any time between the middle two is a median.
fn agreed(own: u64, mut clocks: Vec<u64>) -> u64 {
    clocks.push(own);
    clocks.sort_unstable();
    let median = own.clamp(clocks[(clocks.len() - 1) / 2], clocks[clocks.len() / 2]);
    if own.abs_diff(median) > MAX_SKEW_MS { median } else { own }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_majority_outvotes_a_clock() {
        let past = 0;
        let now = 1_000_000;
        let future = 2_000_000;
        assert_eq!(agreed(future, vec![now, now + 1]), now + 1);
        assert_eq!(agreed(past, vec![now, future, now, now]), now);
        assert_eq!(agreed(now, vec![now + MAX_SKEW_MS, future]), now);
        for peers in [vec![], vec![future], vec![past, future], vec![future, future, now]] {
            assert_eq!(agreed(now, peers), now);
        }
    }
}
