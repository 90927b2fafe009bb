//! Ties show every revert that a link would, and no bare majority can show the rest.

use super::*;
use crate::{check, find};

const THREE: Ties = Ties { nodes: 3, extra_replies: 0, assumes_a_word: true, mutant: None };
const FIVE: Ties = Ties { nodes: 5, ..THREE };

fn holds(model: Ties) {
    let states = check(&model).unwrap_or_else(|(what, trace)| panic!("{what}: {:?}", trace.steps));
    println!("{states} states of {model:?}");
    let needed = model.majority() + model.extra_replies;
    let is_proved = |it: &State| {
        let has_pinged = it.peers[..model.nodes - 1].iter().all(|peer| peer.answered > 0);
        has_pinged && model.proofs(it).any(|others| others.len() + 1 == needed)
    };
    assert!(find(&model, is_proved).is_some(), "no check is ever answered");
}

fn breaks(model: Ties) {
    let Err((_, trace)) = check(&model) else { panic!("{model:?} gives no stale answer") };
    println!("{model:?}: {:?}", trace.steps);
}

#[test]
fn a_peer_that_has_heard_from_a_node_since_its_snapshot_shows_the_revert() {
    holds(THREE);
    holds(FIVE);
}

#[test]
fn each_part_of_a_tie_is_needed() {
    breaks(Ties { mutant: Some(Mutant::IgnoresPings), ..THREE });
    breaks(Ties { mutant: Some(Mutant::IgnoresVouches), ..THREE });
    breaks(Ties { mutant: Some(Mutant::HeedsOnePeer), ..FIVE });
}

#[test]
fn only_one_reply_more_shows_a_revert_that_has_left_no_trace() {
    let traceless = Ties { assumes_a_word: false, ..THREE };
    breaks(traceless);
    holds(Ties { extra_replies: 1, ..traceless });
    holds(Ties { nodes: 4, ..traceless });
}
