//! Open bugs of the feed. Each test says what a user must see, and is expected to fail.

use inforce_api::Grant;
use reqwest::Method;
use serde_json::json;

use super::scene::{BLOCKS, Scene};
use crate::harness::{Answer, Worker};

pub(super) async fn reads_the_ward(scene: &Scene, name: &str) -> bool {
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
