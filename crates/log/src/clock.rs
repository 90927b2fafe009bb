//! The wall-clock time that a leader stamps on entries, checked against the other nodes' clocks.
//!
//! A stamp revokes the grants that expire before it, and says how old the audit trail is. Neither
//! can be undone, so one node's wall clock is trusted only while most of the others agree.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use inforce_protocol::{Membership, NodeName};
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

/// Far more than a reading is delayed on its way, so nodes with good clocks use their own.
const MAX_SKEW_MS: u64 = 5_000;

/// A peer that has been silent for this long, while another is heard, has no vote. Its reading would
/// repeat an error that has since been mended, or drift with this node's clock, by which it runs on.
const MAX_SILENCE: Duration = Duration::from_secs(2);

/// Allowed for a reading's way, where a time must not be too early.
const DELAY_MS: u64 = 500;

/// This node's wall clock, unless that is far from the median of all the nodes'. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct WallClock(Arc<Mutex<Readings>>);

#[derive(Debug, Default)]
struct Readings {
    peers: BTreeMap<NodeName, Reading>,
    /// How many nodes may have a wrong clock: the most that are a minority of the roster.
    minority: usize,
    /// The last time that could be believed. It decides between two halves that disagree.
    undisputed: Option<Reading>,
    /// How far apart the halves were then.
    gap_ms: u64,
    /// The last time that a majority of all the nodes' clocks had reached, give or take the skew.
    confirmed: Option<Reading>,
    /// The last time on which such a majority agreed, so that a right clock was among them.
    settled: Option<Reading>,
    /// The latest that the time may have been when a majority's clocks were last heard.
    last_latest: Option<Reading>,
}

/// What a wall clock read at one moment. It runs on by the monotonic clock.
#[derive(Clone, Copy, Debug)]
struct Reading {
    unix_ms: u64,
    at: Instant,
}

