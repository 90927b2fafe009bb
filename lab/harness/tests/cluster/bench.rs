//! The benchmark, on tiny fleets. These tests are about what it sees, never about speed.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::time::Duration;

use inforce_local::{Fleet, Port, Process};
use serde_json::{Value, json};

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
async fn a_storm_is_played_beside_a_node_that_is_delayed_or_off() {
    let lab = Lab::new().await;
    let line = format!("bench storm-node-delayed storm-node-off {} --json", tiny());
    assert_all_verified(&lab.run(&line).await.json(), 2);
}

#[tokio::test]
async fn no_write_is_quicker_than_the_delay_of_the_only_node() {
    let lab = Lab::new().await;
    let line = format!("bench storm-node-delayed --nodes 1 --slow-node leader {} --json", tiny());
    let report = lab.run(&line).await.json();
    // Every reply is at least 30 ms late.
    assert!(report["scenarios"][0]["wait_ms"]["p50"].as_f64() >= Some(30.0), "{report}");
}

#[tokio::test]
async fn no_write_is_quicker_than_the_farthest_site_and_each_site_is_counted_apart() {
    let lab = Lab::new().await;
    let scenarios = "steady relay-killed site-cut --sites 2 --distances 0ms,60ms";
    let report = lab.run(&format!("bench {scenarios} {} --json", tiny())).await.json();
    assert_all_verified(&report, 3);
    let [steady, killed, cut] = [0, 1, 2].map(|nth| &report["scenarios"][nth]);
    assert!(steady["wait_ms"]["p50"].as_f64() >= Some(60.0), "{steady}");
    assert!(steady["usage"]["relays"]["memory_bytes"].as_u64() > Some(0), "{steady}");
    for site in [0, 1] {
        assert!(steady["sites"][site]["check_call_ms"]["max"].as_f64() > Some(0.0), "{steady}");
    }
    assert!(killed["worst_wait_at"]["crash_ms"].is_object(), "{killed}");
    let healthy = |site: usize| cut["sites"][site]["checks"]["healthy"].as_u64().unwrap();
    assert!(healthy(1) < healthy(0), "{cut}");
}

#[tokio::test]
async fn the_calls_on_a_bad_host_are_timed_apart_and_requests_of_many_checks_are_verified() {
    let lab = Lab::new().await;
    let flags = "--stalls hosts --sites 1 --checks-per-request 7";
    let report = lab.run(&format!("bench steady {flags} {} --json", tiny())).await.json();
    assert_all_verified(&report, 1);
    let steady = &report["scenarios"][0];
    for spread in ["check_call_ms", "check_call_on_bad_hosts_ms"] {
        assert!(steady[spread]["max"].as_f64() > Some(0.0), "{steady}");
    }
    for figure in ["cpu_per_check_us", "percent_of_due_checks_made"] {
        assert!(steady[figure].as_f64() > Some(0.0), "{steady}");
    }
}

/// The command lines of a run that is spread over machines.
struct Parts {
    load: String,
    servers: Vec<String>,
    _port: Port,
}

impl Parts {
    fn new(cluster: &Fleet, run: &str, machines: usize) -> Self {
        let port = Port::any().unwrap();
        let address = port.address();
        let nodes: String =
            cluster.nodes().iter().map(|it| format!(" --node {}", it.address)).collect();
        let urls: String = cluster.nodes().iter().map(|it| format!(" --url {}", it.url)).collect();
        let dir = cluster.dir().display();
        let servers = |number| {
            let share = format!("--machines {machines} --machine {number}");
            let files = format!("--results {dir}/{number}.json --authority {dir}/ca");
            format!("bench servers {run} {share} {files} --load {address}{nodes}")
        };
        let files = "--token-file token --results load.json";
        Self {
            load: format!("bench load {run} {files} --listen {address}{urls}"),
            servers: (0..machines).map(servers).collect(),
            _port: port,
        }
    }
}

