//! When a cache asks for leases, and by which way.
//!
//! An adaptive cache answers each delivery of grants with a request through its feeder. If the
//! deadline comes near all the same, it asks the nodes directly, which is called a rescue. If the
//! feed stays quiet, it renews directly with one node after another, as a fixed lease always does.

use super::{Length, Replica};
use crate::cache::{Effect, Leases};
use crate::policy::tuning::SHORTEST_ADAPTIVE;
use crate::{
    Grant, Head, Health, LeaseLength, LeaseRequest, Moment, NodeName, Renewal, RequestId, ToFeeder,
    ToGrantor, Withheld,
};

impl Replica {
    /// When [`Self::tick`] is next due. Every event may move it. While leases ride on the feed it
    /// keeps moving away, so that no timer wakes the cache.
    pub fn next_tick(&self) -> Moment {
        let slot = self.rota.next_slot.max(self.riding_until());
        let silent_at = self.feeders.silent_at(self.is_relayed(), &self.nodes);
        self.rescue_at().into_iter().chain(silent_at).fold(slot, Moment::min)
    }

    /// Renews the leases that the feed has not, and once a period reconsiders the feeder.
    pub fn tick(&mut self, now: Moment) {
        if self.left {
            return;
        }
        self.pauses.running(now);
        if self.applying.is_some() {
            self.feeders.hear(now);
        }
        if self.feeders.is_silent(now, self.is_relayed(), &self.nodes) {
            self.feed_lost(now);
            // The replies come with the next feeder's range, which saves a round trip after that.
            self.nodes.values_mut().for_each(Leases::renew);
        }
        if self.rescue_at().is_some_and(|at| at <= now) {
            self.rescue(now);
        }
        if now >= self.rota.next_slot {
            self.use_slot(now);
        }
        self.probe_unknown_nodes(now);
        self.ask_for_leases(now);
    }

