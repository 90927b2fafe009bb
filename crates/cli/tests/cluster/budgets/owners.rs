//! A store's owner can use that store, and no route tells them whether there is anything else.

use std::collections::{BTreeMap, BTreeSet};

use reqwest::{Method, RequestBuilder};
use serde_json::{Value, json};

use super::{Route, Target};
use crate::harness::{Cluster, eventually, http, reply};

/// The fields that tell only how far the log has come, or how long something took.
const PROGRESS: [&str; 13] = [
    "position",
    "token",
    "waited_ms",
    "queue_us",
    "commit_us",
    "servers_us",
    "sessions_us",
    "receipt_us",
    "committed",
    "in_force",
    "in_force_by",
    "nodes",
    "continuation_token",
];

/// Those that an election may change.
const LEADERSHIP: [&str; 5] = ["leader", "term", "state", "reaches_majority", "outage"];

struct Owner<'a> {
    cluster: &'a Cluster,
    token: String,
}

fn model() -> Value {
    let kinds = json!({"directly_related_user_types": [{"type": "user"}, {"type": "group", "relation": "member"}]});
    let relation = |name| json!({"computedUserset": {"relation": name}});
    let editor = json!({"difference": {"base": relation("cook"), "subtract": relation("barred")}});
    json!({"schema_version": "1.1", "type_definitions": [
        {"type": "user"},
        {"type": "group", "relations": {"member": {"this": {}}}, "metadata": {"relations": {"member": kinds}}},
        {"type": "menu", "relations": {"cook": {"this": {}}, "barred": {"this": {}}, "editor": editor},
            "metadata": {"relations": {"cook": kinds, "barred": kinds}}},
    ]})
}

fn key(tuple: &str) -> Value {
    let [user, relation, object] = Vec::from_iter(tuple.split(' '))[..] else { panic!("{tuple}") };
    json!({"user": user, "relation": relation, "object": object})
}

fn change(op: &str, store: &str, tuple: &str) -> Value {
    let mut change = key(tuple);
    change["op"] = op.into();
    change["store"] = store.into();
    change
}

fn join(subject: &str, group: &str) -> Value {
    json!({"op": "join", "subject": subject, "group": group})
}

async fn apply(cluster: &Cluster, changes: impl IntoIterator<Item = Value>) {
    cluster.write(changes.into_iter().map(|it| serde_json::from_value(it).unwrap())).await;
}

async fn add_store(cluster: &Cluster, store: &str, groups: &str) {
    apply(cluster, [json!({"op": "create_store", "name": store})]).await;
    apply(cluster, [json!({"op": "write_model", "store": store, "definition": model()})]).await;
    cluster.run_all(&[&format!("store bind {store} member --groups {groups}")]).await;
    let list = async || cluster.inforce("store list").run().await.succeeded();
    eventually("the memberships are copied", async || !list().await.contains("copying")).await;
}

/// All of it is near the café's own names, or to those that its owner asks about.
async fn add_secrets(cluster: &Cluster) {
    add_store(cluster, "secret", "group/").await;
    let tuples = [
        "user:ana cook menu:secret",
        "user:ana cook menu:2",
        "user:secret cook menu:1",
        "group:cafe-staff#member cook menu:secret",
    ];
    apply(cluster, tuples.map(|it| change("write_tuple", "secret", it))).await;
    let grant =
        |resource| json!({"op": "grant", "subject": "ana", "action": "cook", "resource": resource});
    apply(
        cluster,
        [grant("menu/1"), grant("menu/2"), grant("secret"), join("ana", "group/secret")],
    )
    .await;
    // Bo was locked out by name, and is now so as a member.
    let lock = |op, subject| json!({"op": op, "subject": subject});
    apply(
        cluster,
        [
            join("bo", "group/secret-firm"),
            lock("suspend", "group/secret-firm"),
            lock("resume", "bo"),
        ],
    )
    .await;
    cluster.appoint("secret-team", "--own-store secret").await;
    let request = json!({"id": "taken", "reason": "secret", "changes": [grant("menu/secret")]});
    assert_eq!(reply(cluster.http(0, Method::POST, "/v1/changes").json(&request)).await.0, 200);
}

