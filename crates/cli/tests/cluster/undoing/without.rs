//! `restore --without`: a request is undone, and the later ones are judged again.

use inforce_api::{AuditQuery, Change, Timestamp};
use inforce_local::Process;
use inforce_protocol::Position;
use reqwest::Method;
use serde_json::{Value, json};

use crate::harness::{Cluster, reader};

/// Ana and Bo are the provider's users, and Bo is in its group. He may read the ward, and owns a document.
struct Scene {
    cluster: Cluster,
    archiver: Process,
    ana: String,
    bo: String,
    group: String,
}

impl Scene {
    async fn new() -> Self {
        let cluster = Cluster::start(0).await;
        let ana = cluster.provide_at("Users", json!({"userName": "ana"})).await;
        let bo = cluster.provide_at("Users", json!({"userName": "bo"})).await;
        let staff = json!({"displayName": "staff", "members": [member(&bo)]});
        let group = cluster.provide_at("Groups", staff).await;
        cluster.write(["bo", "group/staff"].map(|it| reader(it).grant())).await;
        let users = json!({"directly_related_user_types": [{"type": "user"}]});
        let owned = |kind| json!({"type": kind, "relations": {"owner": {"this": {}}}, "metadata": {"relations": {"owner": users}}});
        let types = json!([{"type": "user"}, owned("doc"), owned("group")]);
        let model = json!({"op": "write_model", "store": "docs", "definition": {"schema_version": "1.1", "type_definitions": types}});
        cluster.run_all(&["store create docs"]).await;
        cluster.inforce("apply -").feed(&model.to_string()).await.succeeded();
        cluster.inforce("apply -").feed(&owner("bo", "doc:kept").to_string()).await.succeeded();
        Self { archiver: cluster.archiver().await, cluster, ana, bo, group }
    }

    async fn write(&self, changes: &[Value]) -> Position {
        let changes: Vec<Change> = serde_json::from_str(&json!(changes).to_string()).unwrap();
        self.cluster.write(changes).await;
        self.cluster.last_request().await
    }

    async fn rename_everybody(&self) {
        let Self { cluster, ana, bo, group, .. } = self;
        cluster.provide_at(ana, json!({"userName": "ana.berg"})).await;
        cluster.provide_at(bo, json!({"userName": "bo.berg", "active": false})).await;
        let crew = json!({"displayName": "crew", "members": [member(ana), member(bo)]});
        cluster.provide_at(group, crew).await;
    }

    async fn restore(&self, flags: &str) -> String {
        self.cluster.wait_for_archive().await;
        self.archiver.kill();
        let printed = self.cluster.restore_from(0, flags).await.succeeded();
        self.cluster.wait_for_node(0).await.unwrap();
        printed
    }
}

impl Cluster {
    async fn last_request(&self) -> Position {
        self.client.audit(&AuditQuery::default()).await.unwrap().entries[0].position
    }
}

fn member(path: &str) -> Value {
    json!({"value": path.strip_prefix("Users/")})
}

fn owner(user: &str, object: &str) -> Value {
    json!({"op": "write_tuple", "store": "docs", "user": format!("user:{user}"), "relation": "owner", "object": object})
}

#[tokio::test]
async fn a_later_rename_moves_what_its_old_name_holds_without_the_mistakes() {
    let runbook = include_str!("../../../../../docs/runbook.md");
    let (_, steps) = runbook.split_once("### To undo a mistake").unwrap();
    let flags = steps.split('`').find(|it| it.contains("--replay --without")).unwrap();

    let scene = Scene::new().await;
    let cluster = &scene.cluster;
    let eve = cluster.appoint("eve", "--read --outside-directory").await;
    let mut deletion = owner("bo", "doc:kept");
    deletion["op"] = "delete_tuple".into();
    let first =
        scene.write(&[reader("ana").grant(), reader("bo").revoke()].map(|it| json!(it))).await;
    scene.write(&[json!(reader("cy").grant())]).await;
    let suspension = json!({"op": "suspend", "subject": "ana"});
    let second = scene
        .write(&[owner("ana", "doc:wrong"), owner("ana", "group:wrong"), deletion, suspension])
        .await;
    scene.rename_everybody().await;
    cluster.run_all(&["admin dismiss eve"]).await;

    let printed = scene.restore(&flags.replace("81207", &format!("{second},{first}"))).await;
    assert!(printed.contains(&format!("undone:\n{first} ")), "{printed}");
    cluster.run_all(&["release"]).await;
    let rows = ["bo.berg,read,ward/4", "cy,read,ward/4", "group/crew,read,ward/4"];
    assert_eq!(cluster.export().await, rows);
    let tuples = cluster.inforce("export --store docs").run().await.stdout;
    assert!(tuples.contains("user:bo.berg") && !tuples.contains(":wrong"), "{tuples}");
    cluster.inforce("explain ana.berg read ward/4").run().await.ended(0, "allow");
    assert_eq!(cluster.status_for(&eve, Method::GET, "/v1/export").await, 401);
    cluster.inforce("audit --limit 100").run().await.ended(0, "undone by restore --without");
    cluster.run_all(&["audit verify"]).await;
}

