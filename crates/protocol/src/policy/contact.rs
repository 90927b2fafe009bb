//! What a cache knows of one relay: whether it answers, how soon, and what it is owed.

use std::time::Duration;

use super::length::Distance;
use super::pacer::LONGEST_ROUND;
use super::tuning::{CACHE_PROBES_EVERY, REDIAL_AFTER};
use crate::{Grant, Moment, Position, Readiness, RelayId, Want};

/// A cache that has no lease, or is further away than this, asks this often without waiting for a grant.
/// So a check waits for little more than one round trip, and a silent home is soon noticed.
pub(super) const ASK_EVERY: Duration = Duration::from_millis(50);

/// Without a lease it leaves a relay this many of its cycles to answer, up to a limit. If the relay is
/// overloaded, asking again only adds to the queue that the answer is in.
const CYCLES_TO_ANSWER: u32 = 3;
const RAREST_ASKING: Duration = Duration::from_millis(500);

/// It waits at most this many times the queueing. A far relay that trusts no clock has a long cycle and
/// no queue, and needs requests that overlap.
const TIMES_QUEUED: u32 = 8;

/// A relay that cannot serve is asked this often. An empty node counts on hearing from caches (D3).
const PROBE_UNREADY_EVERY: Duration = Duration::from_millis(500);

/// A site's relay that trusts no clock takes a round trip to the nodes over each lease. If that is longer
/// than any round, a cache that follows it asks this often how it is, which it answers at once.
const WATCH_EVERY: Duration = Duration::from_millis(50);

/// A relay whose answer is this much overdue counts as silent.
const SILENT_AFTER: Duration = Duration::from_millis(250);

/// So does one that has not answered this long after it was given up on, besides some of its cycles. A
/// server whose whole site has frozen must be with the nodes before its checks have waited long.
const SILENT_AFTER_FAILING: Duration = Duration::from_millis(70);
const CYCLES_AFTER_FAILING: u32 = 6;

/// A relay that has failed is passed over for between once and twice this long.
const SHUNNED_FOR: Duration = Duration::from_secs(2);

/// A cache's conversation with a relay from which it takes ranges and leases.
#[derive(Clone, Debug)]
pub(crate) struct Talk {
    /// The request that the relay is owed, and whether it cannot wait.
    pub(crate) owed: Option<bool>,
    pub(crate) followed_at: Moment,
    pub(crate) was_empty: bool,
    pub(crate) asked_round: u64,
}

