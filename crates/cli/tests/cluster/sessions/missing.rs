//! L8: a server that falls silent with a session open stays on record, until it reports or is struck off.

use inforce_faults::{Flow, Wipe};
use inforce_local::Process;
use reqwest::Method;
use serde_json::{Value, json};

use super::evidence::application;
use super::{await_metric, await_standing, change, cluster, counts, hold, run, start_agent, write};
use crate::backups::{CONFIRMED, restore};
use crate::harness::{Cluster, eventually, reply};

/// Waits until every node lists just these `servers`.
pub(super) async fn await_missing(cluster: &Cluster, servers: &[&str]) {
    for node in 0..cluster.nodes().len() {
        eventually("the status lists the missing servers", async || {
            let status = cluster.http(node, Method::GET, "/v1/status").send().await;
            let Ok(status) = status else { return false };
            status.json::<Value>().await.unwrap()["missing_servers"] == json!(servers)
        })
        .await;
    }
}

/// Nodes that have just started are unsure, and count a server as unheard for that reason.
async fn await_sure_nodes(cluster: &Cluster) {
    let mut ids = (0..).map(|id: u32| id.to_string());
    eventually("a grant has a clean receipt", async || {
        let request = json!({"id": ids.next(), "changes": [change("grant", "cy")]});
        let sent = cluster.http(0, Method::POST, "/v1/changes").json(&request).send().await;
        let Ok(sent) = sent else { return false };
        sent.json::<Value>().await.unwrap()["holds"] == counts(0, 0)
    })
    .await;
}

fn one_missing() -> Value {
    json!({
        "closed": 0, "unconfirmed": 0,
        "servers_unheard": 1, "servers_missing": 1, "unheard_end_within_ms": 2_000,
    })
}

#[tokio::test]
async fn a_server_that_stays_cut_off_is_missing_across_restarts_until_it_reports() {
    let cluster = cluster(1, 1).await;
    run(&cluster, &["grant ana read ward/4", "grant bo read ward/4"]).await;
    let mut stuck = hold(&cluster, 0, "ana read ward/4").await;
    cluster.network.set_around("server-1", Flow::Cut);
    let members = || {
        let nodes = cluster.nodes().iter().map(|it| -> &Process { it });
        nodes.chain(cluster.relays().iter().map(|it| -> &Process { it }))
    };
    members().for_each(|it| it.kill());
    members().for_each(|it| it.start().unwrap());
    stuck.revoked().await;
    await_sure_nodes(&cluster).await;

    let receipt = write(&cluster, 0, "fired", change("revoke", "ana")).await;
    assert_eq!(receipt["verdict"], "unverified", "no receipt counts the session: {receipt}");
    assert_eq!(receipt["holds"]["servers_unheard"], 1, "{receipt}");
    await_missing(&cluster, &["server-1"]).await;

    cluster.network.heal();
    let _covered = hold(&cluster, 0, "bo read ward/4").await;
    await_missing(&cluster, &[]).await;
    await_metric(&cluster, "holds_unconfirmed_total 1").await;
    cluster.inforce("revoke ana read ward/4").run().await.ended(3, "1 session may still be open");
    assert_eq!(stuck.end().await, 204);
    run(&cluster, &["revoke ana read ward/4"]).await;
}

#[tokio::test]
async fn a_killed_server_is_missing_until_its_next_agent_reports_or_an_operator_strikes_it_off() {
    let cluster = cluster(2, 0).await;
    run(&cluster, &["grant ana read ward/4"]).await;
    let mut sessions = Vec::new();
    for server in 0..2 {
        sessions.push(hold(&cluster, server, "ana read ward/4").await);
        cluster.server(server).kill();
    }
    await_missing(&cluster, &["server-1", "server-2"]).await;
    assert_eq!(write(&cluster, 1, "hired", change("grant", "bo")).await["holds"], counts(0, 0));
    start_agent(&cluster).await;
    // The new agent cannot see the process of a client at its port, so it waits for a confirmation.
    assert_eq!(hold(&cluster, 0, "bo read ward/4").await.end().await, 204);
    await_missing(&cluster, &["server-1", "server-2"]).await;
    assert_eq!(sessions[0].end().await, 204);
    await_missing(&cluster, &["server-2"]).await;
    let receipt = write(&cluster, 2, "fired", change("revoke", "ana")).await;
    assert_eq!((&receipt["holds"], &receipt["verdict"]), (&one_missing(), &json!("unverified")));
    cluster.inforce("revoke ana read ward/4").run().await.ended(3, "open on 1 missing server");
    assert!(cluster.inforce("status").run().await.succeeded().contains("MISSING SERVER\nserver-2"));

    let mistaken = cluster.http(0, Method::POST, "/v1/servers/strike-off");
    assert_eq!(reply(mistaken.json(&json!({"server": "server-1"}))).await.0, 404);
    run(&cluster, &["strike-off server-2 --reason scrapped", "revoke ana read ward/4"]).await;
    await_missing(&cluster, &[]).await;
    let trail = cluster.inforce("audit").run().await;
    assert!(trail.succeeded().contains("strike-off server-2"));
}

