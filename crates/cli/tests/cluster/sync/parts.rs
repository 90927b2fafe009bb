//! No part of a transaction lets in somebody whom neither its start nor its end lets in, and no bad row
//! costs a sound removal or block.

use std::fs;

use inforce_api::MAX_CHANGES;
use inforce_local::Process;
use serde_json::{Value, json};

use super::SHIFTS;
use super::scene::{BLOCKS, Scene};
use crate::harness::{eventually, logged};

impl Scene {
    /// A feed that has the right to just these relations.
    async fn scoped_feed(&self, relations: &[&str]) -> Process {
        let scopes = relations.iter().map(|it| format!("--change-under tuples:ehr:{it}"));
        let token = self.cluster.appoint("feed", &Vec::from_iter(scopes).join(" ")).await;
        let path = self.cluster.dir().join("own");
        fs::write(&path, token).unwrap();
        let feed = self.plan_feed("scoped");
        feed.edit_argv(|it| it.push(format!("--token-file={}", path.display())));
        feed.start().unwrap();
        logged(&feed, "following from").await;
        feed
    }

    /// The positions of the applied requests about `subject` whose entries have these `words`, in order.
    async fn positions(&self, subject: &str, words: &str) -> Vec<u64> {
        let line = format!("audit --subject {subject} --json");
        let entries = self.cluster.inforce(&line).run().await.succeeded();
        let entries = entries.lines().filter(|it| it.contains(words));
        let entries = entries.map(|it| serde_json::from_str::<Value>(it).unwrap());
        let applied = entries.filter(|it| it["outcome"] == "applied");
        let mut positions = Vec::from_iter(applied.map(|it| it["position"].as_u64().unwrap()));
        positions.sort_unstable();
        positions
    }

