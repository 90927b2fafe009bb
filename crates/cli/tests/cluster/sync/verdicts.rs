//! A wait succeeds only for a commit that is in force whole, and the feed harms no database.

use std::fs;
use std::time::Duration;

use inforce_api::NAME_THE_SERVER;
use inforce_worker::{Holds, Question, Scope, Terms};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tokio::task::block_in_place;

use super::SHIFTS;
use super::postgres::END_OF_LOG;
use super::scene::{BLOCKS, Scene};
use crate::harness::{eventually, logged};

const ADD_ANA: &str = "INSERT INTO shifts (nurse, ward) VALUES ('ana', 4)";

pub(super) async fn crash_one_process(scene: Scene) {
    let _feed = scene.feed("one").await;
    scene.wait_after(ADD_ANA).await.succeeded();
    let wait =
        async |named: &str| scene.cluster.inforce(&format!("source wait rota {named}")).run().await;
    let clerk = scene.database.connect().await.unwrap();
    let value = async |query| clerk.query_one(query, &[]).await.unwrap().get::<_, String>(0);
    clerk.batch_execute("SET synchronous_commit = off; BEGIN; DELETE FROM shifts").await.unwrap();
    let server = value(NAME_THE_SERVER).await;
    assert_eq!(value("SHOW synchronous_commit").await, "local");
    clerk.batch_execute("COMMIT").await.unwrap();
    assert_eq!(value("SHOW synchronous_commit").await, "off");
    let end_of_log = value(END_OF_LOG).await;

    let claim = scene.source().await.claim;
    let own = Pid::from_raw(value("SELECT pg_backend_pid()::text").await.parse().unwrap());
    kill_process(own.unwrap(), Signal::KILL).unwrap();
    eventually("the feed is back", async || scene.source().await.claim > claim).await;
    wait(&end_of_log).await.ended(1, "has recovered from a crash");
    wait(&server).await.succeeded();
    assert_eq!(scene.tuples().await, [""; 0]);
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn after_a_crash_only_a_server_that_was_named_in_the_transaction_counts() {
    crash_one_process(Scene::start(0).await).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn a_bad_row_fails_waits_while_it_might_keep_somebody_out() {
    let scene = Scene::start(0).await;
    let cluster = &scene.cluster;
    let _feed = scene.feed("one").await;
    let twice = "INSERT INTO blocks VALUES ('ana ', 4), ('ana ', 4)";
    for statements in [twice, "DELETE FROM blocks WHERE ctid = '(0,1)'"] {
        scene.wait_after(statements).await.ended(3, "the row of blocks with who=ana , ward=4");
    }
    let harmless = "TRUNCATE blocks; INSERT INTO shifts VALUES (7, '*', 4)";
    assert_eq!(scene.commit(harmless).await.bad_rows, 1);

    let mut model: Value =
        serde_json::from_slice(&fs::read(cluster.dir().join("model.json")).unwrap()).unwrap();
    model["type_definitions"][1]["relations"]["inspector"] = json!({"difference": {
        "base": {"computedUserset": {"relation": "visitor"}},
        "subtract": {"computedUserset": {"relation": "nurse"}},
    }});
    fs::write(cluster.dir().join("both.json"), model.to_string()).unwrap();
    cluster.inforce("model write ehr both.json").run().await.succeeded();
    scene.wait_after("SELECT").await.ended(3, "the row of shifts with id=7");
    scene.wait_after("DELETE FROM shifts").await.succeeded();
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn a_partition_that_nobody_follows_fails_waits() {
    let scene = Scene::start(0).await;
    scene.database.run(
        "CREATE TABLE bars (who text, ward int, PRIMARY KEY (who, ward)) PARTITION BY LIST (ward);
        CREATE TABLE bars_4 PARTITION OF bars FOR VALUES IN (4)",
    );
    let bars = BLOCKS.replace("blocks", "bars_4");
    scene.write_file(&format!("{SHIFTS}{bars}partition_of = 'bars'"));
    let _feed = scene.feed("one").await;
    let branch = "CREATE TABLE more PARTITION OF bars DEFAULT PARTITION BY LIST (who)";
    scene.wait_after(&format!("{ADD_ANA}; {branch}")).await.succeeded();
    let leaf = "CREATE TABLE rest PARTITION OF more DEFAULT; DELETE FROM shifts";
    scene.wait_after(leaf).await.ended(3, "nobody follows the partition rest");
    assert_eq!(scene.tuples().await, [""; 0]);

    let shared = "CREATE PUBLICATION inforce_other FOR TABLE rest, bars_4";
    scene.wait_after(shared).await.ended(3, "nobody follows");
    scene.wait_after("ALTER PUBLICATION inforce_other DROP TABLE bars_4").await.succeeded();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn a_wait_fails_while_a_session_may_be_open() {
    let scene = Scene::start(1).await;
    let feed = scene.feed("one").await;
    scene.wait_after(ADD_ANA).await.succeeded();
    let holds = Holds::open(&scene.cluster.server(0).cache);
    let scope = Some(Scope::new("ehr"));
    let question = Question { subject: "user:ana", action: "reader", resource: "ward:4", scope };
    let terms = Terms { close_within: Some(Duration::from_secs(1)), ..Terms::default() };
    let mut stuck = None;
    eventually("she has a session", async || {
        stuck = block_in_place(|| holds.hold(question, terms, drop)).ok().flatten();
        stuck.is_some()
    })
    .await;

    scene.wait_after("DELETE FROM shifts").await.ended(3, "may still be open");
    feed.restart().unwrap();
    scene.wait_after("SELECT").await.ended(3, "may still be open");
    scene.cluster.server(0).freeze();
    drop(stuck);
    scene.wait_after(ADD_ANA).await.ended(3, "has not been heard");
    scene.cluster.server(0).thaw();
    eventually("it has closed", async || scene.wait_after("SELECT").await.code == Some(0)).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn a_deletion_from_before_its_table_was_published_is_not_missed() {
    let scene = Scene::start(0).await;
    let feed = scene.feed("one").await;
    scene.wait_after(ADD_ANA).await.succeeded();
    feed.kill();
    scene.database.run("ALTER PUBLICATION inforce_rota DROP TABLE shifts");
    let clerk = scene.database.connect().await.unwrap();
    clerk.batch_execute("BEGIN; DELETE FROM shifts").await.unwrap();
    scene.database.run("ALTER PUBLICATION inforce_rota ADD TABLE shifts");
    let feed = scene.plan_feed("two");
    feed.start().unwrap();
    tokio::select! {
        _ = logged(&feed, "older than the publication") => {}
        _ = logged(&feed, "following from") => {}
    }
    clerk.batch_execute("COMMIT").await.unwrap();
    scene.wait_after("SELECT").await.succeeded();
    assert_eq!(scene.tuples().await, [""; 0]);
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn a_row_that_comes_and_goes_is_confirmed_only_under_the_claim() {
    let scene = Scene::start(0).await;
    let _feed = scene.feed("one").await;
    let before = scene.source().await.lsn;
    scene.wait_after(&format!("{ADD_ANA}; DELETE FROM shifts")).await.succeeded();
    assert!(scene.source().await.lsn > before, "a replaced feed would have confirmed it too");
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn the_feed_is_a_standby_only_under_its_own_name() {
    let scene = Scene::start(0).await;
    let _feed = scene.feed("one").await;
    scene.wait_for_standbys("*");
    let session = scene.database.connect().await.unwrap();
    let commit = tokio::spawn(async move {
        session.batch_execute(&format!("SET synchronous_commit = on; {ADD_ANA}")).await
    });
    eventually("it is in force", async || !scene.tuples().await.is_empty()).await;
    let end = scene.database.run("SELECT pg_current_wal_flush_lsn()");
    let has_said = format!("SELECT write_lsn >= '{end}' FROM pg_stat_replication");
    eventually("the feed has said so", async || scene.database.run(&has_said) == "t").await;
    assert_eq!(scene.database.run("SELECT count(*) FROM shifts"), "0", "no replica has it");

    scene.wait_for_standbys("inforce_rota, *");
    eventually("it returns", async || commit.is_finished()).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn a_table_that_loses_its_key_is_taken_out_of_the_publication() {
    let scene = Scene::start(0).await;
    let feed = scene.feed("one").await;
    scene.database.run(&format!("{ADD_ANA}; ALTER TABLE shifts DROP CONSTRAINT shifts_pkey"));
    logged(&feed, "needs a primary key").await;
    scene.database.run("DELETE FROM shifts");
    scene.wait_after("ALTER TABLE shifts ADD PRIMARY KEY (id)").await.succeeded();
    assert_eq!(scene.tuples().await, [""; 0]);
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn a_reset_of_the_statistics_does_not_pass_for_a_crash() {
    let scene = Scene::start(0).await;
    scene.database.run("SELECT pg_stat_reset_shared('recovery_prefetch')");
    let _feed = scene.feed("one").await;
    scene.wait_after(ADD_ANA).await.succeeded();
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
#[should_panic(expected = "it passes for a crash")]
async fn known_issue_a_reset_of_the_statistics_passes_for_a_crash_after_a_recovery() {
    let scene = Scene::start(0).await;
    scene.database.crash().await;
    scene.database.run("SELECT pg_stat_reset_shared('recovery_prefetch')");
    let _feed = scene.feed("one").await;
    let waited = scene.wait_after(ADD_ANA).await;
    assert!(!waited.stderr.contains("has recovered from a crash"), "it passes for a crash");
}
