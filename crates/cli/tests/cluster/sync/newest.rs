//! Release 18 of PostgreSQL, whose programs are in the folder `POSTGRES_18_BIN`.

use super::postgres::Postgres;
use super::scene::Scene;
use super::{failovers, hospital, verdicts};
use crate::harness::logged;

async fn scene() -> Scene {
    let programs = std::env::var_os("POSTGRES_18_BIN").expect("POSTGRES_18_BIN names a folder");
    Scene::of(hospital(0).await, Postgres::start_from(programs.into()).await)
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn a_generated_column_never_leaves_deletions_failing() {
    let scene = scene().await;
    let add = "ALTER TABLE blocks ADD label text GENERATED ALWAYS AS (upper(who)) STORED";
    scene.database.run(add);
    scene.cluster.inforce("sync rota.toml").run().await.ended(1, "label is a generated column");
    scene.database.run("DELETE FROM blocks; ALTER TABLE blocks DROP label");

    let feed = scene.feed("one").await;
    scene.database.run(add);
    logged(&feed, "label is a generated column").await;
    scene.database.run("DELETE FROM blocks");
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn the_feed_goes_by_its_timelines() {
    failovers::lose_nothing(scene().await).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn a_wait_knows_of_its_recovery() {
    verdicts::crash_one_process(scene().await).await;
}
