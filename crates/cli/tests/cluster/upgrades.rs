//! An upgrade keeps all data, and neighbouring versions work side by side (V1).

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;

use inforce_api::Grant;
use inforce_faults::Wipe;
use inforce_local::{Config, Process};
use inforce_protocol::Version;
use jiff::Timestamp;
use reqwest::Method;
use serde_json::{Value, json};

use crate::backups::restore;
use crate::expiry::build_false_clock;
use crate::harness::Answer::{Allow, Deny, Refused};
use crate::harness::{BINARY, Cluster, Inforce, eventually, reader, reply};

/// What the first release left behind, as `upgrades/record.sh` made it.
const FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/upgrades/b708eb6.tar.gz");

/// Within the hour for which the fixture's idempotency keys are kept.
const SOON_AFTER: &str = "2026-01-02T12:10:00Z";

fn set_clock(dir: &Path, time: &str) {
    let ahead = time.parse::<Timestamp>().unwrap().as_second() - Timestamp::now().as_second();
    inforce_files::write(&dir.join("ahead"), ahead.to_string()).unwrap();
}

/// Makes the fleet resume the fixture, at the fixture's time and with certificates of that time.
fn resume_fixture(config: &mut Config) {
    let dir = config.dir.clone();
    assert!(Command::new("tar").args(["xf", FIXTURE, "-C"]).arg(&dir).status().unwrap().success());
    let regions = Path::new("/dev/shm").join(dir.file_name().unwrap());
    let memory = json!({"nodes": 3, "created": true, "regions": regions, "ports": {}});
    fs::write(dir.join("fleet.json"), memory.to_string()).unwrap();
    set_clock(&dir, SOON_AFTER);
    let (clock, home) = (build_false_clock(&dir), dir.display());
    let script = format!(
        "#!/bin/sh\nexport LD_PRELOAD={clock:?} AHEAD={home}/ahead\n\
         {BINARY} cert renew \"$3\" --ca {home}/ca && exec {BINARY} \"$@\"\n"
    );
    config.binary = dir.join("inforce-then");
    fs::write(&config.binary, script).unwrap();
    fs::set_permissions(&config.binary, fs::Permissions::from_mode(0o700)).unwrap();
    // Routes take the place of the ports that the fixture's log names.
    (config.servers, config.proxied_nodes, config.server.proxied) = (1, true, true);
}

fn back_then(cluster: &Cluster, command: Inforce) -> Inforce {
    let dir = cluster.dir();
    command.env("LD_PRELOAD", dir.join("clock.so")).env("AHEAD", dir.join("ahead"))
}

/// A release may add fields, and the cluster may have added entries. URLs have new ports.
#[track_caller]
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

async fn assert_answers_as_before(cluster: &Cluster) {
    let file = |name: &str| fs::read_to_string(cluster.dir().join(name)).unwrap();
    let mut rows = Vec::from_iter(file("answers/export.csv").lines().skip(1).map(str::to_owned));
    rows.sort();
    assert_eq!(cluster.export().await, rows);
    for (answer, path) in [
        ("audit", "/v1/audit?oldest_first=true"),
        ("administrators", "/v1/administrators"),
        ("users", "/scim/v2/Users"),
        ("groups", "/scim/v2/Groups"),
    ] {
        let old = serde_json::from_str(&file(&format!("answers/{answer}.json"))).unwrap();
        for node in 0..3 {
            assert_kept(&old, &reply(cluster.http(node, Method::GET, path)).await.1);
        }
    }
    cluster.inforce("audit verify").run().await.succeeded();

    let mut worker = cluster.worker(0);
    for day in [1, 2] {
        for (person, answer) in [("ana", Allow), ("bo", Deny), ("cy", Deny), ("locum", Allow)] {
            let check = Grant::new(&format!("{person}-{day}"), "read", &format!("chart/{day}"));
            assert_eq!(worker.check_waiting(&check.unwrap()).await, answer, "{person}-{day}");
        }
        let as_maria =
            |line: &str| cluster.inforce(&format!("{line} --token-file maria-{day}.token"));
        as_maria(&format!("revoke nobody read chart/{day} --dry-run")).run().await.succeeded();
        as_maria("grant nobody read ward/9").run().await.ended(1, "not within");
    }
    let trail: Value = serde_json::from_str(&file("answers/audit.json")).unwrap();
    let first = trail["entries"].as_array().unwrap().iter().find(|it| it["id"] == "key-2").unwrap();
    let repeat = cluster.inforce("grant nurses-2 carer-2 ward/2 --id key-2 --json --reason");
    assert_eq!(repeat.arg("day 2").run().await.json()["position"], first["position"]);
    cluster.inforce("grant nobody read ward/2 --id key-2").run().await.ended(1, "used before");
}

