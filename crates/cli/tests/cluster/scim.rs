//! An identity provider against a real cluster. The `scim` crate's own tests cover each dialect.

use std::time::Duration;

use inforce_api::{AuditOutcome, AuditQuery, Change, WriteRequest};
use inforce_faults::{Flow, Wipe};
use reqwest::Method;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::harness::Answer::{Allow, Deny, Refused};
use crate::harness::{Cluster, eventually, http, reader};

/// Talks SCIM to one node.
pub(crate) struct Provider {
    url: String,
    token: String,
}

impl Cluster {
    pub(crate) fn provider(&self) -> Provider {
        self.provider_at(0)
    }

    fn provider_at(&self, node: usize) -> Provider {
        Provider { url: self.nodes()[node % 3].url.clone(), token: self.token().to_owned() }
    }
}

impl Provider {
    /// The path of the new resource, and its id.
    pub(crate) async fn create(&self, endpoint: &str, document: Value) -> (String, Value) {
        let (status, created) = self.send(Method::POST, endpoint, document).await;
        assert_eq!(status, 201, "{created}");
        (format!("{endpoint}/{}", created["id"].as_str().unwrap()), created["id"].clone())
    }

    pub(crate) async fn patch(&self, path: &str, operation: Value) {
        let (status, reply) = self.send(Method::PATCH, path, patch(operation)).await;
        assert!([200, 204].contains(&status), "{reply}");
    }

    /// Tries again after a passing failure, which for a deactivation must be a 429.
    async fn patch_retrying(&self, path: &str, operation: Value) {
        let passing = if operation == active(false) { 429 } else { 503 };
        eventually("the patch is in force", async || {
            let (status, reply) = self.send(Method::PATCH, path, patch(operation.clone())).await;
            assert!([200, passing].contains(&status), "{reply}");
            status == 200
        })
        .await;
    }

    /// Sends the head of a patch with a body of `length` bytes, and leaves the connection open.
    async fn begin_patch(&self, path: &str, length: usize, more_headers: &str) -> TcpStream {
        let mut stream = TcpStream::connect(&self.url["http://".len()..]).await.unwrap();
        let head = format!(
            "PATCH /scim/v2/{path} HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {}\r\n\
             {more_headers}Connection: close\r\nContent-Length: {length}\r\n\r\n",
            self.token
        );
        stream.write_all(head.as_bytes()).await.unwrap();
        stream
    }

    /// The same, returning once the node has admitted the request and asks for the body.
    async fn hold_patch(&self, path: &str, length: usize) -> TcpStream {
        let mut stream = self.begin_patch(path, length, "Expect: 100-continue\r\n").await;
        stream.read_exact(&mut [0; "HTTP/1.1 100 Continue\r\n\r\n".len()]).await.unwrap();
        stream
    }

    async fn get(&self, path: &str) -> (u16, Value) {
        self.send(Method::GET, path, Value::Null).await
    }

    pub(crate) async fn send(&self, method: Method, path: &str, body: Value) -> (u16, Value) {
        let mut request = http(method, format!("{}/scim/v2/{path}", self.url));
        if !body.is_null() {
            request = request.header("content-type", "application/scim+json").json(&body);
        }
        let response = request.bearer_auth(&self.token).send().await.unwrap();
        if response.status() == 204 {
            return (204, Value::Null);
        }
        assert_eq!(response.headers()["content-type"], "application/scim+json");
        (response.status().as_u16(), response.json().await.unwrap())
    }
}

pub(crate) fn patch(operation: Value) -> Value {
    json!({"schemas": ["urn:ietf:params:scim:api:messages:2.0:PatchOp"], "Operations": [operation]})
}

/// As Okta says it.
fn active(active: bool) -> Value {
    json!({"op": "replace", "value": {"active": active}})
}

async fn rest_of(mut stream: TcpStream) -> String {
    let mut reply = String::new();
    stream.read_to_string(&mut reply).await.unwrap();
    reply
}

fn suspend(subject: &str) -> Change {
    Change::Suspend { subject: subject.parse().unwrap() }
}

