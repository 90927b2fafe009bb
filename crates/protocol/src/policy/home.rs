//! P4: which relay is a cache's home, and when it asks that for what.
//!
//! The home sends the cache its ranges and its leases, and the cache answers each turn with one request.
//! It keeps a link to every other relay, and asks each once a second how it is. If the home's next grant
//! is overdue, the cache moves to the best of those, which answers at once. It returns to its first choice
//! some seconds after that answers again. A move gives nothing up, since the old home stays a
//! [spare](spares) until the new one has served. A site's cache also has a [lifeline] to some nodes.

mod choice;
mod lifeline;
mod missing_log;
mod refuge;
mod spares;

use std::time::Duration;

use self::lifeline::Lifeline;
use super::contact::{ASK_EVERY, Contact};
use super::length::{Lateness, asked_by_cache, least_for_cache};
use super::rank;
use super::tuning::REDIAL_AFTER;
use crate::cache::{Motive, Move};
use crate::{
    Backoff, GRACE_PERIOD, Grant, Incarnation, LeaseLength, Moment, NodeAddress, NodeName,
    Position, Readiness, RelayId, Want,
};

/// A grant may be this late before the cache thinks of moving.
const JITTER: Duration = Duration::from_millis(2);

/// A cache that runs this much later than it meant to first reads what has come meanwhile.
const OWN_STALL: Duration = Duration::from_millis(20);

/// It moves at the latest when this much of its lease is left besides a round trip, or an eighth if that is more.
const LAST_MOMENT: Duration = Duration::from_millis(3);

/// How long a relay has for an answer that cannot wait. In an overloaded fleet, moves only add work.
const PATIENCE: Backoff = Backoff::new(Duration::from_millis(20), Duration::from_millis(250));

/// A home that answers within the grace period of being given up on was only busy. For this long after
/// such a false alarm, a grant may be so many of the home's cycles late, or times the latest queueing.
const FALSE_ALARM_LASTS: Duration = Duration::from_secs(10);
const CYCLES_WHEN_BUSY: u32 = 6;

/// How long a home may send nothing of the log that it has. Each move starts a long range again.
const FEED_PATIENCE: Backoff = Backoff::new(Duration::from_millis(500), Duration::from_secs(4));

/// It has only this long, once the lease is running out for lack of that log.
const STARVING_PATIENCE: Backoff = Backoff::new(Duration::from_millis(100), REDIAL_AFTER);

/// While bytes come this often, the grants are taken to be stuck behind them.
const FLOWING: Duration = Duration::from_millis(250);

/// A cache that needs another registrar takes its home, once it has been there for this long.
const REGISTERS_AFTER: Duration = Duration::from_secs(1);

/// How often the cache looks for a better home.
const REVIEW_EVERY: Duration = Duration::from_millis(100);

/// What the policy may know of the rest of its cache.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Situation {
    pub(crate) deadline: Moment,
    pub(crate) applied: Position,
    /// How far the ranges go that have arrived.
    pub(crate) received: Position,
    /// The round that a check waits for, if any does.
    pub(crate) awaited: Option<u64>,
}

/// A step that the policy calls for.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Call {
    Ask {
        relay: RelayId,
        want: Want,
        /// The number of the subscription, if the relay is the home or a spare.
        follow: Option<u32>,
        is_registered: bool,
        is_spare: bool,
    },
    Moved(Move),
    Redial(RelayId),
}

/// What the cache expects of its present home.
#[derive(Clone, Debug)]
struct Stay {
    contact: usize,
    since: Moment,
    /// The floor of its first lease that was whole and not empty, unless it has ceased to grant since.
    first_floor: Option<Position>,
    grant_due: Moment,
    /// When it last sent some of the log, or had no more of it, or the cache got to `applied`.
    fed_at: Moment,
    applied: Position,
    /// Until then a transfer excuses late grants.
    flowing_until: Moment,
    /// Whether part of a range has come, which a move would give up.
    is_mid_range: bool,
    /// The oldest round that it was asked to confirm and has not, and since when it has sent no lease.
    confirming: Option<(u64, Moment)>,
}

