//! Disks that hang, and disks that are only slow.

use std::fs;
use std::time::{Duration, Instant};

use inforce_api::{NodeState, WriteRequest};
use reqwest::Method;
use rustix::process::Signal;
use serde_json::json;

use super::syncs;
use crate::harness::{Cluster, TIMEOUT, eventually, http, logged, reader, reply};

#[tokio::test]
async fn a_leader_whose_disk_hangs_hands_over_says_so_and_recovers() {
    let cluster = Cluster::start(1).await;
    syncs::watch(&cluster).await;
    // The whole disk, and then the audit trail's directory alone.
    for dir in ["", "audit"] {
        let hung = cluster.leader().await.unwrap();
        let index = cluster.nodes().iter().position(|node| node.name == hung.name).unwrap();
        let other = cluster.client.only((index + 1) % 3);
        syncs::set_hanging(&hung, Some(&hung.data.join(dir)));
        eventually("another node leads, and shows the stall", async || {
            let status = other.status().await.unwrap();
            status.leader.is_some_and(|leader| leader.as_str() != hung.name)
                && status.nodes[index].state == NodeState::Stalled
        })
        .await;
        let (code, problem) = reply(cluster.http(index, Method::GET, "/readyz")).await;
        assert!(code == 503 && problem.to_string().contains("has stalled"), "{problem}");
        eventually("it logs the stall", async || hung.log_tail().contains("has stalled")).await;
        cluster.write([reader(format!("user-{dir}")).grant()]).await;

        syncs::set_hanging(&hung, None);
        cluster.wait_for_node(index).await.unwrap();
    }
    assert_eq!(cluster.export().await.len(), 2);
}

#[tokio::test]
async fn a_hang_of_the_log_alone_and_a_deleted_directory_show_too() {
    let cluster = Cluster::start(0).await;
    syncs::watch(&cluster).await;
    let shows = async |index: usize, path: &str| {
        eventually("it is not ready", async || {
            let ready = cluster.http(index, Method::GET, "/readyz").send().await.unwrap();
            ready.text().await.unwrap().contains(&format!("{path} has stalled"))
        })
        .await
    };
    let [hung, deleted] = [0, 1].map(|index| &cluster.nodes()[index]);
    syncs::set_hanging(hung, Some(&hung.data.join("log-2/wal")));
    cluster.client.only(2).write(&WriteRequest::new(Vec::new())).await.unwrap();
    shows(0, "wal").await;
    syncs::set_hanging(hung, None);
    cluster.wait_for_node(0).await.unwrap();

    fs::remove_dir_all(&deleted.data).unwrap();
    shows(1, deleted.data.to_str().unwrap()).await;
}

/// Such an election outlasts Raft's timeout, and must still end within D7's 2 s.
#[tokio::test]
async fn a_leader_is_elected_although_syncs_take_300_ms() {
    let cluster = Cluster::start(1).await;
    syncs::watch(&cluster).await;
    cluster.nodes().iter().for_each(|node| syncs::slow_down(node, 300));
    cluster.leader().await.unwrap().kill();
    cluster.write([reader("ana").grant()]).await;
}

/// One sync is longer than D7's 2 s in the second case, and only one survivor is slow in the third.
#[tokio::test]
async fn a_leader_is_elected_however_slow_the_syncs_are() {
    let elect = async |milliseconds: [usize; 2]| {
        let cluster = Cluster::start(0).await;
        syncs::watch(&cluster).await;
        let leader = cluster.leader().await.unwrap();
        let others = cluster.nodes().iter().filter(|node| node.name != leader.name);
        others.zip(milliseconds).for_each(|(node, it)| syncs::slow_down(node, it));
        leader.kill();
        cluster.write([reader("ana").grant()]).await;
    };
    tokio::join!(elect([800, 800]), elect([2_200, 2_200]), elect([5, 2_200]));
}

#[tokio::test]
async fn syncs_of_800_ms_are_no_stall() {
    let cluster = Cluster::start(1).await;
    syncs::watch(&cluster).await;
    cluster.nodes().iter().for_each(|node| syncs::slow_down(node, 800));
    let started = Instant::now();
    while started.elapsed() < Duration::from_secs(6) {
        cluster.write([reader("ana").grant()]).await;
    }
    for node in cluster.nodes() {
        assert!(!fs::read_to_string(node.log()).unwrap().contains("has stalled"));
    }
}

/// A replication window of 64 messages made one write in 32 wait for the follower's sync.
#[tokio::test]
async fn writes_through_a_follower_do_not_wait_for_its_slow_disk() {
    let cluster = Cluster::start(0).await;
    syncs::watch(&cluster).await;
    let leader = cluster.leader().await.unwrap();
    let index = cluster.nodes().iter().position(|node| node.name != leader.name).unwrap();
    syncs::slow_down(&cluster.nodes()[index], 800);
    let follower = cluster.client.only(index);
    let mut waited = 0;
    for subject in 0..200 {
        let reply = follower.write(&WriteRequest::new(vec![reader(subject).grant()])).await;
        waited += usize::from(reply.unwrap().waited_ms > 300);
    }
    assert!(waited < 4, "{waited} writes waited");
}

