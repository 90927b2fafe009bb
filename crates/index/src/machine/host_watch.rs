//! How a deadline on the guest's clock is held to the host's clock too (C11).
//!
//! The host's clock leads the guest's by some amount, and each pause adds its length to that lead.
//! The cache reads both before it sends any request, and publishes the lowest lead under which a
//! lease that may still be running was asked for. A check subtracts that lead from the host's time,
//! and so learns what the guest's clock would show if it had not stopped since.
//!
//! A longer pause, a clock that goes back or cannot be read, and a new marker are each a *break*. The
//! machine may have been moved or reverted, so nothing is published until the cache has given up its
//! leases.
//!
//! A hypervisor may also move the guest's clock forward as it reverts it, which leaves the lead as it
//! was. Without markers, the only trace is then that the cache has read no clock since the snapshot. So
//! such a cache reads them often, an old reading is of no use to a check, and a long gap is a break too.

use std::collections::VecDeque;
use std::time::Duration;

use inforce_protocol::{MAX_LEASE, Moment};

use super::HostReading;

/// A reading matters for as long as a lease that was asked for after it may run.
const REMEMBERED: Duration = MAX_LEASE.saturating_add(Duration::from_secs(1));

/// Each break costs a handshake with every node.
const REST_AFTER_A_BREAK: Duration = Duration::from_secs(3);

/// Readings that are this close together are kept as one, with the lower lead.
const GRAIN: Duration = Duration::from_millis(100);

/// Expiries are timed on the guest's clock alone (C8), so it may not have lost more than this.
const MOST_LOST: Duration = Duration::from_millis(10);

/// A longer gap between two readings without markers may hide a revert. A stall of that length costs a
/// break, so it is well above the 100 ms for which a container's quota can hold a process up.
const LONGEST_GAP: Duration = Duration::from_millis(200);

/// How often a cache without markers reads the clocks, at least.
const READ_EVERY: Duration = Duration::from_millis(50);

/// What a check needs to make use of the host's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HostAnchor {
    /// The least by which the host's clock has lately led the guest's.
    pub(crate) lead_ns: u64,
    /// The cache's last reading of the host's clock.
    pub(crate) latest_ns: u64,
    /// The marker of that reading.
    pub(crate) marker: u64,
}

impl HostAnchor {
    /// `now`, with the time added that the guest's clock has lost. `None` if that is too much or
    /// cannot be told. The anchor must have been read first, then `now`, and then the host.
    pub fn correct(self, now: Moment, host: HostReading) -> Option<Moment> {
        let is_same_clock =
            host.unix_ns >= self.latest_ns && (self.marker == 0 || host.marker == self.marker);
        let corrected = Moment(host.unix_ns.checked_sub(self.lead_ns)?);
        let age = Duration::from_nanos(host.unix_ns.saturating_sub(self.latest_ns));
        let is_watched = self.marker != 0 || age <= LONGEST_GAP;
        (is_same_clock && is_watched && corrected.since(now) <= MOST_LOST).then_some(corrected)
    }
}

/// One incarnation's recent readings of its host's clock.
#[derive(Clone, Debug, Default)]
pub struct HostWatch {
    /// Oldest first. Each lasts until the next begins.
    spells: VecDeque<Spell>,
    /// The last reading and its lead, unless it failed.
    last: Option<(HostReading, u64)>,
    /// When that was, by the guest's clock.
    read_at: Moment,
    has_broken: bool,
    /// The cache acts on no further break before this, so that an erratic clock costs it little.
    rests_until: Moment,
}

#[derive(Clone, Debug)]
struct Spell {
    since: Moment,
    lowest_lead_ns: u64,
}

impl HostWatch {
    /// Notes what the `host` answered just after `now`, and returns what to publish.
    pub fn observe(&mut self, now: Moment, host: Option<HostReading>) -> Option<HostAnchor> {
        let Some(host) = host else {
            self.last = None;
            self.has_broken = true;
            return None;
        };
        let lead_ns = host.unix_ns.saturating_sub(now.0);
        if let Some((last, last_lead_ns)) = self.last.replace((host, lead_ns)) {
            let lost = Duration::from_nanos(lead_ns.saturating_sub(last_lead_ns));
            self.has_broken |=
                lost > MOST_LOST || host.unix_ns < last.unix_ns || host.marker != last.marker;
            self.has_broken |= host.marker == 0 && now.since(self.read_at) > LONGEST_GAP;
        }
        self.read_at = now;
        match self.spells.back_mut().filter(|spell| now < spell.since + GRAIN) {
            Some(spell) => spell.lowest_lead_ns = spell.lowest_lead_ns.min(lead_ns),
            None => self.spells.push_back(Spell { since: now, lowest_lead_ns: lead_ns }),
        }
        while self.spells.get(1).is_some_and(|next| next.since + REMEMBERED <= now) {
            self.spells.pop_front();
        }
        let lead_ns = self.spells.iter().map(|spell| spell.lowest_lead_ns).min()?;
        let anchor = HostAnchor { lead_ns, latest_ns: host.unix_ns, marker: host.marker };
        (!self.has_broken).then_some(anchor)
    }

    /// When the cache must next [`observe`](Self::observe), even if it has nothing to send.
    pub fn next_reading(&self) -> Option<Moment> {
        self.last.filter(|(last, _)| last.marker == 0).map(|_| self.read_at + READ_EVERY)
    }

    /// Whether there has been a break. If so, the cache must drop its leases and take a new name
    /// before it calls [`observe`](Self::observe) again.
    pub fn take_break(&mut self, now: Moment) -> bool {
        let is_due = self.has_broken && self.last.is_some() && now >= self.rests_until;
        if let Some((_, lowest_lead_ns)) = self.last.filter(|_| is_due) {
            self.spells = [Spell { since: now, lowest_lead_ns }].into();
            self.has_broken = false;
            self.rests_until = now + REST_AFTER_A_BREAK;
        }
        is_due
    }
}
