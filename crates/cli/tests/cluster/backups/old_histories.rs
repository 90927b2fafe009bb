//! What a history that a restore has left behind shows, and who is told of it.

use reqwest::Method;
use serde_json::json;

use super::{CONFIRMED, restore};
use crate::foundings::reports;
use crate::harness::Answer::Deny;
use crate::harness::{Cluster, eventually, reader};

async fn one_node_and_spares(servers: usize) -> Cluster {
    let cluster = Cluster::start_with(|config| {
        config.nodes = 1;
        config.spare_nodes = 2;
        config.servers = servers;
    })
    .await;
    cluster.run_all(&["grant bo read ward/4", "backup monday"]).await;
    cluster
}

/// Kills the node before this one in `nodes()`, and restores onto this one.
async fn move_to(cluster: &Cluster, node: usize) {
    cluster.nodes()[node - 1].kill();
    cluster.nodes()[node].start().unwrap();
    restore(cluster, node..node + 1, &format!("monday {CONFIRMED}")).run().await.succeeded();
    cluster.run_all(&["release"]).await;
}

#[tokio::test]
async fn a_retired_node_shows_its_history_through_no_api_unless_it_is_asked_as_such() {
    let cluster = one_node_and_spares(1).await;
    move_to(&cluster, 1).await;
    assert_eq!(cluster.worker(0).check_waiting(&reader("ana")).await, Deny);
    cluster.nodes()[0].start().unwrap();
    reports(&cluster, 0, "has retired").await;

    let dry_run = json!({"id": "a", "dry_run": true, "changes": [reader("bo").revoke()]});
    for request in [
        cluster.http(0, Method::GET, "/stores"),
        cluster.http(0, Method::GET, "/scim/v2/Users"),
        cluster.http(0, Method::POST, "/v1/changes").json(&dry_run),
    ] {
        let as_such = request.try_clone().unwrap();
        let refused = request.send().await.unwrap();
        assert_eq!(refused.status(), 503, "{}", refused.url());
        let as_such = as_such.header(inforce_api::AT_HEADER, inforce_api::AT_RETIRED);
        assert_eq!(as_such.send().await.unwrap().status(), 200, "{}", refused.url());
    }
    assert_eq!(cluster.http(0, Method::GET, "/metrics").send().await.unwrap().status(), 200);
}

/// One backup is restored twice. Each server is off during one of the restores.
#[tokio::test]
async fn a_server_that_works_hides_none_that_knows_of_two_histories() {
    let cluster = one_node_and_spares(2).await;
    let [torn, working] = [0, 1].map(|it| cluster.server(it));
    working.kill();
    move_to(&cluster, 1).await;
    assert_eq!(cluster.worker(0).check_waiting(&reader("ana")).await, Deny);
    torn.kill();
    move_to(&cluster, 2).await;
    working.start().unwrap();
    assert_eq!(cluster.worker(1).check_waiting(&reader("ana")).await, Deny);
    torn.start().unwrap();

    let says = async |command: &str, words: &str| {
        let said = cluster.inforce(command).run().await.stdout;
        said.contains(words) && !said.contains("refuse checks, because")
    };
    eventually("status names the way out", async || says("status", "amend --keep").await).await;
    eventually("doctor warns", async || says("doctor", "know of another history").await).await;
}
