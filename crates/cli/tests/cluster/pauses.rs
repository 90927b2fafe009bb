//! A request waits for a paused node. Its sender gives up, and takes the access away through another.

use std::sync::Arc;
use std::time::Duration;

use inforce_api::WriteRequest;
use inforce_api::client::Client;
use inforce_faults::Flow;
use inforce_local::Node;
use inforce_protocol::ClockSetting;
use reqwest::Method;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use crate::harness::{Cluster, eventually, logged, reader, reply};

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

/// Longer than any freeze that passes for mere load.
const FROZEN: Duration = Duration::from_millis(600);

/// Time for a node to take a request as far as it can.
const TAKEN: Duration = Duration::from_millis(200);

/// Three nodes whose links can be held, and Ana's grant, which a client is about to send again.
struct Scene {
    cluster: Cluster,
    leader: Arc<Node>,
    follower: Arc<Node>,
    other: Arc<Node>,
}

impl Scene {
    async fn set() -> Self {
        let cluster = Cluster::start_with(|config| {
            config.servers = 0;
            config.proxied_nodes = true;
        })
        .await;
        // Through each node, so that all have their links to the leader.
        for node in 0..3 {
            let grant = WriteRequest::new(vec![reader("ana").grant()]);
            cluster.client.only(node).write(&grant).await.unwrap();
        }
        let leader = cluster.leader().await.unwrap();
        let mut followers = cluster.nodes().iter().filter(|it| it.name != leader.name).cloned();
        let follower = followers.next().unwrap();
        let other = followers.next().unwrap();
        Self { cluster, leader, follower, other }
    }

    async fn send(&self, node: &Node, request: &Value) -> Connection {
        let mut connection = Connection::to(node).await;
        connection.send(self.cluster.token(), "POST /v1/changes", request).await;
        connection
    }

    fn hold(&self, from: &Node, to: &Node) {
        self.cluster.network.set(from.name.as_str(), to.name.as_str(), Flow::Cut);
    }

    fn client(&self, node: &Node) -> Client {
        let index = self.cluster.nodes().iter().position(|it| it.name == node.name);
        self.cluster.client.only(index.unwrap())
    }

    async fn revoke(&self) {
        let revoke = WriteRequest::new(vec![reader("ana").revoke()]);
        self.client(&self.other).write(&revoke).await.unwrap();
    }

    /// Freezes `node` once the stage of a request that it has taken is open. That must not apply later.
    async fn freeze_inside_a_stage(&self, node: &Node, locums: usize) -> u16 {
        let leader = self.client(&self.leader);
        let committed = async || leader.status().await.unwrap().committed.0;
        let before = committed().await;
        let names = (0..locums).map(|nth| format!("locum-{nth}")).chain(["ana".to_owned()]);
        let request =
            json!({"id": "late", "changes": Vec::from_iter(names.map(|it| reader(it).grant()))});
        self.cluster.network.set_where(|_, _| true, Flow::Delayed(Duration::from_millis(75)));
        let connection = self.send(node, &request).await;
        eventually("pieces commit", async || committed().await > before + 3).await;
        node.freeze();
        if node.name == self.leader.name {
            self.cluster.network.heal();
        }
        sleep(FROZEN).await;
        self.revoke().await;
        self.cluster.network.heal();
        self.wake(node, connection).await
    }

    /// Wakes the `frozen` node, and returns its answer on `connection`. The revocation must hold.
    async fn wake(&self, frozen: &Node, mut connection: Connection) -> u16 {
        frozen.thaw();
        let status = connection.status().await;
        let grants = self.cluster.export().await;
        assert!(!grants.iter().any(|it| it.starts_with("ana")), "the revocation has been undone");
        status
    }
}

/// The node has had its last look, and the attempt has left it.
#[tokio::test]
async fn the_leader_turns_away_an_attempt_that_was_on_its_way_when_its_node_froze() {
    let scene = Scene::set().await;
    scene.hold(&scene.follower, &scene.leader);
    let connection = scene.send(&scene.follower, &grant_to("ana")).await;
    sleep(TAKEN).await;
    scene.follower.freeze();
    sleep(FROZEN).await;
    scene.revoke().await;
    scene.cluster.network.heal();
    sleep(TAKEN).await;
    assert_eq!(scene.wake(&scene.follower, connection).await, 503);
}

#[tokio::test]
async fn a_follower_that_froze_while_it_had_no_leader_does_not_send_its_write_to_the_next() {
    let scene = Scene::set().await;
    scene.cluster.network.set_around(scene.other.name.as_str(), Flow::Cut);
    scene.leader.kill();
    sleep(TAKEN).await;
    let connection = scene.send(&scene.follower, &grant_to("ana")).await;
    sleep(TAKEN).await;
    scene.follower.freeze();
    scene.cluster.network.heal();
    scene.leader.start().unwrap();
    sleep(FROZEN).await;
    scene.revoke().await;
    assert_eq!(scene.wake(&scene.follower, connection).await, 503);
}

