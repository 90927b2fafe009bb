//! When a cache asks for leases and by which way, and which node it follows. No rule depends on it.
//!
//! An adaptive cache answers each delivery of grants with a request through its feeder. If the
//! deadline comes near all the same, it asks the nodes directly, which is called a rescue. If the
//! feed stays quiet, it renews directly with one node after another, as a fixed lease always does.

use std::collections::VecDeque;

use super::holder::LeaseHolder;
use super::{Effect, Leases};
use crate::policy::PauseDetector;
use crate::policy::feeder::Feeders;
use crate::policy::length::LeaseBackoff;
use crate::policy::rescue::Rescues;
use crate::policy::rota::Rota;
use crate::policy::tuning::SHORTEST_ADAPTIVE;
use crate::{
    ClockTrust, Head, Health, Incarnation, LeaseLength, LeaseRequest, Moment, NodeName, NodeReply,
    Renewal, RequestId, ToFeeder, ToGrantor, Withheld,
};

/// What the renewer may read and use of the rest of its cache.
pub(super) struct CacheParts<'a> {
    pub(super) incarnation: Incarnation,
    /// Describes the published state.
    pub(super) head: &'a Head,
    pub(super) is_applying: bool,
    pub(super) has_left: bool,
    pub(super) holder: &'a mut LeaseHolder,
    pub(super) effects: &'a mut VecDeque<Effect>,
}

/// One incarnation's timers and estimates.
#[derive(Clone, Debug)]
pub(super) struct Renewer {
    pub(super) is_agent: bool,
    pub(super) clock: ClockTrust,
    /// When any node was last heard.
    pub(super) heard_at: Moment,
    pub(super) pauses: PauseDetector,
    pub(super) feeders: Feeders,
    length: Length,
    rota: Rota,
    /// When the feeder was last reconsidered.
    reviewed_at: Moment,
}

/// How long a lease to ask for.
#[derive(Clone, Debug)]
enum Length {
    /// The operator's choice. Such leases are renewed on the direct links alone.
    Fixed(LeaseLength),
    Adaptive(LeaseBackoff, Rescues),
}

impl Renewer {
    pub(super) fn new(
        now: Moment,
        process_started: Moment,
        incarnation: Incarnation,
        fixed: Option<LeaseLength>,
        head: &Head,
    ) -> Self {
        let length = fixed.unwrap_or(LeaseLength::DEFAULT);
        let adaptive = Length::Adaptive(LeaseBackoff::default(), Rescues::default());
        Self {
            is_agent: false,
            clock: ClockTrust::Steady,
            heard_at: now,
            pauses: PauseDetector::new(process_started, length),
            feeders: Feeders::new(incarnation, head.history.position()),
            length: fixed.map_or(adaptive, Length::Fixed),
            rota: Rota::new(now, length),
            reviewed_at: Moment::ZERO,
        }
    }

    pub(super) fn next_tick(&self, head: &Head, holder: &LeaseHolder) -> Moment {
        let slot = self.rota.next_slot.max(self.feed_trusted_until());
        let silent_at = self.feeders.silent_at(self.is_relayed(), &holder.nodes);
        self.rescue_at(head, holder).into_iter().chain(silent_at).fold(slot, Moment::min)
    }

    /// A node has answered on its lease link, and the deadline is up to date.
    pub(super) fn after_direct_reply(&mut self, now: Moment, cache: &mut CacheParts<'_>) {
        self.adapt(now, cache);
        self.find_first_feeder(now, cache);
        self.ask_for_leases(now, cache);
    }

    /// The feeder has delivered `grants`, and the deadline is up to date.
    pub(super) fn after_delivery(
        &mut self,
        now: Moment,
        grants: &[NodeReply],
        cache: &mut CacheParts<'_>,
    ) {
        self.adapt(now, cache);
        self.answer_delivery(now, grants, cache);
        self.tick(now, cache);
    }

    /// Gives up on the feeder, and follows the best node that is left.
    pub(super) fn change_feeder(&mut self, now: Moment, cache: &mut CacheParts<'_>) {
        self.feeders.back_off(now);
        let next = self.feeders.choose(now, &cache.head.membership.roster, &cache.holder.nodes);
        self.follow(next, cache);
    }

    pub(super) fn tick(&mut self, now: Moment, cache: &mut CacheParts<'_>) {
        self.pauses.running(now);
        if cache.is_applying {
            self.feeders.hear(now);
        }
        if self.feeders.is_silent(now, self.is_relayed(), &cache.holder.nodes) {
            self.change_feeder(now, cache);
            // The replies come with the next feeder's range, which saves a round trip after that.
            cache.holder.nodes.values_mut().for_each(Leases::renew);
        }
        if self.rescue_at(cache.head, cache.holder).is_some_and(|at| at <= now) {
            self.rescue(now, cache);
        }
        if now >= self.rota.next_slot {
            self.use_slot(now, cache);
        }
        self.probe_unknown_nodes(now, cache);
        self.ask_for_leases(now, cache);
    }

