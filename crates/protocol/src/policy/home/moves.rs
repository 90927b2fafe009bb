//! How a cache goes from one [`State`] to the next, and whom it follows meanwhile.

use std::time::Duration;

use smallvec::SmallVec;

use super::alarm::LONG_PATIENCE;
use super::contact::{NEARBY, PATIENCE};
use super::{Call, Contact, Homes, REVIEW_EVERY, Situation, State};
use crate::{Moment, Readiness, RelayId};

/// A cache that is too far behind for any lease gives up its old home after this long all the same.
const LONGEST_MOVE: Duration = Duration::from_secs(1);

/// A move takes up to three round trips, which from here on is most of the grace period.
const TOO_FAR_TO_MOVE: Duration = Duration::from_millis(250);

/// A cache has had its first lease from a new home.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Move {
    /// The last home that served it.
    pub from: RelayId,
    /// Why it looked for another.
    pub motive: Motive,
    /// How long ago that was.
    pub took: Duration,
}

/// Why a cache looks for another home.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Motive {
    /// The link to its home has ended.
    #[error("the link closed")]
    Closed,
    /// A grant has not come in time.
    #[error("a lease was overdue")]
    Overdue,
    /// Its home has more of the log, and sends none.
    #[error("it sent no changes")]
    Starved,
    /// Its home has said that it is not ready.
    #[error("it was stopping, slow or short of leases")]
    Unready,
    /// There is nothing wrong with its home.
    #[error("another was preferred")]
    Preference,
}

impl Homes {
    pub(super) fn review_home(
        &mut self,
        now: Moment,
        cache: Situation,
        fault: Option<Motive>,
        call: &mut impl FnMut(Call),
    ) {
        if let Some(home) = self.at_home().filter(|it| !self.is_eligible(now, it)) {
            let motive = if home.lacks_log { Motive::Starved } else { Motive::Unready };
            self.enter(now, State::Homeless, motive);
        }
        match (self.home, fault) {
            (None, _) => self
                .best(now, |_| true)
                .into_iter()
                .for_each(|best| self.move_to(now, best, Motive::Closed)),
            (Some(home), Some(Motive::Starved)) => self.ask_anew_for_the_log(now, home),
            (Some(home), Some(motive)) => self.search(now, home, motive),
            (Some(home), None) => self.improve(now, home),
        }
        self.settle(now, cache, call);
        self.choose_spares(now);
        // A relay that was out of reach may be back by now, so no dial is to wait out its backoff.
        let is_hope = |it: &Contact| it.readiness.grants() && !it.is_late(now);
        let is_stranded = self.state != State::Settled && !self.contacts.iter().any(is_hope);
        if is_stranded
            && !self.suspects_nodes(now)
            && self.was_served_lately(now)
            && now >= self.dial_at
        {
            self.dial_at = now + REVIEW_EVERY;
            call(Call::DialAtOnce);
        }
    }

    /// Only a settled cache needs the `motive`.
    pub(super) fn enter(&mut self, now: Moment, state: State, motive: Motive) {
        if self.state == State::Settled {
            self.left = self.home.map(|home| (home, motive, now));
        }
        if state == State::Homeless {
            self.home = None;
        }
        self.state = state;
        self.since = now;
    }

    /// It moves only to a relay that is fitter than the home.
    fn search(&mut self, now: Moment, home: usize, motive: Motive) {
        if self.state != State::Searching {
            self.budget.spend(now, &self.contacts[home]);
            self.enter(now, State::Searching, motive);
        }
        let is_overdue = motive == Motive::Overdue;
        let suspects_nodes = self.suspects_nodes(now);
        let own = &self.contacts[home];
        let spares_nodes = suspects_nodes && now < self.last_resort_at()
            || is_overdue && !own.is_node() && self.nodes_allowed_at().is_some_and(|at| now < at);
        // A node that has answered slowly is asked again only in the cache's own turn.
        let again_at =
            |it: &Contact| self.next_own_turn(it.answered_at + LONGEST_MOVE, self.site_size());
        let is_swamped = |it: &Contact| suspects_nodes && self.is_swamped(it) && now < again_at(it);
        // Two of a site's relays that are both short of leases have the same trouble.
        let is_short =
            |it: &Contact| !it.is_node() && it.readiness == Readiness::Reluctant && it.answers(now);
        let is_spared = |it: &Contact| match it.is_node() {
            true => it.talk.is_none() && (spares_nodes || is_swamped(it)),
            false => is_short(it) && is_short(own),
        };
        let Some(best) = self.best(now, |index| index != home && !is_spared(&self.contacts[index]))
        else {
            return;
        };
        let other = &self.contacts[best];
        let is_late = other.is_late(now);
        if is_overdue && is_late
            || self.fitness(now, other, is_late) >= self.fitness(now, own, is_overdue)
        {
            return;
        }
        let is_suspect = suspects_nodes && other.is_node();
        if other.talk.is_some()
            || !(is_overdue || is_suspect)
            || self.has_proved(now, best, is_suspect)
        {
            self.contacts[home].distrust(now);
            self.move_to(now, best, motive);
        }
    }

