//! Grants that end by themselves, with a leader and without one.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use inforce_api::{AuditQuery, Change, Grant, Timestamp, TrimRequest, WriteRequest};
use inforce_faults::Flow;
use inforce_local::Node;
use reqwest::Method;
use serde_json::{Value, json};

use crate::harness::Answer::{Allow, Deny};
use crate::harness::{Cluster, Ran, Worker, eventually, http, reader, reply};

/// Long enough for a busy machine to get a few writes in first.
const LIFETIME: Duration = Duration::from_secs(4);

fn until(time: Timestamp, Grant { subject, action, resource }: Grant) -> Change {
    Change::Grant { subject, action, resource, expires_at: Some(time) }
}

async fn overdue_seconds(cluster: &Cluster, node: usize) -> f64 {
    metric(cluster, node, "inforce_expiry_overdue_seconds ").await
}

async fn metric(cluster: &Cluster, node: usize, prefix: &str) -> f64 {
    let metrics = cluster.http(node, Method::GET, "/metrics").send().await.unwrap();
    let metrics = metrics.text().await.unwrap();
    let line = metrics.lines().find_map(|it| it.strip_prefix(prefix));
    line.unwrap().parse().unwrap()
}

/// The library that moves a process's wall clock.
pub(crate) fn build_false_clock(dir: &Path) -> PathBuf {
    const SOURCE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/expiry/clock.c");
    let library = dir.join("clock.so");
    let built = Command::new("cc").args(["-shared", "-fPIC", SOURCE, "-o"]).arg(&library).status();
    assert!(built.unwrap().success());
    library
}

/// A cluster with no servers, in which [`move_leaders_clock`] works.
pub(crate) async fn with_false_clocks() -> Cluster {
    let cluster = Cluster::start(0).await;
    let library = build_false_clock(cluster.dir());
    for (index, node) in cluster.nodes().iter().enumerate() {
        restart_with_false_clock(node, &library);
        cluster.wait_for_node(index).await.unwrap();
    }
    cluster
}

pub(crate) fn restart_with_false_clock(node: &Node, library: &Path) {
    let preload = format!("LD_PRELOAD={}", library.display());
    let switch = format!("AHEAD={}", node.data.with_extension("ahead").display());
    node.edit_argv(|argv| drop(argv.splice(..0, ["env".to_owned(), preload, switch])));
    node.kill();
    node.start().unwrap();
}

/// Returns which node that is.
async fn move_leaders_clock(cluster: &Cluster, seconds: i64) -> usize {
    let leader = cluster.leader().await.unwrap().name.clone();
    let leader = cluster.nodes().iter().position(|it| it.name == leader).unwrap();
    let switch = cluster.nodes()[leader].data.with_extension("ahead");
    std::fs::write(switch, seconds.to_string()).unwrap();
    leader
}

#[tokio::test]
async fn a_grant_ends_at_its_time_unless_it_was_renewed() {
    let cluster = Cluster::start(1).await;
    let mut worker = cluster.worker(0);
    let end = Timestamp::now() + LIFETIME;
    cluster.write(["locum", "renewed", "hired"].map(|name| until(end, reader(name)))).await;
    cluster
        .write([until(end + 1_000 * LIFETIME, reader("renewed")), reader("hired").grant()])
        .await;
    cluster.write([until(end - 2 * LIFETIME, reader("too-late"))]).await;
    assert_eq!(worker.check(&reader("too-late")).await, Deny);

    eventually("it expires", async || worker.check(&reader("locum")).await == Deny).await;
    assert!(Timestamp::now() >= end, "it expired early");
    assert_eq!(cluster.export().await, ["hired,read,ward/4", "renewed,read,ward/4"]);
    cluster.inforce("permissions renewed").run().await.ended(0, "read ward/4 until 2");
}

