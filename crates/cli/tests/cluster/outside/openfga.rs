//! OpenFGA's own suites, command line, SDKs and server, against a real cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use axum::Router;
use axum::http::{HeaderMap, Uri};
use bytes::Bytes;
use inforce_api::Timestamp;
use inforce_local::Port;
use reqwest::Method;
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::process::Command;

use super::passes;
use crate::harness::{Cluster, Ran, eventually, http};
use crate::openfga::{Store, changing, hospital, key};

const LAB: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../lab/openfga");
const INSTALLED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/openfga");

/// How the suites word a failure in which we allowed, or listed, what they did not.
const TOO_GENEROUS: [&str; 3] =
    ["expected: false", "extra elements in list B", "should not contain"];

/// OpenFGA 1.23 refuses these models too, unless it is started with an experimental flag.
const EXPERIMENTAL: &str = "inline_expression";

/// A program that is configured as OpenFGA's clients usually are.
fn client(cluster: &Cluster, program: &str) -> Command {
    let mut command = Command::new(program);
    command.env("FGA_API_URL", &cluster.nodes()[0].url).env("FGA_API_TOKEN", cluster.token());
    command.env("CHECK_URL", cluster.server(0).url.as_ref().unwrap()).env("NO_PROXY", "*");
    command
}

/// The verdict and the output of each of Go's tests that has no subtests.
fn leaves(events: &str) -> BTreeMap<String, (String, String)> {
    let mut tests = BTreeMap::<String, (String, String)>::new();
    for event in events.lines().map(|line| line.parse::<Value>().unwrap()) {
        let Some(name) = event["Test"].as_str() else { continue };
        let (verdict, output) = tests.entry(name.to_owned()).or_default();
        match event["Output"].as_str() {
            Some(line) => output.push_str(line),
            None => *verdict = crate::openfga::text(&event["Action"]),
        }
    }
    let parents = tests.keys().filter_map(|name| Some(name.rsplit_once('/')?.0.to_owned()));
    let parents = BTreeSet::from_iter(parents);
    tests.retain(|name, (verdict, output)| {
        // A parent has failed on its own account only if it says why.
        !parents.contains(name) || verdict == "fail" && output.contains("Error Trace")
    });
    tests
}

#[tokio::test]
#[ignore = "needs OpenFGA's suites: run `cargo xtask test openfga`"]
async fn its_own_suites_pass() {
    let cluster = Cluster::start(1).await;
    let mut suites = client(&cluster, "go");
    suites.args("tool test2json openfga-suites -test.v=test2json -test.parallel=4".split(' '));
    let tests = leaves(&String::from_utf8(suites.output().await.unwrap().stdout).unwrap());
    let with = |wanted| tests.iter().filter(move |(_, (verdict, _))| verdict == wanted);

    let exceptions = fs::read_to_string(format!("{LAB}/exceptions.txt")).unwrap();
    let exceptions = BTreeSet::from_iter(exceptions.lines().filter(|it| it.starts_with("Test")));
    for (name, (_, output)) in with("fail") {
        assert!(exceptions.contains(&**name), "{output}");
        assert!(!TOO_GENEROUS.iter().any(|words| output.contains(words)), "{output}");
    }
    assert_eq!(BTreeSet::from_iter(with("fail").map(|(name, _)| &**name)), exceptions);

    let passed = with("pass").count();
    let skipped = with("skip").count();
    let failed = with("fail").filter(|(name, _)| !name.contains(EXPERIMENTAL)).count();
    println!("{passed} passed, {failed} failed, {skipped} skipped by the suites themselves");
    assert_eq!(passed + skipped + exceptions.len(), 4_933, "the suites did not all run");
    assert!(100 * passed >= 99 * (passed + failed));
}

