//! Disks that hang, and disks that are only slow.

use std::fs;
use std::time::{Duration, Instant};

use inforce_api::NodeState;
use reqwest::Method;

use super::syncs;
use crate::harness::{Cluster, eventually, reader, reply};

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
async fn syncs_of_800_ms_are_no_stall() {
    let cluster = Cluster::start(1).await;
    syncs::watch(&cluster).await;
    cluster.nodes().iter().for_each(|node| syncs::slow_down(node));
    let started = Instant::now();
    while started.elapsed() < Duration::from_secs(6) {
        cluster.write([reader("ana").grant()]).await;
    }
    for node in cluster.nodes() {
        assert!(!fs::read_to_string(node.log()).unwrap().contains("has stalled"));
    }
}