#[tokio::test]
async fn the_first_releases_disks_and_backup_give_the_answers_that_it_gave() {
    let cluster = Cluster::start_with(resume_fixture).await;
    assert_answers_as_before(&cluster).await;
    assert_eq!(cluster.client.status().await.unwrap().version, Version::NEWEST);

    cluster.nodes().iter().for_each(|node| node.kill());
    cluster.nodes().iter().for_each(|node| node.wipe().and_then(|()| node.start()).unwrap());
    back_then(&cluster, cluster.inforce("cert renew tls/operator --ca ca")).run().await.succeeded();
    let restore = restore(&cluster, 0..3, "backup --old-nodes-are-stopped");
    back_then(&cluster, restore).run().await.succeeded();
    for node in 0..3 {
        cluster.wait_for_node(node).await.unwrap();
    }
    assert_answers_as_before(&cluster).await;

    set_clock(cluster.dir(), "2026-02-01T00:00:01Z");
    let has_locum = async || cluster.export().await.iter().any(|row| row.starts_with("locum"));
    eventually("both old expiries have come", async || !has_locum().await).await;
}

fn oldest_only() -> String {
    format!("--max-version={}", Version::OLDEST)
}

/// Three nodes and two servers, as if of the release before this one.
pub(crate) async fn start_older() -> Cluster {
    Cluster::start_with(|config| {
        config.node_args = vec![oldest_only(), "--snapshot-every=200".into()];
        (config.servers, config.server.args) = (2, vec![oldest_only()]);
    })
    .await
}

pub(crate) async fn upgrade(member: &Process) {
    member.stop().await;
    member.edit_argv(|argv| argv.retain(|it| *it != oldest_only()));
    member.start().unwrap();
}

async fn go_back(member: &Process) {
    member.stop().await;
    member.edit_argv(|argv| argv.push(oldest_only()));
    member.start().unwrap();
}

async fn versions(cluster: &Cluster) -> Vec<Version> {
    let nodes = (0..3).map(async |node| cluster.client.only(node).status().await.unwrap().version);
    futures_util::future::join_all(nodes).await
}

#[tokio::test]
async fn a_rolling_upgrade_refuses_nothing_and_can_be_undone_until_the_last_member_has_it() {
    let cluster = start_older().await;
    let roll = async |node: usize, forwards: bool| {
        cluster.inforce(&format!("drain node-{}", node + 1)).run().await.succeeded();
        let member = &cluster.nodes()[node];
        if forwards {
            upgrade(member).await
        } else {
            go_back(member).await
        }
        cluster.wait_for_node(node).await.unwrap();
    };
    let upgrading = cluster.under_load(async |load| {
        for (node, forwards) in [(0, true), (1, true), (0, false), (2, true), (0, true)] {
            roll(node, forwards).await;
            load.goes_on().await;
            assert_eq!(versions(&cluster).await, [Version::OLDEST; 3]);
        }
        assert_eq!(load.refused(), 0);
        let awaited = "for server-1.cache.inforce, server-2.cache.inforce.";
        let status = async || cluster.inforce("status").run().await.stdout;
        eventually("only the servers are awaited", async || status().await.contains(awaited)).await;

        // A server refuses while its own agent restarts, but nothing may be stale or lost.
        for server in cluster.servers() {
            assert_eq!(versions(&cluster).await, [Version::OLDEST; 3]);
            upgrade(&server).await;
            cluster.wait_for_servers(&[server]).await.unwrap();
            load.goes_on().await;
        }
        eventually("it rises", async || versions(&cluster).await == [Version::NEWEST; 3]).await;
    });
    upgrading.await;
}

#[tokio::test]
async fn a_node_that_is_down_holds_the_version_back_and_no_older_member_returns_once_it_has_risen()
{
    let cluster = start_older().await;
    let [first, second, last] = cluster.nodes() else { panic!("there are 3 nodes") };
    cluster.write([reader("ana").grant()]).await;
    cluster.server(0).stop().await;
    last.stop().await;
    for member in [&***first, second, &cluster.server(1)] {
        upgrade(member).await;
    }
    for node in 0..2 {
        cluster.wait_for_node(node).await.unwrap();
    }
    cluster.write([reader("bo").grant()]).await;
    let status = cluster.client.only(0).status().await.unwrap();
    assert_eq!(status.version, Version::OLDEST);
    assert_eq!(status.upgrade_waits_for, ["node-3.node.inforce"]);

    upgrade(last).await;
    cluster.wait_for_node(2).await.unwrap();
    eventually("it rises", async || versions(&cluster).await == [Version::NEWEST; 3]).await;
    cluster.server(0).start().unwrap();
    go_back(last).await;
    for member in [&**cluster.server(0), last] {
        let log = || fs::read_to_string(member.log()).unwrap();
        eventually("it says why", async || log().contains("--max-version")).await;
    }
    assert_eq!(cluster.worker(0).check(&reader("ana")).await, Refused);
    upgrade(last).await;
    upgrade(&cluster.server(0)).await;
    cluster.wait_for_node(2).await.unwrap();
    assert_eq!(cluster.worker(0).check_waiting(&reader("bo")).await, Allow);
}
