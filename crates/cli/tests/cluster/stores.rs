//! All that works for grants works for a store: SCIM, reasons, scoped rights, the past, and export.

use std::fs;
use std::time::Duration;

use inforce_api::Timestamp;
use reqwest::Method;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::harness::{Cluster, eventually, http, inforce, reply};
use crate::scim::patch;

/// A patient's readers are those who treat them, unless `blocks` and they are blocked.
pub(crate) fn model(blocks: bool) -> Value {
    let computed = |relation| json!({"computedUserset": {"relation": relation}});
    let kinds = json!([{"type": "user"}, {"type": "user", "wildcard": {}}, {"type": "group", "relation": "member"}]);
    let this = json!({"this": {}});
    let admits = json!({"directly_related_user_types": kinds});
    let but = json!({"difference": {"base": computed("treats"), "subtract": computed("blocked")}});
    json!({"schema_version": "1.1", "type_definitions": [
        {"type": "user"},
        {"type": "group", "relations": {"member": this}, "metadata": {"relations": {"member": admits}}},
        {"type": "patient",
         "relations": {"treats": this, "blocked": this, "reader": if blocks { but } else { computed("treats") }},
         "metadata": {"relations": {"treats": admits, "blocked": admits}}},
    ]})
}

impl Cluster {
    /// Creates the store `h`, with these tuples.
    pub(crate) async fn hospital(&self, tuples: &[&str]) {
        self.inforce("store create h").run().await.succeeded();
        self.write_model(true).await;
        let mut users = std::collections::HashSet::new();
        for tuple in tuples {
            let ran = self.inforce(&format!("grant {tuple} --store h")).run().await;
            match users.insert(tuple.split(' ').next()) && tuple.contains(" blocked ") {
                true => ran.ended(3, "reached nobody"),
                false => _ = ran.succeeded(),
            }
        }
    }

    async fn write_model(&self, blocks: bool) -> String {
        fs::write(self.dir().join("model.json"), model(blocks).to_string()).unwrap();
        let flags = if blocks { "--json" } else { "--json --lift-lockout" };
        let reply = self.inforce(&format!("model write h model.json {flags}")).run().await.json();
        reply["created"].as_str().unwrap().to_owned()
    }

    /// What a worker answers.
    pub(crate) async fn reads(&self, user: &str, patient: u32) -> bool {
        let check =
            format!("check user:{user} reader patient:{patient} --store h --wait 30s --cache");
        let ran = inforce(&check).arg(&self.server(0).cache).run().await;
        assert!(matches!(ran.code, Some(0 | 1)), "{ran:?}");
        ran.code == Some(0)
    }

    /// The lines of the store's export.
    pub(crate) async fn export_store(&self) -> Vec<String> {
        let text = self.inforce("export --store h").run().await.succeeded();
        let mut lines = Vec::from_iter(text.lines().map(String::from));
        lines.sort();
        lines
    }
}

fn rename(attribute: &str, name: &str) -> Value {
    json!({"op": "replace", "path": attribute, "value": name})
}

