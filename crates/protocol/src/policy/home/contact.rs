//! What a cache knows of one relay, and what it owes that relay.
//!
//! A relay that is followed gets one request for each turn that it sends, and any other gets one question
//! a second. Neither rate rises when answers are late. Requests overlap only where distance calls for it,
//! and then at a fixed pace.

use std::time::Duration;

use super::JITTER;
use crate::policy::LONGEST_ROUND;
use crate::policy::length::{Distance, least_for_cache};
use crate::policy::tuning::{CACHE_PROBES_EVERY, REDIAL_AFTER};
use crate::{
    ASKS_WITHIN, Grant, LeaseLength, MAX_LEASE, Moment, Position, Readiness, RelayId, Want,
};

/// How long a relay has for an answer that cannot wait, besides its distance and its cycle. One whose
/// rounds are longer than this is crowded.
pub(super) const PATIENCE: Duration = Duration::from_millis(20);

/// A round trip of up to this much counts as none.
pub(super) const NEARBY: Duration = Duration::from_millis(5);

/// A cache that is further away than this asks this often, without waiting for a grant. So a check waits
/// for little more than one round trip, and a silent home is soon noticed.
const OVERLAP_EVERY: Duration = Duration::from_millis(50);

/// A request that has had no answer is repeated after this. So is the question to a relay that cannot
/// serve, since an empty node counts on hearing from caches (D3).
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(500);

/// H4: a crowded relay is asked up to this much later, and a link that has died is still replaced in time.
const MOST_POSTPONED: Duration = ASK_AGAIN_AFTER;
const _: () = assert!(
    CACHE_PROBES_EVERY.as_millis() + MOST_POSTPONED.as_millis() + REDIAL_AFTER.as_millis()
        < ASKS_WITHIN.as_millis()
);

/// A relay whose answer is this much overdue counts as silent.
const SILENT_AFTER: Duration = Duration::from_millis(250);

/// A relay's caches return to it one by one, between once and twice this long after it has come back. Each
/// time that it is late puts that off by so many times as much, up to a limit, so none returns to a relay
/// that keeps stalling.
const DISTRUSTED_FOR: Duration = Duration::from_secs(2);
const TIMES_IF_LATE: u32 = 4;
const LONGEST_DISTRUST: Duration = Duration::from_secs(60);

/// A cache's conversation with a relay from which it takes ranges and leases.
#[derive(Clone, Debug, Default)]
pub(super) struct Talk {
    followed_at: Moment,
    /// Whether a turn has yet to be answered.
    pub(super) is_owed: bool,
    /// Whether the next request cannot wait for a turn.
    is_hurried: bool,
    /// When the last such request was sent, unless it has been answered, and when another may overlap it.
    pressed: Option<(Moment, Moment)>,
    ask_again_at: Moment,
    /// When the next lease should have come.
    pub(super) due: Moment,
    /// Until then its silence is taken for a pause in the ranges that it is sending.
    pub(super) pause_ends: Moment,
    /// Whether part of a range has come, which a move would give up.
    pub(super) is_mid_range: bool,
    pub(super) has_answered: bool,
    pub(super) was_empty: bool,
    /// The floor of its first lease that was whole and not empty, unless it has ceased to grant since.
    pub(super) first_floor: Option<Position>,
}

impl Talk {
    pub(super) fn may_press(&self, now: Moment) -> bool {
        self.pressed.is_none_or(|(_, overlaps_at)| now >= overlaps_at)
    }
}

/// One relay, as a cache sees it.
#[derive(Clone, Debug)]
pub(super) struct Contact {
    pub(super) id: RelayId,
    /// Its place in the cache's own order of preference.
    pub(super) rank: u64,
    pub(super) is_connected: bool,
    pub(super) talk: Option<Talk>,
    subscription: u32,
    pub(super) readiness: Readiness,
    /// Since when it has been able to grant, and when it last said that it was ready.
    pub(super) ready_since: Moment,
    pub(super) ready_at: Moment,
    /// How many servers it has, or 0 until it has answered.
    pub(super) servers: u32,
    pub(super) distance: Distance,
    /// How long its last answer spent in queues, there and back.
    pub(super) queued: Duration,
    pub(super) cycle: Duration,
    pub(super) next_turn: Duration,
    /// Whether it has been seen to grant by its own clock, without asking the nodes each time (T7).
    pub(super) is_timed: bool,
    pub(super) latest: Position,
    /// When `latest` last rose.
    pub(super) advanced_at: Moment,
    /// Whether it has failed to send the log since the cache last advanced.
    pub(super) lacks_log: bool,
    /// It has said that it cannot, and is not asked again until then.
    pub(super) compacted_until: Moment,
    /// From then on its failures no longer count against it.
    pub(super) trusted_at: Moment,
    failed_at: Moment,
    was_unwell: bool,
    /// Until then it may hold a write back for the cache's report.
    owed_until: Moment,
    reported: Position,
    pub(super) answered_at: Moment,
    unanswered_since: Option<Moment>,
    probe_at: Moment,
    /// An idle link to a node is left alone until then.
    rests_until: Moment,
}

