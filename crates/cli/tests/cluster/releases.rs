//! What a release wrote gives the same answers under today's build, as `upgrades/record.sh` recorded them.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;

use inforce_api::Grant;
use inforce_local::Config;
use inforce_protocol::Version;
use jiff::Timestamp;
use reqwest::Method;
use serde_json::{Value, json};

use crate::backups::restore;
use crate::expiry::build_false_clock;
use crate::harness::Answer::{Allow, Deny};
use crate::harness::{BINARY, Cluster, eventually, reply};

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/upgrades");

/// Within the hour for which a fixture's idempotency keys are kept.
const SOON_AFTER: &str = "2026-01-02T12:10:00Z";

#[tokio::test]
async fn the_disks_backup_and_archive_of_0_1_0_give_the_answers_that_it_gave() {
    answers_as_before("0.1.0").await;
}

/// Their logs hold staged requests.
#[tokio::test]
async fn the_disks_backup_and_archive_of_0_2_0_give_the_answers_that_it_gave() {
    answers_as_before("0.2.0").await;
}

/// They hold scopes, enrolments, revoked certificates and a team's store too.
#[tokio::test]
async fn the_disks_backup_and_archive_of_0_3_0_give_the_answers_that_it_gave() {
    answers_as_before("0.3.0").await;
}

/// They hold sources and a server on record too, and the snapshots are in layers.
#[tokio::test]
async fn the_disks_backup_and_archive_of_0_4_0_give_the_answers_that_it_gave() {
    answers_as_before("0.4.0").await;
}

/// Its disks come back as that release left them, with no founding record.
#[tokio::test]
async fn a_restore_replaces_a_history_of_0_1_0_whose_nodes_then_retire() {
    let cluster = Cluster::start_with(|config| resume(config, "0.1.0")).await;
    restore_fixture(&cluster).await;
    let ana = Grant::new("ana-1", "read", "chart/1").unwrap();
    let mut worker = cluster.worker(0);
    assert_eq!(worker.check_waiting(&ana).await, Allow);
    crate::backups::strike_off_unknown_servers(&cluster, &cluster.nodes()[0].url).await;
    cluster.inforce("suspend ana-1").run().await.succeeded();

    for node in cluster.nodes() {
        node.kill();
        fs::remove_dir_all(&node.data).unwrap();
        inforce_faults::disk::reboot(node).unwrap();
    }
    unpack("0.1.0", cluster.dir());
    cluster.nodes().iter().for_each(|node| node.start().unwrap());
    for node in 0..3 {
        crate::foundings::reports(&cluster, node, "has retired").await;
        assert_ne!(worker.check(&ana).await, Allow);
    }
}

async fn answers_as_before(release: &str) {
    let cluster = Cluster::start_with(|config| resume(config, release)).await;
    assert_answers(&cluster).await;

    restore_fixture(&cluster).await;
    assert_answers(&cluster).await;

    set_clock(cluster.dir(), "2026-02-01T00:00:01Z");
    for export in ["export", "export --store store-1", "export --store store-2"] {
        let is_gone = async || !cluster.inforce(export).run().await.succeeded().contains("locum");
        eventually("the old expiries have come", is_gone).await;
    }
}

async fn restore_fixture(cluster: &Cluster) {
    cluster.lose_every_disk();
    let flags = "backup --replay --old-nodes-are-stopped --signed-by authority.pem";
    let renew = cluster.inforce("cert renew tls/operator --ca ca");
    for command in [renew, restore(cluster, 0..3, flags)] {
        let command = command.env("LD_PRELOAD", cluster.dir().join("clock.so"));
        command.env("AHEAD", cluster.dir().join("ahead")).run().await.succeeded();
    }
    cluster.inforce("release").run().await.succeeded();
    for node in 0..3 {
        cluster.wait_for_node(node).await.unwrap();
    }
}

fn unpack(release: &str, dir: &Path) {
    let fixture = format!("{FIXTURES}/{release}.tar.xz");
    assert!(Command::new("tar").args(["xf", &fixture, "-C"]).arg(dir).status().unwrap().success());
}

