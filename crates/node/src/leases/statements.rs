//! What this node states to a worker that asks by datagram (Q6a, Q6b).
//!
//! The threads that answer take no lock here, so one that loses its core holds up no vouch.

use std::sync::Arc;

use arc_swap::ArcSwap;
use inforce_feed::clock;
use inforce_index::boottime;
use inforce_protocol::proof::{PeerFloors, Statement, Weight};
use inforce_protocol::{Mark, Membership, Moment, NodeName, Origin};

use super::Leases;

/// A node's own floor, as it tells a peer. One that grants nothing has none.
pub(crate) type Floor = Option<(Origin, Mark)>;

/// The peers' floors, and who the peers are.
#[derive(Default)]
pub(super) struct Hearsay {
    floors: ArcSwap<PeerFloors>,
    membership: ArcSwap<Membership>,
}

impl Hearsay {
    pub(super) fn follow(&self, membership: &Arc<Membership>) {
        if !Arc::ptr_eq(&self.membership.load(), membership) {
            self.membership.store(Arc::clone(membership));
        }
    }
}

impl Leases {
    /// Call it after the request has arrived. D11: a node that suspects a revert states nothing.
    pub(crate) fn statement(&self) -> Option<Statement> {
        let basis = self.granting.basis().filter(|_| !self.peers.pauses.is_suspect())?;
        let alone = basis.state(clock::now(), Weight::Vote)?;
        let Hearsay { floors, membership } = &self.hearsay;
        Some(floors.load().complete(boottime(), self.name, &membership.load().roster, alone))
    }

    pub(super) fn floor_for_peers(&self) -> Floor {
        self.granting.basis().map(|it| (it.origin, it.floor))
    }

    /// `peer` has answered a ping that this node sent when it `asked`.
    pub(super) fn hear_floor(&self, peer: NodeName, asked: Moment, floor: Floor) {
        let Some((origin, floor)) = floor.filter(|_| asked <= boottime()) else { return };
        self.hearsay.floors.rcu(|floors| {
            let mut floors = PeerFloors::clone(floors);
            floors.hear(peer, asked, origin, floor);
            floors
        });
    }
}
