//! What a check does when its cache refuses: it asks a neighbour, or waits for the renewal.

use std::time::Duration;

use inforce_api::CheckRequest;
use reqwest::Method;
use serde_json::json;
use tokio::time::sleep;

use crate::backups::{CONFIRMED, restore};
use crate::harness::Answer::{Allow, Deny};
use crate::harness::{
    Cluster, Worker, eventually, http, inforce, lease_if_fixed, logged, reader, reply,
};

#[tokio::test]
async fn a_neighbour_answers_for_a_frozen_or_dead_agent_and_a_refusal_names_both_causes() {
    let cluster = Cluster::start(2).await;
    let ana = reader("ana");
    let own = cluster.server(0);
    let neighbour = cluster.server(1);
    let mut worker = Worker::with_fallback(&own.cache, neighbour.url.as_ref().unwrap());
    cluster.write([ana.clone().grant()]).await;
    assert_eq!(worker.check(&ana).await, Allow);

    own.freeze();
    cluster.write([ana.clone().revoke()]).await;
    assert_eq!(worker.check(&ana).await, Deny);
    own.kill();
    cluster.write([ana.clone().grant()]).await;
    assert_eq!(worker.check(&ana).await, Allow);

    neighbour.freeze();
    let refusal = worker.ask(&json!(ana).to_string()).await;
    assert_eq!(refusal["reason"], "agent_dead");
    assert!(refusal["detail"].as_str().unwrap().contains("timeout"), "{refusal}");
    neighbour.thaw();
    assert_eq!(worker.check_waiting(&ana).await, Allow);
}

#[tokio::test]
async fn a_neighbour_leads_the_workers_of_a_dead_agent_through_a_restore() {
    let cluster = Cluster::start_with(|config| {
        config.nodes = 1;
        config.spare_nodes = 1;
        config.servers = 2;
    })
    .await;
    let ana = reader("ana");
    let own = cluster.server(0);
    let mut worker = Worker::with_fallback(&own.cache, cluster.server(1).url.as_ref().unwrap());
    cluster.write([ana.clone().grant()]).await;
    assert_eq!(worker.check(&ana).await, Allow);
    cluster.inforce("backup monday").run().await.succeeded();

    own.kill();
    cluster.nodes()[0].kill();
    cluster.nodes()[1].start().unwrap();
    restore(&cluster, 1..2, &format!("monday {CONFIRMED}")).run().await.succeeded();
    cluster.write([ana.clone().revoke()]).await;
    let release = format!("release --url {}", cluster.nodes()[1].url);
    cluster.inforce(&release).run().await.succeeded();
    assert_eq!(worker.check_waiting(&ana).await, Deny);
}

/// The server reboots during the hold, and the neighbour has missed the restore.
#[tokio::test]
async fn an_agent_with_no_region_keeps_its_workers_from_a_neighbour_that_follows_old_nodes() {
    let cluster = Cluster::start_with(|config| {
        config.nodes = 1;
        config.spare_nodes = 1;
        config.servers = 2;
    })
    .await;
    let ana = reader("ana");
    let [old, new] = cluster.nodes() else { unreachable!() };
    let own = cluster.server(0);
    let neighbour = cluster.server(1);
    cluster.write([ana.clone().grant()]).await;
    cluster.inforce("backup monday").run().await.succeeded();
    neighbour.kill();
    old.kill();
    new.start().unwrap();
    restore(&cluster, 1..2, &format!("monday {CONFIRMED}")).run().await.succeeded();
    cluster.write([ana.clone().revoke()]).await;
    logged(&own, "loading the state again").await;
    new.kill();

    // It no longer lists the old node, which it would retire.
    own.kill();
    own.edit_argv(|argv| {
        let at = argv.iter().position(|it| *it == old.address.to_string()).unwrap();
        argv.drain(at - 1..=at);
    });
    std::fs::remove_file(&own.cache).unwrap();
    std::fs::remove_file(inforce_protocol::notice::path_beside(&own.cache)).ok();
    own.start().unwrap();
    let ready = format!("{}/readyz", own.url.as_ref().unwrap());
    eventually("the agent runs", async || http(Method::GET, ready.clone()).send().await.is_ok())
        .await;
    old.start().unwrap();
    neighbour.start().unwrap();
    assert_eq!(cluster.worker(1).check_waiting(&ana).await, Allow);
    let mut worker = Worker::with_fallback(&own.cache, neighbour.url.as_ref().unwrap());
    eventually("the neighbour is asked, and not believed", async || {
        let reply = worker.ask(&json!(ana).to_string()).await;
        assert!(reply["reason"].is_string(), "{reply}");
        reply["reason"] == "other_origin"
    })
    .await;

    new.start().unwrap();
    cluster.inforce(&format!("release --url {}", new.url)).run().await.succeeded();
    assert_eq!(worker.check_waiting(&ana).await, Deny);
}

#[tokio::test]
async fn with_no_cache_at_all_a_check_goes_to_an_agent_but_never_in_the_clear() {
    let cluster = Cluster::start(1).await;
    let check = |url: &str| inforce(&format!("check ana read ward/4 --fallback {url}")).run();
    let url = cluster.server(0).url.clone().unwrap();
    check(&url).await.ended(1, "deny");
    cluster.write([reader("ana").grant()]).await;
    check(&url).await.ended(0, "allow");
    check("http://192.0.2.1:7402").await.ended(2, "https");
    cluster.server(0).kill();
    check(&url).await.ended(75, "no neighbour answered");
}

#[tokio::test]
async fn the_agent_stays_ready_and_holds_a_check_through_a_brief_lapse() {
    let cluster = Cluster::start_with_lease(1, lease_if_fixed(Duration::from_millis(200))).await;
    let url = cluster.server(0).url.clone().unwrap();
    let get = |path| http(Method::GET, format!("{url}{path}")).send();
    let check = |wait_ms| {
        let request = CheckRequest { wait_ms, ..reader("ana").into() };
        reply(http(Method::POST, format!("{url}/v1/check")).json(&request))
    };
    // A busy machine can stretch a lapse past the grace period, so one may not be enough.
    eventually("a check has waited", async || {
        eventually("it answers", async || check(Some(0)).await.0 == 200).await;
        cluster.nodes().iter().for_each(|node| node.freeze());
        eventually("it lapses", async || check(Some(0)).await.0 == 503).await;
        let thaw = async {
            sleep(Duration::from_millis(50)).await;
            let ready = get("/readyz").await.unwrap().status();
            cluster.nodes().iter().for_each(|node| node.thaw());
            ready
        };
        let ((status, _), ready) = tokio::join!(check(None), thaw);
        let metrics = get("/metrics").await.unwrap().text().await.unwrap();
        let counted = metrics.split("\ninforce_agent_http_checks_waited_total ").nth(1).unwrap();
        status == 200 && ready == 200 && !counted.starts_with('0')
    })
    .await;
}
