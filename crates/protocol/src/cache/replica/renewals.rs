//! When a cache asks for leases, and by which way.
//!
//! An adaptive cache answers each delivery of grants with a request through its feeder. If the
//! deadline comes near all the same, it asks a majority directly, which is called a rescue. If the
//! feed stays quiet, it renews directly with one node after another, as a fixed lease always does.

use std::time::Duration;

use super::{Length, Replica};
use crate::cache::{Effect, Leases};
use crate::policy::tuning::SHORTEST_ADAPTIVE;
use crate::{
    Condition, Grant, Head, LeaseLength, LeaseRequest, MAX_LEASE, Moment, NodeName, Renewal,
    RequestId, ToFeeder, ToGrantor, Withheld,
};

/// A link that has brought no reply for this long could not bring a usable one.
const REDIAL_AFTER: Duration = MAX_LEASE;

impl Replica {
    /// When [`Self::tick`] is next due. Every event may move it. While leases ride on the feed it
    /// keeps moving away, so that no timer wakes the cache.
    pub fn next_tick(&self) -> Moment {
        let turn = self.turns.next_turn().max(self.riding_until());
        self.rescue_at().map_or(turn, |rescue| rescue.min(turn))
    }

    /// Renews the leases that the feed has not, and once a round reconsiders the feeder.
    pub fn tick(&mut self, now: Moment) {
        if self.left {
            return;
        }
        if self.rescue_at().is_some_and(|at| at <= now) {
            self.rescue(now);
        }
        if now >= self.turns.next_turn() {
            self.take_turn(now);
        }
        self.ask_for_leases(now);
    }

    pub(super) fn ask_for_leases(&mut self, now: Moment) {
        if self.nodes.values().any(Leases::is_ready) {
            self.pauses.present(now);
        }
        // While the feed brings the leases, this only keeps a link open. It must not pass for a rescue.
        let renewal = if now < self.riding_until() { Renewal::Relayed } else { Renewal::Direct };
        let request = self.request(now, renewal);
        for (&node, leases) in &mut self.nodes {
            let id = RequestId(self.last_request.0 + 1);
            if !self.left && leases.ask_if_due(now, id) {
                self.last_request = id;
                let request = LeaseRequest { id, ..request };
                self.effects.push_back(Effect::Tell(node, ToGrantor::Request(request)));
            }
        }
    }

    /// Answers a delivery with a request. If a majority's `grants` came, the feed is trusted for more.
    pub(super) fn ride(&mut self, now: Moment, grants: &[Grant]) {
        let Length::Adaptive(length) = &mut self.length else { return };
        let granted = |node: &_| grants.iter().any(|it| it.node == *node && it.reply.floor.is_ok());
        if self.head.membership.roster.reached_by_majority(granted) {
            length.ride(now);
        }
        self.heard_at = now;
        self.pauses.present(now);
        let request = self.request(now, Renewal::Relayed);
        self.last_request = request.id;
        self.relayed.note(now, request.id);
        self.effects.push_back(Effect::Report(ToFeeder::Renew(request)));
    }

    /// Fits the lease length, and the thresholds that stretch with it, to the latest renewal.
    pub(super) fn adapt(&mut self, now: Moment) {
        let length = match &mut self.length {
            Length::Adaptive(length) => length,
            &mut Length::Fixed(fixed) => return self.follow_grants(now, fixed),
        };
        let sent = |node: &NodeName| self.nodes.get(node).map_or(Moment::ZERO, Leases::answered);
        let granted = |node: &NodeName| self.nodes.get(node)?.last_length();
        let roster = &self.head.membership.roster;
        length.renewed(now, roster.reached_by_majority(sent), roster.reached_by_majority(granted));
        self.turns.rescale(length.scale());
        self.pauses.rescale(length.scale());
    }

    /// A server that has used up its credit gets less than the `fixed` length, and must renew sooner.
    fn follow_grants(&mut self, now: Moment, fixed: LeaseLength) {
        let shortest = self.nodes.values().filter_map(Leases::last_length).min().unwrap_or(fixed);
        let length = shortest.max(LeaseLength::clamped(SHORTEST_ADAPTIVE)).min(fixed);
        self.turns.follow(now, length, &self.head.membership.roster);
    }

    /// When most nodes are slow to answer, the fault is not the feeder's, and neither more requests
    /// nor another feeder's handshake would help. Rescues go on regardless.
    fn is_backing_off(&self, now: Moment) -> bool {
        let is_resting = |node: &_| self.nodes.get(node).is_some_and(|it| it.is_resting(now));
        matches!(self.length, Length::Adaptive(_))
            && self.head.membership.roster.reached_by_majority(is_resting)
    }

