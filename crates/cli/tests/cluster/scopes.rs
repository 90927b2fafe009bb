//! Servers and relays that hold only some stores: what they answer, and how their scopes change.

mod secrecy;

use inforce_local::Server;
use inforce_worker::{
    CheckError, Demand, PrivateCache, PrivateConfig, Question, Scope, Unanswerable,
};
use reqwest::Method;
use serde_json::{Value, json};

use crate::harness::{Cluster, Page, eventually, http, reply};

const MODEL: &str = r#"{"schema_version": "1.1", "type_definitions": [{"type": "user"},
    {"type": "doc", "relations": {"viewer": {"this": {}}}, "metadata": {"relations": {"viewer":
    {"directly_related_user_types": [{"type": "user"}, {"type": "user", "wildcard": {}}]}}}}]}"#;

fn viewer(store: &str, user: &str, doc: &str) -> Value {
    json!({"op": "write_tuple", "store": store, "user": format!("user:{user}"),
        "relation": "viewer", "object": format!("doc:{doc}")})
}

/// A question about `user` and `doc:1`, or else about plain grants.
fn question(store: Option<&str>, user: &str) -> Value {
    json!({"store": store, "subject": format!("user:{user}"), "action": "viewer", "resource": "doc:1"})
}

/// The decision of a server's agent, or else the type of its problem.
async fn ask(server: &Server, store: Option<&str>, user: &str) -> String {
    let mut question = question(store, user);
    question["wait_ms"] = 30_000.into();
    let url = format!("{}/v1/check", server.url.as_ref().unwrap());
    let (_, body) = reply(http(Method::POST, url).json(&question)).await;
    body["decision"].as_str().or(body["type"].as_str()).unwrap().to_owned()
}

/// What a server says of Ana in `cafe`, in `ehr` and in the plain grants.
async fn answers(server: &Server) -> [String; 3] {
    let of_ana = async |store| ask(server, store, "ana").await;
    [of_ana(Some("cafe")).await, of_ana(Some("ehr")).await, of_ana(None).await]
}

const OUT: &str = "out_of_scope";

impl Cluster {
    async fn send_json(&self, changes: Value) {
        self.write(serde_json::from_str::<Vec<_>>(&changes.to_string()).unwrap()).await;
    }

    /// Lets Ana view `doc:1` in the stores `cafe` and `ehr`, and by a plain grant.
    async fn add_two_teams(&self) {
        for store in ["cafe", "ehr"] {
            let definition: Value = serde_json::from_str(MODEL).unwrap();
            self.send_json(json!([{"op": "create_store", "name": store}])).await;
            self.send_json(
                json!([{"op": "write_model", "store": store, "definition": definition}]),
            )
            .await;
        }
        let grant =
            json!({"op": "grant", "subject": "user:ana", "action": "viewer", "resource": "doc:1"});
        self.send_json(json!([viewer("cafe", "ana", "1"), viewer("ehr", "ana", "1"), grant])).await;
    }

    async fn scope(&self, line: &str) {
        self.inforce(&format!("cert scope {line}")).run().await.succeeded();
    }
}

#[tokio::test]
async fn a_change_of_scope_is_in_force_when_it_returns_and_outlasts_restarts() {
    let cluster = Cluster::start_with(|config| {
        config.servers = 2;
        config.node_args = vec!["--snapshot-every=5".into()];
    })
    .await;
    cluster.add_two_teams().await;
    let server = cluster.server(0);
    for (flags, expected) in [
        ("--stores cafe", ["allow", OUT, OUT]),
        ("--stores ehr --grants", [OUT, "allow", "allow"]),
        ("--everything", ["allow"; 3]),
        ("--stores cafe,ehr", ["allow", "allow", OUT]),
    ] {
        cluster.scope(&format!("server-1 {flags}")).await;
        assert_eq!(answers(&server).await, expected, "{flags}");
        assert_eq!(answers(&cluster.server(1)).await, ["allow"; 3]);
    }

    // Its checkpoint has the earlier scope.
    eventually("it has a checkpoint", async || server.data.join("checkpoint").exists()).await;
    server.kill();
    cluster.scope("server-1 --stores cafe").await;
    for filler in 0..10 {
        cluster.send_json(json!([viewer("ehr", "bo", &filler.to_string())])).await;
    }
    cluster.nodes().iter().for_each(|node| node.restart().unwrap());
    server.start().unwrap();
    cluster.wait_for_servers(&cluster.servers()).await.unwrap();
    assert_eq!(answers(&server).await, ["allow", OUT, OUT]);

    // A lock-out reaches it through a group whose name it is never told.
    let join = |subject, group| json!({"op": "join", "subject": subject, "group": group});
    let joins = [join("cy", "group/temps"), join("group/temps", "group/agency")];
    cluster.send_json(json!([viewer("cafe", "*", "1"), joins[0], joins[1]])).await;
    assert_eq!(ask(&server, Some("cafe"), "cy").await, "allow");
    cluster.send_json(json!([{"op": "suspend", "subject": "group/agency"}])).await;
    assert_eq!(ask(&server, Some("cafe"), "cy").await, "deny");

    let status = cluster.inforce("status --json").run().await.json();
    let scope = json!({"stores": ["cafe"], "grants": false, "servers": ["server-1"], "relays": []});
    assert_eq!(status["scopes"], json!([scope]));
    assert!(cluster.inforce("status").run().await.stdout.contains("cafe   server-1"));
    let misspelt = cluster.inforce("cert scope server-1 --stores cafes").run().await;
    misspelt.ended(2, "cafes: there is no such store");
    cluster.inforce("cert scope servre-1 --grants").run().await.ended(0, "lists no servre-1");

    // Another store of the same name is another team's.
    cluster.send_json(json!([{"op": "delete_store", "store": "cafe"}])).await;
    cluster.send_json(json!([{"op": "create_store", "name": "cafe"}])).await;
    assert_eq!(answers(&server).await, [OUT; 3]);
}