/// One incarnation's relays.
#[derive(Clone, Debug)]
pub(crate) struct Homes {
    chooser: Incarnation,
    fixed: Option<LeaseLength>,
    has_site: bool,
    contacts: Vec<Contact>,
    stay: Option<Stay>,
    /// The contact that [counts](crate::Headcount) the cache.
    registrar: Option<usize>,
    /// The last home that served the cache, and why and when it was left, until another has.
    left: Option<(RelayId, Motive, Moment)>,
    /// The home before this one, which may never have served.
    last_tried: Option<RelayId>,
    lateness: Lateness,
    /// The length of the last lease that was not empty.
    lease: Duration,
    /// Moves since the last lease, and since the last range.
    moves: u32,
    stalls: u32,
    /// How many homes it has left in the middle of a range, since the last range.
    restarts: u32,
    /// Until then a late grant is put down to overload.
    busy_until: Moment,
    review_at: Moment,
    /// When the site last had a home and a standby, and when it last had not.
    site_well_at: Moment,
    site_ill_at: Option<Moment>,
    /// When a node last served it that had been its home for some time.
    sheltered_at: Option<Moment>,
    lifeline: Lifeline,
    /// The latest deadline that it has had, or else its start.
    served_until: Moment,
    next_tick: Moment,
    /// What that was after the last tick.
    planned_tick: Moment,
    /// Whether the last tick ended a stall of the cache's own, and so gave up on nobody.
    is_listening: bool,
}

impl Homes {
    pub(crate) fn new(
        now: Moment,
        chooser: Incarnation,
        fixed: Option<LeaseLength>,
        has_site: bool,
    ) -> Self {
        Self {
            chooser,
            fixed,
            has_site,
            contacts: Vec::new(),
            stay: None,
            registrar: None,
            left: None,
            last_tried: None,
            lateness: Lateness::default(),
            lease: Duration::ZERO,
            moves: 0,
            stalls: 0,
            restarts: 0,
            busy_until: Moment::ZERO,
            review_at: now,
            site_well_at: now,
            site_ill_at: None,
            sheltered_at: None,
            lifeline: Lifeline::new(now),
            served_until: now,
            next_tick: now,
            planned_tick: now,
            is_listening: false,
        }
    }

    pub(crate) fn home(&self) -> Option<&Contact> {
        self.stay.as_ref().map(|stay| &self.contacts[stay.contact])
    }

    pub(crate) fn connected(&self) -> impl Iterator<Item = RelayId> {
        self.contacts.iter().filter(|it| it.is_connected).map(|it| it.id)
    }

    pub(crate) fn lease(&self) -> Duration {
        self.lease
    }

    pub(crate) fn next_tick(&self) -> Moment {
        self.next_tick
    }

    pub(crate) fn wants_nodes(&self) -> bool {
        !self.has_site || self.site_ill_at.is_some()
    }

    pub(crate) fn lifelines(&self) -> impl Iterator<Item = NodeName> {
        self.lifeline.nodes.keys().copied()
    }

    /// A dial or a link to `relay` has failed.
    pub(crate) fn note_absent(&mut self, now: Moment, relay: RelayId) {
        self.lifeline.give_up(now, relay);
    }

    pub(crate) fn follows_a_node(&self) -> bool {
        self.contacts.iter().any(|it| it.is_node() && it.talk.is_some())
    }

    pub(crate) fn uses_nodes(&self) -> bool {
        !self.has_site || self.home().is_some_and(Contact::is_node)
    }

    /// Whether the home has said that the cache, or the home itself, is behind.
    pub(crate) fn is_behind(&self) -> bool {
        self.home().is_some_and(|home| {
            home.talk.as_ref().is_some_and(|talk| talk.was_empty)
                || home.readiness == Readiness::CatchingUp
        })
    }

    /// Whether a round that began now could be put to the home at once.
    pub(crate) fn can_confirm(&self, now: Moment) -> bool {
        let Some((stay, home)) = self.stay.as_ref().zip(self.home()) else { return false };
        let spacing = ((home.distance.get() + home.cycle) / 4).max(2 * JITTER);
        stay.confirming.is_none() || now >= home.asked_at + spacing
    }

