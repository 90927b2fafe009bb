//! Which relay would make the best home.

use std::time::Duration;

use super::{Contact, Homes};
use crate::{Moment, Readiness};

/// A relay is far if its round trip is more than twice the nearest's, by this much.
const NEARBY: Duration = Duration::from_millis(5);

/// After a long outage, the site's relays have this long to reach the nodes before its caches turn to
/// those. Each would fetch the whole backlog over the site's line.
pub(super) const RELAYS_FIRST_FOR: Duration = Duration::from_secs(3);

impl Homes {
    /// A home that works is kept, unless a better one has been well for a while.
    pub(super) fn best(
        &self,
        now: Moment,
        has_failed: bool,
        is_free: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        let site = || self.contacts.iter().filter(|it| !it.is_node() && it.is_connected);
        let is_long_outage = now >= self.served_until + RELAYS_FIRST_FOR && site().next().is_some();
        let is_site_coming = site().any(|it| {
            it.readiness == Readiness::CatchingUp && now < it.advanced_at + RELAYS_FIRST_FOR
        });
        let is_eligible = |it: &Contact| {
            let must_wait = is_site_coming || now < it.ready_since + RELAYS_FIRST_FOR;
            // One node's partial leases are of no use.
            let is_useless = !self.wants_nodes() && !it.readiness.grants();
            let is_barred = it.is_node() && (is_long_outage && must_wait || is_useless);
            it.readiness != Readiness::Starting && now >= it.compacted_until && !is_barred
        };
        let well = self.contacts.iter().filter(|it| it.is_well(now));
        let nearest = well.map(|it| it.distance.get()).min().unwrap_or_default();
        let home = self.stay.as_ref().map(|stay| stay.contact);
        let order = |&(index, it): &(usize, &Contact)| {
            let is_home = home == Some(index);
            let has_failed = (is_home && has_failed, it.lacks_log);
            let shunned_until = if is_home { now } else { it.shunned_until.max(now) };
            let fitness = (it.is_silent(now), it.readiness.max(Readiness::Reluctant));
            let is_far = it.distance.get() > 2 * nearest + NEARBY;
            let is_elsewhere = self.has_site && it.is_node();
            // One that was late, and has answered since, is better than one that says it is slow.
            let record = (!is_home && it.given_up_at.is_some(), it.readiness, shunned_until);
            (fitness, has_failed, is_elsewhere, is_far, record, it.rank)
        };
        let eligible = self
            .contacts
            .iter()
            .enumerate()
            .filter(|&(index, it)| is_free(index) && is_eligible(it));
        eligible.min_by_key(order).map(|(index, _)| index)
    }
}