    /// A near relay must first show that it answers, and sooner than the home. That costs it one small
    /// message, where a subscription would add to any overload. A far one is asked for a lease at once,
    /// unless it `is_suspect`.
    fn has_proved(&mut self, now: Moment, index: usize, is_suspect: bool) -> bool {
        let contact = &self.contacts[index];
        let since = if is_suspect { self.last_resort_at() } else { self.since };
        if contact.answered_at >= since && !(is_suspect && self.is_swamped(contact)) {
            return now >= contact.proven_at();
        }
        let is_far = contact.distance.get() > NEARBY;
        let home_round = self.at_home().map_or(Duration::ZERO, |home| self.round(home));
        for (other, contact) in self.contacts.iter_mut().enumerate() {
            // So however many far ones have failed, one round trip shows which.
            let is_doubted = is_far && contact.talk.is_none() && contact.answered_at < since;
            let is_asked = if other == index { !is_far || is_suspect } else { is_doubted };
            if is_asked {
                contact.probe_if_idle(now, home_round);
            }
        }
        is_far && !is_suspect
    }

    /// Whether a `node` has shown, since the cache turned to the nodes, that it has a long queue.
    fn is_swamped(&self, node: &Contact) -> bool {
        node.answered_at >= self.last_resort_at() && node.queued > LONG_PATIENCE / 2
    }

    /// A range may also have been lost on its way, so without another relay the home is asked again.
    fn ask_anew_for_the_log(&mut self, now: Moment, home: usize) {
        let is_other = |index: usize| index != home && self.contacts[index].is_well(now);
        let best = self.best(now, is_other).unwrap_or(home);
        self.contacts[home].lacks_log = true;
        self.contacts[home].distrust(now);
        self.move_to(now, best, Motive::Starved);
    }

    /// A home that works is kept, unless the cache can afford a move to a better one.
    fn improve(&mut self, now: Moment, index: usize) {
        if self.state == State::Searching {
            self.enter(now, State::Moving, Motive::Preference);
        }
        let home = &self.contacts[index];
        let is_other = |other: usize| other != index && !self.contacts[other].is_late(now);
        let Some(best) = self.best(now, is_other) else { return };
        let other = &self.contacts[best];
        let order = self.fitness(now, other, false).cmp(&self.fitness(now, home, false));
        // Where the other is crowded too, moves would add to the load and gain little.
        let is_calm = other.cycle <= PATIENCE;
        let most =
            if is_calm { PATIENCE.max(other.cycle * 3 / 2) } else { 2 * other.cycle + PATIENCE };
        let is_crammed = order.is_eq() && home.cycle > most;
        let is_shed = is_crammed && now >= self.next_own_turn(self.crammed_since, home.servers);
        let is_first_choice = other.rank < home.rank && now >= other.trusted_at;
        let is_wanted = order.is_lt()
            || is_shed
            || order.is_eq() && is_first_choice && self.state == State::Settled;
        let is_reluctant = home.readiness != Readiness::Ready;
        // Only an alarm, or the home's own wish, may spend the last of the budget.
        let is_affordable = now >= self.budget.allows_at(home, u32::from(!is_reluctant));
        // While the nodes are slow, all relays are reluctant now and then.
        let is_passing = is_reluctant && now < other.trusted_at.min(home.ready_at + LONG_PATIENCE);
        let is_free = other.talk.is_some() && order.is_lt();
        let is_busy = home.talk.as_ref().is_some_and(|talk| now < talk.pause_ends);
        if !is_crammed {
            self.crammed_since = now;
        }
        if is_wanted && (is_affordable || is_free) && !is_busy && !is_passing {
            self.budget.spend(now, &self.contacts[index]);
            if is_shed {
                self.contacts[index].distrust(now);
            }
            self.move_to(
                now,
                best,
                if is_reluctant { Motive::Unready } else { Motive::Preference },
            );
        }
    }

