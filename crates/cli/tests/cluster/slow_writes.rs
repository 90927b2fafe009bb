//! A slow write says where its time went, and whom it waited for.

mod spans;

use std::cell::{Cell, RefCell};
use std::time::Duration;

use inforce_api::{ChangesReply, Timing, WriteRequest};
use inforce_local::{Config, Process};
use inforce_protocol::MAX_CACHE_LEASE;
use reqwest::Method;
use serde_json::{Value, json};

use crate::harness::{Cluster, eventually, http, logged, reader, reply};

/// A wait this long is the frozen member's doing, however busy the machine is.
const HELD_UP: Duration = Duration::from_millis(900);

/// Three servers with the longest leases.
async fn cluster(shape: impl FnOnce(&mut Config)) -> Cluster {
    Cluster::start_with(|config| {
        config.servers = 3;
        config.server.lease = Some(MAX_CACHE_LEASE.try_into().unwrap());
        shape(config);
    })
    .await
}

/// The reply to a write that has waited for a frozen `member`. If the machine is so busy that its lease
/// had all but run out by the commit, the scene is played again.
async fn held_up<'a>(
    cluster: &Cluster,
    member: impl AsyncFn() -> &'a Process,
    write: impl AsyncFn() -> ChangesReply,
) -> ChangesReply {
    for _ in 0..5 {
        eventually("every server has the last write, and a lease", async || {
            let written = cluster.write([]).await;
            let caches = cluster.client.status().await.unwrap().caches;
            written.fenced == 0 && caches.iter().all(|it| it.lease_left_ms > 1_200)
        })
        .await;
        let member = member().await;
        member.freeze();
        let reply = write().await;
        member.thaw();
        if Duration::from_micros(reply.timing.as_ref().unwrap().phases.servers_us) >= HELD_UP {
            return reply;
        }
    }
    panic!("no write was held up");
}

async fn write_through(cluster: &Cluster, node: usize, request: &WriteRequest) -> ChangesReply {
    cluster.client.only(node).write_with_receipt(request).await.unwrap()
}

fn grant() -> WriteRequest {
    WriteRequest::new(vec![reader("ana").grant()])
}

/// The first server that it names, with that one's relay and site.
fn first_server(timing: &Timing) -> (String, String, Option<String>) {
    let cause = timing.waited_for.iter().find(|it| it.server.is_some());
    let cause = cause.unwrap_or_else(|| panic!("{timing:?}"));
    assert!(u128::from(cause.waited_ms) >= HELD_UP.as_millis() / 2, "{timing:?}");
    (cause.server.unwrap().to_string(), cause.relay.clone(), cause.site.map(|it| it.to_string()))
}

async fn home_of(cluster: &Cluster, server: &str) -> String {
    let caches = cluster.client.status().await.unwrap().caches;
    caches.into_iter().find(|it| it.name.as_str() == server).unwrap().relay
}

#[tokio::test]
async fn a_frozen_agent_is_named_in_the_receipt_the_log_and_the_status_of_any_node() {
    let cluster = cluster(|_| {}).await;
    for node in 0..3 {
        let server = cluster.server(node);
        let write = async || write_through(&cluster, node, &grant()).await;
        let ChangesReply { write, timing, .. } = held_up(&cluster, async || &**server, write).await;
        let timing = timing.unwrap();
        let (name, relay, site) = first_server(&timing);
        assert_eq!((&name, site), (&server.name, None));
        assert!(relay.starts_with("node-"), "{timing:?}");
        assert!(timing.phases.commit_us > 0 && timing.phases.total_us() / 1_000 >= write.waited_ms);

        let log = logged(&cluster.nodes()[node], &format!("{name} behind the relay in")).await;
        assert!(log.contains("a write was slow") && log.contains("servers_us"), "{log}");
        let slowest = cluster.client.only(node).status().await.unwrap().slowest_writes;
        let kept = slowest.iter().find(|it| it.position == write.position);
        assert_eq!(kept.map(|it| &it.timing), Some(&timing), "{slowest:?}");
    }
    let shown = cluster.inforce("status").run().await.succeeded();
    assert!(
        shown.contains("SLOWEST WRITE") && shown.contains(" behind the relay in node-"),
        "{shown}"
    );
}

