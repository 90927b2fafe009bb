//! Q6b: how a node makes up for what a reverted peer has forgotten.
//!
//! A node that is put back to a snapshot forgets its vouches, and a datagram, unlike a link, does not
//! break for that. No look of its own can be both quick and sure. But a write in force has the vouch
//! of a majority, so each node asks its peers for their floors with every ping, and states the highest.
//! While a majority has lately answered it, its own statement covers every write that is older than
//! those pings, whatever any other node has forgotten since.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{Statement, Weight};
use crate::{Mark, Moment, NodeName, Origin, Roster};

/// Three pings. No hypervisor stops a guest, loads a snapshot and resumes it in less.
const LATELY: Duration = Duration::from_millis(300);

/// What a node's peers have told it of their floors.
#[derive(Clone, Debug, Default)]
pub struct PeerFloors {
    answers: BTreeMap<NodeName, Answer>,
}

#[derive(Clone, Copy, Debug)]
struct Answer {
    asked: Moment,
    origin: Origin,
    floor: Mark,
}

impl PeerFloors {
    /// `peer` had this `floor` in the history `origin`, after this node `asked` it.
    pub fn hear(&mut self, peer: NodeName, asked: Moment, origin: Origin, floor: Mark) {
        self.answers.retain(|_, it| asked < it.asked + 100 * LATELY);
        self.answers.insert(peer, Answer { asked, origin, floor });
    }

    /// What the node `own` states to a worker, if by itself it would say `alone`. `now` is by the
    /// clock that its pings carry.
    pub fn complete(
        &self,
        now: Moment,
        own: NodeName,
        roster: &Roster,
        alone: Statement,
    ) -> Statement {
        let answer_of = |node: &NodeName| {
            self.answers.get(node).filter(|it| it.origin == alone.origin && now < it.asked + LATELY)
        };
        let floors = roster.0.iter().filter_map(answer_of).map(|it| it.floor);
        let floor = floors.chain([alone.floor]).max_by_key(|it| it.position).unwrap_or(alone.floor);
        let is_in_touch = roster.reached_by_majority(|it| *it == own || answer_of(it).is_some());
        let weight = if is_in_touch { alone.weight } else { Weight::Doubted };
        Statement { floor, weight, ..alone }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Position;
    use crate::roster::tests::roster;

    #[test]
    fn a_node_states_its_peers_floors_and_is_doubted_unless_a_majority_has_lately_answered() {
        let name = |name: &str| name.parse::<NodeName>().unwrap();
        let mark = |position| Mark { position: Position(position), hash: 1 };
        let alone =
            Statement { origin: Origin(1), floor: mark(5), unix_ms: 0, weight: Weight::Vote };
        let stated = |peers: &PeerFloors, now| {
            let statement = peers.complete(now, name("a"), &roster("abc"), alone);
            (statement.floor.position.0, statement.weight)
        };
        let asked = Moment(1);
        let mut peers = PeerFloors::default();
        peers.hear(name("d"), asked, Origin(1), mark(7));
        peers.hear(name("c"), asked, Origin(2), mark(8));
        assert_eq!(stated(&peers, asked), (5, Weight::Doubted), "no voter of its history");
        peers.hear(name("b"), asked, Origin(1), mark(9));
        assert_eq!(stated(&peers, asked), (9, Weight::Vote));
        assert_eq!(stated(&peers, asked + LATELY).1, Weight::Doubted);
    }
}