#[tokio::test]
async fn a_deactivation_returns_only_once_no_server_allows() {
    let cluster = Cluster::start(2).await;
    let provider = cluster.provider();
    let ana = reader("ana");
    let mut healthy = cluster.worker(0);
    let mut frozen = cluster.worker(1);
    let (user, _) = provider.create("Users", json!({"userName": "ana", "active": true})).await;
    cluster.write([ana.clone().grant()]).await;
    assert_eq!((healthy.check(&ana).await, frozen.check(&ana).await), (Allow, Allow));

    cluster.server(1).freeze();
    provider.patch(&user, json!({"op": "Replace", "path": "active", "value": "False"})).await;
    assert_eq!((frozen.check(&ana).await, healthy.check(&ana).await), (Refused, Deny));
    cluster.server(1).thaw();
    assert_eq!(frozen.check_waiting(&ana).await, Deny);
    provider.patch(&user, active(true)).await;
    assert_eq!(healthy.check(&ana).await, Allow);
}

#[tokio::test]
async fn a_deactivation_that_is_repeated_by_hand_shows_and_outlasts_other_updates() {
    let cluster = Cluster::start(1).await;
    let provider = cluster.provider();
    let mut worker = cluster.worker(0);
    let (ana, _) = provider.create("Users", json!({"userName": "ana", "active": true})).await;
    cluster.write([reader("ana").grant()]).await;
    cluster.run_all(&["join ana scim/deactivated", "suspend scim/deactivated"]).await;

    let (_, read) = provider.get(&ana).await;
    assert_eq!(read["active"], false);
    assert_eq!(provider.send(Method::PUT, &ana, read).await.0, 200);
    provider.patch(&ana, json!({"op": "replace", "path": "displayName", "value": "Ana"})).await;
    assert_eq!(worker.check(&reader("ana")).await, Deny);
}

#[tokio::test]
async fn a_path_may_end_in_a_slash_and_a_wrong_one_gets_scims_own_error() {
    let cluster = Cluster::start(0).await;
    let provider = cluster.provider();
    let (_, id) = provider.create("Users/", json!({"userName": "ana"})).await;
    let ana = format!("Users/{}/", id.as_str().unwrap());
    provider.patch(&ana, active(false)).await;
    assert_eq!(provider.get("Users/?count=1").await.1["Resources"][0]["active"], false);
    assert_eq!(provider.get("ServiceProviderConfig/").await.0, 200);
    for wrong in ["", "/Users", &format!("{ana}emails")] {
        assert_eq!(provider.get(wrong).await.1["status"], "404", "{wrong}");
    }
    assert_eq!(provider.send(Method::DELETE, "Users", Value::Null).await.1["status"], "405");
}

#[tokio::test]
async fn a_filter_may_pick_emails_by_more_than_equality() {
    let remove = json!({"op": "remove", "path": "emails[value ew \"clinic\"]"});
    let cluster = Cluster::start(0).await;
    let provider = cluster.provider();
    let user = json!({"userName": "ana", "emails": [{"value": "ana@clinic"}]});
    let (ana, _) = provider.create("Users", user).await;
    assert_eq!(provider.send(Method::PATCH, &ana, patch(remove.clone())).await.0, 200);
    let both = json!({"Operations": [remove, active(false)]});
    let (_, user) = provider.send(Method::PATCH, &ana, both).await;
    assert_eq!((&user["active"], user["emails"].is_null()), (&json!(false), true));
}

#[tokio::test]
async fn a_name_is_a_providers_user_or_a_group_whichever_came_first() {
    let cluster = Cluster::start(0).await;
    let provider = cluster.provider();
    cluster.run_all(&["join ana nurses"]).await;
    assert_eq!(provider.send(Method::POST, "Users", json!({"userName": "nurses"})).await.0, 409);
    provider.create("Users", json!({"userName": "porters"})).await;
    cluster.inforce("join ana porters").run().await.ended(1, "cannot have members");
}