#[tokio::test]
async fn a_follower_whose_disk_hangs_ends_its_watches_and_does_not_hold_the_leaders_log() {
    let cluster = Cluster::start_with(|it| it.node_args = vec!["--snapshot-every=20".into()]).await;
    syncs::watch(&cluster).await;
    let leader = cluster.leader().await.unwrap();
    let leader = cluster.nodes().iter().position(|node| node.name == leader.name).unwrap();
    let index = (leader + 1) % 3;
    let hung = &cluster.nodes()[index];
    let watch = cluster.http(index, Method::GET, "/v1/watch").timeout(2 * TIMEOUT);
    let watch = watch.send().await.unwrap();

    syncs::set_hanging(hung, Some(&hung.data));
    let write = async || {
        let request = WriteRequest::new(vec![reader("ana").grant()]);
        cluster.client.only(leader).write(&request).await.unwrap().position
    };
    let unsynced = write().await;
    let path = format!("/v1/log?after={unsynced}&unix_ms=0&after_gap=false");
    eventually("the leader has dropped entries that the follower never synced", async || {
        write().await;
        cluster.http(leader, Method::GET, &path).send().await.unwrap().status() == 410
    })
    .await;
    watch.bytes().await.expect("the stream ends, so that its client asks another node");

    syncs::set_hanging(hung, None);
    cluster.wait_for_node(index).await.unwrap();
}

#[tokio::test]
async fn a_node_whose_log_has_stopped_ends_and_says_why_although_its_decision_log_hangs() {
    let other_disk = tempfile::tempdir().unwrap();
    let decisions = other_disk.path().join("decisions");
    let cluster = Cluster::start(0).await;
    let node = &cluster.nodes()[0];
    node.edit_argv(|argv| argv.push(format!("--decision-log={}", decisions.display())));
    syncs::watch(&cluster).await;
    syncs::set_hanging(node, Some(other_disk.path()));
    cluster.http(0, Method::GET, "/v1/export").send().await.unwrap();
    eventually("the decision log syncs its new directory", async || decisions.exists()).await;

    syncs::set_failing(node, true);
    cluster.client.only(1).write(&WriteRequest::new(Vec::new())).await.ok();
    eventually("the node ends", async || node.exit_status().is_some()).await;
    logged(node, "Input/output error").await;
}

#[tokio::test]
async fn an_agent_that_is_told_to_stop_ends_although_its_decision_log_hangs() {
    let other_disk = tempfile::tempdir().unwrap();
    let decisions = other_disk.path().join("decisions");
    let cluster = Cluster::start_with(|config| {
        config.nodes = 1;
        config.servers = 1;
        config.server.http = true;
        config.server.args = vec![format!("--decision-log={}", decisions.display())];
    });
    let cluster = cluster.await;
    let server = cluster.server(0);
    syncs::build(&cluster);
    syncs::restart_watched(&cluster, &server, &server.data);
    syncs::set_hanging_for(&server.data, Some(other_disk.path()));
    let url = format!("{}/v1/check", server.url.as_ref().unwrap());
    let check = json!({"subject": "ana", "action": "read", "resource": "ward/4"});
    eventually("the decision log syncs its new directory", async || {
        _ = http(Method::POST, url.clone()).json(&check).send().await;
        decisions.exists()
    })
    .await;

    server.signal(Signal::TERM);
    eventually("the agent ends", async || server.exit_status().is_some()).await;
    assert!(server.exit_status().unwrap().success());
}

/// The name and the nice value of each thread of a process, the main one first.
fn threads(pid: u32) -> Vec<(String, i32)> {
    let tasks = fs::read_dir(format!("/proc/{pid}/task")).unwrap();
    let stats = tasks.filter_map(|task| fs::read_to_string(task.ok()?.path().join("stat")).ok());
    let parse = |stat: String| {
        let (name, from_the_third) = stat.split_once(" (").unwrap().1.rsplit_once(") ").unwrap();
        (name.to_owned(), from_the_third.split(' ').nth(19 - 3).unwrap().parse().unwrap())
    };
    stats.map(parse).collect()
}

/// A node that may not raise its priority has none to give up, and passes in any case.
#[tokio::test]
async fn receipts_the_trail_and_a_snapshot_do_without_the_nodes_priority() {
    let cluster = Cluster::start(0).await;
    let node = &cluster.nodes()[0];
    syncs::build(&cluster);
    syncs::restart_watched(&cluster, node, &node.data);
    cluster.wait_for_node(0).await.unwrap();
    let pid = node.pid().unwrap();
    let usual = threads(pid)[0].1.max(0);
    let give_way = async |kind: &str| {
        let does = |(name, nice): &(String, i32)| name == kind && *nice == usual;
        let what = format!("a thread called {kind} has the usual priority");
        eventually(&what, async || threads(pid).iter().any(does)).await;
    };
    give_way("receipts").await;
    give_way("audit").await;

    // The last part of a snapshot goes there, so its thread stays at that work.
    syncs::set_hanging(node, Some(&node.data.join("feed")));
    tokio::spawn(cluster.http(0, Method::GET, "/v1/backup").send());
    give_way("log-bulk").await;
}