/// What a leader puts on an entry.
pub(crate) struct Times {
    pub(crate) unix_ms: u64,
    /// The time by which to end grants, which is no later. It is 0 while too few clocks are heard.
    pub(crate) witnessed_ms: u64,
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
        let at = reading.at;
        self.peers.retain(|_, it| at.saturating_duration_since(it.at) < MAX_SILENCE);
        let [early, late] = self.middle(own, at);
        let believed = if late - early <= MAX_SKEW_MS {
            Some(early)
        } else {
            self.has_jumped(late - early, at).then(|| self.agreed(own, at))
        };
        self.undisputed = believed.map(|unix_ms| Reading { unix_ms, at });
        self.gap_ms = late - early;
        let clocks = self.sorted(own, at);
        let mut majorities = clocks.windows(self.minority + 1);
        if let Some(agreeing) = majorities.find(|it| it[self.minority] - it[0] <= MAX_SKEW_MS) {
            self.settled = Some(Reading { unix_ms: agreeing[self.minority / 2], at });
        }
        if self.hears_majority() {
            self.last_latest = Some(Reading { unix_ms: self.latest(own, at), at });
        }
    }

    /// Whether there are enough clocks, with this node's, for a right one to be among them.
    fn hears_majority(&self) -> bool {
        self.peers.len() >= self.minority
    }

    /// Whether the halves, now `gap_ms` apart, have parted at once. Of two that have drifted apart,
    /// each would take the other for the wrong one.
    fn has_jumped(&self, gap_ms: u64, now: Instant) -> bool {
        self.undisputed.is_some_and(|last| {
            // Each of two clocks may be 10% off, and a reading may have been delayed.
            let drift_ms = (last.by(now) - last.unix_ms) / 4 + MAX_SKEW_MS / 2;
            self.gap_ms > MAX_SKEW_MS || gap_ms > self.gap_ms + drift_ms
        })
    }

    /// The middle two of all the clocks, which are the same one if their number is odd.
    fn middle(&self, own: u64, now: Instant) -> [u64; 2] {
        let clocks = self.sorted(own, now);
        [clocks[(clocks.len() - 1) / 2], clocks[clocks.len() / 2]]
    }

    fn sorted(&self, own: u64, now: Instant) -> Vec<u64> {
        let mut clocks: Vec<_> = self.peers.values().map(|it| it.by(now)).chain([own]).collect();
        clocks.sort_unstable();
        clocks
    }

    /// The time by which to end grants: one that more than a minority's clocks have reached, so that
    /// a right one has. Only a clock that is far behind can be outvoted by fewer. Nor can fewer make
    /// the time leap ahead, since most of the clocks that are heard may be a minority.
    fn witnessed(&mut self, own: u64, now: Instant) -> Option<u64> {
        let clocks = self.sorted(own, now);
        let rank = clocks.len().checked_sub(self.minority + 1)?;
        let reached = clocks[rank];
        let believed = self.agreed(own, now).min(clocks[clocks.len() / 2]);
        let mut upwards = clocks[rank.min((clocks.len() - 1) / 2)..].iter().copied();
        let unix_ms = upwards.find(|&it| believed.saturating_sub(it) <= MAX_SKEW_MS)?;
        let is_far_past = |time: u64| unix_ms.saturating_sub(time) > MAX_SKEW_MS;
        if !is_far_past(reached) {
            self.confirmed = Some(Reading { unix_ms, at: now });
        } else if self.confirmed.is_none_or(|it| is_far_past(it.by(now))) {
            return Some(reached);
        }
        Some(unix_ms)
    }

    /// If the middle two disagree, the one that has jumped is wrong. If that is not known, the
    /// earlier counts: an expiry that is late can still be made, and an early one is for good.
    fn agreed(&self, own: u64, now: Instant) -> u64 {
        // Every write asks several times, so the usual case sorts nothing.
        if self.peers.values().all(|peer| peer.by(now).abs_diff(own) <= MAX_SKEW_MS) {
            return own;
        }
        let [early, late] = self.middle(own, now);
        // Halves that agreed may have been some way apart, and each would still be where it was.
        let width = if self.gap_ms <= MAX_SKEW_MS { self.gap_ms } else { 0 };
        let moved =
            |time: u64, from: u64| time.abs_diff(time.clamp(from, from.saturating_add(width)));
        let before_jump = self.undisputed.filter(|_| self.has_jumped(late - early, now));
        let median = match before_jump.map(|it| it.by(now)) {
            _ if late - early <= MAX_SKEW_MS => own.clamp(early, late),
            Some(expected) if moved(late, expected) < moved(early, expected) => late,
            _ => early,
        };
        if own.abs_diff(median) > MAX_SKEW_MS { median } else { own }
    }

    /// The mirror of [`Self::witnessed`]: a time that no right clock has passed. A minority's clocks
    /// may all be behind, so it does not go back when the others fall silent.
    fn latest(&self, own: u64, now: Instant) -> u64 {
        let last = self.last_latest.filter(|_| !self.hears_majority());
        self.latest_heard(own, now).max(last.map_or(0, |it| it.by(now)))
    }

    /// Of two halves with no jump to tell them apart, the later counts.
    fn latest_heard(&self, own: u64, now: Instant) -> u64 {
        let just_behind = own.saturating_sub(MAX_SKEW_MS)..=own;
        if self.peers.values().all(|peer| just_behind.contains(&peer.by(now))) {
            return own;
        }
        let [early, late] = self.middle(own, now);
        let is_undecided = late - early > MAX_SKEW_MS && !self.has_jumped(late - early, now);
        let believed = if is_undecided { late } else { self.agreed(own, now) };
        let clocks = self.sorted(own, now);
        let near = believed.max(clocks[(clocks.len() - 1) / 2]).saturating_add(MAX_SKEW_MS);
        let lowest = clocks.iter().take(self.minority.max(clocks.len() / 2) + 1);
        let latest = lowest.copied().filter(|&it| it <= near).fold(believed, u64::max);
        // Most of the clocks that are heard may be a minority. They outvote another only if they are
        // still where a majority was.
        let is_settled = self.settled.is_some_and(|it| it.by(now).abs_diff(latest) <= MAX_SKEW_MS);
        if is_settled { latest } else { latest.max(clocks[self.minority.min(clocks.len() - 1)]) }
    }

    /// A leader that is behind would otherwise hold up expiries, which no entry makes before its time.
    fn stamp(&mut self, own: u64, now: Instant) -> Times {
        let witnessed_ms = self.witnessed(own, now).unwrap_or_default();
        Times { unix_ms: self.agreed(own, now).max(witnessed_ms), witnessed_ms }
    }

    /// A time that is not too early even if `own` is behind by too little to be outvoted.
    fn not_early(&self, own: u64, now: Instant) -> u64 {
        let latest = self.latest(own, now);
        if self.peers.values().all(|peer| peer.by(now) <= own) {
            return latest;
        }
        latest + latest.saturating_sub(own).min(DELAY_MS)
    }
}

impl WallClock {
    /// What this machine's own clock reads, in milliseconds since 1970.
    pub fn local_ms() -> u64 {
        UNIX_EPOCH.elapsed().unwrap_or_default().as_millis().try_into().unwrap_or(u64::MAX)
    }

