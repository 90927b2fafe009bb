//! Which replies make a proof, and who is asked first.

use super::*;
use crate::proof::{NodeTag, Reading, Tie, Ties};
use crate::{Mark, Moment};

const NOW_MS: u64 = 5_000;

const VOTE: Statement = Statement {
    origin: Origin(1),
    floor: Mark { position: Position(20), hash: 2 },
    unix_ms: NOW_MS,
    weight: Weight::Vote,
    ties: Ties { own: NodeTag(1), list: [TIE; 4] },
};

/// Every vote has the same tag, so this ties it to any other.
const TIE: Tie =
    Tie { peer: NodeTag(1), pinged: Moment(7), answered: Moment(7), vouched: Position(20) };

/// Three voters and a relay, whose tickets are 0 to 3.
fn contacts() -> Contacts {
    let contact = |ticket| Contact {
        address: ([127, 0, 0, 1], 1).into(),
        pass: Pass { ticket, key: [0; 16] },
        role: if ticket < 3 { Role::Voter } else { Role::Relay },
        is_steady: false,
        round_trip: Duration::ZERO,
        thinning: Thinning::NONE,
    };
    let list = (0..4).map(contact).collect();
    Contacts { origin: Origin(1), from: Position(10), era: 2, voters: 3, list }
}

fn is_proof(contacts: &Contacts, statements: [Option<Statement>; 4]) -> bool {
    contacts.prove(Position(20), NOW_MS, |contact| {
        let statement = statements[contact.pass.ticket as usize];
        Some(Reply { nonce: 0, reading: Reading::default(), statement, thinning: Thinning::NONE })
    })
}

/// Whether one good vote and `other` do.
fn is_proof_with(other: Statement) -> bool {
    is_proof(&contacts(), [Some(VOTE), Some(other), None, None])
}

#[test]
fn a_proof_takes_a_majority_of_the_roster_at_the_position() {
    assert!(is_proof_with(VOTE));
    assert!(!is_proof(&contacts(), [Some(VOTE), None, None, None]));
    assert!(!is_proof(&contacts(), [Some(VOTE), None, None, Some(VOTE)]), "a relay has no vote");
    let two = [Some(VOTE), Some(VOTE), None, None];
    assert!(!is_proof(&Contacts { voters: 4, ..contacts() }, two));
    assert!(!is_proof(&Contacts { from: Position(21), ..contacts() }, two), "a later roster");
}

#[test]
fn a_floor_counts_only_if_the_state_contains_it() {
    let ahead = Statement { floor: Mark { position: Position(21), ..VOTE.floor }, ..VOTE };
    let parted = Statement { floor: Mark { hash: 3, ..VOTE.floor }, ..VOTE };
    for other in [ahead, parted, Statement { origin: Origin(9), ..VOTE }] {
        assert!(!is_proof_with(other), "{other:?}");
        assert!(is_proof(&contacts(), [Some(VOTE), Some(other), Some(VOTE), None]));
        let whole = Statement { weight: Weight::Whole, ..other };
        assert!(!is_proof(&contacts(), [None, None, None, Some(whole)]), "{whole:?}");
    }
}

#[test]
fn two_nodes_of_which_one_may_have_been_reverted_take_one_vote_more() {
    let tied = |tie| Statement { ties: Ties { list: [tie; 4], ..VOTE.ties }, ..VOTE };
    let reverted = Tie { pinged: Moment(6), ..TIE };
    let knows_of_a_ping = Tie { answered: Moment(8), ..TIE };
    let knows_of_a_vouch = Tie { vouched: Position(21), ..TIE };
    let knows_another_run = Tie { peer: NodeTag(3), ..TIE };
    for tie in [reverted, knows_of_a_ping, knows_of_a_vouch, knows_another_run, Tie::default()] {
        let other = Some(tied(tie));
        assert!(!is_proof_with(tied(tie)), "{tie:?}");
        assert!(!is_proof(&contacts(), [other, Some(VOTE), None, None]), "{tie:?}");
        assert!(is_proof(&contacts(), [Some(VOTE), other, other, None]));
        let four = Contacts { voters: 4, ..contacts() };
        assert!(is_proof(&four, [other, other, other, None]), "it shares two with any majority");
        let five = Contacts { voters: 5, ..contacts() };
        assert!(!is_proof(&five, [Some(VOTE), Some(VOTE), other, None]), "{tie:?}");
    }
    assert!(is_proof_with(tied(Tie { pinged: Moment(8), ..TIE })), "an answer is on its way");
}

#[test]
fn a_cache_whose_wall_clock_is_behind_the_nodes_has_no_proof() {
    let later = Statement { unix_ms: NOW_MS + 1, ..VOTE };
    assert!(is_proof_with(later), "one node's clock may be fast");
    assert!(!is_proof(&contacts(), [Some(later), Some(later), Some(VOTE), None]));
    for (statement, expected) in [(VOTE, true), (later, false)] {
        let whole = Statement { weight: Weight::Whole, ..statement };
        assert_eq!(is_proof(&contacts(), [None, None, None, Some(whole)]), expected);
    }
}

#[test]
fn the_fewest_are_asked_first_and_a_slow_one_only_if_it_is_needed() {
    let first = |contacts: &Contacts, shunned| {
        Vec::from_iter(contacts.first(shunned).iter().map(|it| it.pass.ticket))
    };
    let mut contacts = contacts();
    assert_eq!((first(&contacts, 9), first(&contacts, 0)), (vec![0, 1], vec![1, 2]));
    contacts.list[3].is_steady = true;
    assert_eq!((first(&contacts, 9), first(&contacts, 3)), (vec![3], vec![0, 1]));
    contacts.list.drain(..2);
    assert_eq!(first(&contacts, 3), [3]);
    contacts.list.pop();
    assert_eq!(first(&contacts, 9), [0; 0]);
}
