//! AuthZEN on agents and nodes, and the agent's forward-auth endpoint without a proxy.

use inforce_api::{Change, Grant};
use reqwest::{Method, RequestBuilder};
use serde_json::{Value, json};

use crate::harness::{Cluster, eventually, http, reader, reply};

fn agent(cluster: &Cluster, method: Method, path: &str) -> RequestBuilder {
    http(method, format!("{}{path}", cluster.server(0).url.as_ref().unwrap()))
}

async fn evaluate(cluster: &Cluster, endpoint: &str, body: &Value) -> (u16, Value) {
    reply(agent(cluster, Method::POST, &format!("/access/v1/{endpoint}")).json(body)).await
}

fn entity(kind: &str, id: &str) -> Value {
    json!({"type": kind, "id": id})
}

fn reads(user: &str, ward: &str) -> Value {
    json!({"subject": entity("user", user), "action": {"name": "read"}, "resource": entity("ward", ward)})
}

fn with(mut request: Value, field: &str, value: Value) -> Value {
    request[field] = value;
    request
}

#[tokio::test]
async fn an_evaluation_is_current_or_a_503() {
    let cluster = Cluster::start(1).await;
    let asked = with(reads("ana", "4"), "context", json!({"ip": "10.0.0.7"}));
    for (change, decision) in [(reader("ana").grant(), true), (reader("ana").revoke(), false)] {
        let written = cluster.write([change]).await;
        for endpoint in ["evaluation", "evaluations"] {
            let (status, answer) = evaluate(&cluster, endpoint, &asked).await;
            assert_eq!((status, &answer["decision"]), (200, &json!(decision)));
            assert!(answer["context"]["position"].as_u64() >= Some(written.position.0));
        }
    }
    cluster.nodes().iter().for_each(|node| node.kill());
    eventually("it refuses", async || evaluate(&cluster, "evaluation", &asked).await.0 != 200)
        .await;
    let batch = with(asked, "evaluations", json!([{}, {}]));
    for path in ["/access/v1/evaluation", "/access/v1/evaluations"] {
        let request = agent(&cluster, Method::POST, path).header("X-Request-ID", "r-1");
        let refused = request.json(&batch).send().await.unwrap();
        assert_eq!(refused.status(), 503);
        assert_eq!(refused.headers()["retry-after"], "1");
        assert_eq!(refused.headers()["x-request-id"], "r-1");
    }
}

#[tokio::test]
async fn a_malformed_evaluation_is_a_400_and_never_another_name() {
    let cluster = Cluster::start(1).await;
    let grants = [Grant::new("ana", "read", "ward/4/bed").unwrap(), reader("group/nurses")];
    cluster.write(grants.map(Grant::grant)).await;
    for (field, value, status, decision) in [
        ("resource", entity("ward", "4/bed"), 200, json!(true)),
        ("resource", entity("ward/4", "bed"), 400, Value::Null),
        ("subject", entity("group", "nurses"), 200, json!(true)),
        ("subject", entity("user", "group/nurses"), 200, json!(false)),
        ("subject", json!({"id": "ana"}), 400, Value::Null),
        ("subject", json!({"type": "user"}), 400, Value::Null),
        ("subject", json!("ana"), 400, Value::Null),
        ("subject", json!(["user", "ana"]), 400, Value::Null),
        ("action", json!(["read"]), 400, Value::Null),
        ("action", json!({}), 400, Value::Null),
        ("action", json!({"name": 7}), 400, Value::Null),
        ("resource", Value::Null, 400, Value::Null),
    ] {
        let asked = with(reads("ana", "4"), field, value);
        let answer = evaluate(&cluster, "evaluation", &asked).await;
        assert_eq!((answer.0, &answer.1["decision"]), (status, &decision), "{asked}");
    }
    let parts =
        ["subject", "action", "resource", "context"].map(|it| reads("ana", "4")[it].clone());
    for endpoint in ["evaluation", "evaluations"] {
        assert_eq!(evaluate(&cluster, endpoint, &json!(parts)).await.0, 400);
    }
    let untyped = agent(&cluster, Method::POST, "/access/v1/evaluation");
    assert_eq!(reply(untyped.body(reads("ana", "4").to_string())).await.0, 400);
}

