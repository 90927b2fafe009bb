//! The command, which shares its seeds out among processes.

use std::num::NonZero;
use std::process::{Command, Output};

use inforce_sim::Scene;

fn simulate(flags: &[&str]) -> Output {
    Command::new(env!("CARGO_BIN_EXE_inforce-sim")).args(flags).output().unwrap()
}

/// The last piece is a short one.
#[test]
fn processes_count_exactly_what_threads_do() {
    let output = simulate(&["--first=7", "--seeds=25", "--threads=3"]);
    let tally = inforce_sim::run_seeds(7..32, Scene::ALL, NonZero::new(2).unwrap()).unwrap();
    assert!(output.stdout.starts_with(tally.to_string().as_bytes()), "{output:?}");
    // So few seeds miss the rarest counts, which is the only reason for which they may fail.
    let is_too_few = String::from_utf8_lossy(&output.stderr).contains("prove too little");
    assert_eq!(output.status.code(), Some(is_too_few.into()), "{output:?}");
}

#[test]
fn a_batch_that_proves_too_little_fails() {
    let output = simulate(&["--first=1", "--seeds=1"]);
    let says_why = String::from_utf8_lossy(&output.stderr).contains("prove too little");
    assert!(!output.status.success() && says_why, "{output:?}");
}
