//! P4: which relay is a cache's home, and when the cache speaks to it.
//!
//! The relay sets the pace. The home sends the cache its ranges and its leases in turns, and the cache
//! answers each turn with one request. It also asks each other relay once a second how it is. A late turn
//! adds next to nothing to that, because lateness usually means overload: the cache asks one other relay
//! how it is, and moves only if that one answers while the home still has not. Alarms and moves are paid
//! for from one [`Budget`]. A move gives nothing up, since the old home is followed until the new one has
//! served. The cache is always in one [`State`].
//!
//! [`Homes`] is all that the cache's rules see of the policy. They tell it what they hear, and carry out
//! its [`Call`]s. No answer is wrong whatever it calls for, as long as it goes on asking (H4).

mod alarm;
mod choice;
mod contact;
mod lifelines;
mod moves;

use std::time::Duration;

use self::alarm::Budget;
use self::contact::Contact;
use self::lifelines::Lifelines;
pub use self::moves::{Motive, Move};
use super::{LONGEST_ROUND, rank};
use crate::{
    GRACE_PERIOD, Grant, Incarnation, LeaseLength, Moment, NodeAddress, NodeName, Position,
    Readiness, RelayId, Want,
};

/// An answer, or the cache's own thread, may be this late without being called so.
const JITTER: Duration = Duration::from_millis(3);

/// How often a cache reviews its links and its choice of home, if it is awake anyway.
const REVIEW_EVERY: Duration = Duration::from_millis(100);

/// How long the cache's thread is to run ahead of the application's, once it has waited for a core.
const HASTE_LASTS: Duration = Duration::from_secs(2);

/// What the policy may know of the rest of its cache.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Situation {
    pub(crate) deadline: Moment,
    pub(crate) applied: Position,
    /// How far the ranges go that have arrived.
    pub(crate) received: Position,
    /// Whether a check waits for the next lease, whatever the deadline is (C10).
    pub(crate) is_awaited: bool,
}

/// A step that the policy calls for.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Call {
    Ask {
        relay: RelayId,
        want: Want,
        /// The number of the subscription, if the relay is followed.
        follow: Option<u32>,
        is_registered: bool,
        is_spare: bool,
    },
    Moved(Move),
    Redial(RelayId),
    DialAtOnce,
}

/// How a cache stands with its relays.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    /// No relay will do. It takes the first that does.
    Homeless,
    /// It has asked its home for a lease, and still follows the relays that it had before.
    Moving,
    /// Its home serves it.
    Settled,
    /// Its home is overdue or cannot grant, so it asks the others how they are.
    Searching,
}

