//! The wall-clock time that a leader stamps on entries, checked against the other nodes' clocks.
//!
//! A stamp revokes the grants that expire before it, and says how old the audit trail is. Neither
//! can be undone, so one node's wall clock is trusted only while most of the others agree.

mod behind;
#[cfg(test)]
mod model_tests;
#[cfg(test)]
mod roster_tests;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use inforce_protocol::{Membership, NodeName};
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

pub use self::behind::ClockReport;
use self::behind::Past;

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
    /// This node's, whose clock is always heard.
    name: Option<NodeName>,
    peers: BTreeMap<NodeName, Reading>,
    /// How many voters may have a wrong clock: the most that are a minority of the roster.
    minority: usize,
    members: Vec<NodeName>,
    /// Those that the last change removed. A message of theirs may have been on its way.
    departed: Vec<NodeName>,
    learners: Vec<NodeName>,
    /// How many more nodes than that are still a minority, with the learners counted in.
    more_with_learners: usize,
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
    past: Past,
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
        if self.departed.contains(&peer) {
            return;
        }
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
        let minority = self.may_be_wrong();
        let mut majorities = clocks.windows(minority + 1);
        if let Some(agreeing) = majorities.find(|it| it[minority] - it[0] <= MAX_SKEW_MS) {
            self.settled = Some(Reading { unix_ms: agreeing[minority / 2], at });
        }
        if self.hears_majority() {
            self.last_latest = Some(Reading { unix_ms: self.latest(own, at), at });
        }
    }

    /// How many of the clocks that are heard may be wrong. A learner counts only while it is heard,
    /// so a majority of the voters is always enough to tell the time.
    fn may_be_wrong(&self) -> usize {
        let is_heard = |it: &&NodeName| self.name == Some(**it) || self.peers.contains_key(it);
        self.minority + self.learners.iter().filter(is_heard).count().min(self.more_with_learners)
    }

    /// Whether there are enough clocks, with this node's, for a right one to be among them.
    fn hears_majority(&self) -> bool {
        self.peers.len() >= self.may_be_wrong()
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
        let rank = clocks.len().checked_sub(self.may_be_wrong() + 1)?;
        let reached = clocks[rank];
        let believed = self.agreed(own, now).min(clocks[clocks.len() / 2]);
        let mut upwards = clocks[rank.min((clocks.len() - 1) / 2)..].iter().copied();
        let unix_ms = upwards.find(|&it| believed.saturating_sub(it) <= MAX_SKEW_MS)?;
        let is_far_past = |time: u64| unix_ms.saturating_sub(time) > MAX_SKEW_MS;
        if !is_far_past(reached) {
            let unix_ms = unix_ms.min(reached);
            self.confirmed = Some(Reading { unix_ms, at: now });
            return Some(unix_ms);
        }
        // A right clock whose reading was delayed can be far behind the others, but not behind this.
        let was = self.confirmed.map(|it| it.by(now)).filter(|&it| !is_far_past(it)).unwrap_or(0);
        let kept = clocks[rank..].iter().find(|&&it| was.saturating_sub(it) <= MAX_SKEW_MS);
        Some(unix_ms.min(*kept.unwrap_or(&reached)))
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
        let minority = self.may_be_wrong();
        let lowest = clocks.iter().take(minority.max(clocks.len() / 2) + 1);
        let latest = lowest.copied().filter(|&it| it <= near).fold(believed, u64::max);
        // Most of the clocks that are heard may be a minority. They outvote another only if they are
        // still where a majority was.
        let is_settled = self.settled.is_some_and(|it| it.by(now).abs_diff(latest) <= MAX_SKEW_MS);
        if is_settled { latest } else { latest.max(clocks[minority.min(clocks.len() - 1)]) }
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
    /// The clock of the node `name`, which may be a learner.
    pub fn of(name: NodeName) -> Self {
        Self(Arc::new(Mutex::new(Readings { name: Some(name), ..Readings::default() })))
    }

    /// What this machine's own clock reads, in milliseconds since 1970.
    pub fn local_ms() -> u64 {
        UNIX_EPOCH.elapsed().unwrap_or_default().as_millis().try_into().unwrap_or(u64::MAX)
    }

    /// What this node tells its peers.
    pub fn report(&self) -> ClockReport {
        self.0.lock().report(Self::local_ms(), Instant::now())
    }

    /// Notes what a peer has just reported. Its clock runs on if all peers fall silent.
    pub fn hear(&self, peer: NodeName, report: impl Into<ClockReport>) {
        self.0.lock().hear_report(peer, report.into(), Self::local_ms(), Instant::now());
    }

    /// This machine has been paused, so a peer's clock that seemed to jump ahead has only run on.
    pub fn forget_jumps(&self) {
        let mut readings = self.0.lock();
        readings.undisputed = None;
        readings.confirmed = None;
        readings.settled = None;
    }

    /// Notes a time that this node's log shows a majority's clocks to have reached.
    pub(crate) fn note_logged(&self, unix_ms: u64) {
        self.0.lock().past.logged_ms = unix_ms;
    }

    /// Applies a `rule` to the readings, with the time that this node goes by and the moment.
    fn judge<T>(&self, rule: impl FnOnce(&mut Readings, u64, Instant) -> T) -> T {
        let mut readings = self.0.lock();
        let local_ms = Self::local_ms();
        let now = Instant::now();
        let own = readings.report(local_ms, now).unix_ms();
        rule(&mut readings, own, now)
    }

    /// Forgets the peers that have left the cluster, and notes the size of its roster.
    pub fn follow(&self, membership: &Membership) {
        let mut readings = self.0.lock();
        readings.peers.retain(|&peer, _| membership.nodes.iter().any(|it| it.name == peer));
        let minority = membership.roster.majority() - 1;
        let members = Vec::from_iter(membership.nodes.iter().map(|it| it.name));
        let learners: Vec<_> =
            members.iter().copied().filter(|&it| membership.is_learner(it)).collect();
        if minority > readings.minority
            || members != readings.members
            || learners != readings.learners
        {
            // The clocks behind these may be a minority now. Before any roster, its own was enough.
            readings.confirmed = None;
            readings.settled = None;
            readings.past.witnessed_ms = 0;
            readings.departed = std::mem::take(&mut readings.members);
            readings.departed.retain(|it| !members.contains(it));
        }
        readings.members = members;
        readings.minority = minority;
        readings.learners = learners;
        let minority_of_all = membership.nodes.len().saturating_sub(1) / 2;
        readings.more_with_learners = minority_of_all.saturating_sub(minority);
    }

    /// Whether a majority's clocks are heard, this node's included. Until they first are,
    /// [`Self::latest_ms`] may be too early.
    pub fn hears_majority(&self) -> bool {
        self.0.lock().hears_majority()
    }

    /// The time by which to end grants, once a majority's clocks judge it, this node's included.
    pub fn witnessed_ms(&self) -> Option<u64> {
        self.judge(|it, own, now| it.witnessed(own, now))
    }

    /// Whether only clocks that are far ahead, and may be a minority's, have reached `unix_ms`.
    pub fn disputes(&self, unix_ms: u64) -> bool {
        let times = self.stamp();
        times.witnessed_ms > 0
            && (times.witnessed_ms + MAX_SKEW_MS..=times.unix_ms).contains(&unix_ms)
    }

    /// Whether this machine's own clock is so far behind that the others have outvoted it.
    pub fn is_behind(&self) -> bool {
        self.unix_ms() > Self::local_ms() + MAX_SKEW_MS
    }

    pub(crate) fn stamp(&self) -> Times {
        self.judge(|it, own, now| it.stamp(own, now))
    }

    /// The latest that the time may be. Servers refuse what has expired by then (C8), so a grant
    /// that the nodes cannot yet end in good faith does not go on allowing.
    pub fn latest_ms(&self) -> u64 {
        self.judge(|it, own, now| it.latest(own, now))
    }

    /// A time by which all that has happened so far had happened, though one clock be behind.
    pub fn not_early_ms(&self) -> u64 {
        self.judge(|it, own, now| it.not_early(own, now))
    }

    /// The time, in milliseconds since 1970.
    pub fn unix_ms(&self) -> u64 {
        self.judge(|it, own, now| it.agreed(own, now))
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