    /// H4. Unlike the rota, this never backs off, since a new cluster counts on it.
    fn probe_unknown_nodes(&mut self, now: Moment, cache: &mut CacheParts<'_>) {
        for (&node, leases) in &mut cache.holder.nodes {
            leases.renew_if_unknown(now);
            if leases.is_silent(now) && leases.give_up_if_late(now) {
                cache.effects.push_back(Effect::Redial(node));
            }
        }
    }

    pub(super) fn ask_for_leases(&mut self, now: Moment, cache: &mut CacheParts<'_>) {
        if cache.holder.nodes.values().any(Leases::is_ready) {
            self.pauses.present(now);
        }
        // While the feed brings the leases, this only keeps a link open. It must not pass for a rescue.
        let renewal =
            if now < self.feed_trusted_until() { Renewal::Relayed } else { Renewal::Direct };
        let request = self.request(now, renewal, cache);
        if !cache.has_left {
            cache.holder.ask_directly(now, |node, id| {
                let request = LeaseRequest { id, ..request };
                cache.effects.push_back(Effect::Tell(node, ToGrantor::Request(request)));
            });
        }
    }

    /// Answers a delivery with a request. If a majority's `grants` came, the feed is trusted for more.
    fn answer_delivery(&mut self, now: Moment, grants: &[NodeReply], cache: &mut CacheParts<'_>) {
        let Length::Adaptive(length, rescues) = &mut self.length else { return };
        let granted = |node: &_| grants.iter().any(|it| it.node == *node && it.reply.floor.is_ok());
        if cache.head.membership.roster.reached_by_majority(granted) {
            rescues.trust_feed(now, length);
            self.feeders.note_news();
        }
        self.heard_at = now;
        self.pauses.present(now);
        let id = cache.holder.ask_through_feeder(now);
        let request = LeaseRequest { id, ..self.request(now, Renewal::Relayed, cache) };
        cache.effects.push_back(Effect::Report(ToFeeder::Renew(request)));
    }

    /// Fits the lease length, and the thresholds that stretch with it, to the latest renewal.
    fn adapt(&mut self, now: Moment, cache: &CacheParts<'_>) {
        let (length, rescues) = match &mut self.length {
            Length::Adaptive(length, rescues) => (length, rescues),
            &mut Length::Fixed(fixed) => return self.follow_grants(now, fixed, cache),
        };
        let sent =
            |node: &NodeName| cache.holder.nodes.get(node).map_or(Moment::ZERO, Leases::answered);
        let granted = |node: &NodeName| cache.holder.nodes.get(node)?.last_length();
        let roster = &cache.head.membership.roster;
        let sent = roster.reached_by_majority(sent);
        rescues.answered(sent);
        length.distance = self.feeders.distance;
        length.renewed(sent, roster.reached_by_majority(granted));
        self.rota.rescale(length.scale());
        self.pauses.scale = length.scale();
    }

    /// A server that has used up its credit gets less than the `fixed` length, and must renew sooner.
    fn follow_grants(&mut self, now: Moment, fixed: LeaseLength, cache: &CacheParts<'_>) {
        let shortest =
            cache.holder.nodes.values().filter_map(Leases::last_length).min().unwrap_or(fixed);
        let length = shortest.max(LeaseLength::clamped(SHORTEST_ADAPTIVE)).min(fixed);
        self.rota.follow(now, length, &cache.head.membership.roster);
    }

    /// When most nodes are slow to answer, the fault is not the feeder's, and neither more requests
    /// nor another feeder's handshake would help. Rescues go on regardless.
    fn is_backing_off(&self, now: Moment, cache: &CacheParts<'_>) -> bool {
        let is_resting =
            |node: &_| cache.holder.nodes.get(node).is_some_and(|it| it.is_resting(now));
        self.is_relayed() && cache.head.membership.roster.reached_by_majority(is_resting)
    }

    fn use_slot(&mut self, now: Moment, cache: &mut CacheParts<'_>) {
        if cache.is_applying {
            self.feeders.note_news();
        }
        if self.feeders.has_stalled(now, cache.head.history.position(), &cache.holder.nodes) {
            self.change_feeder(now, cache);
        }
        if self.is_backing_off(now, cache) {
            return self.rota.skip(now, &cache.head.membership.roster);
        }
        let trusts_feed = now < self.feed_trusted_until();
        let mut first = None;
        if self.rota.begin(now, &cache.head.membership.roster) {
            self.review_feeder(now, trusts_feed, cache);
            self.pursue_the_rest(now, trusts_feed, cache);
            // The next review judges the feeder by its reply.
            first = self.feeders.current;
        }
        if !trusts_feed {
            for node in
                self.rota.pick(now, &cache.head.membership.roster, &cache.holder.nodes, first)
            {
                cache.holder.nodes.entry(node).or_default().renew();
            }
        }
    }

