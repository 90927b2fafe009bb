//! A worker's own proof holds in each scope, and each part of its rule is needed.

use super::Fault::*;
use super::Mutant::*;
use super::*;
use crate::{check, find};

const THREE: &[usize] = &[0, 1, 2];
const FOUR: &[usize] = &[0, 1, 2, 3];
const FIVE: &[usize] = &[0, 1, 2, 3, 4];

const ONE_WRITE: Proofs =
    Proofs { rosters: &[THREE, THREE], extra_replies: 0, fault: None, mutant: None };
const TWO_WRITES: Proofs = Proofs { rosters: &[THREE, THREE, THREE], ..ONE_WRITE };

/// Two nodes of three are replaced, or two are added, and then a write follows.
const REPLACED: Proofs = Proofs { rosters: &[THREE, &[2, 3, 4], &[2, 3, 4]], ..ONE_WRITE };
const GROWN: Proofs = Proofs { rosters: &[&[0], THREE, THREE], ..ONE_WRITE };

/// Two changes, so that a cache can be two rosters behind.
const MOVED_TWICE: Proofs = Proofs { rosters: &[&[0], &[1], &[2], &[2]], ..ONE_WRITE };

const fn with(fault: Fault, scope: Proofs) -> Proofs {
    Proofs { fault: Some(fault), ..scope }
}

fn holds(model: Proofs) {
    let states = check(&model).unwrap_or_else(|(what, trace)| panic!("{what}: {:?}", trace.steps));
    println!("{states} states of {model:?}");
    let last = model.rosters().last();
    let answers_last = |it: &State| {
        let is_tested = it.has_failed == model.fault.is_some();
        is_tested && model.answer(it).and(it.server.check).is_some_and(|it| it.required == last)
    };
    assert!(find(&model, answers_last).is_some(), "no check is ever answered");
}

fn breaks(scope: Proofs, mutant: Mutant) {
    let Err((_, trace)) = check(&Proofs { mutant: Some(mutant), ..scope }) else {
        panic!("{mutant:?} gives no stale answer");
    };
    println!("{mutant:?}, in {} steps: {:?}", trace.steps.len(), trace.steps);
}

#[test]
fn a_majoritys_floors_give_no_stale_answer() {
    holds(TWO_WRITES);
    holds(Proofs { rosters: &[FOUR, FOUR], ..ONE_WRITE });
    holds(Proofs { rosters: &[FIVE, FIVE], ..ONE_WRITE });
}

#[test]
fn a_change_of_roster_gives_no_stale_answer() {
    holds(REPLACED);
    holds(with(NodeRestart, GROWN));
    holds(MOVED_TWICE);
    holds(with(ServerRevert, Proofs { rosters: &[&[0], &[1], &[1]], ..ONE_WRITE }));
}

#[test]
fn a_machine_that_loses_its_memory_gives_no_stale_answer() {
    holds(with(NodeRestart, TWO_WRITES));
    holds(with(NodeRevert, ONE_WRITE));
    holds(with(ServerRevert, ONE_WRITE));
}

#[test]
fn a_healthy_cluster_needs_each_rule() {
    let asking = [PublishesFloorLate, JoinsEarlierProof, IgnoresNonce, ComparesLaterPosition];
    let counting = [NeedsOneLess, CountsRepeats, TakesLowestFloor];
    asking.into_iter().chain(counting).for_each(|mutant| breaks(ONE_WRITE, mutant));
}

#[test]
fn some_mistakes_show_only_at_a_change_of_roster() {
    for mutant in [CountsStrangers, CountsRosterAtRequest, CountsNewestRoster] {
        breaks(REPLACED, mutant);
        holds(Proofs { mutant: Some(mutant), ..ONE_WRITE });
    }
}

#[test]
fn some_mistakes_show_only_when_memory_is_lost() {
    for (fault, mutant) in [
        (NodeRestart, AnswersAtStart),
        (NodeRevert, LooksNowAndThen),
        (ServerRevert, DrawsFromMemory),
    ] {
        breaks(with(fault, ONE_WRITE), mutant);
        holds(Proofs { mutant: Some(mutant), ..ONE_WRITE });
    }
}

#[test]
fn one_more_reply_makes_up_for_one_node_that_cannot_notice_a_revert() {
    let unnoticed = Proofs { mutant: Some(LooksNowAndThen), ..with(NodeRevert, ONE_WRITE) };
    holds(Proofs { extra_replies: 1, ..unnoticed });
    holds(Proofs { extra_replies: 1, rosters: &[FIVE, FIVE], ..unnoticed });
}
