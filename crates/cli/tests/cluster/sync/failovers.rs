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