#[tokio::test]
async fn no_interface_answers_a_question_outside_the_scope() {
    let cluster = Cluster::start(1).await;
    cluster.add_two_teams().await;
    cluster.scope("server-1 --stores cafe").await;
    let server = cluster.server(0);
    assert_eq!(answers(&server).await, ["allow", OUT, OUT]);

    let key = json!({"user": "user:ana", "relation": "viewer", "object": "doc:1"});
    let authzen = json!({"subject": {"type": "user", "id": "ana"}, "action": {"name": "viewer"},
        "resource": {"type": "doc", "id": "1"}});
    let mut under_parent = question(None, "ana");
    under_parent["parents"] = json!(["doc:0"]);
    let mut requests = vec![("/v1/check".to_owned(), under_parent)];
    for store in [None, Some("ehr"), Some("nowhere")] {
        let base = store.map_or(String::new(), |store| format!("/stores/{store}"));
        let plan =
            json!({"store": store, "subject": "user:ana", "action": "viewer", "type": "doc"});
        requests.extend([
            (
                "/v1/checks".into(),
                json!({"checks": [question(Some("cafe"), "ana"), question(store, "ana")]}),
            ),
            ("/v1/plan".into(), plan),
            (format!("{base}/access/v1/evaluation"), authzen.clone()),
            (format!("{base}/access/v1/evaluations"), json!({"evaluations": [authzen]})),
            (format!("{base}/v1/forward-auth"), json!({})),
        ]);
        if store.is_some() {
            let batch = json!({"checks": [{"correlation_id": "1", "tuple_key": key}]});
            requests.push((format!("{base}/check"), json!({"tuple_key": key})));
            requests.push((format!("{base}/batch-check"), batch));
        }
    }
    for (path, body) in requests {
        let request = http(Method::POST, format!("{}{path}", server.url.as_ref().unwrap()))
            .header("Inforce-Subject", "user:ana")
            .header("Inforce-Action", "viewer")
            .header("Inforce-Resource", "doc:1");
        let (status, problem) = reply(request.json(&body)).await;
        assert_eq!((status, problem["type"].as_str()), (421, Some(OUT)), "{path}: {problem}");
    }

    for line in ["check user:ana viewer doc:1", "check user:ana viewer doc:1 --store ehr"] {
        let ran = cluster.inforce(line).arg("--cache").arg(&server.cache).run().await;
        ran.ended(2, "outside this server's scope");
    }
    let probe = cluster.inforce("probe --rounds 1").run().await;
    probe.ended(0, "1 right, 0 refused");

    let tls = server.tls.clone();
    let nodes = cluster.node_addresses();
    let config = PrivateConfig { tls, nodes, site: None, routes: Vec::new(), lease: None };
    let private = PrivateCache::start(config).unwrap();
    let outside = Err(CheckError::Unanswerable(Unanswerable::OutOfScope));
    for (store, expected) in [(Some("cafe"), Ok(true)), (Some("ehr"), outside), (None, outside)] {
        let question = Question::new("user:ana", "viewer", "doc:1");
        let question = Question { scope: store.map(Scope::new), ..question };
        eventually("the private cache is current", async || {
            let answer = private.ask(question, Demand::default()).map(|it| it.allowed);
            assert!(answer == expected || answer.is_err_and(|it| it.is_retryable()), "{answer:?}");
            answer == expected
        })
        .await;
    }
}

