//! Servers that must load while their site's relays run, and have no state to give.

use std::time::Duration;

use inforce_faults::Wipe;
use tokio::time::timeout;

use super::cut_from_nodes;
use crate::harness::Answer::Allow;
use crate::harness::{Cluster, reader};

/// A relay that is slow to start sends the server to the nodes too, so it has to get there every time.
#[tokio::test]
async fn a_server_loads_from_the_nodes_if_its_relays_have_no_state_and_reach_none() {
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
    for locum in 0..5 {
        server.kill();
        // The killed agent's lease may still run, but its state lacks this.
        let locum = reader(locum);
        cluster.write([locum.clone().grant()]).await;
        server.wipe().and_then(|()| server.start()).unwrap();
        let mut worker = cluster.worker(0);
        let answers = async { while worker.check_waiting(&locum).await != Allow {} };
        timeout(Duration::from_secs(10), answers).await.expect("the server turns to the nodes");
    }
}
