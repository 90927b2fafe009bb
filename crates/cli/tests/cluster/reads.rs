//! Questions to the nodes: they add nothing to the log, and yet are never stale or early.

use std::collections::BTreeSet;

use futures_util::future::join_all;
use inforce_api::WriteRequest;
use inforce_protocol::LeaseLength;
use reqwest::Method;
use serde_json::{Value, json};

use crate::harness::Answer::Allow;
use crate::harness::{Cluster, eventually, http, reader, reply};
use crate::openfga::{Store, text};

/// Whether `node` lists ana as a holder, unless it gives no list.
async fn lists_ana(cluster: &Cluster, node: usize) -> Option<bool> {
    let (status, page) =
        reply(cluster.http(node, Method::GET, "/v1/holders?resource=ward/4")).await;
    (status == 200).then(|| page["access"][0]["subject"] == "ana")
}

#[tokio::test]
async fn every_node_shows_each_acknowledged_write_and_no_question_is_an_entry() {
    let cluster = Cluster::start(1).await;
    for round in 0..60 {
        let is_granted = round % 2 == 0;
        let change = if is_granted { reader("ana").grant() } else { reader("ana").revoke() };
        cluster.client.only(round % 3).write(&WriteRequest::new(vec![change])).await.unwrap();
        let answers = join_all((0..9).map(|asker| lists_ana(&cluster, asker % 3))).await;
        assert_eq!(answers, [Some(is_granted); 9], "in round {round}");
    }
    let before = cluster.client.status().await.unwrap().committed;
    for asker in 0..300 {
        assert_eq!(lists_ana(&cluster, asker % 3).await, Some(false));
    }
    // The log may still take the last write's stamp, or an election's entry.
    assert!(cluster.client.status().await.unwrap().committed.0 < before.0 + 30);
}

#[tokio::test]
async fn a_list_shows_no_access_as_gone_while_a_server_allows_it() {
    let cluster = Cluster::start_with_lease(1, Some(LeaseLength::MAX)).await;
    let mut worker = cluster.worker(0);
    let ana = reader("ana");
    cluster.write([ana.clone().grant()]).await;
    assert_eq!(worker.check_waiting(&ana).await, Allow);
    cluster.server(0).freeze();
    let gone = async {
        let is_gone = async || {
            join_all((0..3).map(|node| lists_ana(&cluster, node))).await.contains(&Some(false))
        };
        eventually("a list shows the revocation", is_gone).await;
        assert_ne!(worker.check(&ana).await, Allow);
    };
    tokio::join!(cluster.write([ana.clone().revoke()]), gone);
}

/// The others are frozen when it wakes, so nobody tells it that it has been deposed.
#[tokio::test]
async fn a_leader_that_was_paused_and_deposed_answers_nothing_from_before() {
    let cluster = Cluster::start(0).await;
    cluster.write([reader("ana").grant()]).await;
    let leader = cluster.leader().await.unwrap();
    let old = cluster.nodes().iter().position(|it| it.name == leader.name).unwrap();
    assert_eq!(lists_ana(&cluster, old).await, Some(true));
    leader.freeze();
    let revoke = WriteRequest::new(vec![reader("ana").revoke()]);
    let other = cluster.client.only(old + 1);
    eventually("the others revoke", async || other.write(&revoke).await.is_ok()).await;

    let others = || cluster.nodes().iter().filter(|it| it.name != leader.name);
    others().for_each(|node| node.freeze());
    let asked = join_all((0..5).map(|_| lists_ana(&cluster, old)));
    let (answers, ()) = tokio::join!(asked, async { leader.thaw() });
    assert!(!answers.contains(&Some(true)), "{answers:?}");
    others().for_each(|node| node.thaw());
    eventually("it has caught up", async || lists_ana(&cluster, old).await == Some(false)).await;
}

#[tokio::test]
async fn the_changes_and_holders_of_a_long_entry_come_once_whichever_nodes_are_asked() {
    const TUPLES: usize = 23_000;
    let cluster = Cluster::start(0).await;
    let store = Store::create(&cluster.nodes()[0].url, cluster.token()).await;
    let users = Vec::from_iter((0..TUPLES).map(|n| format!("user:{n:05}")));
    for users in [&users[..1], &users[1..TUPLES - 1], &users[TUPLES - 1..]] {
        let write = |user| json!({"op": "write_tuple", "store": store.id, "user": user, "relation": "reader", "object": "chart:1"});
        cluster.write(users.iter().map(|it| serde_json::from_value(write(it)).unwrap())).await;
    }

    let mut changed = Vec::new();
    let mut token = String::new();
    for (node, size) in [(0, 3), (0, 0), (0, 9_999), (1, 7_000), (0, 2), (2, 10_000), (0, 9)] {
        let query = format!("changes?page_size={size}&continuation_token={token}");
        let (_, page) = store.at(&cluster.nodes()[node].url).get(&query).await;
        let changes = page["changes"].as_array().unwrap();
        assert_eq!(changes.len(), (TUPLES - changed.len()).min(if size == 0 { 100 } else { size }));
        changed.extend(changes.iter().map(|it| text(&it["tuple_key"]["user"])));
        token = text(&page["continuation_token"]);
    }
    changed.sort();
    assert_eq!(changed, users);

    let mut holders = Vec::new();
    let mut after = None;
    for node in [0, 1, 0, 0, 2] {
        let request = cluster.http(node, Method::GET, "/v1/holders?resource=chart:1&limit=5000");
        let (_, page) = reply(request.query(&[("after", after)])).await;
        holders.extend(page["access"].as_array().unwrap().iter().map(|it| text(&it["subject"])));
        after = page["next"].as_str().map(str::to_owned);
    }
    assert_eq!((holders, after), (users, None));
}

#[tokio::test]
async fn an_agent_answers_on_several_threads() {
    let cluster = Cluster::start(1).await;
    let server = cluster.server(0);
    let check = json!({"subject": "ana", "action": "read", "resource": "ward/4"});
    // A long body would be parsed on a thread of the same name.
    let batch = json!({"checks": Value::from_iter(std::iter::repeat_n(check, 50))});
    let busy_threads = || {
        let tasks = std::fs::read_dir(format!("/proc/{}/task", server.pid().unwrap())).unwrap();
        let stats = tasks.flat_map(|it| std::fs::read_to_string(it.unwrap().path().join("stat")));
        // The 14th field is a thread's time in user mode, in ticks. Those that only admit a caller
        // have the same name, but use far fewer.
        let has_worked =
            |stat: &String| stat.split(' ').nth(13).is_some_and(|it| !matches!(it, "0" | "1"));
        BTreeSet::from_iter(stats.filter(|it| it.contains("(http)")).filter(has_worked)).len()
    };
    let ask = || {
        reply(
            http(Method::POST, format!("{}/v1/checks", server.url.as_ref().unwrap())).json(&batch),
        )
    };
    eventually("two threads have worked", async || {
        join_all((0..16).map(|_| ask())).await.iter().all(|it| it.0 == 200) && busy_threads() > 1
    })
    .await;
}
