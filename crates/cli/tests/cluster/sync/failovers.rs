//! The feed never goes back in its database's history.

use std::fs;

use inforce_local::Process;

use super::SHIFTS;
use super::postgres::{PASSWORD, Postgres};
use super::scene::{BLOCKS, Scene};
use crate::harness::{eventually, logged};

const ANA: &str = "user:ana nurse ward:4";
const BO: &str = "user:bo nurse ward:4";
const ADD_BOTH: &str = "INSERT INTO shifts (nurse, ward) VALUES ('ana', 4), ('bo', 4)";
const DISMISS_ANA: &str = "DELETE FROM shifts WHERE nurse = 'ana'";

/// Takes the log well past anything that a test has written.
const GO_ON: &str = "SELECT pg_switch_wal(); CREATE TABLE more (); SELECT pg_switch_wal()";

/// Starts a feed whose file names the scene's database, and then `other`.
async fn feed_of_both(scene: &Scene, other: &Postgres) -> Process {
    let ports = format!("{},{}", scene.database.port(), other.port());
    let file = format!(
        "name = 'rota'\nstore = 'ehr'\npostgres = 'host=127.0.0.1,127.0.0.1 port={ports} \
         user=postgres password={PASSWORD}'\n{SHIFTS}{BLOCKS}"
    );
    fs::write(scene.cluster.dir().join("rota.toml"), file).unwrap();
    scene.feed("one").await
}

/// Puts the `standby` in the place of the scene's database, which it returns.
fn fail_over(scene: &mut Scene, standby: Postgres) -> Postgres {
    scene.database.stop();
    standby.run("SELECT pg_promote()");
    std::mem::replace(&mut scene.database, standby)
}

/// Puts a `copy` of its disk in the place of the scene's database, whose log then goes on.
async fn put_back(scene: &mut Scene, copy: Postgres) {
    scene.database = copy;
    scene.database.serve().await;
    scene.write_file(&format!("{SHIFTS}{BLOCKS}"));
    scene.database.run(GO_ON);
}

impl Scene {
    /// Its feed must have ended.
    pub(super) async fn drop_source(&self) {
        let drop = async || self.cluster.inforce("source drop rota").run().await.code == Some(0);
        eventually("it is dropped", drop).await;
    }
}