#[tokio::test]
async fn a_check_that_starts_at_a_grants_time_waits_and_is_denied() {
    let cluster = Cluster::start(1).await;
    let server = cluster.server(0);
    let mut worker = Worker::with_grace(&server.cache);
    let mut remote =
        Worker::with_fallback(&cluster.dir().join("none"), server.url.as_ref().unwrap());
    let first = Timestamp::from_second((Timestamp::now() + LIFETIME).as_second()).unwrap();
    let end = |nth: u32| first + nth * Duration::from_millis(211);
    cluster.write((0..5).map(|nth| until(end(nth), reader(nth)))).await;
    for nth in 0..5 {
        let grant = reader(nth);
        let explain = cluster.http(0, Method::GET, "/v1/explain").query(&grant);
        let check = http(Method::POST, format!("{}/v1/check", server.url.as_ref().unwrap()));
        let left = Timestamp::now().duration_until(end(nth));
        tokio::time::sleep(left.try_into().unwrap_or_default()).await;
        let (local, remote, (_, agent), (_, node)) = tokio::join!(
            worker.check(&grant),
            remote.check(&grant),
            reply(check.json(&grant)),
            reply(explain),
        );
        assert_eq!([local, remote], [Deny; 2]);
        assert_eq!([&agent["decision"], &node["decision"]], ["deny"; 2], "{agent} {node}");
    }
}

