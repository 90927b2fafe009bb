//! The default, with no `--lease`: leases are short while all is well (P3).
//!
//! Other topics use adaptive leases too. These tests first wait until the leases are short.

use std::time::Duration;

use inforce_api::Drain;
use inforce_faults::{Flow, ProcessFault};
use inforce_local::Config;
use inforce_protocol::MAX_LEASE;
use reqwest::Method;
use tokio::time::sleep;

use crate::harness::Answer::{Allow, Deny, Refused};
use crate::harness::{Cluster, eventually, reader};

/// Far less than the grace period.
const SHORT_MS: u64 = 250;

/// Longer than a short lease and the checks' grace period together.
const OUTAGE: Duration = Duration::from_secs(2);

async fn start(shape: impl FnOnce(&mut Config)) -> Cluster {
    let cluster = Cluster::start_with(|config| {
        config.servers = 2;
        config.server.lease = None;
        shape(config);
    });
    let cluster = cluster.await;
    until_leases_are_short(&cluster).await;
    cluster
}

/// Long leases would ride out a fault by themselves, and the test would prove nothing.
async fn until_leases_are_short(cluster: &Cluster) {
    eventually("leases are short", async || {
        let leases = cluster.client.status().await.unwrap().leases;
        leases.is_some_and(|it| it.longest_ms < SHORT_MS)
    })
    .await;
}

#[tokio::test]
async fn a_frozen_server_is_fenced_after_the_short_lease_that_status_shows() {
    let cluster = start(|_| {}).await;
    let mut frozen = cluster.worker(0);
    let mut healthy = cluster.worker(1);
    let ana = reader("ana");
    cluster.write([ana.clone().grant()]).await;
    assert_eq!(frozen.check_waiting(&ana).await, Allow);
    cluster.inforce("status").run().await.ended(0, "Leases last");
    let scrape = cluster.http(0, Method::GET, "/metrics").send().await.unwrap().text().await;
    assert!(scrape.unwrap().contains("\ninforce_lease_median_seconds "));

    // A stall of the machine may lengthen the lease just before the freeze.
    eventually("the server is frozen on a short lease from every node", async || {
        cluster.server(0).thaw();
        until_leases_are_short(&cluster).await;
        cluster.server(0).freeze();
        let longest = cluster.longest_lease("server-1").await;
        (1..SHORT_MS.into()).contains(&longest.as_millis())
    })
    .await;
    assert_ne!(cluster.write([ana.clone().revoke()]).await.fenced, 0);
    assert_eq!((frozen.check(&ana).await, healthy.check_waiting(&ana).await), (Refused, Deny));

    cluster.server(0).thaw();
    assert_eq!(frozen.check_waiting(&ana).await, Deny);
}

/// Each node has its turn, so each server loses its relay at least once.
async fn refusals_as_each_node_fails(fault: ProcessFault) -> usize {
    let cluster = start(|_| {}).await;
    let refused = cluster.under_load(async |load| {
        for (index, node) in cluster.nodes().iter().enumerate() {
            until_leases_are_short(&cluster).await;
            assert!(fault.inject(&[node]).await);
            tokio::join!(sleep(OUTAGE), load.goes_on());
            fault.heal(node).unwrap();
            cluster.wait_for_node(index).await.unwrap();
            // As in a rolling restart, the caches must be back with this node before the next goes.
            let next = cluster.nodes()[(index + 1) % 3].address.name;
            // One that was only frozen still counts as drained, which is the last thing a drain waits for.
            eventually("the next node can be spared", async || {
                let progress = cluster.client.drain(&Drain { node: next, force: false }).await;
                progress.is_ok_and(|it| it.waiting_for.is_none_or(|it| it.contains("been drained")))
            })
            .await;
            cluster.inforce(&format!("drain {next} --force")).run().await.succeeded();
        }
    });
    refused.await
}

#[tokio::test]
async fn a_killed_node_refuses_no_check() {
    assert_eq!(refusals_as_each_node_fails(ProcessFault::Kill).await, 0);
}

#[tokio::test]
async fn a_frozen_node_refuses_no_check() {
    assert_eq!(refusals_as_each_node_fails(ProcessFault::Freeze).await, 0);
}

#[tokio::test]
async fn a_cache_that_reaches_one_node_answers_until_that_node_is_cut_from_the_others() {
    let cluster = start(|config| {
        config.server.proxied = true;
        config.proxied_nodes = true;
    })
    .await;
    let mut worker = cluster.worker(0);
    let ana = reader("ana");
    let cut = |member: &str| {
        for node in ["node-2", "node-3"] {
            cluster.network.set(member, node, Flow::Cut);
            cluster.network.set(node, member, Flow::Cut);
        }
    };
    cut("server-1");
    // Every lease that it got from the other two has run out by then.
    sleep(MAX_LEASE).await;
    assert_eq!(worker.check_waiting(&ana).await, Deny);
    for (change, expected) in [(ana.clone().grant(), Allow), (ana.clone().revoke(), Deny)] {
        cluster.write([change]).await;
        assert_eq!(worker.check(&ana).await, expected);
        sleep(OUTAGE).await;
    }

    cut("node-1");
    cluster.write([ana.clone().grant()]).await;
    assert_eq!(worker.check(&ana).await, Refused);
    cluster.network.heal();
    assert_eq!(worker.check_waiting(&ana).await, Allow);
}

#[tokio::test]
async fn replacing_every_node_refuses_no_check() {
    let cluster = start(|config| config.spare_nodes = 3).await;
    let (founders, spares) = cluster.nodes().split_at(3);
    let refused = cluster.under_load(async |load| {
        for (old, new) in founders.iter().zip(spares) {
            new.start().unwrap();
            let replace = format!("roster replace {} {}", old.name, new.address);
            cluster.inforce(&replace).run().await.succeeded();
            old.kill();
            tokio::join!(sleep(OUTAGE), load.goes_on());
        }
    });
    assert_eq!(refused.await, 0);
}