impl Contact {
    pub(super) fn new(id: RelayId, rank: u64) -> Self {
        Self {
            id,
            rank,
            is_connected: false,
            talk: None,
            subscription: 0,
            readiness: Readiness::Starting,
            ready_since: Moment::ZERO,
            ready_at: Moment::ZERO,
            servers: 0,
            distance: Distance::default(),
            queued: Duration::ZERO,
            cycle: Duration::ZERO,
            next_turn: Duration::ZERO,
            is_timed: false,
            latest: Position::ZERO,
            advanced_at: Moment::ZERO,
            lacks_log: false,
            compacted_until: Moment::ZERO,
            trusted_at: Moment::ZERO,
            failed_at: Moment::ZERO,
            was_unwell: false,
            owed_until: Moment::ZERO,
            reported: Position::ZERO,
            answered_at: Moment::ZERO,
            unanswered_since: None,
            probe_at: Moment::ZERO,
            rests_until: Moment::ZERO,
        }
    }

    /// A link has opened or closed. What was asked on the last is given up on.
    pub(super) fn set_connected(&mut self, is_connected: bool) {
        let Self { id, rank, subscription, servers, distance, trusted_at, owed_until, .. } = *self;
        let was_unwell = self.was_unwell || !is_connected;
        let new = Self::new(id, rank);
        *self = Self {
            is_connected,
            subscription,
            servers,
            distance,
            trusted_at,
            was_unwell,
            owed_until,
            ..new
        };
    }

    pub(super) fn is_node(&self) -> bool {
        matches!(self.id, RelayId::Node(_))
    }

    /// Asks it at once for a lease, and for the log from wherever the cache is by then.
    pub(super) fn follow(&mut self, now: Moment) {
        self.subscription += 1;
        self.rests_until = Moment::ZERO;
        let due = now + self.patience();
        self.probe_at = self.probe_at.min(self.doubt_at(due));
        self.talk = Some(Talk { followed_at: now, is_hurried: true, due, ..Talk::default() });
    }

    /// It is to stop feeding. It may have granted one more `lease`, which is yet to arrive.
    pub(super) fn stop_following(&mut self, now: Moment, lease: Duration) {
        if self.talk.take().is_some() {
            self.owed_until = self.owed_until.max(now + 2 * lease + SILENT_AFTER);
            self.probe_now();
        }
    }

    pub(super) fn subscription(&self) -> Option<u32> {
        self.talk.as_ref().map(|_| self.subscription)
    }

    pub(super) fn hurry(&mut self) {
        self.talk.iter_mut().for_each(|talk| talk.is_hurried = true);
    }

    /// Whatever it has been asked is given up on.
    pub(super) fn ask_again(&mut self, now: Moment) {
        let due = now + self.patience();
        match &mut self.talk {
            Some(talk) => *talk = Talk { is_hurried: true, pressed: None, due, ..*talk },
            None if now >= self.rests_until => self.probe_now(),
            None => {}
        }
    }

    /// A check waits for its next lease.
    pub(super) fn expect_answer(&mut self, now: Moment) {
        let due = now + self.patience();
        self.talk.iter_mut().for_each(|talk| talk.due = talk.due.min(due));
    }

    /// It is to be asked how it is, without delay.
    pub(super) fn probe_now(&mut self) {
        self.probe_at = Moment::ZERO;
        self.rests_until = Moment::ZERO;
    }

