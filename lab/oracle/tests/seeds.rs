//! Runs the oracle on its first 1,000 seeds, or on the range in `SEEDS`.

use std::env;
use std::ops::Range;
use std::time::Instant;

use inforce_oracle::{
    FIRST_SCOPED_SEED, FIRST_STAGED_SEED, MANY_BINDINGS, REFOUNDED, TROUBLED, Tally,
};

/// Enough for the rarest statement to occur some dozens of times.
const HISTORIES: u64 = 1_000;

const STAGED_HISTORIES: u64 = 400;

/// Without scopes, and with them.
const TROUBLED_HISTORIES: [u64; 2] = [120, 30];

const REFOUNDED_HISTORIES: [u64; 2] = [60, 20];

const SCOPED_HISTORIES: u64 = 120;

const HISTORIES_OF_MANY_BINDINGS: u64 = 50;

const THREADS: usize = 4;

#[test]
fn every_tool_agrees_with_brute_force() {
    let seeds = seeds();
    let histories = seeds.end - seeds.start;
    let threads = env::var("THREADS").map_or(THREADS, |it| it.parse().expect("a number"));
    println!("SEEDS={seeds:?}");
    let started = Instant::now();
    let coverage = inforce_oracle::run(seeds, threads).unwrap_or_else(|it| panic!("{it}"));
    println!("{coverage}{histories} histories agreed, in {:.0?}", started.elapsed());
    // Replaying a few seeds is no evidence, and is not meant to be.
    if histories >= HISTORIES {
        assert_eq!(coverage.missing(), [""; 0], "the run proves nothing about these");
    }
}

/// Other steps come between the pieces of a stage, and so do elections and restarts from snapshots.
#[test]
fn every_tool_agrees_with_brute_force_while_requests_are_staged() {
    let seeds = FIRST_STAGED_SEED..FIRST_STAGED_SEED + STAGED_HISTORIES;
    let coverage = inforce_oracle::run(seeds, THREADS).unwrap_or_else(|it| panic!("{it}"));
    println!("{coverage}");
    assert_eq!(coverage.missing_of_stages(), [""; 0], "the run proves nothing about these");
}

#[test]
fn every_tool_agrees_with_brute_force_whatever_befalls_a_stage() {
    for (Range { start, .. }, histories) in TROUBLED.into_iter().zip(TROUBLED_HISTORIES) {
        let seeds = start..start + histories;
        let coverage = inforce_oracle::run(seeds, THREADS).unwrap_or_else(|it| panic!("{it}"));
        println!("{coverage}");
        assert_eq!(coverage.missing_of_troubles(), [""; 0], "the run proves nothing about these");
    }
}

#[test]
fn every_tool_agrees_with_brute_force_after_restores_and_skips() {
    for (Range { start, .. }, histories) in REFOUNDED.into_iter().zip(REFOUNDED_HISTORIES) {
        let seeds = start..start + histories;
        let coverage = inforce_oracle::run(seeds, THREADS).unwrap_or_else(|it| panic!("{it}"));
        println!("{coverage}");
        assert_eq!(coverage.missing_of_foundings(), [""; 0], "the run proves nothing about these");
    }
}

#[test]
fn scoped_servers_agree_within_their_scopes_and_hold_nothing_else() {
    let seeds = FIRST_SCOPED_SEED..FIRST_SCOPED_SEED + SCOPED_HISTORIES;
    let coverage = inforce_oracle::run(seeds, THREADS).unwrap_or_else(|it| panic!("{it}"));
    println!("{coverage}");
    assert_eq!(coverage.missing_of_scopes(), [""; 0], "the run proves nothing about these");
}

/// Four stores with models of their own share the memberships and their tombstones.
#[test]
fn every_tool_agrees_with_brute_force_while_many_stores_are_bound() {
    for Range { start, .. } in MANY_BINDINGS {
        let seeds = start..start + HISTORIES_OF_MANY_BINDINGS;
        println!("{}", inforce_oracle::run(seeds, THREADS).unwrap_or_else(|it| panic!("{it}")));
    }
}

/// One history for each 20 of the seeds, since each step has every list judged.
#[test]
fn lists_and_verdicts_agree_with_checks_whatever_people_are_called() {
    let Range { start, end } = seeds();
    let histories = (end - start).div_ceil(20);
    let tally = inforce_oracle::run_with_odd_names(start..start + histories).unwrap();
    println!("{tally:?}");
    let Tally { odd_rows, excluded_spellings, verified, alarms } = tally;
    let least = odd_rows.min(excluded_spellings).min(verified).min(alarms);
    assert!(end - start < HISTORIES || least >= 20, "the run proves too little");
}

/// In the first, a rename moves a typed name's membership. In the second, only one spelling of a
/// deleted user's name holds anything. In the third, a skipped sweep delays an unbinding's own.
#[test]
fn histories_that_once_disagreed_agree() {
    for seed in [1_200, 6_119, 1_125_000_231] {
        inforce_oracle::run(seed..seed + 1, 1).unwrap_or_else(|it| panic!("{it}"));
    }
}

fn seeds() -> Range<u64> {
    let Ok(seeds) = env::var("SEEDS") else { return 0..HISTORIES };
    let (first, end) = seeds.split_once("..").expect("SEEDS is a range, such as 7..8");
    first.parse().expect("a number")..end.parse().expect("a number")
}
