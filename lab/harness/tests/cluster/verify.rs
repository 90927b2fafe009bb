//! A short `inforce-lab verify`, for mutants to fail.

use crate::harness::Lab;

#[tokio::test]
#[ignore = "`cargo xtask mutants` runs this; `cargo xtask test` runs longer ones as stages"]
async fn no_answer_is_stale_or_wrong_while_servers_are_cut_off() {
    let lab = Lab::new().await;
    let flags = "--servers 3 --checks 8000 --lease 500ms --duration 20s --only deafen --dir run";
    let verdict = lab.run(&format!("verify --seed 1 {flags}")).await.stdout;
    assert!(verdict.contains("checks under a model that were answered"), "{verdict}");
    // A busy machine can break the rules about time, and would seem to catch every mutant.
    for rule in ["Fresh", "Prefix", "Precondition"] {
        if let Some(breach) = verdict.find(&format!("BROKEN: {rule}")) {
            panic!("{}", verdict[breach..].replacen('\n', ":", 1));
        }
    }
}
