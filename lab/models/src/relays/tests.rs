//! The relay's rules hold in each scope, and each of them is needed.

use super::Mutant::*;
use super::*;
use crate::{check, find};

const THREE: &[usize] = &[0, 1, 2];

const STEADY: Relays = Relays {
    rosters: &[THREE, THREE],
    longest: 2,
    relay_pauses: false,
    cache_pauses: false,
    fault: None,
    mutant: None,
};
const TWO_WRITES: Relays =
    Relays { rosters: &[&[0], &[0], &[0]], fault: Some(Fault::Restart), ..STEADY };
const SWAP: Relays = Relays { rosters: &[&[0], &[1], &[1]], longest: 1, ..STEADY };
const PAUSED: Relays = Relays { relay_pauses: true, ..STEADY };
const REVERTED: Relays = Relays { rosters: &[&[0], &[0]], fault: Some(Fault::Revert), ..PAUSED };

fn holds(model: Relays) {
    let states = check(&model).unwrap_or_else(|(what, trace)| panic!("{what}: {:?}", trace.steps));
    println!("{states} states of {model:?}");
    let answers_last = |it: &State| model.answers(it) && it.check == Some(model.last());
    assert!(find(&model, answers_last).is_some(), "no check is ever answered");
}

fn each_breaks(scope: Relays, mutants: &[Mutant]) {
    for &mutant in mutants {
        let Err((_, trace)) = check(&Relays { mutant: Some(mutant), ..scope }) else {
            panic!("{mutant:?} gives no stale answer");
        };
        println!("{mutant:?}, in {} steps: {:?}", trace.steps.len(), trace.steps);
    }
}

#[test]
fn a_relay_that_restarts_or_leaves_gives_no_stale_answer() {
    holds(STEADY);
    holds(Relays { longest: 1, fault: Some(Fault::Restart), ..STEADY });
    holds(TWO_WRITES);
}

#[test]
fn a_change_of_roster_gives_no_stale_answer() {
    holds(SWAP);
}

#[test]
fn a_paused_relay_gives_no_stale_answer() {
    holds(PAUSED);
    holds(Relays { relay_pauses: true, ..SWAP });
}

#[test]
fn a_reverted_relay_gives_no_stale_answer() {
    holds(REVERTED);
}

#[test]
fn a_paused_cache_gives_no_stale_answer_behind_either_relay() {
    holds(Relays { cache_pauses: true, ..STEADY });
    holds(Relays { cache_pauses: true, ..REVERTED });
}

#[test]
fn a_steady_relay_needs_each_rule() {
    let grants = [OutlastsItsLeases, NeedsOneNode, GrantsWhileLapsed, FloorBelowReport];
    each_breaks(STEADY, &grants);
    let reports = [ReportsAlone, KeepsIncarnation, LeavesAtOnce, GrantsAfterLeaving];
    each_breaks(TWO_WRITES, &reports);
    each_breaks(TWO_WRITES, &[IgnoresFloors, CountsFromReply]);
    each_breaks(SWAP, &[CountsNewestRoster, ReportCrossesRoster]);
}

#[test]
fn paused_machines_need_each_rule() {
    each_breaks(PAUSED, &[RelayTrustsClock, UsesEarlierRequest, AddsTimeHeld]);
    each_breaks(Relays { cache_pauses: true, ..TWO_WRITES }, &[CacheTrustsClock]);
}

#[test]
fn a_revert_needs_rules_that_a_pause_does_not() {
    let mutants = [NumbersRequests, RecordsAtReply, CreditsIncarnation];
    each_breaks(REVERTED, &mutants);
    for mutant in mutants {
        holds(Relays { fault: None, mutant: Some(mutant), ..REVERTED });
    }
}

/// With no length, there is nothing to record or to release.
#[test]
fn a_reverted_relay_that_grants_only_empty_leases_needs_only_nonces() {
    let empty = Relays { longest: 0, rosters: STEADY.rosters, ..REVERTED };
    holds(Relays { mutant: Some(CreditsIncarnation), ..empty });
    each_breaks(empty, &[NumbersRequests]);
}
