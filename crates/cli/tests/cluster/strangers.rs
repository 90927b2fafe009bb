//! Strangers keep every node's places for handshakes taken, so that a new link takes over a second.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use inforce_protocol::Version;
use tokio::io::{AsyncWriteExt, copy, sink};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::harness::Answer::Allow;
use crate::harness::{Cluster, eventually, reader};
use crate::slow_nodes::subscribers;

const SERVERS: usize = 3;

/// This leaves a node 50 places for handshakes, and each is given up after 500 ms.
const OPEN_FILES: usize = 600;

/// At each node. Those who find no place wait ahead of an honest dialer, for 1 to 1.5 s.
const STRANGERS: usize = 170;

/// Starts each node again with few places, so that few strangers can take them all.
async fn limit_files(cluster: &Cluster) {
    for node in cluster.nodes() {
        node.edit_argv(|argv| {
            argv.splice(..0, ["prlimit".to_owned(), format!("--nofile={OPEN_FILES}")]);
        });
        node.restart().unwrap();
    }
    for node in 0..cluster.nodes().len() {
        cluster.wait_for_node(node).await.unwrap();
    }
    cluster.wait_for_servers(&cluster.servers()).await.unwrap();
}

/// The first message of a cache's handshake, which takes no certificate.
fn client_hello() -> Vec<u8> {
    #[expect(deprecated, reason = "the post-quantum provider needs more than Rust to build")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let mut config = rustls::ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(rustls::RootCertStore::empty())
        .with_no_client_auth();
    config.alpn_protocols = vec![format!("inforce/{}/feed", Version::NEWEST).into_bytes()];
    let name = "any.node.inforce".try_into().unwrap();
    let mut hello = Vec::new();
    rustls::ClientConnection::new(config.into(), name).unwrap().write_tls(&mut hello).unwrap();
    hello
}

/// Says `hello` and no more, and comes back whenever the node hangs up.
async fn stall(address: String, hello: Vec<u8>) -> Infallible {
    loop {
        if let Ok(mut stream) = TcpStream::connect(&address).await {
            stream.write_all(&hello).await.ok();
            copy(&mut stream, &mut sink()).await.ok();
        }
        sleep(Duration::from_millis(10)).await;
    }
}

/// The strangers stay until the set is dropped.
fn besiege(cluster: &Cluster) -> JoinSet<Infallible> {
    let hello = client_hello();
    let nodes = cluster.node_addresses();
    let targets = nodes.iter().flat_map(|node| [node; STRANGERS]);
    targets.map(|node| stall(node.address.clone(), hello.clone())).collect()
}

#[tokio::test]
async fn a_server_that_loses_its_feeder_finds_another_though_handshakes_are_slow() {
    let cluster = Cluster::start(SERVERS).await;
    limit_files(&cluster).await;
    let _strangers = besiege(&cluster);
    // Each node has its turn, so each server loses its feeder at least once.
    for (index, node) in cluster.nodes().iter().enumerate() {
        node.restart().unwrap();
        cluster.wait_for_node(index).await.unwrap();
        let newcomer = reader(index);
        cluster.write([newcomer.clone().grant()]).await;
        for server in 0..SERVERS {
            assert_eq!(cluster.worker(server).check_waiting(&newcomer).await, Allow);
        }
    }
}

#[tokio::test]
async fn a_server_that_goes_back_to_its_first_choice_refuses_nothing_though_handshakes_are_slow() {
    let cluster = Cluster::start_with_lease(SERVERS, None).await;
    limit_files(&cluster).await;
    // Until then the servers avoid the nodes that restarted, whatever their first choice is.
    sleep(Duration::from_secs(11)).await;
    let fed = async || join_all((0..3).map(|node| subscribers(&cluster, node))).await;
    eventually("every server is fed", async || fed().await.iter().sum::<usize>() == SERVERS).await;
    let favourite = fed().await.iter().position(|&count| count > 0).unwrap();

    let refused = cluster.under_load(async |load| {
        cluster.nodes()[favourite].kill();
        load.goes_on().await;
        let _strangers = besiege(&cluster);
        cluster.nodes()[favourite].start().unwrap();
        cluster.wait_for_node(favourite).await.unwrap();
        eventually("it feeds again", async || subscribers(&cluster, favourite).await > 0).await;
        load.goes_on().await;
    });
    assert_eq!(refused.await, 0);
}