#[tokio::test]
async fn a_provider_gets_no_administrators_group_even_if_it_is_empty_or_comes_later() {
    let cluster =
        Cluster::start_with(|config| config.node_args = vec!["--snapshot-every=10".into()]).await;
    let token = cluster.appoint("okta", "--provision").await;
    let provider = Provider { token, ..cluster.provider() };
    cluster.write(["nights", "group/icu"].map(|name| reader(name).grant())).await;
    cluster.run_all(&["join ana nights", "leave ana nights"]).await;
    for _ in 0..30 {
        cluster.write([]).await;
    }
    cluster.nodes().iter().for_each(|node| node.kill());
    cluster.nodes().iter().for_each(|node| node.start().unwrap());
    cluster.wait_for_node(0).await.unwrap();
    cluster.client.only(0).write(&WriteRequest::new(Vec::new())).await.unwrap();

    assert_eq!(provider.send(Method::POST, "Users", json!({"userName": "nights"})).await.0, 409);
    let (status, error) =
        provider.send(Method::POST, "Groups", json!({"displayName": "icu"})).await;
    assert!(status == 409 && error.to_string().contains("scim/adoptable"), "{error}");
    cluster.run_all(&["join group/icu scim/adoptable"]).await;
    provider.create("Groups", json!({"displayName": "icu"})).await;

    let (user, _) = provider.create("Users", json!({"userName": "porters"})).await;
    assert_eq!(provider.send(Method::DELETE, &user, Value::Null).await.0, 204);
    cluster.inforce("join ana porters").run().await.ended(1, "cannot have members");
}

#[tokio::test]
async fn a_provider_cannot_lift_an_administrators_suspension() {
    let cluster = Cluster::start(1).await;
    let provider = cluster.provider();
    let mut worker = cluster.worker(0);
    let (ana, _) = provider.create("Users", json!({"userName": "ana"})).await;
    let (_, bo) = provider.create("Users", json!({"userName": "bo"})).await;
    let (_, cy) = provider.create("Users", json!({"userName": "cy"})).await;
    let members = json!({"displayName": "firm", "members": [{"value": bo}, {"value": cy}]});
    let (firm, _) = provider.create("Groups", members).await;
    cluster.write(["ana", "bo", "group/firm"].map(|name| reader(name).grant())).await;
    assert_eq!(worker.check(&reader("cy")).await, Allow);
    cluster.write([reader("cy").grant(), suspend("ana"), suspend("group/firm")]).await;

    provider.patch(&ana, active(false)).await;
    provider.patch(&ana, active(true)).await;
    provider
        .patch(&firm, json!({"op": "Remove", "path": "members", "value": [{"value": bo}]}))
        .await;
    assert_eq!(provider.get(&firm).await.1["members"][0]["value"], cy);
    assert_eq!(provider.send(Method::DELETE, &firm, Value::Null).await.0, 204);
    for name in ["ana", "bo", "cy"] {
        assert_eq!(worker.check(&reader(name)).await, Deny, "{name}");
        cluster.inforce(&format!("resume {name}")).run().await.succeeded();
        assert_eq!(worker.check(&reader(name)).await, Allow, "{name}");
    }
}

#[tokio::test]
async fn a_dismissed_providers_request_is_refused_at_its_position_and_audited() {
    let cluster = Cluster::start(0).await;
    let token = cluster.appoint("okta", "--provision").await;
    cluster.client.only(0).write(&WriteRequest::new(Vec::new())).await.unwrap();
    let provider = Provider { token, ..cluster.provider() };
    let (user, _) = provider.create("Users", json!({"userName": "ana", "active": false})).await;

    let body = patch(active(true)).to_string();
    let mut stream = provider.hold_patch(&user, body.len()).await;
    cluster.inforce("admin dismiss okta").run().await.succeeded();
    stream.write_all(body.as_bytes()).await.unwrap();
    let reply = rest_of(stream).await;
    assert!(reply.starts_with("HTTP/1.1 401") && reply.contains("www-authenticate"), "{reply}");
    assert_eq!(cluster.provider().get(&user).await.1["active"], false);

    let query = AuditQuery { actor: "okta".parse().ok(), ..AuditQuery::default() };
    let entries = cluster.client.audit(&query).await.unwrap().entries;
    let outcomes: Vec<_> = entries.iter().map(|entry| entry.outcome).collect();
    assert_eq!(outcomes, [AuditOutcome::Forbidden, AuditOutcome::Applied], "newest first");
    let joined = json!({"op": "join", "subject": "ana", "group": "scim/deactivated"});
    assert_eq!(json!(entries[1].changes.last()), joined);
    cluster.inforce("audit verify").run().await.succeeded();
}

