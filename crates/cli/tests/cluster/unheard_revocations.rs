//! Where a revoked certificate still works, since no word of its revocation has come.

use inforce_faults::Wipe;
use inforce_link::{Acceptor, Credentials, Purpose};
use tokio::net::TcpListener;
use tokio::time::timeout;

use crate::backups::restore;
use crate::certificates::dialer;
use crate::harness::{Cluster, TIMEOUT, eventually};

/// Whether the node gives the holder of the directory `stolen` a link, once it answers at all.
async fn admits_the_thief(cluster: &Cluster, node: usize) -> bool {
    let thief = dialer(&cluster.dir().join("stolen"));
    let mut is_admitted = false;
    eventually("the node answers", async || {
        let dialed = thief.dial(&cluster.nodes()[node].address, Purpose::Operate).await;
        is_admitted = dialed.is_ok();
        is_admitted || matches!(dialed, Err(inforce_link::LinkError::Revoked))
    })
    .await;
    is_admitted
}

const ISSUE: &str = "cert issue operator eve --ca ca --out stolen";
const REVOKE: &str = "cert revoke stolen/cert.pem --ca ca";

#[tokio::test]
#[should_panic(expected = "the node admits a revoked certificate")]
async fn known_issue_a_revoked_certificate_works_at_a_node_that_was_down() {
    let cluster = Cluster::start(0).await;
    let nodes = cluster.nodes();
    nodes[2].kill();
    cluster.run_all(&[ISSUE, REVOKE]).await;
    nodes[..2].iter().for_each(|node| node.kill());
    nodes[2].start().unwrap();
    assert!(!admits_the_thief(&cluster, 2).await, "the node admits a revoked certificate");
}

#[tokio::test]
#[should_panic(expected = "the node admits a revoked certificate")]
async fn known_issue_a_revoked_certificate_works_after_the_restore_of_an_older_backup() {
    let cluster = Cluster::start_with(|config| {
        config.nodes = 1;
        config.servers = 0;
    })
    .await;
    cluster.run_all(&[ISSUE, "backup before", REVOKE]).await;
    let node = &cluster.nodes()[0];
    node.kill();
    node.wipe().and_then(|()| node.start()).unwrap();
    restore(&cluster, 0..1, "before --old-nodes-are-stopped").run().await.succeeded();
    assert!(!admits_the_thief(&cluster, 0).await, "the node admits a revoked certificate");
}

#[tokio::test]
#[should_panic(expected = "the agent asks a revoked relay for its state")]
async fn known_issue_a_revoked_relay_passes_at_an_agent_that_reaches_nobody_else() {
    let cluster = Cluster::start_with(|config| {
        config.nodes = 1;
        config.sites = 1;
        config.servers = 1;
    })
    .await;
    let server = cluster.server(0);
    let stolen = &cluster.relays_of(0)[0];
    server.kill();
    std::fs::remove_dir_all(&server.data).unwrap();
    cluster.run_all(&[&format!("cert revoke-relay {} --ca ca", stolen.name)]).await;
    cluster.nodes()[0].kill();
    cluster.relays_of(0).iter().for_each(|relay| relay.kill());

    let listener = TcpListener::bind(stolen.address).await.unwrap();
    let acceptor = Acceptor::new(Credentials::load(&stolen.tls).unwrap());
    server.start().unwrap();
    let linked =
        async { while acceptor.accept(listener.accept().await.unwrap().0).await.is_err() {} };
    assert!(
        timeout(TIMEOUT, linked).await.is_err(),
        "the agent asks a revoked relay for its state"
    );
}
