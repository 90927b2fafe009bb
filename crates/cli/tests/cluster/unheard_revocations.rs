//! Members that have had no word of a revocation: they are told, or `cert revoke` names them.

use std::path::Path;

use inforce_api::Timestamp;
use inforce_faults::Wipe;
use inforce_link::{Acceptor, Credentials, LinkError, Purpose};
use serde_json::{Value, json};
use tokio::net::TcpListener;

use crate::backups::restore;
use crate::certificates::dialer;
use crate::harness::{Cluster, eventually};

/// Whether the node gives the holder of the directory `stolen` a link, once it answers at all.
async fn admits(cluster: &Cluster, node: usize, stolen: &Path, purpose: Purpose) -> bool {
    let thief = dialer(&cluster.dir().join(stolen));
    let mut is_admitted = false;
    eventually("the node answers", async || {
        let dialed = thief.dial(&cluster.nodes()[node].address, purpose).await;
        is_admitted = dialed.is_ok();
        is_admitted || matches!(dialed, Err(LinkError::Revoked))
    })
    .await;
    is_admitted
}

async fn admits_eve(cluster: &Cluster, node: usize) -> bool {
    admits(cluster, node, Path::new("stolen"), Purpose::Operate).await
}

/// The members that the command `line` names as it exits with 3.
async fn unheard(cluster: &Cluster, line: &str) -> Value {
    let printed = cluster.inforce(&format!("{line} --json")).run().await.unverified();
    serde_json::from_str::<Value>(&printed).unwrap()["unheard"].take()
}

const ISSUE: &str = "cert issue operator eve --ca ca --out stolen";
const REVOKE: &str = "cert revoke stolen/cert.pem --ca ca";

#[tokio::test]
async fn a_revocation_succeeds_only_once_a_node_that_was_down_refuses_the_certificate() {
    let cluster = Cluster::start(0).await;
    let nodes = cluster.nodes();
    nodes[2].kill();
    cluster.run_all(&[ISSUE]).await;
    let (of_operator, of_server) = tokio::join!(
        unheard(&cluster, REVOKE),
        unheard(&cluster, "cert revoke-server web-1 --allow-unknown")
    );
    assert_eq!([of_operator, of_server], [(); 2].map(|()| json!(["node-3.node.inforce"])));

    nodes[2].start().unwrap();
    cluster.wait_for_node(2).await.unwrap();
    cluster.run_all(&[REVOKE]).await;
    nodes.iter().for_each(|node| node.kill());
    nodes[2].start().unwrap();
    assert!(!admits_eve(&cluster, 2).await, "the node admits a revoked certificate");
}

#[tokio::test]
async fn a_list_that_is_published_to_a_node_that_is_down_counts_as_word() {
    let cluster = Cluster::start(0).await;
    let nodes = cluster.nodes();
    nodes[2].kill();
    cluster.run_all(&[ISSUE]).await;
    let revoked = cluster.inforce(&format!("{REVOKE} --publish tls/node-3")).run().await;
    revoked.ended(0, "reaches their machines: node-3.node.inforce");
    nodes[..2].iter().for_each(|node| node.kill());
    nodes[2].start().unwrap();
    assert!(!admits_eve(&cluster, 2).await, "the node admits a revoked certificate");
}

#[tokio::test]
async fn a_revocation_that_goes_to_no_cluster_is_not_a_success() {
    let dir = tempfile::tempdir().unwrap();
    let run = async |line| crate::harness::inforce(line).within(dir.path()).run().await;
    run("cert init --ca ca").await.succeeded();
    run(ISSUE).await.succeeded();
    run(REVOKE).await.ended(3, "no cluster was told");
    run("cert list --ca ca").await.ended(0, "revoked");
}

async fn one_site() -> Cluster {
    Cluster::start_with(|config| {
        config.nodes = 1;
        config.sites = 1;
        config.servers = 2;
    })
    .await
}

#[tokio::test]
async fn revoking_a_relay_names_each_server_that_no_other_relay_shows_to_have_heard() {
    let cluster = one_site().await;
    // No relay has ever listed these two.
    cluster.run_all(&["cert issue cache issued --ca ca --out issued"]).await;
    cluster.make_tokens("enrolled").await;
    cluster.enrol("enrolled", "enrolled", 0).await.succeeded();
    cluster.server(0).kill();
    let revoke = format!("cert revoke-relay {} --ca ca", cluster.relays_of(0)[0].name);
    let named = ["enrolled", "issued", "server-1"].map(|it| format!("{it}.cache.inforce"));
    assert_eq!(unheard(&cluster, &revoke).await, json!(named));
}

#[tokio::test]
async fn a_name_that_two_servers_share_has_heard_only_once_both_have() {
    let cluster = Cluster::start_with(|config| {
        config.nodes = 1;
        config.servers = 2;
    })
    .await;
    let [first, twin] = [0, 1].map(|it| cluster.server(it));
    twin.stop().await;
    for file in ["cert.pem", "key.pem"] {
        std::fs::copy(first.tls.join(file), twin.tls.join(file)).unwrap();
    }
    twin.start().unwrap();
    eventually("both have the name", async || {
        let caches = cluster.client.status().await.unwrap().caches;
        caches.iter().map(|it| it.name.as_str()).eq(["server-1"; 2])
    })
    .await;
    cluster.run_all(&["cert issue relay east-1 --site east --ca ca --out east-1"]).await;

    twin.freeze();
    let revoke = "cert revoke east-1/cert.pem";
    assert_eq!(unheard(&cluster, revoke).await, json!(["server-1.cache.inforce"]));
    twin.thaw();
    cluster.run_all(&[revoke]).await;
}