fn queries() -> Vec<String> {
    let mut queries = [
        "",
        "after=0",
        "subject=ana",
        "subject=bo",
        "subject=ana&with_groups=true",
        "resource=menu:1",
        "resource=menu:secret",
        "resource=group:secret",
        "kind=subject",
        "kind=subject&name=ana",
        "for_import=true",
    ]
    .map(String::from)
    .to_vec();
    for store in ["", "store=cafe&", "store=secret&"] {
        queries.extend(
            ["", "for_import=true", "object=group:secret"].map(|it| format!("{store}{it}")),
        );
        for [subject, action, resource] in [
            ["user:ana", "editor", "menu:1"],
            ["user:bo", "editor", "menu:1"],
            ["user:ana", "member", "group:secret"],
            ["ana", "cook", "menu/1"],
        ] {
            let check = format!("{store}subject={subject}&action={action}&resource={resource}");
            queries.extend([format!("{check}&at=2099-01-01T00:00:00Z"), check]);
        }
    }
    queries
}

fn bodies() -> Vec<Value> {
    let ana = key("user:ana editor menu:1");
    let users = |id| json!({"object": {"type": "group", "id": id}, "relation": "member", "user_filters": [{"type": "user"}]});
    let mut bodies = vec![
        json!({}),
        json!({"tuple_key": ana}),
        json!({"tuple_key": key("user:ana member group:secret")}),
        json!({"tuple_key": {"relation": "cook", "object": "menu:1"}}),
        json!({"checks": [{"tuple_key": ana, "correlation_id": "a"}]}),
        json!({"user": "user:ana", "relation": "member", "type": "group"}),
        json!({"deletes": {"tuple_keys": [key("user:ana cook menu:secret")]}}),
        json!({"subjects": ["ana"]}),
        json!({"name": "secret"}),
        users("cafe-staff"),
        users("secret"),
    ];
    for store in ["cafe", "secret"] {
        bodies.push(json!({"store": store, "definition": model()}));
        bodies.push(json!({"id": "now", "store": store, "action": "cook", "resource": "menu:secret", "reason": "fire"}));
        let changes = [
            change("delete_tuple", store, "user:ana cook menu:2"),
            change("delete_tuple", store, "user:secrett cook menu:1"),
            change("write_tuple", store, "user:ana barred menu:secrett"),
            change("write_tuple", store, "user:secrett barred menu:1"),
            change("write_tuple", store, "user:Secret barred menu:1"),
            change("write_tuple", store, "user:bo cook menu:2"),
            change("write_tuple", store, "group:secret#member cook menu:1"),
            json!({"op": "bind_groups", "store": store, "relation": "member"}),
            json!({"op": "delete_store", "store": store}),
            json!({"op": "create_store", "name": store}),
        ];
        bodies.extend(
            changes.map(|it| json!({"id": "taken", "dry_run": store == "cafe", "changes": [it]})),
        );
    }
    bodies
}

fn without_progress(value: &mut Value) {
    match value {
        Value::Object(fields) => {
            fields.retain(|name, _| !PROGRESS.contains(&&**name) && !LEADERSHIP.contains(&&**name));
            fields.values_mut().for_each(without_progress);
        }
        Value::Array(items) => items.iter_mut().for_each(without_progress),
        _ => {}
    }
}

impl<'a> Owner<'a> {
    /// Ana cooks as one of the café's staff, and Bo is locked out.
    async fn of_cafe(cluster: &'a Cluster) -> Self {
        add_store(cluster, "cafe", "group/cafe-").await;
        apply(
            cluster,
            [join("ana", "group/cafe-staff"), json!({"op": "suspend", "subject": "bo"})],
        )
        .await;
        apply(cluster, [change("write_tuple", "cafe", "group:cafe-staff#member cook menu:1")])
            .await;
        let token = cluster.appoint("cafe-team", "--own-store cafe").await;
        assert_eq!(cluster.status_for(&token, Method::GET, "/v1/whoami").await, 200);
        Self { cluster, token }
    }

    fn request(&self, method: Method, path: &str) -> RequestBuilder {
        http(method, format!("{}{path}", self.cluster.nodes()[0].url)).bearer_auth(&self.token)
    }

    async fn runs(&self, line: &str) -> crate::harness::Ran {
        self.cluster.inforce(line).env("INFORCE_TOKEN", &self.token).run().await
    }

    /// The status and the lines of a reply. Of a watch, those up to its first pause.
    async fn told(&self, method: &Method, path: &str, body: Option<&Value>) -> (u16, Vec<Value>) {
        let mut sent = None;
        eventually("the node can answer", async || {
            let request = self.request(method.clone(), path);
            let request = body.into_iter().fold(request, RequestBuilder::json);
            ![429, 503].contains(&sent.insert(request.send().await.unwrap()).status().as_u16())
        })
        .await;
        let mut response = sent.unwrap();
        let mut bytes = Vec::new();
        while !bytes.ends_with(b"\n\n")
            && let Some(chunk) = response.chunk().await.unwrap()
        {
            bytes.extend(chunk);
        }
        let parse = |line: &str| {
            let mut value = line.parse().unwrap_or(Value::from(line));
            without_progress(&mut value);
            value
        };
        let text = String::from_utf8(bytes).unwrap();
        // The metrics are anybody's to read, and count all stores together.
        let lines = text.lines().filter(|it| {
            !it.is_empty() && (!path.starts_with("/metrics") || it.contains("secret"))
        });
        // A followed write says this again and again, for as long as it happens to take.
        let lines = lines.map(parse).filter(|it| *it != json!({"stage": "committing"}));
        (response.status().as_u16(), lines.collect())
    }