/// One incarnation's relays.
#[derive(Clone, Debug)]
pub(crate) struct Homes {
    chooser: Incarnation,
    fixed: Option<LeaseLength>,
    contacts: Vec<Contact>,
    state: State,
    /// When it entered that state.
    since: Moment,
    home: Option<usize>,
    /// Unless it is settled: the last home that served it, and why and when it ceased to rely on that.
    left: Option<(usize, Motive, Moment)>,
    /// The contact that [counts](crate::Headcount) the cache.
    registrar: Option<usize>,
    budget: Budget,
    /// Only a site's cache has any.
    lifelines: Option<Lifelines>,
    /// The length of the last lease that was not empty.
    lease: Duration,
    /// The latest deadline that it has had, or else its start.
    served_until: Moment,
    /// When its home last sent some of the log or had no more, or the cache was busy applying it.
    fed_at: Moment,
    /// How often it has asked anew for the log that it lacks.
    restarts: u32,
    /// Since when its home has been much fuller than another relay.
    crammed_since: Moment,
    dial_at: Moment,
    review_at: Moment,
    next_tick: Moment,
    /// What that was after the last tick.
    planned_tick: Moment,
    /// Whether the last tick ended a stall of the cache's own, and so gave up on nobody.
    is_listening: bool,
    hasty_until: Moment,
    /// Until then it expects more stalls that are longer than any round.
    starved_until: Moment,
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
            contacts: Vec::new(),
            state: State::Homeless,
            since: now,
            home: None,
            left: None,
            registrar: None,
            budget: Budget::default(),
            lifelines: has_site.then(|| Lifelines::new(now)),
            lease: Duration::ZERO,
            served_until: now,
            fed_at: now,
            restarts: 0,
            crammed_since: now,
            dial_at: now,
            review_at: now,
            next_tick: now,
            planned_tick: now,
            is_listening: false,
            hasty_until: now + HASTE_LASTS,
            starved_until: now,
        }
    }

    pub(crate) fn home(&self) -> Option<RelayId> {
        self.at_home().map(|home| home.id)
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

    pub(crate) fn is_hasty(&self, now: Moment) -> bool {
        now < self.hasty_until
    }

    pub(crate) fn wants_nodes(&self) -> bool {
        self.lifelines.as_ref().is_none_or(Lifelines::wants_all)
    }

    pub(crate) fn lifelines(&self) -> impl Iterator<Item = NodeName> {
        self.lifelines.iter().flat_map(Lifelines::nodes)
    }

    pub(crate) fn follows_a_node(&self) -> bool {
        self.contacts.iter().any(|it| it.is_node() && it.talk.is_some())
    }

    pub(crate) fn uses_nodes(&self) -> bool {
        self.lifelines.is_none() || self.at_home().is_some_and(Contact::is_node)
    }

    /// Whether the home has said that the cache, or the home itself, is behind.
    pub(crate) fn is_behind(&self) -> bool {
        self.at_home().is_some_and(|home| {
            home.talk.as_ref().is_some_and(|talk| talk.was_empty)
                || home.readiness == Readiness::CatchingUp
        })
    }

    /// Whether a call to [`Self::hurry`] would send a request now.
    pub(crate) fn can_hurry(&self, now: Moment) -> bool {
        self.at_home().and_then(|home| home.talk.as_ref()).is_some_and(|talk| talk.may_press(now))
    }

    /// Asks for a lease that cannot wait, as soon as the last such request has been answered.
    pub(crate) fn hurry(&mut self) {
        self.contacts.iter_mut().for_each(Contact::hurry);
    }

    /// H7: every relay is to be asked how it is.
    pub(crate) fn ask_everybody(&mut self) {
        self.contacts.iter_mut().for_each(Contact::probe_now);
        self.next_tick = Moment::ZERO;
    }

    /// Q5: no answer to any request so far will count, so each relay is asked anew unless it rests.
    pub(crate) fn ask_again(&mut self, now: Moment) {
        self.contacts.iter_mut().for_each(|contact| contact.ask_again(now));
        self.next_tick = Moment::ZERO;
    }

    /// A dial or a link to `relay` has failed.
    pub(crate) fn note_absent(&mut self, now: Moment, relay: RelayId) {
        self.lifelines.iter_mut().for_each(|lifelines| _ = lifelines.give_up(now, relay));
    }

    pub(crate) fn set_connected(&mut self, now: Moment, relay: RelayId, is_connected: bool) {
        let index = self.index_of(relay);
        if !is_connected {
            self.note_absent(now, relay);
        }
        self.contacts[index].set_connected(is_connected);
        if self.home == Some(index) {
            self.enter(now, State::Homeless, Motive::Closed);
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
        let length = contact.hear(now, sent, grant);
        if self.home == Some(index) && !length.is_zero() {
            self.lease = length;
        }
    }

    /// Bytes of the log have come from `relay`. Unless they end a range at some position, more will.
    pub(crate) fn hear_bytes(&mut self, now: Moment, relay: RelayId, upto: Option<Position>) {
        let index = self.index_of(relay);
        self.contacts[index].hear_bytes(now, upto, alarm::feed_patience(self.restarts + 1));
        if self.home == Some(index) {
            self.fed_at = now;
        }
    }

    /// A range from `relay` does not continue the log, so one was lost.
    pub(crate) fn note_gap(&mut self, now: Moment, relay: RelayId) {
        let index = self.index_of(relay);
        self.contacts[index].note_gap(now);
    }

    /// Workers can see more of the log.
    pub(crate) fn note_published(&mut self) {
        self.restarts = 0;
        self.contacts.iter_mut().for_each(Contact::note_published);
    }

    /// Notes that `relay` lacks the log that the cache needs, and says whether all do that could serve.
    pub(crate) fn compacted(&mut self, now: Moment, relay: RelayId) -> bool {
        // A site's relay has asked the nodes already.
        self.is_log_gone(now, relay, matches!(relay, RelayId::Node(_)))
    }

    /// The same if `relay` may not fetch that log. A cache that has been served lately lacks little of it.
    pub(crate) fn skipped(&mut self, now: Moment, relay: RelayId) -> bool {
        self.is_log_gone(now, relay, self.was_served_lately(now))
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
        self.note_own_stall(now);
        self.watch_home(now, cache);
        if !self.is_listening {
            self.redial(now, &mut call);
            let fault = self.fault(now, cache);
            if fault.is_some() || self.state != State::Settled || now >= self.review_at {
                self.review_at = now + REVIEW_EVERY;
                self.review_lifelines(now, nodes);
                self.review_home(now, cache, fault, &mut call);
            }
        }
        assert_eq!(self.home.is_none(), self.state == State::Homeless);
        self.register(now);
        for index in 0..self.contacts.len() {
            self.ask(now, index, cache.applied, &mut call);
        }
        self.plan(now, cache);
    }

    /// A cache that runs later than it meant to first reads what has come meanwhile.
    fn note_own_stall(&mut self, now: Moment) {
        let stall = now.since(self.planned_tick);
        let has_stalled = stall > JITTER && self.home.is_some();
        self.is_listening = has_stalled && !self.is_listening;
        if has_stalled {
            self.hasty_until = now + HASTE_LASTS;
            if stall > LONGEST_ROUND {
                self.starved_until = now + GRACE_PERIOD;
            }
            self.left.iter_mut().for_each(|(.., at)| *at = now.min(*at + stall));
        }
    }

    /// H4: a link that has died silently is replaced. A lifeline's place is taken by another node's.
    fn redial(&mut self, now: Moment, call: &mut impl FnMut(Call)) {
        for index in 0..self.contacts.len() {
            if self.contacts[index].redial_at().is_some_and(|at| at <= now) {
                let relay = self.contacts[index].id;
                let lifelines = self.lifelines.as_mut().filter(|it| !it.wants_all());
                if !lifelines.is_some_and(|it| it.give_up(now, relay)) {
                    call(Call::Redial(relay));
                    self.set_connected(now, relay, false);
                }
            }
        }
    }

    /// Sends one relay whatever it is owed.
    fn ask(&mut self, now: Moment, index: usize, applied: Position, call: &mut impl FnMut(Call)) {
        let detour = self.detour(&self.contacts[index]);
        while let Some(want) = self.contacts[index].next_want(now, applied, self.fixed, detour) {
            let contact = &self.contacts[index];
            let follow = contact.subscription();
            let is_registered = self.registrar == Some(index);
            let is_spare = follow.is_some() && self.voter() != Some(index);
            call(Call::Ask { relay: contact.id, want, follow, is_registered, is_spare });
        }
    }

    fn plan(&mut self, now: Moment, cache: Situation) {
        // A review can wait for the next turn, and so costs a crowded machine no wake-up.
        let rounds = self.at_home().map_or(Duration::ZERO, |home| 2 * home.cycle);
        let mut next = now + rounds.clamp(REVIEW_EVERY, LONGEST_ROUND);
        // H7: only the time beyond the planned tick counts as an absence.
        if now < self.starved_until {
            next = now + contact::PATIENCE;
        }
        let mut wake =
            |at: Option<Moment>| next = at.filter(|&at| at > now).map_or(next, |at| at.min(next));
        wake(self.is_listening.then(|| now + JITTER));
        wake(self.overdue_at(cache));
        wake(self.starved_at(cache));
        self.contacts.iter().for_each(|it| it.timers().into_iter().for_each(&mut wake));
        if self.state != State::Settled {
            wake(self.nodes_allowed_at());
            wake(Some(self.last_resort_at()));
            self.contacts.iter().for_each(|it| {
                [it.late_at(), Some(it.proven_at())].into_iter().for_each(&mut wake)
            });
        }
        self.next_tick = next;
        self.planned_tick = next;
    }

    fn is_log_gone(&mut self, now: Moment, relay: RelayId, tries_nodes: bool) -> bool {
        let index = self.index_of(relay);
        self.contacts[index].note_compacted(now);
        self.review_at = Moment::ZERO;
        let is_no_help =
            |it: &Contact| it.lacks_log || !it.is_well(now) || it.is_node() && !tries_nodes;
        self.contacts.iter().all(is_no_help)
    }

    /// Whether it has had a lease, and has yet to refuse a check for want of another.
    fn was_served_lately(&self, now: Moment) -> bool {
        !self.lease.is_zero() && now < self.served_until + GRACE_PERIOD
    }

    fn at_home(&self) -> Option<&Contact> {
        self.home.map(|index| &self.contacts[index])
    }

    fn index_of(&mut self, relay: RelayId) -> usize {
        self.contacts.iter().position(|it| it.id == relay).unwrap_or_else(|| {
            self.contacts.push(Contact::new(relay, rank(self.chooser, relay.as_str())));
            self.contacts.len() - 1
        })
    }
}
