//! The command, which shares its seeds out among processes.

use std::num::NonZero;
use std::process::Command;

use inforce_sim::Scene;

#[test]
fn processes_count_exactly_what_threads_do() {
    let mut command = Command::new(env!("CARGO_BIN_EXE_inforce-sim"));
    let output = command.args(["--first=7", "--seeds=920", "--threads=5"]).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    let tally = inforce_sim::run_seeds(7..927, Scene::ALL, NonZero::new(4).unwrap()).unwrap();
    assert!(output.stdout.starts_with(tally.to_string().as_bytes()), "{output:?}");
}
