//! Each kind of caller attacks every route that the routers have. Memory stays within the bounds of
//! docs/quotas.md, and others still get through.

mod owners;
mod stateful;

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::{join_all, select_all};
use inforce_api::{Change, Grant, WriteRequest};
use inforce_faults::{Hoarder, Unread};
use inforce_local::Process;
use reqwest::Method;
use serde_json::{Value, json};

use crate::harness::{Cluster, eventually, http, reply};
use crate::openfga::Store;

const MIB: usize = 1 << 20;

const METHODS: [Method; 6] =
    [Method::GET, Method::HEAD, Method::POST, Method::PUT, Method::PATCH, Method::DELETE];

/// What strangers together, one administrator, and one connection to an agent may hold.
const STRANGERS_BYTES: usize = 64 * MIB;
const ADMINISTRATOR_BYTES: usize = 512 * MIB;
const WORKER_BYTES: usize = 256 * MIB;

/// For what the allocator keeps, and for the work in progress.
const SLACK_BYTES: usize = 256 * MIB;

/// More than flow control lets through unread, and less than any route's limit.
static BODY: [u8; 3 * MIB] = [b' '; 3 * MIB];

/// It fits in one frame of HTTP/2 once it is compressed.
const LONG_HEADER_BYTES: usize = 20_000;

#[derive(Clone, Debug)]
struct Route {
    method: Method,
    path: String,
}

/// A server, and every request that its router knows.
struct Target<'a> {
    url: &'a str,
    process: &'a Process,
    routes: Vec<Route>,
    bytes_at_rest: usize,
}

impl<'a> Target<'a> {
    /// A routing table shows its paths as string literals. The server itself tells the methods.
    async fn new(url: &'a str, process: &'a Process, routing_table: &str) -> Self {
        let literals = routing_table.split('"').skip(1).step_by(2);
        let paths = BTreeSet::from_iter(literals.filter(|it| it.starts_with('/')).map(filled_in));
        let mut routes = Vec::new();
        let mut scout = Hoarder::connect(url, "none").await.unwrap();
        for path in paths {
            for method in METHODS {
                if scout.ask(&method, &path, 1).await.unwrap()[0].status != 405 {
                    routes.push(Route { method, path: path.clone() });
                }
            }
        }
        Self { url, process, routes, bytes_at_rest: peak_bytes(process) }
    }

    /// Attacks in each way until the server pushes back, and then runs `meanwhile`.
    async fn attack(&self, token: &str, budget: usize, meanwhile: impl AsyncFn()) {
        let mut hoarder = Hoarder::connect(self.url, token).await.unwrap();
        let began = Instant::now();
        let unread = self.leave_replies_unread(&mut hoarder, budget).await;
        assert!(unread <= budget, "{unread} bytes of replies wait");
        eprintln!("{} MiB of replies wait after {:?}", unread / MIB, began.elapsed());
        meanwhile().await;

        hoarder = Hoarder::connect(self.url, token).await.unwrap();
        self.leave_bodies_unfinished(&mut hoarder, budget).await;
        meanwhile().await;

        let grown = peak_bytes(self.process) - self.bytes_at_rest;
        eprintln!("with bodies, it has grown by {} MiB after {:?}", grown / MIB, began.elapsed());
        assert!(grown <= budget + SLACK_BYTES, "the server has grown by {} MiB", grown / MIB);
    }

    /// Asks every route, and then the one with the longest reply. Returns the bytes that wait.
    async fn leave_replies_unread(&self, hoarder: &mut Hoarder, budget: usize) -> usize {
        let bytes = |replies: &[Unread]| replies.iter().map(|it| it.bytes).sum::<usize>();
        let mut sums = Vec::new();
        for route in &self.routes {
            sums.push(bytes(&hoarder.ask(&route.method, &route.path, 8).await.unwrap()));
        }
        let (longest, _) = self.routes.iter().zip(&sums).max_by_key(|&(_, sum)| sum).unwrap();
        let mut unread = sums.iter().sum();
        while unread <= budget
            && let Ok(replies) = hoarder.ask(&longest.method, &longest.path, 128).await
            && replies.iter().all(|it| it.status != 429)
        {
            unread += bytes(&replies);
        }
        unread
    }

