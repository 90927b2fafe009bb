//! OpenFGA's HTTP API: the promises, and what its own suites in `outside/openfga.rs` leave out.

use std::time::Duration;

use inforce_api::{AuditQuery, Change, Timestamp};
use inforce_faults::Flow;
use reqwest::{Method, RequestBuilder};
use serde_json::{Value, json};

use crate::harness::{Cluster, eventually, http, reply};

/// Readers of a patient treat them, unless blocked. A chart's readers are its patient's.
pub(crate) fn hospital() -> Value {
    let computed = |relation| json!({"computedUserset": {"relation": relation}});
    let admits = |kinds: Value| json!({"directly_related_user_types": kinds});
    let this = json!({"this": {}});
    let user = json!({"type": "user"});
    let carers = json!([user, {"type": "user", "wildcard": {}}, {"type": "team", "relation": "member"},
                        {"type": "user", "condition": "on_shift"}]);
    let from =
        json!({"tupleset": {"relation": "patient"}, "computedUserset": {"relation": "reader"}});
    json!({"schema_version": "1.1", "type_definitions": [
        user,
        {"type": "team", "relations": {"member": this},
         "metadata": {"relations": {"member": admits(json!([user]))}}},
        {"type": "patient",
         "relations": {"treats": this, "blocked": this, "reader": {"difference":
                       {"base": computed("treats"), "subtract": computed("blocked")}}},
         "metadata": {"relations": {"treats": admits(carers), "blocked": admits(json!([user]))}}},
        {"type": "chart",
         "relations": {"patient": this, "reader": {"union": {"child": [this, {"tupleToUserset": from}]}}},
         "metadata": {"relations": {"patient": admits(json!([{"type": "patient"}])),
                                    "reader": admits(json!([user]))}}},
    ], "conditions": {"on_shift": {"name": "on_shift", "expression": "hour < until", "parameters":
        {"hour": {"type_name": "TYPE_NAME_INT"}, "until": {"type_name": "TYPE_NAME_INT"}}}}})
}

/// `user relation object`, and perhaps the hour until which it holds.
pub(crate) fn key(tuple: &str) -> Value {
    let parts = Vec::from_iter(tuple.split(' '));
    let mut key = json!({"user": parts[0], "relation": parts[1], "object": parts[2]});
    if let Some(until) = parts.get(3) {
        key["condition"] = json!({"name": "on_shift", "context": {"until": until}});
    }
    key
}

/// The body of a Write. `part` is `writes` or `deletes`.
pub(crate) fn changing(part: &str, tuples: impl IntoIterator<Item: AsRef<str>>) -> Value {
    json!({part: {"tuple_keys": Value::from_iter(tuples.into_iter().map(|it| key(it.as_ref())))}})
}

/// One store, at a node, an agent or an OpenFGA.
#[derive(Clone)]
pub(crate) struct Store {
    pub(crate) url: String,
    pub(crate) token: String,
    pub(crate) id: String,
}

impl Store {
    /// A new one, whose model is [`hospital`].
    pub(crate) async fn create(url: &str, token: &str) -> Self {
        let create = http(Method::POST, format!("{url}/stores")).bearer_auth(token);
        let (status, created) = reply(create.json(&json!({"name": "hospital"}))).await;
        assert_eq!(status, 201, "{created}");
        let store = Self { url: url.into(), token: token.into(), id: text(&created["id"]) };
        assert_eq!(store.post("authorization-models", &hospital()).await.0, 201);
        store
    }

    async fn on(cluster: &Cluster) -> Self {
        Self::create(&cluster.nodes()[0].url, cluster.token()).await
    }

    pub(crate) fn at(&self, url: &str) -> Self {
        Self { url: url.into(), ..self.clone() }
    }

    fn request(&self, method: Method, endpoint: &str) -> RequestBuilder {
        http(method, format!("{}/stores/{}/{endpoint}", self.url, self.id)).bearer_auth(&self.token)
    }