#[tokio::test]
async fn no_rename_and_no_offboarding_by_the_provider_lifts_a_block() {
    let cluster = Cluster::start(1).await;
    let tuples = [
        "user:* treats patient:1",
        "user:ana blocked patient:1",
        "user:ana treats patient:2 --expires 1d",
    ];
    cluster.hospital(&tuples).await;
    let provider = cluster.provider();
    let (ana, _) = provider.create("Users", json!({"userName": "ana"})).await;
    provider.patch(&ana, rename("userName", "anna")).await;
    assert!(!cluster.reads("anna", 1).await && cluster.reads("anna", 2).await);
    let export = cluster.export_store().await.join("\n");
    assert!(!export.contains("user:ana") && export.contains("expires_at"), "{export}");
    for name in ["*", "anna b", "anna#member"] {
        let (status, reply) =
            provider.send(Method::PATCH, &ana, patch(rename("userName", name))).await;
        assert!(status == 409 && reply.to_string().contains("cannot move"), "{name}: {reply}");
        assert!(!reply.to_string().contains("user:"), "a provider may read no tuple: {reply}");
    }

    // Nor does a user who is called `*` own the wildcards.
    let (star, _) = provider.create("Users", json!({"userName": "*"})).await;
    assert_eq!(provider.send(Method::DELETE, &star, Value::Null).await.0, 204);
    assert!(cluster.reads("stranger", 1).await);

    for active in [false, true] {
        provider.patch(&ana, json!({"op": "replace", "path": "active", "value": active})).await;
        assert_eq!(
            (cluster.reads("anna", 1).await, cluster.reads("anna", 2).await),
            (false, active)
        );
    }
    assert_eq!(provider.send(Method::DELETE, &ana, Value::Null).await.0, 204);
    provider.create("Users", json!({"userName": "anna", "active": true})).await;
    assert!(!cluster.reads("anna", 1).await && !cluster.reads("anna", 2).await);
    let trail = cluster.inforce("audit --subject anna").run().await;
    trail.ended(0, "removed tuple user:anna treats patient:2 --store ");
    trail.ended(0, "added tombstone user:anna blocked patient:1 --store ");
    // It is the block that denies, and no deactivation.
    cluster
        .inforce("revoke user:anna blocked patient:1 --store h --lift-lockout")
        .run()
        .await
        .succeeded();
    assert!(cluster.reads("anna", 1).await && !cluster.reads("anna", 2).await);
}

#[tokio::test]
async fn a_bound_store_follows_the_providers_groups_and_keeps_their_blocks() {
    let cluster = Cluster::start(1).await;
    cluster.hospital(&["user:* treats patient:1"]).await;
    let provider = cluster.provider();
    let (ana, ana_id) = provider.create("Users", json!({"userName": "ana"})).await;
    let (bo, bo_id) = provider.create("Users", json!({"userName": "bo"})).await;
    let (firm, _) = provider
        .create("Groups", json!({"displayName": "firm", "members": [{"value": ana_id}]}))
        .await;
    cluster.inforce("store bind h member").run().await.succeeded();
    let is_copied =
        async || cluster.inforce("store list").run().await.succeeded().contains("follows");
    eventually("the memberships are copied", is_copied).await;
    for tuple in ["blocked patient:1", "treats patient:2"] {
        cluster
            .inforce(&format!("grant group:firm#member {tuple} --store h"))
            .run()
            .await
            .succeeded();
    }
    let reads = async |user| [cluster.reads(user, 1).await, cluster.reads(user, 2).await];
    assert_eq!([reads("ana").await, reads("bo").await], [[false, true], [true, false]]);
    for (op, expected) in
        [("add", [false, true]), ("remove", [false, false]), ("add", [false, true])]
    {
        provider
            .patch(&firm, json!({"op": op, "path": "members", "value": [{"value": bo_id}]}))
            .await;
        assert_eq!(reads("bo").await, expected);
        if op == "remove" {
            // The block follows him until an administrator lifts it.
            cluster.inforce("revoke user:bo member group:firm --store h").run().await.unverified();
            assert_eq!(reads("bo").await, [true, false]);
        }
    }
    provider.patch(&ana, rename("userName", "anna")).await;
    provider.patch(&firm, rename("displayName", "agency")).await;
    assert_eq!(reads("anna").await, [false, true]);
    let export = cluster.export_store().await.join("\n");
    assert!(!export.contains("user:ana") && !export.contains("group:firm"), "{export}");

    cluster.inforce("suspend group/agency").run().await.ended(0, "locks out 2 people");
    assert_eq!(reads("anna").await, [false, false]);
    cluster.inforce("resume group/agency").run().await.succeeded();
    cluster.inforce("leave anna group/agency").run().await.ended(1, "add --lift-lockout");
    assert_eq!(reads("anna").await, [false, true]);

    // The next `bo` inherits the agency's block, and none of its patients.
    assert_eq!(provider.send(Method::DELETE, &bo, Value::Null).await.0, 204);
    provider.create("Users", json!({"userName": "bo", "active": true})).await;
    assert_eq!(reads("bo").await, [false, false]);
    let tombstones = cluster.inforce("store tombstones h").run().await.succeeded();
    assert_eq!(tombstones, "user:bo member group:agency\n");
    cluster.inforce("join group/agency group/staff").run().await.succeeded();
    cluster.inforce("grant group:staff#member treats patient:2 --store h").run().await.succeeded();
    assert_eq!(provider.send(Method::DELETE, &firm, Value::Null).await.0, 204);
    assert_eq!(reads("anna").await, [false, false]);
    // Nor does the next agency give its members what the last one had.
    let (_, cy_id) = provider.create("Users", json!({"userName": "cy"})).await;
    provider
        .create("Groups", json!({"displayName": "agency", "members": [{"value": cy_id}]}))
        .await;
    assert_eq!([reads("anna").await, reads("cy").await], [[false, false]; 2]);
    cluster
        .inforce("revoke group:agency#member blocked patient:1 --store h --lift-lockout")
        .run()
        .await
        .succeeded();
    assert_eq!(reads("anna").await, [true, false]);
}