#[tokio::test]
async fn an_activation_that_is_held_up_on_its_way_to_the_log_does_not_undo_a_deactivation() {
    let cluster = Cluster::start(0).await;
    let (user, _) = cluster.provider().create("Users", json!({"userName": "ana"})).await;
    let body = patch(active(true)).to_string();
    let mut stream = cluster.provider().hold_patch(&user, body.len()).await;
    cluster.provider_at(1).patch(&user, active(false)).await;
    stream.write_all(body.as_bytes()).await.unwrap();
    let reply = rest_of(stream).await;
    assert!(reply.starts_with("HTTP/1.1 503") && reply.contains("retry-after"), "{reply}");
    assert_eq!(cluster.provider().get(&user).await.1["active"], false);
}

/// The connection stays open, as a proxy might keep it after the provider has given up.
#[tokio::test]
async fn an_activation_that_lies_unread_in_a_frozen_node_does_not_undo_a_deactivation() {
    const PROVIDERS_TIMEOUT: Duration = Duration::from_secs(1);
    let cluster = Cluster::start(1).await;
    let mut worker = cluster.worker(0);
    let body = patch(active(true)).to_string();
    // Each node in turn, so that one of them leads when it is frozen.
    for (index, node) in cluster.nodes().iter().enumerate() {
        let frozen = cluster.provider_at(index);
        let other = cluster.provider_at(index + 1);
        let (user, _) = frozen.create("Users", json!({"userName": index.to_string()})).await;
        cluster.write([reader(index).grant()]).await;
        assert_eq!(worker.check_waiting(&reader(index)).await, Allow);

        node.freeze();
        let mut stream = frozen.begin_patch(&user, body.len(), "").await;
        stream.write_all(body.as_bytes()).await.unwrap();
        tokio::time::sleep(PROVIDERS_TIMEOUT).await;
        other.patch_retrying(&user, active(false)).await;
        node.thaw();

        let reply = rest_of(stream).await;
        assert!(reply.starts_with("HTTP/1.1 503"), "{reply}");
        cluster.wait_for_node(index).await.unwrap();
        cluster.write([]).await;
        assert_eq!(worker.check_waiting(&reader(index)).await, Deny);
    }
}

/// Thousands of requests can wait for a frozen node, and it reads the last of them seconds after it
/// has woken. To the node that is the same as one that is sent only then.
#[tokio::test]
async fn an_activation_that_is_read_long_after_a_longer_pause_does_not_undo_a_deactivation() {
    let cluster = Cluster::start(0).await;
    let (user, _) = cluster.provider().create("Users", json!({"userName": "ana"})).await;
    let frozen = &cluster.nodes()[0];
    frozen.freeze();
    cluster.provider_at(1).patch_retrying(&user, active(false)).await;
    tokio::time::sleep(Duration::from_secs(12)).await;
    frozen.thaw();
    tokio::time::sleep(Duration::from_secs(2)).await;
    let (status, reply) = cluster.provider().send(Method::PATCH, &user, patch(active(true))).await;
    assert_eq!(status, 503, "{reply}");
}

#[tokio::test]
async fn every_acknowledged_word_of_a_provider_holds_while_each_node_in_turn_is_killed() {
    let cluster = Cluster::start(1).await;
    let mut worker = cluster.worker(0);
    let ana = reader("ana");
    let (user, _) = cluster.provider().create("Users", json!({"userName": "ana"})).await;
    cluster.write([ana.clone().grant()]).await;
    for (index, node) in cluster.nodes().iter().enumerate() {
        let body = patch(active(true)).to_string();
        let mut doomed = cluster.provider_at(index).hold_patch(&user, body.len()).await;
        doomed.write_all(body.as_bytes()).await.unwrap();
        node.kill();
        for turn in 0..9 {
            let (is_active, answer) = [(false, Deny), (true, Allow)][turn % 2];
            let provider = cluster.provider_at(index + 1 + turn % 2);
            provider.patch_retrying(&user, active(is_active)).await;
            assert_eq!(worker.check_waiting(&ana).await, answer);
        }
        node.start().unwrap();
        cluster.wait_for_node(index).await.unwrap();
        assert_eq!(cluster.provider_at(index).get(&user).await.1["active"], false);
        assert_eq!(worker.check_waiting(&ana).await, Deny);
    }
}

