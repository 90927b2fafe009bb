//! Plans and links on a running cluster: the commands, an agent, a neighbour and a restart.

use std::fs;
use std::time::Duration;

use inforce_worker::{Cache, Demand, Fallback, Given, Question, Refusal, Scope, Wait};
use reqwest::Method;
use serde_json::{Value, json};

use crate::harness::{Cluster, http, inforce, reply};

const MODEL: &str = include_str!("../../../../examples/ward-records/model.json");

async fn hospital() -> Cluster {
    let cluster = Cluster::start(2).await;
    fs::write(cluster.dir().join("model.json"), MODEL).unwrap();
    for line in [
        "store create ehr",
        "model write ehr model.json",
        "store supply ehr chart#ward",
        "grant user:ana nurse ward:4 --store ehr",
    ] {
        cluster.inforce(line).run().await.succeeded();
    }
    // No node can see whether a row has this chart, so the block is in force and not verified.
    let block = cluster.inforce("grant user:ana blocked chart:203 --store ehr").run().await;
    block.ended(3, "rows may still give access");
    cluster
}

async fn post(cluster: &Cluster, route: &str, mut body: Value) -> (u16, Value) {
    body["wait_ms"] = 30_000.into();
    let url = cluster.server(0).url.clone().unwrap();
    reply(http(Method::POST, format!("{url}/v1/{route}")).json(&body)).await
}

/// Runs a command against each server's cache, and with only a neighbour.
async fn everywhere(cluster: &Cluster, line: &str, code: i32, words: &str) {
    let command = |way| inforce(&format!("{line} --wait 30s --json {way}"));
    for server in cluster.servers() {
        command("--cache").arg(&server.cache).run().await.ended(code, words);
    }
    command("--fallback")
        .arg(cluster.server(0).url.as_ref().unwrap())
        .run()
        .await
        .ended(code, words);
}

fn request() -> Value {
    json!({"store": "ehr", "subject": "user:ana", "action": "can_read", "type": "chart",
        "columns": {"ward": {"link": "ward"}}})
}

