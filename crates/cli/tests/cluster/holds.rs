//! What a restore believes, and what the cluster does for whom until it is released (H2).

use std::fs;
use std::time::Duration;

use inforce_api::{ProblemKind, WatchQuery};
use inforce_link::{Authority, Credentials, Identity, Purpose};
use inforce_log::Backup;
use inforce_protocol::{CacheRequest, FromFeeder, Position, ToFeeder};
use reqwest::Method;
use serde_json::{Value, json};

use crate::backups::{CONFIRMED, restore};
use crate::certificates::{ask, dialer, numbered, subscription};
use crate::harness::Answer::{Allow, Deny};
use crate::harness::{Cluster, TIMEOUT, http, reader, reply};

/// Whether the first node sends a server that asks for the state anything but its records.
async fn lends_snapshot(cluster: &Cluster) -> bool {
    let node = &cluster.nodes()[0].address;
    let mut link = dialer(&cluster.server(0).tls).dial(node, Purpose::Feed).await.unwrap();
    link.send(&ToFeeder::Load).await.unwrap();
    loop {
        match link.receive_within(TIMEOUT).await {
            Ok(FromFeeder::Records(_)) => {}
            other => return other.is_ok(),
        }
    }
}

#[tokio::test]
async fn a_held_cluster_obeys_only_root_besides_lock_outs_and_feeds_no_server() {
    let cluster = Cluster::start(1).await;
    cluster.write(["ana", "bo", "cy"].map(|name| reader(name).grant())).await;
    let (cy, _) = cluster.provider().create("Users", json!({"userName": "cy"})).await;
    let appoint = "admin appoint mallory --read --change --operate --provision --outside-directory";
    cluster.inforce(appoint).run().await.succeeded();
    let issued =
        cluster.inforce("admin issue-token mallory --expires 1d --json").run().await.json();
    cluster.inforce("backup monday.backup").run().await.succeeded();
    let watched = cluster.client.watch(None).await.unwrap().place();
    cluster.restore_from(0, "").await.succeeded();
    cluster.wait_for_node(0).await.unwrap();

    let as_mallory = async |method, path: &str, body: Value| {
        let request = http(method, format!("{}{path}", cluster.nodes()[0].url));
        let request = request.bearer_auth(issued["token"].as_str().unwrap());
        reply(if body.is_null() { request } else { request.json(&body) }).await
    };
    let changes = |id: &str, change: Value| json!({"id": id, "changes": [change]});
    let user = format!("/scim/v2/{cy}");
    let glass = json!({"id": "c", "action": "read", "resource": "ward/4", "reason": "why not"});
    for (method, path, body) in [
        (Method::GET, "/v1/export", Value::Null),
        (Method::GET, "/v1/backup", Value::Null),
        (Method::GET, "/v1/audit", Value::Null),
        (Method::POST, "/scim/v2/Users", json!({"userName": "friend"})),
        (Method::POST, "/v1/changes", changes("a", json!(reader("mallory").grant()))),
        (Method::POST, "/v1/changes", changes("b", json!({"op": "resume", "subject": "bo"}))),
        (Method::POST, "/v1/break-glass", glass),
    ] {
        let (status, problem) = as_mallory(method, path, body).await;
        assert!(status == 503 && problem.to_string().contains("is held"), "{path}: {problem}");
    }
    // A provider reads a user before it deactivates her, and tries again only after a 429.
    for path in [&user, "/scim/v2/Users?filter=userName%20eq%20%22cy%22"] {
        let (status, problem) = as_mallory(Method::GET, path, Value::Null).await;
        assert!(status == 429 && problem.to_string().contains("is held"), "{path}: {problem}");
    }
    let suspension = changes("d", json!({"op": "suspend", "subject": "bo"}));
    let (status, suspended) = as_mallory(Method::POST, "/v1/changes", suspension).await;
    assert_eq!((status, &suspended["redacted"]), (200, &json!(true)));
    let deactivation = json!({"userName": "cy", "displayName": "Changed", "active": false});
    let (status, document) = as_mallory(Method::PUT, &user, deactivation).await;
    assert_eq!((status, &document["displayName"]), (200, &Value::Null));

    let subscription = subscription(cluster.write([]).await.token.origin);
    let node = &cluster.nodes()[0].address;
    let mut link = dialer(&cluster.server(0).tls).dial(node, Purpose::Lease).await.unwrap();
    for id in (1..100).map(numbered) {
        assert_eq!(ask(&mut link, CacheRequest { id, ..subscription }).await.unwrap().lease, None);
    }
    assert!(!lends_snapshot(&cluster).await);
    cluster.inforce("release").run().await.succeeded();
    cluster.client.only(0).audit_segments().await.unwrap();
    assert!(lends_snapshot(&cluster).await);
    assert_eq!(as_mallory(Method::GET, "/v1/audit", Value::Null).await.0, 200);
    let mut worker = cluster.worker(0);
    for (name, answer) in [("ana", Allow), ("bo", Deny), ("cy", Deny), ("mallory", Deny)] {
        assert_eq!(worker.check_waiting(&reader(name)).await, answer, "{name}");
    }

    // The new log has other entries at the old one's positions.
    let refusal = cluster.client.resume_watch(&watched).await.err().unwrap();
    assert_eq!(refusal.kind(), Some(ProblemKind::Gone));
    let now = cluster.client.watch(None).await.unwrap().position();
    let doubt = cluster.client.watch(Some(now)).await.err().unwrap();
    assert_eq!(doubt.kind(), Some(ProblemKind::Gone));
    // So may a history that was restored from an older backup in between.
    let doubt = cluster.client.watch(Some(Position(1))).await.err().unwrap();
    assert_eq!(doubt.kind(), Some(ProblemKind::Gone));
    cluster.client.watch(Some(Position::ZERO)).await.unwrap();
    let origin = cluster.client.export().await.unwrap().origin;
    cluster.client.resume_watch(&WatchQuery { origin, after: Some(now) }).await.unwrap();
}

#[tokio::test]
async fn a_backup_that_no_node_of_the_authority_has_signed_is_not_restored() {
    let cluster = Cluster::start(0).await;
    let file = |name| cluster.dir().join(name);
    cluster.inforce("backup monday").run().await.succeeded();
    let authority = Authority::create(&file("her-ca")).unwrap();
    let node = Identity::Node("node-1".parse().unwrap());
    authority.issue(&node, Duration::from_secs(3_600), &file("her-node")).unwrap();
    let mut forged = Vec::new();
    let key = Credentials::load(file("her-node")).unwrap();
    Backup::open(&file("monday")).unwrap().write_to(&mut forged, &key).unwrap();
    fs::write(file("forged"), &forged).unwrap();
    fs::write(file("unsigned"), &forged[..forged.len() - 1]).unwrap();

    let attempt = |rest: &str| restore(&cluster, 0..3, rest).run();
    attempt(&format!("forged {CONFIRMED}")).await.ended(2, "not signed under this cluster's");
    attempt(&format!("unsigned {CONFIRMED}")).await.ended(2, "no signature");
    attempt("monday --signed-by her-ca/ca.pem").await.ended(2, "not signed under");
    // These get as far as the nodes.
    attempt("monday").await.ended(1, "has a log already");
    attempt("forged --signed-by her-ca/ca.pem").await.ended(1, "has a log already");
}
