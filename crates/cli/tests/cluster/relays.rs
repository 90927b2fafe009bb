//! Servers behind relays that run apart from the nodes, while those stop, die and are cut off.

mod stateless;

use std::time::Duration;

use inforce_faults::Flow;
use inforce_local::{Config, Relay};
use inforce_protocol::ClockSetting;
use reqwest::Method;

use crate::harness::Answer::{Allow, Deny, Refused};
use crate::harness::{Cluster, eventually, http, logged, reader};

/// One site of 2 relays, whose servers cannot fall back on the nodes.
async fn site(servers: usize, shape: impl FnOnce(&mut Config)) -> Cluster {
    let cluster = Cluster::start_with(|config| {
        config.sites = 1;
        config.servers = servers;
        config.server.proxied = true;
        config.proxied_relays = true;
        shape(config);
    })
    .await;
    cut_from_nodes(&cluster, "server");
    for relay in cluster.relays() {
        await_region(relay).await;
    }
    eventually("the site's relays serve it", async || {
        let [first, second] = cluster.relays() else { unreachable!("a site has 2") };
        (metric(first, "caches").await + metric(second, "caches").await) as usize == servers
    })
    .await;
    cluster
}

/// Cuts the links between the nodes and every member whose name begins with `kind`.
fn cut_from_nodes(cluster: &Cluster, kind: &str) {
    let leads = |one: &str, other: &str| one.starts_with(kind) && other.starts_with("node");
    cluster.network.set_where(|from, to| leads(from, to) || leads(to, from), Flow::Cut);
}

pub(crate) async fn metric(relay: &Relay, name: &str) -> u64 {
    let scrape = http(Method::GET, format!("{}/metrics", relay.url)).send().await.unwrap();
    let text = scrape.text().await.unwrap();
    let value = text.lines().find_map(|it| it.strip_prefix(&format!("inforce_relay_{name} ")));
    value.unwrap_or_else(|| panic!("no {name} in {text}")).parse().unwrap()
}

async fn await_region(relay: &Relay) {
    eventually("the relay has the state", async || metric(relay, "region_position").await > 0)
        .await;
}

async fn is_ready(relay: &Relay) -> bool {
    let reply = http(Method::GET, format!("{}/readyz", relay.url)).send().await;
    reply.is_ok_and(|it| it.status().is_success())
}

/// Waits until `relay` is the home of this many caches.
async fn await_caches(relay: &Relay, caches: u64) {
    eventually("the servers have moved", async || metric(relay, "caches").await == caches).await;
}

#[tokio::test]
async fn restarting_each_relay_in_turn_refuses_no_check() {
    let cluster = site(3, |_| {}).await;
    let restarts = cluster.under_load(async |load| {
        for relay in cluster.relays() {
            assert!(relay.stop().await.unwrap().success());
            assert!(!logged(relay, "has started").await.contains("without having left"));
            load.goes_on().await;
            relay.start().unwrap();
            cluster.wait_for_relays(cluster.relays()).await.unwrap();
            load.goes_on().await;
        }
    });
    assert_eq!(restarts.await, 0);
}

#[tokio::test]
async fn a_relay_that_is_killed_or_frozen_costs_no_check_and_no_answer_is_stale() {
    let cluster = site(3, |_| {}).await;
    let [first, second] = cluster.relays() else { unreachable!() };
    let faults = cluster.under_load(async |load| {
        first.kill();
        await_caches(second, 3).await;
        load.goes_on().await;
        first.start().unwrap();
        cluster.wait_for_relays(cluster.relays()).await.unwrap();
        load.goes_on().await;
        second.freeze();
        await_caches(first, 3).await;
        load.goes_on().await;
        second.thaw();
    });
    assert_eq!(faults.await, 0);
}