    /// A stranger asks every route with a long header, and then the one that repeats most of it.
    async fn leave_headers_unread(&self, budget: usize) {
        let hoarder = Hoarder::connect(self.url, "wrong").await.unwrap();
        let mut hoarder = hoarder.with_request_id(LONG_HEADER_BYTES);
        // A reply without a body has left the server by the time that its head is seen.
        let bytes = |replies: Vec<Unread>| -> usize {
            replies.iter().filter(|it| it.bytes > 0).map(|it| it.header_bytes).sum()
        };
        let mut sums = Vec::new();
        for route in &self.routes {
            sums.push(bytes(hoarder.ask(&route.method, &route.path, 1).await.unwrap()));
        }
        let (longest, &most) = self.routes.iter().zip(&sums).max_by_key(|&(_, sum)| sum).unwrap();
        assert!(most >= LONG_HEADER_BYTES, "no route repeats the header");
        let mut unread = 0;
        while let Ok(replies) = hoarder.ask(&longest.method, &longest.path, 32).await {
            unread += bytes(replies);
            assert!(unread <= budget, "{unread} bytes of headers wait");
        }
    }

    /// The routes that read a body.
    async fn readers(&self, token: &str) -> Vec<&Route> {
        let mut readers = Vec::new();
        for route @ Route { method, path } in &self.routes {
            let mut hoarder = Hoarder::connect(self.url, token).await.unwrap();
            if hoarder.begin(method, path, Bytes::from_static(&BODY)).await.unwrap() {
                readers.push(route);
            }
        }
        assert!(!readers.is_empty());
        readers
    }

    /// The paths of the `readers` that begin to parse a body of more `objects` than the caller has
    /// room for. It is no JSON, so they answer with a 400.
    async fn parse_unpaid(&self, token: &str, readers: &[&Route], objects: usize) -> Vec<String> {
        let mut paths = Vec::new();
        for Route { method, path } in readers {
            let mut hoarder = Hoarder::connect(self.url, token).await.unwrap();
            let reply = hoarder.upload(method, path, vec![b'{'; objects].into()).await.unwrap();
            paths.extend((reply.status != 429).then(|| path.clone()));
        }
        paths
    }

    /// Leaves about 1 MB of the caller's budget for large replies, while the result lasts.
    async fn use_up_budget(&self, token: &str) -> Hoarder {
        let mut hoarder = Hoarder::connect(self.url, token).await.unwrap();
        let mut ask = async || hoarder.ask(&Method::GET, "/v1/openapi.json", 16).await.unwrap();
        while ask().await.iter().all(|it| it.status == 200) {}
        hoarder
    }

    /// The paths that answer a GET with a reply of no stated length, which goes on taking memory.
    async fn streams(&self, token: &str) -> BTreeSet<&str> {
        let mut paths = BTreeSet::new();
        for Route { path, .. } in self.routes.iter().filter(|it| it.method == Method::GET) {
            let reply = self.get(token, path).send().await.unwrap();
            if reply.status() == 200 && reply.content_length().is_none() {
                paths.insert(path.as_str());
            }
        }
        paths
    }

    fn get(&self, token: &str, path: &str) -> reqwest::RequestBuilder {
        http(Method::GET, format!("{}{path}", self.url)).bearer_auth(token)
    }

    /// Goes round the routes that read a body, until a whole body is refused. Bodies time out, so on
    /// a slow machine that may never be.
    async fn leave_bodies_unfinished(&self, hoarder: &mut Hoarder, budget: usize) {
        let mut routes = self.routes.clone();
        let mut offered = 0;
        while offered < 2 * (budget + SLACK_BYTES) {
            let mut reading = Vec::new();
            for route in routes {
                let body = Bytes::from_static(&BODY);
                if hoarder.begin(&route.method, &route.path, body).await.unwrap() {
                    reading.push(route);
                }
            }
            offered += reading.len() * BODY.len();
            let Some(Route { method, path }) = reading.first() else { return };
            if hoarder.upload(method, path, Bytes::from_static(&BODY)).await.unwrap().status == 429
            {
                return;
            }
            routes = reading.iter().cycle().take(reading.len().max(16)).cloned().collect();
        }
    }
}