#[tokio::test]
async fn a_deleted_group_leaves_its_members_its_blocks_and_nothing_else() {
    let cluster = Cluster::start(1).await;
    cluster
        .hospital(&[
            "user:* treats patient:1",
            "group:barred#member blocked patient:1",
            "group:staff#member treats patient:2",
        ])
        .await;
    cluster.inforce("store bind h member").run().await.succeeded();
    let provider = cluster.provider();
    for (user, parent, after) in [("ana", "staff", [true, false]), ("bo", "barred", [false, false])]
    {
        let (_, id) = provider.create("Users", json!({"userName": user})).await;
        let team = json!({"displayName": format!("Team {user}"), "members": [{"value": id}]});
        let (team, _) = provider.create("Groups", team).await;
        let join = cluster
            .inforce("join")
            .arg(format!("group/Team {user}"))
            .arg(format!("group/{parent}"));
        join.run().await.succeeded();
        assert_eq!(
            [cluster.reads(user, 1).await, cluster.reads(user, 2).await],
            [parent == "staff"; 2]
        );
        let past = format!(
            "audit explain user:{user} member group:{parent} --store h --at {}",
            Timestamp::now()
        );
        // Entries are timed to the millisecond, and the deletion must fall into a later one.
        tokio::time::sleep(std::time::Duration::from_millis(2)).await;
        assert_eq!(provider.send(Method::DELETE, &team, Value::Null).await.0, 204);
        cluster
            .inforce(&past)
            .run()
            .await
            .ended(0, &format!("user:{user} member \"group:Team {user}\""));
        assert_eq!([cluster.reads(user, 1).await, cluster.reads(user, 2).await], after);
    }
    // The past has the tombstones too, even once they are cleared.
    let now = Timestamp::now();
    tokio::time::sleep(Duration::from_millis(2)).await;
    let clear = cluster.inforce("revoke user:bo member").arg("group:Team bo").arg("--store=h");
    clear.run().await;
    assert!(cluster.reads("bo", 1).await);
    for (user, patient, answer) in
        [("bo", 1, "denied at"), ("ana", 1, "allowed at"), ("ana", 2, "denied at")]
    {
        let past =
            format!("audit explain user:{user} reader patient:{patient} --store h --at {now}");
        cluster.inforce(&past).run().await.ended(0, answer);
    }
}