#[tokio::test]
async fn a_site_that_is_cut_off_refuses_and_then_catches_up_without_a_snapshot() {
    let cluster = site(1, |_| {}).await;
    let mut worker = cluster.worker(0);
    cluster.write([reader("ana").grant()]).await;
    assert_eq!(worker.check_waiting(&reader("ana")).await, Allow);

    cut_from_nodes(&cluster, "relay");
    cluster.write([reader("ana").revoke()]).await;
    assert_eq!(worker.check(&reader("ana")).await, Refused);
    eventually("the relay is not ready", async || !is_ready(&cluster.relays()[0]).await).await;
    for locum in 0..300 {
        cluster.write([reader(locum).grant()]).await;
    }
    cluster.write((0..20_000).map(|nurse| reader(format!("nurse-{nurse}")).grant())).await;

    cluster
        .network
        .set_where(|from, to| !from.contains("server") && !to.contains("server"), Flow::Open);
    assert_eq!(worker.check_waiting(&reader("ana")).await, Deny);
    assert_eq!(worker.check(&reader("nurse-19999")).await, Allow);
    let server = cluster.server(0);
    for member in [&**server, &**cluster.relays()[0]] {
        assert!(!logged(member, "has started").await.contains("loading the state again"));
    }
}

#[tokio::test]
async fn a_new_server_loads_from_its_relay_what_has_changed_since_that_loaded() {
    let cluster = site(1, |_| {}).await;
    cluster.write((0..20_000).map(|nurse| reader(nurse).grant())).await;
    cluster.write([reader(7).revoke()]).await;
    let config = inforce_local::ServerConfig { site: Some(0), ..cluster.config().server.clone() };
    let server = cluster.plan_server(&config).unwrap();
    cut_from_nodes(&cluster, "server");
    server.start().unwrap();
    cluster.wait_for_servers(&[server]).await.unwrap();
    let mut worker = cluster.worker(1);
    assert_eq!(worker.check_waiting(&reader(7)).await, Deny);
    assert_eq!(worker.check_waiting(&reader(19_999)).await, Allow);
}

#[tokio::test]
async fn relays_that_have_just_started_fetch_the_past_for_a_server_that_is_behind() {
    let cluster = site(1, |_| {}).await;
    cluster.write([reader("ana").grant()]).await;
    cluster.server(0).freeze();
    cluster.relays().iter().for_each(|relay| relay.kill());
    cluster.write([reader("ana").revoke()]).await;
    cluster.write((0..20_000).map(|nurse| reader(nurse).grant())).await;
    cluster.relays().iter().for_each(|relay| relay.start().unwrap());
    cluster.wait_for_relays(cluster.relays()).await.unwrap();

    cluster.server(0).thaw();
    assert_eq!(cluster.worker(0).check_waiting(&reader("ana")).await, Deny);
    assert!(!logged(&cluster.server(0), "has started").await.contains("loading the state again"));
}

#[tokio::test]
async fn a_revoked_server_is_shut_out_by_its_relays_and_its_neighbour_is_not() {
    let cluster = site(2, |_| {}).await;
    cluster.write([reader("ana").grant()]).await;
    cluster.inforce("cert revoke-server server-1").run().await.succeeded();
    cluster.write([reader("bo").grant()]).await;
    assert_eq!(cluster.worker(0).check(&reader("bo")).await, Refused);
    assert_eq!(cluster.worker(1).check_waiting(&reader("bo")).await, Allow);
}

#[tokio::test]
async fn a_relay_that_trusts_no_clock_gives_no_stale_answer_after_a_freeze() {
    let cluster = site(2, |config| config.clock = Some(ClockSetting::None)).await;
    assert_eq!(metric(&cluster.relays()[0], "trusts_clock").await, 0);
    let freezes = cluster.under_load(async |load| {
        for relay in cluster.relays() {
            relay.freeze();
            load.goes_on().await;
            relay.thaw();
            cluster.wait_for_relays(cluster.relays()).await.unwrap();
            load.goes_on().await;
        }
    });
    freezes.await;
}

#[tokio::test]
async fn a_distant_site_refuses_nothing() {
    let cluster = site(2, |_| {}).await;
    let is_line = |from: &str, to: &str| from.contains("relay") != to.contains("relay");
    let is_far =
        |from: &str, to: &str| is_line(from, to) && ![from, to].concat().contains("server");
    cluster.network.set_where(is_far, Flow::Delayed(Duration::from_millis(40)));
    assert_eq!(cluster.under_load(async |_| {}).await, 0);
}

#[tokio::test]
async fn a_relay_needs_a_relays_certificate() {
    let cluster = Cluster::start(1).await;
    let line = format!("relay --listen 127.0.0.1:0 --node {} --tls", cluster.nodes()[0].address);
    let ran = cluster.inforce(&line).arg(&cluster.server(0).tls).run().await;
    ran.ended(1, "inforce cert issue relay");
}