    fn take_turn(&mut self, now: Moment) {
        if self.is_backing_off(now) {
            return self.turns.skip(now, &self.head.membership.roster);
        }
        let riding = now < self.riding_until();
        let mut first = None;
        if self.turns.begin(now, &self.head.membership.roster) {
            self.review_feeder(now, riding);
            self.pursue_the_rest(now, riding);
            // The next review judges the feeder by its reply.
            first = self.feeders.current();
        }
        if !riding {
            for node in self.turns.pick(now, &self.head.membership.roster, &self.nodes, first) {
                self.nodes.entry(node).or_default().renew();
            }
        }
    }

    /// Nodes that take no turns are asked every round: those that are silent or withholding, and
    /// those that may be about to join the roster (R3). A feeder that relays asks them all anyway.
    fn pursue_the_rest(&mut self, now: Moment, riding: bool) {
        for (&node, leases) in &mut self.nodes {
            let takes_turns =
                leases.renewed().is_some() && self.head.membership.roster.0.contains(&node);
            if !(takes_turns || riding) || leases.needs_keepalive(now) {
                leases.renew();
            }
            if leases.waiting_since().is_some_and(|asked| now.since(asked) >= REDIAL_AFTER) {
                leases.set_connected(false);
                self.effects.push_back(Effect::Redial(node));
            }
        }
    }

    fn review_feeder(&mut self, now: Moment, riding: bool) {
        // A late delivery repeats what the feeder said before the last review, which would make the
        // feeder look behind. In an overloaded fleet every cache would then change feeders.
        let feeder = self.feeders.current().and_then(|feeder| self.nodes.get(&feeder));
        if riding && feeder.is_some_and(|it| it.answered() < self.reviewed_at) {
            return;
        }
        self.reviewed_at = now;
        if self.applying.is_some() {
            self.feeders.keep_busy();
        }
        let (applied, nodes) = (self.head.history.position(), self.progress());
        let warned = self.nodes.values().any(Leases::has_warned);
        let better = (warned.then(|| self.feeders.heed_warning(now, &nodes)).flatten())
            .or_else(|| self.feeders.review(now, self.turns.round(), applied, &nodes));
        self.follow(better);
    }

    /// The deadline is near, so the nodes whose leases are running out are asked at once.
    ///
    /// Overloaded nodes bring a whole fleet here together, so a first rescue asks only a majority.
    /// The feeder is asked at the next turn, and its reply shows whether it is at fault.
    fn rescue(&mut self, now: Moment) {
        let Length::Adaptive(length) = &mut self.length else { return };
        let Head { history, membership } = &self.head;
        let (roster, feeder) = (&membership.roster, self.feeders.current());
        let is_first = length.rescue(now, history.position());
        let mut needed: Vec<_> = (self.nodes.iter_mut())
            .filter(|(_, it)| it.is_ready() && it.usable_until(history) < length.next_rescue())
            .collect();
        if is_first {
            self.turns.restart(now, roster);
            self.feeders.suspect();
            needed.sort_by_key(|(node, it)| {
                (!roster.0.contains(node), it.renewed().is_none(), Some(**node) == feeder)
            });
            needed.truncate(roster.majority());
        }
        needed.into_iter().for_each(|(_, leases)| leases.renew());
    }

    fn rescue_at(&self) -> Option<Moment> {
        let Length::Adaptive(length) = &self.length else { return None };
        let is_behind = |leases: &Leases| leases.last_answer() == Some(Err(Withheld::Behind));
        let was_behind = self.nodes.values().any(is_behind);
        Some(length.rescue_at(self.deadline, was_behind.then(|| self.head.history.position())))
    }

    fn riding_until(&self) -> Moment {
        let Length::Adaptive(length) = &self.length else { return Moment::ZERO };
        length.riding_until()
    }

    /// The next request, which goes by `way` unless the length is fixed.
    fn request(&self, now: Moment, way: Renewal) -> LeaseRequest {
        let (length, renewal) = match &self.length {
            Length::Fixed(length) => (*length, Renewal::Fixed),
            Length::Adaptive(length) if way == Renewal::Direct => (length.direct(now), way),
            Length::Adaptive(length) => (length.relayed(now), way),
        };
        let (refusing, unheard_for) = (self.deadline <= now, now.since(self.heard_at));
        LeaseRequest {
            incarnation: self.incarnation,
            id: RequestId(self.last_request.0 + 1),
            length,
            applied: self.head.history.mark(),
            condition: Condition {
                refusing,
                unheard_for,
                renewal,
                is_agent: self.is_agent,
                ..self.pauses.condition(now)
            },
        }
    }
}