#[tokio::test]
async fn a_left_out_file_has_the_later_requests_as_they_are_without_the_mistake() {
    let scene = Scene::new().await;
    let cluster = &scene.cluster;
    let chosen = Timestamp::now();
    tokio::time::sleep(std::time::Duration::from_millis(20)).await;
    let mistake = scene.write(&[json!(reader("ana").grant())]).await;
    scene.rename_everybody().await;
    let flags = format!("--replay --without {mistake} --until {chosen} --left-out later.jsonl");
    let printed = scene.restore(&flags).await;
    assert!(!printed.contains("IN DOUBT") && !printed.contains("cannot repeat"), "{printed}");
    let apply = cluster.inforce("apply later.jsonl --allow-unknown --lift-lockout");
    apply.run().await.ended(3, "reached nobody");
    cluster.run_all(&["release"]).await;
    assert_eq!(cluster.export().await, ["bo.berg,read,ward/4", "group/crew,read,ward/4"]);
}

#[tokio::test]
async fn a_release_waits_for_the_later_requests_that_an_undo_has_dropped_or_misdirected() {
    let scene = Scene::new().await;
    let cluster = &scene.cluster;
    let wrong = scene.write(&[owner("ana", "doc:wrong")]).await;
    let mut deletion = owner("ana", "doc:wrong");
    deletion["op"] = "delete_tuple".into();
    deletion["strict"] = true.into();
    let dropped = scene.write(&[deletion, json!(reader("group/staff").revoke())]).await;
    cluster.provide_at(&scene.bo, json!({"userName": "bo.berg"})).await;
    let rename = cluster.last_request().await;
    let misdirected = scene.write(&[json!(reader("bo.berg").revoke())]).await;
    cluster.wait_for_archive().await;
    // It would back the restored cluster up, which the audit trail records too.
    scene.archiver.kill();
    let beyond = Position(misdirected.0 + 1_000_000);
    for (position, why) in [(Position(1), "use an earlier one"), (beyond, "the replay stops at")] {
        cluster.restore_from(0, &format!("--replay --without {position}")).await.ended(2, why);
    }

    let flags = format!("--replay --without {wrong} --without {rename}");
    let printed = cluster.restore_from(0, &flags).await.succeeded();
    cluster.wait_for_node(0).await.unwrap();
    let refused = cluster.inforce("release").run().await;
    for doubt in
        [format!("at {dropped} no longer applies"), format!("at {misdirected} and any later")]
    {
        assert!(printed.contains(&doubt), "{printed}");
        refused.ended(1, &doubt);
    }
    cluster.run_all(&["release --accept-doubts"]).await;
    cluster.inforce("audit --limit 1").run().await.ended(0, "doubts are accepted");
}

#[tokio::test]
async fn a_release_waits_for_the_requests_that_were_refused_only_for_the_mistakes() {
    let scene = Scene::new().await;
    let cluster = &scene.cluster;
    cluster.appoint("eve", "--read --outside-directory").await;
    cluster.write([reader("cy").grant()]).await;
    let delete_ana = async || {
        let request = cluster.http(0, Method::DELETE, &format!("/scim/v2/{}", scene.ana));
        request.send().await.unwrap().status().as_u16()
    };
    let mut mistakes = vec![scene.write(&[json!(reader("cy").revoke())]).await];
    cluster.run_all(&["admin dismiss eve"]).await;
    mistakes.push(cluster.last_request().await);
    assert_eq!(delete_ana().await, 204);
    mistakes.push(cluster.last_request().await);

    // All three then really leave, and seem to be out already.
    let mut refused = Vec::new();
    for command in ["suspend cy", "admin dismiss eve"] {
        cluster.inforce(command).run().await.ended(1, "nothing was changed");
        refused.push(cluster.last_request().await);
    }
    assert_eq!(delete_ana().await, 404);
    refused.push(cluster.last_request().await);
    for typo in ["suspend cyy", "admin dismiss evee"] {
        cluster.inforce(typo).run().await.ended(1, "nothing was changed");
    }

    let mistakes = Vec::from_iter(mistakes.iter().map(Position::to_string)).join(",");
    let printed = scene.restore(&format!("--replay --without {mistakes}")).await;
    let release = cluster.inforce("release").run().await;
    for position in refused {
        release.ended(1, &format!("at {position} was refused"));
    }
    assert_eq!(printed.matches("was refused").count(), 3, "{printed}");
}

