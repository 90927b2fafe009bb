//! Whom else a cache asks for the log that a relay lacks, before it loads afresh.

use std::time::Duration;

use super::Homes;
use crate::{GRACE_PERIOD, Moment, RelayId};

/// A relay that lacks the log which the cache needs is asked again after this long, if no other has sent it.
const ASK_COMPACTED_AFTER: Duration = Duration::from_secs(2);

impl Homes {
    /// Notes that `relay` lacks the log that the cache needs, and says whether all do that could serve.
    pub(crate) fn compacted(&mut self, now: Moment, relay: RelayId) -> bool {
        // A site's relay has asked the nodes already.
        self.is_log_gone(now, relay, matches!(relay, RelayId::Node(_)))
    }

    /// The same if `relay` may not fetch that log. A cache that has been served lately lacks little of it.
    pub(crate) fn skipped(&mut self, now: Moment, relay: RelayId) -> bool {
        let was_served = !self.lease.is_zero() && now < self.served_until + GRACE_PERIOD;
        self.is_log_gone(now, relay, was_served)
    }

    fn is_log_gone(&mut self, now: Moment, relay: RelayId, tries_nodes: bool) -> bool {
        let index = self.index_of(relay);
        let contact = &mut self.contacts[index];
        contact.lacks_log = true;
        contact.compacted_until = now + ASK_COMPACTED_AFTER;
        self.review_at = Moment::ZERO;
        self.contacts
            .iter()
            .all(|it| it.lacks_log || !it.is_well(now) || it.is_node() && !tries_nodes)
    }
}