fn filled_in(path: &str) -> String {
    let segments = path.split('/').map(|it| if it.starts_with('{') { "Users" } else { it });
    segments.collect::<Vec<_>>().join("/")
}

/// The most memory that the process has ever had.
fn peak_bytes(process: &Process) -> usize {
    status_bytes(process, "VmHWM:")
}

fn resident_bytes(process: &Process) -> usize {
    status_bytes(process, "VmRSS:")
}

fn status_bytes(process: &Process, field: &str) -> usize {
    let status = std::fs::read_to_string(format!("/proc/{}/status", process.pid().unwrap()));
    let status = status.unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix(field)).unwrap();
    line.trim_end_matches("kB").trim().parse::<usize>().unwrap() << 10
}

#[tokio::test]
async fn the_items_of_an_authzen_batch_share_its_context() {
    let cluster = Cluster::start(1).await;
    let store = Store::create(&cluster.nodes()[0].url, cluster.token()).await;
    let store = store.at(cluster.server(0).url.as_ref().unwrap());
    let items = (0..1_000).map(|id| json!({"resource": {"type": "chart", "id": id.to_string()}}));
    let mut batch = json!({"subject": {"type": "user", "id": "ana"}, "action": {"name": "reader"}});
    batch["evaluations"] = Value::from_iter(items);
    let mut peaks = Vec::new();
    for bytes in [1, 32_000] {
        batch["context"] = json!({"claims": "x".repeat(bytes)});
        let is_answered = async || store.post("access/v1/evaluations", &batch).await.0 == 200;
        eventually("the batch is answered", is_answered).await;
        peaks.push(peak_bytes(&cluster.server(0)));
    }
    assert!(peaks[1] < peaks[0] + 24 * MIB, "{peaks:?}");
}

fn bulky(row: usize) -> Change {
    Grant::new(&format!("{row:0>200}"), "read", &format!("{row:0>200}")).unwrap().grant()
}