#[tokio::test]
async fn a_batch_takes_defaults_and_stops_where_it_is_told() {
    let cluster = Cluster::start(1).await;
    cluster.write([reader("ana").grant()]).await;
    let items = json!([{"resource": {"type": "ward"}}, {}, {"resource": entity("ward", "5")}, {}]);
    let batch = with(reads("ana", "4"), "evaluations", items);
    for (semantic, expected) in [
        ("execute_all", &[false, true, false, true][..]),
        ("deny_on_first_deny", &[false]),
        ("permit_on_first_permit", &[false, true]),
    ] {
        let asked = with(batch.clone(), "options", json!({"evaluations_semantic": semantic}));
        let answers = &evaluate(&cluster, "evaluations", &asked).await.1["evaluations"];
        let decisions = answers.as_array().unwrap().iter().map(|it| it["decision"].clone());
        assert_eq!(Value::from_iter(decisions), json!(expected));
        assert_eq!(answers[0]["context"]["error"]["status"], 400);
    }
    assert_eq!(evaluate(&cluster, "evaluations", &with(batch, "action", json!(7))).await.0, 400);
}

#[tokio::test]
async fn an_optional_part_that_is_null_counts_as_absent() {
    let cluster = Cluster::start(1).await;
    cluster.write([reader("ana").grant()]).await;
    let single = with(reads("ana", "4"), "evaluations", Value::Null);
    assert_eq!(evaluate(&cluster, "evaluations", &single).await.1["decision"], true);
    for options in [Value::Null, json!({"evaluations_semantic": null})] {
        let batch = with(with(reads("ana", "4"), "evaluations", json!([{}])), "options", options);
        let answers = evaluate(&cluster, "evaluations", &batch).await.1;
        assert_eq!(answers["evaluations"][0]["decision"], true, "{answers}");
    }
    for (sought, part, unset) in [
        ("subject", "subject", json!({"type": "user", "id": null})),
        ("action", "action", Value::Null),
    ] {
        let asked = with(with(reads("ana", "4"), "page", Value::Null), part, unset);
        let request = cluster.http(0, Method::POST, &format!("/access/v1/search/{sought}"));
        let (_, page) = reply(request.json(&asked)).await;
        assert_eq!(page["results"].as_array().map(Vec::len), Some(1), "{page}");
    }
}

#[tokio::test]
async fn a_malformed_item_of_a_batch_is_false_and_spoils_no_other() {
    let cluster = Cluster::start(1).await;
    cluster.write([reader("ana").grant()]).await;
    let defaults = with(reads("ana", "4"), "resource", Value::Null);
    let good = json!({"resource": entity("ward", "4")});
    let bad = [json!({}), json!({"resource": "ward/4"}), json!({"action": {"name": 7}}), json!(7)];
    for item in bad {
        let batch = with(defaults.clone(), "evaluations", json!([good, item, good]));
        let (status, reply) = evaluate(&cluster, "evaluations", &batch).await;
        let answers = &reply["evaluations"];
        assert_eq!(status, 200, "{item}: {reply}");
        assert_eq!([0, 1, 2].map(|nth| &answers[nth]["decision"]), [true, false, true]);
        assert_eq!(answers[1]["context"]["error"]["status"], 400);
    }
}

/// All the results of a search, read two at a time and from each node in turn.
async fn search(cluster: &Cluster, sought: &str, mut asked: Value) -> Value {
    let path = format!("/access/v1/search/{sought}");
    let mut results = Vec::new();
    asked["page"] = json!({"limit": 2});
    for node in (0..3).cycle() {
        let (status, page) = reply(cluster.http(node, Method::POST, &path).json(&asked)).await;
        assert_eq!(status, 200, "{page}");
        results.extend(page["results"].as_array().unwrap().iter().cloned());
        asked["page"]["token"] = page["page"]["next_token"].clone();
        if asked["page"]["token"] == "" {
            break;
        }
    }
    results.into()
}

#[tokio::test]
async fn searches_list_what_evaluations_allow() {
    let cluster = Cluster::start(0).await;
    let join = |subject| json!({"op": "join", "subject": subject, "group": "group/nurses"});
    let under = |resource| json!({"op": "set_parent", "resource": resource, "parent": "site/1"});
    let mut changes = Vec::from(["ana", "bo", "cy", "robot/1", "user/d/e", "eve"].map(join));
    changes.extend(["ward/4", "ward/5", "ward/6", "wardrobe/1"].map(under));
    changes.extend([
        json!({"op": "suspend", "subject": "bo"}),
        json!({"op": "define_role", "role": "care", "actions": ["read", "write"]}),
        json!(Grant::new("group/nurses", "care", "site/1").unwrap().grant()),
    ]);
    cluster.write(serde_json::from_value::<Vec<Change>>(changes.into()).unwrap()).await;

    let subjects = |kind| with(reads("", "4"), "subject", json!({"type": kind}));
    let users = ["ana", "cy", "eve", "d/e"].map(|id| entity("user", id));
    assert_eq!(search(&cluster, "subject", subjects("user")).await, json!(users));
    assert_eq!(search(&cluster, "subject", subjects("robot")).await, json!([entity("robot", "1")]));
    assert_eq!(search(&cluster, "subject", subjects("comet")).await, json!([]));
    let wards = ["4", "5", "6"].map(|id| entity("ward", id));
    assert_eq!(search(&cluster, "resource", reads("ana", "")).await, json!(wards));
    let actions = ["care", "read", "write"].map(|name| json!({"name": name}));
    assert_eq!(search(&cluster, "action", reads("ana", "4")).await, json!(actions));
    for sought in ["resource", "action"] {
        assert_eq!(search(&cluster, sought, reads("bo", "4")).await, json!([]));
    }
    let without_id = cluster.http(0, Method::POST, "/access/v1/search/subject");
    assert_eq!(reply(without_id.json(&reads("", ""))).await.0, 400);
}

