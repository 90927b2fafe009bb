//! Neighbouring versions work side by side (V1).

use std::fs;

use inforce_local::Process;
use inforce_protocol::Version;

use crate::harness::Answer::{Allow, Refused};
use crate::harness::{Cluster, eventually, reader};

fn oldest_only() -> String {
    format!("--max-version={}", Version::OLDEST)
}

/// Three nodes and two servers, as if of the release before this one.
pub(crate) async fn start_older() -> Cluster {
    Cluster::start_with(|config| {
        config.node_args = vec![oldest_only(), "--snapshot-every=200".into()];
        config.servers = 2;
        config.server.args = vec![oldest_only()];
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
