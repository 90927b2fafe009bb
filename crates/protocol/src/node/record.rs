//! One row of a node's lease table: an incarnation's reports and unexpired leases.

use std::time::Duration;

use super::direct_link::DirectLink;
use super::replaced_agents::AgentStatus;
use crate::{CacheName, ClockTrust, Health, LogPrefix, MAX_LEASE, Mark, Moment, Position};

/// A cache renews a few times in a lease. One that asks far more often gets no more.
const MAX_LEASES: usize = 32;

/// How long a silent cache is still listed, and counted as fenced out.
const REMEMBER_SILENT: Duration = Duration::from_secs(600);

/// N1: a lease as its grantor records it.
#[derive(Clone, Copy, Debug)]
pub(super) struct Granted {
    pub(super) floor: Position,
    pub(super) expiry: Moment,
}

/// One incarnation's reports and leases. Only the grantor can change them.
#[derive(Debug, Default)]
pub struct Record {
    /// Its furthest report, which may be ahead of this node.
    reported: Mark,
    applied: Position,
    /// Whether that report is beyond this node's log, in an era that the node has not heard of.
    is_of_later_era: bool,
    advanced_at: Option<Moment>,
    leases: Vec<Granted>,
    length: Duration,
    left: bool,
    /// The first and the latest of an unbroken run of requests that said it could not answer.
    refusing: Option<(Moment, Moment)>,
    heard_at: Moment,
    /// Known from its first request until it leaves. Boxed, since a vouch scans all records.
    server: Option<Box<CacheName>>,
    pub(super) clock: ClockTrust,
    pub(super) direct_link: DirectLink,
    pub(super) agent_status: AgentStatus,
}

impl Record {
    /// How much of its reports matches this node's history (H1).
    pub fn applied(&self) -> Position {
        self.applied
    }

    /// How far it says that it has got, if that is in an era which this node has yet to hear of.
    pub(crate) fn ahead_at(&self) -> Option<Position> {
        self.is_of_later_era.then_some(self.reported.position)
    }

    /// When one of its reports last went beyond another.
    pub fn advanced_at(&self) -> Option<Moment> {
        self.advanced_at
    }

    /// When it last reported or asked.
    pub fn heard_at(&self) -> Moment {
        self.heard_at
    }

    /// The length of its latest lease.
    pub fn length(&self) -> Duration {
        self.length
    }

    /// Whether it holds an unexpired lease.
    pub fn holds_lease(&self, now: Moment) -> bool {
        self.unexpired(now).next().is_some()
    }

    /// Whether it holds an unexpired lease whose floor it has reported.
    pub fn may_answer(&self, now: Moment) -> bool {
        self.unexpired(now).any(|lease| lease.floor <= self.applied)
    }

    /// An adaptive lease lapses in any short pause, after which the cache is still one of the fleet.
    pub(super) fn held_lease_lately(&self, now: Moment) -> bool {
        self.leases.iter().any(|lease| now < lease.expiry + MAX_LEASE)
    }

    pub(super) fn server(&self) -> Option<CacheName> {
        self.server.as_deref().copied()
    }

    pub(super) fn is_enrolled(&self) -> bool {
        self.server.is_some()
    }

    /// Whether replies and `status` count it. No rule and no policy asks.
    pub(super) fn is_counted(&self) -> bool {
        self.is_enrolled() && self.agent_status != AgentStatus::Replaced
    }

    /// For how long its requests have said that it cannot answer. The time since the latest does not
    /// count, because the reply to that one may have ended the lapse.
    pub(super) fn refused_for(&self) -> Duration {
        self.refusing.map_or(Duration::ZERO, |(first, latest)| latest.since(first))
    }

    pub(super) fn has_left(&self) -> bool {
        self.left
    }

    pub(super) fn is_full(&self, now: Moment) -> bool {
        self.unexpired(now).count() >= MAX_LEASES
    }

    pub(super) fn report(&mut self, now: Moment, mark: Mark, history: &LogPrefix) {
        if mark.position > self.reported.position {
            self.advanced_at = (self.reported != Mark::default()).then_some(now);
            self.reported = mark;
        }
        self.applied = self.applied.max(history.shared_with(mark));
        self.heard_at = now;
    }

    /// Credits the part of an earlier report that this node has since caught up with.
    pub(super) fn match_report(&mut self, history: &LogPrefix) {
        self.is_of_later_era = false;
        if self.reported.position > self.applied {
            let shared = history.shared_with(self.reported);
            self.applied = self.applied.max(shared);
            let end = history.position();
            self.is_of_later_era = shared < end && end < self.reported.position;
        }
    }

    /// C5: its workers will never answer again, so its leases no longer matter.
    pub(super) fn leave(&mut self, now: Moment) {
        self.left = true;
        self.heard_at = now;
        self.server = None;
        self.leases.clear();
    }

    /// It has asked for a lease from `server`, which makes it one of the fleet.
    pub(super) fn enrol(&mut self, now: Moment, server: CacheName, health: &Health) {
        // A cache that comes without a lease may only just have started or woken up.
        let first = self.refusing.map_or(now, |(first, _)| first);
        self.refusing = (health.refusing && self.holds_lease(now)).then_some((first, now));
        self.clock = health.clock;
        self.server.get_or_insert_with(|| Box::new(server));
        self.agent_status.hear(now, health);
    }

    /// N1: a renewal is recorded beside the unexpired leases, which may have lower floors.
    pub(super) fn grant(&mut self, now: Moment, lease: Granted) {
        assert!(!self.left, "N1: no lease for an incarnation that has left");
        assert!(lease.expiry <= now + MAX_LEASE, "N4 waits for no longer lease");
        // An earlier lease matters only if it outlasts this one, or lets the cache answer from less.
        let lets_less = |earlier: &Granted| earlier.floor.max(self.applied) < lease.floor;
        self.leases.retain(|it| now < it.expiry && (lease.expiry < it.expiry || lets_less(it)));
        self.leases.push(lease);
        self.length = lease.expiry.since(now);
    }

    /// N3: the lowest position that it might still answer from under a lease of this node.
    pub(super) fn may_answer_from(&self, now: Moment) -> Option<Position> {
        let floor = self.unexpired(now).map(|lease| lease.floor).min()?;
        Some(floor.max(self.applied))
    }

    pub(super) fn next_expiry(&self, now: Moment) -> Option<Moment> {
        self.unexpired(now).map(|lease| lease.expiry).min()
    }

    pub(crate) fn last_expiry(&self) -> Moment {
        self.leases.iter().map(|lease| lease.expiry).max().unwrap_or_default()
    }

    /// Every lease has run out by then, and a report could no longer shorten a write's wait.
    pub(super) fn is_silent(&self, now: Moment) -> bool {
        let silent = now.since(self.heard_at) > MAX_LEASE;
        assert!(!(silent && self.holds_lease(now)), "N1: an unexpired lease stays on record");
        silent
    }

    pub(super) fn can_be_forgotten(&self, now: Moment) -> bool {
        self.is_silent(now) && (!self.is_enrolled() || now.since(self.heard_at) > REMEMBER_SILENT)
    }

    fn unexpired(&self, now: Moment) -> impl Iterator<Item = &Granted> {
        self.leases.iter().filter(move |lease| now < lease.expiry)
    }
}