    pub(crate) async fn get(&self, endpoint: &str) -> (u16, Value) {
        reply(self.request(Method::GET, endpoint)).await
    }

    pub(crate) async fn post(&self, endpoint: &str, body: &Value) -> (u16, Value) {
        reply(self.request(Method::POST, endpoint).json(body)).await
    }

    pub(crate) async fn change(&self, part: &str, tuples: impl IntoIterator<Item: AsRef<str>>) {
        assert_eq!(self.post("write", &changing(part, tuples)).await, (200, json!({})));
    }

    /// `true`, `false`, or the code of the error.
    async fn check(&self, tuple: &str) -> String {
        let (status, reply) = self.post("check", &json!({"tuple_key": key(tuple)})).await;
        if status == 200 { reply["allowed"].to_string() } else { text(&reply["code"]) }
    }

    /// The keys of all the tuples that match `pattern`, sorted.
    pub(crate) async fn read(&self, pattern: &Value) -> Vec<String> {
        let mut keys = Vec::new();
        let mut token = json!("");
        loop {
            let read = json!({"tuple_key": pattern, "page_size": 70, "continuation_token": token});
            let (_, page) = self.post("read", &read).await;
            keys.extend(page["tuples"].as_array().unwrap().iter().map(|it| spell(&it["key"])));
            token = page["continuation_token"].clone();
            if token == "" {
                keys.sort();
                return keys;
            }
        }
    }

    /// The changes after `token`, as `+` or `-` and a key, in pages of 2.
    async fn changes(&self, kind: &str, token: &mut String) -> Vec<String> {
        let mut changes = Vec::new();
        loop {
            let (_, page) = self
                .get(&format!("changes?page_size=2&type={kind}&continuation_token={token}"))
                .await;
            *token = text(&page["continuation_token"]);
            let page = page["changes"].as_array().unwrap();
            let sign =
                |it: &Value| if it["operation"] == "TUPLE_OPERATION_WRITE" { "+" } else { "-" };
            changes
                .extend(page.iter().map(|it| format!("{}{}", sign(it), spell(&it["tuple_key"]))));
            if page.is_empty() {
                return changes;
            }
        }
    }
}

pub(crate) fn text(value: &Value) -> String {
    value.as_str().unwrap_or_else(|| panic!("{value} is no text")).to_owned()
}

/// The reverse of [`key`].
fn spell(key: &Value) -> String {
    let parts =
        [&key["user"], &key["relation"], &key["object"], &key["condition"]["context"]["until"]];
    Vec::from_iter(parts.into_iter().filter_map(Value::as_str)).join(" ")
}

const TREATS: &str = "user:ana treats patient:1";
const READS: &str = "user:ana reader patient:1";

#[tokio::test]
async fn a_write_and_its_refusal_both_wait_for_a_server_that_is_cut_off() {
    let cluster = Cluster::start_with(|it| {
        it.servers = 1;
        it.server.proxied = true;
    })
    .await;
    let store = Store::on(&cluster).await;
    let agent = store.at(cluster.server(0).url.as_ref().unwrap());
    let writes = [("writes", TREATS), ("deletes", TREATS), ("writes", TREATS)];
    for (nth, (part, tuple)) in writes.into_iter().enumerate() {
        let stale = (nth == 1).to_string();
        eventually("the agent answers", async || agent.check(READS).await == stale).await;
        cluster.network.set_around("server-1", Flow::Cut);
        // Of two alike, one is refused. Its sender too will take the tuple to be as it asked.
        let send = async |node: usize| {
            let (_, reply) =
                store.at(&cluster.nodes()[node].url).post("write", &changing(part, [tuple])).await;
            assert_eq!(agent.check(READS).await, "unavailable");
            reply["code"].as_str().unwrap_or("done").to_owned()
        };
        let mut outcomes = <[_; 2]>::from(tokio::join!(send(0), send(1)));
        outcomes.sort();
        assert_eq!(outcomes, ["done", "write_failed_due_to_invalid_input"]);
        cluster.network.heal();
    }
}