/// The agent has never met that relay, and its checkpoint is from before the revocation.
#[tokio::test]
async fn an_agent_that_has_heard_of_a_revocation_knows_it_after_a_crash_with_nobody_to_ask() {
    let cluster = Cluster::start_with(|config| {
        config.nodes = 1;
        config.sites = 1;
        config.servers = 1;
    })
    .await;
    let server = cluster.server(0);
    let [stolen, other] = cluster.relays_of(0) else { panic!("a site has 2 relays") };
    stolen.kill();
    server.stop().await;
    std::fs::remove_dir_all(&server.data).unwrap();
    server.start().unwrap();
    eventually("it has a checkpoint", async || server.data.join("checkpoint").exists()).await;
    cluster.run_all(&[&format!("cert revoke-relay {} --ca ca", stolen.name)]).await;
    cluster.nodes()[0].kill();
    other.kill();
    server.kill();

    let thief = Acceptor::new(Credentials::load(&stolen.tls).unwrap());
    let listener = TcpListener::bind(stolen.address).await.unwrap();
    server.start().unwrap();
    for _ in 0..3 {
        if let Ok(mut arrival) = thief.accept(listener.accept().await.unwrap().0).await {
            assert!(arrival.link.receive_frame().await.is_err(), "it speaks to the thief");
        }
    }
}

#[tokio::test]
async fn revoking_a_server_names_a_relay_that_could_still_give_it_the_state() {
    let cluster = one_site().await;
    let frozen = &cluster.relays_of(0)[0];
    frozen.freeze();
    let named = unheard(&cluster, "cert revoke tls/server-1/cert.pem").await;
    assert!(named.as_array().unwrap().len() == 1 && named.to_string().contains(&*frozen.name));
}

#[tokio::test]
async fn a_nodes_revocation_succeeds_if_all_others_run_even_a_relay_that_has_no_server() {
    let cluster = Cluster::start_with(|config| {
        config.sites = 1;
        config.servers = 1;
    })
    .await;
    let revoked = cluster.inforce("cert revoke tls/node-1/cert.pem --ca ca --json").run().await;
    assert_eq!(revoked.json()["unheard"], json!([]));
}

async fn one_node() -> Cluster {
    Cluster::start_with(|config| {
        config.nodes = 1;
        config.servers = 0;
    })
    .await
}

async fn lose_and_restore(cluster: &Cluster, rest: &str) {
    let node = &cluster.nodes()[0];
    node.kill();
    node.wipe().and_then(|()| node.start()).unwrap();
    restore(cluster, 0..1, &format!("before {rest}")).run().await.succeeded();
    // It is only a rehearsal, which takes less long. A node refuses what it has read in its log.
    eventually("the node has loaded its state", async || {
        cluster.client.status().await.is_ok_and(|it| !it.nodes.is_empty())
    })
    .await;
}

#[tokio::test]
async fn what_the_operators_or_the_authoritys_list_names_stays_revoked_after_a_restore() {
    let cluster = one_node().await;
    cluster.run_all(&[ISSUE, "backup before", REVOKE]).await;
    lose_and_restore(&cluster, "--ca ca").await;
    assert!(!admits_eve(&cluster, 0).await, "the authority's list is not carried");

    let list = cluster.operator_tls().join("crl.pem");
    std::fs::copy(cluster.dir().join("ca/crl.pem"), list).unwrap();
    lose_and_restore(&cluster, "").await;
    assert!(!admits_eve(&cluster, 0).await, "the operator's list is not carried");
}

#[tokio::test]
async fn what_the_archive_revokes_after_until_stays_revoked() {
    let cluster = one_node().await;
    cluster.make_tokens("web-1").await;
    cluster.enrol("web-1", "web-1", 0).await.succeeded();
    cluster.run_all(&[ISSUE, "cert issue cache sound --ca ca --out sound", "backup before"]).await;
    let archiver = cluster.archiver().await;
    let until = Timestamp::now();
    cluster.wait_for_archive().await;
    let revocations = ["cert revoke stolen/cert.pem", "cert revoke-server web-1 --allow-unknown"];
    cluster.run_all(&revocations).await;
    cluster.wait_for_archive().await;
    archiver.kill();
    for rest in ["", "--left-out later.jsonl"] {
        lose_and_restore(&cluster, &format!("--replay --until {until} {rest}")).await;
        assert!(!admits_eve(&cluster, 0).await, "{rest}");
        for (server, is_admitted) in [("web-1", false), ("sound", true)] {
            assert_eq!(admits(&cluster, 0, Path::new(server), Purpose::Lease).await, is_admitted);
        }
    }
}

#[tokio::test]
async fn an_undo_takes_no_revocation_back() {
    let cluster = one_node().await;
    let archiver = cluster.archiver().await;
    cluster.run_all(&[ISSUE, "backup before", "cert revoke stolen/cert.pem"]).await;
    let position = cluster.client.audit(&Default::default()).await.unwrap().entries[0].position;
    cluster.wait_for_archive().await;
    archiver.kill();
    lose_and_restore(&cluster, &format!("--replay --without {position}")).await;
    assert!(!admits_eve(&cluster, 0).await, "the node admits a revoked certificate");
}

#[tokio::test]
async fn a_restore_believes_no_node_that_only_the_authoritys_list_names() {
    let cluster = one_node().await;
    cluster.run_all(&["backup before"]).await;
    let revoke = crate::harness::inforce("cert revoke tls/node-1/cert.pem --ca ca");
    revoke.within(cluster.dir()).run().await.unverified();
    restore(&cluster, 0..1, "before --ca ca").run().await.ended(2, "has been revoked");
}
