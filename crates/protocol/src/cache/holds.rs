//! A cache's part in the rules for holds: its cover, and its tallies (L1 to L3).

use std::collections::VecDeque;

use super::Effect;
use super::partials::Partials;
use crate::bulletin::Bulletin;
use crate::holding::{Held, Unusable};
use crate::leftovers::Leftovers;
use crate::message::holds::LONGEST_COVERED_TRIP;
use crate::time::{usable, with_usable};
use crate::{
    Blame, ClockTrust, Grant, Head, HoldCount, HoldTally, Incarnation, Moment, Origin, RelayId,
    TALLIES_KEPT_FOR, ToRelay,
};

/// A step in the life of a hold that a write has taken away.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Closing {
    /// The write touches so many holds that checking them may outlast the lease. Say so once for all.
    Checking,
    /// That is over. Say so before any has begun to close.
    Checked,
    /// The write has been applied. Say so before its position is published to the replica (L3).
    Begun,
    /// The application has confirmed in time.
    Confirmed,
    /// Its time has run out.
    Overdue,
    /// It has confirmed after that.
    ConfirmedLate,
}

/// What one incarnation has to tell its relays of holds, and what they have answered.
#[derive(Clone, Debug)]
pub(super) struct Holds {
    cache: Incarnation,
    origin: Origin,
    /// Since when its requests have said that it has holds.
    declared_at: Option<Moment>,
    unusable: Unusable,
    /// The partial leases that cover holds (T12).
    partials: Partials,
    pub(super) covered_until: Moment,
    tallies: Bulletin<Blame, HoldCount>,
    pub(super) leftovers: Leftovers,
    /// The versions of those two that each link has carried.
    told: Vec<(RelayId, [u64; 2])>,
    /// Whether a write may be waiting for what the home has not been told.
    pub(super) is_pressing: bool,
    /// Whether it has had holds, and all their sessions have ended.
    pub(super) is_idle: bool,
}

impl Holds {
    pub(super) fn new(cache: Incarnation, origin: Origin) -> Self {
        Self {
            cache,
            origin,
            declared_at: None,
            unusable: Unusable::default(),
            partials: Partials::default(),
            covered_until: Moment::ZERO,
            tallies: Bulletin::default(),
            leftovers: Leftovers::default(),
            told: Vec::new(),
            is_pressing: false,
            is_idle: false,
        }
    }

    pub(super) fn is_declared(&self) -> bool {
        self.declared_at.is_some()
    }

    pub(super) fn declare(&mut self, now: Moment, has_holds: bool) {
        if has_holds != self.is_declared() {
            self.declared_at = has_holds.then_some(now);
            self.unusable = Unusable::default();
            self.partials = Partials::default();
            self.covered_until = Moment::ZERO;
        }
    }

    /// L1: an earlier declaration's cover does not count, since the relay may have struck the cache off.
    #[inline]
    pub(super) fn receive(&mut self, now: Moment, relay: RelayId, sent: Moment, grant: &Grant) {
        if grant.covers_holds && self.declared_at.is_some_and(|at| at < sent) {
            if let Some(mut lease) = grant.lease {
                let trip = now.since(sent).min(LONGEST_COVERED_TRIP);
                lease.length = lease.length.max(with_usable(trip));
                self.unusable.add(now, Held { lease, sent, round: grant.id.round.number });
            } else if let RelayId::Node(node) = relay {
                self.partials.receive(now, node, sent, grant, true);
            }
        }
    }

    #[inline]
    pub(super) fn note_log(&mut self, head: &Head) {
        if self.is_declared() {
            for Held { lease, sent, .. } in self.unusable.take_usable(&head.history) {
                self.covered_until = self.covered_until.max(sent + usable(lease.length));
            }
            if let Some((cover, _)) = self.partials.count(head, ClockTrust::Steady) {
                self.covered_until = self.covered_until.max(cover.until);
            }
        }
    }

    pub(super) fn count(&mut self, now: Moment, blame: Blame, step: Closing) {
        let known = self.tallies.get(&blame).copied();
        let is_first = matches!(step, Closing::Checking | Closing::Begun);
        let Some(mut count) = known.or(is_first.then(HoldCount::default)) else {
            return;
        };
        let HoldCount { closing, closed, unconfirmed, checking } = &mut count;
        let (from, to) = match step {
            Closing::Checking => (None, Some(checking)),
            Closing::Checked => (Some(checking), None),
            Closing::Begun => (None, Some(closing)),
            Closing::Confirmed => (Some(closing), Some(closed)),
            Closing::Overdue => (Some(closing), Some(unconfirmed)),
            Closing::ConfirmedLate => (Some(unconfirmed), Some(closed)),
        };
        if let Some(from) = from {
            *from = from.checked_sub(1).expect("a hold takes each step once");
        }
        to.into_iter().for_each(|to| *to += 1);
        self.is_pressing |= count.closing == 0;
        self.tallies.post(now, blame, count);
        self.tallies.forget(now, TALLIES_KEPT_FOR, usize::MAX);
    }

    /// A new link has carried nothing.
    pub(super) fn connected(&mut self, now: Moment, relay: RelayId) {
        self.told.retain(|(to, _)| *to != relay);
        self.leftovers.forget(now);
        self.tallies.forget(now, TALLIES_KEPT_FOR, usize::MAX);
    }

    /// L3: call it before each report to `relay`.
    #[inline]
    pub(super) fn tell(&mut self, relay: RelayId, effects: &mut VecDeque<Effect>) {
        if self.tallies.version() > 0 || self.leftovers.version() > 0 {
            self.tell_news(relay, effects);
        }
    }

    /// L2: call it before `relay` is told that the cache has left.
    pub(super) fn sign_off(&mut self, relay: RelayId, effects: &mut VecDeque<Effect>) {
        if self.is_idle {
            self.tell(relay, effects);
            effects.push_back(Effect::Tell(relay, ToRelay::SessionsEnded));
        }
    }

    fn tell_news(&mut self, relay: RelayId, effects: &mut VecDeque<Effect>) {
        let place = self.told.iter().position(|(to, _)| *to == relay).unwrap_or_else(|| {
            self.told.push((relay, [0; 2]));
            self.told.len() - 1
        });
        let versions = [self.tallies.version(), self.leftovers.version()];
        let [seen, seen_leftovers] = std::mem::replace(&mut self.told[place].1, versions);
        let leftovers = self.leftovers.since(seen_leftovers);
        effects.extend(leftovers.map(|it| Effect::Tell(relay, ToRelay::Leftover(it))));
        let Self { cache, origin, .. } = *self;
        for (blame, &count) in self.tallies.since(seen) {
            let tally = HoldTally { cache, origin, blame, count };
            effects.push_back(Effect::Tell(relay, ToRelay::Holds(tally)));
        }
    }
}
