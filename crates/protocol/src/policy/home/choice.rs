//! Which relay would make the best home.

use std::time::Duration;

use super::contact::{NEARBY, PATIENCE};
use super::{Contact, Homes};
use crate::{Moment, Readiness};

/// After a long outage, the site's relays have this long to reach the nodes before its caches turn to
/// those. Each would fetch the whole backlog over the site's line.
const RELAYS_FIRST_FOR: Duration = Duration::from_secs(3);

/// What counts against a relay, from the gravest to the slightest. The least is the best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Fitness {
    is_silent: bool,
    /// All that can grant are alike in this.
    ability: Readiness,
    is_late: bool,
    lacks_log: bool,
    is_outside_site: bool,
    is_far: bool,
    readiness: Readiness,
}

impl Homes {
    /// The fittest of the contacts that `is_allowed`. Among equals it is the one that has failed least of
    /// late, and then the first in the cache's own ranking.
    pub(super) fn best(&self, now: Moment, is_allowed: impl Fn(usize) -> bool) -> Option<usize> {
        let contacts = self.contacts.iter().enumerate();
        let eligible =
            contacts.filter(|&(index, it)| is_allowed(index) && self.is_eligible(now, it));
        let order = |it: &Contact| {
            (self.fitness(now, it, it.is_late(now)), it.trusted_at.max(now), it.rank)
        };
        eligible.min_by_key(|(_, it)| order(it)).map(|(index, _)| index)
    }

    pub(super) fn fitness(&self, now: Moment, relay: &Contact, is_late: bool) -> Fitness {
        let well = self.contacts.iter().filter(|it| it.is_well(now));
        let nearest = well.map(|it| it.distance.get()).min().unwrap_or_default();
        // A starved machine's network is slow too, and its caches must not take its own relay for the only
        // near one of their site.
        let margin = if relay.is_node() { NEARBY } else { PATIENCE };
        Fitness {
            is_silent: relay.is_silent(now),
            ability: relay.readiness.max(Readiness::Reluctant),
            is_late,
            lacks_log: relay.lacks_log,
            is_outside_site: self.lifelines.is_some() && relay.is_node(),
            is_far: relay.distance.get() > 2 * nearest + margin,
            readiness: relay.readiness,
        }
    }

    /// Whether a `relay` may be followed at all.
    pub(super) fn is_eligible(&self, now: Moment, relay: &Contact) -> bool {
        let is_barred = relay.is_node() && self.lifelines.is_some() && self.must_spare(now, relay);
        relay.readiness != Readiness::Starting && now >= relay.compacted_until && !is_barred
    }

    /// Whether a site's cache must keep away from this `node`.
    fn must_spare(&self, now: Moment, node: &Contact) -> bool {
        let site = || self.contacts.iter().filter(|it| !it.is_node() && it.is_connected);
        let is_long_outage = now >= self.served_until + RELAYS_FIRST_FOR && site().next().is_some();
        let is_site_coming = site().any(|it| {
            it.readiness == Readiness::CatchingUp && now < it.advanced_at + RELAYS_FIRST_FOR
        });
        // One node's partial leases are of no use.
        let is_useless = !self.wants_nodes() && !node.readiness.grants();
        is_useless
            || is_long_outage && (is_site_coming || now < node.ready_since + RELAYS_FIRST_FOR)
    }
}
