//! The links that a site's cache keeps to the nodes, which are its refuge if the site's relays fail.
//!
//! A dial takes several round trips, and a fleet's dials at once would keep the nodes from recovering. So a
//! cache dials while all is well, and keeps so many idle links that no minority of the nodes has them all.
//! While its site lacks a standby relay it wants one to every node. Either way it dials one node at a time,
//! in its own turn, so a site makes about 20 dials a second whatever has happened. A cache dials all nodes
//! at once only if its site is small, or if nobody at all answers it.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{Contact, Homes, rank};
use crate::{Backoff, GRACE_PERIOD, Moment, NodeAddress, NodeName, Readiness, RelayId};

/// A site may lack a standby for this long, as it does when a cache starts.
const ILL_AFTER: Duration = Duration::from_millis(250);

/// A link that is of no use, or no longer wanted, is kept for this long.
const KEPT_FOR: Duration = Duration::from_secs(3);

/// A cache has one turn in this long for each server of its site.
const SPREAD_FOR_EACH: Duration = Duration::from_millis(50);
const MOST_SERVERS: u32 = 1_200;

/// It lets so many pass between two questions on an idle link, and between two dials in an outage.
const TURNS_OF_REST: u32 = 4;

/// A relay closes a link that has been idle for 30 s.
const LONGEST_REST: Duration = Duration::from_secs(20);

/// A site with no more servers than this can swamp nobody.
pub(super) const SMALL_SITE: u32 = 16;

#[derive(Clone, Debug)]
pub(super) struct Lifelines {
    /// Each node, and when it is given up unless it is of use by then.
    nodes: BTreeMap<NodeName, Moment>,
    /// Until then it wants every node, without waiting for its turn.
    all_until: Option<Moment>,
    /// When the site last had a home and a standby.
    site_well_at: Moment,
    /// The next is dialed in the cache's first turn after this.
    dial_after: Moment,
    /// How many nodes have been dialed, and how many given up since it last had enough that were well.
    dialed: usize,
    failures: u32,
}

impl Lifelines {
    pub(super) fn new(now: Moment) -> Self {
        let dial_after = now + ILL_AFTER;
        Self {
            nodes: BTreeMap::new(),
            all_until: None,
            site_well_at: now,
            dial_after,
            dialed: 0,
            failures: 0,
        }
    }

    pub(super) fn wants_all(&self) -> bool {
        self.all_until.is_some()
    }

    pub(super) fn nodes(&self) -> impl Iterator<Item = NodeName> {
        self.nodes.keys().copied()
    }

    /// Returns whether `relay` was inside one of its nodes.
    pub(super) fn give_up(&mut self, now: Moment, relay: RelayId) -> bool {
        let was_kept = matches!(relay, RelayId::Node(node) if self.nodes.remove(&node).is_some());
        if was_kept {
            let pause = Backoff::new(SPREAD_FOR_EACH, KEPT_FOR).delay(self.failures);
            self.dial_after = self.dial_after.max(now + pause);
            self.failures = self.failures.saturating_add(1);
        }
        was_kept
    }

    /// Gives up the nodes that have been of no use for too long. While the site's relays cannot serve
    /// either, the trouble is probably at all the nodes, and it is enough that one answers.
    fn prune(&mut self, now: Moment, contacts: &[Contact], is_site_serving: bool) {
        let is_of_use = |it: &Contact| it.is_well(now) || !is_site_serving && it.answers(now);
        for node in Vec::from_iter(self.nodes()) {
            if link(contacts, node).is_some_and(is_of_use) {
                self.nodes.insert(node, now + KEPT_FOR);
            } else if now >= self.nodes[&node] {
                self.give_up(now, RelayId::Node(node));
            }
        }
    }

    /// It goes round the `names`.
    fn dial_next(&mut self, now: Moment, names: &[NodeName]) {
        let name = |nth: usize| names[nth % names.len()];
        let mut round = self.dialed..self.dialed + names.len();
        if let Some(nth) = round.find(|&nth| !self.nodes.contains_key(&name(nth))) {
            self.nodes.insert(name(nth), now + KEPT_FOR);
            self.dialed = nth + 1;
            self.dial_after = now + SPREAD_FOR_EACH;
        }
    }
}