#[tokio::test]
#[ignore = "needs OpenFGA's clients: run `cargo xtask test openfga`"]
async fn its_cli_and_sdks_work_unchanged() {
    let cluster = Cluster::start(1).await;
    fs::write(cluster.dir().join("model.json"), hospital().to_string()).unwrap();
    let python = format!("{INSTALLED}/bin/python");
    for (program, script) in [("bash", "cli.sh"), (&python, "sdk.py"), ("node", "sdk.cjs")] {
        let mut run = client(&cluster, program);
        run.arg(format!("{LAB}/{script}")).env("NODE_PATH", format!("{INSTALLED}/node_modules"));
        assert!(passes(&cluster, &mut run).await.ends_with("done\n"), "{script} stopped early");
    }
}

/// A real OpenFGA, in memory, and a store in it.
async fn openfga() -> (impl Sized, Store) {
    let ports = [(); 2].map(|()| Port::any().unwrap());
    let [http_at, grpc_at] = ports.each_ref().map(|port| port.address().to_string());
    let mut server = Command::new("openfga");
    server.args([
        "run",
        "--http-addr",
        &http_at,
        "--grpc-addr",
        &grpc_at,
        "--metrics-enabled=false",
    ]);
    server.args([
        "--playground-enabled=false",
        "--authn-method=preshared",
        "--authn-preshared-keys=key",
    ]);
    inforce_local::tether(server.as_std_mut()).unwrap();
    let server =
        server.stdout(Stdio::null()).stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap();
    let url = format!("http://{http_at}");
    eventually("OpenFGA is up", async || {
        let health = http(Method::GET, format!("{url}/healthz")).send().await;
        health.is_ok_and(|reply| reply.status().is_success())
    })
    .await;
    ((server, ports), Store::create(&url, "key").await)
}

#[tokio::test]
#[ignore = "needs OpenFGA's server: run `cargo xtask test openfga`"]
async fn a_running_store_is_migrated() {
    let cluster = Cluster::start(0).await;
    let (_server, theirs) = openfga().await;
    for nth in 0..60 {
        theirs.change("writes", (0..100).map(|id| format!("user:{id} treats patient:{nth}"))).await;
    }
    let shapes =
        ["user:bo treats patient:1 17", "user:* treats patient:2", "user:1 blocked patient:1"];
    let links =
        ["team:a#member treats patient:1", "user:cy member team:a", "patient:1 patient chart:1"];
    theirs.change("writes", [&shapes[..], &links, &["user:old reader chart:1"]].concat()).await;
    // Only the older model admits the last tuple.
    let mut newer = hospital();
    newer["type_definitions"][3]["metadata"]["relations"]["reader"]["directly_related_user_types"] =
        json!([{"type": "team", "relation": "member"}]);
    assert_eq!(theirs.post("authorization-models", &newer).await.0, 201);

    let ours = Store { token: cluster.token().into(), ..theirs.at(&cluster.nodes()[0].url) };
    let from = deleting_between_pages(theirs.clone()).await;
    let migrate = |flags| {
        let line = format!("store migrate {} --from {from} {flags}", theirs.id);
        cluster.inforce(&line).env("FGA_API_TOKEN", "key")
    };
    migrate("").env("FGA_API_TOKEN", "guess").run().await.ended(1, "401");
    migrate("").run().await.ended(0, "2 models");
    expect_alike(&theirs, &ours).await;
    migrate("").run().await.ended(1, "that id is in use");
    assert_eq!(ours.read(&Value::Null).await.len(), 5_997);

    cluster.inforce("store delete hospital").run().await.succeeded();
    let again = json!({"op": "create_store", "name": "hospital", "id": theirs.id});
    let mut trial = inforce_api::WriteRequest::new(vec![serde_json::from_value(again).unwrap()]);
    trial.dry_run = true;
    eventually("the id is free", async || cluster.client.write(&trial).await.is_ok()).await;
    let following = Ran::wait(migrate("--follow").spawn());
    for nth in 0..60 {
        let mut write =
            changing("deletes", (0..40).map(|id| format!("user:{id} treats patient:{nth}")));
        write["writes"] = json!({"tuple_keys": [key(&format!("user:50 blocked patient:{nth}"))]});
        assert_eq!(theirs.post("write", &write).await.0, 200);
    }
    assert_eq!(theirs.post("authorization-models", &hospital()).await.0, 201);
    theirs.change("writes", ["user:last reader chart:1"]).await;
    let last = json!({"tuple_key": key("user:last reader chart:1")});
    let caught_up = eventually("the copy has caught up", async || {
        ours.post("check", &last).await.1["allowed"] == true
            && ours.read(&Value::Null).await == theirs.read(&Value::Null).await
    });
    tokio::select! {
        ended = following => panic!("{ended:?}"),
        () = caught_up => {}
    }
    expect_alike(&theirs, &ours).await;
}