#[tokio::test]
async fn a_pages_token_goes_on_only_with_its_own_search() {
    let cluster = Cluster::start(0).await;
    let wards = ["ward/4", "ward/5"];
    let grants = ["ana", "bo"].map(|who| wards.map(|it| Grant::new(who, "read", it).unwrap()));
    cluster.write(grants.concat().into_iter().map(Grant::grant)).await;
    let page = async |sought: &str, asked: Value, page: Value| {
        let request = cluster.http(0, Method::POST, &format!("/access/v1/search/{sought}"));
        reply(request.json(&with(asked, "page", page))).await
    };
    let asked = reads("ana", "4");
    let first = page("resource", asked.clone(), json!({"limit": 1})).await.1;
    let next = json!({"token": first["page"]["next_token"]});
    let second = page("resource", asked.clone(), next.clone()).await.1;
    assert_eq!(second["results"], json!([entity("ward", "5")]));
    for (sought, other) in [
        ("resource", reads("bo", "4")),
        ("resource", with(asked.clone(), "action", json!({"name": "write"}))),
        ("resource", with(asked.clone(), "resource", entity("bed", "4"))),
        ("subject", asked),
    ] {
        assert_eq!(page(sought, other.clone(), next.clone()).await.0, 400, "{sought}: {other}");
    }
}

#[tokio::test]
async fn discovery_names_this_agent_and_the_nodes() {
    let cluster = Cluster::start_with(|config| {
        config.servers = 1;
        config.server.args = vec!["--search-url=https://inforce.example/".into()];
    })
    .await;
    let here = cluster.server(0).url.clone().unwrap();
    let (_, found) =
        reply(agent(&cluster, Method::GET, "/.well-known/authzen-configuration")).await;
    assert_eq!(found["policy_decision_point"], here);
    assert_eq!(found["access_evaluations_endpoint"], format!("{here}/access/v1/evaluations"));
    assert_eq!(found["search_action_endpoint"], "https://inforce.example/access/v1/search/action");
}

#[tokio::test]
async fn forward_auth_takes_each_name_once_and_as_it_is() {
    let cluster = Cluster::start(1).await;
    cluster.write([reader("zoë").grant()]).await;
    let subjects: [(&[&[u8]], u16); 5] = [
        (&["zoë".as_bytes()], 200),
        (&[b"zo%C3%AB"], 403),
        (&[b"zo\xEB"], 400),
        (&["zoë".as_bytes(), b"bo"], 400),
        (&[], 400),
    ];
    for (subjects, status) in subjects {
        let request = agent(&cluster, Method::DELETE, "/v1/forward-auth")
            .header("Inforce-Action", "read")
            .header("Inforce-Resource", "ward/4");
        let request = subjects.iter().fold(request, |it, name| it.header("Inforce-Subject", *name));
        assert_eq!(request.send().await.unwrap().status(), status, "{subjects:?}");
    }
}

#[tokio::test]
async fn forward_auth_never_answers_from_the_grants_when_a_store_was_meant() {
    let cluster = Cluster::start(1).await;
    cluster.write([Grant::new("user:ana", "read", "chart:1").unwrap().grant()]).await;
    for (path, store, status) in [
        ("/v1/forward-auth", None, 200),
        ("/v1/forward-auth", Some("ehr"), 400),
        ("/stores/ehr/v1/forward-auth", None, 404),
        ("/stores/%FF/v1/forward-auth", None, 400),
        // Envoy appends its client's path.
        ("/v1/forward-auth/", None, 200),
        ("/v1/forward-auth/stores/ehr/caf%E9?page=2", None, 200),
        ("/v1/forward-auth/chart/1", Some("ehr"), 400),
        ("/stores/ehr/v1/forward-auth/v1/forward-auth", None, 404),
    ] {
        let request = agent(&cluster, Method::PUT, path)
            .header("Inforce-Subject", "user:ana")
            .header("Inforce-Action", "read")
            .header("Inforce-Resource", "chart:1");
        let request = store.into_iter().fold(request, |it, name| it.header("Inforce-Store", name));
        assert_eq!(request.send().await.unwrap().status(), status, "{path} {store:?}");
    }
}