    pub(crate) fn set_connected(&mut self, now: Moment, relay: RelayId, is_connected: bool) {
        let index = self.index_of(relay);
        if !is_connected {
            self.note_absent(now, relay);
        }
        self.contacts[index].set_connected(is_connected);
        if self.stay.as_ref().is_some_and(|stay| stay.contact == index) {
            self.end_stay(now, Motive::Closed);
        }
        self.registrar.take_if(|registrar| *registrar == index);
        self.review_at = Moment::ZERO;
        self.next_tick = Moment::ZERO;
    }

    /// `relay` has answered a request that was `sent` then.
    pub(crate) fn hear(&mut self, now: Moment, relay: RelayId, sent: Moment, grant: &Grant) {
        let index = self.index_of(relay);
        let contact = &mut self.contacts[index];
        if contact.readiness != grant.readiness {
            self.review_at = Moment::ZERO;
        }
        contact.hear(now, sent, grant);
        if contact.given_up_at.take().is_some_and(|at| now < at + GRACE_PERIOD) {
            self.busy_until = now + FALSE_ALARM_LASTS;
        }
        let Some(lease) = grant.lease.or(grant.partial) else { return };
        let lease = crate::Lease { length: lease.length.min(crate::MAX_LEASE), ..lease };
        // The cache's clock may run a tenth faster than the one by which the relay waits.
        contact.owed_until = contact.owed_until.max(now + lease.length + lease.length / 4);
        // Only the answer to a request for a lease announces the next turn.
        let is_renewal = !grant.next_turn.is_zero();
        if is_renewal && let Some(late_by) = contact.renewed(now, sent, grant) {
            self.lateness.observe(now, late_by, contact.distance.get());
        }
        let next_turn = contact.next_turn.max(contact.cycle) * 9 / 8 + contact.distance.get();
        self.lifeline.note_service(now, contact, next_turn);
        let Some(talk) = &mut contact.talk else { return };
        let length = lease.length.saturating_sub(grant.held);
        if is_renewal {
            talk.was_empty = length.is_zero();
            talk.owed.get_or_insert(false);
        }
        let Some(stay) = self.stay.as_mut().filter(|stay| stay.contact == index) else { return };
        self.moves = 0;
        let is_asked_since = talk.asked_round > grant.id.round.number;
        stay.confirming = stay.confirming.filter(|_| is_asked_since).map(|(round, _)| (round, now));
        if is_renewal {
            if !length.is_zero() {
                self.lease = length;
                stay.first_floor = grant.lease.and(stay.first_floor.or(Some(lease.floor.position)));
            }
            let next_request = contact.distance.get().min(ASK_EVERY);
            stay.grant_due = now + contact.next_turn * 9 / 8 + next_request + JITTER;
        }
    }

    /// Bytes of the log have come from `relay`. Unless they end a range at some position, more will.
    pub(crate) fn hear_bytes(&mut self, now: Moment, relay: RelayId, upto: Option<Position>) {
        let index = self.index_of(relay);
        let contact = &mut self.contacts[index];
        let is_flowing = upto.is_none_or(|upto| upto < contact.latest);
        if is_flowing {
            contact.hear_bytes();
            self.lifeline.note_service(now, contact, FLOWING);
        }
        if let Some(stay) = self.stay.as_mut().filter(|stay| stay.contact == index) {
            stay.fed_at = now;
            stay.is_mid_range = upto.is_none();
            // A range that has paused at other homes too pauses on the cache's own line.
            if let Some(restarts) = self.restarts.checked_sub(1).filter(|_| stay.is_mid_range) {
                contact.may_pause_until = now + FEED_PATIENCE.delay(restarts);
            }
            let pause = if is_flowing { FLOWING + contact.distance.get() } else { Duration::ZERO };
            if is_flowing || now < stay.flowing_until {
                stay.flowing_until = now + pause.max(JITTER);
            }
        }
    }

    /// A range from `relay` does not continue the log, so one was lost.
    pub(crate) fn note_gap(&mut self, now: Moment, relay: RelayId) {
        let index = self.index_of(relay);
        let contact = &mut self.contacts[index];
        let in_flight = 2 * contact.distance.get() + PATIENCE.delay(0);
        if contact.talk.as_ref().is_some_and(|talk| now >= talk.followed_at + in_flight) {
            contact.follow(now);
        }
    }

