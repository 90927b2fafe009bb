//! Idempotency keys: a request that is sent again applies once.

use futures_util::future::join_all;
use inforce_api::client::Client;
use inforce_api::{AGE_HEADER, LogQuery, ProblemKind, WriteReply, WriteRequest};
use inforce_archive::Batch;
use inforce_ledger::KEPT_SECONDS;
use inforce_log::{Body, WallClock};
use inforce_standalone::{Entry, Standalone};
use reqwest::Method;
use serde_json::json;

use crate::harness::Answer::{Deny, Refused};
use crate::harness::{Cluster, Ran, inforce, reader, reply};

#[tokio::test]
async fn a_retried_old_grant_does_not_undo_a_later_revoke() {
    let cluster = Cluster::start_with(|config| {
        config.servers = 1;
        config.node_args = vec!["--snapshot-every=20".to_owned()];
    })
    .await;
    let mut worker = cluster.worker(0);
    let grant = WriteRequest::new(vec![reader("ana").grant()]);
    let first = cluster.client.write(&grant).await.unwrap();
    cluster.write([reader("ana").revoke()]).await;
    let mut retry_on_every_node = async || {
        for node in 0..3 {
            let again = cluster.client.only(node).write(&grant).await.unwrap();
            assert_eq!((again.position, again.token), (first.position, first.token));
            assert_eq!(worker.check_waiting(&reader("ana")).await, Deny);
        }
    };
    retry_on_every_node().await;

    // The id must outlive its log entry, and every node's memory.
    for n in 0..100 {
        cluster.write([reader(n).grant()]).await;
    }
    cluster.nodes().iter().for_each(|node| node.kill());
    cluster.nodes().iter().for_each(|node| node.start().unwrap());
    retry_on_every_node().await;

    // And every node's disk, one at a time.
    for (number, node) in cluster.nodes().iter().enumerate() {
        node.kill();
        std::fs::remove_dir_all(&node.data).unwrap();
        node.start().unwrap();
        cluster.wait_for_node(number).await.unwrap();
    }
    retry_on_every_node().await;
}

#[tokio::test]
async fn copies_that_race_on_every_node_get_one_position() {
    let cluster = Cluster::start(0).await;
    let request = WriteRequest::new(vec![reader("ana").grant()]);
    let copies = (0..30).map(async |node| cluster.client.only(node).write(&request).await.unwrap());
    let replies = join_all(copies).await;
    assert!(replies.iter().all(|reply| reply.position == replies[0].position), "{replies:?}");

    let other = WriteRequest { changes: vec![reader("bo").grant()], ..request };
    let refused = cluster.client.write(&other).await.unwrap_err();
    assert_eq!(refused.kind(), Some(ProblemKind::IdReused));
    assert_eq!(cluster.export().await, ["ana,read,ward/4"]);
}

/// Their records share messages to the leader, so one failure meets many of them.
#[tokio::test(flavor = "multi_thread")]
async fn a_flood_of_retries_outlasts_the_leader_and_undoes_no_later_revocation() {
    let cluster = Cluster::start(1).await;
    let grants = Vec::from_iter((0..500).map(|n| WriteRequest::new(vec![reader(n).grant()])));
    let firsts = join_all(grants.iter().map(async |it| cluster.client.write(it).await.unwrap()));
    let firsts = firsts.await;
    cluster.write((0..500).map(|n| reader(n).revoke())).await;
    let leader = cluster.leader().await.unwrap();
    let others = cluster.nodes().iter().filter(|it| it.name != leader.name).map(|it| &it.url);
    let through_followers = Client::new(others, cluster.token()).unwrap();
    let retry = async |(nth, (grant, first)): (usize, (_, &WriteReply))| {
        for round in 0..4 {
            assert_eq!(through_followers.write(grant).await.unwrap().token, first.token);
            if (nth, round) == (250, 1) {
                leader.kill();
            }
        }
    };
    join_all(grants.iter().zip(&firsts).enumerate().map(retry)).await;
    assert_eq!(cluster.export().await, [""; 0]);
    assert_eq!(cluster.worker(0).check_waiting(&reader(250)).await, Deny);
}

#[tokio::test]
async fn a_retry_waits_until_the_first_attempt_is_in_force() {
    let cluster = Cluster::start(1).await;
    let mut worker = cluster.worker(0);
    let ana = reader("ana");
    let granted = cluster.write([ana.clone().grant()]).await;
    cluster.server(0).freeze();
    let revoke = WriteRequest::new(vec![ana.clone().revoke()]);
    let other_node = cluster.client.only(1);
    let retry = async {
        while other_node.status().await.unwrap().committed <= granted.position {}
        other_node.write(&revoke).await.unwrap();
        worker.check(&ana).await
    };
    let (first, answer) = tokio::join!(cluster.client.write(&revoke), retry);
    first.unwrap();
    assert_eq!(answer, Refused);
}

