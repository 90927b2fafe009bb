//! Conditions and contextual tuples on a running cluster: the commands, an agent, a neighbour,
//! AuthZEN, a restart and a backup.

use std::fs;

use inforce_faults::Wipe;
use reqwest::Method;
use serde_json::{Value, json};

use crate::backups::{CONFIRMED, restore};
use crate::harness::{Cluster, http, inforce, reply};

const ON_SITE: &str = "subject_ip.in_cidr(network) && hour < 18";

/// A reader treats the patient from the right network, and is not blocked at this hour.
fn model(on_site: &str) -> Value {
    let typed = |name: &str| json!({"type_name": format!("TYPE_NAME_{name}")});
    let computed = |relation| json!({"computedUserset": {"relation": relation}});
    let with = |name| json!({"directly_related_user_types": [{"type": "user"}, {"type": "user", "condition": name}]});
    let reader =
        json!({"difference": {"base": computed("treats"), "subtract": computed("blocked")}});
    json!({"schema_version": "1.1",
        "type_definitions": [{"type": "user"}, {"type": "patient",
            "relations": {"treats": {"this": {}}, "blocked": {"this": {}}, "reader": reader},
            "metadata": {"relations": {"treats": with("on_site"), "blocked": with("at_night")}}}],
        "conditions": {
            "on_site": {"name": "on_site", "expression": on_site, "parameters":
                {"subject_ip": typed("IPADDRESS"), "network": typed("STRING"), "hour": typed("INT")}},
            "at_night": {"name": "at_night", "expression": "hour < 6", "parameters": {"hour": typed("INT")}}}})
}

async fn write_model(cluster: &Cluster, on_site: &str, (code, words): (i32, &str)) {
    fs::write(cluster.dir().join("model.json"), model(on_site).to_string()).unwrap();
    cluster.inforce("model write hospital model.json").run().await.ended(code, words);
}

async fn admit_ana(cluster: &Cluster, network: &str) {
    let grant = "grant user:ana treats patient:1 --store hospital --condition on_site --context";
    cluster.inforce(grant).arg(json!({"network": network}).to_string()).run().await.succeeded();
}

async fn change(cluster: &Cluster, tuple: &str) {
    let ran = cluster.inforce(&format!("grant {tuple} --store hospital")).run().await;
    // A receipt has no context, so it cannot verify a block that has a condition.
    _ = if tuple.contains(" blocked ") { ran.unverified() } else { ran.succeeded() };
}

async fn hospital() -> Cluster {
    let cluster = Cluster::start(2).await;
    cluster.inforce("store create hospital").run().await.succeeded();
    write_model(&cluster, ON_SITE, (0, "")).await;
    admit_ana(&cluster, "10.0.0.0/8").await;
    for tuple in ["user:bo treats patient:1", "user:bo blocked patient:1 --condition at_night"] {
        change(&cluster, tuple).await;
    }
    cluster
}

/// Asks a worker on every server, one that has only a neighbour, and an agent, which must agree.
async fn expect(cluster: &Cluster, user: &str, given: &Value, answer: &str) {
    let (code, status) = match answer {
        "allow" => (0, 200),
        "deny" => (1, 200),
        _ => (2, 400),
    };
    let check = |way| {
        let check = inforce(&format!("check {user} reader patient:1 --store hospital --wait 30s"));
        let tuples = given["contextual_tuples"].as_array().into_iter().flatten();
        let check =
            tuples.fold(check, |check, it| check.arg("--contextual-tuple").arg(it.to_string()));
        check.arg("--context").arg(given["context"].to_string()).arg(way)
    };
    for server in cluster.servers() {
        check("--cache").arg(&server.cache).run().await.ended(code, answer);
    }
    let url = cluster.server(0).url.clone().unwrap();
    check("--fallback").arg(&url).run().await.ended(code, answer);
    let mut body = json!({"subject": user, "action": "reader", "resource": "patient:1", "store": "hospital", "wait_ms": 30_000});
    body.as_object_mut().unwrap().extend(given.as_object().unwrap().clone());
    let (got, reply) = reply(http(Method::POST, format!("{url}/v1/check")).json(&body)).await;
    assert!(got == status && reply.to_string().contains(answer), "{got}: {reply}");
}

fn from(ip: &str, hour: u32) -> Value {
    json!({"context": {"subject_ip": ip, "hour": hour, "network": "0.0.0.0/0"}})
}

#[tokio::test]
async fn granting_again_removes_a_condition_only_if_asked() {
    let cluster = hospital().await;
    let again = "grant user:ana treats patient:1 --store hospital";
    cluster.inforce(again).run().await.ended(1, "--remove-condition");
    let key = json!({"user": "user:ana", "relation": "treats", "object": "patient:1"});
    let ignoring = json!({"writes": {"tuple_keys": [key], "on_duplicate": "ignore"}});
    let write = http(Method::POST, format!("{}/stores/hospital/write", cluster.nodes()[0].url));
    let (status, refusal) = reply(write.bearer_auth(cluster.token()).json(&ignoring)).await;
    assert!(status == 400 && refusal.to_string().contains("another condition"), "{refusal}");
    expect(&cluster, "user:ana", &from("11.1.2.3", 9), "deny").await;

    cluster.inforce(again).arg("--remove-condition").run().await.succeeded();
    expect(&cluster, "user:ana", &from("11.1.2.3", 9), "allow").await;
}

