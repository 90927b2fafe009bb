//! The idle links that a site's cache keeps to some nodes, and when the cache calls on them.
//!
//! A dial takes several round trips, and a fleet's dials at once swamp the nodes. So the links are made
//! one by one while all is well, and those that are lost in an outage are not replaced until that is
//! over. There are so many that no minority of the nodes has them all. Once the site's next lease is
//! overdue, a node is asked too, whatever the site's relays seem to be doing.

use std::collections::BTreeMap;
use std::time::Duration;

use super::refuge::DIAL_NODES_AFTER;
use super::{Contact, Homes, patience, rank};
use crate::{Backoff, Moment, NodeAddress, NodeName, RelayId};

/// A move within the site takes less than this, so one relay's failure costs the site's line nothing.
const SITE_OVERDUE_AFTER: Duration = Duration::from_millis(100);

/// A node that has been unable to serve for this long, since it was dialed, is given up for the next.
const NODE_TRIED_FOR: Duration = Duration::from_secs(3);

/// The pause before the next is dialed.
const PAUSE: Backoff = Backoff::new(Duration::from_millis(50), Duration::from_secs(30));

/// A cache has one turn to dial in this long for each server of its site.
const SPREAD_FOR_EACH: Duration = Duration::from_millis(50);
const WIDEST_SPREAD: Duration = Duration::from_secs(60);

#[derive(Clone, Debug)]
pub(super) struct Lifeline {
    /// Each node, and when it is given up unless it is well by then.
    pub(super) nodes: BTreeMap<NodeName, Moment>,
    /// The next is dialed in the cache's first turn after this.
    dial_after: Moment,
    /// How many nodes have been dialed, and how many given up since it last had enough that were well.
    dialed: usize,
    failures: u32,
    /// When the site's relays will have kept the cache waiting for too long.
    pub(super) site_overdue_at: Moment,
    /// Whether they had at the last review.
    was_site_overdue: bool,
    /// When they last served it.
    served_at: Moment,
}

impl Lifeline {
    pub(super) fn new(now: Moment) -> Self {
        Self {
            nodes: BTreeMap::new(),
            dial_after: now + DIAL_NODES_AFTER,
            dialed: 0,
            failures: 0,
            site_overdue_at: now + DIAL_NODES_AFTER,
            was_site_overdue: false,
            served_at: now,
        }
    }

    /// Does nothing unless `relay` is inside one of its nodes.
    pub(super) fn give_up(&mut self, now: Moment, relay: RelayId) {
        if matches!(relay, RelayId::Node(node) if self.nodes.remove(&node).is_some()) {
            self.dial_after = self.dial_after.max(now + PAUSE.delay(self.failures));
            self.failures = self.failures.saturating_add(1);
        }
    }

    /// `relay` has sent a lease or some of the log, and should send more within `next`.
    pub(super) fn note_service(&mut self, now: Moment, relay: &Contact, next: Duration) {
        if !relay.is_node() {
            self.site_overdue_at = now + next + SITE_OVERDUE_AFTER;
            self.served_at = now;
        }
    }

    /// The site is not to blame for the time that the cache itself has not run, since it was `due` to.
    pub(super) fn excuse_stall(&mut self, now: Moment, due: Moment) {
        if due < self.site_overdue_at {
            self.site_overdue_at = self.site_overdue_at + now.since(due.max(self.served_at));
        }
    }
}

impl Homes {
    /// When a home that is slow to grant will have shown, by its silence, that no lease is coming.
    pub(super) fn home_mute_at(&self) -> Option<Moment> {
        let flowing_until = self.stay.as_ref()?.flowing_until;
        Some((self.home()?.news_due_at()? + SITE_OVERDUE_AFTER).max(flowing_until))
    }

    /// A second wait for so distant a lease would outlast the grace period, so the node is asked too.
    pub(super) fn heed_mute_home(&mut self, now: Moment) {
        if self.home_mute_at().is_some_and(|at| at <= now) {
            self.lifeline.site_overdue_at = self.lifeline.site_overdue_at.min(now);
        }
    }

    fn is_site_overdue(&self, now: Moment) -> bool {
        self.has_site && now >= self.lifeline.site_overdue_at
    }

    /// Whether the site has stopped or resumed serving since the last review.
    pub(super) fn has_site_changed(&self, now: Moment) -> bool {
        self.is_site_overdue(now) != self.lifeline.was_site_overdue
    }

    /// The nodes that are to be followed until one has served: the best, and another if that is late.
    pub(super) fn stand_ins(&self, now: Moment) -> [Option<usize>; 2] {
        let at_node = self.stay.as_ref().filter(|stay| self.contacts[stay.contact].is_node());
        if !self.is_site_overdue(now) || at_node.is_some_and(|stay| stay.first_floor.is_some()) {
            return [None; 2];
        }
        let is_prompt = |it: &Contact| {
            it.unanswered_for(now) < it.next_turn + patience(it, 0) || now < it.may_pause_until
        };
        let first = at_node.map(|stay| stay.contact).or_else(|| self.best_node(now, |_| true));
        let is_flowing = at_node.is_some_and(|stay| now < stay.flowing_until);
        let late = first.filter(|&index| !is_prompt(&self.contacts[index]) && !is_flowing);
        [first, late.and_then(|_| self.best_node(now, is_prompt))]
    }

