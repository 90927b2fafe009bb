//! With default flags, a node that is slow but alive stops leading and feeding until it recovers.

use std::future::pending;
use std::time::Duration;

use futures_util::future::join_all;
use inforce_faults::Flow;
use tokio::time::sleep;

use crate::harness::{Cluster, eventually};

const SERVERS: usize = 4;

/// The caches whose home is the relay in this node.
pub(crate) async fn subscribers(cluster: &Cluster, node: usize) -> usize {
    let caches = cluster.client.only(node).status().await.unwrap().caches;
    caches.iter().filter(|cache| cache.relay == cluster.nodes()[node].name).count()
}

async fn leader(cluster: &Cluster) -> Option<usize> {
    let leader = cluster.client.status().await.ok()?.leader?;
    cluster.nodes().iter().position(|node| node.name == leader.as_str())
}

/// Every node must see it so. A stall of the machine can send a cache elsewhere, but not for long.
async fn until_all_are_fed(cluster: &Cluster, nodes: &[usize]) {
    eventually("these nodes feed every server, and no other does", async || {
        let fed = join_all((0..3).map(|node| subscribers(cluster, node))).await;
        let by_these: usize = nodes.iter().map(|&node| fed[node]).sum();
        by_these == SERVERS && fed.iter().sum::<usize>() == SERVERS
    })
    .await;
}

/// A restarted agent ranks the nodes afresh.
async fn restart_agents_until_one_follows(cluster: &Cluster, node: usize) {
    eventually("the node has a subscriber", async || {
        cluster.server(0).stop().await;
        cluster.server(0).start().unwrap();
        until_all_are_fed(cluster, &[0, 1, 2]).await;
        sleep(Duration::from_millis(300)).await;
        subscribers(cluster, node).await > 0
    })
    .await;
}

/// `slow_down` must go on until it is dropped.
async fn the_leader_is_relieved(slow_down: impl AsyncFnOnce(&Cluster, usize)) {
    let cluster = Cluster::start_with(|config| {
        config.servers = SERVERS;
        config.server.lease = None;
        config.server.proxied = true;
        config.proxied_nodes = true;
    });
    let cluster = cluster.await;
    let slow = leader(&cluster).await.unwrap();
    let others = [(slow + 1) % 3, (slow + 2) % 3];
    restart_agents_until_one_follows(&cluster, slow).await;

    let relieved = async {
        until_all_are_fed(&cluster, &others).await;
        eventually("it has handed over", async || {
            std::fs::read_to_string(cluster.nodes()[slow].log())
                .unwrap()
                .contains("too slow to lead")
                && leader(&cluster).await.is_some_and(|leader| leader != slow)
        })
        .await;
        // One in three would choose the slow node by its rank.
        for _ in 0..12 {
            cluster.server(0).stop().await;
            cluster.server(0).start().unwrap();
            until_all_are_fed(&cluster, &others).await;
        }
    };
    tokio::select! {
        () = slow_down(&cluster, slow) => unreachable!(),
        () = relieved => {}
    }

    cluster.network.heal();
    cluster.nodes()[slow].thaw();
    restart_agents_until_one_follows(&cluster, slow).await;
}

#[tokio::test]
async fn a_node_whose_packets_are_late_stops_leading_and_feeding() {
    the_leader_is_relieved(async |cluster, node| {
        let late = Flow::Delayed(Duration::from_millis(50));
        cluster.network.set_from(&cluster.nodes()[node].name, late);
        pending().await
    })
    .await;
}

#[tokio::test]
async fn a_node_that_is_starved_of_time_stops_leading_and_feeding() {
    the_leader_is_relieved(async |cluster, node| {
        loop {
            cluster.nodes()[node].freeze();
            sleep(Duration::from_millis(50)).await;
            cluster.nodes()[node].thaw();
            sleep(Duration::from_millis(5)).await;
        }
    })
    .await;
}