/// The URL of a proxy to `store`, whose 6,007 tuples are in memory and so are paged by offset.
///
/// It deletes 5 tuples after the first page, so that 5 others are passed over. It deletes 5 more after
/// the last but one, so that the pages never end. Its clock cancels the command's margin of 60 s.
async fn deleting_between_pages(store: Store) -> String {
    tokio::time::sleep(Duration::from_secs(1)).await;
    let pages = Arc::new(AtomicUsize::new(0));
    let forward = move |method: Method, uri: Uri, headers: HeaderMap, body: Bytes| async move {
        let request = http(method, format!("{}{uri}", store.url)).headers(headers).body(body);
        let reply = request.send().await.unwrap();
        if uri.path().ends_with("/read")
            && let page @ (0 | 59) = pages.fetch_add(1, Ordering::Relaxed)
        {
            store
                .change("deletes", (90..95).map(|id| format!("user:{id} treats patient:{page}")))
                .await;
        }
        let date = Timestamp::now() + Duration::from_secs(60);
        let date = date.strftime("%a, %d %b %Y %T GMT").to_string();
        (reply.status(), [("date", date)], reply.bytes().await.unwrap())
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, Router::new().fallback(forward)).into_future());
    url
}

/// Both must have the same tuples and models, and give the same answers under each model.
async fn expect_alike(theirs: &Store, ours: &Store) {
    let patterns = [
        Value::Null,
        json!({"object": "patient:1"}),
        json!({"object": "patient:", "user": "user:50", "relation": "treats"}),
        key("team:a#member treats patient:1"),
    ];
    for pattern in patterns {
        assert_eq!(ours.read(&pattern).await, theirs.read(&pattern).await);
    }
    let models = async |store: &Store| {
        let models = store.get("authorization-models").await.1["authorization_models"].take();
        Vec::from_iter(models.as_array().unwrap().iter().map(|model| model["id"].clone()))
    };
    assert_eq!(models(ours).await, models(theirs).await);
    for model in models(theirs).await {
        for (endpoint, mut question) in questions() {
            question["authorization_model_id"] = model.clone();
            question["context"] = json!({"hour": 9});
            let (expected, got) =
                tokio::join!(theirs.post(endpoint, &question), ours.post(endpoint, &question));
            assert_eq!((got.0, canonical(got.1)), (200, canonical(expected.1)), "{question}");
        }
    }
}

fn questions() -> Vec<(&'static str, Value)> {
    let mut questions = Vec::new();
    for user in ["user:1", "user:50", "user:bo", "user:cy", "user:old"] {
        questions.push(("check", json!({"tuple_key": key(&format!("{user} reader chart:1"))})));
        questions
            .push(("list-objects", json!({"user": user, "relation": "reader", "type": "patient"})));
    }
    for (object, relation) in
        [("chart:1", "reader"), ("patient:1", "reader"), ("patient:1", "treats")]
    {
        questions.push(("expand", json!({"tuple_key": {"object": object, "relation": relation}})));
    }
    let chart = json!({"type": "chart", "id": "1"});
    let users = json!({"object": chart, "relation": "reader", "user_filters": [{"type": "user"}]});
    questions.push(("list-users", users));
    questions
}

/// Without the order of lists, or fields that are empty.
fn canonical(value: Value) -> Value {
    match value {
        Value::Array(items) => {
            let mut items = Vec::from_iter(items.into_iter().map(canonical));
            items.sort_by_cached_key(Value::to_string);
            items.into()
        }
        Value::Object(fields) => {
            let given = fields.into_iter().filter(|(_, value)| *value != "");
            given.map(|(name, value)| (name, canonical(value))).collect()
        }
        other => other,
    }
}
