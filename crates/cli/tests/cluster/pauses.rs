//! A request waits for a paused node. Its sender gives up, and takes the access away through another.

use std::time::Duration;

use inforce_local::Node;
use inforce_protocol::ClockSetting;
use reqwest::Method;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::sleep;

use crate::harness::{Cluster, eventually, reader, reply};

/// A connection that stays open whatever its client does, as a load balancer's may.
pub(crate) struct Connection(BufReader<TcpStream>);

impl Connection {
    pub(crate) async fn to(node: &Node) -> Self {
        let stream = TcpStream::connect(node.url.trim_start_matches("http://")).await;
        Self(BufReader::new(stream.unwrap()))
    }

    pub(crate) async fn send(&mut self, token: &str, target: &str, body: &Value) {
        let body = body.to_string();
        let request = format!(
            "{target} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {token}\r\n\
             Content-Type: application/json\r\nContent-Length: {}\r\n\r\n{body}",
            body.len()
        );
        self.0.write_all(request.as_bytes()).await.unwrap();
    }

    /// The status of the next reply.
    pub(crate) async fn status(&mut self) -> u16 {
        let mut lines = (&mut self.0).lines();
        loop {
            let line = lines.next_line().await.unwrap().expect("the node has hung up");
            if let Some((_, status)) = line.split_once("HTTP/1.1 ") {
                return status[..3].parse().unwrap();
            }
        }
    }
}

pub(crate) fn grant_to(name: &str) -> Value {
    json!({"id": name, "changes": [reader(name).grant()]})
}

#[tokio::test]
async fn a_frozen_node_drops_every_kind_of_write_that_has_waited_for_it() {
    let cluster = Cluster::start(0).await;
    cluster.hospital(&[]).await;
    let stores = reply(cluster.http(0, Method::GET, "/stores")).await.1;
    let write = format!("POST /stores/{}/write", stores["stores"][0]["id"].as_str().unwrap());
    let tuple = json!({"user": "user:ana", "relation": "treats", "object": "patient:1"});
    let appoint = json!({"appoint": {"name": "ana", "rights": {"change": true}}});
    let requests = [
        ("POST /v1/changes", grant_to("ana")),
        ("POST /v1/changes/follow", grant_to("bo")),
        (&write, json!({"writes": {"tuple_keys": [tuple]}})),
        ("POST /v1/administrators", json!({"id": "1", "change": appoint})),
    ];
    // Each node in turn, so that one of them leads when it is frozen.
    for (index, node) in cluster.nodes().iter().enumerate() {
        node.freeze();
        let mut waiting = Vec::new();
        for (target, body) in &requests {
            let mut connection = Connection::to(node).await;
            connection.send(cluster.token(), target, body).await;
            waiting.push(connection);
        }
        sleep(Duration::from_secs(1)).await;
        node.thaw();
        let statuses = futures_util::future::join_all(waiting.iter_mut().map(Connection::status));
        // A write that is followed has its outcome in the body.
        assert_eq!(statuses.await, [503, 200, 503, 503]);
        cluster.wait_for_node(index).await.unwrap();
        cluster.write([]).await;
    }
    assert_eq!(cluster.export().await, [""; 0]);
}

#[tokio::test]
async fn new_connections_are_served_long_before_the_old_ones_would_be_trusted_again() {
    const PAUSE: Duration = Duration::from_secs(10);
    let cluster = Cluster::start(0).await;
    let node = &cluster.nodes()[0];
    let mut old = Connection::to(node).await;
    old.send(cluster.token(), "POST /v1/changes", &grant_to("ana")).await;
    assert_eq!(old.status().await, 200);
    node.freeze();
    sleep(PAUSE).await;
    node.thaw();
    eventually("a new connection is served", async || {
        let mut new = Connection::to(node).await;
        new.send(cluster.token(), "POST /v1/changes", &grant_to("bo")).await;
        new.status().await == 200
    })
    .await;
    // TCP may deliver what was sent during the pause only now.
    old.send(cluster.token(), "POST /v1/changes", &grant_to("cy")).await;
    assert_eq!(old.status().await, 503);
}

#[tokio::test]
async fn nodes_that_trust_no_clock_take_no_peers_freeze_for_a_pause_of_their_own() {
    let cluster = Cluster::start_with(|config| {
        config.servers = 0;
        config.clock = Some(ClockSetting::None);
    })
    .await;
    let leader = cluster.leader().await.unwrap();
    let follower = cluster.nodes().iter().find(|it| it.name != leader.name).unwrap();
    let mut connection = Connection::to(&leader).await;
    for nth in 0..30 {
        match nth {
            5 => follower.freeze(),
            20 => follower.thaw(),
            _ => sleep(Duration::from_millis(50)).await,
        }
        connection.send(cluster.token(), "POST /v1/changes", &grant_to(&nth.to_string())).await;
        assert_eq!(connection.status().await, 200);
    }
}