#[tokio::test]
async fn behind_a_relay_a_frozen_agent_is_named_and_so_is_a_frozen_relay() {
    let cluster = cluster(|config| config.sites = 1).await;
    let is_in_site = async || home_of(&cluster, "server-2").await.starts_with("relay-");
    eventually("the server uses its site's relays", is_in_site).await;
    let write = async || write_through(&cluster, 1, &grant()).await;
    let server = cluster.server(1);
    let timing = held_up(&cluster, async || &**server, &write).await.timing.unwrap();
    let (name, relay, site) = first_server(&timing);
    assert_eq!((&*name, site.as_deref()), ("server-2", Some("site-1")));
    assert!(relay.starts_with("relay-"), "{timing:?}");

    let frozen = RefCell::new(String::new());
    let home = async || {
        eventually("the server uses its site's relays", is_in_site).await;
        let name = home_of(&cluster, "server-2").await;
        frozen.replace(name.clone());
        &***cluster.relays().iter().find(|it| it.name == name).unwrap()
    };
    let timing = held_up(&cluster, home, &write).await.timing.unwrap();
    let cause = &timing.waited_for[0];
    assert_eq!((cause.server, &cause.relay), (None, &*frozen.borrow()), "{timing:?}");
    assert_eq!(cause.site.unwrap().as_str(), "site-1");
}

#[tokio::test]
async fn the_command_line_says_why_and_a_retry_tells_of_its_own_wait() {
    let cluster = cluster(|_| {}).await;
    let server = cluster.server(0);
    let request = grant();
    let first = write_through(&cluster, 0, &request).await;
    let retry = async || write_through(&cluster, 1, &request).await;
    let again = held_up(&cluster, async || &**server, retry).await;
    assert_eq!(again.write.position, first.write.position);
    assert_eq!(first_server(&again.timing.unwrap()).0, "server-1");

    let dry_run = WriteRequest { dry_run: true, ..grant() };
    assert_eq!(write_through(&cluster, 0, &dry_run).await.timing, None);

    eventually("the command names the server", async || {
        server.freeze();
        let said = cluster.inforce("grant bo read ward/4").run().await.succeeded();
        server.thaw();
        said.contains("(slow: queue ") && said.contains(" ms; waited for server-1 behind")
    })
    .await;
}

#[tokio::test]
async fn the_owner_of_a_store_is_told_the_phases_and_no_name() {
    let cluster = cluster(|_| {}).await;
    cluster.inforce("store create cafe").run().await.succeeded();
    let token = cluster.appoint("cafe-team", "--own-store cafe").await;
    assert_eq!(cluster.status_for(&token, Method::GET, "/v1/whoami").await, 200);
    let ask = |method, path: &str| {
        http(method, format!("{}{path}", cluster.nodes()[0].url)).bearer_auth(&token)
    };
    let write = async || {
        let request = WriteRequest::new(Vec::new());
        let (status, body) = reply(ask(Method::POST, "/v1/changes").json(&request)).await;
        assert!(status == 200 && !body.to_string().contains("server-"), "{body}");
        serde_json::from_value(body).unwrap()
    };
    let server = cluster.server(0);
    let ChangesReply { write, timing, .. } = held_up(&cluster, async || &**server, write).await;
    assert_eq!(timing.unwrap().waited_for, []);
    let (_, status): (_, Value) = reply(ask(Method::GET, "/v1/status")).await;
    assert_eq!(status["slowest_writes"], json!([]));

    let slowest = cluster.client.only(0).status().await.unwrap().slowest_writes;
    let kept = slowest.iter().find(|it| it.position == write.position).unwrap();
    assert_eq!(first_server(&kept.timing).0, "server-1");
}