    /// The same, unless it has yet to answer the last request, or has just done so slowly. That is a sign of
    /// a crowd only as far as the `home_round` is long too. Otherwise it had stalled, and may be well by now.
    pub(super) fn probe_if_idle(&mut self, now: Moment, home_round: Duration) {
        let rest = 4 * self.queued.min(home_round);
        if self.unanswered_since.is_none() && now >= self.answered_at + rest {
            self.probe_now();
        }
    }

    /// It has kept the cache waiting.
    pub(super) fn distrust(&mut self, now: Moment) {
        self.failed_at = now;
        let from = self.trusted_at.clamp(now, now + LONGEST_DISTRUST);
        self.trusted_at = from + TIMES_IF_LATE * self.time_to_return();
    }

    fn time_to_return(&self) -> Duration {
        DISTRUSTED_FOR + DISTRUSTED_FOR * (self.rank % 1_000) as u32 / 1_000
    }

    /// The next request that it is to be sent now, which reports `applied`. Each of its leases may take a
    /// `detour` to the nodes.
    pub(super) fn next_want(
        &mut self,
        now: Moment,
        applied: Position,
        fixed: Option<LeaseLength>,
        detour: Duration,
    ) -> Option<Want> {
        let want = if let Some(at_once) = self.take_renewal(now, fixed, detour) {
            let least = least_for_cache(self.distance.get());
            Want::Lease { length: fixed.map_or(least, LeaseLength::get), least, at_once }
        } else if self.probe_at()? <= now {
            // H4: a relay that cannot grant may leave any other request unanswered.
            self.probe_at = now + CACHE_PROBES_EVERY;
            Want::News
        } else if now < self.owed_until && self.reported < applied {
            Want::Nothing
        } else {
            return None;
        };
        self.reported = applied;
        if want != Want::Nothing {
            self.unanswered_since.get_or_insert(now);
        }
        Some(want)
    }

    /// If a request for a lease is due, says whether it cannot wait.
    fn take_renewal(
        &mut self,
        now: Moment,
        fixed: Option<LeaseLength>,
        detour: Duration,
    ) -> Option<bool> {
        let is_repeated = self.ask_again_at().is_some_and(|at| at <= now);
        let is_streaming = self.is_streaming();
        let distance = self.distance.get();
        let talk = self.talk.as_mut()?;
        let at_once = talk.is_hurried && talk.may_press(now) || is_streaming && is_repeated;
        if !(std::mem::take(&mut talk.is_owed) || at_once || is_repeated) {
            return None;
        }
        if at_once {
            let trip = distance + detour;
            talk.is_hurried = false;
            talk.pressed =
                Some((now, now + if trip > NEARBY { trip / 4 } else { ASK_AGAIN_AFTER }));
        }
        if at_once || !is_streaming {
            // A lease that an operator has made too short for the detour is like a distant cache's.
            let is_short = fixed.is_some_and(|it| it.get() < 3 * detour) && detour > OVERLAP_EVERY;
            let overlaps = is_streaming || is_short || distance > OVERLAP_EVERY;
            // More than one request in a round would bring no more turns.
            let round =
                if is_streaming { Duration::ZERO } else { self.cycle.saturating_sub(detour) };
            talk.ask_again_at =
                now + if overlaps { OVERLAP_EVERY.max(round) } else { ASK_AGAIN_AFTER };
        }
        Some(at_once)
    }

    /// Whether each lease takes it a longer trip to the nodes than any round. If it lost them, nobody could
    /// know before that trip had passed, and a node's answer would take another. So it is asked for a
    /// stream of leases, in which a gap soon shows.
    fn is_streaming(&self) -> bool {
        self.cycle > LONGEST_ROUND
    }