    /// Waits for as long as the feed, which is busy, takes to have a new cursor.
    async fn commit_much(&self, statements: &str) {
        let before = self.source().await.lsn;
        self.database.run(statements);
        let has_moved = async {
            while self.source().await.lsn == before {
                tokio::time::sleep(std::time::Duration::from_millis(100)).await;
            }
        };
        tokio::time::timeout(10 * crate::harness::TIMEOUT, has_moved).await.unwrap();
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn a_large_transaction_ends_a_shift_before_it_ends_a_block() {
    let scene = Scene::start(0).await;
    scene.database.run(
        "ALTER TABLE blocks ADD ends timestamptz;
        INSERT INTO shifts (nurse, ward) VALUES ('ana', 4); INSERT INTO blocks VALUES ('bo', 4)",
    );
    scene.write_file(&format!("{SHIFTS}{BLOCKS}expires_at = 'ends'"));
    let feed = scene.feed("one").await;
    // Shifts that have ended are changes too, which cost the nodes little.
    scene
        .commit_much(&format!(
            "UPDATE shifts SET ends = '2001-01-01Z'; UPDATE blocks SET ends = '2001-01-01Z';
            INSERT INTO shifts (nurse, ward, ends) SELECT 'n', i, '2001-01-01Z' FROM generate_series(1, {MAX_CHANGES}) i"
        ))
        .await;
    logged(&feed, "do not fit in one request").await;
    let ended = async |who| scene.positions(who, "").await.pop().unwrap();
    assert!(ended("ana").await < ended("bo").await);
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn a_scope_does_not_halve_a_transaction_that_moves_much() {
    let scene = Scene::start(0).await;
    scene
        .remodel(|model| {
            let from = |link| json!({"tupleToUserset": {"tupleset": {"relation": link}, "computedUserset": {"relation": "reader"}}});
            let of = |kind| json!({"directly_related_user_types": [{"type": kind}]});
            for (kind, above) in [("room", "ward"), ("chart", "room")] {
                let definition = json!({"type": kind, "relations": {"within": {"this": {}}, "reader": from("within")},
                                        "metadata": {"relations": {"within": of(above)}}});
                model["type_definitions"].as_array_mut().unwrap().push(definition);
            }
        })
        .await;
    scene
        .database
        .run("CREATE TABLE rooms (id int PRIMARY KEY, ward int); INSERT INTO rooms VALUES (1, 4)");
    scene.write_file("[[table]]\nname = 'rooms'\nuser = 'ward:{ward}'\nrelation = 'within'\nobject = 'room:{id}'");
    let _feed = scene.scoped_feed(&["room#within"]).await;
    let link = |nth| json!({"op": "write_tuple", "store": "ehr", "user": "room:1", "relation": "within", "object": format!("chart:{nth}")});
    let links = (0..120_000).map(|it| serde_json::from_str(&link(it).to_string()).unwrap());
    let client = scene.cluster.client.clone().with_timeout(10 * crate::harness::TIMEOUT);
    client.write(&inforce_api::WriteRequest::new(links.collect())).await.unwrap();

    scene.commit_much("UPDATE rooms SET ward = 5").await;
    let left = scene.positions("ward/4", "delete_tuple").await;
    assert_eq!((left.len(), &left), (1, &scene.positions("ward/5", "write_tuple").await));
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn any_number_of_refused_rows_costs_no_sound_one() {
    let scene = Scene::start(0).await;
    scene.with_teams().await;
    scene.cluster.provider().create("Groups", json!({"displayName": "nurses"})).await;
    scene.database.run("CREATE TABLE members (id serial PRIMARY KEY, who text, team text)");
    let members = "[[table]]\nname = 'members'\nuser = 'user:{who}'\nrelation = 'member'\nobject = 'group:{team}'";
    scene.write_file(&format!("{SHIFTS}{BLOCKS}{members}"));
    let _feed = scene.feed("one").await;
    let mixed = "INSERT INTO members (who, team) SELECT i, 'Nurses' FROM generate_series(1, 60) i;
        INSERT INTO blocks VALUES ('ana', 4); INSERT INTO shifts (nurse, ward) VALUES ('bo', 4)";
    assert_eq!(scene.commit(mixed).await.bad_rows, 60);
    assert_eq!(scene.tuples().await, ["user:ana blocked ward:4", "user:bo nurse ward:4"]);
}

/// A scoped feed, to which groups are hidden unless their names begin with `ward-`.
async fn with_hidden_groups(scene: &Scene, edit: impl FnOnce(&mut Value)) -> Process {
    scene.write_file(&format!("{SHIFTS}{}", scene.with_teams().await));
    scene.remodel(edit).await;
    scene.cluster.inforce("store bind ehr member --groups group/ward-").run().await.succeeded();
    scene.scoped_feed(&["ward#nurse", "ward#team"]).await
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn a_row_beyond_the_feeds_scope_is_a_bad_row() {
    let scene = Scene::start(0).await;
    let _feed = with_hidden_groups(&scene, |_| ()).await;
    scene.commit("INSERT INTO shifts (nurse, ward) VALUES ('ana', 4)").await;
    let mixed =
        "INSERT INTO teams (team, ward) VALUES ('night', 4), ('ward-day', 4); DELETE FROM shifts";
    assert_eq!(scene.commit(mixed).await.bad_rows, 1);
    assert_eq!(scene.tuples().await, ["group:ward-day#member team ward:4"]);
    assert_eq!(scene.commit("DELETE FROM teams").await.bad_rows, 0);
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn tuples_that_grant_and_deny_are_tombstones_while_they_change_in_parts() {
    let scene = Scene::start(0).await;
    let _feed = with_hidden_groups(&scene, |model| {
        let named = |relation| json!({"computedUserset": {"relation": relation}});
        model["type_definitions"][1]["relations"]["staff"] = named("team");
        model["type_definitions"][1]["relations"]["inspector"] =
            json!({"difference": {"base": named("visitor"), "subtract": named("team")}});
    })
    .await;
    scene.commit("INSERT INTO teams (team, ward) VALUES ('ward-day', 4)").await;
    scene.database.run(
        "UPDATE teams SET team = 'ward-late'; INSERT INTO teams (team, ward) SELECT i, 4 FROM generate_series(1, 20) i",
    );
    eventually("the rest has applied", async || scene.source().await.bad_rows == 20).await;
    assert_eq!(scene.tuples().await, ["group:ward-late#member team ward:4"]);
    let mut undecided = Vec::new();
    let mut decided = Vec::new();
    for team in ["group/ward-day", "group/ward-late"] {
        undecided.push(scene.positions(team, r#""tombstone":true"#).await.first().copied());
        decided.push(scene.positions(team, "").await.pop());
    }
    assert!(!undecided.contains(&None) && undecided.iter().max() < decided.iter().min());
}