#[tokio::test]
async fn a_release_waits_for_a_lockout_under_another_spelling_of_an_undone_name() {
    let scene = Scene::new().await;
    let cluster = &scene.cluster;
    cluster.provide_at(&scene.bo, json!({"userName": "Bo.Berg"})).await;
    let rename = cluster.last_request().await;
    let lockout = scene.write(&[json!({"op": "suspend", "subject": "bo.berg"})]).await;
    cluster.inforce("explain Bo.Berg read ward/4").run().await.ended(0, "denied");
    scene.restore(&format!("--replay --without {rename}")).await;
    cluster.inforce("release").run().await.ended(1, &format!("at {lockout} and any later"));
}

#[tokio::test]
async fn allow_edits_repeats_a_providers_request_after_an_edit() {
    let scene = Scene::new().await;
    let cluster = &scene.cluster;
    let chosen = Timestamp::now();
    tokio::time::sleep(std::time::Duration::from_millis(20)).await;
    scene.write(&["ana", "cy"].map(|it| json!(reader(it).grant()))).await;
    scene.rename_everybody().await;
    let before = cluster.export().await;
    scene.restore(&format!("--replay --until {chosen} --left-out later.jsonl")).await;
    let restored = cluster.export().await;

    let file = std::fs::read_to_string(cluster.dir().join("later.jsonl")).unwrap();
    let split = file.replacen('\n', "\n{\"request\":\"end\"}\n", 1);
    let apply = "apply - --allow-unknown --lift-lockout";
    cluster.inforce(apply).feed(&split).await.ended(2, "nothing was sent");
    assert_eq!(cluster.export().await, restored);
    let applied = cluster.inforce(&format!("{apply} --allow-edits")).feed(&split).await;
    applied.ended(3, "reached nobody");
    cluster.run_all(&["release"]).await;
    assert_eq!(cluster.export().await, before);
    // The directory has followed the renames.
    cluster.provide_at(&scene.ana, json!({"userName": "ana.berg", "active": false})).await;
    cluster.inforce("explain ana.berg read ward/4").run().await.ended(0, "denied");
}

#[tokio::test]
async fn a_providers_request_in_a_left_out_file_is_repeated_only_after_all_before_it() {
    let scene = Scene::new().await;
    let cluster = &scene.cluster;
    let chosen = Timestamp::now();
    tokio::time::sleep(std::time::Duration::from_millis(20)).await;
    scene.write(&[owner("ana", "group:wrong"), json!(reader("cy").grant())]).await;
    scene.rename_everybody().await;
    let before = cluster.export().await;
    scene.restore(&format!("--replay --until {chosen} --left-out later.jsonl")).await;
    let restored = cluster.export().await;

    let file = std::fs::read_to_string(cluster.dir().join("later.jsonl")).unwrap();
    let requests = Vec::from_iter(file.split_inclusive("\"left_out\":true}\n"));
    let mistake = requests.iter().position(|it| it.contains("group:wrong")).unwrap();
    let [up_to_it, after_it] = [&requests[..=mistake], &requests[mistake + 1..]].map(<[_]>::concat);
    let without_its_line = file.replacen(requests[mistake].lines().next().unwrap(), "", 1);
    let apply = || cluster.inforce("apply - --allow-unknown --lift-lockout");
    let mending = json!(reader("cy").revoke());
    let with_a_request_more = format!("{up_to_it}{mending}\n{{\"request\":\"end\"}}\n{after_it}");
    for edited in [&after_it, &without_its_line, &with_a_request_more] {
        apply().feed(edited).await.ended(2, "restore again with --without");
    }
    assert_eq!(cluster.export().await, restored);
    cluster.inforce("release").run().await.ended(1, "a lock-out of bo.berg");

    for part in [up_to_it, after_it] {
        let applied = apply().feed(&part).await;
        assert!(matches!(applied.code, Some(0 | 3)), "{}", applied.stderr);
    }
    cluster.run_all(&["release"]).await;
    assert_eq!(cluster.export().await, before);
}