    /// Sends every query or body to every route. Returns the replies, and the routes that served any.
    async fn survey(
        &self,
        routes: &[Route],
    ) -> (BTreeMap<String, (u16, Vec<Value>)>, BTreeSet<String>) {
        let queries = queries();
        let bodies = bodies();
        let mut replies = BTreeMap::new();
        let mut served = BTreeSet::new();
        for Route { method, path: route } in routes {
            let paths =
                ["/stores/cafe", "/stores/secret"].map(|it| route.replace("/stores/Users", it));
            for path in BTreeSet::from(paths) {
                let requests = match *method {
                    Method::GET => {
                        Vec::from_iter(queries.iter().map(|it| (format!("{path}?{it}"), None)))
                    }
                    Method::POST => bodies.iter().map(|it| (path.clone(), Some(it))).collect(),
                    _ => vec![(path, None)],
                };
                for (path, body) in requests {
                    let told = self.told(method, &path, body).await;
                    served.extend(
                        (told.0 < 300 && method != Method::HEAD)
                            .then(|| route.replace("/stores/Users", "…")),
                    );
                    replies.insert(format!("{method} {path} {}", json!(body)), told);
                }
            }
        }
        (replies, served)
    }
}

#[tokio::test]
async fn no_route_answers_an_owner_otherwise_once_there_are_other_stores_grants_and_groups() {
    let cluster = Cluster::start(0).await;
    let owner = Owner::of_cafe(&cluster).await;
    let node = &cluster.nodes()[0];
    let target = Target::new(&node.url, node, &inforce_node::http::routing_table()).await;
    let (alone, served) = owner.survey(&target.routes).await;
    let expected = "/ /healthz /metrics /readyz /stores /v1/audit /v1/changes \
        /v1/changes/follow /v1/explain /v1/export /v1/holders /v1/model /v1/model/diff /v1/openapi.json \
        /v1/permissions /v1/sources \
        /v1/status /v1/stores /v1/tuples /v1/watch /v1/whoami … …/authorization-models \
        …/batch-check …/changes …/check …/expand …/list-objects …/list-users …/read …/streamed-list-objects";
    assert_eq!(Vec::from_iter(served).join(" "), expected);

    add_secrets(&cluster).await;
    let (beside, _) = owner.survey(&target.routes).await;
    let leaks =
        Vec::from_iter(alone.iter().zip(beside.values()).filter(|(old, new)| old.1 != *new));
    assert!(
        leaks.is_empty(),
        "{}",
        String::from_iter(leaks.iter().map(|it| format!("{}\n", json!(it))))
    );
}