/// One relay, as a cache sees it.
#[derive(Clone, Debug)]
pub(crate) struct Contact {
    pub(crate) id: RelayId,
    /// Its place in the cache's own order of preference.
    pub(crate) rank: u64,
    pub(crate) is_connected: bool,
    pub(crate) talk: Option<Talk>,
    subscription: u32,
    pub(crate) readiness: Readiness,
    /// Since when it has been able to grant.
    pub(crate) ready_since: Moment,
    /// How many servers it has, or 0 until it has answered.
    pub(crate) servers: u32,
    pub(crate) distance: Distance,
    /// How long its last answer spent in queues, there and back.
    pub(crate) queued: Duration,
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
    /// Until then its silence is taken for a pause in the range that it is sending.
    pub(crate) may_pause_until: Moment,
    /// When the cache gave up waiting for its grant, unless it has answered since.
    pub(crate) given_up_at: Option<Moment>,
    /// Until then it may hold a write back for the cache's report.
    pub(crate) owed_until: Moment,
    pub(crate) reported: Position,
    pub(crate) asked_at: Moment,
    /// When it would send its next grant, if nothing took any time.
    next_grant: Option<Moment>,
    /// When it was first given up on in a calm fleet, unless it has been heard since.
    failed_at: Option<Moment>,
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
            talk: None,
            subscription: 0,
            readiness: Readiness::Starting,
            ready_since: Moment::ZERO,
            servers: 0,
            distance: Distance::default(),
            queued: Duration::ZERO,
            cycle: Duration::ZERO,
            next_turn: Duration::ZERO,
            latest: Position::ZERO,
            advanced_at: Moment::ZERO,
            lacks_log: false,
            compacted_until: Moment::ZERO,
            shunned_until: Moment::ZERO,
            may_pause_until: Moment::ZERO,
            given_up_at: None,
            owed_until: Moment::ZERO,
            reported: Position::ZERO,
            asked_at: Moment::ZERO,
            next_grant: None,
            failed_at: None,
            was_unwell: false,
            probe_at: Moment::ZERO,
            unanswered_since: None,
        }
    }

    /// A link has opened or closed. What was asked on the last is given up on.
    pub(crate) fn set_connected(&mut self, is_connected: bool) {
        let Self { id, rank, subscription, distance, shunned_until, owed_until, .. } = *self;
        let was_unwell = self.was_unwell || !is_connected;
        *self = Self {
            is_connected,
            subscription,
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

    /// Asks it at once for a lease, and for the log from wherever the cache is by then.
    pub(crate) fn follow(&mut self, now: Moment) {
        self.subscription += 1;
        // The time since its last renewal says nothing.
        self.next_grant = None;
        self.talk =
            Some(Talk { owed: Some(true), followed_at: now, was_empty: false, asked_round: 0 });
    }

    /// It is to stop feeding. It may have granted leases that are yet to arrive, and last `until` then.
    pub(crate) fn stop_following(&mut self, until: Moment) {
        if self.talk.take().is_some() {
            self.owed_until = self.owed_until.max(until);
            self.probe_now();
        }
    }

    pub(crate) fn subscription(&self) -> Option<u32> {
        self.talk.as_ref().map(|_| self.subscription)
    }

    /// When to ask for a lease without having had a grant, if the cache's lasts until `deadline`.
    pub(crate) fn ask_again_at(&self, deadline: Moment) -> Option<Moment> {
        let after = |cycles: u32| {
            self.asked_at
                + (cycles * self.cycle)
                    .min(TIMES_QUEUED * self.queued)
                    .clamp(ASK_EVERY, RAREST_ASKING)
        };
        let is_far = self.distance.get() > ASK_EVERY;
        (self.talk.is_some() && self.readiness.grants_anything())
            .then(|| if is_far { after(1) } else { after(CYCLES_TO_ANSWER).max(deadline) })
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
        self.failed_at = None;
        if !self.readiness.grants() {
            self.ready_since = now;
        }
        self.readiness = grant.readiness;
        self.servers = grant.servers;
        self.cycle = grant.cycle.min(REDIAL_AFTER);
        if std::mem::replace(&mut self.latest, grant.latest.position) < self.latest {
            self.advanced_at = now;
        }
        let every = if grant.readiness.grants() { CACHE_PROBES_EVERY } else { PROBE_UNREADY_EVERY };
        self.probe_at = now + if self.is_watched() { WATCH_EVERY } else { every };
        let round_trip = now.since(sent).saturating_sub(grant.held).min(REDIAL_AFTER);
        // Two clocks that differ in rate would make some of the time held look like a queue.
        self.queued = round_trip.saturating_sub(self.distance.get() + grant.held / 4);
        // Of a long time, they would make enough look like distance for the cache to move.
        if grant.held < ASK_EVERY {
            self.distance.observe(now, round_trip);
        } else if grant.held < SILENT_AFTER {
            self.distance.observe(now, round_trip.min(self.distance.get() + self.queued));
        }
    }

    /// That answer was a renewal. Returns how much later it came than the distance explains.
    pub(crate) fn renewed(&mut self, now: Moment, sent: Moment, grant: &Grant) -> Option<Duration> {
        self.next_turn = grant.next_turn.min(REDIAL_AFTER);
        // After an empty lease, the relay or the cache has some catching up to do.
        let is_empty = grant.lease.or(grant.partial).is_none_or(|lease| lease.length <= grant.held);
        let next = (!is_empty).then(|| sent + grant.held + self.next_turn);
        let expected = std::mem::replace(&mut self.next_grant, next)?;
        let distance = self.distance.get();
        Some(now.since(expected + distance + distance.min(ASK_EVERY)))
    }

    /// Its caches return to it one by one.
    pub(crate) fn shun(&mut self, now: Moment) {
        self.shunned_until = now + SHUNNED_FOR + SHUNNED_FOR * (self.rank % 1_000) as u32 / 1_000;
    }

    /// Bytes of the log have come from it.
    pub(crate) fn hear_bytes(&mut self) {
        self.unanswered_since = None;
        self.failed_at = None;
    }

    /// Its grant is overdue. Unless the fleet `is_busy`, it has little time left to show that it lives.
    pub(crate) fn give_up(&mut self, now: Moment, is_busy: bool) {
        self.given_up_at = Some(now);
        self.failed_at = self.failed_at.or((!is_busy).then_some(now));
    }

    /// When it will have left a request unanswered for far longer than it should.
    pub(crate) fn silent_at(&self) -> Option<Moment> {
        let unanswered = self.unanswered_since? + self.next_turn.max(self.cycle) + SILENT_AFTER;
        let last_chance = SILENT_AFTER_FAILING + CYCLES_AFTER_FAILING * self.cycle.max(self.queued);
        let at = self.failed_at.map_or(unanswered, |at| unanswered.min(at + last_chance));
        Some((at + 2 * self.distance.get()).max(self.may_pause_until))
    }

    /// For how long it has left a request unanswered.
    pub(crate) fn unanswered_for(&self, now: Moment) -> Duration {
        self.unanswered_since.map_or(Duration::ZERO, |since| now.since(since))
    }

    fn is_watched(&self) -> bool {
        !self.is_node()
            && self.talk.is_some()
            && self.readiness.grants()
            && self.cycle > LONGEST_ROUND
    }

    /// When a relay that is [watched](WATCH_EVERY) should have answered.
    pub(crate) fn news_due_at(&self) -> Option<Moment> {
        let asked = self.unanswered_since.filter(|_| self.is_watched())?;
        Some(asked + WATCH_EVERY + self.distance.get() + self.queued)
    }

    pub(crate) fn is_silent(&self, now: Moment) -> bool {
        self.silent_at().is_some_and(|at| at <= now)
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
