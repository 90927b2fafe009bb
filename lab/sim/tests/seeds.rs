//! The simulation's share of the ordinary test run.

use std::process::Command;
use std::thread::available_parallelism;

/// Other tests, some of them with real leases, may be running beside this one.
const MAX_THREADS: usize = 8;

/// The command also fails unless the seeds have exercised everything that is counted.
#[test]
fn three_thousand_seeds_keep_every_promise() {
    let threads = available_parallelism().unwrap().get().min(MAX_THREADS);
    let mut command = Command::new(env!("CARGO_BIN_EXE_inforce-sim"));
    let output = command.args(["--seeds=3000", &format!("--threads={threads}")]).output().unwrap();
    println!("{}", String::from_utf8_lossy(&output.stdout));
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}