    fn move_to(&mut self, now: Moment, index: usize, motive: Motive) {
        let is_mid_range =
            self.at_home().and_then(|it| it.talk.as_ref()).is_some_and(|it| it.is_mid_range);
        self.restarts += u32::from(is_mid_range || motive == Motive::Starved);
        self.enter(now, State::Moving, motive);
        self.home = Some(index);
        self.fed_at = now;
        self.crammed_since = now;
        let contact = &mut self.contacts[index];
        if contact.talk.is_none() || contact.lacks_log {
            contact.follow(now);
        }
    }

    /// A move ends once the home has granted a whole lease, and sent the log that it demands.
    fn settle(&mut self, now: Moment, cache: Situation, call: &mut impl FnMut(Call)) {
        let home = self.at_home().filter(|it| self.state == State::Moving && it.readiness.grants());
        let Some(talk) = home.and_then(|it| it.talk.as_ref()) else { return };
        let is_served = talk.first_floor.is_some_and(|floor| floor <= cache.received);
        let began = self.left.map_or(self.since, |(.., at)| at);
        if is_served || (talk.has_answered || talk.is_mid_range) && now >= began + LONGEST_MOVE {
            self.state = State::Settled;
            if let Some((from, motive, at)) = self.left.take().filter(|it| Some(it.0) != self.home)
            {
                call(Call::Moved(Move {
                    from: self.contacts[from].id,
                    motive,
                    took: now.since(at),
                }));
            }
        }
    }

    /// Besides its home, a cache follows the relays that it has tried during a move, and those that are
    /// alone if several are, since it needs a partial lease from each (T12). If it is too far away to move
    /// in time, it always follows so many that no minority has them all.
    fn choose_spares(&mut self, now: Moment) {
        let mut followed = SmallVec::<[usize; 4]>::from_iter(self.home);
        let granting = || self.contacts.iter().filter(|it| it.readiness.grants());
        let nearest = granting().map(|it| it.distance.get()).min().unwrap_or_default();
        if nearest > TOO_FAR_TO_MOVE.max(self.lease) {
            for _ in 0..granting().count() / 2 {
                followed.extend(self.best(now, |index| !followed.contains(&index)));
            }
        }
        let is_unsettled = self.state != State::Settled;
        let is_alone = |it: &Contact| it.readiness == Readiness::Alone;
        let is_split = is_unsettled && self.contacts.iter().filter(|it| is_alone(it)).count() > 1;
        for index in 0..self.contacts.len() {
            let contact = &self.contacts[index];
            let is_wanted = followed.contains(&index) || is_split && is_alone(contact);
            let is_kept = is_unsettled
                && contact.readiness.grants_anything()
                && self.is_eligible(now, contact);
            if is_wanted && contact.talk.is_none() {
                self.contacts[index].follow(now);
            } else if !is_wanted && !is_kept {
                self.contacts[index].stop_following(now, self.lease);
            }
        }
    }

    /// Only one relay gives the cache a vote (P1, P3). That is the old home, for as long as it is followed.
    pub(super) fn voter(&self) -> Option<usize> {
        let old = self.left.map(|(from, ..)| from);
        old.filter(|&from| self.contacts[from].talk.is_some()).or(self.home)
    }

    /// A write that meets a change of registrar may count the cache twice, so it keeps its first for as
    /// long as that is well, and has a link that is meant to last. Both relays are told at once.
    pub(super) fn register(&mut self, now: Moment) {
        let Some(home) = self.home.filter(|&home| Some(home) != self.registrar) else { return };
        let is_in_site = !self.contacts[home].is_node();
        let is_unfit = |it: &Contact| !it.is_well(now) || it.is_node() && is_in_site;
        let has_stayed = now >= self.since + LONGEST_MOVE;
        if self.registrar.is_none_or(|old| has_stayed && is_unfit(&self.contacts[old])) {
            self.registrar.replace(home).inspect(|&old| self.contacts[old].probe_now());
            self.contacts[home].talk.iter_mut().for_each(|talk| talk.is_owed = true);
        }
    }
}
