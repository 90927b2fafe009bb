//! Whether a cache can reach this node by itself (R3).
//!
//! A lease does not show that, since a feeder may have relayed it (N5). Such a lease cannot be
//! renewed once the nodes that the cache does reach have stopped.

use std::time::Duration;

use crate::policy::tuning::KEEPALIVE;
use crate::{Moment, RequestId};

/// A link that has carried no request for this long has missed its keepalive, and counts as cut.
const CUT_AFTER: Duration = KEEPALIVE.saturating_add(Duration::from_secs(2));

/// How many caches rely on a node, and how many of them reach it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LinkCount {
    /// The caches that hold a lease from it or have lately, even if a feeder relayed that.
    pub caches: u32,
    /// Those of them that have a link of their own to it.
    pub linked: u32,
}

/// The newest request that came over one incarnation's own link to this node.
#[derive(Debug, Default)]
pub(super) struct DirectLink {
    newest: RequestId,
    open_until: Moment,
}

impl DirectLink {
    pub(super) fn carried(&mut self, now: Moment, request: RequestId) {
        self.newest = self.newest.max(request);
        self.open_until = now + CUT_AFTER;
    }

    /// A link whose `last` request is not the newest has been replaced, so its end changes nothing.
    pub(super) fn closed(&mut self, last: RequestId) {
        if last == self.newest {
            self.open_until = Moment::ZERO;
        }
    }

    pub(super) fn is_open(&self, now: Moment) -> bool {
        now < self.open_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_counts_until_it_misses_a_keepalive() {
        let mut link = DirectLink::default();
        assert!(!link.is_open(Moment::ZERO));
        link.carried(Moment::ZERO, RequestId::from(1));
        assert!(link.is_open(Moment::ZERO + KEEPALIVE));
        assert!(!link.is_open(Moment::ZERO + CUT_AFTER));
    }

    #[test]
    fn only_the_end_of_the_newest_link_counts() {
        let now = Moment::ZERO;
        let mut link = DirectLink::default();
        link.carried(now, RequestId::from(2));
        // The link that the cache gave up on delivers late, and then ends.
        link.carried(now, RequestId::from(1));
        link.closed(RequestId::from(1));
        assert!(link.is_open(now));
        link.closed(RequestId::from(2));
        assert!(!link.is_open(now));
    }
}
