//! Tells an election, which a request had better wait out, from a cut, which it had better go round.
//!
//! A node without a leader is cut off if it hears no majority, or if a peer follows a leader that it
//! does not hear. It then answers its requests at once, so that their clients turn to other nodes.
//!
//! That gives up attempts which are on their way. But a node that has not heard a peer for
//! [`PEER_TIMEOUT`] has answered none of its pings for as long, so that peer turns them away (N7).

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use inforce_log::Log;
use inforce_protocol::{NodeName, Roster};
use tokio::time::sleep;

use super::Leases;
use crate::pauses::FREEZE;
use crate::peers::PEER_TIMEOUT;

const TICK: Duration = Duration::from_millis(50);

/// Peers may learn of a new leader, or forget a dead one, this much apart. Counting ticks leaves out
/// the time for which this node was stalled itself.
const TICKS_TO_BE_SURE: usize = 6;

const _: () = assert!(PEER_TIMEOUT.as_millis() > FREEZE.as_millis());

/// Keeps the other nodes told which leader this one knows, and the `log` whether it is cut off.
pub(crate) async fn watch_for_cuts(log: Log, leases: Arc<Leases>) -> Infallible {
    let mut ticks: usize = 0;
    loop {
        let leader = log.leader();
        leases.peers.leaders.lock().insert(leases.name, leader);
        let membership = leases.membership();
        let word_of = |name| {
            leases.peers.service_of(&name)?;
            Some((name, *leases.peers.leaders.lock().get(&name)?))
        };
        let heard = || membership.nodes.iter().filter_map(|it| word_of(it.name)).collect();
        // A node that is starting may know no peers yet, or only former ones.
        let is_adrift = leader.is_none() && leases.is_granting();
        let cut_off = is_adrift.then(|| judge(leases.name, &membership.roster, heard())).flatten();
        ticks = if cut_off.is_some() { ticks.saturating_add(1) } else { 0 };
        if ticks == TICKS_TO_BE_SURE {
            tracing::warn!("this node is cut off from any leader, and turns requests away");
        }
        log.note_cut_off(cut_off.filter(|_| ticks >= TICKS_TO_BE_SURE));
        sleep(TICK).await;
    }
}

/// The peers that are `heard`, if the node `own`, which knows no leader, is cut off. Each names its own.
fn judge(
    own: NodeName,
    roster: &Roster,
    heard: BTreeMap<NodeName, Option<NodeName>>,
) -> Option<BTreeSet<NodeName>> {
    let is_heard = |node: &NodeName| *node == own || heard.contains_key(node);
    let is_in_reach =
        roster.reached_by_majority(is_heard) && heard.values().flatten().all(is_heard);
    let hears_a_leader = heard.iter().any(|(peer, leader)| Some(*peer) == *leader);
    (!is_in_reach && !hears_a_leader).then(|| heard.into_keys().collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether node 0 of 5 is cut off, if it hears these peers, each with its leader.
    fn is_cut_off(heard: &[(u64, Option<u64>)]) -> bool {
        let heard = heard.iter().map(|&(peer, leader)| (peer.into(), leader.map(Into::into)));
        judge(0.into(), &Roster((0..5).map(NodeName::from).collect()), heard.collect()).is_some()
    }

    #[test]
    fn a_node_is_cut_off_if_it_hears_no_majority_or_not_the_leader_of_its_peers() {
        assert!(is_cut_off(&[]));
        assert!(is_cut_off(&[(1, None)]));
        assert!(is_cut_off(&[(1, Some(4)), (2, None), (3, None)]));
    }

    #[test]
    fn a_node_waits_out_an_election_and_for_a_leader_that_it_hears() {
        assert!(!is_cut_off(&[(1, None), (2, None)]));
        assert!(!is_cut_off(&[(1, Some(2)), (2, None)]));
        assert!(!is_cut_off(&[(1, Some(1))]));
        assert!(!is_cut_off(&[(1, Some(4)), (2, Some(2))]));
    }
}
