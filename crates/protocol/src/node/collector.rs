//! Collecting vouches, to decide what is in force (W1, R1).

use std::collections::BTreeMap;

use crate::{Census, LogPrefix, NodeName, Position, Rosters, Vouch};

/// The highest position that may be acknowledged, and how it came to be in force.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct InForce {
    /// No check that starts from now on is answered from before this position.
    pub position: Position,
    /// As counted by one of the nodes that vouched for it.
    pub census: Census,
}

/// The highest vouch heard from each node. A vouch holds for ever, even across its node's restart.
#[derive(Debug, Default)]
pub struct Collector {
    vouches: BTreeMap<NodeName, Heard>,
    in_force: InForce,
}

#[derive(Debug, Default)]
struct Heard {
    vouch: Vouch,
    /// How much of the node's vouches matches this node's history (H1).
    matched: Position,
}

impl Collector {
    /// Takes note of a vouch by the node that has proved to be `from`.
    pub fn hear(&mut self, from: NodeName, vouch: Vouch) {
        let heard = self.vouches.entry(from).or_default();
        // Compared with what has matched, so that a vouch from another history blocks nothing.
        if vouch.position() > heard.matched {
            heard.vouch = vouch;
        }
    }

    /// What is in force, given the node's applied `history` and the `rosters` at its end.
    pub fn in_force(&mut self, history: &LogPrefix, rosters: &Rosters) -> InForce {
        for heard in self.vouches.values_mut() {
            heard.matched = heard.matched.max(history.shared_with(heard.vouch.mark));
        }
        let position = rosters.in_force(|node| self.vouched_by(node));
        if position > self.in_force.position {
            assert!(position <= history.position(), "W1: only what is applied here is in force");
            let witnesses = self.vouches.values().filter(|heard| heard.matched >= position);
            let census = witnesses.map(|heard| heard.vouch.census).max().unwrap_or_default();
            self.in_force = InForce { position, census };
        }
        self.in_force
    }

    /// How far `node` says that it has vouched, which may be beyond this node's log.
    pub fn claimed_by(&self, node: &NodeName) -> Position {
        self.vouches.get(node).map_or(Position::ZERO, |heard| heard.vouch.position())
    }

    /// How far `node` has vouched, as of the last call to [`Self::in_force`].
    pub fn vouched_by(&self, node: &NodeName) -> Position {
        self.vouches.get(node).map_or(Position::ZERO, |heard| heard.matched)
    }
}
