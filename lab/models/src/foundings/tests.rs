//! The rule holds, each mutant breaks it, and the model judges as the product does.

use inforce_protocol::{FoundingRecord, Origin, SignedRecord};

use super::*;
use crate::{check, find};

/// Two foundings after the first, and one whose old and new nodes are several.
const SCOPES: [[usize; HISTORIES]; 2] = [[1, 1, 1], [3, 3, 0]];

#[test]
fn no_answer_is_wrong_and_the_right_history_can_always_serve() {
    for nodes in SCOPES {
        let states = check(&Foundings { nodes, mutant: None }).unwrap();
        println!("{nodes:?} nodes: {states} states");
    }
}

#[test]
fn each_of_these_mutants_gives_a_wrong_answer() {
    use Mutant::*;
    for mutant in [
        SilentWhileStarting,
        IgnoresLearners,
        FollowsEither,
        KeepsItsLease,
        ForgetsAtRestart,
        NoWait,
        NeverRetires,
        RetiresInMemory,
        RehearsalIsReal,
    ] {
        let model = Foundings { nodes: SCOPES[1], mutant: Some(mutant) };
        let trace = find(&model, State::has_wrong_answer);
        println!("{mutant:?}: {:?}", trace.unwrap_or_else(|| panic!("{mutant:?} survives")).steps);
    }
}

#[test]
fn each_of_these_mutants_retires_the_right_history() {
    for mutant in [Mutant::Unsigned, Mutant::LateReports] {
        let (why, _) = check(&Foundings { nodes: SCOPES[0], mutant: Some(mutant) }).unwrap_err();
        assert_eq!(why, "the right history cannot serve");
    }
}

#[test]
fn a_cache_follows_two_restores_with_no_amendment() {
    let is_wanted = |it: &State| {
        it.right == 2
            && it.memory.met == 0b111
            && it.logs == Records([Some(0), Some(bit(0)), Some(bit(1))])
            && it.lease.is_some_and(|lease| lease.history == 2)
    };
    let trace = find(&Foundings { nodes: SCOPES[0], mutant: None }, is_wanted).unwrap();
    assert!(!trace.steps.iter().any(|it| matches!(it, Step::Amend(_))));
}

/// The limit that the manual states is real, and the model does not hide it.
#[test]
fn a_cache_that_has_forgotten_follows_old_nodes_that_have_not_heard() {
    let is_stale = |it: &State| it.lease.is_some_and(|lease| lease.history < it.right);
    let trace = find(&Foundings { nodes: SCOPES[1], mutant: None }, is_stale).unwrap();
    assert!(trace.end.has_forgotten && !trace.end.has_wrong_answer());
}

#[test]
fn the_product_judges_every_set_of_records_as_the_model_does() {
    let origin = |history| Origin(history as u64);
    let choices = || (0..bit(HISTORIES)).map(Some).chain([None]);
    let sets = choices()
        .flat_map(|a| choices().flat_map(move |b| choices().map(move |c| Records([a, b, c]))));
    for records in sets {
        let mut product = inforce_protocol::Foundings::default();
        for (history, set) in records.0.iter().enumerate() {
            let Some(set) = set else { continue };
            let replaces = (0..HISTORIES).filter(|it| set & bit(*it) != 0).map(origin).collect();
            let record = FoundingRecord { history: origin(history), replaces };
            product.learn(SignedRecord::unsigned(record));
        }
        for history in 0..HISTORIES {
            assert_eq!(product.allows(origin(history)), records.allows(history), "{records:?}");
        }
    }
}