    /// It has answered a request that was `sent` then. Returns the length of the lease, if any.
    pub(super) fn hear(&mut self, now: Moment, sent: Moment, grant: &Grant) -> Duration {
        self.time(now, sent, grant);
        let is_new_failure = self.unanswered_since.is_some() && self.failed_at < self.answered_at;
        // A relay that has just come back may lack links, leases and ranges for a moment.
        self.was_unwell |= grant.readiness != Readiness::Ready;
        if grant.readiness == Readiness::Ready && std::mem::take(&mut self.was_unwell) {
            self.trusted_at = self.trusted_at.max(now + self.time_to_return());
        } else if self.talk.is_none() && self.queued > PATIENCE.max(self.cycle) && is_new_failure {
            self.distrust(now);
        }
        self.unanswered_since = None;
        self.answered_at = now;
        self.servers = grant.servers;
        self.cycle = grant.cycle.min(REDIAL_AFTER);
        if std::mem::replace(&mut self.latest, grant.latest.position) < self.latest {
            self.advanced_at = now;
        }
        // A question costs a crowded relay as much as a turn.
        let rarer = (4 * self.cycle.max(self.queued)).min(MOST_POSTPONED);
        let every =
            if grant.readiness.grants() { CACHE_PROBES_EVERY + rarer } else { ASK_AGAIN_AFTER };
        self.probe_at = now + every;
        if grant.readiness == Readiness::Ready {
            self.ready_at = now;
        }
        let was = std::mem::replace(&mut self.readiness, grant.readiness);
        if !was.grants() {
            self.ready_since = now;
        }
        if !was.grants_anything() && grant.readiness.grants_anything() {
            // It may have dropped the last request.
            let due = now + self.patience();
            if let Some(talk) = &mut self.talk {
                *talk = Talk { is_hurried: true, pressed: None, due, first_floor: None, ..*talk };
            }
        }
        self.hear_lease(now, sent, grant).unwrap_or_default()
    }

    fn time(&mut self, now: Moment, sent: Moment, grant: &Grant) {
        let round_trip = now.since(sent).saturating_sub(grant.held).min(REDIAL_AFTER);
        // Two clocks that differ in rate would make some of the time held look like a queue.
        self.queued = round_trip.saturating_sub(self.distance.get() + grant.held / 4);
        // A queue that never empties looks like distance, for which a cache would ask more often.
        let is_crowded = grant.cycle > OVERLAP_EVERY
            && (self.is_node() || self.is_timed)
            && !self.distance.get().is_zero();
        // Of a long time, they would make enough look like distance for the cache to move.
        if is_crowded {
            self.distance.observe(now, round_trip.min(self.distance.get()));
        } else if grant.held < OVERLAP_EVERY {
            self.distance.observe(now, round_trip);
        } else if grant.held < SILENT_AFTER {
            self.distance.observe(now, round_trip.min(self.distance.get() + self.queued));
        }
        self.queued = self.queued.min(round_trip.saturating_sub(self.distance.get()));
    }

    fn hear_lease(&mut self, now: Moment, sent: Moment, grant: &Grant) -> Option<Duration> {
        let lease = grant.lease.or(grant.partial)?;
        let length = lease.length.min(MAX_LEASE);
        // The cache's clock may run a tenth faster than the one by which the relay waits.
        self.owed_until = self.owed_until.max(now + length + length / 4);
        self.next_turn = grant.next_turn.min(REDIAL_AFTER);
        self.is_timed |= !grant.added.is_zero();
        let is_streaming = self.is_streaming();
        let next = match is_streaming {
            true => OVERLAP_EVERY + self.cycle / 8,
            false => self.next_turn * 9 / 8 + self.distance.get().min(OVERLAP_EVERY),
        };
        let due = now + next + JITTER;
        if self.talk.is_some() {
            self.probe_at = self.probe_at.min(self.doubt_at(due));
        }
        let talk = self.talk.as_mut()?;
        // T7: it counts a long lease from its request, and the relay then adds next to nothing.
        let length = length.saturating_sub(if self.is_timed { grant.added } else { grant.held });
        talk.pressed.take_if(|(pressed_at, _)| *pressed_at <= sent);
        talk.is_owed |= !is_streaming;
        talk.due = due;
        talk.has_answered = true;
        talk.was_empty = length.is_zero();
        if !talk.was_empty {
            talk.first_floor = grant.lease.and(talk.first_floor.or(Some(lease.floor.position)));
        }
        Some(length)
    }

    /// Bytes of the log have come from it. If more are to follow, they may `pause` for so long, and the
    /// grants are taken to be stuck behind them.
    pub(super) fn hear_bytes(&mut self, now: Moment, upto: Option<Position>, pause: Duration) {
        let Some(talk) = &mut self.talk else { return };
        talk.is_mid_range = upto.is_none();
        if upto.is_none_or(|upto| upto < self.latest) {
            talk.pause_ends = now + pause + self.distance.get();
            self.unanswered_since = None;
        } else if now < talk.pause_ends {
            talk.pause_ends = now + JITTER;
        }
    }