#[tokio::test]
async fn the_command_line_retries_under_a_given_id() {
    let cluster = Cluster::start(0).await;
    let grant =
        async || cluster.inforce("grant ana read ward/4 --id one --json").run().await.json();
    let first = grant().await;
    cluster.inforce("revoke ana read ward/4").run().await.ended(0, "in force");
    assert_eq!(grant().await["position"], first["position"]);
    let other = cluster.inforce("grant bo read ward/4 --id one --json").run().await;
    other.ended(1, "an earlier request with this id may be in force");
    other.ended(1, r#""outcome":null"#);
    assert!(cluster.export().await.is_empty());
}

#[tokio::test]
async fn every_route_with_a_key_refuses_a_request_that_is_an_hour_old() {
    let cluster = Cluster::start_with(|config| config.nodes = 1).await;
    let write = json!(WriteRequest::new(vec![reader("ana").grant()]));
    let post = async |path, age| {
        reply(cluster.http(0, Method::POST, path).header(AGE_HEADER, age).json(&write)).await
    };
    for path in [
        "/v1/changes",
        "/v1/changes/follow",
        "/v1/administrators",
        "/v1/ceiling",
        "/v1/break-glass",
    ] {
        let (status, problem) = post(path, 3_600).await;
        assert_eq!((status, &problem["outcome"]), (410, &json!("unknown")), "{path}");
    }
    assert_eq!(post("/stores/any/write", 3_600).await.1["code"], "outcome_unknown");
    assert!(cluster.export().await.is_empty());
    assert_eq!(post("/v1/changes", 3_599).await.0, 200);
}

/// No test can wait that long, so a state machine whose clock the test moves gets a node's entries.
#[tokio::test]
async fn a_node_dates_an_act_without_a_key_so_that_it_is_dropped_if_it_is_held_up() {
    let cluster = Cluster::start_with(|config| {
        config.nodes = 1;
        config.servers = 0;
    })
    .await;
    cluster.inforce("admin appoint ana --change").run().await.succeeded();
    let issued = cluster.inforce("admin issue-token ana --json").run().await.json();
    let issued_at = issued["id"].as_u64().unwrap();
    let mut entries = Vec::new();
    let mut query = LogQuery::default();
    while query.after.0 < issued_at {
        let batch = Batch::decode(&cluster.client.log_once(0, &query).await.unwrap()).unwrap();
        query.after = batch.upto.mark.position;
        entries.extend(batch.entries);
    }

    let tokens_if_held_up_for = |seconds| {
        let mut node = Standalone::new(WallClock::local_ms());
        for entry in &entries {
            let Body::Proposed { command: Some(command), .. } = &entry.body else { continue };
            for _ in (0..seconds).filter(|_| entry.position.0 == issued_at) {
                node.now_ms += 1_000;
                node.apply(&Entry::Sweep.encode());
            }
            node.apply(command);
        }
        node.administrators().tokens_of(&"ana".parse().unwrap()).len()
    };
    assert_eq!(tokens_if_held_up_for(3_000), 1);
    assert_eq!(tokens_if_held_up_for(2 * KEPT_SECONDS), 0);
}

/// A command that reaches no node.
async fn unheard(line: &str) -> Ran {
    let line = format!("{line} --url http://127.0.0.1:1 --timeout 100ms --json");
    inforce(&line).env("INFORCE_TOKEN", "t").feed(r#"{"id": "one", "changes": []}"#).await
}

#[tokio::test]
async fn a_repeat_that_reaches_no_node_does_not_say_that_nothing_was_changed() {
    for line in [
        "grant ana read ward/4 --id one",
        "admin appoint ana --id one",
        "break-glass open read ward/4 --reason x --id one",
        "apply -",
    ] {
        let ran = unheard(line).await;
        ran.ended(75, "may or may not have been made");
        ran.ended(75, r#""outcome":"unknown""#);
    }
}

#[tokio::test]
async fn a_repeat_counts_its_expiry_from_the_first_attempt() {
    let cluster = Cluster::start(0).await;
    let grant = "grant locum read ward/4 --expires 12h --json";
    let first = cluster.inforce(grant).run().await.json();
    let trail = cluster.inforce("audit --subject locum --json").run().await.json();
    let repeat = format!("{grant} --id {}", trail["id"].as_str().unwrap());
    assert_eq!(cluster.inforce(&repeat).run().await.json()["position"], first["position"]);
}

#[tokio::test]
async fn a_repeat_under_a_key_that_the_command_made_over_an_hour_ago_is_refused() {
    let cluster = Cluster::start(0).await;
    let late = cluster.inforce("grant ana read ward/4 --id cli-0@2020-01-01T00:00:00Z");
    late.run().await.ended(75, "too late to repeat");
    assert!(cluster.export().await.is_empty());
}
