//! The benchmark, on tiny fleets. These tests are about what it sees, never about speed.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};

use inforce_local::Port;
use serde_json::Value;

use crate::harness::{LAB, Lab, fixed_lease, inforce_binary};

/// The flags of a tiny fleet with this run's leases.
fn tiny() -> String {
    let lease = fixed_lease().map_or(String::new(), |it| format!("--lease {}ms", it.as_millis()));
    format!("--servers 2 --workers 2 --grants 2000 --seconds 2 --seed 1 {lease}")
}

fn assert_all_verified(report: &Value, scenarios: usize) {
    let all = report["scenarios"].as_array().unwrap();
    assert_eq!(all.len(), scenarios);
    for figures in all {
        assert!(figures["writes"].as_u64() > Some(0), "{figures}");
        assert!(figures["checks"]["answered"].as_u64() > Some(0), "{figures}");
        for count in ["stale", "wrong", "unverified"] {
            assert_eq!(figures["violations"][count], 0, "{figures}");
        }
    }
}

#[tokio::test]
async fn it_plays_scenarios_draws_them_and_leaves_nothing_behind() {
    let lab = Lab::new().await;
    fs::create_dir(lab.dir.path().join("scratch")).unwrap();
    let line = format!("bench floor storm burst overload restart-empty {} --json", tiny());
    let report = lab.run(&format!("{line} --out out --scratch scratch")).await.json();

    assert_all_verified(&report, 5);
    assert_eq!(report["scenarios"][2]["bursts"][0]["revocations"], 1_600);
    let plot = fs::read_to_string(lab.dir.path().join("out/5-restart-empty.svg")).unwrap();
    assert!(plot.contains("restarted"));
    assert_eq!(fs::read_dir(lab.dir.path().join("scratch")).unwrap().count(), 0);
}

#[tokio::test]
async fn the_answers_of_killed_private_caches_are_verified_too() {
    let lab = Lab::new().await;
    let bench = lab.run(&format!("bench restart-killed --shape private {} --json", tiny())).await;
    assert_all_verified(&bench.json(), 1);
}

#[tokio::test]
async fn neighbours_answer_through_a_rolling_upgrade_and_their_answers_are_verified() {
    let lab = Lab::new().await;
    let line = format!("bench rolling-upgrade --fallback --tick 2ms {} --json", tiny());
    let report = lab.run(&line).await.json();
    assert_all_verified(&report, 1);
    assert!(report["scenarios"][0]["fell_back"].as_u64() > Some(0), "{report}");
}

#[tokio::test]
async fn it_fails_on_a_build_that_answers_wrongly() {
    let lab = Lab::new().await;
    // Its workers expect other grants than the cluster was given.
    let script = format!("#!/bin/sh\nexec {LAB} $(echo \"$@\" | sed s/--seed=1/--seed=2/)\n");
    let faulty = lab.dir.path().join("inforce-lab");
    symlink(inforce_binary(), lab.dir.path().join("inforce")).unwrap();
    fs::write(&faulty, script).unwrap();
    fs::set_permissions(&faulty, fs::Permissions::from_mode(0o755)).unwrap();

    let ran = lab.run(&format!("bench steady {} --json --binary inforce", tiny())).await;
    assert_eq!(ran.code, Some(1), "{ran:#?}");
    let report: Value = serde_json::from_str(&ran.stdout).unwrap();
    assert!(report["scenarios"][0]["violations"]["wrong"].as_u64() > Some(0));
}

#[tokio::test]
async fn its_parts_run_apart_and_merge_into_one_report() {
    let lab = Lab::new().await;
    let (cluster, port) = (lab.cluster(0).await, Port::any().unwrap());
    let (run, address) = (format!("storm burst {}", tiny()), port.address());
    let nodes: String = cluster.node_addresses().iter().map(|it| format!(" --node {it}")).collect();
    let urls: String = cluster.nodes().iter().map(|it| format!(" --url {}", it.url)).collect();
    let servers = async |number: usize| {
        let share = format!("--machines 2 --machine {number} --results {number}.json");
        lab.run(&format!("bench servers {run} {share} --load {address} --authority ca{nodes}"))
            .await
    };
    let load =
        format!("bench load {run} --listen {address} --token-file token --results load.json");
    let load = format!("{load}{urls}");
    for part in <[_; 3]>::from(tokio::join!(lab.run(&load), servers(0), servers(1))) {
        part.succeeded();
    }

    let partial = lab.run("bench merge load.json 0.json").await;
    assert!(partial.code == Some(1) && partial.stderr.contains("do not make up"), "{partial:#?}");
    let merged = lab.run("bench merge load.json 0.json 1.json --json").await;
    assert_all_verified(&merged.json(), 2);
}

#[tokio::test]
async fn it_takes_a_cluster_through_every_heavy_moment() {
    let lab = Lab::new().await;
    let bench = lab.run("bench scale --grants 300000 --requests 200 --json --scratch .");
    let rows = bench.await.succeeded();
    let last: Value = serde_json::from_str(rows.lines().last().unwrap()).unwrap();
    assert_eq!(last["phase"], "a node with an empty disk serves again");
    assert!(last["node_peak_mb"].as_u64() > Some(0), "{last}");
}

#[tokio::test]
async fn every_dataset_of_models_agrees_with_the_naive_evaluator() {
    let lab = Lab::new().await;
    let size = "--tuples 20000 --checks 2000 --rounds 1 --nodes 1 --servers 1 --scratch .";
    let line = format!("bench models grants direct uuids hospital github gdrive {size} --json");
    let rows = lab.run(&line).await.json();
    let figures = rows.as_array().unwrap().iter().flat_map(|it| it["figures"].as_array().unwrap());
    let allowed: Vec<_> = figures.filter(|it| it["name"] == "percent allowed").collect();
    assert_eq!(allowed.len(), 6);
    for share in allowed {
        assert!((20.0..95.0).contains(&share["value"].as_f64().unwrap()), "{share}");
    }
}
