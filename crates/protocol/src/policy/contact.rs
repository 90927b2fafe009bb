//! What a cache knows of one relay: whether it answers, how soon, and what it is owed.

use std::time::Duration;

use super::length::Distance;
use super::tuning::{CACHE_PROBES_EVERY, REDIAL_AFTER};
use crate::{Grant, Moment, Position, Readiness, RelayId, Want};

/// A relay that cannot serve is asked this often. An empty node counts on hearing from caches (D3).
const PROBE_UNREADY_EVERY: Duration = Duration::from_millis(500);

/// A relay whose answer is this much overdue counts as silent.
const SILENT_AFTER: Duration = Duration::from_millis(250);

/// A relay that has failed is passed over for between once and twice this long.
const SHUNNED_FOR: Duration = Duration::from_secs(2);

/// One relay, as a cache sees it.
#[derive(Clone, Debug)]
pub(crate) struct Contact {
    pub(crate) id: RelayId,
    /// Its place in the cache's own order of preference.
    pub(crate) rank: u64,
    pub(crate) is_connected: bool,
    pub(crate) readiness: Readiness,
    /// Since when it has been able to grant.
    pub(crate) ready_since: Moment,
    pub(crate) distance: Distance,
    pub(crate) cycle: Duration,
    pub(crate) next_turn: Duration,
    pub(crate) latest: Position,
    /// When `latest` last rose.
    pub(crate) advanced_at: Moment,
    /// Whether it has failed to send the log since the cache last advanced.
    pub(crate) lacks_log: bool,
    /// It has said that it cannot, and is not asked again until then.
    pub(crate) compacted_until: Moment,
    pub(crate) shunned_until: Moment,
    /// Until then it may hold a write back for the cache's report.
    pub(crate) owed_until: Moment,
    pub(crate) reported: Position,
    pub(crate) asked_at: Moment,
    /// When it would send its next grant, if nothing took any time.
    next_grant: Option<Moment>,
    was_unwell: bool,
    probe_at: Moment,
    unanswered_since: Option<Moment>,
}

impl Contact {
    pub(crate) fn new(id: RelayId, rank: u64) -> Self {
        Self {
            id,
            rank,
            is_connected: false,
            readiness: Readiness::Starting,
            ready_since: Moment::ZERO,
            distance: Distance::default(),
            cycle: Duration::ZERO,
            next_turn: Duration::ZERO,
            latest: Position::ZERO,
            advanced_at: Moment::ZERO,
            lacks_log: false,
            compacted_until: Moment::ZERO,
            shunned_until: Moment::ZERO,
            owed_until: Moment::ZERO,
            reported: Position::ZERO,
            asked_at: Moment::ZERO,
            next_grant: None,
            was_unwell: false,
            probe_at: Moment::ZERO,
            unanswered_since: None,
        }
    }

    /// A link has opened or closed. What was asked on the last is given up on.
    pub(crate) fn set_connected(&mut self, is_connected: bool) {
        let Self { id, rank, distance, shunned_until, owed_until, .. } = *self;
        let was_unwell = self.was_unwell || !is_connected;
        *self = Self {
            is_connected,
            was_unwell,
            distance,
            shunned_until,
            owed_until,
            ..Self::new(id, rank)
        };
    }

    pub(crate) fn is_node(&self) -> bool {
        matches!(self.id, RelayId::Node(_))
    }

    /// A request is going out, which reports `applied`.
    pub(crate) fn ask(&mut self, now: Moment, want: Want, applied: Position) {
        self.reported = applied;
        if want != Want::Nothing {
            self.unanswered_since.get_or_insert(now);
            self.asked_at = now;
        }
        if want == Want::News {
            self.probe_at = now + CACHE_PROBES_EVERY;
        }
    }

    /// It has answered a request that was `sent` then.
    pub(crate) fn hear(&mut self, now: Moment, sent: Moment, grant: &Grant) {
        // A relay that has just come back may lack links, leases and ranges for a moment.
        self.was_unwell |= self.is_silent(now) || !grant.readiness.grants();
        if grant.readiness.grants() && std::mem::take(&mut self.was_unwell) {
            self.shun(now);
        }
        self.unanswered_since = None;
        if !self.readiness.grants() {
            self.ready_since = now;
        }
        self.readiness = grant.readiness;
        self.cycle = grant.cycle.min(REDIAL_AFTER);
        if std::mem::replace(&mut self.latest, grant.latest.position) < self.latest {
            self.advanced_at = now;
        }
        let every = if grant.readiness.grants() { CACHE_PROBES_EVERY } else { PROBE_UNREADY_EVERY };
        self.probe_at = now + every;
        // The two clocks may disagree about a long time.
        if grant.held < SILENT_AFTER {
            self.distance.observe(now, now.since(sent + grant.held).min(REDIAL_AFTER));
        }
    }

    /// That answer was a renewal. Returns how much later it came than the distance explains.
    pub(crate) fn renewed(&mut self, now: Moment, sent: Moment, grant: &Grant) -> Option<Duration> {
        self.next_turn = grant.next_turn.min(REDIAL_AFTER);
        // After an empty lease, the relay or the cache has some catching up to do.
        let is_empty = grant.lease.is_none_or(|lease| lease.length <= grant.held);
        let next = (!is_empty).then(|| sent + grant.held + self.next_turn);
        let expected = std::mem::replace(&mut self.next_grant, next)?;
        let distance = self.distance.get();
        Some(now.since(expected + distance + distance.min(super::home::ASK_EVERY)))
    }

    /// Its caches return to it one by one.
    pub(crate) fn shun(&mut self, now: Moment) {
        self.shunned_until = now + SHUNNED_FOR + SHUNNED_FOR * (self.rank % 1_000) as u32 / 1_000;
    }

    /// It becomes the cache's home, so the time since its last renewal says nothing.
    pub(crate) fn adopt(&mut self) {
        self.next_grant = None;
    }

    /// Bytes of the log have come from it.
    pub(crate) fn hear_bytes(&mut self) {
        self.unanswered_since = None;
    }

    /// Whether it has left a request unanswered for far longer than it should.
    pub(crate) fn is_silent(&self, now: Moment) -> bool {
        let expected = self.next_turn.max(self.cycle) + 2 * self.distance.get();
        self.unanswered_since.is_some_and(|since| now >= since + expected + SILENT_AFTER)
    }

    /// Whether it could give the cache a lease now, for all that the cache knows.
    pub(crate) fn is_well(&self, now: Moment) -> bool {
        self.is_connected && self.readiness.grants() && !self.is_silent(now)
    }

    /// It is to be asked how it is, without delay.
    pub(crate) fn probe_now(&mut self) {
        self.probe_at = Moment::ZERO;
    }

    /// H4: when to ask how it is. This never backs off, since a new cluster counts on it.
    pub(crate) fn probe_at(&self) -> Option<Moment> {
        self.is_connected.then_some(self.probe_at)
    }

    /// When to give up on the link.
    pub(crate) fn redial_at(&self) -> Option<Moment> {
        self.unanswered_since.map(|since| since + REDIAL_AFTER)
    }
}