/// Its entry is only in its own log, so the outcome of that attempt is unknown to it.
#[tokio::test]
async fn a_leader_that_froze_with_a_write_appended_does_not_ask_its_successor_for_it() {
    let scene = Scene::set().await;
    scene.hold(&scene.leader, &scene.follower);
    scene.hold(&scene.leader, &scene.other);
    let connection = scene.send(&scene.leader, &grant_to("ana")).await;
    sleep(TAKEN / 4).await;
    scene.leader.freeze();
    sleep(FROZEN).await;
    scene.revoke().await;
    scene.cluster.network.heal();
    assert_eq!(scene.wake(&scene.leader, connection).await, 503);
}

/// A request may also be done before the revocation, and then a longer one is tried.
async fn a_stage_is_given_up_with(sender: fn(&Scene) -> &Node) {
    for locums in [80_000, 160_000, 240_000] {
        let scene = Scene::set().await;
        match scene.freeze_inside_a_stage(sender(&scene), locums).await {
            200 => {}
            status => return assert_eq!(status, 503),
        }
    }
    panic!("no revocation passes a staged request");
}

#[tokio::test]
async fn a_leader_that_froze_inside_a_stage_does_not_send_the_request_to_its_successor() {
    a_stage_is_given_up_with(|scene| &scene.leader).await;
}

#[tokio::test]
async fn a_staged_request_is_not_finished_once_the_node_that_sent_it_has_frozen() {
    a_stage_is_given_up_with(|scene| &scene.follower).await;
}

/// Its node has not been paused, and its client still waits.
#[tokio::test]
async fn an_attempt_that_only_a_link_has_held_up_is_made_again_and_applies() {
    let scene = Scene::set().await;
    scene.hold(&scene.follower, &scene.leader);
    let mut connection = scene.send(&scene.follower, &grant_to("bo")).await;
    sleep(FROZEN).await;
    scene.cluster.network.heal();
    assert_eq!(connection.status().await, 200);
    assert_eq!(scene.cluster.export().await.len(), 2);
}

/// No connection from the leader carries the one long entry, and that of its heartbeats lasts a minute.
#[tokio::test]
async fn a_leader_that_gets_only_its_heartbeats_through_is_replaced() {
    let scene = Scene::set().await;
    let term = async || scene.client(&scene.other).status().await.unwrap().term;
    let before = term().await;
    scene.cluster.network.set_from(scene.leader.name.as_str(), Flow::Choked(90_000));
    let grants = Vec::from_iter((0..500).map(|nth| reader(format!("{nth:0200}")).grant()));
    let _long = scene.send(&scene.other, &json!({"id": "long", "changes": grants})).await;
    let replaced = eventually("its term ends", async || term().await > before);
    timeout(Duration::from_secs(25), replaced).await.expect("the leader stays");
    scene.revoke().await;
}

impl Scene {
    /// Cuts `node` off from `others`, with a grant on its way. That must not wait, and not apply later.
    async fn cut_off(&self, node: &Node, others: &[&Node]) {
        for other in others {
            self.hold(node, other);
            self.hold(other, node);
        }
        let mut on_its_way = self.send(node, &grant_to("ana")).await;
        let status = timeout(Duration::from_secs(4), on_its_way.status()).await;
        assert_eq!(status, Ok(503), "a write that was on its way is left waiting");
        logged(node, "cut off from any leader").await;
        let mut later = self.send(node, &grant_to("bo")).await;
        let status = timeout(Duration::from_secs(4), later.status()).await;
        assert_eq!(status, Ok(503), "a later write is left waiting");
        self.revoke().await;
        self.cluster.network.heal();
        self.client(node).write(&WriteRequest::new(vec![])).await.unwrap();
        assert_eq!(self.cluster.export().await, [""; 0]);
    }
}

#[tokio::test]
async fn a_follower_that_has_lost_only_the_leader_leaves_no_write_waiting() {
    let scene = Scene::set().await;
    scene.cut_off(&scene.follower, &[&scene.leader]).await;
}

#[tokio::test]
async fn a_follower_that_has_lost_all_others_leaves_no_write_waiting() {
    let scene = Scene::set().await;
    scene.cut_off(&scene.follower, &[&scene.leader, &scene.other]).await;
}

#[tokio::test]
async fn a_leader_that_has_lost_all_others_leaves_no_write_waiting() {
    let scene = Scene::set().await;
    scene.cut_off(&scene.leader, &[&scene.follower, &scene.other]).await;
}
