//! What the feed must not confirm: a commit whose effect the stream does not tell, or that it does not follow.

use std::fs;

use inforce_api::Grant;
use inforce_local::Process;
use reqwest::Method;
use serde_json::{Value, json};
use tokio::time::timeout;
use tokio_postgres::Client;

use super::postgres::{END_OF_LOG, Postgres};
use super::scene::{BLOCKS, Scene};
use super::{SHIFTS, TABLE};
use crate::harness::{Answer, TIMEOUT, Worker, eventually, logged, reply};

const ANA: &str = "user:ana nurse ward:4";
const ADD_ANA: &str = "INSERT INTO shifts (nurse, ward) VALUES ('ana', 4)";
const OPT_IN: &str = "SET LOCAL synchronous_commit = remote_apply";
const CANCEL: &str =
    "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'";

/// Ana has a shift, and the feed is the synchronous standby.
async fn standing_by(scene: &Scene) -> Process {
    scene.database.run(ADD_ANA);
    let feed = scene.feed("one").await;
    scene.wait_for_standbys("inforce_rota");
    feed
}

async fn returns(session: &Client, statements: &str) {
    let ended = timeout(TIMEOUT, session.batch_execute(statements)).await;
    ended.unwrap_or_else(|_| panic!("it hangs: {statements}")).unwrap();
}

/// Runs `change` after `setup`, in a transaction that opts in. It must take Ana's access away.
async fn is_not_confirmed_early(setup: &str, change: &str) {
    let scene = Scene::start(0).await;
    scene.database.run(setup);
    let feed = standing_by(&scene).await;
    assert_eq!(scene.tuples().await, [ANA]);
    hangs_until_cancelled(&scene, &feed, change).await;
    scene.commit("SELECT").await;
    assert!(!scene.tuples().await.iter().any(|it| it == ANA), "{change}");
}

