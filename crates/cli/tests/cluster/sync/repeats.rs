//! What is done a second time, after a restore or a crash.

use std::time::Duration;

use inforce_api::Timestamp;

use super::open_bugs::reads_the_ward;
use super::scene::Scene;
use crate::backups::strike_off_unknown_servers;

const ADD_ANA: &str = "INSERT INTO shifts (nurse, ward) VALUES ('ana', 4)";

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn a_running_feed_undoes_what_a_repeat_after_a_restore_writes_behind_its_back() {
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
async fn a_repeated_transaction_that_finds_no_row_waits_if_it_follows_the_manual() {
    const DELETE: &str = "SET LOCAL synchronous_commit = remote_apply;
        SELECT pg_logical_emit_message(true, 'inforce', ''); DELETE FROM shifts";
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