    /// Notes what a peer's own clock has just read. The reading runs on if all peers fall silent.
    pub fn hear(&self, peer: NodeName, unix_ms: u64) {
        self.0.lock().hear(peer, Reading { unix_ms, at: Instant::now() }, Self::local_ms());
    }

    /// Forgets the peers that have left the cluster, and notes the size of its roster.
    pub fn follow(&self, membership: &Membership) {
        let mut readings = self.0.lock();
        readings.peers.retain(|&peer, _| membership.nodes.iter().any(|it| it.name == peer));
        readings.minority = membership.roster.majority() - 1;
    }

    /// Whether a majority's clocks are heard, this node's included. Until they first are,
    /// [`Self::latest_ms`] may be too early.
    pub fn hears_majority(&self) -> bool {
        self.0.lock().hears_majority()
    }

    /// The time by which to end grants, once a majority's clocks judge it, this node's included.
    pub fn witnessed_ms(&self) -> Option<u64> {
        self.0.lock().witnessed(Self::local_ms(), Instant::now())
    }

    pub(crate) fn stamp(&self) -> Times {
        self.0.lock().stamp(Self::local_ms(), Instant::now())
    }

    /// The latest that the time may be. Servers refuse what has expired by then (C8), so a grant
    /// that the nodes cannot yet end in good faith does not go on allowing.
    pub fn latest_ms(&self) -> u64 {
        self.0.lock().latest(Self::local_ms(), Instant::now())
    }

    /// A time by which all that has happened so far had happened, though one clock be behind.
    pub fn not_early_ms(&self) -> u64 {
        self.0.lock().not_early(Self::local_ms(), Instant::now())
    }

    /// The time, in milliseconds since 1970.
    pub fn unix_ms(&self) -> u64 {
        self.0.lock().agreed(Self::local_ms(), Instant::now())
    }
}