    fn best_node(&self, now: Moment, is_wanted: impl Fn(&Contact) -> bool) -> Option<usize> {
        let is_fit = |it: &Contact| it.is_node() && it.is_well(now) && is_wanted(it);
        self.best(now, false, |index| is_fit(&self.contacts[index]))
    }

    pub(super) fn review_lifeline(&mut self, now: Moment, nodes: &[NodeAddress]) {
        if !self.has_site {
            return;
        }
        if self.has_site_changed(now) && self.is_site_overdue(now) {
            // So however many have failed, one round trip shows which.
            self.contacts.iter_mut().filter(|it| it.is_node()).for_each(Contact::probe_now);
        }
        self.lifeline.was_site_overdue = self.is_site_overdue(now);
        // A cache that is starting adds one dial to those that it makes anyway.
        let is_starting = self.lease.is_zero();
        let may_dial = !self.is_site_overdue(now) || is_starting;
        let wanted = if is_starting { 1 } else { nodes.len().div_ceil(2) };
        let mut unwell = self.review_links(now, may_dial);
        // While it has links to all the nodes, it takes its pick of those.
        while self.lifeline.nodes.len() - unwell.len() < wanted
            && let Some(RelayId::Node(node)) = self.best_other_node(now)
        {
            self.lifeline.nodes.insert(node, now + NODE_TRIED_FOR);
        }
        if self.lifeline.nodes.len() - unwell.len() >= wanted {
            unwell.drain(..).for_each(|node| _ = self.lifeline.nodes.remove(&node));
            self.lifeline.failures = 0;
        }
        if !may_dial || self.lifeline.nodes.len() >= wanted {
            self.lifeline.dial_after = self.lifeline.dial_after.max(now);
        } else if now >= self.next_turn_to_dial() {
            self.dial_next(now, nodes);
        }
    }

    /// Gives up the nodes that have had their time, and returns the others that are not well.
    fn review_links(&mut self, now: Moment, may_dial: bool) -> Vec<NodeName> {
        let link =
            |node| self.contacts.iter().find(|it| it.id == RelayId::Node(node) && it.is_connected);
        let mut unwell = Vec::new();
        let mut lost = Vec::new();
        for (&node, until) in &mut self.lifeline.nodes {
            if link(node).is_some_and(|it| it.is_well(now)) {
                *until = now + NODE_TRIED_FOR;
            } else if may_dial && now >= *until || !may_dial && link(node).is_none() {
                lost.push(node);
            } else {
                unwell.push(node);
            }
        }
        lost.into_iter().for_each(|node| self.lifeline.give_up(now, RelayId::Node(node)));
        unwell
    }

    fn best_other_node(&self, now: Moment) -> Option<RelayId> {
        let is_other = |it: &Contact| self.lifelines().all(|node| it.id != RelayId::Node(node));
        self.best_node(now, is_other).map(|index| self.contacts[index].id)
    }

    /// It goes round the `nodes`, in its own order.
    fn dial_next(&mut self, now: Moment, nodes: &[NodeAddress]) {
        let mut names = Vec::from_iter(nodes.iter().map(|it| it.name));
        names.sort_by_key(|name| rank(self.chooser, name.as_str()));
        let Lifeline { nodes: kept, dial_after, dialed, .. } = &mut self.lifeline;
        let name = |nth: usize| names[nth % names.len()];
        let mut round = *dialed..*dialed + names.len();
        if let Some(nth) = round.find(|&nth| !kept.contains_key(&name(nth))) {
            kept.insert(name(nth), now + NODE_TRIED_FOR);
            *dialed = nth + 1;
            *dial_after = now + PAUSE.delay(0);
        }
    }

    /// Each of a site's caches has its turns at other moments. Its very first dial awaits none.
    fn next_turn_to_dial(&self) -> Moment {
        let Lifeline { dial_after, dialed, ref nodes, .. } = self.lifeline;
        let site = self.contacts.iter().filter(|it| !it.is_node() && !self.lease.is_zero());
        let servers = site.map(|it| it.servers).max().unwrap_or(0);
        let period = SPREAD_FOR_EACH.saturating_mul(servers).min(WIDEST_SPREAD).as_nanos() as u64;
        if period == 0 || dialed == 0 && nodes.is_empty() && self.lifeline.failures == 0 {
            return dial_after;
        }
        let own = rank(self.chooser, "") % period;
        dial_after + Duration::from_nanos((own + period - dial_after.0 % period) % period)
    }
}