fn set_clock(dir: &Path, time: &str) {
    let ahead = time.parse::<Timestamp>().unwrap().as_second() - Timestamp::now().as_second();
    inforce_files::write(&dir.join("ahead"), ahead.to_string()).unwrap();
}

/// Makes the fleet resume a fixture, at the fixture's time and with certificates of that time.
fn resume(config: &mut Config, release: &str) {
    let dir = config.dir.clone();
    unpack(release, &dir);
    let regions = Path::new("/dev/shm").join(dir.file_name().unwrap());
    let memory = json!({"nodes": 3, "created": true, "regions": regions, "ports": {}});
    fs::write(dir.join("fleet.json"), memory.to_string()).unwrap();

    set_clock(&dir, SOON_AFTER);
    let clock = build_false_clock(&dir);
    let home = dir.display();
    let script = format!(
        "#!/bin/sh\nexport LD_PRELOAD={clock:?} AHEAD={home}/ahead\n\
         {BINARY} cert renew \"$3\" --ca {home}/ca && exec {BINARY} \"$@\"\n"
    );
    config.binary = dir.join("inforce-then");
    fs::write(&config.binary, script).unwrap();
    fs::set_permissions(&config.binary, fs::Permissions::from_mode(0o700)).unwrap();

    config.node_args.push("--upgrade-trial=0s".into());
    config.servers = 1;
    // Routes take the place of the ports that the fixture's log names.
    config.proxied_nodes = true;
    config.server.proxied = true;
}

async fn assert_answers(cluster: &Cluster) {
    let has_risen = async || cluster.client.status().await.unwrap().version == Version::NEWEST;
    eventually("the newest rules apply", has_risen).await;
    assert_recorded_answers(cluster).await;
    cluster.inforce("audit verify").run().await.succeeded();
    for day in [1, 2] {
        assert_checks(cluster, day).await;
        let as_maria = |line| cluster.inforce(&format!("{line} --token-file maria-{day}.token"));
        as_maria(format!("revoke nobody read chart/{day} --dry-run"))
            .run()
            .await
            .ended(3, "reached nobody");
        as_maria("grant nobody read ward/9".into()).run().await.ended(1, "not within");
    }
    cluster.inforce("grant nobody read ward/2 --id key-2").run().await.ended(1, "used before");
}

async fn assert_recorded_answers(cluster: &Cluster) {
    let recorded = |name| fs::read_to_string(cluster.dir().join("answers").join(name)).unwrap();
    let export = async |line| cluster.inforce(line).run().await.succeeded();
    for (file, command) in [
        ("grants.csv", "export --csv"),
        ("store-1.jsonl", "export --store store-1"),
        ("store-2.jsonl", "export --store store-2"),
    ] {
        let mut expected = recorded(file);
        let creation = expected.lines().find(|it| it.contains("create_store"));
        if let Some(creation) = creation.filter(|_| !expected.contains("close_store")) {
            let id = &serde_json::from_str::<Value>(creation).unwrap()["id"];
            // Listing the deactivated `Jo` has a copy lock her out in lower case too.
            let mut users = vec!["Jo-1", "Jo-2", "di-1", "di-2", "ed-1", "ed-2"];
            users.retain(|it| !it.starts_with("Jo") || expected.contains(it));
            let has_them = async || people_in(&export(command).await).1 == users;
            eventually("the sweep has come to every user", has_them).await;
            expected.push_str(&people_in(&export(command).await).0);
            for op in ["close_store", "open_store"] {
                expected.push_str(&format!("{{\"op\":\"{op}\",\"store\":{id}}}\n"));
            }
        }
        assert_eq!(sorted_lines(&export(command).await), sorted_lines(&expected));
    }
    // Release 0.3 was the first to have these.
    if let Ok(status) = fs::read(cluster.dir().join("answers/status.json")) {
        let old: Value = serde_json::from_slice(&status).unwrap();
        let new = reply(cluster.http(0, Method::GET, "/v1/status")).await.1;
        assert_eq!(new["scopes"], old["scopes"]);
        assert_eq!(new["size"]["ceiling_bytes"], 3_002_000_000_u64);
        for (file, command) in
            [("cafe-1.jsonl", "export --store cafe-1"), ("cafe-2.jsonl", "export --store cafe-2")]
        {
            assert_eq!(sorted_lines(&export(command).await), sorted_lines(&recorded(file)));
        }
    }
    // Release 0.4 was the first to have these.
    if let Ok(sources) = fs::read(cluster.dir().join("answers/sources.json")) {
        let mut old: Value = serde_json::from_slice(&sources).unwrap();
        for source in old["sources"].as_array_mut().unwrap() {
            // It is how long the answering node had run.
            source.as_object_mut().unwrap().remove("lag_ms");
        }
        assert_kept(&old, &reply(cluster.http(0, Method::GET, "/v1/sources")).await.1);
        for day in [1, 2] {
            let exported = cluster.inforce(&format!("export --store rota-{day}")).run().await;
            let expected = recorded(["rota-1.jsonl", "rota-2.jsonl"][day - 1]);
            assert_eq!(sorted_lines(&exported.succeeded()), sorted_lines(&expected));
        }
    }
    for line in recorded("replies.txt").lines() {
        let (path, old) = line.split_once(' ').unwrap();
        let mut old: Value = serde_json::from_str(old).unwrap();
        if path == "/v1/stores" {
            // It is where the log had come to.
            old.as_object_mut().unwrap().remove("position");
        }
        for node in 0..3 {
            assert_kept(&old, &reply(cluster.http(node, Method::GET, path)).await.1);
        }
    }
}