#[tokio::test]
async fn removals_that_are_on_their_way_when_the_leader_freezes_need_no_retry() {
    let cluster = Cluster::start(1).await;
    let mut worker = cluster.worker(0);
    let leader = cluster.leader().await.unwrap();
    let leader = cluster.nodes().iter().position(|it| it.url == leader.url).unwrap();
    let provider = cluster.provider_at(leader + 1);
    let (ana, _) = provider.create("Users", json!({"userName": "ana"})).await;
    let (_, bo) = provider.create("Users", json!({"userName": "bo"})).await;
    let (cy, _) = provider.create("Users", json!({"userName": "cy"})).await;
    let (nurses, _) =
        provider.create("Groups", json!({"displayName": "nurses", "members": [bo]})).await;
    cluster.write(["ana", "cy", "group/nurses"].map(|it| reader(it).grant())).await;

    cluster.nodes()[leader].freeze();
    let (_, _, (deletion, _)) = tokio::join!(
        provider.patch(&ana, active(false)),
        provider.patch(&nurses, json!({"op": "remove", "path": "members", "value": [bo]})),
        provider.send(Method::DELETE, &cy, Value::Null),
    );
    assert_eq!(deletion, 204);
    for name in ["ana", "bo", "cy"] {
        assert_eq!(worker.check_waiting(&reader(name)).await, Deny, "{name}");
    }
    cluster.nodes()[(leader + 2) % 3].freeze();
    assert_eq!(provider.get(&ana).await.0, 429, "Okta reads a user before it deactivates her");
}

#[tokio::test]
async fn a_request_for_a_group_that_fails_still_takes_members_out_and_adds_none() {
    let cluster = Cluster::start(1).await;
    let mut worker = cluster.worker(0);
    let provider = cluster.provider();
    let names = ["ana", "bo", "cy", "di"];
    let mut ids = Vec::new();
    for name in names {
        ids.push(provider.create("Users", json!({"userName": name})).await.1);
    }
    provider.create("Groups", json!({"displayName": "taken"})).await;
    let (nurses, _) =
        provider.create("Groups", json!({"displayName": "nurses", "members": ids[..3]})).await;
    cluster.write([reader("group/nurses").grant()]).await;
    for (document, status, answers) in [
        (json!({"displayName": "taken"}), 409, [Allow, Allow, Allow, Deny]),
        (json!({"displayName": "taken", "members": ids[1..]}), 409, [Deny, Allow, Allow, Deny]),
        (json!({"displayName": 7, "members": ids[2..]}), 400, [Deny, Deny, Allow, Deny]),
    ] {
        assert_eq!(provider.send(Method::PUT, &nurses, document).await.0, status);
        for (name, answer) in names.into_iter().zip(answers) {
            assert_eq!(worker.check_waiting(&reader(name)).await, answer, "{name}");
        }
    }
}

#[tokio::test]
async fn a_provider_without_a_flag_looks_up_and_deactivates_after_a_deactivation_by_hand() {
    let cluster = Cluster::start(0).await;
    let token = cluster.appoint("okta", "--provision").await;
    let okta = Provider { token, ..cluster.provider() };
    okta.create("Users", json!({"userName": "ana"})).await;
    let (eva, _) = okta.create("Users", json!({"userName": "Éva"})).await;
    cluster.inforce("join ana scim/deactivated").run().await.succeeded();

    assert_eq!(okta.get("Users?filter=userName eq \"éva\"").await.1["totalResults"], 1);
    let (_, mut user) = okta.get(&eva).await;
    user["active"] = false.into();
    assert_eq!(okta.send(Method::PUT, &eva, user).await.1["active"], false);
    assert_eq!(okta.send(Method::PATCH, &eva, patch(active(true))).await.0, 403);
    assert_eq!(okta.get("Users").await.0, 403);
}

#[tokio::test]
async fn of_simultaneous_creations_on_all_nodes_one_gets_the_name() {
    let cluster = Cluster::start(0).await;
    let create = async |(turn, name): (usize, &str)| {
        cluster.provider_at(turn).send(Method::POST, "Users", json!({"userName": name})).await.0
    };
    let names = ["ana", "Ana", "ANA", "ana", "anA", "ana"].into_iter().enumerate();
    let mut statuses = futures_util::future::join_all(names.map(create)).await;
    statuses.sort_unstable();
    assert_eq!(statuses, [201, 409, 409, 409, 409, 409]);
}