    /// The home is to be asked for a lease that cannot wait.
    pub(crate) fn hurry(&mut self) {
        let talk = self.stay.as_ref().and_then(|stay| self.contacts[stay.contact].talk.as_mut());
        talk.into_iter().for_each(|talk| talk.owed = Some(true));
    }

    /// H7: every relay is to be asked how it is.
    pub(crate) fn ask_everybody(&mut self) {
        self.contacts.iter_mut().for_each(Contact::probe_now);
        self.next_tick = Moment::ZERO;
    }

    /// Workers can see more of the log.
    pub(crate) fn note_published(&mut self) {
        self.stalls = 0;
        self.restarts = 0;
        for contact in &mut self.contacts {
            contact.may_pause_until = Moment::ZERO;
            contact.lacks_log = false;
            contact.compacted_until = Moment::ZERO;
            if let Some(talk) = &mut contact.talk {
                talk.owed = Some(talk.was_empty || talk.owed == Some(true));
            }
        }
    }

    /// Does all that is due. `nodes` are those that the cache's log names.
    pub(crate) fn tick(
        &mut self,
        now: Moment,
        cache: Situation,
        nodes: &[NodeAddress],
        mut call: impl FnMut(Call),
    ) {
        self.served_until = self.served_until.max(cache.deadline);
        self.lifeline.excuse_stall(now, self.planned_tick);
        let has_stalled = now >= self.planned_tick + OWN_STALL && self.stay.is_some();
        self.is_listening = has_stalled && !self.is_listening;
        for index in 0..self.contacts.len() {
            if self.contacts[index].redial_at().is_some_and(|at| at <= now) {
                let relay = self.contacts[index].id;
                if self.contacts[index].is_node() && !self.wants_nodes() {
                    self.note_absent(now, relay);
                } else {
                    call(Call::Redial(relay));
                    self.set_connected(now, relay, false);
                }
            }
        }
        if !self.is_listening {
            self.heed_mute_home(now);
            self.reconsider(now, cache, nodes);
        }
        self.register(now);
        self.finish_move(now, cache, &mut call);
        for index in 0..self.contacts.len() {
            self.ask(now, index, cache, &mut call);
        }
        let of = |it: &Contact| [it.probe_at(), it.redial_at(), it.ask_again_at(cache.deadline)];
        let timers = self.contacts.iter().flat_map(of);
        let own = [
            self.give_up_at(now, cache),
            self.stall_at(cache),
            self.home_mute_at(),
            self.left.and(Some(self.review_at)),
            self.is_listening.then(|| now + JITTER),
            self.has_site.then_some(self.lifeline.site_overdue_at),
        ];
        let timers = timers.chain(own).flatten().filter(|&at| at > now);
        // A review can wait for the next turn, and so costs a crowded machine no wake-up.
        let review_in = self.home().map_or(REVIEW_EVERY, |it| REVIEW_EVERY.max(4 * it.cycle));
        self.next_tick = timers.fold(self.review_at.max(now + review_in), Moment::min);
        self.planned_tick = self.next_tick;
    }

