//! The feed: what it copies and follows, and what it does at each kind of gap.

use std::fs;
use std::time::Duration;

use inforce_api::{
    Change, CommitWait, Commits, Grant, Lsn, MAX_CHANGES, NAME_THE_SERVER, ProblemKind,
    WriteRequest,
};
use inforce_faults::Wipe;
use serde_json::{Value, json};
use tokio::time::timeout;

use super::scene::{BLOCKS, Scene};
use super::{SHIFTS, hospital, write};
use crate::backups::{CONFIRMED, restore};
use crate::harness::{Answer, Worker, eventually, logged};

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn a_tuple_stands_while_any_row_gives_it() {
    let scene = Scene::start(0).await;
    write(&scene.cluster, "user:gus nurse ward:5").await;
    write(&scene.cluster, "user:gus visitor ward:5").await;
    scene.database.run("INSERT INTO shifts (nurse, ward) VALUES ('ana', 4), ('ana', 4), (NULL, 4)");
    let _feed = scene.feed("one").await;
    let claim = scene.source().await.claim;
    let ana = "user:ana nurse ward:4";
    for (statements, tuples) in [
        ("SELECT", &[ana][..]),
        ("DELETE FROM shifts WHERE id = 1", &[ana]),
        ("UPDATE shifts SET ends = '2099-01-01Z'", &["user:ana nurse ward:4 2099-01-01T00:00:00Z"]),
        (
            "INSERT INTO shifts VALUES (9, 'ana', 4, '2099-06-01 02:00+02')",
            &["user:ana nurse ward:4 2099-06-01T00:00:00Z"],
        ),
        ("DELETE FROM shifts WHERE id = 9", &["user:ana nurse ward:4 2099-01-01T00:00:00Z"]),
        ("UPDATE shifts SET ends = '2001-01-01Z'", &[]),
        ("UPDATE shifts SET ends = NULL, id = id + 20", &[ana]),
        (
            "UPDATE shifts SET nurse = CASE WHEN nurse IS NULL THEN 'bo' END",
            &["user:bo nurse ward:4"],
        ),
        ("BEGIN; DELETE FROM shifts; ROLLBACK", &["user:bo nurse ward:4"]),
        ("TRUNCATE shifts; INSERT INTO shifts (nurse, ward) VALUES ('ana', 4)", &[ana]),
        ("INSERT INTO blocks VALUES ('ed', 4), ('ed', 4)", &[ana, "user:ed blocked ward:4"]),
        ("DELETE FROM blocks WHERE ctid = '(0,1)'", &[ana, "user:ed blocked ward:4"]),
        ("UPDATE blocks SET ward = 6", &[ana, "user:ed blocked ward:6"]),
        ("TRUNCATE blocks, shifts", &[]),
    ] {
        scene.commit(statements).await;
        let mut expected = [tuples, &["user:gus visitor ward:5"]].concat();
        expected.sort_unstable();
        assert_eq!(scene.tuples().await, expected, "{statements}");
    }
    assert_eq!(scene.source().await.claim, claim, "it never had to start again");
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn a_value_that_is_stored_apart_outlasts_an_update_of_another() {
    let scene = Scene::start(0).await;
    scene.database.run(
        "ALTER TABLE shifts ALTER nurse SET STORAGE EXTERNAL, ADD pad text;
        ALTER TABLE shifts ALTER pad SET STORAGE PLAIN",
    );
    let _feed = scene.feed("one").await;
    let name = "n".repeat(200);
    scene
        .commit(&format!("INSERT INTO shifts VALUES (1, '{name}', 4, NULL, repeat('x', 4000))"))
        .await;
    assert_ne!(
        scene
            .database
            .run("SELECT pg_relation_size(reltoastrelid) FROM pg_class WHERE relname = 'shifts'"),
        "0"
    );
    scene.commit("UPDATE shifts SET ward = 5").await;
    assert_eq!(scene.tuples().await, [format!("user:{name} nurse ward:5")]);
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn what_the_stream_does_not_tell_is_found_in_the_tables() {
    let mut scene = Scene::start(0).await;
    scene.database.run("INSERT INTO shifts (nurse, ward) VALUES ('ana', 4)");
    let feed = scene.feed("one").await;
    for (statements, ward) in [
        ("ALTER TABLE shifts ADD note text; UPDATE shifts SET ward = 5", 5),
        ("ALTER TABLE shifts ALTER ward TYPE int USING ward + 1", 6),
        ("ALTER TABLE shifts ALTER ward TYPE bigint; UPDATE shifts SET ward = 7", 7),
        (
            "CREATE TABLE new (LIKE shifts INCLUDING ALL); INSERT INTO new VALUES (1, 'ana', 8);
            ALTER TABLE shifts RENAME TO old; ALTER TABLE new RENAME TO shifts",
            8,
        ),
        ("ALTER PUBLICATION inforce_rota DROP TABLE shifts; UPDATE shifts SET ward = 9", 9),
        ("DROP PUBLICATION inforce_rota; UPDATE shifts SET ward = 10", 10),
    ] {
        scene.commit(statements).await;
        assert_eq!(scene.tuples().await, [format!("user:ana nurse ward:{ward}")], "{statements}");
    }

    feed.kill();
    scene.database.run("SELECT pg_drop_replication_slot('inforce_rota')");
    scene.database.run("UPDATE shifts SET ward = 11");
    feed.start().unwrap();
    scene.commit("SELECT").await;
    assert_eq!(scene.tuples().await, ["user:ana nurse ward:11"]);

    // The tombstone that an offboarding leaves goes with its row, even during a gap.
    scene.commit("INSERT INTO blocks VALUES ('cy', 4)").await;
    scene.cluster.inforce("revoke-all cy").run().await;
    feed.kill();
    scene.database.run("DELETE FROM blocks");
    let dry_run = || scene.cluster.inforce("sync rota.toml --dry-run").run();
    dry_run().await.ended(3, "remove user:cy blocked ward:4");
    feed.start().unwrap();
    scene.commit("SELECT").await;
    dry_run().await.ended(0, "0 differences");

    // As after a failover or a restore: another server, with no slot and an earlier end of its log.
    scene.database.run("SELECT pg_switch_wal()");
    let lost = scene.commit("UPDATE shifts SET ward = 12").await.lsn;
    scene.replace_database().await;
    scene.database.run("INSERT INTO shifts (nurse, ward) VALUES ('bo', 1)");
    scene.wait_after("SELECT").await.ended(3, "holds back");
    assert_eq!(scene.tuples().await, [""; 0]);
    scene.accept().await;
    assert!(scene.commit("SELECT").await.lsn < lost);
    assert_eq!(scene.tuples().await, ["user:bo nurse ward:1"]);
    scene
        .cluster
        .inforce(&format!("source wait rota {lost}@{}", scene.database.run(NAME_THE_SERVER)))
        .run()
        .await
        .ended(1, "has not reached");

    scene.database.run("ALTER TABLE shifts DROP ends");
    logged(&feed, r#"column "ends" does not exist"#).await;
    scene.cluster.inforce("source wait rota --timeout 1s").run().await.ended(75, "");
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn a_restored_cluster_is_brought_up_to_the_tables() {
    let scene = Scene::start(0).await;
    let cluster = &scene.cluster;
    let _feed = scene.feed("one").await;
    scene.commit("INSERT INTO shifts (nurse, ward) VALUES ('ana', 4)").await;
    cluster.inforce("backup monday").run().await.succeeded();
    scene.commit("UPDATE shifts SET nurse = 'bo'").await;
    cluster.nodes().iter().for_each(|node| node.kill());
    cluster.nodes().iter().for_each(|node| node.wipe().and_then(|()| node.start()).unwrap());
    restore(cluster, 0..3, &format!("monday {CONFIRMED}")).run().await.succeeded();
    cluster.inforce("release").run().await.succeeded();
    scene.wait_after("SELECT").await.ended(3, "lists it as missing");
    cluster.inforce("strike-off unknown-servers").run().await.succeeded();
    scene.commit("SELECT").await;
    assert_eq!(scene.tuples().await, ["user:bo nurse ward:4"]);
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn a_bad_row_is_named_and_holds_up_no_revocation() {
    let scene = Scene::start(0).await;
    let cluster = &scene.cluster;
    let teams = "[[table]]\nname = 'teams'\nuser = 'team:{team}'\nrelation = 'visitor'\nobject = 'ward:{ward}'";
    scene.database.run("CREATE TABLE teams (team text PRIMARY KEY, ward int)");
    scene.write_file(&format!("{SHIFTS}{BLOCKS}{teams}"));
    let feed = scene.feed("one").await;
    scene.commit("INSERT INTO shifts (nurse, ward) VALUES ('ana', 4)").await;
    let mixed =
        "INSERT INTO shifts VALUES (7, '*', 4), (8, 'bo', 4); INSERT INTO blocks VALUES ('a b', 4);
        INSERT INTO teams VALUES ('night', 4), ('day', 4); DELETE FROM shifts WHERE nurse = 'ana'";
    scene.wait_after(mixed).await.ended(3, "the row of blocks with who=a b, ward=4 gives no tuple");
    assert_eq!(scene.tuples().await, ["user:bo nurse ward:4"]);
    for words in [
        r#"table="shifts" key="id=7""#,
        r#"table="blocks" key="who=a b, ward=4""#,
        "team:day visitor ward:4",
    ] {
        logged(&feed, words).await;
    }
    eventually("the metric counts them", async || scene.metric("source_bad_rows").await == 4.0)
        .await;

    assert_eq!(scene.commit("DELETE FROM shifts WHERE id = 7; TRUNCATE blocks").await.bad_rows, 2);
    scene.wait_after("SELECT").await.ended(3, "2 bad rows");
    let mut model: Value =
        serde_json::from_slice(&fs::read(cluster.dir().join("model.json")).unwrap()).unwrap();
    model["type_definitions"][1]["metadata"]["relations"]["visitor"] =
        json!({"directly_related_user_types": [{"type": "team"}]});
    model["type_definitions"].as_array_mut().unwrap().push(json!({"type": "team"}));
    fs::write(cluster.dir().join("model.json"), model.to_string()).unwrap();
    cluster.inforce("model write ehr model.json").run().await;
    eventually("the model admits them", async || scene.commit("SELECT").await.bad_rows == 0).await;
    assert_eq!(scene.tuples().await.len(), 3);
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn a_source_owns_its_relations_and_needs_no_wider_right() {
    let scene = Scene::start(1).await;
    let cluster = &scene.cluster;
    write(cluster, "user:gus visitor ward:5").await;
    scene.database.run("INSERT INTO shifts (nurse, ward) VALUES ('ana', 4), ('bo', 4)");
    let half = cluster.appoint("half", "--change-under tuples:ehr:ward#nurse").await;
    cluster.run_as(&half, "sync rota.toml").await.ended(1, "not within");
    let scopes = "--change-under tuples:ehr:ward#nurse --change-under tuples:ehr:ward#blocked";
    let own = cluster.appoint("feed", scopes).await;
    fs::write(cluster.dir().join("own"), &own).unwrap();
    let feed = scene.plan_feed("one");
    feed.edit_argv(|it| it.push(format!("--token-file={}", cluster.dir().join("own").display())));
    feed.start().unwrap();
    logged(&feed, "following from").await;

    let query = inforce_api::SourceTuplesQuery {
        source: "rota".parse().unwrap(),
        tombstones: false,
        after: None,
    };
    let listed = cluster.client_with(&own).source_tuples(&query).await.unwrap().tuples;
    assert_eq!(Vec::from_iter(listed.iter().map(|it| it.tuple.relation.as_str())), ["nurse"; 2]);
    let denied = cluster.client_with(&half).source_tuples(&query).await.unwrap_err();
    assert_eq!(denied.kind(), Some(ProblemKind::NotFound));
    cluster.run_as(&half, "source drop rota").await.ended(1, "not within");
    let application = cluster.appoint("application", "").await;
    cluster.run_as(&application, "source wait rota any_server").await.ended(0, "in force up to");
    cluster.inforce("status").run().await.ended(0, "ward#blocked,ward#nurse");
    let by_hand = "grant user:cy nurse ward:4 --store ehr";
    cluster.inforce(by_hand).run().await.ended(2, "a source owns that relation");

    cluster.inforce("revoke-all ana").run().await.ended(3, "rota still has its tuples");
    cluster.inforce("suspend bo").run().await.succeeded();
    cluster.inforce("revoke-all bo").run().await.ended(0, "the lock-out outlasts that");
    feed.restart().unwrap();
    let claim = scene.source().await.claim;
    eventually("it has claimed again", async || scene.source().await.claim > claim).await;
    scene.commit("SELECT").await;
    let mut worker = Worker::in_store(&cluster.server(0).cache, "ehr");
    for (user, answer) in [("user:ana", Answer::Allow), ("user:bo", Answer::Deny)] {
        assert_eq!(
            worker.check_waiting(&Grant::new(user, "reader", "ward:4").unwrap()).await,
            answer
        );
    }

    cluster.inforce("source drop rota").run().await.ended(1, "is running");
    feed.stop().await;
    scene.write_file(SHIFTS);
    cluster.inforce("sync rota.toml").run().await.ended(1, "owns ward#blocked");
    eventually("it is dropped", async || {
        cluster.inforce("source drop rota").run().await.code == Some(0)
    })
    .await;
    cluster.inforce(by_hand).run().await.succeeded();
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn a_frozen_feed_is_taken_over_and_undoes_nothing() {
    let scene = Scene::start(0).await;
    let one = scene.feed("one").await;
    let two = scene.plan_feed("two");
    // The first feed has this grant in its socket when it wakes.
    one.freeze();
    scene.database.run("INSERT INTO shifts (nurse, ward) VALUES ('ana', 4)");
    eventually("its lag shows", async || scene.metric("source_lag_seconds").await > 1.5).await;
    two.start().unwrap();
    scene.commit("DELETE FROM shifts").await;
    one.thaw();
    logged(&one, "starting again").await;
    assert_eq!(scene.tuples().await, [""; 0]);
    let trail = scene.cluster.inforce("audit --subject ana --json").run().await.succeeded();
    assert!(!trail.contains(r#""applied""#), "{trail}");
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn a_feed_goes_on_if_another_makes_the_publication_first() {
    let scene = Scene::start(0).await;
    let feed = scene.plan_feed("one");
    let other = scene.database.connect().await.unwrap();
    other.batch_execute("BEGIN; CREATE PUBLICATION inforce_rota").await.unwrap();
    feed.start().unwrap();
    let once_it_waits = "DO $$ BEGIN WHILE NOT EXISTS (SELECT FROM pg_locks WHERE NOT granted)
        LOOP PERFORM pg_sleep(0.01); END LOOP; END $$; COMMIT";
    timeout(crate::harness::TIMEOUT, other.batch_execute(once_it_waits)).await.unwrap().unwrap();
    logged(&feed, "following from").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn a_commit_that_waits_for_the_feed_returns_once_it_is_back() {
    let scene = Scene::start(0).await;
    let feed = scene.feed("one").await;
    scene.wait_for_standbys("inforce_rota");
    let session = scene.database.connect().await.unwrap();
    for (statements, tuples) in [
        ("INSERT INTO shifts (nurse, ward) VALUES ('ana', 4)", ["user:ana nurse ward:4"]),
        (
            "TRUNCATE shifts; INSERT INTO shifts (nurse, ward) VALUES ('bo', 4)",
            ["user:bo nurse ward:4"],
        ),
    ] {
        feed.kill();
        let statements = format!("SET LOCAL synchronous_commit = remote_apply; {statements}");
        let mut commit = Box::pin(session.batch_execute(&statements));
        tokio::select! {
            ended = &mut commit => panic!("it has not waited: {ended:?}"),
            () = scene.until_a_commit_waits() => feed.start().unwrap(),
        }
        timeout(crate::harness::TIMEOUT, commit).await.unwrap().unwrap();
        assert_eq!(scene.tuples().await, tuples);
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn a_commit_is_not_confirmed_early_because_its_table_has_just_been_replaced() {
    for change in [
        "ALTER PUBLICATION inforce_rota DROP TABLE shifts",
        "CREATE TABLE new (LIKE shifts INCLUDING ALL); INSERT INTO new SELECT * FROM shifts; \
         ALTER TABLE shifts RENAME TO old; ALTER TABLE new RENAME TO shifts",
    ] {
        let scene = Scene::start(0).await;
        let feed = scene.feed("one").await;
        scene.commit("INSERT INTO shifts (nurse, ward) VALUES ('ana', 4)").await;
        scene.wait_for_standbys("inforce_rota");
        let session = scene.database.connect().await.unwrap();
        let change = format!("SET LOCAL synchronous_commit = local; {change}");
        session.batch_execute(&change).await.unwrap();
        let delete = "SET LOCAL synchronous_commit = remote_apply; DELETE FROM shifts";
        let mut commit = Box::pin(session.batch_execute(delete));
        // It returns if the feed has published the table first. Otherwise each waits for the other.
        tokio::select! {
            ended = &mut commit => ended.unwrap(),
            _ = logged(&feed, "cancel any commit that waits") => {
                scene.database.run(
                    "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'",
                );
                commit.await.unwrap();
                scene.commit("SELECT").await;
            }
        }
        assert_eq!(scene.tuples().await, [""; 0], "{change}");
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn a_deletion_that_still_waits_for_a_real_standby_outlasts_a_restart() {
    let scene = Scene::start(0).await;
    scene
        .database
        .run("INSERT INTO shifts (nurse, ward) VALUES ('ana', 4); CREATE TABLE other (n int)");
    let feed = scene.feed("one").await;
    let slot = || {
        scene
            .database
            .run("SELECT confirmed_flush_lsn FROM pg_replication_slots WHERE NOT temporary")
            .parse::<Lsn>()
            .unwrap()
    };
    scene.wait_for_standbys("FIRST 2 (inforce_rota, absent)");
    // The slot moves past what concerns no mapped table, and up to the commit that nobody sees.
    let unrelated = scene.commit("INSERT INTO other VALUES (1)").await.lsn;
    let session = scene.database.connect().await.unwrap();
    tokio::spawn(async move {
        session.batch_execute("SET synchronous_commit = on; DELETE FROM shifts").await
    });
    scene.until_a_commit_waits().await;
    scene.commit("SELECT").await;
    assert_eq!(scene.tuples().await, [""; 0]);
    eventually("the slot has moved", async || slot() >= unrelated).await;
    tokio::time::sleep(Duration::from_secs(6)).await;

    assert_eq!(scene.database.run("SELECT nurse FROM shifts"), "ana");
    feed.restart().unwrap();
    scene.commit("SELECT").await;
    assert_eq!(scene.tuples().await, [""; 0]);
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn a_transaction_applies_at_one_position_or_else_takes_before_it_gives() {
    let scene = Scene::start(0).await;
    scene.database.run(
        "INSERT INTO shifts (nurse, ward) VALUES ('ana', 1); INSERT INTO blocks VALUES ('bo', 1)",
    );
    let _feed = scene.feed("one").await;
    let client = scene.cluster.client.clone().with_timeout(10 * crate::harness::TIMEOUT);
    let position_of = async |user: &str| {
        let line = format!("audit --subject {user} --json");
        let entries = scene.cluster.inforce(&line).run().await.succeeded();
        let position = |line| serde_json::from_str::<Value>(line).unwrap()["position"].as_u64();
        entries.lines().filter_map(position).max().unwrap()
    };
    scene
        .commit(
            "INSERT INTO shifts (nurse, ward) SELECT 'm' || i, 2 FROM generate_series(1, 5000) i",
        )
        .await;
    assert_eq!(position_of("m1").await, position_of("m5000").await);

    scene.database.run(&format!(
        "DELETE FROM blocks; INSERT INTO shifts (nurse, ward) SELECT 'n' || i % 500, i / 500 FROM generate_series(1, {MAX_CHANGES}) i;
        INSERT INTO shifts (nurse, ward) VALUES ('di', 1); INSERT INTO blocks VALUES ('cy', 1); DELETE FROM shifts WHERE nurse = 'ana'"
    ));
    client
        .wait_for_commit(&CommitWait {
            source: "rota".parse().unwrap(),
            server: Some(Commits::OfAnyServer),
        })
        .await
        .unwrap();
    let taken = position_of("ana").await.max(position_of("cy").await);
    assert!(taken < position_of("bo").await.min(position_of("di").await));
    scene.cluster.inforce("sync rota.toml --dry-run").run().await.ended(0, "0 differences");
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn a_table_whose_stream_would_not_tell_all_is_refused() {
    let scene = Scene::start(0).await;
    let columns = "nurse text, ward int, ends timestamptz";
    for (definition, words) in [
        (format!("TABLE odd ({columns})"), "needs a primary key"),
        (format!("TABLE odd (id int PRIMARY KEY DEFERRABLE, {columns})"), "needs a primary key"),
        (format!("UNLOGGED TABLE odd (id int PRIMARY KEY, {columns})"), "unlogged"),
        (format!("TABLE odd (id int PRIMARY KEY, {columns}) PARTITION BY HASH (id)"), "partitions"),
        ("VIEW odd AS SELECT * FROM shifts".to_owned(), "no plain table"),
        (
            "TABLE odd (id int PRIMARY KEY, nurse text, ward int GENERATED ALWAYS AS (id) STORED, ends timestamptz)".to_owned(),
            "generated",
        ),
    ] {
        scene.database.run(&format!("DROP SCHEMA IF EXISTS s CASCADE; CREATE SCHEMA s CREATE {definition}"));
        scene.write_file(&SHIFTS.replace("shifts", "s.odd"));
        scene.cluster.inforce("sync rota.toml").run().await.ended(1, words);
    }
    assert_eq!(scene.database.run("SELECT count(*) FROM pg_publication"), "0");
    scene.write_file(&SHIFTS.replace("\"nurse\"", "\"reader\""));
    scene
        .cluster
        .inforce("sync rota.toml")
        .run()
        .await
        .ended(1, "that the store's model gives tuples");
    assert_eq!(scene.database.run("SELECT count(*) FROM pg_replication_slots"), "0");
}

#[tokio::test]
async fn a_request_under_an_older_claim_or_cursor_changes_nothing() {
    let cluster = hospital(0).await;
    let send = async |changes: Vec<Value>| {
        let changes =
            changes.iter().map(|it| serde_json::from_str::<Change>(&it.to_string()).unwrap());
        cluster
            .client
            .write(&WriteRequest::new(changes.collect()))
            .await
            .map_err(|it| it.to_string())
    };
    let claim = |source| json!({"op": "claim_source", "source": source, "store": "ehr", "relations": ["ward#nurse"]});
    let old = send(vec![claim("rota")]).await.unwrap().position;
    let marked = json!({"op": "advance_source", "source": "rota", "claim": old, "lsn": "0/9", "mark": "here"});
    send(vec![marked]).await.unwrap();
    let new = send(vec![claim("rota")]).await.unwrap().position;
    let advance =
        |claim, lsn| json!({"op": "advance_source", "source": "rota", "claim": claim, "lsn": lsn});
    let tuple = |relation, nth| json!({"op": "write_tuple", "store": "ehr", "user": format!("user:n{nth}"), "relation": relation, "object": "ward:4"});
    // The second is too large for one entry.
    for (count, lsn) in [(1, "0/20"), (6_000, "0/30")] {
        let with =
            |first| [first].into_iter().chain((0..count).map(|it| tuple("nurse", it))).collect();
        for (first, words) in [
            (advance(old, "0/99"), "claimed by another feed"),
            (tuple("visitor", 0), "a source owns that relation"),
            (claim("rota"), "must be the first change"),
        ] {
            assert!(send(with(first)).await.unwrap_err().contains(words), "{words}");
        }
        send(with(advance(new, lsn))).await.unwrap();
        assert!(send(with(advance(new, "0/1F"))).await.unwrap_err().contains("advanced further"));
    }
    assert!(
        send(vec![advance(new, "0/40"), tuple("visitor", 0)])
            .await
            .unwrap_err()
            .contains("only the tuples that it owns")
    );
    for (field, value) in [("mapping", json!("older")), ("relations", json!(["ward#visitor"]))] {
        let mut other = claim("rota");
        other[field] = value;
        assert!(send(vec![other]).await.unwrap_err().contains("drop it first"), "{field}");
    }
    assert!(send(vec![claim("other")]).await.unwrap_err().contains("a source owns"));

    cluster.inforce("backup monday").run().await.succeeded();
    cluster.nodes().iter().for_each(|node| node.kill());
    cluster.nodes().iter().for_each(|node| node.wipe().and_then(|()| node.start()).unwrap());
    restore(&cluster, 0..3, &format!("monday {CONFIRMED}")).run().await.succeeded();
    let source = cluster.client.sources().await.unwrap().sources.remove(0);
    assert_eq!((source.claim, source.lsn), (new, Some(Lsn(0x30))));
    assert_eq!(source.mark.as_deref(), Some("here"), "it outlasts a claim, and is in a snapshot");
    send(vec![tuple("nurse", 0)]).await.expect("root repeats what a held restore has lost");
    cluster.inforce("release").run().await.succeeded();
    send(vec![tuple("nurse", 0)]).await.unwrap_err();
    send(vec![json!({"op": "delete_store", "store": "ehr"})]).await.unwrap();
    assert_eq!(cluster.client.sources().await.unwrap().sources, []);
}