#[tokio::test]
async fn neighbours_stand_in_only_within_the_scope_and_one_that_lacks_a_store_is_passed_over() {
    let cluster = Cluster::start(3).await;
    cluster.add_two_teams().await;
    cluster.scope("server-1 --stores cafe").await;
    cluster.scope("server-2 --stores ehr").await;
    let [own, narrow, whole] = [0, 1, 2].map(|nth| cluster.server(nth));
    assert_eq!(answers(&own).await, ["allow", OUT, OUT]);
    assert_eq!(answers(&narrow).await, [OUT, "allow", OUT]);
    own.freeze();
    cluster.send_json(json!([viewer("cafe", "bo", "1")])).await;

    let check = async |store: &str, neighbours: &[&Server]| {
        let check =
            cluster.inforce(&format!("check user:ana viewer doc:1 --store {store} --cache"));
        let urls = neighbours.iter().map(|it| format!("--fallback={}", it.url.as_ref().unwrap()));
        urls.fold(check.arg(&own.cache), |check, url| check.arg(url)).run().await.code
    };
    assert_eq!(check("cafe", &[&narrow, &whole]).await, Some(0));
    assert_eq!(check("cafe", &[&narrow]).await, Some(75));
    assert_eq!(check("ehr", &[&narrow, &whole]).await, Some(75));
}

#[tokio::test]
async fn a_scoped_relay_serves_those_whom_it_covers_and_the_others_turn_to_the_nodes() {
    let cluster = Cluster::start_with(|config| {
        config.sites = 1;
        config.servers = 2;
    })
    .await;
    cluster.add_two_teams().await;
    cluster.inforce("cert scope relay-1 --stores cafe").run().await.ended(2, "add --relays");
    cluster.scope("relay-1 relay-2 --relays --stores cafe --grants").await;
    cluster.scope("server-1 --stores cafe").await;
    let follows = async |server: &str, relay: &str| {
        eventually(&format!("{server} follows a {relay}"), async || {
            let caches = cluster.client.status().await.unwrap().caches;
            caches.iter().any(|it| it.name.as_str() == server && it.relay.starts_with(relay))
        })
        .await;
    };
    assert_eq!(answers(&cluster.server(0)).await, ["allow", OUT, OUT]);
    follows("server-1", "relay").await;
    follows("server-2", "node").await;
    cluster.send_json(json!([viewer("cafe", "bo", "1"), viewer("ehr", "bo", "1")])).await;
    assert_eq!(ask(&cluster.server(0), Some("cafe"), "bo").await, "allow");
    assert_eq!(ask(&cluster.server(1), Some("ehr"), "bo").await, "allow");

    cluster.scope("server-1 --stores ehr").await;
    assert_eq!(answers(&cluster.server(0)).await, [OUT, "allow", OUT]);
    cluster.scope("relay-1 relay-2 --relays --everything").await;
    follows("server-2", "relay").await;
    assert_eq!(answers(&cluster.server(1)).await, ["allow"; 3]);
}

#[tokio::test]
async fn the_page_takes_a_second_team_from_nothing_to_its_first_check() {
    let cluster = Cluster::start(0).await;
    let page = include_str!("../../../../docs/teams.md");
    let page = page.replace("/dev/shm", &cluster.regions().display().to_string());
    let mut shell = cluster.shell();
    let node = &cluster.nodes()[0].address;
    shell.run(&format!("NODE={node}; export INFORCE_CLOCK=steady; trap 'kill $!' EXIT")).await;
    Page::of(&page).whole().replay(&mut shell).await;
    shell.exit().await;
}

#[tokio::test]
async fn a_server_whose_scope_changes_loads_from_the_nodes_while_its_relays_are_cut_off() {
    let cluster = Cluster::start_with(|config| {
        config.sites = 1;
        config.servers = 1;
        config.proxied_relays = true;
    })
    .await;
    cluster.add_two_teams().await;
    let server = cluster.server(0);
    for relay in cluster.relays().iter() {
        let has_state = async || crate::relays::metric(relay, "region_position").await > 0;
        eventually("the relay has the state", has_state).await;
    }
    let leads = |one: &str, other: &str| one.starts_with("relay") && other.starts_with("node");
    let cut = inforce_faults::Flow::Cut;
    cluster.network.set_where(|from, to| leads(from, to) || leads(to, from), cut);
    cluster.scope("server-1 --stores cafe").await;
    let is_scoped = async || answers(&server).await == ["allow", OUT, OUT];
    eventually("the server has its new scope", is_scoped).await;
}
