//! The attacks on a node's routes that need something in the state to work on.

use futures_util::future::join_all;
use inforce_api::Grant;
use inforce_faults::Hoarder;
use reqwest::Method;
use serde_json::{Value, json};

use super::{Route, Target, bulky};
use crate::harness::{Cluster, eventually, logged, reply};

const USERS: usize = 200;

pub(super) async fn attack(cluster: &Cluster, target: &Target<'_>) {
    let clerk = cluster.appoint("clerk", "--read --operate").await;
    let readers = target.readers(cluster.token()).await;
    let users = (0..USERS).map(|it| json!({"userName": format!("person-{it}")}));
    let users = join_all(users.map(|it| create(cluster, "Users", it))).await;
    fill_the_directory(cluster, target, &users).await;
    let members = Vec::from_iter(users.iter().map(|id| json!({"value": id})));
    for team in 0..40 {
        let team = json!({"displayName": format!("team-{team}"), "members": members});
        create(cluster, "Groups", team).await;
    }
    // As JSON this entry is over 3 times what a watch is charged, and more than sockets can hold.
    let before = cluster.write((1_000..51_000).map(bulky)).await.position.0 - 1;
    ask_with_no_budget_left(cluster, target, &readers, before).await;
    outlast_the_state(cluster, target, &clerk).await;
}

async fn create(cluster: &Cluster, kind: &str, document: Value) -> String {
    let request = cluster.http(0, Method::POST, &format!("/scim/v2/{kind}?attributes=id"));
    let (status, created) = reply(request.json(&document)).await;
    assert_eq!(status, 201, "{created}");
    created["id"].as_str().unwrap().to_owned()
}

/// Each SCIM route that takes a body is offered 8 MB of addresses, under a ceiling of 3 MB.
async fn fill_the_directory(cluster: &Cluster, target: &Target<'_>, users: &[String]) {
    const CEILING_MB: usize = 3;
    cluster.run_all(&[&format!("admin ceiling {CEILING_MB}")]).await;
    let email = |it| json!({"value": format!("{it:v<1000}"), "type": "t".repeat(1_000)});
    let emails = Value::from_iter((0..20).map(email));
    let is_write = |it: &&Route| {
        // Each path may end in a slash, and the base itself only says that nothing is there.
        let path = it.path.trim_end_matches('/');
        [Method::POST, Method::PUT, Method::PATCH].contains(&it.method)
            && path.starts_with("/scim/v2/")
            && !path.ends_with("/.search")
    };
    for Route { method, path } in target.routes.iter().filter(is_write) {
        let mut taken = 0;
        for (nth, id) in users.iter().enumerate() {
            let path = path.replace("/Users/Users", &format!("/Users/{id}"));
            let newcomer = if path.ends_with('/') { "latecomer" } else { "newcomer" };
            let name = if method == Method::POST { newcomer } else { "person" };
            let body = if method == Method::PATCH {
                json!({"Operations": [{"op": "replace", "path": "emails", "value": emails}]})
            } else {
                json!({"userName": format!("{name}-{nth}"), "emails": emails})
            };
            let (status, error) = reply(cluster.http(0, method.clone(), &path).json(&body)).await;
            if status >= 300 {
                assert!(error["detail"].as_str().unwrap().contains("ceiling"), "{error}");
                break;
            }
            taken += emails.to_string().len();
            assert!(taken <= CEILING_MB * 1_100_000, "{method} {path} has added {taken} bytes");
        }
    }
    cluster.run_all(&["admin ceiling 4000"]).await;
}

/// No stream begins, no body is parsed, and neither a page of groups nor a watch's page of the large entry after
/// `before` is built.
async fn ask_with_no_budget_left(
    cluster: &Cluster,
    target: &Target<'_>,
    readers: &[&Route],
    before: u64,
) {
    let token = cluster.token();
    let mut room = Hoarder::connect(target.url, token).await.unwrap();
    let watches = room.ask(&Method::GET, "/v1/watch", 2).await.unwrap();
    assert!(watches.iter().all(|it| it.status == 200), "{watches:?}");
    let _unread = target.use_up_budget(token).await;
    let streams = target.streams(token).await;
    assert!(streams.is_empty(), "{streams:?} began with no budget left");

    // These two keep only a request's encoding, which is shorter than its text.
    let unpaid = target.parse_unpaid(token, readers, 15_000).await;
    assert_eq!(unpaid, ["/v1/changes", "/v1/changes/follow"]);

    // A page that is refused only after it has been built gets a plain 429.
    let search = |path| cluster.http(0, Method::POST, path).json(&json!({}));
    let list = target.get(token, "/scim/v2/Groups");
    for request in [list, search("/scim/v2/Groups/.search"), search("/scim/v2/.search")] {
        let (status, error) = reply(request).await;
        let detail = error["detail"].as_str().unwrap_or_default();
        assert!(
            status == 429 && detail.contains("excludedAttributes=members"),
            "{status} {detail}"
        );
    }

    drop(room);
    let status = async |path: &str| target.get(token, path).send().await.unwrap().status();
    eventually("there is room for a watch", async || status("/v1/watch").await == 200).await;
    assert_eq!(status(&format!("/v1/watch?after={before}")).await, 429);
}

/// Every stream is left unread while the state is replaced. Only an export keeps a view of it.
async fn outlast_the_state(cluster: &Cluster, target: &Target<'_>, token: &str) {
    let streams = Vec::from_iter(target.streams(token).await);
    assert_eq!(streams, ["/v1/backup", "/v1/export", "/v1/watch"], "does a new one keep a view?");
    let mut hoarder = Hoarder::connect(target.url, token).await.unwrap();
    for path in streams {
        let begins = async || hoarder.ask(&Method::GET, path, 1).await.unwrap()[0].status == 200;
        eventually("the stream begins", begins).await;
    }
    let grant = |row: usize| {
        let name = format!("{row:x>1000}");
        Grant::new(&name, "read", &name).unwrap()
    };
    // 120 MB of names, where a view may keep 64 MiB.
    for round in 0..6 {
        let rows = round * 10_000..(round + 1) * 10_000;
        cluster.write(rows.clone().map(|it| grant(it).grant())).await;
        cluster.write(rows.map(|it| grant(it).revoke())).await;
    }
    logged(target.process, "cutting an export off").await;
}
