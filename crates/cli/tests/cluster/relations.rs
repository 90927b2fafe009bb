//! Stores, models and tuples on a running cluster, through the commands and the HTTP APIs.

use std::fs;

use reqwest::Method;
use serde_json::{Value, json};

use crate::harness::{Cluster, eventually, http, inforce, reply};

/// Readers of a patient treat them and are clinicians, unless blocked. If `inherits`, a chart's
/// readers are its patient's.
fn hospital(inherits: bool) -> Value {
    let named = |relation: &str| json!({"relation": relation});
    let computed = |relation| json!({"computedUserset": named(relation)});
    let admits = |kind: Value| json!({"directly_related_user_types": [kind]});
    let this = json!({"this": {}});
    let users = admits(json!({"type": "user"}));
    let both = json!({"intersection": {"child": [computed("treats"), computed("clinician")]}});
    let from = json!({"tupleset": named("patient"), "computedUserset": named("reader")});
    let of_chart = if inherits { json!({"tupleToUserset": from}) } else { computed("author") };
    json!({"schema_version": "1.2", "type_definitions": [
        {"type": "user", "metadata": {"module": "core", "source_info": {"file": "core.fga"}}},
        {"type": "role", "relations": {"member": this}, "metadata": {"relations": {"member": users}}},
        {"type": "patient",
         "relations": {"treats": this, "clinician": this, "blocked": this,
                       "reader": {"difference": {"base": both, "subtract": computed("blocked")}}},
         "metadata": {"relations": {"treats": users, "blocked": users,
                                    "clinician": admits(json!({"type": "role", "relation": "member"}))}}},
        {"type": "chart",
         "relations": {"patient": this, "author": this, "reader": of_chart},
         "metadata": {"relations": {"patient": admits(json!({"type": "patient"})), "author": users}}},
    ]})
}

/// Returns the model's id.
async fn write_model(cluster: &Cluster, model: &Value) -> String {
    fs::write(cluster.dir().join("model.json"), format!("{model:#}")).unwrap();
    let reply = cluster.inforce("model write hospital model.json --json").run().await.json();
    reply["created"].as_str().unwrap().to_owned()
}

async fn change(cluster: &Cluster, line: &str) {
    cluster.inforce(&format!("{line} --store hospital")).run().await.succeeded();
}

/// Asks a worker on every server, one that has only a neighbour, and an agent, which must agree.
async fn expect(cluster: &Cluster, question: &str, model: Option<&str>, answer: &str) {
    let (code, status, words) = match answer {
        "allow" => (0, 200, answer),
        "deny" => (1, 200, answer),
        _ => (2, 404, answer),
    };
    let pin = model.map(|id| format!(" --model {id}")).unwrap_or_default();
    let check = |way| inforce(&format!("check {question} --store hospital{pin} --wait 30s {way}"));
    for server in cluster.servers() {
        check("--cache").arg(&server.cache).run().await.ended(code, words);
    }
    let url = cluster.server(0).url.clone().unwrap();
    check("--fallback").arg(&url).run().await.ended(code, words);
    let names: Vec<_> = question.split(' ').collect();
    let body = json!({"subject": names[0], "action": names[1], "resource": names[2],
                      "store": "hospital", "model": model, "wait_ms": 30_000});
    let (got, reply) = reply(http(Method::POST, format!("{url}/v1/check")).json(&body)).await;
    assert!(got == status && reply.to_string().contains(words), "{got}: {reply}");
}

#[tokio::test]
async fn a_model_in_fgas_own_language_gets_the_command_that_converts_it() {
    const DSL: &str = "# People\nmodel\n  schema 1.1\n\ntype user\n";
    const COMMAND: &str = "`fga model transform --file model.fga > model.json`";
    let cluster = Cluster::start(1).await;
    let created = cluster.inforce("store create hospital --json").run().await.json();
    fs::write(cluster.dir().join("model.fga"), DSL).unwrap();
    cluster.inforce("model write hospital model.fga").run().await.ended(2, COMMAND);

    let change = json!({"op": "write_model", "store": "hospital", "definition": DSL});
    let models = format!("/stores/{}/authorization-models", created["created"].as_str().unwrap());
    for request in [
        cluster.http(0, Method::POST, "/v1/changes").json(&json!({"id": "1", "changes": [change]})),
        cluster.http(0, Method::POST, &models).body(DSL),
    ] {
        let (status, problem) = reply(request).await;
        assert!(status == 400 && problem.to_string().contains(COMMAND), "{status}: {problem}");
    }
}