#[tokio::test]
async fn a_server_that_returns_after_it_was_struck_off_goes_on_record_again() {
    let cluster = cluster(1, 0).await;
    run(&cluster, &["grant ana read ward/4"]).await;
    let _stuck = hold(&cluster, 0, "ana read ward/4").await;
    cluster.network.set_around("server-1", Flow::Cut);
    await_missing(&cluster, &["server-1"]).await;
    run(&cluster, &["strike-off server-1"]).await;
    await_missing(&cluster, &[]).await;
    cluster.network.heal();
    let _second = hold(&cluster, 0, "ana read ward/4").await;
    cluster.server(0).kill();
    await_missing(&cluster, &["server-1"]).await;
}

#[tokio::test]
async fn an_agent_that_has_stopped_is_unheard_only_if_it_left_a_session_open() {
    let cluster = cluster(4, 0).await;
    run(&cluster, &["grant ana read ward/4"]).await;
    let session = async |server| hold(&cluster, server, "ana read ward/4").await;
    let stop = async |server: usize| _ = cluster.server(server).stop().await;
    // Its application has died, as a pod's does before its agent is stopped.
    let mut doomed = application(&cluster).await;
    await_standing(&cluster, 1).await;
    doomed.kill().await.unwrap();
    await_standing(&cluster, 0).await;
    stop(0).await;
    let obedient = session(1).await;
    tokio::join!(stop(1), obedient.obey());
    assert_eq!(session(2).await.end().await, 204);
    stop(2).await;
    let receipt = write(&cluster, 0, "first", change("revoke", "ana")).await;
    assert_eq!(receipt["holds"], counts(0, 0));
    assert_eq!(receipt["verdict"], "verified", "{receipt}");

    run(&cluster, &["grant ana read ward/4"]).await;
    let _stuck = session(3).await;
    stop(3).await;
    let receipt = write(&cluster, 0, "second", change("revoke", "ana")).await;
    assert_eq!(receipt["holds"]["servers_unheard"], 1, "{receipt}");
    assert_eq!(receipt["verdict"], "unverified");
    await_missing(&cluster, &["server-4"]).await;
}

async fn one_node_and_server() -> Cluster {
    let cluster = Cluster::start_with(|config| {
        config.nodes = 1;
        config.servers = 1;
    })
    .await;
    run(&cluster, &["grant ana read ward/4"]).await;
    cluster
}

/// The node loses its disk, and the backup `monday` takes its place.
async fn lose_and_restore(cluster: &Cluster) {
    let node = &cluster.nodes()[0];
    node.kill();
    node.wipe().and_then(|()| node.start()).unwrap();
    restore(cluster, 0..1, &format!("monday {CONFIRMED}")).run().await.succeeded();
    run(cluster, &["release"]).await;
    await_sure_nodes(cluster).await;
}

#[tokio::test]
async fn a_restore_verifies_no_removal_beside_a_silent_server_whose_session_began_after_the_backup()
{
    let cluster = one_node_and_server().await;
    run(&cluster, &["backup monday"]).await;
    let _stuck = hold(&cluster, 0, "ana read ward/4").await;
    cluster.server(0).freeze();
    await_missing(&cluster, &["server-1"]).await;
    lose_and_restore(&cluster).await;
    let receipt = write(&cluster, 0, "fired", change("revoke", "ana")).await;
    assert_eq!((&receipt["holds"], &receipt["verdict"]), (&one_missing(), &json!("unverified")));
    assert!(cluster.inforce("status").run().await.succeeded().contains("has lost track"));
    run(&cluster, &["strike-off unknown-servers", "revoke ana read ward/4"]).await;
}

#[tokio::test]
async fn nor_does_it_if_the_backup_is_from_before_any_server_could_hold() {
    let cluster = Cluster::start_with(|it| {
        it.nodes = 1;
        it.servers = 0;
    })
    .await;
    run(&cluster, &["grant ana read ward/4", "backup monday"]).await;
    // From here on, the lost node may have had any server, with any session.
    lose_and_restore(&cluster).await;
    let receipt = write(&cluster, 0, "fired", change("revoke", "ana")).await;
    assert_eq!((&receipt["holds"], &receipt["verdict"]), (&one_missing(), &json!("unverified")));
    run(&cluster, &["strike-off unknown-servers", "revoke ana read ward/4"]).await;
}

#[tokio::test]
async fn a_restore_misses_no_healthy_server_that_has_restarted_since_the_backup() {
    let cluster = one_node_and_server().await;
    let session = hold(&cluster, 0, "ana read ward/4").await;
    run(&cluster, &["backup monday"]).await;
    assert_eq!(session.end().await, 204);
    cluster.server(0).stop().await;
    start_agent(&cluster).await;
    assert_eq!(hold(&cluster, 0, "ana read ward/4").await.end().await, 204);
    await_missing(&cluster, &[]).await;
    lose_and_restore(&cluster).await;
    // The new agent has now reported to the restored node.
    let _open = hold(&cluster, 0, "ana read ward/4").await;
    await_missing(&cluster, &["unknown-servers"]).await;
    run(&cluster, &["strike-off unknown-servers"]).await;
    await_missing(&cluster, &[]).await;
    cluster.server(0).freeze();
    await_missing(&cluster, &["server-1"]).await;
}