async fn hangs_until_cancelled(scene: &Scene, feed: &Process, change: &str) {
    let session = scene.database.connect().await.unwrap();
    let statements = format!("{OPT_IN}; {change}");
    let mut commit = Box::pin(session.batch_execute(&statements));
    tokio::select! {
        ended = &mut commit => panic!("it was confirmed ({ended:?}): {change}"),
        _ = logged(feed, "confirming nothing") => {}
        // Before release 18 the stream fails at a dropped publication, and so never passes the commit.
        _ = logged(feed, r#"publication "inforce_rota" does not exist"#) => {}
    }
    scene.until_a_commit_waits().await;
    scene.database.run(CANCEL);
    commit.await.unwrap();
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn a_commit_that_itself_replaces_its_table_is_not_confirmed() {
    let new = "CREATE TABLE new (LIKE shifts INCLUDING ALL)";
    for change in [
        "ALTER TABLE shifts RENAME TO old; ALTER TABLE new RENAME TO shifts",
        "SAVEPOINT s; DROP TABLE shifts CASCADE; RELEASE s; ALTER TABLE new RENAME TO shifts",
    ] {
        is_not_confirmed_early(new, &format!("BEGIN; {change}; COMMIT")).await;
    }
    is_not_confirmed_early(
        "CREATE SCHEMA new CREATE TABLE shifts (LIKE public.shifts INCLUDING ALL)
            CREATE TABLE blocks (LIKE public.blocks); ALTER TABLE new.blocks REPLICA IDENTITY FULL",
        "ALTER SCHEMA public RENAME TO old; ALTER SCHEMA new RENAME TO public",
    )
    .await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn a_commit_that_itself_changes_the_publication_is_not_confirmed() {
    for change in
        ["ALTER PUBLICATION inforce_rota DROP TABLE shifts", "DROP PUBLICATION inforce_rota"]
    {
        is_not_confirmed_early("SELECT", &format!("{change}; DELETE FROM shifts")).await;
    }
}

const UNDER_A_DOMAIN: &str = "CREATE TYPE staff AS ENUM ('ana'); CREATE DOMAIN nurse AS staff;
    ALTER TABLE shifts ALTER nurse TYPE nurse USING nurse::staff";

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn a_commit_that_itself_converts_values_is_not_confirmed() {
    is_not_confirmed_early("SELECT", "ALTER TABLE shifts ALTER ward TYPE int USING ward + 1").await;
    is_not_confirmed_early(UNDER_A_DOMAIN, "ALTER TYPE staff RENAME VALUE 'ana' TO 'bo'").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn a_renamed_label_of_an_enum_under_a_domain_is_followed() {
    let scene = Scene::start(0).await;
    scene.database.run(&format!("{UNDER_A_DOMAIN}; {ADD_ANA}"));
    let _feed = scene.feed("one").await;
    scene.commit("ALTER TYPE staff RENAME VALUE 'ana' TO 'bo'").await;
    assert_eq!(scene.tuples().await, ["user:bo nurse ward:4"]);
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn a_wait_fails_while_an_unseen_commit_keeps_rows_out_of_the_stream() {
    let scene = Scene::start(0).await;
    let _feed = standing_by(&scene).await;
    scene.wait_for_standbys("absent");
    let session = scene.database.connect().await.unwrap();
    let unpublish = format!("{OPT_IN}; ALTER PUBLICATION inforce_rota DROP TABLE shifts");
    tokio::spawn(async move { session.batch_execute(&unpublish).await });
    scene.until_a_commit_waits().await;
    scene.database.run("DELETE FROM shifts");
    scene.cluster.inforce("source wait rota --timeout 2s").run().await.ended(75, "");
    scene.commit(CANCEL).await;
    assert_eq!(scene.tuples().await, [""; 0]);
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn upkeep_that_opts_in_is_confirmed() {
    let scene = Scene::start(0).await;
    let _feed = standing_by(&scene).await;
    let session = scene.database.connect().await.unwrap();
    for statements in [
        "SET synchronous_commit = remote_apply",
        "BEGIN; ALTER TABLE shifts RENAME TO old; ROLLBACK",
        "ALTER TABLE shifts ADD note text DEFAULT ''",
        "ALTER TABLE shifts ALTER note TYPE varchar(9)",
        "ALTER TABLE shifts ADD CHECK (ward > 0)",
        "CREATE INDEX ON shifts (nurse)",
        "GRANT SELECT ON shifts TO PUBLIC",
        "VACUUM ANALYZE shifts",
        "VACUUM FULL shifts",
        "TRUNCATE shifts, blocks",
    ] {
        returns(&session, statements).await;
    }
    assert_eq!(scene.tuples().await, [""; 0]);
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn a_migration_and_a_commit_that_opts_in_do_not_wait_for_each_other() {
    for first in [
        "SAVEPOINT s; ALTER TABLE shifts ALTER nurse SET NOT NULL; RELEASE s",
        "ALTER PUBLICATION inforce_rota SET (publish = 'insert, update, delete, truncate')",
    ] {
        let scene = Scene::start(0).await;
        let feed = standing_by(&scene).await;
        let migration = scene.database.connect().await.unwrap();
        returns(&migration, &format!("BEGIN; {first}")).await;
        let clerk = scene.database.connect().await.unwrap();
        let block = format!("{OPT_IN}; INSERT INTO blocks VALUES ('ana', 4)");
        let lock = async {
            logged(&feed, "confirming nothing").await;
            scene.until_a_commit_waits().await;
            returns(&migration, "LOCK blocks").await;
        };
        tokio::join!(returns(&clerk, &block), lock);
        assert_eq!(scene.tuples().await, ["user:ana blocked ward:4", ANA]);
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn a_feed_with_another_file_does_not_take_over() {
    let scene = Scene::start(0).await;
    let cluster = &scene.cluster;
    cluster.inforce("store create other").run().await.succeeded();
    cluster.inforce("model write other model.json").run().await.succeeded();
    scene.database.run("CREATE TABLE bans (who text PRIMARY KEY, ward int)");
    let bans = BLOCKS.replace("blocks", "bans");
    scene.write_file(&format!("{SHIFTS}{BLOCKS}{bans}"));
    let feed = scene.feed("one").await;
    scene.commit("INSERT INTO bans VALUES ('ana', 4)").await;
    feed.stop().await;

    let path = cluster.dir().join("rota.toml");
    let file = fs::read_to_string(&path).unwrap();
    for other in [
        file.replace(&bans, ""),
        file.replace("'ehr'", "'other'"),
        file.replace("expires_at = \"ends\"", ""),
    ] {
        fs::write(&path, other).unwrap();
        cluster.inforce("sync rota.toml").run().await.ended(1, "inforce source drop rota");
    }
    assert_eq!(scene.tuples().await, ["user:ana blocked ward:4"]);

    scene.write_file(&format!("# In another order.\n{bans}{SHIFTS}{BLOCKS}"));
    scene.feed("two").await.stop().await;
    eventually("it is dropped", async || {
        cluster.inforce("source drop rota").run().await.code == Some(0)
    })
    .await;
    scene.write_file(&format!("{SHIFTS}{BLOCKS}"));
    let _feed = scene.feed("three").await;
    assert_eq!(scene.tuples().await, [""; 0]);
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn a_refused_tuple_does_not_keep_its_old_expiry() {
    let scene = Scene::start(1).await;
    let cluster = &scene.cluster;
    scene.database.run(
        "INSERT INTO shifts (nurse, ward) VALUES ('ana', 4), ('bo', 4), ('cy', 4);
        CREATE TABLE bans (who text PRIMARY KEY, ward int, ends timestamptz);
        INSERT INTO bans VALUES ('cy', 4), ('di', 4)",
    );
    scene.write_file(&format!("{SHIFTS}{}expires_at = 'ends'", BLOCKS.replace("blocks", "bans")));
    let feed = scene.feed("one").await;
    let mut model: Value =
        serde_json::from_slice(&fs::read(cluster.dir().join("model.json")).unwrap()).unwrap();
    for relation in ["nurse", "blocked"] {
        model["type_definitions"][1]["metadata"]["relations"][relation] =
            json!({"directly_related_user_types": [{"type": "ward"}]});
    }
    fs::write(cluster.dir().join("narrow.json"), model.to_string()).unwrap();
    cluster.inforce("model write ehr narrow.json --lift-lockout").run().await.ended(0, "");

    let shorten = "UPDATE shifts SET ends = '2001-01-01Z' WHERE nurse = 'ana';
        UPDATE shifts SET ends = '2099-01-01Z' WHERE nurse = 'bo';
        UPDATE bans SET ends = CASE who WHEN 'cy' THEN '2099-01-01Z'::timestamptz ELSE '2001-01-01Z' END";
    scene.wait_after(shorten).await.ended(3, "which a row of bans gives");
    let kept = ["user:cy blocked ward:4", "user:cy nurse ward:4"];
    assert_eq!(scene.tuples().await, kept);
    eventually("all count", async || scene.metric("source_bad_rows").await == 4.0).await;
    feed.kill();
    assert_eq!(scene.tuples().await, kept);
    cluster.inforce("model write ehr model.json").run().await.ended(0, "");
    let mut worker = Worker::in_store(&cluster.server(0).cache, "ehr");
    for user in ["user:ana", "user:cy"] {
        let reads = Grant::new(user, "reader", "ward:4").unwrap();
        assert_eq!(worker.check_waiting(&reads).await, Answer::Deny, "{user}");
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn a_partition_gives_tuples_only_while_it_is_attached() {
    let scene = Scene::start(0).await;
    scene.database.run(
        "CREATE TABLE rota (id int PRIMARY KEY, nurse text, ward int, ends timestamptz) PARTITION BY RANGE (id);
        CREATE TABLE early PARTITION OF rota FOR VALUES FROM (0) TO (9); INSERT INTO rota VALUES (1, 'ana', 4)",
    );
    let early = SHIFTS.replace("shifts", "early");
    scene.write_file(&format!("{early}partition_of = 'rota'"));
    let feed = scene.feed("one").await;
    for (statements, tuples) in [
        ("SELECT", &[ANA][..]),
        ("ALTER TABLE rota DETACH PARTITION early", &[]),
        ("INSERT INTO early VALUES (2, 'ana', 4)", &[]),
        ("ALTER TABLE rota ATTACH PARTITION early FOR VALUES FROM (0) TO (9)", &[ANA]),
    ] {
        scene.commit(statements).await;
        assert_eq!(scene.tuples().await, tuples, "{statements}");
    }
    feed.kill();
    scene.write_file(&early);
    scene.cluster.inforce("sync rota.toml --dry-run").run().await.ended(1, "partition_of");
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn a_table_that_hides_a_mapped_one_stops_the_feed() {
    let scene = Scene::start(0).await;
    scene
        .database
        .run("CREATE SCHEMA next; ALTER DATABASE postgres SET search_path = next, public");
    let feed = standing_by(&scene).await;
    scene.database.run("CREATE TABLE next.shifts (LIKE public.shifts INCLUDING ALL)");
    scene.cluster.inforce("source wait rota --timeout 1s").run().await.ended(75, "");
    logged(&feed, "leads to next.shifts").await;
    assert_eq!(scene.tuples().await, [ANA]);

    feed.stop().await;
    scene.cluster.inforce("sync rota.toml --dry-run").run().await.ended(1, "name its schema");
    for (table, code, words) in [("public.shifts", 0, "0 differences"), ("next.shifts", 3, ANA)] {
        scene.write_file(&SHIFTS.replace("shifts", table));
        scene.cluster.inforce("sync rota.toml --dry-run").run().await.ended(code, words);
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn a_commit_that_gives_its_table_a_child_is_not_confirmed() {
    let create = "CREATE TABLE more () INHERITS (blocks)";
    for (setup, change) in [
        ("SELECT", create),
        (
            "CREATE TABLE more (LIKE blocks)",
            "SAVEPOINT s; ALTER TABLE more INHERIT blocks; RELEASE s",
        ),
        (&format!("{create}; DROP TABLE more"), create),
    ] {
        let scene = Scene::start(0).await;
        scene.database.run(setup);
        let feed = standing_by(&scene).await;
        let block = format!("BEGIN; {change}; INSERT INTO more VALUES ('ana', 4); COMMIT");
        hangs_until_cancelled(&scene, &feed, &block).await;
        logged(&feed, "it has partitions or children").await;
    }
}

/// Ana's shift has been deleted on a server that the feed does not follow, so no form of wait may succeed.
async fn no_wait_succeeds(scene: &Scene, end_of_log: &str) {
    let (lsn, server) = end_of_log.split_once('@').unwrap();
    let wait = async |body: Value| {
        let request = scene.cluster.http(0, Method::POST, "/v1/sources/wait");
        reply(request.json(&body)).await.0
    };
    scene.wait_after("SELECT").await.succeeded();
    for bare in [json!({"source": "rota"}), json!({"source": "rota", "lsn": lsn})] {
        assert_eq!(wait(bare).await, 400);
    }
    scene.cluster.inforce("source wait rota").run().await.ended(3, "confirms no commit");
    for named in [end_of_log, server] {
        scene
            .cluster
            .inforce(&format!("source wait rota {named}"))
            .run()
            .await
            .ended(1, "another server");
    }
    assert_eq!(scene.tuples().await, [ANA]);
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn a_wait_fails_for_a_commit_that_a_failover_has_lost() {
    let mut scene = Scene::start(0).await;
    scene.database.run(ADD_ANA);
    scene.database.run("DELETE FROM shifts");
    let lost = scene.database.run(END_OF_LOG);
    scene.replace_database().await;
    scene.database.run(&format!("{ADD_ANA}; SELECT pg_switch_wal()"));
    let _feed = scene.feed("one").await;
    no_wait_succeeds(&scene, &lost).await;

    scene.wait_after("DELETE FROM shifts").await.ended(0, "in force up to");
    assert_eq!(scene.tuples().await, [""; 0]);
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn a_wait_fails_while_the_feed_follows_a_replaced_primary() {
    let scene = Scene::start(0).await;
    scene.database.run(ADD_ANA);
    let _feed = scene.feed("one").await;
    let successor = Postgres::start().await;
    successor.run(&format!("{TABLE} {ADD_ANA}"));
    successor.run("DELETE FROM shifts");
    scene.database.run("SELECT pg_switch_wal()");
    no_wait_succeeds(&scene, &successor.run(END_OF_LOG)).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn a_tuple_that_grants_and_denies_takes_a_new_expiry_whatever_the_model_admits() {
    let scene = Scene::start(0).await;
    let cluster = &scene.cluster;
    let mut model: Value =
        serde_json::from_slice(&fs::read(cluster.dir().join("model.json")).unwrap()).unwrap();
    model["type_definitions"][1]["relations"]["inspector"] = json!({"difference": {
        "base": {"computedUserset": {"relation": "visitor"}},
        "subtract": {"computedUserset": {"relation": "nurse"}},
    }});
    fs::write(cluster.dir().join("both.json"), model.to_string()).unwrap();
    cluster.inforce("model write ehr both.json").run().await.ended(0, "");
    scene.database.run(ADD_ANA);
    let feed = scene.feed("one").await;
    model["type_definitions"][1]["metadata"]["relations"]["nurse"] =
        json!({"directly_related_user_types": [{"type": "ward"}]});
    fs::write(cluster.dir().join("narrow.json"), model.to_string()).unwrap();
    cluster.inforce("model write ehr narrow.json --lift-lockout").run().await.ended(0, "");

    scene.commit("UPDATE shifts SET ends = '2099-01-01Z'").await;
    feed.kill();
    cluster.inforce("model write ehr both.json").run().await.ended(0, "");
    assert_ne!(scene.tuples().await, [ANA], "it outlasts its row's expiry");
}