#[tokio::test]
async fn breaking_the_glass_opens_the_stores_check_or_changes_nothing() {
    let cluster = Cluster::start(1).await;
    cluster.run_all(&["store create hospital", "grant ana break-glass:treats patient:*"]).await;
    write_model(&cluster, &hospital(false)).await;
    let token = cluster.appoint("ana", "").await;
    let open = "break-glass open reader patient:1 --via treats --reason unconscious";
    cluster.run_as(&token, open).await.ended(1, "would still be denied");
    expect(&cluster, "user:ana treats patient:1", None, "deny").await;

    change(&cluster, "grant role:nurse#member clinician patient:1").await;
    change(&cluster, "grant user:ana member role:nurse").await;
    let once = format!("{open} --id once");
    cluster.run_as(&token, &once).await.ended(0, "in store hospital");
    expect(&cluster, "user:ana reader patient:1", None, "allow").await;
    change(&cluster, "revoke user:ana treats patient:1").await;
    cluster.run_as(&token, &once).await.succeeded();
    expect(&cluster, "user:ana reader patient:1", None, "deny").await;

    let listed = cluster.inforce("break-glass list").run().await.succeeded();
    assert_eq!(listed.matches("ana reader patient:1 --store hospital --via treats").count(), 1);
    let trail = cluster.inforce("audit --actor ana --resource patient:1").run().await.succeeded();
    assert!(trail.contains("user:ana treats patient:1"), "{trail}");
    cluster.inforce("audit verify").run().await.succeeded();
}

#[tokio::test]
async fn blocks_and_model_changes_are_in_force_on_every_server_and_survive_a_restart() {
    let cluster = Cluster::start(2).await;
    let ana = "user:ana reader patient:1";
    cluster.inforce("store create hospital").run().await.ended(0, "its id is 0");
    let first = write_model(&cluster, &hospital(false)).await;
    for tuple in ["user:ana treats patient:1", "role:nurse#member clinician patient:1"] {
        change(&cluster, &format!("grant {tuple}")).await;
    }
    expect(&cluster, ana, None, "deny").await;
    change(&cluster, "grant user:ana member role:nurse").await;
    expect(&cluster, ana, None, "allow").await;
    change(&cluster, "grant user:ana blocked patient:1").await;
    expect(&cluster, ana, None, "deny").await;
    change(&cluster, "revoke user:ana blocked patient:1 --lift-lockout").await;

    // The second model follows links that were written under the first.
    change(&cluster, "grant patient:1 patient chart:1").await;
    write_model(&cluster, &hospital(true)).await;
    let chart = "user:ana reader chart:1";
    expect(&cluster, chart, None, "allow").await;
    expect(&cluster, chart, Some(&first), "deny").await;
    cluster.inforce(&format!("model retire hospital {first}")).run().await.succeeded();
    expect(&cluster, chart, Some(&first), "retired").await;

    cluster.nodes().iter().for_each(|node| node.restart().unwrap());
    cluster.servers().iter().for_each(|server| server.restart().unwrap());
    let agent = format!("{}/readyz", cluster.server(0).url.clone().unwrap());
    let is_ready =
        async || http(Method::GET, agent.clone()).send().await.is_ok_and(|it| it.status() == 200);
    eventually("the agent is ready", is_ready).await;
    expect(&cluster, chart, None, "allow").await;
    expect(&cluster, chart, Some(&first), "retired").await;
    assert_eq!(cluster.inforce("model show hospital").run().await.json(), hospital(true));
    cluster.inforce("suspend ana").run().await.succeeded();
    expect(&cluster, chart, None, "deny").await;

    cluster.inforce("store delete hospital").run().await.succeeded();
    expect(&cluster, chart, None, "no such store").await;
    let trail =
        async |query| reply(cluster.http(1, Method::GET, &format!("/v1/audit{query}"))).await.1;
    let is_swept = async || {
        trail("?actor=inforce&subject=ana").await.to_string().contains("patient#treats@user")
    };
    eventually("the trail has the swept tuples", is_swept).await;
    let entries = trail("").await["entries"].clone();
    let changes = entries.as_array().unwrap().iter().map(|entry| &entry["changes"][0]);
    let written =
        changes.into_iter().find(|change| change["op"] == "write_model" && change["id"] == first);
    assert_eq!(written.unwrap()["definition"], hospital(false));
}