    /// Nodes that have no slot are asked every period: those that are silent or withholding, and
    /// those that may be about to join the roster (R3). A feeder that relays asks them all anyway.
    fn pursue_the_rest(&mut self, now: Moment, trusts_feed: bool, cache: &mut CacheParts<'_>) {
        for (&node, leases) in &mut cache.holder.nodes {
            let has_slot =
                leases.renewed().is_some() && cache.head.membership.roster.0.contains(&node);
            if !(has_slot || trusts_feed) || leases.needs_keepalive(now) {
                leases.renew();
            }
            if leases.give_up_if_late(now) {
                cache.effects.push_back(Effect::Redial(node));
            }
        }
    }

    fn review_feeder(&mut self, now: Moment, trusts_feed: bool, cache: &mut CacheParts<'_>) {
        // A late delivery repeats what the feeder said before the last review, which would make the
        // feeder look behind. In an overloaded fleet every cache would then change feeders.
        let feeder = self.feeders.current.and_then(|feeder| cache.holder.nodes.get(&feeder));
        if trusts_feed && feeder.is_some_and(|it| it.answered() < self.reviewed_at) {
            return;
        }
        self.reviewed_at = now;
        if cache.is_applying {
            self.feeders.busy = true;
        }
        // One node's warning may come of its own slowness.
        let has_warned = |node: &_| cache.holder.nodes.get(node).is_some_and(Leases::has_warned);
        let roster = &cache.head.membership.roster;
        if roster.reached_by_majority(has_warned) {
            self.feeders.heed_warning(now, roster, &cache.holder.nodes);
        }
        let applied = cache.head.history.position();
        let better =
            self.feeders.review(now, self.rota.period, applied, roster, &cache.holder.nodes);
        self.follow(better, cache);
    }

    /// The deadline is near, so the nodes whose leases are running out are asked at once.
    ///
    /// Overloaded nodes bring a whole fleet here together, so a first rescue spares the feeder. That
    /// is asked at the next slot, and its reply shows whether it is at fault. All the others are
    /// needed, since one may have failed too, and by then the rest may have vouched beyond the cache.
    fn rescue(&mut self, now: Moment, cache: &mut CacheParts<'_>) {
        let Length::Adaptive(length, rescues) = &mut self.length else { return };
        let Head { history, membership } = cache.head;
        let roster = &membership.roster;
        let feeder = self.feeders.current;
        let is_first = rescues.begin(now, length, history.position());
        let mut needed: Vec<_> = (cache.holder.nodes.iter_mut())
            .filter(|(_, it)| it.is_ready() && it.usable().until < rescues.not_before)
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

    fn rescue_at(&self, head: &Head, holder: &LeaseHolder) -> Option<Moment> {
        let Length::Adaptive(length, rescues) = &self.length else { return None };
        let is_behind = |leases: &Leases| leases.last_answer() == Some(Err(Withheld::Behind));
        let was_behind = holder.nodes.values().any(is_behind);
        Some(rescues.due(holder.deadline(), length, was_behind.then(|| head.history.position())))
    }

    /// Once a majority has answered, there is a node to choose that is known not to be slow.
    fn find_first_feeder(&mut self, now: Moment, cache: &mut CacheParts<'_>) {
        let nodes = &cache.holder.nodes;
        let roster = &cache.head.membership.roster;
        let answers = |node: &_| nodes.get(node).and_then(Leases::last_told).is_some();
        if self.feeders.current.is_none() && roster.reached_by_majority(answers) {
            let first = self.feeders.choose(now, roster, nodes);
            self.follow(first, cache);
        }
    }

    pub(super) fn follow(&self, feeder: Option<NodeName>, cache: &mut CacheParts<'_>) {
        let incarnation = cache.incarnation;
        let applied = cache.head.history.mark();
        let relayed = self.is_relayed();
        let origin = cache.head.history.origin();
        let first = ToFeeder::Follow { incarnation, origin, applied, relayed };
        cache.effects.extend(feeder.map(|node| Effect::Follow(node, first)));
    }

    /// Whether its leases come with the feed.
    fn is_relayed(&self) -> bool {
        matches!(self.length, Length::Adaptive(..))
    }

    fn feed_trusted_until(&self) -> Moment {
        let Length::Adaptive(_, rescues) = &self.length else { return Moment::ZERO };
        rescues.feed_trusted_until
    }

    /// The next request, yet to be numbered. It goes by `way` unless the length is fixed.
    fn request(&self, now: Moment, way: Renewal, cache: &CacheParts<'_>) -> LeaseRequest {
        let (length, renewal) = match &self.length {
            Length::Fixed(length) => (*length, Renewal::Fixed),
            Length::Adaptive(length, _) => (length.ask(now), way),
        };
        let refusing = cache.holder.deadline() <= now;
        let unheard_for = now.since(self.heard_at);
        LeaseRequest {
            incarnation: cache.incarnation,
            id: RequestId::default(),
            length,
            applied: cache.head.history.mark(),
            health: Health {
                refusing,
                term: if refusing { cache.head.history.term() } else { 0 },
                generation: refusing.then(|| cache.head.history.generation()),
                unheard_for,
                renewal,
                is_agent: self.is_agent,
                clock: self.clock,
                distance: self.feeders.distance,
                ..self.pauses.health(now)
            },
        }
    }
}
