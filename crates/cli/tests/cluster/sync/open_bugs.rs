//! Open bugs of the feed. Each test says what a user must see, and is expected to fail.

use std::time::Duration;

use inforce_api::{Grant, Timestamp};
use reqwest::Method;
use serde_json::json;

use super::scene::{BLOCKS, Scene};
use crate::backups::strike_off_unknown_servers;
use crate::harness::{Answer, Worker};

const ADD_ANA: &str = "INSERT INTO shifts (nurse, ward) VALUES ('ana', 4)";

async fn reads_the_ward(scene: &Scene, name: &str) -> bool {
    let mut worker = Worker::in_store(&scene.cluster.server(0).cache, "ehr");
    let reads = Grant::new(&format!("user:{name}"), "reader", "ward:4").unwrap();
    worker.check_waiting(&reads).await == Answer::Allow
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
#[should_panic(expected = "she has shed the block")]
async fn known_issue_a_rename_sheds_a_block_that_the_feed_has_yet_to_bring() {
    let scene = Scene::start(1).await;
    scene.write_file(BLOCKS);
    let provider = scene.cluster.provider();
    let (ana, _) = provider.create("Users", json!({"userName": "ana"})).await;
    super::write(&scene.cluster, "user:ana nurse ward:4").await;
    scene.feed("one").await.stop().await;

    scene.database.run("INSERT INTO blocks VALUES ('ana', 4)");
    let (status, reply) = provider.send(Method::PUT, &ana, json!({"userName": "ruiz"})).await;
    assert!([200, 409, 503].contains(&status), "{reply}");
    let _feed = scene.feed("two").await;
    scene.commit("SELECT").await;
    assert!(!reads_the_ward(&scene, "ana").await);
    assert!(!reads_the_ward(&scene, "ruiz").await, "she has shed the block");
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
#[should_panic(expected = "she is in, with no row")]
async fn known_issue_a_request_that_is_repeated_after_a_restore_overrules_a_running_feed() {
    let scene = Scene::start(1).await;
    let cluster = &scene.cluster;
    let feed = scene.feed("one").await;
    let archiver = cluster.archiver().await;
    let chosen = Timestamp::now();
    tokio::time::sleep(Duration::from_millis(20)).await;
    scene.commit(ADD_ANA).await;
    cluster.wait_for_archive().await;
    archiver.kill();
    feed.kill();

    scene.database.run("DELETE FROM shifts");
    let flags = format!("--replay --until {chosen} --left-out later.jsonl");
    cluster.restore_from(0, &flags).await.succeeded();
    cluster.wait_for_node(0).await.unwrap();
    strike_off_unknown_servers(cluster, &cluster.nodes()[0].url).await;
    // It has the root token, so it runs while the cluster is held.
    let _feed = scene.feed("two").await;
    cluster.inforce("apply later.jsonl --allow-unknown").run().await.ended(3, "reached nobody");
    cluster.run_all(&["release"]).await;
    scene.commit("SELECT").await;
    assert!(!reads_the_ward(&scene, "ana").await, "she is in, with no row");
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
#[should_panic(expected = "the commit has returned, and she is still in")]
async fn known_issue_a_repeated_transaction_that_writes_nothing_passes_for_confirmed() {
    const DELETE: &str = "SET LOCAL synchronous_commit = remote_apply; DELETE FROM shifts";
    let scene = Scene::start(1).await;
    scene.database.run(ADD_ANA);
    let feed = scene.feed("one").await;
    scene.wait_for_standbys("inforce_rota");
    feed.kill();
    let first = scene.database.connect().await.unwrap();
    tokio::spawn(async move { first.batch_execute(DELETE).await });
    scene.until_a_commit_waits().await;
    scene.database.crash().await;

    let second = scene.database.connect().await.unwrap();
    tokio::select! {
        ended = second.batch_execute(DELETE) => ended.unwrap(),
        () = scene.until_a_commit_waits() => return,
    }
    assert!(!reads_the_ward(&scene, "ana").await, "the commit has returned, and she is still in");
}
