//! The sessions that an identity provider takes away. Its requests have no key, and get no receipt.

use std::time::{Duration, Instant};

use inforce_faults::Flow;
use reqwest::Method;
use serde_json::json;

use super::{Session, change, cluster, hold, run, write};
use crate::harness::{Cluster, logged, reply};

/// The path of a provider's user who has so many grants, and her session, which never confirms.
async fn provided_user(cluster: &Cluster, grants: usize) -> (String, Session) {
    let create = cluster.http(0, Method::POST, "/scim/v2/Users").json(&json!({"userName": "ana"}));
    let user = format!("/scim/v2/Users/{}", reply(create).await.1["id"].as_str().unwrap());
    let grant = |nth| json!({"op": "grant", "subject": "ana", "action": "read", "resource": format!("ward/{nth}")});
    let request = json!({"id": "hired", "changes": Vec::from_iter((0..grants).map(grant))});
    assert_eq!(reply(cluster.http(0, Method::POST, "/v1/changes").json(&request)).await.0, 200);
    (user, hold(cluster, 0, "ana read ward/0").await)
}

#[tokio::test]
async fn a_resent_deactivation_waits_for_the_session_that_the_first_took_away() {
    let cluster = cluster(1, 0).await;
    let (user, mut stuck) = provided_user(&cluster, 1).await;
    let left = json!({"userName": "ana", "active": false});
    let deactivate = |node| reply(cluster.http(node, Method::PUT, &user).json(&left));
    let began = Instant::now();
    let resend = async {
        stuck.revoked().await;
        assert_eq!(deactivate(1).await.0, 200);
        began.elapsed()
    };
    let (_, waited) = tokio::join!(deactivate(0), resend);
    assert!(waited >= Duration::from_secs(1), "the session had 1 s, and this took {waited:?}");
}

#[tokio::test]
async fn a_staged_rename_waits_for_the_session_that_its_deactivation_took_away() {
    let cluster = cluster(1, 0).await;
    let (user, _stuck) = provided_user(&cluster, 6_000).await;
    let left = json!({"userName": "left-ana", "active": false});
    let began = Instant::now();
    assert_eq!(reply(cluster.http(0, Method::PUT, &user).json(&left)).await.0, 200);
    let waited = began.elapsed();
    assert!(waited >= Duration::from_secs(1), "the session had 1 s, and this took {waited:?}");
}

/// A write that waits for a session cannot return before its time to close has run out, so this goes by
/// the order of the replies. A machine that is too slow for that proves nothing either way.
#[tokio::test]
async fn a_provider_does_not_wait_for_somebody_elses_session() {
    let cluster = cluster(1, 0).await;
    let (user, own) = provided_user(&cluster, 1).await;
    assert_eq!(own.end().await, 204);
    run(&cluster, &["grant cy read ward/4"]).await;
    let mut stuck = hold(&cluster, 0, "cy read ward/4").await;
    let began = Instant::now();
    let unrelated = async {
        stuck.revoked().await;
        let left = json!({"userName": "ana", "active": false});
        let deactivation = async {
            assert_eq!(reply(cluster.http(1, Method::PUT, &user).json(&left)).await.0, 200);
            began.elapsed()
        };
        let suspension = async {
            write(&cluster, 1, "beside", json!({"op": "suspend", "subject": "dee"})).await;
            began.elapsed()
        };
        tokio::join!(deactivation, suspension)
    };
    let (_, (deactivated, suspended)) =
        tokio::join!(write(&cluster, 0, "fired", change("revoke", "cy")), unrelated);
    assert!(
        deactivated < Duration::from_secs(1) || suspended > Duration::from_millis(100),
        "the deactivation returned after {deactivated:?}, and a suspension after {suspended:?}"
    );
}

async fn writes_with_open_holds(cluster: &Cluster) -> String {
    let scrape = cluster.http(0, Method::GET, "/metrics").send().await.unwrap();
    let scrape = scrape.text().await.unwrap();
    let count = |it: &str| Some(it.strip_prefix("inforce_writes_with_open_holds_total ")?.into());
    scrape.lines().find_map(count).unwrap()
}

#[tokio::test]
async fn the_operator_hears_of_a_session_that_a_provider_leaves_open() {
    let cluster = cluster(1, 0).await;
    let (user, _stuck) = provided_user(&cluster, 1).await;
    let put = async |body| reply(cluster.http(0, Method::PUT, &user).json(&body)).await.0;
    assert_eq!(put(json!({"userName": "ana", "displayName": "Ana"})).await, 200);
    assert_eq!(writes_with_open_holds(&cluster).await, "0");
    assert_eq!(put(json!({"userName": "ana", "active": false})).await, 200);
    assert_eq!(writes_with_open_holds(&cluster).await, "1");
    logged(&cluster.nodes()[0], "may still be open").await;
}

/// Promise 5 lets it wait for that server's lease, and no longer.
#[tokio::test]
async fn the_operator_hears_of_a_rename_that_returns_while_a_server_is_unheard() {
    let cluster = cluster(1, 0).await;
    let (user, mut session) = provided_user(&cluster, 1).await;
    cluster.network.set_around("server-1", Flow::Cut);
    let rename = cluster.http(0, Method::PUT, &user).json(&json!({"userName": "ana.new"}));
    assert_eq!(reply(rename).await.0, 200);
    assert_eq!(writes_with_open_holds(&cluster).await, "1");
    session.revoked().await;
}
