//! Strangers keep every node's places for handshakes taken, so that a new link takes over a second.

use std::convert::Infallible;
use std::time::Duration;

use futures_util::future::join_all;
use inforce_link::{Credentials, Dialer, NodeAddress, Purpose};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy, sink};
use tokio::net::{TcpListener, TcpStream};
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

/// The first message of a new handshake with `node`, by a `dialer` whose route leads to the `spy`.
async fn client_hello(dialer: &Dialer, spy: &TcpListener, node: &NodeAddress) -> Vec<u8> {
    let mut hello = Vec::with_capacity(4_096);
    let overhear = async {
        while hello.is_empty() {
            let (mut stream, _) = spy.accept().await.unwrap();
            // Or thousands of closed connections would keep the machine's ports for a minute.
            stream.set_zero_linger().unwrap();
            stream.read_buf(&mut hello).await.ok();
        }
    };
    let dial = async {
        loop {
            dialer.dial(node, Purpose::Feed).await.ok();
        }
    };
    tokio::select! {
        biased;
        () = overhear => hello,
        () = dial => unreachable!(),
    }
}

/// Says hello and no more, and comes back whenever the node hangs up.
async fn stall(member: Credentials, node: NodeAddress) -> Infallible {
    let spy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let route = NodeAddress { name: node.name, address: spy.local_addr().unwrap().to_string() };
    let dialer = Dialer::new(member, vec![route]);
    let mut hello = client_hello(&dialer, &spy, &node).await;
    loop {
        if let Ok(mut stream) = TcpStream::connect(&node.address).await {
            stream.write_all(&hello).await.ok();
            hello = client_hello(&dialer, &spy, &node).await;
            copy(&mut stream, &mut sink()).await.ok();
        }
        sleep(Duration::from_millis(10)).await;
    }
}

/// The strangers stay until the set is dropped. They have stolen a node's key, since nobody else can
/// keep so many places.
fn besiege(cluster: &Cluster) -> JoinSet<Infallible> {
    let stolen = Credentials::load(&cluster.nodes()[0].tls).unwrap();
    let nodes = cluster.node_addresses();
    let targets = nodes.iter().flat_map(|node| [node; STRANGERS]);
    targets.map(|node| stall(stolen.clone(), node.clone())).collect()
}

#[tokio::test]
async fn a_server_that_loses_its_relay_finds_another_though_handshakes_are_slow() {
    let cluster = Cluster::start(SERVERS).await;
    limit_files(&cluster).await;
    let _strangers = besiege(&cluster);
    // Each node has its turn, so each server loses its relay at least once.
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