    /// A range was lost, unless it was sent for an earlier subscription.
    pub(super) fn note_gap(&mut self, now: Moment) {
        let in_flight = 2 * self.distance.get() + PATIENCE;
        if self.talk.as_ref().is_some_and(|talk| now >= talk.followed_at + in_flight) {
            self.follow(now);
        }
    }

    pub(super) fn note_compacted(&mut self, now: Moment) {
        self.lacks_log = true;
        self.compacted_until = now + REDIAL_AFTER;
    }

    /// The cache has advanced, and so may now be given a lease that is not empty.
    pub(super) fn note_published(&mut self) {
        self.lacks_log = false;
        self.compacted_until = Moment::ZERO;
        if let Some(talk) = &mut self.talk {
            talk.is_owed = true;
            talk.is_hurried |= talk.was_empty;
        }
    }

    /// When its next lease, or else its answer to a question, should have come.
    pub(super) fn late_at(&self) -> Option<Moment> {
        match self.talk.as_ref().filter(|_| self.readiness.grants_anything()) {
            Some(talk) => Some(talk.due.max(talk.pause_ends)),
            None => Some(self.unanswered_since? + self.distance.get() * 5 / 4 + JITTER),
        }
    }

    pub(super) fn is_late(&self, now: Moment) -> bool {
        self.late_at().is_some_and(|at| at <= now)
    }

    /// When its last answer shows it to be much quicker than a home that has been silent since it was asked.
    pub(super) fn proven_at(&self) -> Moment {
        self.answered_at + (2 * self.queued.saturating_sub(JITTER)).min(SILENT_AFTER)
    }

    /// Whether it has left a request unanswered for far longer than it should.
    pub(super) fn is_silent(&self, now: Moment) -> bool {
        let limit =
            self.next_turn.max(self.cycle) + self.cycle + SILENT_AFTER + 2 * self.distance.get();
        self.unanswered_since.is_some_and(|since| now >= since + limit)
            && self.talk.as_ref().is_none_or(|talk| now >= talk.pause_ends)
    }

    pub(super) fn answers(&self, now: Moment) -> bool {
        self.answered_at != Moment::ZERO && !self.is_silent(now)
    }

    /// It is asked how it is only at the end of this `rest`, unless something calls for an answer sooner.
    pub(super) fn rest(&mut self, rest: Duration) {
        let is_idle =
            self.talk.is_none() && self.unanswered_since.is_none() && self.probe_at > Moment::ZERO;
        self.rests_until = if is_idle { self.answered_at + rest } else { Moment::ZERO };
    }

    /// Whether it could give the cache a lease now, for all that the cache knows.
    pub(super) fn is_well(&self, now: Moment) -> bool {
        self.is_connected && self.readiness.grants() && !self.is_silent(now)
    }

    /// When to give up on the link.
    pub(super) fn redial_at(&self) -> Option<Moment> {
        self.unanswered_since.map(|since| since + REDIAL_AFTER)
    }

    /// When something is to be sent or dialed without its having spoken.
    pub(super) fn timers(&self) -> [Option<Moment>; 4] {
        let pressed = self.talk.as_ref().filter(|it| it.is_hurried).and_then(|it| it.pressed);
        [self.probe_at(), self.redial_at(), self.ask_again_at(), pressed.map(|(_, at)| at)]
    }

    /// H4: when to ask how it is. This hardly backs off, since a new cluster counts on it. Only a node
    /// rests that the site's relays ask in the cache's place.
    fn probe_at(&self) -> Option<Moment> {
        self.is_connected.then_some(self.probe_at.max(self.rests_until))
    }

    fn ask_again_at(&self) -> Option<Moment> {
        let talk = self.talk.as_ref().filter(|_| self.readiness.grants_anything());
        talk.map(|talk| talk.ask_again_at)
    }

    /// A site's relay that trusts no clock leaves requests unanswered while it waits for the nodes, as a
    /// dead one does. So if a lease is `due` and does not come, it is asked before it is called silent.
    fn doubt_at(&self, due: Moment) -> Moment {
        let says_so = self.is_node() || self.is_timed;
        due + if says_so { CACHE_PROBES_EVERY } else { self.cycle + SILENT_AFTER / 2 }
    }

    fn patience(&self) -> Duration {
        PATIENCE + self.distance.get() * 5 / 4 + 2 * self.cycle
    }
}