/// The median of `clocks` and this machine's, or the earlier of two. No gossip flows in a repair.
pub(crate) fn median_ms(clocks: impl Iterator<Item = u64>) -> u64 {
    let mut clocks: Vec<_> = clocks.chain([WallClock::local_ms()]).collect();
    clocks.sort_unstable();
    clocks[(clocks.len() - 1) / 2]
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
        Readings { peers, ..Readings::default() }.agreed(own, at)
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
    fn one_wrong_clock_does_not_date_an_excuse() {
        let now = WallClock::local_ms();
        for wrong in [0, 2 * now] {
            let median = median_ms([wrong, now].into_iter());
            assert!((now..=WallClock::local_ms()).contains(&median), "{median}");
            assert_eq!(median_ms([wrong, wrong].into_iter()), wrong, "the operator is outvoted");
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

    /// A node whose clocks count `own` ms a second hears one that counts `peer`, for 10 minutes.
    /// A third node, with a good clock, dies after `third_lives` s. Returns its two times.
    fn after_a_drift([own, peer]: [u64; 2], third_lives: u64) -> [u64; 2] {
        let began = Instant::now();
        let at = |second| began + Duration::from_millis(second * own);
        let mut readings = Readings::default();
        for second in 0..=600 {
            let third = (second < third_lives).then_some((2_u64, 1_000));
            for (name, speed) in [(1, peer)].into_iter().chain(third) {
                let reading = Reading { unix_ms: second * speed, at: at(second) };
                readings.hear(name.into(), reading, second * own);
            }
        }
        [readings.agreed(600 * own, at(600)), readings.latest(600 * own, at(600))]
    }

    #[test]
    fn a_clock_of_two_that_drifts_neither_ends_a_grant_nor_prolongs_one() {
        let right = 600_000;
        for speeds in [[1_050, 1_000], [1_000, 1_050], [950, 1_000], [1_000, 950]] {
            for third_lives in [0, 1, 200] {
                let [agreed, latest] = after_a_drift(speeds, third_lives);
                assert!(agreed <= right && right <= latest, "{speeds:?}: {agreed} to {latest}");
            }
        }
    }

    #[test]
    fn nor_does_one_that_goes_wrong_in_steps() {
        let at = Instant::now();
        let right = 1_000_000_u64;
        for step in [-4_000, -3_000, -200, 200, 3_000, 4_000] {
            let mut readings = Readings::default();
            for steps in 0..60 {
                let unix_ms = right.saturating_add_signed(steps * step);
                readings.hear(1.into(), Reading { unix_ms, at }, right);
                let times = readings.agreed(right, at)..=readings.latest(right, at);
                assert!(times.contains(&right), "{steps} steps of {step} ms: {times:?}");
            }
        }
    }

    #[test]
    fn nor_one_whose_error_passes_the_limit_between_two_readings() {
        let at = Instant::now();
        let right = 1_000_000;
        for [own, peer] in [[right, right - MAX_SKEW_MS], [right + MAX_SKEW_MS, right]] {
            let mut readings = Readings { minority: 1, ..Readings::default() };
            readings.hear(1.into(), Reading { unix_ms: peer, at }, own);
            let times = readings.witnessed(own + 1, at).unwrap()..=readings.latest(own + 1, at);
            assert_eq!(times, peer..=own + 1);

            readings.hear(1.into(), Reading { unix_ms: own, at }, peer);
            let times = readings.witnessed(peer - 1, at).unwrap()..=readings.latest(peer - 1, at);
            assert_eq!(times, peer - 1..=own);
        }
    }

    #[test]
    fn a_dead_nodes_wrong_clock_does_not_side_with_the_next_wrong_one() {
        let began = Instant::now();
        let at = |ms| began + Duration::from_millis(ms);
        let ahead = 1_000_000;
        let mut readings = Readings::default();
        let mut hear = |peer: u64, ms, unix_ms, own| {
            readings.hear(peer.into(), Reading { unix_ms, at: at(ms) }, own);
            readings.agreed(own, at(ms))
        };
        hear(1, 0, 0, 0);
        assert_eq!(hear(2, 0, ahead, 0), 0);
        assert_eq!(hear(1, 5_000, 5_000, 5_000), 5_000);
        assert_eq!(hear(1, 5_100, 5_100, ahead + 5_100), 5_100);
    }

    #[test]
    fn one_clock_that_is_behind_dates_nothing_too_early() {
        let at = Instant::now();
        let now = 1_000_000;
        let not_early = |own, peers: &[u64]| {
            let mut readings = Readings::default();
            for (peer, &unix_ms) in (1_u64..).zip(peers) {
                readings.hear(peer.into(), Reading { unix_ms, at }, own);
            }
            readings.not_early(own, at)
        };
        let delayed = now - 20;
        for own in [now - 4_000, now - 60_000] {
            for peers in [&[delayed][..], &[delayed, delayed]] {
                assert!((now..=now + DELAY_MS).contains(&not_early(own, peers)), "{own}");
            }
        }
        for other in [delayed, now - 4_000, now + 4_000, now + 60_000] {
            assert_eq!(not_early(now, &[delayed, other]), now);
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
    fn two_slow_clocks_of_five_keep_the_time_of_a_right_one_that_falls_silent() {
        let began = Instant::now();
        let [slow, right] = [0, 1_000_000];
        let mut readings = Readings::default();
        witness(&mut readings, began, slow, &[slow, right]);
        let at = began + Duration::from_secs(3);
        assert_eq!(witness(&mut readings, at, slow + 3_000, &[slow + 3_000]), None);
        assert_eq!(readings.latest(slow + 3_000, at), right + 3_000);
    }

    /// Hears `peers` at `at`, and returns the time by which a node of 5 would then end grants.
    fn witness(readings: &mut Readings, at: Instant, own: u64, peers: &[u64]) -> Option<u64> {
        readings.minority = 2;
        for (peer, &unix_ms) in (1_u64..).zip(peers) {
            readings.hear(peer.into(), Reading { unix_ms, at }, own);
        }
        readings.witnessed(own, at)
    }

    #[test]
    fn a_clock_that_is_ahead_by_too_little_to_be_outvoted_ends_no_grant() {
        let right = 1_000_000;
        for peers in [&[right; 2][..], &[right; 3], &[right, right, right, right + 3_000]] {
            let time = witness(&mut Readings::default(), Instant::now(), right + 3_000, peers);
            assert_eq!(time, Some(right), "{peers:?}");
        }
    }

    #[test]
    fn two_wrong_clocks_of_five_end_no_grant_while_two_right_ones_are_silent() {
        let began = Instant::now();
        let right = 1_000_000;
        let ahead = 2_000_000;
        let mut readings = Readings::default();
        assert_eq!(
            witness(&mut readings, began, ahead, &[ahead, right, right, right]),
            Some(right)
        );
        for ms in [3_000, 4_000, 60_000] {
            let at = began + Duration::from_millis(ms);
            let time = witness(&mut readings, at, ahead + ms, &[ahead + ms, right + ms]);
            assert_eq!(time, Some(right + ms));
        }
    }

    #[test]
    fn one_clock_that_falls_behind_delays_no_expiry_while_two_nodes_of_five_are_silent() {
        let at = Instant::now();
        let right = 1_000_000;
        let mut readings = Readings::default();
        assert_eq!(witness(&mut readings, at, right, &[right, right]), Some(right));
        assert_eq!(witness(&mut readings, at, right, &[right, 0]), Some(right));
        assert_eq!(witness(&mut readings, at, 2 * right, &[2 * right; 2]), Some(2 * right));
    }

    #[test]
    fn two_clocks_of_five_that_are_wrong_from_the_start_do_not_outvote_the_only_other() {
        let at = Instant::now();
        let right = 1_000_000;
        for wrong in [0, 2 * right] {
            for [own, peer] in [[wrong, right], [right, wrong]] {
                let mut readings = Readings::default();
                let earliest = witness(&mut readings, at, own, &[peer, wrong]).unwrap();
                assert!((earliest..=readings.latest(own, at)).contains(&right), "{own}, {wrong}");
                assert!(readings.not_early(own, at) >= right);
            }
        }
    }

    #[test]
    fn one_clock_of_three_that_jumps_ahead_makes_no_expiry_overdue() {
        let at = Instant::now();
        let right = 1_000_000;
        let mut readings = Readings::default();
        witness(&mut readings, at, right, &[right, right]);
        witness(&mut readings, at, right, &[right, 2 * right]);
        assert_eq!(readings.latest(right, at), right);
    }

    #[test]
    fn there_is_no_time_to_expire_by_until_a_majoritys_clocks_have_been_heard() {
        let clock = WallClock::default();
        clock.0.lock().minority = 1;
        assert_eq!(clock.witnessed_ms(), None);
        clock.hear(1.into(), 0);
        assert!(clock.witnessed_ms().unwrap() < WallClock::local_ms() / 2);
        clock.0.lock().minority = 2;
        assert_eq!(clock.witnessed_ms(), None);
    }

    /// Every way for a minority's clocks to be up to 4 s off, while any majority runs.
    #[test]
    fn small_errors_neither_end_a_grant_nor_prolong_one_and_delay_it_only_if_too_few_are_right() {
        let at = Instant::now();
        let right = 1_000_000_u64;
        for (minority, running) in [(1, 2), (1, 3), (2, 3), (2, 4), (2, 5)] {
            for scene in 0..5_usize.pow(running) {
                let error = |node| [0, -4_000, -1_000, 1_000, 4_000][scene / 5_usize.pow(node) % 5];
                let clocks = (0..running).map(|node| right.saturating_add_signed(error(node)));
                let clocks: Vec<_> = clocks.collect();
                let good = clocks.iter().filter(|&&it| it == right).count();
                let is_narrow =
                    clocks.iter().all(|a| clocks.iter().all(|b| a.abs_diff(*b) <= 5_000));
                if clocks.len() - good > minority || !is_narrow {
                    continue;
                }
                let mut readings = Readings { minority, ..Readings::default() };
                for (peer, &unix_ms) in (1_u64..).zip(&clocks[1..]) {
                    readings.hear(peer.into(), Reading { unix_ms, at }, clocks[0]);
                }
                let Times { unix_ms, witnessed_ms } = readings.stamp(clocks[0], at);
                let span = witnessed_ms..=readings.latest(clocks[0], at);
                assert!(span.contains(&right), "{clocks:?}: {span:?}");
                assert!(good <= minority || unix_ms.min(witnessed_ms) == right, "{clocks:?}");
            }
        }
    }

    /// A minority's clocks drift or jump, together or apart, from nothing to a minute off.
    #[test]
    fn while_all_nodes_run_no_minority_of_clocks_moves_an_expiry() {
        let began = Instant::now();
        let steps = [0, -6_000, -300, 300, 6_000];
        for (nodes, scene) in [1, 3, 5].into_iter().flat_map(|it| (0..25).map(move |at| (it, at))) {
            let minority = nodes / 2;
            let mut all: Vec<_> =
                (0..nodes).map(|_| Readings { minority, ..Readings::default() }).collect();
            for second in 0..200 {
                let at = began + Duration::from_secs(second);
                let right = 10_000_000 + second * 1_000;
                let clock = |node: usize| {
                    let step =
                        if node < minority { steps[[scene % 5, scene / 5][node]] } else { 0 };
                    right.saturating_add_signed((step * second as i64).clamp(-60_000, 60_000))
                };
                for (node, readings) in all.iter_mut().enumerate() {
                    for peer in (0..nodes).filter(|&it| it != node) {
                        let reading = Reading { unix_ms: clock(peer), at };
                        readings.hear((peer as u64).into(), reading, clock(node));
                    }
                    assert_eq!(readings.witnessed(clock(node), at), Some(right), "{nodes} {scene}");
                    let latest = readings.latest(clock(node), at);
                    assert!(
                        latest == right || node < minority && latest > right,
                        "{nodes} {scene}"
                    );
                }
            }
        }
    }
}