/// The line of an `export` that lists the provider's users, and those in order.
fn people_in(export: &str) -> (String, Vec<String>) {
    let Some(line) = export.lines().find(|it| it.contains("add_people")) else {
        return Default::default();
    };
    let users = serde_json::from_str::<Value>(line).unwrap()["users"].take();
    let mut users: Vec<String> = serde_json::from_value(users).unwrap();
    users.sort();
    (format!("{line}\n"), users)
}

fn sorted_lines(text: &str) -> Vec<&str> {
    // From 0.2 on, that marks the header of a report.
    let mut lines = Vec::from_iter(text.strip_prefix("reported_").unwrap_or(text).lines());
    lines.sort_unstable();
    lines
}

/// A release may add fields, and the cluster may have added entries. URLs have new ports.
fn assert_kept(old: &Value, new: &Value) {
    match old {
        Value::Object(fields) => fields.iter().for_each(|(key, it)| assert_kept(it, &new[key])),
        Value::Array(items) => {
            items.iter().enumerate().for_each(|(n, it)| assert_kept(it, &new[n]))
        }
        Value::String(text) if text.starts_with("http://") => {}
        _ => assert_eq!(new, old),
    }
}

async fn assert_checks(cluster: &Cluster, day: u32) {
    let mut worker = cluster.worker(0);
    for (person, answer) in [("ana", Allow), ("bo", Deny), ("cy", Deny), ("locum", Allow)] {
        let check = Grant::new(&format!("{person}-{day}"), "read", &format!("chart/{day}"));
        assert_eq!(worker.check_waiting(&check.unwrap()).await, answer, "{person}-{day}");
    }
    for (question, is_allowed) in [
        (format!("user:di-{day} reader patient:1"), true),
        (format!("user:di-{day} reader patient:2"), true),
        (format!("user:gus-{day} reader patient:2"), false),
        (r#"user:flo reader patient:1 --context {"ip":"10.1.2.3"}"#.into(), true),
        (r#"user:flo reader patient:1 --context {"ip":"11.1.2.3"}"#.into(), false),
        ("user:hal reader patient:1".into(), false),
        // Hal was blocked only in the first store.
        ("user:hal reader patient:2".into(), day != 1),
    ] {
        let check = format!("check {question} --store store-{day} --wait 30s --cache");
        let ran = cluster.inforce(&check).arg(&cluster.server(0).cache).run().await;
        assert_eq!(ran.code, Some(i32::from(!is_allowed)), "{question}: {ran:?}");
    }
}