#[tokio::test]
async fn a_condition_moves_with_its_tuple_and_is_never_guessed_at() {
    let cluster = Cluster::start(0).await;
    cluster.hospital(&["user:* treats patient:1"]).await;
    let mut definition = model(true);
    definition["conditions"] = json!({"late": {"name": "late", "expression": "hour > from", "parameters": {
        "hour": {"type_name": "TYPE_NAME_INT"}, "from": {"type_name": "TYPE_NAME_INT"}}}});
    definition["type_definitions"][2]["metadata"]["relations"]["blocked"] =
        json!({"directly_related_user_types": [{"type": "user", "condition": "late"}]});
    let apply =
        async |change: Value| cluster.inforce("apply - --json").feed(&change.to_string()).await;
    apply(json!({"op": "write_model", "store": "h", "definition": definition})).await.succeeded();
    for from in [17, 18] {
        let receipt = apply(json!({"op": "write_tuple", "store": "h", "user": "user:ana", "relation": "blocked", "object": "patient:1",
                                   "condition": {"name": "late", "context": {"from": from}}})).await;
        let receipt: Value = serde_json::from_str(&receipt.unverified()).unwrap();
        assert_eq!((&receipt["changed"], &receipt["unchecked"]), (&json!(1), &json!([0])));
    }
    let (ana, _) = cluster.provider().create("Users", json!({"userName": "ana"})).await;
    cluster.provider().patch(&ana, rename("userName", "anna")).await;

    let export = cluster.inforce("export --store h").run().await.succeeded();
    let before = cluster.export_store().await;
    let other = Cluster::start(0).await;
    other.inforce("import -").feed(&export).await.succeeded();
    assert_eq!(other.export_store().await, before);
    let check = "explain user:anna reader patient:1 --store h";
    let explain =
        async |context| other.inforce(&format!("{check} --context {context}")).run().await;
    explain(r#"{"hour":19}"#).await.ended(0, "user:anna blocked patient:1 if late");
    explain(r#"{"hour":18}"#).await.ended(0, "allowed at");
    explain("{}").await.ended(2, "hour");

    // This model no longer admits the block's condition, so the block counts at any hour. The trail
    // cannot tell it from one without a condition.
    cluster.write_model(true).await;
    cluster
        .inforce(&format!(r#"{check} --context {{"hour":18}}"#))
        .run()
        .await
        .ended(0, "denied at");
    let ran = cluster.inforce("holders patient:1").run().await;
    assert!(ran.stderr.contains("store h has older models"), "{ran:?}");
    let ran = cluster.inforce(&format!("audit {check} --at {}", Timestamp::now())).run().await;
    assert!(ran.code != Some(0) && ran.stderr.contains("condition"), "{ran:?}");
}

#[tokio::test]
async fn reasons_and_receipts_name_the_tuples() {
    let cluster = Cluster::start(0).await;
    let tuples = [
        "user:ana member group:ward",
        "group:ward#member treats patient:1",
        "user:ana treats patient:1",
    ];
    cluster.hospital(&tuples).await;
    let run = async |line: &str| cluster.inforce(&format!("{line} --store h")).run().await;
    run("revoke user:ana treats patient:1")
        .await
        .ended(3, "\n  group:ward#member treats patient:1");
    run("explain user:ana reader patient:1").await.ended(0, "\n  user:ana member group:ward");
    run("explain user:bo reader patient:1").await.ended(0, "user:bo is not in patient:1#treats");
    run("explain user:bo owner patient:1").await.ended(2, "does not define this relation");
    run("grant user:ana blocked patient:1").await.succeeded();
    run("grant user:ana treats patient:1").await.ended(0, "the access is still denied");

    let path = "/v1/explain?subject=user:ana&action=reader&resource=patient:1&store=";
    let (_, mut explanation) = reply(cluster.http(1, Method::GET, &format!("{path}h"))).await;
    assert!(
        explanation["because"]["model"].take().is_string() && explanation["decision"] == "deny"
    );
    let block = json!({"user": "user:ana", "relation": "blocked", "object": "patient:1"});
    assert_eq!(
        explanation["because"],
        json!({"kind": "excluded", "model": null, "by": "patient:1#reader", "tuples": [block]})
    );
    assert_eq!(reply(cluster.http(1, Method::GET, &format!("{path}other"))).await.0, 404);
    run("revoke user:ana blocked patient:1 --dry-run")
        .await
        .ended(3, "lifted a block, and so gave access");
}

#[tokio::test]
async fn a_scoped_administrator_changes_only_their_relations_and_learns_nothing_else() {
    let cluster = Cluster::start(0).await;
    cluster.hospital(&["user:ana blocked patient:1", "user:* treats patient:1"]).await;
    cluster.inforce("store create other").run().await.succeeded();
    let maria = cluster.appoint("maria", "--change-under tuples:h:patient#treats").await;
    let owner = cluster.appoint("owner", "--change-under tuples:h:*").await;
    let post = async |token: &str, change: Value| {
        let request = json!({"id": inforce_api::RequestId::random(), "changes": [change]});
        let url = format!("{}/v1/changes", cluster.nodes()[0].url);
        reply(http(Method::POST, url).bearer_auth(token).json(&request)).await
    };
    let tuple = |op, store, relation| json!({"op": op, "store": store, "user": "user:ana", "relation": relation, "object": "patient:1"});
    for (op, user) in [("write_tuple", "user:ana"), ("delete_tuple", "user:bo")] {
        let mut change = tuple(op, "h", "treats");
        change["user"] = user.into();
        let (status, receipt) = post(&maria, change).await;
        assert_eq!(
            (status, &receipt["redacted"], receipt.get("changed")),
            (200, &json!(true), None)
        );
        assert!(!receipt.to_string().contains("patient"), "{receipt}");
    }
    let refusal = post(&maria, tuple("delete_tuple", "h", "blocked")).await;
    assert_eq!(refusal.0, 403);
    let definition = model(false);
    let mut tombstone = tuple("write_tuple", "h", "treats");
    tombstone["tombstone"] = true.into();
    for change in [
        tombstone,
        tuple("write_tuple", "other", "treats"),
        tuple("write_tuple", "missing", "treats"),
        json!({"op": "write_model", "store": "h", "definition": definition}),
        json!({"op": "bind_groups", "store": "h", "relation": "member"}),
        json!({"op": "delete_store", "store": "h"}),
    ] {
        for token in [&maria, &owner] {
            let (status, problem) = post(token, change.clone()).await;
            assert_eq!((status, &problem["detail"]), (403, &refusal.1["detail"]));
        }
    }
    let (status, receipt) = post(&owner, tuple("delete_tuple", "h", "blocked")).await;
    assert_eq!(
        (status, &receipt["verdict"], &receipt["now_allowed"]),
        (200, &json!("unverified"), &Value::Null)
    );
    for path in [
        "/v1/export?store=h",
        "/v1/explain?subject=user:ana&action=reader&resource=patient:1&store=h",
    ] {
        assert_eq!(cluster.status_for(&maria, Method::GET, path).await, 403);
    }
}

#[tokio::test]
async fn no_json_enters_the_log_that_a_node_cannot_read_again() {
    let cluster = Cluster::start(0).await;
    cluster.hospital(&[]).await;
    // As text, since a `Value` would put the reserved key first.
    let post = async |change: String| {
        let id = inforce_api::RequestId::random();
        let request = cluster.http(0, Method::POST, "/v1/changes");
        reply(request.body(format!(r#"{{"id":"{id}","changes":[{change}]}}"#))).await.0
    };
    let reserved = r#"{"b":1,"$serde_json::private::RawValue":5}"#;
    let tuple = r#""op":"write_tuple","store":"h","user":"user:a","relation":"treats","object":"patient:1""#;
    let condition = format!(r#""condition":{{"name":"c","context":{{"a":{reserved}}}}}"#);
    assert_eq!(post(format!("{{{tuple},{condition}}}")).await, 400);
    let growing = format!("[{}1]", "1e15,".repeat(100_000));
    for (field, value, status) in [("x", reserved, 400), ("x", &growing, 400), ("id", "5", 200)] {
        let definition = format!(r#"{{"{field}":{value},{}"#, &model(true).to_string()[1..]);
        let change = format!(r#"{{"op":"write_model","store":"h","definition":{definition}}}"#);
        assert_eq!(post(change).await, status, "{field}");
    }
    for path in ["/v1/audit", "/v1/export?store=h", "/stores/h/authorization-models"] {
        let response = cluster.http(0, Method::GET, path).send().await.unwrap();
        assert!(response.error_for_status().unwrap().text().await.unwrap().contains("treats"));
    }
}

#[tokio::test]
async fn the_past_is_answered_by_the_store_the_model_and_the_tuples_of_that_time() {
    let cluster = Cluster::start(0).await;
    let mut moments = Vec::new();
    let mut note = async |words: &'static str| {
        tokio::time::sleep(Duration::from_millis(5)).await;
        moments.push((Timestamp::now(), words));
        tokio::time::sleep(Duration::from_millis(5)).await;
    };
    let run = async |line: &str| cluster.inforce(line).run().await.succeeded();
    note("no such store").await;
    cluster.hospital(&["user:ana member group:ward", "group:ward#member member group:all"]).await;
    note("no tuples prove it").await;
    run("grant group:all#member treats patient:1 --store h").await;
    note("\n  group:ward#member member group:all").await;
    run("grant group:ward#member blocked patient:1 --store h").await;
    note("patient:1#reader excludes it").await;
    let first = cluster.inforce("model show h --json").run().await.json()["id"].take();
    crate::backups::seal_a_segment(&cluster).await;
    cluster.write_model(false).await;
    run(&format!("model retire h {}", first.as_str().unwrap())).await;
    note("allowed at").await;
    run("join ana firm").await;
    run("suspend firm").await;
    note("firm is suspended").await;
    run("resume firm").await;
    run("store delete h").await;
    note("no such store").await;
    crate::backups::seal_a_segment(&cluster).await;
    cluster.hospital(&["user:ana treats patient:1"]).await;
    note("\n  user:ana treats patient:1").await;
    for (at, words) in moments {
        let ran = cluster
            .inforce(&format!("audit explain user:ana reader patient:1 --store h --at {at}"))
            .run()
            .await;
        assert!(ran.stdout.contains(words) || ran.stderr.contains(words), "{words:?}: {ran:?}");
    }
}

#[tokio::test]
async fn a_store_is_exported_and_imported_whole_and_watched() {
    let (old, new) = tokio::join!(Cluster::start(0), Cluster::start(1));
    old.hospital(&[
        "user:* treats patient:1",
        "user:ana blocked patient:1",
        "user:bo treats patient:2 --expires 1d",
    ])
    .await;
    old.write_model(true).await;
    old.inforce("store bind h member").run().await.succeeded();
    let many = (0..25_000).map(|n| {
        json!({"op": "write_tuple", "store": "h", "user": format!("user:{n}"), "relation": "treats", "object": "patient:3"})
    });
    old.write(many.map(|it| serde_json::from_value(it).unwrap())).await;
    let export = old.inforce("export --store h").run().await.succeeded();
    let line = |number: usize| export.lines().nth(number - 1).unwrap();
    assert!(line(3).contains("close_store") && line(25_010).contains("open_store"));
    assert!(line(6).contains(r#""relation":"blocked""#), "blocks come first");
    assert!(line(7).contains("bind_groups"), "the binding precedes the other tuples");
    new.inforce("import -").feed(&format!("{export}{{}}\n")).await.ended(2, "line 25012");
    new.inforce("import -").feed(&export).await.ended(0, "changes in force");
    assert!(new.export_store().await == old.export_store().await);
    assert!(!new.reads("ana", 1).await && new.reads("bo", 2).await && new.reads("24999", 3).await);
    new.inforce("import -").feed(&export).await.ended(1, "that id is in use");

    let mut watch = old.inforce("watch --after 0").spawn();
    let mut lines = BufReader::new(watch.stdout.take().unwrap()).lines();
    for words in [
        "store create h as 0",
        "model write h as 0",
        "grant user:bo treats patient:2 --store h until",
        "store bind h member",
    ] {
        while !lines.next_line().await.unwrap().expect(words).contains(words) {}
    }
}

#[tokio::test]
async fn lists_explanations_and_the_trail_cover_stores_in_either_spelling() {
    let cluster = Cluster::start(0).await;
    cluster.hospital(&["group:night#member treats patient:1", "user:ana member group:night"]).await;
    let says = async |line: &str, words| cluster.inforce(line).run().await.ended(0, words);
    for question in ["permissions ana", "permissions user:ana", "holders patient/1"] {
        says(&format!("{question} --action reader"), "reader  patient:1  in store h").await;
    }
    says("holders patient:1", "note: patient:1 also covers patient/1").await;
    for search in ["names subject user:an", "names subject --contains user:an"] {
        says(search, "ana\n").await;
        says(search, "note: this also covers an").await;
    }
    says("holders patient:2", "no access").await;
    says("explain ana reader patient/1", "A store may allow it").await;
    says("audit explain ana reader patient/1 --at 0s", "A store may allow it").await;
    for filter in ["--resource patient:1", "--resource patient/1", "--subject group:night#member"] {
        says(&format!("audit {filter}"), "grant group:night#member treats patient:1").await;
    }
    says("audit --subject user:ana", "grant user:ana member group:night").await;
    says("audit --subject user:ana", "note: user:ana also covers ana").await;
}

#[tokio::test]
async fn a_typed_name_locks_out_its_user_and_no_provider_can_take_one() {
    let cluster = Cluster::start(1).await;
    cluster.hospital(&["user:ana treats patient:1"]).await;
    cluster.inforce("suspend user:ana").run().await.ended(0, "also covers ana");
    assert!(!cluster.reads("ana", 1).await);
    let suspended = Timestamp::now();
    // The trail counts milliseconds, so the next change must come in a later one.
    tokio::time::sleep(Duration::from_millis(2)).await;
    cluster.inforce("resume ana").run().await.ended(0, "since user:ana is suspended");
    cluster.inforce("resume user:ana").run().await.succeeded();
    assert!(cluster.reads("ana", 1).await);
    let past = format!("audit explain user:ana reader patient:1 --store h --at {suspended}");
    cluster.inforce(&past).run().await.ended(0, "user:ana is suspended");

    let namesake = json!({"userName": "user:ana"});
    assert_eq!(cluster.provider().send(Method::POST, "Users", namesake).await.0, 409);
}

#[tokio::test]
async fn a_name_that_two_stores_have_is_an_error_for_checks_queries_and_scopes() {
    let cluster = Cluster::start(1).await;
    cluster.hospital(&["user:ana treats patient:1"]).await;
    let desk = cluster.appoint("desk", "--change-under tuples:h:*").await;
    let create = cluster.http(0, Method::POST, "/stores").json(&json!({"name": "h"}));
    let second = reply(create).await.1["id"].as_str().unwrap().to_owned();

    let check = inforce("check user:ana reader patient:1 --store h --wait 30s --cache");
    let said = check.arg(&cluster.server(0).cache).run().await;
    said.ended(2, "several stores");
    assert!(said.stdout.starts_with("error: "), "no other server could answer: {said:?}");
    let others = [
        "grant user:ana blocked patient:1 --store h",
        "explain user:ana reader patient:1 --store h",
        "audit explain user:ana reader patient:1 --store h --at 0s",
        "export --store h",
        "model show h",
    ];
    for command in others {
        let ran = cluster.inforce(command).run().await;
        assert!(ran.code != Some(0) && format!("{ran:?}").contains("several stores"), "{ran:?}");
    }
    for store in ["h", &second] {
        let change = json!({"op": "delete_tuple", "store": store, "user": "user:ana", "relation": "treats", "object": "patient:1"});
        let request = json!({"id": inforce_api::RequestId::random(), "changes": [change]});
        let url = format!("{}/v1/changes", cluster.nodes()[0].url);
        assert_eq!(reply(http(Method::POST, url).bearer_auth(&desk).json(&request)).await.0, 403);
    }

    cluster.inforce(&format!("store delete {second}")).run().await.succeeded();
    assert!(cluster.reads("ana", 1).await);
}

#[tokio::test]
async fn a_store_is_not_migrated_from_inforce_since_that_would_leave_out_its_tombstones() {
    let cluster = Cluster::start(0).await;
    let create = cluster.http(0, Method::POST, "/stores").json(&json!({"name": "source"}));
    let store = reply(create).await.1["id"].as_str().unwrap().to_owned();
    let migrate = format!("store migrate {store} --from {}", cluster.nodes()[0].url);
    let ran = cluster.inforce(&migrate).env("FGA_API_TOKEN", cluster.token()).run().await;
    ran.ended(1, "inforce export --store");
}