#[tokio::test]
async fn a_node_that_lost_its_disk_gets_the_directory_from_a_snapshot() {
    let cluster =
        Cluster::start_with(|config| config.node_args = vec!["--snapshot-every=10".into()]).await;
    let provider = cluster.provider();
    let (_, ana) = provider.create("Users", json!({"userName": "ana"})).await;
    provider.create("Groups", json!({"displayName": "nurses", "members": [{"value": ana}]})).await;
    let lookup = "Groups?filter=displayName+eq+%22Nurses%22";
    let before = provider.get(lookup).await;
    assert_eq!(before.1["Resources"][0]["members"][0]["value"], ana);

    for _ in 0..100 {
        cluster.write([reader("bo").grant()]).await;
    }
    let node = &cluster.nodes()[0];
    node.kill();
    node.wipe().unwrap();
    node.start().unwrap();
    eventually("the node is back", async || {
        let ready = cluster.http(0, Method::GET, "/readyz").send().await;
        ready.is_ok_and(|reply| reply.status() == 200)
    })
    .await;
    assert_eq!(provider.get(lookup).await, before);
}

/// Such a document always has a `userName`, and a request that renames can be costly.
#[tokio::test]
async fn deactivations_by_put_do_not_wait_for_each_other() {
    const DELAY: Duration = Duration::from_millis(100);
    let cluster = Cluster::start_with(|config| {
        config.servers = 0;
        config.proxied_nodes = true;
    })
    .await;
    let provider = cluster.provider();
    let mut users = Vec::new();
    for name in (0..10).map(|n| format!("nurse-{n}")) {
        users.push((provider.create("Users", json!({"userName": name})).await.0, name));
    }

    cluster.network.set_where(|_, _| true, Flow::Delayed(DELAY));
    let deactivate = async |(path, name): &(String, String)| {
        let user = json!({"userName": name, "active": false});
        let is_done = async || provider.send(Method::PUT, path, user.clone()).await.0 == 200;
        eventually("the user is deactivated", is_done).await;
    };
    futures_util::future::join_all(users.iter().map(deactivate)).await;
    cluster.network.heal();

    let newest = cluster.client.audit(&AuditQuery::default()).await.unwrap().entries;
    let times = Vec::from_iter(newest[..users.len()].iter().map(|entry| entry.time));
    assert!(times.windows(2).any(|it| it[0] < it[1] + DELAY), "one at a time: {times:?}");
}

/// A lock-out waits for all that is in the log before it. Each entry takes a round trip to commit,
/// so two that are closer than that were in the log together.
#[tokio::test]
async fn costly_requests_enter_the_log_one_at_a_time_whoever_sends_them_to_whichever_node() {
    const DELAY: Duration = Duration::from_millis(50);
    let cluster = Cluster::start_with(|config| {
        config.servers = 0;
        config.proxied_nodes = true;
    })
    .await;
    let mut requests = Vec::new();
    let flags = "--provision --outside-directory";
    let appoint = async |caller| (caller, cluster.appoint(caller, flags).await);
    for (caller, token) in [appoint("okta").await, appoint("entra").await] {
        for node in 0..3 {
            let user = json!({"userName": format!("{caller}-{node}")});
            let (path, _) = cluster.provider().create("Users", user).await;
            let join = |n: usize| Change::Join {
                subject: format!("{caller}-{node}").parse().unwrap(),
                group: format!("team-{n}").parse().unwrap(),
            };
            cluster.write((0..6_000).map(join)).await;
            requests.push((format!("{}/scim/v2/{path}", cluster.nodes()[node].url), token.clone()));
        }
    }

    cluster.network.set_where(|_, _| true, Flow::Delayed(DELAY));
    let rename = async |(url, token): &(String, String)| {
        eventually("the user is renamed", async || {
            let name = inforce_api::RequestId::random().to_string();
            let patch =
                json!({"Operations": [{"op": "replace", "path": "userName", "value": name}]});
            let request = crate::harness::http(Method::PATCH, url.clone()).bearer_auth(token);
            request.json(&patch).send().await.unwrap().status() == 200
        })
        .await;
    };
    futures_util::future::join_all(requests.iter().map(rename)).await;
    cluster.network.heal();

    let query = AuditQuery { changes_each: Some(1), ..AuditQuery::default() };
    let newest = cluster.client.audit(&query).await.unwrap().entries;
    let times = Vec::from_iter(newest[..requests.len()].iter().map(|entry| entry.time));
    assert!(times.windows(2).all(|it| it[0] >= it[1] + DELAY), "together: {times:?}");
}
