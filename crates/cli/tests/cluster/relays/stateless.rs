//! Servers that must load while their site's relays run, and have no state to give.

use std::time::Duration;

use inforce_faults::Wipe;

use super::cut_from_nodes;
use crate::harness::Answer::Deny;
use crate::harness::{Cluster, reader};

/// A stall of both relays would send the server to the nodes, so it has to get there every time.
#[tokio::test]
#[should_panic(expected = "the server does not turn to the nodes")]
async fn known_issue_a_server_waits_a_minute_for_relays_that_have_no_state() {
    let cluster = Cluster::start_with(|config| {
        config.sites = 1;
        config.servers = 1;
        config.proxied_relays = true;
    })
    .await;
    let server = cluster.server(0);
    server.kill();
    cut_from_nodes(&cluster, "relay");
    cluster.relays().iter().for_each(|relay| relay.restart().unwrap());
    let mut has_always_loaded = true;
    for _ in 0..5 {
        server.kill();
        server.wipe().and_then(|()| server.start()).unwrap();
        let mut worker = cluster.worker(0);
        let ana = reader("ana");
        let answers = async { while worker.check_waiting(&ana).await != Deny {} };
        if tokio::time::timeout(Duration::from_secs(10), answers).await.is_err() {
            has_always_loaded = false;
            break;
        }
    }
    // A panic would keep its directory.
    drop(cluster);
    assert!(has_always_loaded, "the server does not turn to the nodes");
}