    fn reconsider(&mut self, now: Moment, cache: Situation, nodes: &[NodeAddress]) {
        if let Some(stay) = &mut self.stay
            && (std::mem::replace(&mut stay.applied, cache.applied) < cache.applied
                || self.contacts[stay.contact].latest <= cache.received)
        {
            stay.fed_at = now;
        }
        let is_overdue = self.give_up_at(now, cache).is_some_and(|at| at <= now);
        let has_stalled = self.stall_at(cache).is_some_and(|at| at <= now);
        if let Some(&Stay { contact, .. }) =
            self.stay.as_ref().filter(|_| is_overdue || has_stalled)
        {
            self.contacts[contact].shun(now);
            self.contacts[contact].given_up_at = None;
            if is_overdue {
                self.contacts[contact].give_up(now, now < self.busy_until);
                self.ask_if_it_lives(contact);
            }
            self.contacts[contact].lacks_log |= has_stalled;
            self.moves += u32::from(is_overdue);
            self.stalls += u32::from(has_stalled);
        } else if now < self.review_at && !self.has_site_changed(now) {
            return;
        }
        let silences = self.contacts.iter().filter_map(Contact::silent_at).filter(|&at| at > now);
        self.review_at = silences.fold(now + REVIEW_EVERY, Moment::min);
        self.review_site(now, cache);
        self.review_lifeline(now, nodes);
        let home = self.stay.as_ref().map(|stay| stay.contact);
        let best = self.best(now, is_overdue || has_stalled, |_| true);
        // Each move gives up the answer that is on its way, which may take the relay a whole cycle.
        let is_busy = self.stay.as_ref().zip(self.home()).is_some_and(|(stay, home)| {
            let is_at_work = now < stay.flowing_until.max(stay.since + 2 * home.cycle)
                || now < home.may_pause_until;
            is_at_work && home.is_well(now) && now >= home.compacted_until
        });
        if is_overdue || has_stalled || best != home && !is_busy {
            let motive = match self.home() {
                _ if has_stalled => Motive::Starved,
                Some(home) if is_overdue || home.is_silent(now) => Motive::Overdue,
                Some(home) if home.readiness != Readiness::Ready => Motive::Unready,
                _ => Motive::Preference,
            };
            self.move_to(now, best, motive);
        }
        self.review_spares(now, cache);
    }

    /// A write that meets a change of registrar may count the cache twice, so it keeps its first for as
    /// long as that is well, and has a link that is meant to last. Both relays are told at once.
    fn register(&mut self, now: Moment) {
        let is_elsewhere = |stay: &&Stay| Some(stay.contact) != self.registrar;
        let Some(stay) = self.stay.as_ref().filter(is_elsewhere) else { return };
        let is_in_site = !self.contacts[stay.contact].is_node();
        let is_unfit = |it: &Contact| !it.is_well(now) || it.is_node() && is_in_site;
        let is_settled = now >= stay.since + REGISTERS_AFTER;
        if self.registrar.is_none_or(|old| is_settled && is_unfit(&self.contacts[old])) {
            self.registrar.replace(stay.contact).inspect(|&old| self.contacts[old].probe_now());
            if let Some(talk) = &mut self.contacts[stay.contact].talk {
                talk.owed.get_or_insert(false);
            }
        }
    }

    fn end_stay(&mut self, now: Moment, motive: Motive) {
        self.restarts += u32::from(self.stay.as_ref().is_some_and(|stay| stay.is_mid_range));
        if let Some(stay) = self.stay.take().filter(|_| !self.lease.is_zero()) {
            let relay = self.contacts[stay.contact].id;
            self.last_tried = Some(relay);
            self.left.get_or_insert((relay, motive, now));
        }
    }

    fn move_to(&mut self, now: Moment, index: Option<usize>, motive: Motive) {
        self.end_stay(now, motive);
        let Some(index) = index else { return };
        let contact = &mut self.contacts[index];
        match &mut contact.talk {
            Some(talk) if !contact.lacks_log => {
                talk.owed = Some(true);
                talk.asked_round = 0;
            }
            _ => contact.follow(now),
        }
        self.stay = Some(Stay {
            contact: index,
            since: now,
            first_floor: None,
            grant_due: now + patience(contact, self.moves),
            fed_at: now,
            applied: Position::ZERO,
            flowing_until: Moment::ZERO,
            is_mid_range: false,
            confirming: None,
        });
    }

    /// Sends one relay whatever it is owed, in one message.
    fn ask(&mut self, now: Moment, index: usize, cache: Situation, call: &mut impl FnMut(Call)) {
        let wanted = self.want_of(now, index, cache);
        let contact = &mut self.contacts[index];
        let is_owed = now < contact.owed_until && contact.reported < cache.applied;
        let want = match (wanted, contact.probe_at()) {
            (Some(want), _) => want,
            (None, Some(at)) if at <= now => Want::News,
            (None, Some(_)) if is_owed => Want::Nothing,
            _ => return,
        };
        contact.ask(now, want, cache.applied);
        let follow = contact.subscription();
        let is_registered = self.registrar == Some(index);
        let is_spare = follow.is_some() && self.is_spare(index);
        let contact = &self.contacts[index];
        call(Call::Ask { relay: contact.id, want, follow, is_registered, is_spare });
        // H4: a relay that cannot grant may leave any other request unanswered.
        if contact.probe_at().is_some_and(|at| at <= now) {
            self.ask(now, index, cache, call);
        }
    }

