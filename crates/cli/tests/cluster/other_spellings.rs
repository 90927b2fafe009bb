//! What the trail and a copy show of whatever denies the other spellings of a provider's user.

use inforce_api::{AuditQuery, Change};
use serde_json::json;

use crate::harness::{Cluster, inforce, reader};

/// Only `Ana` is the provider's.
async fn with_ana_and_bo() -> Cluster {
    let cluster = Cluster::start(0).await;
    cluster.provider().create("Users", json!({"userName": "Ana"})).await;
    cluster.write(["Ana", "Bo"].map(|it| reader(it).grant())).await;
    cluster
}

fn suspend(subject: &str) -> Change {
    Change::Suspend { subject: subject.parse().unwrap() }
}

async fn found(cluster: &Cluster, subject: &str) -> Vec<Change> {
    let query = AuditQuery { subject: subject.parse().ok(), ..AuditQuery::default() };
    let entries = cluster.client.audit(&query).await.unwrap().entries;
    entries.into_iter().flat_map(|it| it.changes).collect()
}

#[tokio::test]
async fn a_search_for_a_person_finds_the_lockouts_of_her_other_spellings() {
    let cluster = with_ana_and_bo().await;
    cluster.write(["ana", "ANA", "bo"].map(suspend)).await;
    cluster.write([Change::Resume { subject: "ana".parse().unwrap() }]).await;
    for asked in ["Ana", "user:Ana", "aNa"] {
        let found = found(&cluster, asked).await;
        assert!(["ana", "ANA"].iter().all(|it| found.contains(&suspend(it))), "{asked}: {found:?}");
    }
    assert_eq!(found(&cluster, "Bo").await, [reader("Bo").grant()]);
}

#[tokio::test]
async fn a_search_finds_a_spelling_that_no_fact_mentions_any_more() {
    let cluster = with_ana_and_bo().await;
    cluster.write([suspend("ANA")]).await;
    cluster.write([Change::Resume { subject: "ANA".parse().unwrap() }]).await;
    let found = found(&cluster, "Ana").await;
    assert!(found.contains(&suspend("ANA")), "the search lacks what locked her out");
}

#[tokio::test]
async fn an_export_and_its_watch_say_whose_lockouts_reach_every_spelling() {
    let cluster = with_ana_and_bo().await;
    let exports = async |change: Change| {
        let export = cluster.inforce("export").run().await.succeeded();
        export.lines().any(|it| serde_json::from_str::<Change>(it).is_ok_and(|it| it == change))
    };
    assert!(exports(Change::AddPeople { users: vec!["Ana".parse().unwrap()] }).await);
    let position = cluster.write(["ana", "bo"].map(suspend)).await.position;
    assert!(exports(suspend("ana")).await);
    assert!(!exports(suspend("Ana")).await, "no entry would resume that");

    cluster.provider().create("Users", json!({"userName": "Bo"})).await;
    let mut watch = cluster.client.watch(Some(position)).await.unwrap();
    let entry = json!(watch.next().await.unwrap());
    let person = json!([{"added": true, "fact": "person", "names": ["Bo"]}]);
    assert_eq!(entry["effects"], person, "a mirror would still allow Bo");
}

#[tokio::test]
async fn a_copy_holds_a_persons_blocks_that_have_different_conditions() {
    let cluster = with_ana_and_bo().await;
    let blocked = json!({"directly_related_user_types": [{"type": "user", "condition": "at"}]});
    let chart = json!({"type": "chart", "metadata": {"relations": {"blocked": blocked,
        "reader": {"directly_related_user_types": [{"type": "user"}]}}},
        "relations": {"blocked": {"this": {}}, "reader": {"difference":
            {"base": {"this": {}}, "subtract": {"computedUserset": {"relation": "blocked"}}}}}});
    let int = json!({"type_name": "TYPE_NAME_INT"});
    let at = json!({"name": "at", "expression": "here == ward", "parameters": {"here": int, "ward": int}});
    let model = json!({"schema_version": "1.1", "type_definitions": [{"type": "user"}, chart], "conditions": {"at": at}});
    let block = |user: &str, ward: u32| {
        json!({"op": "write_tuple", "store": "s", "user": user, "relation": "blocked",
            "object": "chart:1", "condition": {"name": "at", "context": {"ward": ward}}})
    };
    for change in [
        json!({"op": "create_store", "name": "s"}),
        json!({"op": "write_model", "store": "s", "definition": model}),
        block("user:Ana", 1),
        block("user:ANA", 2),
        json!({"op": "write_tuple", "store": "s", "user": "user:aNa", "relation": "reader", "object": "chart:1"}),
    ] {
        cluster.write([serde_json::from_value::<Change>(change).unwrap()]).await;
    }
    let export = cluster.inforce("export --store s").run().await.succeeded();
    drop(cluster);
    let copy = Cluster::start(1).await;
    copy.inforce("import -").feed(&export).await.succeeded();
    for (here, code, word) in [(1, 1, "deny"), (2, 1, "deny"), (3, 0, "allow")] {
        let mut check = inforce("check user:aNa reader chart:1 --store s --wait 30s --cache");
        check = check
            .arg(&copy.server(0).cache)
            .arg("--context")
            .arg(json!({"here": here}).to_string());
        check.run().await.ended(code, word);
    }
}