#[tokio::test]
async fn its_parts_run_apart_and_merge_into_one_report() {
    let lab = Lab::new().await;
    let cluster = lab.cluster(0).await;
    let Parts { load, servers, _port } =
        Parts::new(&cluster, &format!("storm burst --share --trace {}", tiny()), 2);
    let parts = tokio::join!(lab.run(&load), lab.run(&servers[0]), lab.run(&servers[1]));
    for part in <[_; 3]>::from(parts) {
        part.succeeded();
    }

    let merged = lab.run("bench merge load.json 0.json 1.json --json").await.json();
    assert_all_verified(&merged, 2);
    assert_eq!(merged["scenarios"][1]["caches"], 2);
    assert_eq!(merged["lost_machines"], json!([]));
    let reached = &merged["scenarios"][1]["phases"]["all"]["reached_ms"];
    let [first, reply] = [0, 4].map(|phase| reached[phase]["p50"].as_f64().unwrap());
    assert!(0.0 < first && first <= reply, "{reached}");
    let partial = lab.run("bench merge load.json 0.json --json").await.json();
    assert_eq!(partial["scenarios"][1]["caches"], 1);
    assert_eq!(partial["lost_machines"][0]["cause"], "results-missing");
    let twice = lab.run("bench merge load.json 0.json 0.json").await;
    assert!(twice.code == Some(1) && twice.stderr.contains("given twice"), "{twice:#?}");
}

