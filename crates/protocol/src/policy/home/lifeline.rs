//! The one idle link that a site's cache keeps to a node, and when the cache calls on it.
//!
//! A dial takes several round trips, and a fleet's dials at once swamp the nodes. So the link is made
//! while all is well, and one that is lost in an outage is not replaced until that is over. Once the
//! site's next lease is overdue, the node is asked too, whatever the site's relays seem to be doing.

use std::time::Duration;

use super::refuge::DIAL_NODES_AFTER;
use super::{Contact, Homes, rank};
use crate::{Backoff, Moment, NodeAddress, NodeName, RelayId};

/// A move within the site takes less than this, so one relay's failure costs the site's line nothing.
const SITE_OVERDUE_AFTER: Duration = Duration::from_millis(100);

/// A node that has been unable to serve for this long, since it was dialed, is given up for the next.
const NODE_TRIED_FOR: Duration = Duration::from_secs(3);

/// The pause before the next is dialed.
const PAUSE: Backoff = Backoff::new(Duration::from_millis(50), Duration::from_secs(30));

/// The caches that have lost a node spread their dials over this long for each server of their site.
const SPREAD_FOR_EACH: Duration = Duration::from_millis(50);
const WIDEST_SPREAD: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug)]
pub(super) struct Lifeline {
    pub(super) node: Option<NodeName>,
    /// When that is given up, or else when the next is dialed.
    until: Moment,
    /// How many nodes have been given up, and how many since one was last well.
    given_up: usize,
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
            node: None,
            until: now + DIAL_NODES_AFTER,
            given_up: 0,
            failures: 0,
            site_overdue_at: now + DIAL_NODES_AFTER,
            was_site_overdue: false,
            served_at: now,
        }
    }

    pub(super) fn leads_to(&self, relay: RelayId) -> bool {
        self.node.map(RelayId::Node) == Some(relay)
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

    /// The node that is to be followed besides a home in the site.
    pub(super) fn stand_in(&self, now: Moment) -> Option<usize> {
        if !self.is_site_overdue(now) || self.home().is_some_and(Contact::is_node) {
            return None;
        }
        self.best_node(now)
    }

    fn best_node(&self, now: Moment) -> Option<usize> {
        let is_fit = |it: &Contact| it.is_node() && it.is_well(now);
        self.best(now, false, |index| is_fit(&self.contacts[index]))
    }

    pub(super) fn review_lifeline(&mut self, now: Moment, nodes: &[NodeAddress]) {
        if !self.has_site {
            return;
        }
        self.lifeline.was_site_overdue = self.is_site_overdue(now);
        // A cache that is starting adds one dial to those that it makes anyway.
        let may_dial = !self.is_site_overdue(now) || self.lease.is_zero();
        let link = self.contacts.iter().find(|it| self.lifeline.leads_to(it.id) && it.is_connected);
        let well = link.filter(|it| it.is_well(now));
        let well = well.or_else(|| Some(&self.contacts[self.best_node(now)?]));
        if let Some(RelayId::Node(node)) = well.map(|it| it.id) {
            let until = now + NODE_TRIED_FOR;
            self.lifeline = Lifeline { node: Some(node), until, failures: 0, ..self.lifeline };
        } else if self.lifeline.node.is_some() {
            if may_dial && now >= self.lifeline.until || !may_dial && link.is_none() {
                self.drop_lifeline(now);
            }
        } else if may_dial && now >= self.lifeline.until && !nodes.is_empty() {
            let mut names = Vec::from_iter(nodes.iter().map(|it| it.name));
            names.sort_by_key(|name| rank(self.chooser, name.as_str()));
            self.lifeline.node = Some(names[self.lifeline.given_up % names.len()]);
            self.lifeline.until = now + NODE_TRIED_FOR;
        } else if !may_dial {
            self.lifeline.until = self.lifeline.until.max(now + self.own_delay());
        }
    }

    pub(super) fn drop_lifeline(&mut self, now: Moment) {
        let Lifeline { given_up, failures, .. } = self.lifeline;
        self.lifeline = Lifeline {
            node: None,
            until: now + PAUSE.delay(failures) + self.own_delay(),
            given_up: given_up.wrapping_add(1),
            failures: failures.saturating_add(1),
            ..self.lifeline
        };
    }

    /// This cache's place among those that have the same reason to dial.
    fn own_delay(&self) -> Duration {
        let site = self.contacts.iter().filter(|it| !it.is_node() && !self.lease.is_zero());
        let servers = site.map(|it| it.servers).max().unwrap_or(0);
        let spread = SPREAD_FOR_EACH.saturating_mul(servers).min(WIDEST_SPREAD);
        spread * (rank(self.chooser, "") % 1_000) as u32 / 1_000
    }
}