#[tokio::test]
async fn a_filter_is_in_force_on_every_server_once_a_write_returns() {
    let cluster = hospital().await;
    let plan = "plan user:ana can_read chart --store ehr --link ward";
    let filter =
        json!({"and": [{"column": "ward", "in": ["4"]}, {"column": "id", "not_in": ["203"]}]});
    everywhere(&cluster, plan, 0, &filter.to_string()).await;
    assert_eq!(post(&cluster, "plan", request()).await.1["filter"], filter);

    let mut as_sql = request();
    as_sql["format"] = "postgresql".into();
    as_sql["table"] =
        json!({"id": {"sql": "c.id", "type": "integer"}, "ward": {"type": "integer"}});
    assert_eq!(post(&cluster, "plan", as_sql).await.1["sql"]["params"], json!([["4"], ["203"]]));
    everywhere(&cluster, &format!("{plan} --format cerbos"), 0, "request.resource.attr.ward").await;

    cluster.inforce("revoke user:ana nurse ward:4 --store ehr").run().await.succeeded();
    everywhere(&cluster, plan, 0, r#""filter":false"#).await;
}

#[tokio::test]
async fn a_forgotten_link_is_an_error_in_every_interface() {
    let cluster = hospital().await;
    let check = "check user:ana can_read chart:17 --store ehr";
    everywhere(&cluster, &format!("{check} --link ward=ward:4"), 0, "allow").await;
    everywhere(&cluster, &format!("{check} --link chart:17#ward=ward:5"), 1, "deny").await;
    everywhere(&cluster, &format!("{check} --link ward="), 1, "deny").await;
    everywhere(&cluster, check, 2, "missing_link").await;
    everywhere(&cluster, "plan user:ana can_read chart --store ehr", 2, "missing_link").await;

    let mut check = json!({"store": "ehr", "subject": "user:ana", "action": "can_read", "resource": "chart:17"});
    let mut plan = request();
    plan["columns"] = json!({});
    for (route, body) in [("check", check.clone()), ("plan", plan)] {
        let (status, problem) = post(&cluster, route, body).await;
        assert_eq!((status, &problem["type"]), (400, &json!("missing_link")), "{problem}");
    }
    check["links"] = json!({"chart:17#ward": ["ward:4"]});
    assert_eq!(post(&cluster, "check", check).await.1["decision"], "allow");

    cluster.inforce("grant ward:4 ward chart:17 --store ehr").run().await.ended(1, "is supplied");
    cluster.inforce("store list").run().await.ended(0, "chart#ward is supplied");
    let past = "audit explain user:ana can_read chart:17 --store ehr --at";
    let ran = cluster.inforce(past).arg(jiff::Timestamp::now().to_string()).run().await;
    assert!(ran.stderr.contains("chart#ward"), "{}{}", ran.stdout, ran.stderr);
}

#[tokio::test]
async fn grants_take_a_parent_from_the_row() {
    let cluster = Cluster::start(1).await;
    for line in ["grant ana read site/north", "set-parent ward/4 site/north"] {
        cluster.inforce(line).run().await.succeeded();
    }
    let filter = json!({"column": "ward", "in": ["4"]}).to_string();
    everywhere(&cluster, "plan ana read chart/ --link ward,kind=ward/", 0, &filter).await;
    everywhere(&cluster, "check ana read chart/17 --parent ward/4", 0, "allow").await;
    everywhere(&cluster, "check ana read chart/17 --parent ward/5", 1, "deny").await;
}

#[tokio::test]
async fn a_server_without_a_lease_refuses_to_plan() {
    let cluster = hospital().await;
    cluster.nodes().iter().for_each(|node| node.kill());
    let url = cluster.server(0).url.clone().unwrap();
    let mut body = request();
    body["wait_ms"] = 0.into();
    let plan = || reply(http(Method::POST, format!("{url}/v1/plan")).json(&body));
    crate::harness::eventually("the lease lapses", async || plan().await.0 == 503).await;
    let line = "plan user:ana can_read chart --store ehr --link ward --wait 0s --cache";
    inforce(line).arg(&cluster.server(0).cache).run().await.ended(75, "refused");
}

#[tokio::test]
async fn a_page_of_links_is_answered_and_a_call_that_is_too_large_shuns_no_neighbour() {
    let cluster = hospital().await;
    let server = cluster.server(0);
    let patience = Duration::from_secs(30);
    let urls = Vec::from_iter(server.url.clone());
    let agent = Fallback { urls, timeout: Some(patience), ..Fallback::default() };
    let remote = Cache::detached().with_fallback(&agent).unwrap();

    let charts = Vec::from_iter((0..450).map(|it| format!("chart:{it}")));
    let mut given = Given::default();
    for (nth, chart) in charts.iter().enumerate() {
        given.links.add(&format!("{chart}#ward"), [format!("ward:{}", nth % 5)]);
    }
    let mut moved = Given::default();
    moved.links.add("chart:4#ward", ["ward:5"]);
    let question = |chart, given| Question {
        scope: Some(Scope { given: Some(given), ..Scope::new("ehr") }),
        ..Question::new("user:ana", "can_read", chart)
    };
    let ask = |cache: &Cache, questions: &[Question]| {
        let mut allowed = vec![false; questions.len()];
        let demand = Demand { at_least: None, wait: Wait::For(patience) };
        cache.check_many(questions, &mut allowed, demand).map(|_| allowed)
    };
    let page = Vec::from_iter(charts.iter().map(|it| question(it, &given)));
    for cache in [&Cache::open(&server.cache), &remote] {
        assert_eq!(ask(cache, &page), Ok(Vec::from_iter((0..450).map(|it| it % 5 == 4))));
        let mixed = [page[4], question("chart:4", &moved), page[4]];
        assert_eq!(ask(cache, &mixed), Ok(vec![true, false, true]));
    }

    let unshared = [&page[..], &[question("chart:4", &moved)]].concat();
    let demand = Demand { at_least: None, wait: Wait::For(Duration::ZERO) };
    let outcome = remote.check_many(&unshared, &mut [false; 451], demand);
    assert_eq!(outcome.err(), Some(Refusal::TooManyQuestions.into()));
    assert!(!remote.explain(Refusal::NoNeighbour).contains(';'), "the neighbour has not failed");
}

#[tokio::test]
async fn an_explanation_takes_the_link_that_it_asks_for() {
    let cluster = Cluster::start(0).await;
    std::fs::write(cluster.dir().join("model.json"), MODEL).unwrap();
    for line in [
        "store create ehr",
        "model write ehr model.json",
        "store supply ehr chart#ward",
        "grant hospital:north hospital ward:4 --store ehr",
        "grant user:ana auditor hospital:north --store ehr",
    ] {
        cluster.inforce(line).run().await.succeeded();
    }
    let then = cluster.client.time().await.unwrap() + std::time::Duration::from_millis(1);
    for command in ["explain".to_owned(), format!("audit explain --at {then}")] {
        let explain = |flags| {
            cluster
                .inforce(&format!("{command} user:ana can_read chart:1 --store ehr {flags}"))
                .run()
        };
        explain("").await.ended(1, "give its link");
        for tuple in ["user:ana auditor hospital:north", "ward:4 ward chart:1"] {
            explain("--link ward=ward:4").await.ended(0, tuple);
        }
        explain("--link ward=ward:5").await.ended(0, "ward:5#");
        assert_eq!(explain("--link ward=ward:5 --json").await.json()["decision"], "deny");
        explain("--link ward").await.ended(2, "RELATION=USER");
    }
}
