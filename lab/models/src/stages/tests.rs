//! Every request of three changes is atomic and ends, and each rule is needed for that.

use super::Mutant::*;
use super::*;
use crate::{check, find};

fn every_request(mutant: Option<Mutant>) -> impl Iterator<Item = Stages> {
    let sources = |fact| [Source::Given(false), Source::Given(true), Source::Read(1 - fact)];
    let changes = (0..FACTS).flat_map(|fact| sources(fact).map(|source| Change { fact, source }));
    let changes = Vec::from_iter(changes);
    let kinds = changes.len();
    (0..kinds.pow(PIECES as u32)).flat_map(move |number| {
        let request = std::array::from_fn(|it| changes[number / kinds.pow(it as u32) % kinds]);
        [None, Some(0)].map(|requires| Stages { request, requires, mutant })
    })
}

#[test]
fn every_request_is_atomic_and_commits_among_any_small_writes() {
    let mut states = 0;
    for model in every_request(None) {
        let broken = |(what, trace): (_, crate::Trace<_>)| panic!("{what}: {model:?} {trace:?}");
        states += check(&model).unwrap_or_else(broken);
        assert!(find(&model, |it| it.has_committed).is_some(), "{model:?} never commits");
    }
    println!("{states} states");
}

#[test]
fn each_rule_is_needed() {
    let wrong = [
        DropsIdlePieces,
        IgnoresConflicts,
        IgnoresEarlierPieces,
        SnapshotForgetsConflicts,
        ReadsLaterPieces,
        OverwritesLaterPieces,
        JudgesOnce,
        WritesTheLoser,
        BeginsBeforeSweep,
    ];
    let wrong = wrong.map(|it| (it, "wrong answer"));
    for (mutant, harm) in wrong.into_iter().chain([(HoldsNothingBack, "starvation")]) {
        let broken = every_request(Some(mutant)).find_map(|it| check(&it).err());
        let (what, trace) = broken.unwrap_or_else(|| panic!("{mutant:?} breaks nothing"));
        assert_eq!(what, harm, "{mutant:?}");
        println!("{mutant:?}: {:?}", trace.steps);
    }
}
