//! What a node counts for a change of roster or a drain (R3).

use std::time::Duration;

use inforce_protocol::node::{Grantor, LinkCount};
use inforce_protocol::{LeaseLength, MAX_LEASE, Mark, Moment, Position};

use crate::stage::{request, server};

#[test]
fn a_cache_without_a_direct_link_is_still_missed_while_its_lease_has_briefly_lapsed() {
    let start = Moment::ZERO + MAX_LEASE;
    let length = LeaseLength::clamped(Duration::from_millis(100));
    let mut node = Grantor::new(Moment::ZERO);
    node.confirm_read_index(Position(0));
    let direct = request(1, Mark::default(), length);
    let relayed = request(2, Mark::default(), length);
    node.request(start, server("web-1"), direct);
    node.link_carried(start, &direct);
    node.request(start, server("web-2"), relayed);

    let lapsed = start + MAX_LEASE;
    node.survey(lapsed);
    assert_eq!(node.leaseholders(), 0);
    assert_eq!(node.link_count(), LinkCount { caches: 2, linked: 1 });
    node.link_closed(&direct);
    node.survey(lapsed);
    assert_eq!(node.link_count(), LinkCount { caches: 2, linked: 0 });
    node.survey(lapsed + MAX_LEASE);
    assert_eq!(node.link_count(), LinkCount::default());
}
