//! C9: whether what a cache saved under one list of seed nodes still binds it under another.

use std::net::SocketAddr;

use inforce_protocol::NodeAddress;

/// Whether `seeds` may be the nodes of another cluster than `old_seeds` were.
pub(crate) fn may_lead_elsewhere(seeds: &[NodeAddress], old_seeds: &[NodeAddress]) -> bool {
    seeds.is_empty() || seeds.iter().any(|seed| !old_seeds.contains(seed))
}

/// Whether both lists lead somewhere, and no node is at the same address in both.
pub(crate) fn have_all_changed(seeds: &[NodeAddress], old_seeds: &[NodeAddress]) -> bool {
    let mut resolved = seeds.iter().filter(|it| it.address.parse::<SocketAddr>().is_ok());
    !seeds.is_empty() && !old_seeds.is_empty() && !resolved.any(|it| old_seeds.contains(it))
}
