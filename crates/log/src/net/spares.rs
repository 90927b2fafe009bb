//! Connections that a follower opens while it waits for a late leader.
//!
//! A failover takes 4 new connections in a row: for the pre-vote, the vote, the new leader's entries and
//! the requests to it. Each costs 4 round trips, so between nodes 10 ms apart one campaign would run
//! into the next and split the vote. Opened together and early, they cost a failover nothing.

use std::time::Duration;

use inforce_link::NodeAddress;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{Request, RpcClient};
use crate::run::Run;

/// A candidate's pre-vote, vote, entries and heartbeats.
const FOR_EACH_PEER: usize = 4;

/// They are closed after this long, so a leader that is often late causes few handshakes.
const KEPT_FOR: Duration = Duration::from_secs(5);

/// A dial that has taken longer may have met a partition, which a fresh one would find healed.
const STUCK_AFTER: Duration = Duration::from_millis(100);

/// Clients that nobody uses yet, each with the time at which it dialled.
#[derive(Default)]
pub(crate) struct Spares(Mutex<Vec<(RpcClient, Instant)>>);

impl Spares {
    pub(crate) fn close_old(&self) {
        self.0.lock().retain(|(_, dialed)| dialed.elapsed() < KEPT_FOR);
    }

    /// Whether `peer` has accepted one, or still may.
    pub(crate) fn may_reach(&self, peer: &NodeAddress) -> bool {
        self.0.lock().iter().any(|spare| is_usable(spare, peer))
    }
}

fn is_usable((client, dialed): &(RpcClient, Instant), peer: &NodeAddress) -> bool {
    client.peer() == peer && (client.is_connected() || dialed.elapsed() < STUCK_AFTER)
}

impl Run {
    /// Opens as many connections to `peer` as a failover needs.
    pub(crate) fn dial_spares(&self, peer: &NodeAddress) {
        let mut spares = self.running.spares.0.lock();
        for _ in spares.iter().filter(|(it, _)| it.peer() == peer).count()..FOR_EACH_PEER {
            let client = self.client(peer.clone());
            // A client dials for its first call, even one that is withdrawn.
            drop(client.call(Request::MissesLeader));
            spares.push((client, Instant::now()));
        }
    }

    /// A client with a connection of its own, which is a spare if there is one.
    pub(crate) fn spare_or_new_client(&self, peer: NodeAddress) -> RpcClient {
        let mut spares = self.running.spares.0.lock();
        let usable = spares.iter().position(|spare| is_usable(spare, &peer));
        usable.map_or_else(|| self.client(peer), |nth| spares.remove(nth).0)
    }
}
