//! The lock-outs that a held cluster takes outlast the older changes that root repeats.

use std::time::Duration;

use inforce_api::Timestamp;
use reqwest::Method;
use serde_json::json;

use crate::backups::strike_off_unknown_servers;
use crate::harness::Answer::{Allow, Deny};
use crate::harness::{Cluster, reader, reply};

#[tokio::test]
async fn no_release_passes_while_left_out_changes_have_undone_a_lockout_of_the_hold() {
    let cluster = Cluster::start(1).await;
    let user = |active| json!({"userName": "bo", "active": active});
    let create = cluster.http(0, Method::POST, "/scim/v2/Users").json(&user(false));
    let path = format!("/scim/v2/Users/{}", reply(create).await.1["id"].as_str().unwrap());
    let set_active = async |active| {
        let (status, body) = reply(cluster.http(0, Method::PUT, &path).json(&user(active))).await;
        assert_eq!(status, 200, "{body}");
    };
    cluster.write(["bo", "di"].map(|name| reader(name).grant())).await;
    cluster.run_all(&["join cy staff", "suspend di"]).await;
    let archiver = cluster.archiver().await;
    let chosen = Timestamp::now();
    tokio::time::sleep(Duration::from_millis(20)).await;
    set_active(true).await;
    cluster.run_all(&["grant cy read ward/4", "resume di", "grant ana read ward/4"]).await;
    cluster.wait_for_archive().await;
    archiver.kill();

    let flags = format!("--replay --until {chosen} --left-out later.jsonl");
    cluster.restore_from(0, &flags).await.succeeded();
    cluster.wait_for_node(0).await.unwrap();
    strike_off_unknown_servers(&cluster, &cluster.nodes()[0].url).await;
    cluster.run_all(&["revoke-all cy", "suspend di"]).await;
    set_active(false).await;
    let applied = cluster.inforce("apply later.jsonl --allow-unknown --lift-lockout").run().await;
    applied.ended(3, "reached nobody");
    assert!(
        applied.stderr.lines().all(|it| it.contains("nobody") || it.contains("removed nothing"))
    );

    let refused = cluster.inforce("release").run().await;
    refused.ended(1, "undone 3 of the lock-outs");
    let lockouts = Vec::from_iter(refused.stderr.lines().filter(|it| it.starts_with('{')));
    cluster.inforce("apply -").feed(&lockouts.join("\n")).await.succeeded();
    cluster.run_all(&["release"]).await;
    let mut worker = cluster.worker(0);
    for (name, answer) in [("ana", Allow), ("bo", Deny), ("cy", Deny), ("di", Deny)] {
        assert_eq!(worker.check_waiting(&reader(name)).await, answer, "{name}");
    }
}
