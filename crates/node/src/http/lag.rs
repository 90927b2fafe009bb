//! Tells which nodes have fallen behind: those whose vouches are of no use to any write.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use inforce_protocol::{MAX_LEASE, NodeName, Position};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::leases::Leases;

/// A node that keeps up vouches at most one lease later than any other.
const TOLERATED: Duration = MAX_LEASE.saturating_add(Duration::from_secs(1));

const TICK: Duration = Duration::from_millis(250);
const TICKS: usize = (TOLERATED.as_millis() / TICK.as_millis()) as usize;

/// The highest vouch of any node at each of the last ticks, oldest first.
#[derive(Default)]
pub(super) struct Lag(Mutex<VecDeque<Position>>);

impl Lag {
    pub(super) async fn follow(self: Arc<Self>, leases: Arc<Leases>) {
        let vouches = |node: &NodeName| leases.service_of(node).is_some_and(|it| it.vouching);
        loop {
            let membership = leases.membership();
            let nodes = membership.nodes.iter().map(|node| node.name).filter(vouches);
            self.note(nodes.map(|node| leases.vouched_by(&node)).max().unwrap_or_default());
            sleep(TICK).await;
        }
    }

    fn note(&self, highest: Position) {
        let mut ticks = self.0.lock();
        ticks.push_back(highest);
        if ticks.len() > TICKS + 1 {
            ticks.pop_front();
        }
    }

    /// Whether a node that has `vouched` this far lacks what another has had for a long time.
    pub(super) fn is_behind(&self, vouched: Position) -> bool {
        let ticks = self.0.lock();
        ticks.len() > TICKS && ticks.iter().all(|&highest| vouched < highest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_is_behind_once_it_has_lacked_a_vouch_for_longer_than_any_lease() {
        let lag = Lag::default();
        for tick in 1..100 {
            lag.note(Position(tick as u64));
            assert_eq!(lag.is_behind(Position::ZERO), tick > TICKS);
            assert!(!lag.is_behind(Position(tick.saturating_sub(TICKS).max(1) as u64)));
        }
    }
}