pub(super) async fn lose_nothing(mut scene: Scene) {
    scene.database.run(ADD_BOTH);
    let standby = scene.database.standby().await;
    let feed = feed_of_both(&scene, &standby).await;
    scene.wait_after("INSERT INTO shifts (nurse, ward) VALUES ('di', 4)").await.succeeded();
    standby.catch_up_with(&scene.database).await;
    feed.kill();
    let old = fail_over(&mut scene, standby);
    scene.database.run("UPDATE shifts SET nurse = 'cy' WHERE nurse = 'di'");
    feed.start().unwrap();
    scene.wait_after(DISMISS_ANA).await.succeeded();
    let rest = [BO, "user:cy nurse ward:4"];
    assert_eq!(scene.tuples().await, rest);

    // The old primary comes back, and is at first the only one.
    feed.kill();
    scene.database.stop();
    old.serve().await;
    old.run(GO_ON);
    let new = std::mem::replace(&mut scene.database, old);
    feed.start().unwrap();
    scene.wait_after("SELECT").await.ended(3, "holds back");
    assert_eq!(scene.tuples().await, [BO]);

    new.serve().await;
    let _old = std::mem::replace(&mut scene.database, new);
    logged(&feed, "another host has every commit").await;
    scene.wait_after("SELECT").await.succeeded();
    assert_eq!(scene.tuples().await, rest);
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn a_failover_that_loses_nothing_needs_no_operator_and_its_old_primary_gives_nothing() {
    lose_nothing(Scene::start(0).await).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn a_standby_that_lagged_only_takes_access_away_until_it_is_accepted() {
    let mut scene = Scene::start(0).await;
    scene.database.run(ADD_BOTH);
    let standby = scene.database.standby().await;
    let feed = feed_of_both(&scene, &standby).await;
    standby.stop();
    let revoke = format!("{DISMISS_ANA}; INSERT INTO blocks VALUES ('cy', 4)");
    scene.wait_after(&revoke).await.succeeded();
    scene.database.stop();
    standby.serve().await;
    fail_over(&mut scene, standby);

    scene.wait_after(GO_ON).await.ended(3, "holds back");
    let later = "DELETE FROM shifts WHERE nurse = 'bo'; INSERT INTO blocks VALUES ('ed', 4);
        INSERT INTO shifts (nurse, ward) VALUES ('di', 4); UPDATE shifts SET ends = '2099-01-01Z'";
    scene.wait_after(later).await.ended(3, "3 so far");
    assert_eq!(scene.tuples().await, ["user:cy blocked ward:4", "user:ed blocked ward:4"]);
    eventually("it shows", async || scene.metric("sources_diverged").await == 1.0).await;
    scene.cluster.inforce("status").run().await.ended(0, "lacks commits that have been in force");
    scene.cluster.inforce("source accept rota 1.000000").run().await.ended(1, "another server");

    // The mark outlasts the feed, and the nodes.
    feed.restart().unwrap();
    scene.cluster.nodes().iter().for_each(|it| it.restart().unwrap());
    scene.wait_after(DISMISS_ANA).await.ended(3, "2 so far");
    assert!(scene.accept().await.contains("remove user:cy blocked ward:4"));
    scene.wait_after("SELECT").await.succeeded();
    let accepted = ["user:di nurse ward:4 2099-01-01T00:00:00Z", "user:ed blocked ward:4"];
    assert_eq!(scene.tuples().await, accepted);
    eventually("it is over", async || scene.metric("sources_diverged").await == 0.0).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn a_disk_that_is_put_back_gives_nothing_however_far_its_log_has_come() {
    for has_slot in [true, false] {
        let mut scene = Scene::start(0).await;
        scene.database.run(ADD_BOTH);
        let feed = scene.feed("one").await;
        let copy = scene.database.copy().await;
        scene.wait_after(DISMISS_ANA).await.succeeded();
        feed.kill();
        scene.database = copy;
        scene.database.serve().await;
        scene.write_file(&format!("{SHIFTS}{BLOCKS}"));
        scene.database.run(GO_ON);
        let drop_slot = "SELECT pg_drop_replication_slot('inforce_rota')";
        scene.database.run(if has_slot { "SELECT" } else { drop_slot });
        feed.start().unwrap();
        scene.wait_after("SELECT").await.ended(3, "holds back");

        // The next run finds a slot that is past the lost commit.
        feed.kill();
        let advance = "SELECT pg_replication_slot_advance('inforce_rota', pg_current_wal_lsn())";
        eventually("the slot moves", async || scene.database.try_run(advance).is_ok()).await;
        feed.start().unwrap();
        scene.wait_after("SELECT").await.ended(3, "holds back");
        assert_eq!(scene.tuples().await, [BO]);
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn a_crash_needs_no_operator() {
    let scene = Scene::start(0).await;
    let feed = scene.feed("one").await;
    scene.wait_after("INSERT INTO shifts (nurse, ward) VALUES ('bo', 4)").await.succeeded();
    feed.kill();
    scene.database.crash().await;
    scene.database.run(ADD_BOTH);
    feed.start().unwrap();
    scene.wait_after("SELECT").await.succeeded();
    assert_eq!(scene.tuples().await, [ANA, BO]);
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn a_replaced_primary_does_not_undo_what_a_standby_that_lagged_has_taken_away() {
    let mut scene = Scene::start(0).await;
    scene.database.run(ADD_BOTH);
    let standby = scene.database.standby().await;
    let feed = feed_of_both(&scene, &standby).await;
    standby.stop();
    scene.wait_after(DISMISS_ANA).await.succeeded();
    scene.database.stop();
    standby.serve().await;
    let old = fail_over(&mut scene, standby);
    scene.wait_after("DELETE FROM shifts WHERE nurse = 'bo'").await.ended(3, "holds back");
    assert_eq!(scene.tuples().await, [""; 0]);

    // The old primary comes back, and is at first the only one.
    feed.kill();
    scene.database.stop();
    old.serve().await;
    let new = std::mem::replace(&mut scene.database, old);
    feed.start().unwrap();
    scene.wait_after("SELECT").await.ended(3, "holds back");
    assert_eq!(scene.tuples().await, [""; 0]);

    new.serve().await;
    let _old = std::mem::replace(&mut scene.database, new);
    logged(&feed, "another host has replaced it").await;
    scene.wait_after("INSERT INTO blocks VALUES ('cy', 4)").await.ended(3, "holds back");
    assert_eq!(scene.tuples().await, ["user:cy blocked ward:4"]);
    assert!(scene.accept().await.contains("add user:ana"));
    scene.wait_after("SELECT").await.succeeded();
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn a_disk_that_is_put_back_gives_nothing_once_its_slot_is_lost() {
    let mut scene = Scene::start(0).await;
    scene.database.run(ADD_BOTH);
    let feed = scene.feed("one").await;
    let copy = scene.database.copy().await;
    scene.wait_after(DISMISS_ANA).await.succeeded();
    feed.kill();
    put_back(&mut scene, copy).await;
    scene.database.run("ALTER SYSTEM SET max_slot_wal_keep_size = 0");
    scene.database.run("SELECT pg_reload_conf()");
    eventually("the slot is lost", async || {
        scene.database.run("SELECT pg_switch_wal(); CHECKPOINT");
        scene.database.run("SELECT wal_status FROM pg_replication_slots") == "lost"
    })
    .await;
    scene.database.run("ALTER SYSTEM RESET max_slot_wal_keep_size");
    scene.database.run("SELECT pg_reload_conf()");
    feed.start().unwrap();
    scene.wait_after("SELECT").await.ended(3, "holds back");
    assert_eq!(scene.tuples().await, [BO]);
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
#[should_panic(expected = "she is back")]
async fn known_issue_a_disk_that_is_put_back_undoes_a_revocation_that_no_stream_had() {
    let mut scene = Scene::start(0).await;
    scene.database.run(ADD_BOTH);
    let feed = scene.feed("one").await;
    let copy = scene.database.copy().await;
    let rewrite = "ALTER TABLE shifts ALTER nurse TYPE text USING nullif(nurse, 'ana')";
    scene.wait_after(rewrite).await.succeeded();
    assert_eq!(scene.tuples().await, [BO]);
    feed.kill();
    put_back(&mut scene, copy).await;
    feed.start().unwrap();
    scene.wait_after("SELECT").await;
    assert!(scene.tuples().await == [BO], "she is back");
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
#[should_panic(expected = "she is back")]
async fn known_issue_a_dump_that_is_restored_beside_the_feed_undoes_a_revocation() {
    let mut scene = Scene::start(0).await;
    scene.database.run(ADD_BOTH);
    let feed = scene.feed("one").await;
    scene.wait_after(DISMISS_ANA).await.succeeded();
    feed.kill();
    scene.replace_database().await;
    feed.start().unwrap();
    scene.wait_after("SELECT").await;
    scene.wait_after(ADD_BOTH).await;
    assert!(!scene.tuples().await.iter().any(|it| it == ANA), "she is back");
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
#[should_panic(expected = "she is back")]
async fn known_issue_dropping_a_source_accepts_what_it_held_back() {
    let mut scene = Scene::start(0).await;
    scene.database.run(ADD_BOTH);
    let feed = scene.feed("one").await;
    let copy = scene.database.copy().await;
    scene.wait_after(DISMISS_ANA).await.succeeded();
    feed.kill();
    put_back(&mut scene, copy).await;
    feed.start().unwrap();
    scene.wait_after("SELECT").await.ended(3, "holds back");
    feed.kill();
    scene.drop_source().await;
    let _feed = scene.feed("two").await;
    assert!(scene.tuples().await == [BO], "she is back");
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
#[should_panic(expected = "it needs an operator")]
async fn known_issue_a_standby_that_lags_behind_the_feeds_start_needs_an_operator() {
    let mut scene = Scene::start(0).await;
    let standby = scene.database.standby().await;
    let feed = feed_of_both(&scene, &standby).await;
    scene.wait_after(ADD_BOTH).await.succeeded();
    standby.catch_up_with(&scene.database).await;
    standby.stop();
    feed.kill();
    scene.database.run("CREATE TABLE notes ()");
    feed.start().unwrap();
    scene.wait_after("SELECT").await.succeeded();
    feed.kill();
    scene.database.stop();
    standby.serve().await;
    fail_over(&mut scene, standby);
    scene.database.run("INSERT INTO shifts (nurse, ward) VALUES ('di', 4)");
    feed.start().unwrap();
    assert!(scene.wait_after("SELECT").await.code == Some(0), "it needs an operator");
}