    /// What the home, or a spare, is to be asked for now.
    fn want_of(&mut self, now: Moment, index: usize, cache: Situation) -> Option<Want> {
        let contact = &mut self.contacts[index];
        let asks_again = contact.ask_again_at(cache.deadline).is_some_and(|at| at <= now);
        let talk = contact.talk.as_mut()?;
        let unasked = cache.awaited.filter(|&round| round > talk.asked_round);
        if let Some(round) = unasked {
            talk.asked_round = round;
            if let Some(stay) = self.stay.as_mut().filter(|stay| stay.contact == index) {
                stay.confirming.get_or_insert((round, now));
            }
        }
        let Some(at_once) = talk.owed.take().or(asks_again.then_some(false)) else {
            return unasked.map(|_| Want::Confirmation);
        };
        let distance = contact.distance.get();
        let adaptive = || asked_by_cache(distance, self.lateness.get(now));
        let length = self.fixed.map_or_else(adaptive, LeaseLength::get);
        let least = least_for_cache(distance);
        Some(Want::Lease { length, least, at_once: at_once || unasked.is_some() })
    }

    /// When the home has failed to renew the lease in time, or to confirm a round. A long lease is no
    /// reason to wait long: the rest of it is needed if the next relay, or the cache itself, is held up.
    fn give_up_at(&self, now: Moment, cache: Situation) -> Option<Moment> {
        let (stay, home) =
            self.stay.as_ref().zip(self.home().filter(|it| it.readiness.grants()))?;
        let last_moment = cache.deadline - (self.lease / 8).max(LAST_MOMENT) - home.distance.get();
        let usual = (patience(home, 0) + self.lateness.get(now)).max(self.lease / 8);
        let unrenewed = last_moment.clamp(stay.grant_due, stay.grant_due + usual);
        let confirming = stay.confirming.filter(|_| cache.awaited.is_some());
        let unconfirmed = confirming.map(|(_, since)| since + patience(home, self.moves));
        let failed_at = unconfirmed.into_iter().fold(unrenewed, Moment::min);
        // The next relay must still have time to answer before a check is refused.
        let latest = cache.deadline + GRACE_PERIOD / 2 - home.cycle - home.distance.get();
        let cycle = || self.contacts.iter().map(|it| it.queued).fold(home.cycle, Duration::max);
        let excused = (now < self.busy_until)
            .then(|| latest.min(stay.grant_due + CYCLES_WHEN_BUSY * cycle()));
        let flowing_until = stay.flowing_until.max(home.may_pause_until);
        Some(excused.into_iter().fold(failed_at, Moment::max).max(flowing_until))
    }

    /// When the home has kept the log to itself for too long.
    fn stall_at(&self, cache: Situation) -> Option<Moment> {
        let (stay, home) = self.stay.as_ref().zip(self.home())?;
        let is_starved = home.latest > cache.received && cache.received == cache.applied;
        is_starved.then(|| {
            let since = stay.fed_at + 2 * home.distance.get();
            let patience = FEED_PATIENCE.delay(self.stalls);
            let soonest =
                since + (STARVING_PATIENCE.delay(self.stalls) + 2 * home.cycle).min(patience);
            (cache.deadline - self.lease / 2)
                .clamp(soonest, since + patience)
                .max(home.may_pause_until)
        })
    }

    fn index_of(&mut self, relay: RelayId) -> usize {
        self.contacts.iter().position(|it| it.id == relay).unwrap_or_else(|| {
            self.contacts.push(Contact::new(relay, rank(self.chooser, relay.as_str())));
            self.contacts.len() - 1
        })
    }
}

/// How long `relay` has for an answer that cannot wait, after so many `moves` without a lease.
fn patience(relay: &Contact, moves: u32) -> Duration {
    PATIENCE.delay(moves) + relay.distance.get() * 5 / 4 + 2 * relay.cycle
}
