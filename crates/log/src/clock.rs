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
pub struct WallClock(Arc<Mutex<Readings>>);

#[derive(Debug, Default)]
struct Readings {
    peers: BTreeMap<NodeName, Reading>,
    /// The last median that was not in dispute. It decides between two halves that disagree.
    undisputed: Option<Reading>,
}

/// What a wall clock read at one moment. It runs on by the monotonic clock.
#[derive(Clone, Copy, Debug)]
struct Reading {
    unix_ms: u64,
    at: Instant,
}

impl Reading {
    fn by(self, now: Instant) -> u64 {
        self.unix_ms.saturating_add(now.saturating_duration_since(self.at).as_millis() as u64)
    }
}

impl Readings {
    /// Notes a `peer`'s reading, which came when this node's clock read `own`.
    fn hear(&mut self, peer: NodeName, reading: Reading, own: u64) {
        self.peers.insert(peer, reading);
        let [early, late] = self.middle(own, reading.at);
        if late - early <= MAX_SKEW_MS {
            self.undisputed = Some(Reading { unix_ms: early, at: reading.at });
        }
    }

    /// The middle two of all the clocks, which are the same one if their number is odd.
    fn middle(&self, own: u64, now: Instant) -> [u64; 2] {
        let mut clocks: Vec<_> = self.peers.values().map(|it| it.by(now)).chain([own]).collect();
        clocks.sort_unstable();
        [clocks[(clocks.len() - 1) / 2], clocks[clocks.len() / 2]]
    }

    /// If the middle two disagree, the one that has jumped is wrong. If that is not known, the
    /// earlier counts: an expiry that is late can still be made, and an early one is for good.
    fn agreed(&self, own: u64, now: Instant) -> u64 {
        // Every write asks several times, so the usual case sorts nothing.
        if self.peers.values().all(|peer| peer.by(now).abs_diff(own) <= MAX_SKEW_MS) {
            return own;
        }
        let [early, late] = self.middle(own, now);
        let median = match self.undisputed.map(|it| it.by(now)) {
            _ if late - early <= MAX_SKEW_MS => own.clamp(early, late),
            Some(expected) if late.abs_diff(expected) < early.abs_diff(expected) => late,
            _ => early,
        };
        if own.abs_diff(median) > MAX_SKEW_MS { median } else { own }
    }

    /// The same, except that of two halves that have never agreed the later counts.
    fn latest(&self, own: u64, now: Instant) -> u64 {
        match self.undisputed.is_none().then(|| self.middle(own, now)) {
            Some([early, late]) if late - early > MAX_SKEW_MS => late,
            _ => self.agreed(own, now),
        }
    }
}

impl WallClock {
    /// What this machine's own clock reads, in milliseconds since 1970.
    pub fn local_ms() -> u64 {
        UNIX_EPOCH.elapsed().unwrap_or_default().as_millis().try_into().unwrap_or(u64::MAX)
    }

    /// Notes what a peer's own clock has just read. The reading runs on if the peer falls silent.
    pub fn hear(&self, peer: NodeName, unix_ms: u64) {
        self.0.lock().hear(peer, Reading { unix_ms, at: Instant::now() }, Self::local_ms());
    }

    /// Forgets the peers that have left the cluster.
    pub fn retain(&self, is_member: impl Fn(NodeName) -> bool) {
        self.0.lock().peers.retain(|&peer, _| is_member(peer));
    }

    /// The time, once it is judged by a `majority` of clocks, this node's own included.
    pub fn witnessed_ms(&self, majority: usize) -> Option<u64> {
        let readings = self.0.lock();
        let is_witnessed = readings.peers.len() + 1 >= majority;
        is_witnessed.then(|| readings.agreed(Self::local_ms(), Instant::now()))
    }

    /// The latest that the time may be. Servers refuse what has expired by then (C8), so a grant
    /// that the nodes cannot yet end in good faith does not go on allowing.
    pub fn latest_ms(&self) -> u64 {
        self.0.lock().latest(Self::local_ms(), Instant::now())
    }

    /// The time, in milliseconds since 1970.
    pub fn unix_ms(&self) -> u64 {
        self.0.lock().agreed(Self::local_ms(), Instant::now())
    }
}

/// A clock that nobody can set, and that no time daemon speeds up.
pub(crate) fn steady_ms() -> u64 {
    let time = clock_gettime(ClockId::MonotonicRaw);
    time.tv_sec.unsigned_abs() * 1_000 + time.tv_nsec.unsigned_abs() / 1_000_000
}

/// The clock of D6 and D7, which runs on while the machine is suspended.
pub(crate) fn since_boot() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().expect("the time since boot is positive")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The time of a node that has only just heard its `peers` for the first time.
    fn agreed(own: u64, peers: Vec<u64>) -> u64 {
        let at = Instant::now();
        let readings = peers.into_iter().map(|unix_ms| Reading { unix_ms, at });
        let peers = (1_u64..).map(NodeName::from).zip(readings).collect();
        Readings { peers, undisputed: None }.agreed(own, at)
    }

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

    #[test]
    fn of_two_halves_that_never_agreed_the_earlier_counts() {
        let now = 1_000_000;
        let future = 2_000_000;
        assert_eq!(agreed(future, vec![now]), now);
        assert_eq!(agreed(future, vec![now, future, now]), now);
    }

    #[test]
    fn of_two_clocks_the_one_that_has_not_jumped_counts() {
        let began = Instant::now();
        let at = began + Duration::from_secs(1);
        let right = 1_001_000;
        for wrong in [0, 2_000_000] {
            for [own, peer] in [[right, wrong], [wrong, right]] {
                let mut readings = Readings::default();
                readings.hear(1.into(), Reading { unix_ms: 1_000_000, at: began }, 1_000_000);
                readings.hear(1.into(), Reading { unix_ms: peer, at }, own);
                assert_eq!(readings.agreed(own, at), right, "{own} against {peer}");
                assert_eq!(readings.latest(own, at), right, "{own} against {peer}");
            }
        }
    }

    #[test]
    fn a_clock_that_is_behind_from_the_start_delays_an_expiry_but_not_its_being_overdue() {
        let at = Instant::now();
        let right = 1_000_000;
        for [own, peer] in [[right, 0], [0, right]] {
            let mut readings = Readings::default();
            readings.hear(1.into(), Reading { unix_ms: peer, at }, own);
            assert_eq!([readings.agreed(own, at), readings.latest(own, at)], [0, right]);
        }
    }

    #[test]
    fn there_is_no_time_to_expire_by_until_a_majoritys_clocks_have_been_heard() {
        let clock = WallClock::default();
        assert_eq!(clock.witnessed_ms(2), None);
        clock.hear(1.into(), 0);
        assert!(clock.witnessed_ms(2).unwrap() < WallClock::local_ms() / 2);
        assert_eq!(clock.witnessed_ms(3), None);
    }
}