#[tokio::test]
async fn a_model_that_waits_for_a_copy_is_sent_again_without_waiting_for_a_server() {
    let cluster = Cluster::start_with(|it| {
        it.servers = 1;
        it.server.proxied = true;
        // The sweep must have time to copy within one lease.
        it.server.lease = Some(Duration::from_secs(1).try_into().unwrap());
    })
    .await;
    let mut unfollowed = hospital();
    unfollowed["type_definitions"][3]["relations"]["reader"] = json!({"this": {}});
    // No round can succeed if the first attempt waits until the server's lease has ended.
    eventually("a model is logged while the server still answers", async || {
        let create = http(Method::POST, format!("{}/stores", cluster.nodes()[0].url));
        let create = create.bearer_auth(cluster.token()).json(&json!({"name": "hospital"}));
        let url = cluster.nodes()[0].url.clone();
        let token = cluster.token().into();
        let store = Store { url, token, id: text(&reply(create).await.1["id"]) };
        let agent = store.at(cluster.server(0).url.as_ref().unwrap());
        assert_eq!(store.post("authorization-models", &unfollowed).await.0, 201);
        store.change("writes", ["patient:1 patient chart:1"]).await;
        eventually("the agent answers", async || agent.check(READS).await == "false").await;

        cluster.network.set_around("server-1", Flow::Cut);
        let last_answered = async {
            let mut answered = Timestamp::MIN;
            let mut asked = Timestamp::now();
            while agent.check(READS).await == "false" {
                answered = asked;
                asked = Timestamp::now();
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
            answered
        };
        let following = hospital();
        let ((status, _), last_answered) =
            tokio::join!(store.post("authorization-models", &following), last_answered);
        cluster.network.heal();
        let entries = cluster.client.audit(&AuditQuery::default()).await.unwrap().entries;
        let logged = entries.iter().map(|it| it.time).max().unwrap();
        status == 201 && logged + Duration::from_millis(1) < last_answered
    })
    .await;
}

#[tokio::test]
async fn a_node_that_is_cut_off_answers_nothing_and_a_5xx_never_applies() {
    let cluster = Cluster::start_with(|it| {
        it.servers = 0;
        it.proxied_nodes = true;
    })
    .await;
    let store = Store::on(&cluster).await;
    let leader = cluster.leader().await.unwrap();
    let other = cluster.nodes().iter().find(|node| node.url != leader.url).unwrap();
    let cut_off = store.at(&leader.url);
    let healthy = store.at(&other.url);
    cut_off.change("writes", [TREATS]).await;
    cluster.network.set_around(leader.name.as_ref(), Flow::Cut);

    let attempts = (0..8).map(async |nth| {
        tokio::time::sleep(Duration::from_millis(nth * 400)).await;
        let tuple = format!("user:{nth} treats patient:2");
        (cut_off.post("write", &changing("writes", [&tuple])).await, tuple)
    });
    let questions = async {
        let mut delete = changing("deletes", [TREATS]);
        delete["deletes"]["on_missing"] = "ignore".into();
        eventually("a new leader", async || healthy.post("write", &delete).await.0 == 200).await;
        let list = json!({"user": "user:ana", "relation": "reader", "type": "patient"});
        let (checked, (listed, _)) =
            tokio::join!(cut_off.check(READS), cut_off.post("list-objects", &list));
        assert_eq!((&*checked, listed), ("unavailable", 503));
    };
    let (attempts, ()) = tokio::join!(futures_util::future::join_all(attempts), questions);

    cluster.network.heal();
    eventually("the node is back", async || cut_off.check(READS).await == "false").await;
    assert_eq!(attempts[0].0.0, 422, "the first was sent while the node still led");
    for ((status, failure), tuple) in attempts {
        match status {
            422 => assert_eq!(failure["outcome"], "unknown"),
            _ => assert_eq!((status, &*healthy.check(&tuple).await), (503, "false"), "{failure}"),
        }
    }
}

#[tokio::test]
async fn a_write_that_is_repeated_under_its_key_undoes_no_revocation() {
    let cluster = Cluster::start(0).await;
    let store = Store::on(&cluster).await;
    let grant = async || {
        let write = store.request(Method::POST, "write").header("Idempotency-Key", "first");
        assert_eq!(reply(write.json(&changing("writes", [TREATS]))).await.0, 200);
    };
    grant().await;
    store.change("deletes", [TREATS]).await;
    grant().await;
    assert_eq!(store.check(READS).await, "false");

    let refusals = [
        (json!({}), "invalid_write_input"),
        (changing("writes", [TREATS, TREATS]), "cannot_allow_duplicate_tuples_in_one_request"),
        (changing("writes", [TREATS, READS]), "validation_error"),
        (changing("delete", [TREATS]), "validation_error"),
    ];
    for (write, code) in refusals {
        let (status, failure) = store.post("write", &write).await;
        assert_eq!((status, &*text(&failure["code"])), (400, code));
    }
    assert_eq!(store.read(&Value::Null).await, [""; 0]);
}

#[tokio::test]
async fn a_retry_without_a_key_undoes_no_revocation_at_another_node() {
    let cluster = Cluster::start(0).await;
    let store = Store::on(&cluster).await;
    let rota = Store { token: cluster.appoint("rota", "--change").await, ..store.clone() };
    rota.change("writes", [TREATS]).await;
    store.change("deletes", [TREATS]).await;
    let (status, failure) =
        rota.at(&cluster.nodes()[1].url).post("write", &changing("writes", [TREATS])).await;
    assert_eq!((status, &*text(&failure["code"])), (400, "validation_error"));
    assert_eq!(store.check(TREATS).await, "false");
}

#[tokio::test]
async fn a_read_needs_no_body_and_the_changes_end_with_the_token_that_was_given() {
    let cluster = Cluster::start(0).await;
    let store = Store::on(&cluster).await;
    store.change("writes", [TREATS, "user:bo treats patient:1"]).await;
    for (body, count) in [("", 2), ("\n", 2), (r#"{"page_size": "1"}"#, 1)] {
        let (_, page) = reply(store.request(Method::POST, "read").body(body)).await;
        assert_eq!(page["tuples"].as_array().map(Vec::len), Some(count), "{page}");
    }
    let mut token = json!("");
    for _ in 0..10 {
        let (_, page) = store.get(&format!("changes?continuation_token={}", text(&token))).await;
        if std::mem::replace(&mut token, page["continuation_token"].clone()) == token {
            return;
        }
    }
    panic!("each empty page has a new token");
}

#[tokio::test]
async fn a_listed_member_or_group_can_be_checked_though_no_tuple_can_spell_it() {
    const GUEST: &str = "ana_northwind.example#EXT#@larkspur.example";
    const GROUP: &str = "group:Night Porters";
    let cluster = Cluster::start(1).await;
    let store = Store::on(&cluster).await;
    let members =
        json!({"relations": {"member": {"directly_related_user_types": [{"type": "user"}]}}});
    let group =
        json!({"type": "group", "relations": {"member": {"this": {}}}, "metadata": members});
    let model = json!({"schema_version": "1.1", "type_definitions": [{"type": "user"}, group]});
    assert_eq!(store.post("authorization-models", &model).await.0, 201);
    cluster.inforce("store bind hospital member").run().await.succeeded();
    let membership = |op: &str, subject: &str| {
        serde_json::from_value(
            json!({"op": op, "subject": subject, "group": "group/Night Porters"}),
        )
        .unwrap()
    };
    cluster.write([GUEST, "Bo Li"].map(|it| membership("join", it))).await;

    let doors = [store.clone(), store.at(cluster.servers()[0].url.as_ref().unwrap())];
    let expect = async |id: &str, allowed: Value| {
        let check = json!({"tuple_key": {"user": format!("user:{id}"), "relation": "member", "object": GROUP}});
        for door in &doors {
            assert_eq!(door.post("check", &check).await.1["allowed"], allowed, "{id}");
        }
    };
    let object = json!({"type": "group", "id": "Night Porters"});
    let question =
        json!({"object": object, "relation": "member", "user_filters": [{"type": "user"}]});
    let (_, listed) = store.post("list-users", &question).await;
    for (nth, id) in ["Bo Li", GUEST].into_iter().enumerate() {
        assert_eq!(listed["users"][nth]["object"]["id"], id);
        expect(id, true.into()).await;
        let question = json!({"user": format!("user:{id}"), "relation": "member", "type": "group"});
        assert_eq!(store.post("list-objects", &question).await.1["objects"], json!([GROUP]));
    }
    let evaluate = async |subject: Value| {
        let resource = json!({"type": "group", "id": "Night Porters"});
        let asked = json!({"subject": subject, "action": {"name": "member"}, "resource": resource});
        doors[1].post("access/v1/evaluation", &asked).await.1["decision"].take()
    };
    let get = async |path: &str| reply(cluster.http(0, Method::GET, path)).await.1;
    let found = json!([
        evaluate(json!({"type": "user", "id": GUEST})).await,
        evaluate(json!({"type": "group", "id": "Night Porters#member"})).await,
        get(&format!("/v1/tuples?store=hospital&object={GROUP}")).await["tuples"][1].is_object(),
        get(&format!("/v1/audit?subject={GROUP}%23member")).await["entries"][0].is_object(),
        get("/v1/names?kind=subject&prefix=user:Bo Li").await["names"],
    ]);
    assert_eq!(found, json!([true, null, true, true, ["Bo Li"]]));
    cluster.write([membership("leave", GUEST)]).await;
    expect(GUEST, false.into()).await;
    expect("Bo Li ", Value::Null).await;
}

#[tokio::test]
async fn rights_and_the_audit_trail_apply() {
    let cluster = Cluster::start(0).await;
    let store = Store::on(&cluster).await;
    let under = async |name, flags: &str| {
        let token = cluster.appoint(name, flags).await;
        store.check(READS).await;
        Store { token, ..store.clone() }
    };
    let clerk = under("clerk", "--change").await;
    let auditor = under("auditor", "--read").await;
    let porter = under("porter", "--change-under tuples:hospital:patient#blocked").await;
    let stranger = Store { token: "guess".into(), ..store.clone() };
    for (sender, status) in [(&stranger, 401), (&auditor, 403), (&porter, 403), (&clerk, 200)] {
        assert_eq!(sender.post("write", &changing("writes", [TREATS])).await.0, status);
    }
    porter.change("writes", ["user:bo blocked patient:1"]).await;
    for (asker, answer) in
        [(&stranger, "unauthenticated"), (&clerk, "forbidden"), (&auditor, "true")]
    {
        assert_eq!(asker.check(READS).await, answer);
        assert_eq!(asker.get("changes").await.0 == 200, answer == "true");
    }
    let query = AuditQuery { actor: Some("clerk".parse().unwrap()), ..AuditQuery::default() };
    let entries = cluster.client.audit(&query).await.unwrap().entries;
    assert!(
        matches!(&entries[0].changes[..], [Change::WriteTuple { user, .. }] if **user == *"user:ana")
    );
}

#[tokio::test]
async fn every_change_to_a_tuple_is_read_once_whoever_made_it() {
    let cluster = Cluster::start(0).await;
    let store = Store::on(&cluster).await;
    let other = Store::on(&cluster).await;
    let tuples = [TREATS, "user:bo treats patient:1 17", "user:ana reader chart:1"];
    store.change("writes", tuples).await;
    other.change("writes", ["user:cy treats patient:1"]).await;
    let mut token = String::new();
    let mut of_charts = String::new();
    let mut written = store.changes("", &mut token).await;
    written.sort();
    assert_eq!(written, [2, 0, 1].map(|nth| format!("+{}", tuples[nth])));

    store.change("deletes", ["user:bo treats patient:1"]).await;
    cluster.write([Change::RevokeAll { subject: "ana".parse().unwrap() }]).await;
    let later = store.at(&cluster.nodes()[1].url).changes("", &mut token).await;
    assert_eq!((&*later[0], later.len()), ("-user:bo treats patient:1", 3));
    let expected = ["+user:ana reader chart:1", "-user:ana reader chart:1"];
    assert_eq!(store.changes("chart", &mut of_charts).await, expected);
    let (status, failure) = store.get(&format!("changes?continuation_token={of_charts}")).await;
    assert_eq!((status, &*text(&failure["code"])), (400, "invalid_continuation_token"));
}

#[tokio::test]
async fn a_token_for_changes_from_before_a_restore_is_refused_however_far_the_log_has_come() {
    let cluster = Cluster::start(0).await;
    let store = Store::on(&cluster).await;
    store.change("writes", [TREATS]).await;
    cluster.inforce("backup monday.backup").run().await.succeeded();
    store.change("writes", ["user:bo treats patient:1"]).await;
    let mut token = String::new();
    assert_eq!(store.changes("", &mut token).await.len(), 2);
    let read = cluster.write([]).await.position;

    cluster.restore_from(0, "").await.succeeded();
    cluster.wait_for_node(0).await.unwrap();
    store.change("deletes", [TREATS]).await;
    while cluster.write([]).await.position <= read {}
    let (status, reply) = store.get(&format!("changes?continuation_token={token}")).await;
    assert_eq!((status, &reply["code"]), (400, &json!("invalid_continuation_token")), "{reply}");
    let anew = store.changes("", &mut String::new()).await;
    assert_eq!(anew, [format!("+{TREATS}"), format!("-{TREATS}")]);
}

#[tokio::test]
async fn a_token_for_changes_from_before_an_unbinding_is_refused() {
    let cluster = Cluster::start(0).await;
    let store = Store::on(&cluster).await;
    let model = serde_json::from_str(&hospital().to_string().replace("team", "group")).unwrap();
    assert_eq!(store.post("authorization-models", &model).await.0, 201);
    let bind = |relation: Option<&str>| {
        let change = json!({"op": "bind_groups", "store": store.id, "relation": relation});
        cluster.write([serde_json::from_str::<Change>(&change.to_string()).unwrap()])
    };
    bind(Some("member")).await;
    cluster.inforce("join ana group/staff").run().await.succeeded();
    let mut token = String::new();
    assert_eq!(store.changes("", &mut token).await, ["+user:ana member group:staff"]);

    bind(None).await;
    let (status, reply) = store.get(&format!("changes?continuation_token={token}")).await;
    assert_eq!((status, &reply["code"]), (400, &json!("invalid_continuation_token")), "{reply}");
    assert!(store.changes("", &mut String::new()).await.is_empty());
}

#[tokio::test]
async fn batches_and_lists_see_blocks_suspensions_and_conditions() {
    let cluster = Cluster::start(1).await;
    let store = Store::on(&cluster).await;
    let more =
        ["user:bo treats patient:1 17", "user:cy treats patient:1", "patient:1 patient chart:1"];
    let open = ["user:* treats patient:2", "user:ana blocked patient:2"];
    store.change("writes", [&[TREATS][..], &more, &open].concat()).await;
    cluster.inforce("suspend cy").run().await.succeeded();

    let checks = ["ana", "bo", "cy"].map(
        |id| json!({"correlation_id": id, "tuple_key": key(&format!("user:{id} reader chart:1"))}),
    );
    for url in [&cluster.nodes()[1].url, cluster.server(0).url.as_ref().unwrap()] {
        let asked = store.at(url);
        let batch = json!({"checks": checks});
        eventually("it answers", async || asked.check(READS).await == "true").await;
        let result = asked.post("batch-check", &batch).await.1["result"].take();
        assert_eq!([&result["ana"]["allowed"], &result["cy"]["allowed"]], [true, false]);
        assert_eq!(result["bo"]["error"]["input_error"], "validation_error");
    }

    let list = async |line| cluster.inforce(&format!("store {line}")).run().await;
    assert_eq!(list("objects hospital user:ana reader patient").await.succeeded(), "patient:1\n");
    assert_eq!(list("objects hospital user:cy reader patient").await.succeeded(), "none\n");
    assert_eq!(
        list("users hospital user reader patient:2").await.succeeded(),
        "user:*\nbut not user:ana\n"
    );
    let on_shift = list(r#"users hospital user reader chart:1 --context {"hour":9}"#).await;
    assert_eq!(on_shift.succeeded(), "user:ana\nuser:bo\n");
    list("users hospital user reader chart:1").await.ended(2, "hour");
}

#[tokio::test]
async fn a_tuple_that_gets_another_condition_is_read_as_deleted_and_written() {
    let cluster = Cluster::start(0).await;
    let store = Store::on(&cluster).await;
    store.change("writes", [TREATS]).await;
    let mut token = String::new();
    store.changes("", &mut token).await;
    for (until, is_new) in [(17, true), (17, false), (9, true)] {
        let narrowed = format!("{TREATS} {until}");
        let mut change = key(&narrowed);
        change["op"] = "write_tuple".into();
        change["store"] = store.id.as_str().into();
        cluster.write([serde_json::from_value::<Change>(change).unwrap()]).await;
        let expected = [format!("-{TREATS}"), format!("+{narrowed}")];
        assert_eq!(store.changes("", &mut token).await, expected[..if is_new { 2 } else { 0 }]);
    }
}

#[tokio::test]
async fn a_batch_at_an_agent_sees_no_half_of_a_write() {
    const ITEMS: usize = 1_000;
    let cluster = Cluster::start(1).await;
    let store = Store::on(&cluster).await;
    let treats = ["ana", "bo"].map(|id| format!("user:{id} treats patient:1"));
    store.change("writes", [&treats[0]]).await;
    let agent = store.at(cluster.server(0).url.as_ref().unwrap());
    eventually("it answers", async || agent.check(&treats[0]).await == "true").await;

    let hand_over = async {
        for turn in 0..40 {
            let mut write = changing("deletes", [&treats[turn % 2]]);
            write["writes"] = changing("writes", [&treats[1 - turn % 2]])["writes"].take();
            assert_eq!(store.post("write", &write).await.0, 200);
        }
    };
    // The last item of each batch has no answer, and spoils only itself.
    let relation = |n| if n == ITEMS - 1 { "unknown" } else { "treats" };
    let user = |n: usize| ["ana", "bo"][n % 2];
    let checks = Value::from_iter((0..ITEMS).map(|n| {
        let tuple = format!("user:{} {} patient:1", user(n), relation(n));
        json!({"correlation_id": n.to_string(), "tuple_key": key(&tuple)})
    }));
    let evaluations = Value::from_iter((0..ITEMS).map(
        |n| json!({"subject": {"type": "user", "id": user(n)}, "action": {"name": relation(n)}}),
    ));
    let resource = json!({"type": "patient", "id": "1"});
    let batches = [
        ("batch-check", json!({"checks": checks})),
        ("access/v1/evaluations", json!({"resource": resource, "evaluations": evaluations})),
    ];
    let ask = async |(path, batch): &(&str, Value)| loop {
        let (status, reply) = agent.post(path, batch).await;
        if status == 503 {
            continue;
        }
        let allowed = |n: usize| {
            let of_openfga = reply["result"][n.to_string()]["allowed"].as_bool();
            of_openfga.or(reply["evaluations"][n]["decision"].as_bool()).expect("it has an answer")
        };
        assert!((1..ITEMS - 1).all(|n| allowed(n) != allowed(n - 1)), "{path} saw half a write");
    };
    tokio::select! {
        () = hand_over => {}
        () = ask(&batches[0]) => {}
        () = ask(&batches[1]) => {}
    }
}