#[tokio::test]
async fn a_run_goes_on_without_machines_that_are_killed_fall_silent_or_never_come() {
    let lab = Lab::new().await;
    let cluster = lab.cluster(0).await;
    let run = format!("steady storm {}", tiny().replace("--servers 2", "--servers 4"));
    let Parts { load, servers, _port } = Parts::new(&cluster, &run, 4);
    let [killed, silent] = [1, 2].map(|number| {
        let argv = [LAB].into_iter().chain(servers[number].split_whitespace()).map(String::from);
        Process::new(argv.collect(), lab.dir.path().join("victims.log"))
    });
    let lose_after_a_scenario = async |victim: &Process, results: &str, lose: fn(&Process)| {
        victim.start().unwrap();
        while victim.is_running() && !lab.dir.path().join(results).exists() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        lose(victim);
    };
    let load = format!("{load} --patience 10s");
    let (load, survivor, (), ()) = tokio::join!(
        lab.run(&load),
        lab.run(&servers[0]),
        lose_after_a_scenario(&killed, "1.json", Process::kill),
        lose_after_a_scenario(&silent, "2.json", Process::freeze),
    );
    load.succeeded();
    survivor.succeeded();

    let report = lab.run("bench merge load.json 0.json 1.json 2.json --json").await.json();
    assert_all_verified(&report, 2);
    assert_eq!(report["scenarios"][0]["servers"], 3);
    assert_eq!(report["scenarios"][1]["servers"], 1);
    let losses = report["lost_machines"].as_array().unwrap().iter();
    let mut losses: Vec<_> =
        losses.map(|it| format!("{} {}", it["machine"], it["cause"])).collect();
    losses.sort();
    assert_eq!(losses, [r#"1 "disconnected""#, r#"2 "silent""#, r#"3 "never-came""#]);
}

#[tokio::test]
async fn a_machine_whose_agent_crashes_fails_the_run_without_ending_it() {
    let lab = Lab::new().await;
    let cluster = lab.cluster(0).await;
    let Parts { load, servers, _port } = Parts::new(&cluster, &format!("steady {}", tiny()), 2);
    let broken = format!("{} --binary /bin/false", servers[1]);
    let (load, sound, broken) =
        tokio::join!(lab.run(&load), lab.run(&servers[0]), lab.run(&broken));
    load.succeeded();
    sound.succeeded();
    assert_eq!(broken.code, Some(1), "{broken:#?}");

    let merged = lab.run("bench merge load.json 0.json").await;
    assert!(merged.code == Some(1) && merged.stdout.contains("machine 1 failed"), "{merged:#?}");
}

#[tokio::test]
async fn it_takes_a_cluster_through_every_heavy_moment() {
    let lab = Lab::new().await;
    let bench = lab.run("bench scale --grants 300000 --requests 200 --seed 1 --json --scratch .");
    let rows = bench.await.succeeded();
    let last: Value = serde_json::from_str(rows.lines().last().unwrap()).unwrap();
    assert_eq!(last["phase"], "a node with an empty disk serves again");
    assert!(last["node_peak_mb"].as_u64() > Some(0), "{last}");
}

#[tokio::test]
async fn every_case_of_writes_runs_and_finds_no_stale_answer() {
    let lab = Lab::new().await;
    let size = "--length 200ms --clients 50 --burst 200 --changes 5000 --groups 3000 --grants 5000";
    let cases = "idle steady rate burst large offboarding import";
    let line = format!("bench writes {cases} {size} --nodes 1 --servers 1 --scratch . --json");
    let rows = lab.run(&line).await.json();
    let firsts = rows.as_array().unwrap().iter().map(|it| it["figures"][0]["value"].as_f64());
    assert_eq!(firsts.filter(|&it| it > Some(0.0)).count(), 8, "{rows}");
}

#[tokio::test]
async fn the_cases_of_writes_with_other_clients_get_right_answers() {
    let lab = Lab::new().await;
    let size = "--burst 200 --patience 1s --users 1100 --clients 20 --tuples 5000";
    let cases = "impatient scim import-tuples";
    let line = format!("bench writes {cases} {size} --nodes 1 --servers 1 --scratch . --json");
    let rows = lab.run(&line).await.json();
    let checked = |row: usize| figure(&rows[row], "right answers") + figure(&rows[row], UNLEASED);
    assert_eq!([0, 1, 3, 4].map(checked), [200.0, 1_100.0, 110.0, 10_000.0], "{rows}");
}

#[tokio::test]
async fn clients_turn_to_other_nodes_when_the_leader_is_killed_at_peak() {
    let lab = Lab::new().await;
    let line =
        "bench writes peak --grants 2000 --rate 50 --length 1s --servers 1 --scratch . --json";
    let rows = lab.run(line).await.json();
    assert!(figure(&rows[6], "retries") > 0.0, "{rows}");
    assert!(figure(&rows[6], "right answers") > 0.0, "{rows}");
    assert_eq!(rows[9]["what"], "a new agent answers");
}

#[tokio::test]
async fn an_imported_state_is_loaded_in_every_way() {
    let lab = Lab::new().await;
    let size = "--grants 2000 --ceiling 10 --length 100ms --nodes 1 --servers 1";
    let rows = lab.run(&format!("bench writes starts {size} --scratch . --json")).await.json();
    assert_eq!(rows[7]["what"], "a rehearsal of its restore");
    assert!([0, 3, 4, 5, 6, 7].iter().all(|&row| figure(&rows[row], "took") > 0.0), "{rows}");
}

const UNLEASED: &str = "checks without a lease";

fn figure(row: &Value, name: &str) -> f64 {
    let figure = row["figures"].as_array().unwrap().iter().find(|it| it["name"] == name);
    figure.unwrap()["value"].as_f64().unwrap()
}

#[tokio::test]
async fn every_case_of_holds_runs_and_finds_no_untrue_receipt() {
    let lab = Lab::new().await;
    let line = "bench holds --holds 50 --length 100ms --servers 2 --rounds 1 --scratch . --json";
    let rows = lab.run(line).await.json();
    let firsts = rows.as_array().unwrap().iter().map(|it| it["figures"][0]["value"].as_f64());
    assert_eq!(firsts.filter(|&it| it > Some(0.0)).count(), 5, "{rows}");
}

#[tokio::test]
async fn every_dataset_of_models_agrees_with_the_naive_evaluator() {
    let lab = Lab::new().await;
    let size = "--tuples 20000 --checks 2000 --rounds 1 --nodes 1 --servers 1 --seed 1 --scratch .";
    let line = format!("bench models grants direct uuids hospital github gdrive {size} --json");
    let rows = lab.run(&line).await.json();
    let figures = rows.as_array().unwrap().iter().flat_map(|it| it["figures"].as_array().unwrap());
    let allowed: Vec<_> = figures.filter(|it| it["name"] == "percent allowed").collect();
    assert_eq!(allowed.len(), 6);
    for share in allowed {
        assert!((20.0..95.0).contains(&share["value"].as_f64().unwrap()), "{share}");
    }
}

#[tokio::test]
async fn it_lists_every_holder_and_finds_a_small_stores_change() {
    let lab = Lab::new().await;
    let line = "bench reads --holders 12000 --tuples 1000 --length 100ms --json --scratch .";
    let rows = lab.run(line).await.json();
    assert_eq!(rows[3]["what"], "all holders by grants");
    assert_eq!(rows[3]["figures"][1]["value"], 12_000.0);
}

#[tokio::test]
async fn it_reports_on_lasting_load_and_a_follower_that_rejoins() {
    let lab = Lab::new().await;
    let line = "bench rejoin --grants 2000 --rate 100 --length 1s --away 0s --json --scratch .";
    let rows = lab.run(line).await.json();
    assert_eq!(rows[8]["what"], "a restarted follower has caught up");
}
