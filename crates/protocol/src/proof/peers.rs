//! Q6b: what a node notes of its peers' gossip, to state it to workers.
//!
//! It states a [`Tie`] to each peer that has lately answered it. It also states the highest floor that
//! came with those answers, which covers a vouch that it has missed, should a reverted peer get a new link.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{NodeTag, Statement, Tie, Ties};
use crate::{Mark, Moment, NodeName, Origin, Position, Roster};

/// Three pings. A tie must not outlast its link, which is dropped after a second of silence.
const LATELY: Duration = Duration::from_millis(300);

/// Two replies are not read at one instant, and an answer in between looks like a revert, which costs
/// the check one reply more. Each write may send a ping, so a tie takes up answers only this often.
const TIE_STEP: Duration = Duration::from_millis(40);

/// What a node's peers have told it.
#[derive(Clone, Debug)]
pub struct PeerNotes {
    own: NodeTag,
    peers: BTreeMap<NodeName, Note>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Note {
    tie: Tie,
    floor: Option<(Origin, Mark)>,
}

/// A peer's answer to a ping.
#[derive(Clone, Copy, Debug)]
pub struct PeerAnswer {
    /// When the ping was sent.
    pub asked: Moment,
    /// When the peer's process started, by its own clock.
    pub started: Moment,
    /// Its own floor, if it serves any history.
    pub floor: Option<(Origin, Mark)>,
}

impl PeerNotes {
    /// Those of a node that has just started.
    pub fn new(own: NodeTag) -> Self {
        Self { own, peers: BTreeMap::new() }
    }

    /// `peer` sent a ping `at` this moment of its own clock. Publish that before it is answered.
    pub fn hear_ping(&mut self, peer: NodeName, at: Moment) {
        self.peers.entry(peer).or_default().tie.pinged = at;
    }

    /// `peer` has vouched for `position`.
    pub fn hear_vouch(&mut self, peer: NodeName, position: Position) {
        self.peers.entry(peer).or_default().tie.vouched = position;
    }

    /// `peer` has answered one of this node's pings.
    pub fn hear_answer(
        &mut self,
        peer: NodeName,
        PeerAnswer { asked, started, floor }: PeerAnswer,
    ) {
        self.peers.retain(|_, it| it.floor.is_none() || asked < it.tie.answered + 100 * LATELY);
        let note = self.peers.entry(peer).or_default();
        let tag = NodeTag::of(&peer, started);
        if std::mem::replace(&mut note.tie.peer, tag) != tag {
            // It may be by the clock of another boot.
            note.tie.pinged = Moment::ZERO;
        }
        if asked >= note.tie.answered + TIE_STEP {
            note.tie.answered = asked;
        }
        note.floor = floor;
    }

    /// What the node states to a worker, if by itself it would say `alone`. `now` is by the clock that
    /// its pings carry.
    pub fn complete(&self, now: Moment, roster: &Roster, alone: Statement) -> Statement {
        let mut statement = Statement { ties: Ties { own: self.own, ..Ties::default() }, ..alone };
        let mut places = statement.ties.list.iter_mut();
        let notes = roster.0.iter().filter_map(|it| self.peers.get(it));
        for Note { tie, floor } in notes.filter(|it| now < it.tie.answered + LATELY) {
            let Some((_, floor)) = floor.filter(|(origin, _)| *origin == alone.origin) else {
                continue;
            };
            if floor.position > statement.floor.position {
                statement.floor = floor;
            }
            places.next().into_iter().for_each(|place| *place = *tie);
        }
        statement
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::proof::Weight;
    use crate::roster::tests::roster;

    const START: Moment = Moment(1_000_000_000);

    fn name(name: &str) -> NodeName {
        name.parse().unwrap()
    }

    fn mark(position: u64) -> Mark {
        Mark { position: Position(position), hash: 1 }
    }

    fn tag(of: &str) -> NodeTag {
        NodeTag::of(&name(of), Moment::ZERO)
    }

    fn answer(asked: Moment, origin: u64, floor: u64) -> PeerAnswer {
        PeerAnswer { asked, started: Moment::ZERO, floor: Some((Origin(origin), mark(floor))) }
    }

    fn stated(notes: &PeerNotes, now: Moment) -> Statement {
        let ties = Ties::default();
        let alone =
            Statement { origin: Origin(1), floor: mark(5), unix_ms: 0, weight: Weight::Vote, ties };
        notes.complete(now, &roster("abc"), alone)
    }

    #[test]
    fn a_node_states_the_floors_and_ties_of_the_voters_that_have_lately_answered() {
        let summary = |notes: &PeerNotes, now| {
            let Statement { floor, ties, .. } = stated(notes, now);
            (floor.position.0, ties.list[0].peer)
        };
        let mut notes = PeerNotes::new(tag("a"));
        notes.hear_answer(name("d"), answer(START, 1, 7));
        notes.hear_answer(name("c"), answer(START, 2, 8));
        assert_eq!(summary(&notes, START), (5, NodeTag::default()), "no voter of its history");
        notes.hear_answer(name("b"), answer(START, 1, 9));
        assert_eq!(summary(&notes, START), (9, tag("b")));
        assert_eq!(summary(&notes, START + LATELY), (5, NodeTag::default()));
    }

    #[test]
    fn a_flood_of_pings_moves_a_tie_only_now_and_then() {
        let mut notes = PeerNotes::new(tag("a"));
        let answered = [START, START + TIE_STEP / 2, START + TIE_STEP].map(|asked| {
            notes.hear_answer(name("b"), answer(asked, 1, 5));
            stated(&notes, asked).ties.list[0].answered
        });
        assert_eq!(answered, [START, START, START + TIE_STEP]);
    }

    #[test]
    fn a_ping_from_before_a_peers_reboot_does_not_pass_for_a_later_one() {
        let mut notes = PeerNotes::new(tag("a"));
        notes.hear_answer(name("b"), answer(START, 1, 5));
        notes.hear_ping(name("b"), Moment(900));
        let before = stated(&notes, START).ties.list[0];
        notes.hear_answer(name("b"), PeerAnswer { started: Moment(1), ..answer(START, 1, 5) });
        let after = stated(&notes, START).ties.list[0];
        assert_eq!((before.pinged, after.pinged), (Moment(900), Moment::ZERO));
        assert_ne!(before.peer, after.peer);
    }
}
