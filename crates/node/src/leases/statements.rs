//! What this node states to a worker that asks by datagram (Q6a, Q6b).
//!
//! The threads that answer take no lock here, so one that loses its core holds up no vouch.

use std::sync::Arc;

use arc_swap::ArcSwap;
use inforce_feed::clock;
use inforce_index::boottime;
use inforce_protocol::proof::{NodeTag, PeerAnswer, PeerNotes, Statement, Weight};
use inforce_protocol::{Mark, Membership, NodeName, Origin};

use super::Leases;
use crate::pauses::Pong;

/// A node's own floor, as it tells a peer. One that grants nothing has none.
pub(crate) type Floor = Option<(Origin, Mark)>;

/// What the peers have said, and who they are.
pub(super) struct Hearsay {
    notes: ArcSwap<PeerNotes>,
    membership: ArcSwap<Membership>,
}

impl Hearsay {
    pub(super) fn new(own: NodeTag) -> Self {
        Self { notes: ArcSwap::from_pointee(PeerNotes::new(own)), membership: ArcSwap::default() }
    }

    /// Workers are told of it from the return on.
    pub(super) fn note(&self, change: impl Fn(&mut PeerNotes)) {
        self.notes.rcu(|notes| {
            let mut notes = PeerNotes::clone(notes);
            change(&mut notes);
            notes
        });
    }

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
        let Hearsay { notes, membership } = &self.hearsay;
        Some(notes.load().complete(boottime(), &membership.load().roster, alone))
    }

    pub(super) fn floor_for_peers(&self) -> Floor {
        self.granting.basis().map(|it| (it.origin, it.floor))
    }

    /// `peer` had this `floor` when it answered a ping.
    pub(super) fn hear_floor(&self, peer: NodeName, pong: Pong, floor: Floor) {
        let answer = PeerAnswer { asked: pong.asked(), started: pong.started(), floor };
        if answer.asked <= boottime() {
            self.hearsay.note(|notes| notes.hear_answer(peer, answer));
        }
    }
}
