//! What a node has heard of its peers (Q6b), around the production notes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use inforce_protocol::proof::{Basis, NodeTag, PeerAnswer, PeerNotes, Statement, Weight};
use inforce_protocol::{Membership, Moment, Position};

use crate::clock::ms;
use crate::party::NodeId;

/// The manual's figure: a peer must have had an answer to a ping from this long after the snapshot.
const SURELY_NOTED: Duration = ms(40);

pub(super) struct Hearsay {
    pub(super) started: Moment,
    pub(super) notes: PeerNotes,
    /// The judge's own record, of each peer's latest answer and highest vouch.
    answered: BTreeMap<NodeId, Moment>,
    vouched: BTreeMap<NodeId, Position>,
}

impl Hearsay {
    pub(super) fn new(own: NodeId, started: Moment) -> Self {
        let notes = PeerNotes::new(NodeTag::of(&own.name(), started));
        Self { started, notes, answered: BTreeMap::new(), vouched: BTreeMap::new() }
    }

    pub(super) fn hear_answer(&mut self, from: NodeId, answer: PeerAnswer) {
        // No link outlasts a start.
        if answer.asked >= self.started {
            let answered = self.answered.entry(from).or_default();
            *answered = answer.asked.max(*answered);
            self.notes.hear_answer(from.name(), answer);
        }
    }

    /// A link would keep them in order.
    pub(super) fn hear_vouch(&mut self, from: NodeId, position: Position) {
        let vouched = self.vouched.entry(from).or_default();
        *vouched = position.max(*vouched);
        self.notes.hear_vouch(from.name(), *vouched);
    }

    pub(super) fn has_heard_since(&self, peer: NodeId, then: Moment, vouched: Position) -> bool {
        self.answered.get(&peer).is_none_or(|asked| *asked >= then + SURELY_NOTED)
            || self.vouched.get(&peer).is_some_and(|heard| *heard >= vouched)
    }
}

/// What a node's replies rest on, at one moment.
pub(crate) struct Image {
    pub(super) taken: Moment,
    pub(super) basis: Basis,
    pub(super) notes: PeerNotes,
    pub(super) membership: Arc<Membership>,
}

impl Image {
    /// What it states once it has run for this `long`.
    pub(super) fn state(&self, long: Duration) -> Option<Statement> {
        let now = self.taken + long;
        let alone = self.basis.state(now, Weight::Vote)?;
        Some(self.notes.complete(now, &self.membership.roster, alone))
    }
}