#[tokio::test]
async fn an_owner_writes_models_watches_and_exports_their_store() {
    let cluster = Cluster::start(0).await;
    let owner = Owner::of_cafe(&cluster).await;
    add_secrets(&cluster).await;
    cluster.inforce("admin appoint it --own-store caffe").run().await.ended(1, "no such store");
    let mut watch = owner.request(Method::GET, "/v1/watch").send().await.unwrap();

    let file = cluster.dir().join("model.json");
    std::fs::write(&file, model().to_string()).unwrap();
    owner.runs(&format!("model write cafe {}", file.display())).await.succeeded();
    owner.runs("model rollback cafe").await.succeeded();
    let request = owner.request(Method::POST, "/stores/cafe/authorization-models").json(&model());
    assert_eq!(reply(request).await.0, 201);
    let writes = json!({"writes": {"tuple_keys": [key("user:cy cook menu:3")]}});
    assert_eq!(reply(owner.request(Method::POST, "/stores/cafe/write").json(&writes)).await.0, 200);
    // Root would be told that this was meant for the other store.
    let missed = owner.runs("revoke user:ana cook menu:2 --store cafe").await;
    missed.ended(3, "one of its names is unknown");
    assert!(!missed.stderr.contains("did you mean"), "{missed:?}");
    owner.runs("revoke user:Cy cook menu:3 --store cafe").await.ended(3, "user:cy");
    owner.runs("grant user:cy cook menu:3 --store secret").await.ended(1, "not within");

    let both = ["cafe", "secret"].map(|it| change("write_tuple", it, "user:di cook menu:4"));
    let changes =
        [&both[..], &[join("ed", "group/secret"), join("group/secret", "group/cafe-staff")]]
            .concat();
    let request = json!({"id": "secret", "reason": "secret", "changes": changes});
    assert_eq!(reply(cluster.http(0, Method::POST, "/v1/changes").json(&request)).await.0, 200);
    for (line, words) in [
        ("export --store cafe", "user:di"),
        ("audit", "user:di"),
        ("explain user:ed editor menu:1 --store cafe", "group:cafe-staff#member"),
    ] {
        let said = owner.runs(line).await.succeeded();
        assert!(said.contains(words) && !said.contains("secret"), "{line}: {said}");
    }

    cluster.run_all(&["store bind cafe member --groups group/cafe-bar-"]).await;
    apply(&cluster, [join("secret", "group/cafe-staff")]).await;
    let mut watched = Vec::new();
    while let Some(chunk) = watch.chunk().await.unwrap() {
        watched.extend(chunk);
        assert!(!String::from_utf8_lossy(&watched).contains("secret"));
    }
    assert!(String::from_utf8(watched).unwrap().contains("user:di"));

    let watch = owner.request(Method::GET, "/v1/watch").send().await.unwrap();
    cluster.run_all(&["admin appoint cafe-team --own-store secret"]).await;
    apply(&cluster, [change("write_tuple", "cafe", "user:late cook menu:1")]).await;
    assert_eq!(watch.text().await.unwrap().trim(), "");
}

#[tokio::test]
async fn an_owner_has_only_a_share_of_the_ceiling() {
    let cluster = Cluster::start(0).await;
    let owner = Owner::of_cafe(&cluster).await;
    cluster.run_all(&["admin ceiling 2"]).await;
    let write = async |token: &str, round: usize| {
        let tuple = |n| change("write_tuple", "cafe", &format!("user:ana cook menu:{round}-{n}"));
        let request =
            json!({"id": round.to_string(), "changes": Vec::from_iter((0..50).map(tuple))});
        let url = format!("{}/v1/changes", cluster.nodes()[0].url);
        reply(http(Method::POST, url).bearer_auth(token).json(&request)).await
    };
    let mut rounds = 0;
    while write(&owner.token, rounds).await.0 == 200 {
        rounds += 1;
        assert!(rounds < 40, "a 32nd of 2 MB has room for fewer");
    }
    let (status, problem) = write(&owner.token, rounds + 1).await;
    assert!(
        rounds > 0 && status == 422 && problem.to_string().contains("daily share"),
        "{problem}"
    );
    let other = cluster.appoint("night-team", "--own-store cafe").await;
    assert_eq!(cluster.status_for(&other, Method::GET, "/v1/whoami").await, 200);
    assert_eq!(write(&other, rounds).await.0, 200);
}

/// Her receipts were once worked out as if only her store existed. That stopped every node.
#[tokio::test]
async fn an_owner_with_other_rights_gets_no_receipt_beyond_her_stores() {
    let cluster = Cluster::start(0).await;
    let owner = Owner::of_cafe(&cluster).await;
    add_secrets(&cluster).await;
    cluster.run_all(&["admin appoint cafe-team --own-store cafe --change"]).await;
    cluster.run_all(&["grant cy read canteen"]).await;
    let revocation =
        json!({"op": "revoke", "subject": "ana", "action": "read", "resource": "canteen"});
    let staged =
        (0..6_000).map(|n| change("write_tuple", "secret", &format!("user:{n} barred menu:1")));
    let requests = [
        vec![revocation],
        vec![change("write_tuple", "secret", "user:anna barred menu:1")],
        vec![change("delete_tuple", "cafe", "group:secret#member cook menu:1")],
        staged.collect(),
    ];
    for (id, changes) in requests.iter().enumerate() {
        let request =
            |dry_run| json!({"id": id.to_string(), "dry_run": dry_run, "changes": changes});
        let (status, _) = owner.told(&Method::POST, "/v1/changes", Some(&request(true))).await;
        assert_eq!(status, 403, "request {id}");
        let (status, told) = owner.told(&Method::POST, "/v1/changes", Some(&request(false))).await;
        assert_eq!((status, &told[0]["redacted"]), (200, &json!(true)), "{told:?}");
        assert!(told[0]["receipt"].is_null() && told[0]["verdict"] != "verified", "{told:?}");
    }
    owner.runs("revoke group:cafe-staff#member cook menu:1 --store cafe").await.succeeded();
}