#[tokio::test]
async fn a_retry_learns_the_same_id_and_an_unfit_change_gets_a_clear_error() {
    let cluster = Cluster::start(0).await;
    let post = async |node, id: &str, change: Value| {
        let request = json!({"id": id, "changes": [change]});
        reply(cluster.http(node, Method::POST, "/v1/changes").json(&request)).await
    };
    let create = json!({"op": "create_store", "name": "hospital"});
    let id = post(0, "1", create.clone()).await.1["created"].clone();
    assert_eq!(post(1, "1", create).await.1["created"], id);
    cluster.inforce("store list").run().await.ended(0, id.as_str().unwrap());
    write_model(&cluster, &hospital(true)).await;

    let mut broken = hospital(true);
    broken["type_definitions"][2]["relations"]["treats"] =
        json!({"computedUserset": {"relation": "x"}});
    let tuple = json!({"op": "write_tuple", "store": id, "user": "user:*", "relation": "treats", "object": "patient:1"});
    let mut conditional = tuple.clone();
    conditional["user"] = "user:ana".into();
    conditional["condition"] = json!({"name": "shift"});
    let cases = [
        (
            json!({"op": "write_model", "store": id, "definition": broken}),
            "invalid_model",
            "`patient#treats`",
        ),
        (tuple, "invalid_tuple", "does not admit this kind of user"),
        (conditional, "invalid_tuple", "with this condition"),
    ];
    for (nth, (change, kind, words)) in cases.into_iter().enumerate() {
        let (status, problem) = post(2, &format!("unfit {nth}"), change).await;
        assert_eq!((status, problem["type"].as_str()), (400, Some(kind)));
        assert!(problem["detail"].as_str().unwrap().contains(words), "{problem}");
    }
}

#[tokio::test]
async fn a_model_is_judged_before_it_is_written_and_rolled_back_afterwards() {
    let cluster = Cluster::start(2).await;
    cluster.inforce("store create hospital").run().await.succeeded();
    let good = write_model(&cluster, &hospital(false)).await;
    for tuple in [
        "user:ana treats patient:17",
        "user:ana member role:nurse",
        "role:nurse#member clinician patient:17",
        "patient:17 patient chart:3",
        "user:bo author chart:3",
    ] {
        change(&cluster, &format!("grant {tuple}")).await;
    }
    fs::write(cluster.dir().join("next.json"), hospital(true).to_string()).unwrap();
    let diff = || cluster.inforce("model diff hospital next.json");
    diff().run().await.ended(
        0,
        "chart#reader: changed
  gained: 1 check of 1 user, such as
    user:ana on chart:3
  lost: 1 check of 1 user, such as
    user:bo on chart:3
no tuple would be orphaned
7 relations cannot change",
    );
    assert_eq!(diff().arg("--json").run().await.json()["model"], good);
    expect(&cluster, "user:ana reader chart:3", None, "deny").await;

    let bad = write_model(&cluster, &hospital(true)).await;
    expect(&cluster, "user:ana reader chart:3", None, "allow").await;
    cluster.inforce("model rollback hospital --lift-lockout").run().await.succeeded();
    expect(&cluster, "user:ana reader chart:3", None, "deny").await;
    expect(&cluster, "user:bo reader chart:3", Some(&good), "allow").await;
    expect(&cluster, "user:ana reader chart:3", Some(&bad), "model").await;
    cluster.inforce("model rollback hospital").run().await.ended(1, "only if an older one");
    let why = "audit explain user:bo reader chart:3 --store hospital --json --at 0s";
    let past = cluster.inforce(why).run().await.json();
    assert_eq!(past["decision"], "allow", "{past}");

    fs::write(cluster.dir().join("next.json"), r#"{"schema_version": "1.0"}"#).unwrap();
    diff().run().await.ended(1, "Invalid model");
}