/// A new client is let in and suspends somebody within 1 s, and a health probe is answered. The
/// attacker holds its memory throughout, so the median of 5 only spares a busy machine's hiccups.
async fn others_get_through(cluster: &Cluster, token: &str) {
    let url = &cluster.nodes()[0].url;
    let mut waits = Vec::new();
    for _ in 0..5 {
        let suspend = Change::Suspend { subject: "leaver".parse().unwrap() };
        let request = WriteRequest::new(vec![suspend]);
        let request = http(Method::POST, format!("{url}/v1/changes")).json(&request);
        let began = Instant::now();
        assert_eq!(request.bearer_auth(token).send().await.unwrap().status(), 200);
        waits.push(began.elapsed());
    }
    waits.sort();
    assert!(waits[2] < Duration::from_secs(1), "suspensions took {waits:?}");
    assert_eq!(http(Method::GET, format!("{url}/readyz")).send().await.unwrap().status(), 200);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_kind_of_caller_fills_a_node_or_keeps_a_suspension_out_by_any_route() {
    let cluster = Cluster::start(0).await;
    cluster.write((0..1_000).map(bulky)).await;
    let dean = cluster.appoint("dean", "--change").await;
    let suspended = cluster.appoint("fred", "--read --change --operate").await;
    cluster.write([Change::Suspend { subject: "fred".parse().unwrap() }]).await;
    cluster.run_all(&["store create Users"]).await;
    let callers = [
        ("wrong".to_owned(), STRANGERS_BYTES),
        (suspended, STRANGERS_BYTES),
        (cluster.appoint("nurse", "").await, ADMINISTRATOR_BYTES),
        (cluster.appoint("auditor", "--read").await, ADMINISTRATOR_BYTES),
        (cluster.appoint("okta", "--provision").await, ADMINISTRATOR_BYTES),
        (cluster.appoint("ward", "--change-under ward").await, ADMINISTRATOR_BYTES),
        (cluster.appoint("team", "--own-store Users").await, ADMINISTRATOR_BYTES),
        (cluster.token().to_owned(), ADMINISTRATOR_BYTES),
    ];
    let settings = inforce_console::Settings { idle_timeout_ms: 0, provider: None };
    let console = inforce_console::router(settings).unwrap();
    let table = format!("{} {console:?}", inforce_node::http::routing_table());
    let node = &cluster.nodes()[0];
    let target = Target::new(&node.url, node, &table).await;
    for path in ["/v1/export", "/stores/Users/check", "/scim/v2/Users", "/console/"] {
        assert!(target.routes.iter().any(|it| it.path == path), "{path} is not in the table");
    }
    target.leave_headers_unread(STRANGERS_BYTES).await;
    for (token, budget) in &callers {
        target.attack(token, *budget, async || others_get_through(&cluster, &dean).await).await;
        // Until then, the next caller's peak would count this one's memory too.
        eventually("the node gives the memory back", async || {
            // The allocator gives memory back only while the process is at work.
            others_get_through(&cluster, &dean).await;
            resident_bytes(node) <= target.bytes_at_rest + SLACK_BYTES
        })
        .await;
    }

    stateful::attack(&cluster, &target).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nobody_fills_an_agent_or_keeps_a_check_out_by_any_route() {
    let cluster = Cluster::start_with(|config| {
        let token_file = config.dir.join("agent.token");
        std::fs::write(&token_file, "the workers' token").unwrap();
        config.servers = 1;
        config.server.http = true;
        config.server.args = vec!["--http-token-file".into(), token_file.display().to_string()];
    })
    .await;
    let server = cluster.server(0);
    let url = server.url.as_deref().unwrap();
    let target = Target::new(url, &server, &inforce_agent::routing_table()).await;
    let check = async || {
        let check =
            json!({"subject": "ana", "action": "read", "resource": "it", "wait_ms": 30_000});
        let request = http(Method::POST, format!("{url}/v1/check")).json(&check);
        assert_eq!(request.bearer_auth("the workers' token").send().await.unwrap().status(), 200);
    };
    target.leave_headers_unread(STRANGERS_BYTES / 2).await;
    target.attack("wrong", STRANGERS_BYTES / 2, check).await;
    let readers = target.readers("the workers' token").await;
    let unpaid = target.parse_unpaid("the workers' token", &readers, 350_000).await;
    assert!(unpaid.is_empty(), "{unpaid:?}");
    target.attack("the workers' token", WORKER_BYTES, check).await;
}

#[tokio::test]
async fn readers_do_not_keep_a_backup_out_and_an_export_ends_with_its_readers_right() {
    let cluster = Cluster::start(0).await;
    // Far more than the sockets between them can hold.
    cluster.write((0..60_000).map(bulky)).await;
    let url = &cluster.nodes()[0].url;
    let token = cluster.appoint("auditor", "--read").await;
    assert_eq!(cluster.status_for(&token, Method::GET, "/v1/whoami").await, 200);
    let export = http(Method::GET, format!("{url}/v1/export")).bearer_auth(&token);
    let export = export.send().await.unwrap().error_for_status().unwrap();

    let mut hoarders = Vec::new();
    for name in ["a", "b", "c", "d"] {
        let token = cluster.appoint(name, "--read").await;
        assert_eq!(cluster.status_for(&token, Method::GET, "/v1/whoami").await, 200);
        let mut hoarder = Hoarder::connect(url, &token).await.unwrap();
        let replies = hoarder.ask(&Method::GET, "/v1/export", 8).await.unwrap();
        assert!(replies.iter().any(|it| it.status == 429));
        hoarders.push(hoarder);
    }
    assert_eq!(cluster.http(0, Method::GET, "/v1/backup").send().await.unwrap().status(), 200);

    cluster.inforce("admin appoint auditor").run().await.succeeded();
    assert_eq!(cluster.status_for(&token, Method::GET, "/v1/stores").await, 403);
    assert!(export.bytes().await.is_err());
}

#[tokio::test]
async fn a_list_of_short_names_is_paid_for_before_it_is_parsed() {
    let cluster = Cluster::start(0).await;
    // The text fits in a budget many times over, and 7 million parsed names do not.
    let body = format!(r#"{{"subjects":[{}"a"]}}"#, r#""a","#.repeat(7_000_000));
    for path in ["/v1/impact", "/v1/people"] {
        let (status, problem) = reply(cluster.http(0, Method::POST, path).body(body.clone())).await;
        assert_eq!(status, 429, "{path}: {problem}");
    }
}

#[tokio::test]
async fn a_page_of_groups_is_paid_for_before_it_is_built() {
    let cluster = Cluster::start(0).await;
    let create = async |kind: &str, document: Value| {
        let request = cluster.http(0, Method::POST, &format!("/scim/v2/{kind}?attributes=id"));
        let (status, created) = reply(request.json(&document)).await;
        assert_eq!(status, 201, "{created}");
        json!({"value": created["id"]})
    };
    let users = (0..200).map(|it| create("Users", json!({"userName": format!("person-{it}")})));
    let members = join_all(users).await;
    for team in 0..40 {
        create("Groups", json!({"displayName": format!("team-{team}"), "members": members})).await;
    }

    // Unread replies leave about 1 MB of the budget, and the page takes 8 MB to build.
    let mut hoarder = Hoarder::connect(&cluster.nodes()[0].url, cluster.token()).await.unwrap();
    let mut ask = async || hoarder.ask(&Method::GET, "/v1/openapi.json", 16).await.unwrap();
    while ask().await.iter().all(|it| it.status == 200) {}
    let (status, error) = reply(cluster.http(0, Method::GET, "/scim/v2/Groups")).await;
    assert_eq!(status, 429);
    assert!(error["detail"].as_str().unwrap().contains("excludedAttributes=members"), "{error}");
    let lean = "/scim/v2/Groups?count=1&excludedAttributes=members";
    assert_eq!(reply(cluster.http(0, Method::GET, lean)).await.0, 200);
}

/// A request of under 16 KiB, whose conditions take seconds to check, and turn out to be valid.
fn slow_model(id: usize) -> Value {
    let expression = format!("[{}] == d", vec![["d"; 20].join("+"); 50].join(","));
    let parameters = json!({"d": {"type_name": "TYPE_NAME_ANY"}});
    let conditions = serde_json::Map::from_iter(('a'..='g').map(|name| {
        (name.into(), json!({"name": name, "expression": expression, "parameters": parameters}))
    }));
    let types = json!([{"type": "user"}]);
    let model =
        json!({"schema_version": "1.1", "type_definitions": types, "conditions": conditions});
    let change = json!({"op": "write_model", "store": "any", "definition": model});
    json!({"id": id.to_string(), "changes": [change]})
}

#[tokio::test]
async fn slow_models_hold_up_no_other_request_and_a_scope_has_none_checked() {
    let cluster = Cluster::start(0).await;
    let maria = cluster.appoint("maria", "--change-under ward").await;
    cluster.inforce("store create h").run().await.succeeded();
    // After this read the node knows her, and that the cluster takes models.
    assert_eq!(cluster.status_for(cluster.token(), Method::GET, "/v1/stores").await, 200);
    let url = format!("{}/v1/changes", cluster.nodes()[0].url);
    let send = |token: &str, id| {
        let request = http(Method::POST, url.clone()).bearer_auth(token).json(&slow_model(id));
        tokio::spawn(request.send())
    };
    let models = Vec::from_iter((0..16).map(|id| send(cluster.token(), id)));
    // Should they be slower to arrive than this, the test is only easier to pass.
    tokio::time::sleep(Duration::from_millis(300)).await;
    let refused = async {
        let replies = join_all((0..4).map(|id| send(&maria, id))).await;
        assert!(replies.into_iter().all(|it| it.unwrap().unwrap().status() == 403));
    };
    // Checking half of them takes 4 turns of the queue, so even a starved node answers her first.
    let mut waiting = models;
    let checked = async {
        while waiting.len() > 8 {
            waiting = select_all(waiting).await.2;
        }
    };
    tokio::select! {
        () = refused => {}
        () = checked => panic!("her requests waited for the models"),
    }
}