/// A server's time is early by a request's way. A check that waits would hide any greater error.
#[tokio::test]
async fn a_check_that_may_not_wait_is_allowed_until_just_before_a_grants_time() {
    const REQUESTS_WAY: Duration = Duration::from_millis(100);
    let cluster = Cluster::start(1).await;
    let url = format!("{}/v1/check", cluster.server(0).url.as_ref().unwrap());
    let end = Timestamp::now() + LIFETIME;
    cluster.write([until(end, reader("locum"))]).await;
    let mut question = json!(reader("locum"));
    question["wait_ms"] = 0.into();
    let mut was_allowed = false;
    loop {
        let (_, answer) = reply(http(Method::POST, url.clone()).json(&question)).await;
        if Timestamp::now() >= end - REQUESTS_WAY {
            break;
        }
        assert!(answer["decision"] != "deny" && answer["reason"] != "expiry_overdue", "{answer}");
        was_allowed |= answer["decision"] == "allow";
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    assert!(was_allowed);
}

#[tokio::test]
async fn without_a_leader_only_checks_that_an_overdue_expiry_would_change_are_refused() {
    let cluster = Cluster::start_with(|config| {
        config.servers = 1;
        config.proxied_nodes = true;
    })
    .await;
    let server = cluster.server(0);
    let mut worker = cluster.worker(0);
    let mut remote =
        Worker::with_fallback(&cluster.dir().join("none"), server.url.as_ref().unwrap());
    cluster.hospital(&["user:ana treats patient:1"]).await;
    let [locum, hired] = ["locum", "hired"].map(reader);
    let end = Timestamp::now() + LIFETIME;
    let block = json!({"op": "write_tuple", "store": "h", "user": "user:ana", "relation": "blocked", "object": "patient:1", "expires_at": end});
    let block = serde_json::from_value(block).unwrap();
    cluster.write([until(end, locum.clone()), hired.clone().grant(), block]).await;
    assert_eq!(overdue_seconds(&cluster, 0).await, 0.0);

    // The nodes cannot hear each other, but each still grants leases.
    cluster.network.set_where(|_, _| true, Flow::Cut);
    let anywhere = async |seconds| {
        let overdue = (0..3).map(|node| overdue_seconds(&cluster, node));
        futures_util::future::join_all(overdue).await.iter().any(|&it| it > seconds)
    };
    eventually("it is overdue", async || anywhere(1.0).await).await;
    let blocked =
        json!({"subject": "user:ana", "action": "reader", "resource": "patient:1", "store": "h"});
    for worker in [&mut worker, &mut remote] {
        for question in [json!(locum), blocked.clone()] {
            // A busy machine may let the lease lapse, which is another refusal, but never an answer.
            let is_overdue = async || {
                let asked = std::time::Instant::now();
                let reply = worker.ask(&question.to_string()).await;
                assert_eq!(reply["decision"], "refused", "{question}");
                reply["reason"] == "expiry_overdue" && asked.elapsed() < Duration::from_millis(500)
            };
            eventually("the refusal names the expiry, and does not wait for it", is_overdue).await;
        }
        assert_eq!(worker.check_waiting(&hired).await, Allow);
    }

    cluster.network.heal();
    eventually("it expires", async || worker.check(&locum).await == Deny).await;
    assert!(cluster.reads("ana", 1).await);
    eventually("nothing is overdue", async || !anywhere(0.0).await).await;
}

/// If it did, a large request could get in between, and the second expiry would wait for two.
#[tokio::test]
async fn an_expiry_is_appended_without_waiting_for_the_one_before_it() {
    const DELAY: Duration = Duration::from_millis(100);
    const APART: Duration = Duration::from_millis(20);
    let cluster = Cluster::start_with(|config| {
        config.servers = 0;
        config.proxied_nodes = true;
    })
    .await;
    let first = Timestamp::now() + LIFETIME;
    cluster.write((0..150).map(|n| until(first + n * APART, reader(n)))).await;

    // Like a large request, this keeps each entry from being applied for a while.
    cluster.network.set_where(|_, _| true, Flow::Delayed(DELAY));
    let since = Some(Timestamp::now());
    eventually("all expire", async || cluster.export().await.is_empty()).await;
    cluster.network.heal();

    let query = AuditQuery { since, oldest_first: true, ..AuditQuery::default() };
    let expiries = cluster.client.audit(&query).await.unwrap().entries;
    let times = Vec::from_iter(expiries.iter().map(|entry| entry.time));
    let within_a_round_trip = |pair: &[Timestamp]| pair[1] < pair[0] + 2 * DELAY;
    assert!(times.windows(2).any(within_a_round_trip), "one at a time: {times:?}");
}

#[tokio::test]
async fn an_expiry_outlives_compaction_and_the_restart_of_every_node() {
    let cluster = Cluster::start_with(|config| {
        config.servers = 1;
        config.node_args = vec!["--snapshot-every".into(), "10".into()];
    })
    .await;
    cluster.write([until(Timestamp::now() + LIFETIME, reader("locum"))]).await;
    for filler in 0..50 {
        cluster.write([reader(filler).grant()]).await;
    }
    cluster.nodes().iter().for_each(|node| node.kill());
    cluster.nodes().iter().for_each(|node| node.start().unwrap());
    let mut worker = cluster.worker(0);
    eventually("it expires", async || worker.check(&reader("locum")).await == Deny).await;
    assert_eq!(cluster.export().await.len(), 50);
}

#[tokio::test]
async fn a_leader_whose_clock_is_years_ahead_ends_no_grant_or_token_and_trims_no_trail() {
    let cluster = with_false_clocks().await;
    let maria = cluster.client_with(&cluster.appoint("maria", "--change").await);
    let next_week = Timestamp::now() + Duration::from_hours(7 * 24);
    cluster.write([until(next_week, reader("locum"))]).await;

    let leader = move_leaders_clock(&cluster, 30 * 365 * 86_400).await;
    let write = WriteRequest::new(vec![until(next_week, reader("visitor"))]);
    maria.only(leader).write(&write).await.unwrap();
    let trim = TrimRequest { before: next_week, reason: None };
    cluster.client.only(leader).trim_audit(&trim).await.unwrap_err();
    assert_eq!(cluster.export().await.len(), 2);
    assert!(metric(&cluster, leader, "inforce_wall_clock_skew_seconds ").await > 9e8);
}

#[tokio::test]
async fn a_leader_whose_clock_is_seconds_ahead_makes_no_change_pass_for_a_later_one() {
    let cluster = with_false_clocks().await;
    let leader = move_leaders_clock(&cluster, 4).await;
    let url = &cluster.nodes()[leader].url;
    cluster.inforce(&format!("backup monday --url {url}")).run().await.succeeded();
    let backup = inforce_log::Backup::open(&cluster.dir().join("monday")).unwrap();
    assert!(backup.time() <= std::time::SystemTime::now(), "a restore's gap would start late");

    let ana = reader("ana");
    cluster.write([ana.clone().grant()]).await;
    let line =
        format!("audit explain ana {} {} --at {}", ana.action, ana.resource, Timestamp::now());
    let said = cluster.inforce(&line).run().await;
    assert!(
        said.stdout.contains("by the grant") || said.stderr.contains("clocks disagreed"),
        "{said:?}"
    );
}

#[tokio::test]
async fn a_node_whose_clock_is_behind_issues_no_enrolment_token() {
    let cluster = with_false_clocks().await;
    let slow = &cluster.nodes()[move_leaders_clock(&cluster, -3_600).await].url;
    let line = format!("cert tokens web --out tokens --url {slow} --timeout 5s");
    cluster.inforce(&line).run().await.ended(75, "clock is behind");
}

/// With 5 nodes, any majority that the leader hears outvotes it, however slow the others are.
#[tokio::test]
async fn a_leader_whose_clock_is_seconds_off_ends_no_grant_and_dates_no_change_too_early() {
    let cluster = Cluster::start_with(|config| {
        config.nodes = 5;
        config.servers = 0;
    })
    .await;
    let library = build_false_clock(cluster.dir());
    cluster.nodes().iter().for_each(|node| restart_with_false_clock(node, &library));
    cluster.wait_for_node(0).await.unwrap();

    let end = Timestamp::now() + LIFETIME;
    cluster.write([until(end, reader("locum"))]).await;
    let leader = move_leaders_clock(&cluster, 4).await;
    eventually("it expires", async || cluster.export().await.is_empty()).await;
    assert!(Timestamp::now() >= end, "it expired early");

    std::fs::write(cluster.nodes()[leader].data.with_extension("ahead"), "-4").unwrap();
    let client = cluster.client.only(leader);
    let sent = Timestamp::now();
    let written = client.write(&WriteRequest::new(vec![reader("ana").grant()])).await.unwrap();
    let in_force_by = async || {
        let entries = client.audit(&AuditQuery::default()).await.unwrap().entries;
        entries.iter().find(|it| it.position == written.position)?.in_force_by
    };
    eventually("the change is dated", async || in_force_by().await.is_some()).await;
    // On a crowded machine, the other clocks' readings may be delayed by more than a node allows for.
    assert!(in_force_by().await.unwrap() > sent - Duration::from_secs(3), "it is dated early");
}

/// After an election, a read's barrier can commit before the new leader's first expiry. A leader
/// whose clock is behind, by too little to be outvoted, holds that order for seconds.
#[tokio::test]
async fn a_node_answers_no_check_or_explanation_by_an_overdue_expiry() {
    let cluster = with_false_clocks().await;
    cluster.hospital(&["user:bo treats patient:2"]).await;
    let stores = reply(cluster.http(0, Method::GET, "/v1/stores")).await.1;
    let check = format!("/stores/{}/check", stores["stores"][0]["id"].as_str().unwrap());
    let leader = move_leaders_clock(&cluster, -4).await;

    let end = Timestamp::now() - Duration::from_secs(1);
    let tuple = json!({"op": "write_tuple", "store": "h", "user": "user:ana", "relation": "treats", "object": "patient:1", "expires_at": end});
    cluster.write([until(end, reader("locum")), serde_json::from_value(tuple).unwrap()]).await;

    let follower = (leader + 1) % 3;
    let denies = async |request: reqwest::RequestBuilder, field, denial: Value| {
        let is_answered = async || {
            let (status, answer) = reply(request.try_clone().unwrap()).await;
            assert!(status == 503 || answer[field] == denial, "{answer}");
            status == 200
        };
        eventually("the node answers", is_answered).await;
    };
    let key =
        json!({"tuple_key": {"user": "user:ana", "relation": "treats", "object": "patient:1"}});
    let explain = "/v1/explain?subject=locum&action=read&resource=ward/4";
    tokio::join!(
        denies(cluster.http(follower, Method::POST, &check).json(&key), "allowed", false.into()),
        denies(cluster.http(follower, Method::GET, explain), "decision", "deny".into()),
    );
}

#[tokio::test]
async fn nobody_breaks_the_glass_by_an_overdue_expiry() {
    let cluster = with_false_clocks().await;
    let ana = cluster.appoint("ana", "--read").await;
    let follower = (move_leaders_clock(&cluster, -4).await + 1) % 3;
    let right = Grant { action: "break-glass:read".parse().unwrap(), ..reader("ana") };
    let end = Timestamp::now() - Duration::from_secs(1);
    let write = WriteRequest::new(vec![until(end, right)]);
    cluster.client.only(follower).write(&write).await.unwrap();

    let url = format!("{}/v1/break-glass", cluster.nodes()[follower].url);
    let open = json!({"id": "1", "action": "read", "resource": "ward/4", "reason": "arrest"});
    eventually("she is turned down", async || {
        let (status, answer) =
            reply(http(Method::POST, url.clone()).bearer_auth(&ana).json(&open)).await;
        assert!([403, 503].contains(&status), "{answer}");
        status == 403
    })
    .await;
}

/// All the nodes stop. By the first one's clock they return at once, and by the second's after 10
/// minutes. The third does not return. The result is the second one's time.
pub(crate) async fn restart_two_with_clocks_that_could_both_be_right(
    cluster: &Cluster,
) -> Timestamp {
    let nodes = cluster.nodes();
    nodes.iter().for_each(|node| node.kill());
    std::fs::write(nodes[1].data.with_extension("ahead"), "600").unwrap();
    nodes[..2].iter().for_each(|node| node.start().unwrap());
    for node in 0..2 {
        cluster.wait_for_node(node).await.unwrap();
    }
    Timestamp::now() + Duration::from_secs(600)
}

#[tokio::test]
async fn an_expiry_that_is_stuck_holds_up_only_the_answers_of_a_node_that_it_would_change() {
    let cluster = with_false_clocks().await;
    let ana = cluster.appoint("ana", "--read").await;
    cluster.hospital(&["user:bo treats patient:1"]).await;
    let end =
        restart_two_with_clocks_that_could_both_be_right(&cluster).await - Duration::from_secs(1);
    let right = Grant { action: "break-glass:read".parse().unwrap(), ..reader("ana") };
    let tuple = json!({"op": "write_tuple", "store": "h", "user": "user:cy", "relation": "treats", "object": "patient:1", "expires_at": end});
    let tuple = serde_json::from_value(tuple).unwrap();
    let changes = vec![right.grant(), reader("hired").grant(), until(end, reader("locum")), tuple];
    cluster.client.only(1).write(&WriteRequest::new(changes)).await.unwrap();

    let stores = reply(cluster.http(1, Method::GET, "/stores")).await.1;
    let store = stores["stores"][0]["id"].as_str().unwrap();
    let get = |path| cluster.http(1, Method::GET, path);
    let post = |call, body: Value| {
        cluster.http(1, Method::POST, &format!("/stores/{store}/{call}")).json(&body)
    };
    let check = |user| {
        post(
            "check",
            json!({"tuple_key": {"user": user, "relation": "treats", "object": "patient:1"}}),
        )
    };
    let list =
        |user| post("list-objects", json!({"user": user, "relation": "treats", "type": "patient"}));
    let url = format!("{}/v1/break-glass", cluster.nodes()[1].url);
    let open = |seconds: u32| {
        let open = json!({"id": seconds.to_string(), "action": "read", "resource": "ward/4", "reason": "arrest", "seconds": seconds});
        http(Method::POST, url.clone()).bearer_auth(&ana).json(&open)
    };
    let (requests, expected): (Vec<_>, Vec<_>) = [
        (get("/v1/explain?subject=hired&action=read&resource=ward/4"), 200),
        (get("/v1/explain?subject=locum&action=read&resource=ward/4"), 503),
        (get("/v1/permissions?subject=hired"), 200),
        (get("/v1/permissions?subject=locum"), 503),
        (get("/v1/holders?resource=ward/4"), 503),
        (check("user:bo"), 200),
        (check("user:cy"), 503),
        (list("user:bo"), 200),
        (list("user:cy"), 503),
        (open(3_600), 200),
        // Servers would take this one to be over already.
        (open(60), 503),
    ]
    .into_iter()
    .unzip();
    let replies = futures_util::future::join_all(requests.into_iter().map(reply)).await;
    assert_eq!(Vec::from_iter(replies.iter().map(|it| it.0)), expected, "{replies:?}");
}

/// Of two clocks that have never agreed, the earlier ends grants, so this one stays for minutes.
#[tokio::test]
async fn nor_does_a_node_go_by_the_earlier_of_two_clocks() {
    let cluster = with_false_clocks().await;
    let ana = cluster.appoint("ana", "--read").await;
    let nodes = cluster.nodes();
    let now = restart_two_with_clocks_that_could_both_be_right(&cluster).await;

    let right = Grant { action: "break-glass:read".parse().unwrap(), ..reader("ana") };
    let end = now - Duration::from_secs(1);
    let write = WriteRequest::new(vec![until(end, right), until(end, reader("locum"))]);
    cluster.client.only(1).write(&write).await.unwrap();

    let explain = "/v1/explain?subject=locum&action=read&resource=ward/4";
    let url = format!("{}/v1/break-glass", nodes[1].url);
    let open = json!({"id": "1", "action": "read", "resource": "ward/4", "reason": "arrest"});
    let ((_, explained), (status, opened)) = tokio::join!(
        reply(cluster.http(1, Method::GET, explain)),
        reply(http(Method::POST, url).bearer_auth(&ana).json(&open)),
    );
    assert!(explained["decision"] != "allow" && status != 200, "{explained} {opened}");

    // The leases carry the later time too.
    cluster.add_servers(1).await.unwrap();
    let mut worker = cluster.worker(0);
    eventually("a server refuses for the expiry", async || {
        let reply = worker.ask(&json!(reader("locum")).to_string()).await;
        assert_eq!(reply["decision"], "refused");
        reply["reason"] == "expiry_overdue"
    })
    .await;
}

/// All the nodes stop. The first returns with its clock 200 days behind, and the third does not.
pub(crate) async fn restart_two_with_one_clock_before_the_log(cluster: &Cluster) {
    cluster.write([reader("ana").grant()]).await;
    let library = build_false_clock(cluster.dir());
    let nodes = cluster.nodes();
    nodes.iter().for_each(|node| node.kill());
    std::fs::write(nodes[0].data.with_extension("ahead"), (-200 * 86_400).to_string()).unwrap();
    restart_with_false_clock(&nodes[0], &library);
    nodes[1].start().unwrap();
    cluster.wait_for_node(1).await.unwrap();
}

/// The log's last entry shows which of the two clocks is wrong.
#[tokio::test]
async fn a_clock_that_is_before_the_log_delays_no_expiry_while_a_node_is_down() {
    let cluster = Cluster::start(0).await;
    restart_two_with_one_clock_before_the_log(&cluster).await;
    let end = Timestamp::now();
    cluster
        .client
        .only(1)
        .write(&WriteRequest::new(vec![until(end, reader("locum"))]))
        .await
        .unwrap();
    tokio::time::sleep(Duration::from_secs(1)).await;
    let grants = cluster.export().await;
    assert_eq!(grants, ["ana,read,ward/4"], "the expiry is over 1 s late");
}

/// As with dead clock batteries. After a power cut, the nodes wait for each other.
#[tokio::test]
async fn a_node_and_a_server_that_boot_years_before_every_certificate_recover_unaided() {
    let cluster = Cluster::start(1).await;
    cluster.write([reader("ana").grant()]).await;
    let node = &cluster.nodes()[0];
    let server = cluster.server(0);
    let behind = cluster.dir().join("behind");
    std::fs::write(&behind, (-20 * 365 * 86_400).to_string()).unwrap();
    let preload = format!("LD_PRELOAD={}", build_false_clock(cluster.dir()).display());
    let prefix = ["env".to_owned(), preload, format!("AHEAD={}", behind.display())];
    node.edit_argv(|argv| drop(argv.splice(..0, prefix.clone())));
    server.edit_argv(|argv| drop(argv.splice(..0, prefix)));

    server.kill();
    cluster.nodes().iter().for_each(|node| node.kill());
    cluster.nodes().iter().for_each(|node| node.start().unwrap());
    server.start().unwrap();
    cluster.wait_for_node(0).await.unwrap();
    cluster.write([reader("ben").grant()]).await;
    let mut worker = cluster.worker(0);
    eventually("the server answers", async || worker.check(&reader("ben")).await == Allow).await;
    assert_eq!(worker.check(&reader("ana")).await, Allow);
}

/// Runs `line` on a machine whose clock is this many `seconds` ahead.
async fn run_ahead(cluster: &Cluster, seconds: i64, line: &str) -> Ran {
    let switch = cluster.dir().join("client.ahead");
    std::fs::write(&switch, seconds.to_string()).unwrap();
    let command = cluster.inforce(line).env("LD_PRELOAD", cluster.dir().join("clock.so"));
    command.env("AHEAD", switch).run().await
}

#[tokio::test]
async fn a_span_counts_from_the_nodes_time_and_not_from_the_clients() {
    const HOUR: Duration = Duration::from_secs(3_600);
    let cluster = Cluster::start(0).await;
    build_false_clock(cluster.dir());
    cluster.run_all(&["admin appoint maria --read"]).await;
    for ahead in [200, -200] {
        let earliest = Timestamp::now() + HOUR - Duration::from_millis(1);
        let run = async |line: &str| run_ahead(&cluster, ahead, line).await.json();
        let grant = "grant locum read ward/4 --expires 1h --json";
        let granted = run(grant).await;
        let entry = cluster.inforce("audit --subject locum --limit 1 --json").run().await.json();
        let token = format!("admin issue-token maria --expires 1h --json --out token{ahead}");
        for made in [
            &entry["changes"][0],
            &run(&token).await,
            &run("cert tokens web-1 --out tokens --expires 1h --json").await,
        ] {
            let end: Timestamp = serde_json::from_value(made["expires_at"].clone()).unwrap();
            assert!((earliest..=Timestamp::now() + HOUR).contains(&end), "{earliest}: {made}");
        }
        let repeated = run(&format!("{grant} --id {}", entry["id"].as_str().unwrap())).await;
        assert_eq!(repeated["position"], granted["position"]);
    }
}

#[tokio::test]
async fn a_span_is_refused_if_the_clients_clock_is_far_from_the_nodes() {
    let cluster = Cluster::start(0).await;
    build_false_clock(cluster.dir());
    for ahead in [86_400, -86_400] {
        let ran = run_ahead(&cluster, ahead, "grant locum read ward/4 --expires 1h").await;
        ran.ended(1, "Set the wrong clock");
    }
    assert!(cluster.export().await.is_empty());
    let grant = "grant locum read ward/4 --expires 2999-01-01T00:00:00Z";
    run_ahead(&cluster, 86_400, grant).await.succeeded();
}

#[tokio::test]
async fn a_span_into_the_past_counts_from_the_nodes_time() {
    let cluster = Cluster::start(0).await;
    build_false_clock(cluster.dir());
    cluster.write([reader("locum").grant()]).await;
    run_ahead(&cluster, 200, "audit --since 3m").await.ended(0, "locum");
    let why = run_ahead(&cluster, -200, "audit explain locum read ward/4 --at 0s").await;
    why.ended(0, "by the grant locum read ward/4");
}

#[tokio::test]
async fn a_probe_whose_clock_is_behind_calls_no_server_stale() {
    let cluster = Cluster::start(1).await;
    build_false_clock(cluster.dir());
    run_ahead(&cluster, -7_200, "probe --rounds 3 --every 10ms").await.succeeded();
}
