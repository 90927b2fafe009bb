//! C9: whether what a cache saved under one list of seed nodes still binds it under another.

use inforce_protocol::NodeAddress;

/// Whether `seeds` may be the nodes of another cluster than `old_seeds` were.
pub(crate) fn may_lead_elsewhere(seeds: &[NodeAddress], old_seeds: &[NodeAddress]) -> bool {
    seeds.is_empty() || seeds.iter().any(|seed| !old_seeds.contains(seed))
}
