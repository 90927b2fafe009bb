//! Short runs of `inforce-lab verify`, for mutants to fail.

use crate::harness::Lab;

/// A busy machine can break the rules about time, and would seem to catch every mutant.
async fn assert_right_answers(flags: &str) {
    let lab = Lab::new().await;
    let common = "--seed 1 --servers 3 --checks 8000 --lease 500ms --duration 20s --dir run";
    let verdict = lab.run(&format!("verify {common} {flags}")).await.stdout;
    assert!(verdict.contains("checks under a model that were answered"), "{verdict}");
    for rule in ["Fresh", "Prefix", "Precondition", "Holds"] {
        if let Some(breach) = verdict.find(&format!("BROKEN: {rule}")) {
            panic!("{}", verdict[breach..].replacen('\n', ":", 1));
        }
    }
}

#[tokio::test]
#[ignore = "`cargo xtask mutants` runs this; `cargo xtask test` runs longer ones as stages"]
async fn no_answer_is_stale_or_wrong_while_servers_are_cut_off() {
    assert_right_answers("--only deafen").await;
}

#[tokio::test]
#[ignore = "`cargo xtask mutants` runs this; `cargo xtask test` runs longer ones as stages"]
async fn no_answer_is_stale_or_wrong_while_sites_are_cut_off() {
    assert_right_answers("--sites 1 --only off").await;
}

#[tokio::test]
#[ignore = "`cargo xtask mutants` runs this; `cargo xtask test` runs longer ones as stages"]
async fn no_receipt_overlooks_an_open_session_while_servers_are_cut_off() {
    assert_right_answers("--holds --only deafen").await;
}