    /// H4. Unlike the rota, this never backs off, since a new cluster counts on it.
    fn probe_unknown_nodes(&mut self, now: Moment) {
        for (&node, leases) in &mut self.nodes {
            leases.renew_if_unknown(now);
            if leases.is_silent(now) && leases.give_up_if_late(now) {
                self.effects.push_back(Effect::Redial(node));
            }
        }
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
        let Length::Adaptive(length, rescues) = &mut self.length else { return };
        let granted = |node: &_| grants.iter().any(|it| it.node == *node && it.reply.floor.is_ok());
        if self.head.membership.roster.reached_by_majority(granted) {
            rescues.ride(now, length);
            self.feeders.note_news();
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
        let (length, rescues) = match &mut self.length {
            Length::Adaptive(length, rescues) => (length, rescues),
            &mut Length::Fixed(fixed) => return self.follow_grants(now, fixed),
        };
        let sent = |node: &NodeName| self.nodes.get(node).map_or(Moment::ZERO, Leases::answered);
        let granted = |node: &NodeName| self.nodes.get(node)?.last_length();
        let roster = &self.head.membership.roster;
        let sent = roster.reached_by_majority(sent);
        rescues.answered(sent);
        length.distance = self.feeders.distance;
        length.renewed(sent, roster.reached_by_majority(granted));
        self.rota.rescale(length.scale());
        self.pauses.scale = length.scale();
    }

    /// A server that has used up its credit gets less than the `fixed` length, and must renew sooner.
    fn follow_grants(&mut self, now: Moment, fixed: LeaseLength) {
        let shortest = self.nodes.values().filter_map(Leases::last_length).min().unwrap_or(fixed);
        let length = shortest.max(LeaseLength::clamped(SHORTEST_ADAPTIVE)).min(fixed);
        self.rota.follow(now, length, &self.head.membership.roster);
    }

    /// When most nodes are slow to answer, the fault is not the feeder's, and neither more requests
    /// nor another feeder's handshake would help. Rescues go on regardless.
    fn is_backing_off(&self, now: Moment) -> bool {
        let is_resting = |node: &_| self.nodes.get(node).is_some_and(|it| it.is_resting(now));
        self.is_relayed() && self.head.membership.roster.reached_by_majority(is_resting)
    }

    fn use_slot(&mut self, now: Moment) {
        if self.applying.is_some() {
            self.feeders.note_news();
        }
        if self.feeders.has_stalled(now, self.head.history.position(), &self.nodes) {
            self.feed_lost(now);
        }
        if self.is_backing_off(now) {
            return self.rota.skip(now, &self.head.membership.roster);
        }
        let riding = now < self.riding_until();
        let mut first = None;
        if self.rota.begin(now, &self.head.membership.roster) {
            self.review_feeder(now, riding);
            self.pursue_the_rest(now, riding);
            // The next review judges the feeder by its reply.
            first = self.feeders.current;
        }
        if !riding {
            for node in self.rota.pick(now, &self.head.membership.roster, &self.nodes, first) {
                self.nodes.entry(node).or_default().renew();
            }
        }
    }

    /// Nodes that have no slot are asked every period: those that are silent or withholding, and
    /// those that may be about to join the roster (R3). A feeder that relays asks them all anyway.
    fn pursue_the_rest(&mut self, now: Moment, riding: bool) {
        for (&node, leases) in &mut self.nodes {
            let has_slot =
                leases.renewed().is_some() && self.head.membership.roster.0.contains(&node);
            if !(has_slot || riding) || leases.needs_keepalive(now) {
                leases.renew();
            }
            if leases.give_up_if_late(now) {
                self.effects.push_back(Effect::Redial(node));
            }
        }
    }

    fn review_feeder(&mut self, now: Moment, riding: bool) {
        // A late delivery repeats what the feeder said before the last review, which would make the
        // feeder look behind. In an overloaded fleet every cache would then change feeders.
        let feeder = self.feeders.current.and_then(|feeder| self.nodes.get(&feeder));
        if riding && feeder.is_some_and(|it| it.answered() < self.reviewed_at) {
            return;
        }
        self.reviewed_at = now;
        if self.applying.is_some() {
            self.feeders.busy = true;
        }
        // One node's warning may come of its own slowness.
        let has_warned = |node: &_| self.nodes.get(node).is_some_and(Leases::has_warned);
        let roster = &self.head.membership.roster;
        if roster.reached_by_majority(has_warned) {
            self.feeders.heed_warning(now, roster, &self.nodes);
        }
        let applied = self.head.history.position();
        let better = self.feeders.review(now, self.rota.period, applied, roster, &self.nodes);
        self.follow(better);
    }

    /// The deadline is near, so the nodes whose leases are running out are asked at once.
    ///
    /// Overloaded nodes bring a whole fleet here together, so a first rescue spares the feeder. That
    /// is asked at the next slot, and its reply shows whether it is at fault. All the others are
    /// needed, since one may have failed too, and by then the rest may have vouched beyond the cache.
    fn rescue(&mut self, now: Moment) {
        let Length::Adaptive(length, rescues) = &mut self.length else { return };
        let Head { history, membership } = &self.head;
        let roster = &membership.roster;
        let feeder = self.feeders.current;
        let is_first = rescues.begin(now, length, history.position());
        let mut needed: Vec<_> = (self.nodes.iter_mut())
            .filter(|(_, it)| it.is_ready() && it.usable_until(history) < rescues.not_before)
            .collect();
        if is_first {
            self.rota.restart(now, roster);
            self.feeders.active = false;
            needed.sort_by_key(|(node, it)| {
                let is_feeder = Some(**node) == feeder;
                (!roster.0.contains(node), it.renewed().is_none(), it.is_slow(), is_feeder)
            });
            needed.truncate(roster.majority().max(roster.0.len() - 1));
        }
        needed.into_iter().for_each(|(_, leases)| leases.renew());
    }

    fn rescue_at(&self) -> Option<Moment> {
        let Length::Adaptive(length, rescues) = &self.length else { return None };
        let is_behind = |leases: &Leases| leases.last_answer() == Some(Err(Withheld::Behind));
        let was_behind = self.nodes.values().any(is_behind);
        Some(rescues.due(self.deadline, length, was_behind.then(|| self.head.history.position())))
    }

    fn riding_until(&self) -> Moment {
        let Length::Adaptive(_, rescues) = &self.length else { return Moment::ZERO };
        rescues.riding_until
    }

    /// The next request, which goes by `way` unless the length is fixed.
    fn request(&self, now: Moment, way: Renewal) -> LeaseRequest {
        let (length, renewal) = match &self.length {
            Length::Fixed(length) => (*length, Renewal::Fixed),
            Length::Adaptive(length, _) => (length.ask(now), way),
        };
        let refusing = self.deadline <= now;
        let own = self.histories.heard().first().filter(|_| refusing);
        let unheard_for = now.since(self.heard_at);
        LeaseRequest {
            incarnation: self.incarnation,
            id: RequestId(self.last_request.0 + 1),
            length,
            applied: self.head.history.mark(),
            health: Health {
                refusing,
                term: if refusing { self.head.history.term() } else { 0 },
                follows: own.map(|&origin| (origin, self.head.history.generation())),
                unheard_for,
                renewal,
                is_agent: self.is_agent,
                distance: self.feeders.distance,
                ..self.pauses.health(now)
            },
        }
    }
}