#[tokio::test]
async fn a_change_to_a_condition_or_its_context_is_in_force_on_every_server() {
    let cluster = hospital().await;
    expect(&cluster, "user:ana", &from("10.1.2.3", 9), "allow").await;
    expect(&cluster, "user:ana", &from("11.1.2.3", 9), "deny").await;
    expect(&cluster, "user:ana", &from("nowhere", 9), "`subject_ip` is not of the type").await;
    expect(&cluster, "user:bo", &from("::1", 9), "allow").await;
    expect(&cluster, "user:bo", &from("::1", 3), "deny").await;
    expect(&cluster, "user:bo", &json!({}), "needs `hour`").await;
    let says = |relation| json!({"contextual_tuples": [{"user": "user:cy", "relation": relation, "object": "patient:1"}]});
    expect(&cluster, "user:cy", &says("treats"), "allow").await;
    expect(&cluster, "user:cy", &says("reader"), "would not admit").await;

    admit_ana(&cluster, "11.0.0.0/8").await;
    expect(&cluster, "user:ana", &from("10.1.2.3", 9), "deny").await;
    write_model(&cluster, "hour < 'noon'", (1, "`on_site` is invalid")).await;
    expect(&cluster, "user:ana", &from("11.1.2.3", 9), "allow").await;
    write_model(&cluster, &ON_SITE.replace("18", "9"), (0, "")).await;
    expect(&cluster, "user:ana", &from("11.1.2.3", 9), "deny").await;
    cluster.inforce("audit --subject ana").run().await.ended(0, "--condition on_site");

    // A model without the condition ignores the tuple, and the trail must not say that it allowed.
    let mut bare = model(ON_SITE);
    let treats = &mut bare["type_definitions"][1]["metadata"]["relations"]["treats"];
    treats["directly_related_user_types"] = json!([{"type": "user"}]);
    fs::write(cluster.dir().join("bare.json"), bare.to_string()).unwrap();
    cluster.inforce("model write hospital bare.json").run().await.succeeded();
    expect(&cluster, "user:ana", &from("11.1.2.3", 8), "deny").await;
    let past = cluster.inforce("audit explain user:ana reader patient:1 --store hospital --at 0s");
    past.run().await.ended(1, "cannot be judged");
}

#[tokio::test]
async fn authzen_gives_a_stores_conditions_its_properties_and_its_context() {
    let cluster = hospital().await;
    let url = cluster.server(0).url.clone().unwrap();
    let discovery = format!("{url}/.well-known/authzen-configuration/stores/hospital");
    let endpoints = reply(http(Method::GET, discovery)).await.1;
    let post = async |endpoint: &str, body: &Value| {
        reply(http(Method::POST, endpoints[endpoint].as_str().unwrap().to_owned()).json(body)).await
    };
    let at = |id, ip| json!({"type": "user", "id": id, "properties": {"ip": ip}});
    let mut asked = json!({"subject": at("ana", "10.1.2.3"), "action": {"name": "reader"},
                           "resource": {"type": "patient", "id": "1"}});
    let (status, problem) = post("access_evaluation_endpoint", &asked).await;
    assert!(status == 400 && problem.to_string().contains("`hour`"), "{status}: {problem}");
    asked["context"] = json!({"hour": 9});
    assert_eq!(post("access_evaluation_endpoint", &asked).await.1["decision"], true);

    asked["evaluations"] = json!([{}, {"subject": at("ana", "11.1.2.3")}, {"context": {"hour": 20}},
                                  {"subject": at("bo", "::1"), "context": {}}, {"subject": at("bo", "::1")}]);
    let answers = post("access_evaluations_endpoint", &asked).await.1["evaluations"].clone();
    let decisions =
        Value::from_iter(answers.as_array().unwrap().iter().map(|it| it["decision"].clone()));
    assert_eq!(decisions, json!([true, false, false, false, true]));
    assert_eq!(answers[3]["context"]["error"]["status"], 400);
    cluster.inforce("store delete hospital").run().await.succeeded();
    assert_eq!(post("access_evaluations_endpoint", &asked).await.0, 404);
}

#[tokio::test]
async fn conditions_come_back_from_a_backup() {
    let cluster = hospital().await;
    cluster.inforce("backup monday").run().await.succeeded();
    cluster.nodes().iter().for_each(|node| node.kill());
    cluster.nodes().iter().for_each(|node| node.wipe().and_then(|()| node.start()).unwrap());
    restore(&cluster, 0..3, &format!("monday {CONFIRMED}")).run().await.succeeded();
    cluster.inforce("release").run().await.succeeded();
    change(&cluster, "user:cy treats patient:1").await;
    expect(&cluster, "user:cy", &json!({}), "allow").await;
    expect(&cluster, "user:ana", &from("10.1.2.3", 9), "allow").await;
    expect(&cluster, "user:ana", &from("11.1.2.3", 9), "deny").await;
    expect(&cluster, "user:bo", &json!({}), "needs `hour`").await;
}