impl Homes {
    pub(super) fn review_lifelines(&mut self, now: Moment, nodes: &[NodeAddress]) {
        let is_away = self.uses_nodes();
        let Some(mut lifelines) = self.lifelines.take() else { return };
        let site = || self.contacts.iter().filter(|it| !it.is_node());
        let servers = self.site_size();
        let well = site().filter(|it| it.is_well(now)).count();
        if well >= 2 {
            lifelines.site_well_at = now;
        }
        let is_starting = self.lease.is_zero();
        // When a whole fleet starts, its relays are slow to accept it.
        let ill_after = if servers == 0 { GRACE_PERIOD } else { ILL_AFTER };
        let is_ill = now >= lifelines.site_well_at + ill_after || well == 0 && !is_starting;
        if is_ill && (servers <= SMALL_SITE || !self.contacts.iter().any(|it| it.answers(now))) {
            lifelines.all_until = Some(now + KEPT_FOR);
        }
        lifelines.all_until.take_if(|until| now >= *until && !is_away);
        lifelines.prune(now, &self.contacts, well > 0);
        let wanted = if is_ill || is_away { nodes.len() } else { nodes.len().div_ceil(2) };
        self.keep_the_best(now, &mut lifelines, wanted);
        let rivals = match well {
            // A cache that starts without a relay adds one dial to those that it makes anyway.
            0 if is_starting
                && lifelines.dialed == 0
                && site().all(|it| it.readiness >= Readiness::CutOff) =>
            {
                0
            }
            0 if !is_away => servers.saturating_mul(TURNS_OF_REST),
            _ => servers,
        };
        let turn = self.next_own_turn(lifelines.dial_after, rivals);
        let is_tentative = servers == 0 && !is_ill;
        lifelines.dial_after = lifelines.dial_after.max(now);
        if now >= turn && lifelines.nodes.len() < if is_tentative { 1 } else { wanted } {
            let mut names = Vec::from_iter(nodes.iter().map(|it| it.name));
            names.sort_by_key(|name| rank(self.chooser, name.as_str()));
            lifelines.dial_next(now, &names);
        }
        // H4: its relays ask the nodes in its place, unless it has turned from them.
        let rests = servers > SMALL_SITE && !lifelines.wants_all() && !self.follows_a_node();
        let period =
            (SPREAD_FOR_EACH * servers.min(MOST_SERVERS) * TURNS_OF_REST).min(LONGEST_REST);
        for contact in self.contacts.iter_mut() {
            let is_lifeline = lifelines.nodes().any(|node| contact.id == RelayId::Node(node));
            contact.rest(if rests && is_lifeline { period } else { Duration::ZERO });
        }
        self.lifelines = Some(lifelines);
    }

    /// How many servers its site has, or 0 until a relay has said.
    pub(super) fn site_size(&self) -> u32 {
        self.contacts.iter().filter(|it| !it.is_node()).map(|it| it.servers).max().unwrap_or(0)
    }

    /// Takes its pick of the links that it has anyway, and lets go of any beyond the `wanted`.
    fn keep_the_best(&self, now: Moment, lifelines: &mut Lifelines, wanted: usize) {
        let mut well =
            Vec::from_iter(self.contacts.iter().filter(|it| it.is_well(now)).filter_map(|it| {
                let RelayId::Node(node) = it.id else { return None };
                Some((
                    it.talk.is_none(),
                    !lifelines.nodes.contains_key(&node),
                    it.distance.get(),
                    node,
                ))
            }));
        well.sort_unstable();
        if well.len() >= wanted {
            lifelines.nodes.clear();
            lifelines.failures = 0;
        }
        lifelines.nodes.extend(well.iter().take(wanted).map(|&(.., node)| (node, now + KEPT_FOR)));
    }

    /// The cache's first turn `after` then, among so many `servers` that have theirs at other moments.
    pub(super) fn next_own_turn(&self, after: Moment, servers: u32) -> Moment {
        let period = ((SPREAD_FOR_EACH * servers.min(MOST_SERVERS)).as_nanos() as u64).max(1);
        let own = rank(self.chooser, "") % period;
        after + Duration::from_nanos((own + period - after.0 % period) % period)
    }
}

fn link(contacts: &[Contact], node: NodeName) -> Option<&Contact> {
    contacts.iter().find(|it| it.id == RelayId::Node(node))
}
