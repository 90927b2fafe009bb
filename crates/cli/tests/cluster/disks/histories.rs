//! What servers and version tokens make of a history that another has replaced (H1, D4, D8).

use std::pin::pin;
use std::time::{Duration, Instant};

use inforce_api::{ORIGIN_HEADER, ProblemKind, WatchQuery, WriteRequest};
use inforce_faults::Wipe;
use inforce_faults::disk::reboot;
use inforce_protocol::FOUNDING_WAIT;
use reqwest::Method;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::{copy, waits_for};
use crate::backups::{CONFIRMED, restore};
use crate::expiry::build_false_clock;
use crate::foundings::reports;
use crate::harness::{Answer, Cluster, Inforce, Ran, eventually, logged, reader, reply};

fn excuse(cluster: &Cluster, rest: &str) -> Inforce {
    let peers: Vec<_> = cluster.node_addresses().iter().map(ToString::to_string).collect();
    let line = format!("excuse {rest} --peer {} --tls", peers.join(","));
    cluster.inforce(&line).arg(cluster.operator_tls())
}

#[tokio::test]
async fn a_forced_excuse_ends_the_old_tokens_and_frees_the_workers_of_a_restarted_agent() {
    let cluster = Cluster::start(1).await;
    let nodes = cluster.nodes();
    let mut worker = cluster.worker(0);
    cluster.write([reader("ana").grant()]).await;
    cluster.wait_for_node(1).await.unwrap();
    // The other two are a majority, so even a leader may have acknowledged it unwritten.
    eventually("its log has the grant", async || {
        let grep = ["-rqs", "--include=*.wal", "ward/4"];
        std::process::Command::new("grep")
            .args(grep)
            .arg(&nodes[1].data)
            .status()
            .unwrap()
            .success()
    })
    .await;
    nodes[1].kill();
    // Far more positions than the shortened log gains by itself.
    for _ in 0..200 {
        cluster.write([reader("ana").revoke()]).await;
    }
    let lost = cluster.write([reader("ana").revoke()]).await;
    assert_eq!(worker.check_waiting(&reader("ana")).await, Answer::Deny);
    nodes.iter().for_each(|node| node.kill());
    cluster.server(0).kill();
    cluster.server(0).start().unwrap();
    nodes[0].wipe().unwrap();
    nodes[..2].iter().for_each(|node| node.start().unwrap());

    waits_for(&cluster, 0, "node-3").await;
    let ran = excuse(&cluster, "node-3 --force").run().await;
    ran.ended(0, "A new history begins from the log of node-2");
    let new = cluster.write([]).await;
    assert_ne!(new.token.origin, lost.token.origin);
    // The lost log had another entry at this position, which a mirror may have seen.
    for origin in [None, Some(lost.token.origin.to_string())] {
        let place = WatchQuery { after: Some(new.position), origin };
        let refusal = cluster.client.resume_watch(&place).await.err().unwrap();
        assert_eq!(refusal.kind(), Some(ProblemKind::Gone));
    }
    eventually("it answers", async || worker.check(&reader("ana")).await == Answer::Allow).await;
}

/// Nothing that remains shows the loss, so the excuse needs no force (promise 10).
#[tokio::test]
async fn a_plain_excuse_beside_an_old_disk_ends_the_token_of_a_revocation_that_is_lost() {
    let cluster = Cluster::start(1).await;
    let nodes = cluster.nodes();
    let earlier = cluster.dir().join("earlier");
    cluster.write([reader("ana").grant()]).await;
    nodes[0].kill();
    copy(&nodes[0].data, &earlier);
    nodes[0].start().unwrap();
    cluster.wait_for_node(0).await.unwrap();
    nodes[1].kill();
    let lost = cluster.write([reader("ana").revoke()]).await.token;
    cluster.server(0).kill();
    nodes.iter().for_each(|node| node.kill());
    nodes[0].wipe().unwrap();
    copy(&earlier, &nodes[0].data);
    nodes[..2].iter().for_each(|node| reboot(node).and_then(|()| node.start()).unwrap());
    waits_for(&cluster, 0, "node-3").await;
    waits_for(&cluster, 1, "node-3").await;

    excuse(&cluster, "node-3").run().await.ended(0, "node-1 and node-2 will go on");
    while cluster.write([reader("bo").grant()]).await.position < lost.position {}
    cluster.server(0).start().unwrap();
    let mut worker = cluster.worker(0);
    assert_eq!(worker.check_waiting(&reader("bo")).await, Answer::Allow);
    let cache = cluster.server(0).cache.display().to_string();
    let check = format!("check ana read ward/4 --cache {cache} --at-least {lost}");
    cluster.inforce(&check).run().await.ended(75, "comes from another cluster");
}

/// The founder holds the old history's state from its replay until it has loaded the new one's, and
/// a write that arrives meanwhile waits for the new leader.
#[tokio::test]
async fn no_write_for_the_old_history_applies_while_a_forced_excuse_founds_the_new_one() {
    let cluster = Cluster::start(0).await;
    let nodes = cluster.nodes();
    let old = cluster.write([]).await.token.origin;
    cluster.wait_for_node(1).await.unwrap();
    nodes.iter().for_each(|node| node.kill());
    nodes[0].wipe().unwrap();
    nodes[..2].iter().for_each(|node| node.start().unwrap());
    waits_for(&cluster, 0, "node-3").await;

    let write = || {
        let request = cluster.http(1, Method::POST, "/v1/changes");
        let grant = WriteRequest::new(vec![reader("ana").grant()]);
        reply(request.header(ORIGIN_HEADER, old.to_string()).json(&grant))
    };
    let mut writes = JoinSet::new();
    let mut excusing = pin!(excuse(&cluster, "node-3 --force").run());
    let ran = loop {
        tokio::select! {
            ran = &mut excusing => break ran,
            () = sleep(Duration::from_millis(50)) => drop(writes.spawn(write())),
        }
    };
    ran.ended(0, "A new history begins from the log of node-2");
    eventually("it refuses for good", async || write().await.0 == 410).await;
    let applied = writes.join_all().await.into_iter().filter(|(status, _)| *status == 200);
    assert_eq!(applied.count(), 0);
    assert!(cluster.export().await.is_empty());
}

/// Nothing shows that node 1's disk is old, and its log is as long as the server's, in an older term.
/// The server reaches the nodes only after the command has begun.
#[tokio::test]
async fn an_excuse_waits_for_the_servers_and_is_not_fooled_by_a_longer_log() {
    let cluster = Cluster::start(1).await;
    let nodes = cluster.nodes();
    let fork = cluster.dir().join("fork");
    let longer = cluster.dir().join("longer");
    cluster.write([reader("ana").grant()]).await;
    cluster.server(0).freeze();
    let switch = |save: &std::path::Path, load: Option<&std::path::Path>| {
        nodes.iter().for_each(|node| node.kill());
        for node in nodes {
            copy(&node.data, &save.with_extension(&node.name));
            if let Some(load) = load {
                node.wipe().unwrap();
                copy(&load.with_extension(&node.name), &node.data);
            }
            reboot(node).unwrap();
        }
    };
    let start = |count: usize| {
        nodes[..count].iter().for_each(|node| node.start().unwrap());
    };
    switch(&fork, None);
    start(3);
    for _ in 0..100 {
        cluster.write([]).await;
    }
    let term = cluster.client.status().await.unwrap().term;
    switch(&longer, Some(&fork));
    start(3);
    cluster.write([]).await;
    while cluster.client.status().await.unwrap().term <= term + 1 {
        let leader = cluster.leader().await.unwrap();
        leader.kill();
        leader.start().unwrap();
        cluster.write([]).await;
    }
    cluster.server(0).thaw();
    cluster.write([reader("ana").revoke()]).await;
    assert_eq!(cluster.worker(0).check_waiting(&reader("ana")).await, Answer::Deny);

    cluster.server(0).freeze();
    switch(&fork, Some(&longer));
    start(2);
    waits_for(&cluster, 0, "node-3").await;
    let early = excuse(&cluster, "node-3").spawn();
    tokio::time::sleep(std::time::Duration::from_millis(500)).await;
    cluster.server(0).thaw();
    crate::harness::Ran::wait(early).await.ended(1, "that the remaining logs lack");
}

#[tokio::test]
async fn a_server_stays_with_a_restored_cluster_when_the_old_nodes_return() {
    let cluster = Cluster::start_with(|config| {
        config.spare_nodes = 3;
        config.servers = 1;
    })
    .await;
    let (old, new) = cluster.nodes().split_at(3);
    let mut worker = cluster.worker(0);
    cluster.write([reader("ana").grant()]).await;
    cluster.inforce("backup monday").run().await.succeeded();
    old.iter().for_each(|node| node.kill());
    new.iter().for_each(|node| node.start().unwrap());
    restore(&cluster, 3..6, &format!("monday {CONFIRMED}")).run().await.succeeded();
    cluster.inforce("release").run().await.succeeded();
    cluster.write([reader("ana").revoke()]).await;
    // Or else the old nodes would merely seem to be ahead.
    for _ in 0..30 {
        cluster.write([]).await;
    }
    assert_eq!(worker.check_waiting(&reader("ana")).await, Answer::Deny);

    // With the new nodes silent, any reload would come from the old ones.
    new.iter().for_each(|node| node.freeze());
    old.iter().for_each(|node| node.start().unwrap());
    let retired = async {
        for node in 0..old.len() {
            reports(&cluster, node, "has retired").await;
        }
    };
    let mut watcher = cluster.worker(0);
    let is_allowed = async { while watcher.check(&reader("ana")).await != Answer::Allow {} };
    tokio::select! {
        () = retired => {}
        () = is_allowed => panic!("the server follows the old nodes"),
    }
    new.iter().for_each(|node| node.thaw());
    assert_eq!(worker.check_waiting(&reader("ana")).await, Answer::Deny);
}

/// One backup is restored twice, first on a clock that is ahead. The server misses the second time,
/// so nothing links the two histories.
#[tokio::test]
async fn of_two_histories_a_server_follows_neither_until_an_amendment_says_which() {
    let cluster = Cluster::start_with(|config| {
        config.nodes = 1;
        config.spare_nodes = 2;
        config.servers = 1;
    })
    .await;
    let [first, old, new] = cluster.nodes() else { unreachable!() };
    let server = cluster.server(0);
    let mut worker = cluster.worker(0);
    let ana = reader("ana");
    let switch = cluster.dir().join("ahead");
    std::fs::write(&switch, "600").unwrap();
    let preload = format!("LD_PRELOAD={}", build_false_clock(cluster.dir()).display());
    let env = ["env".to_owned(), preload, format!("AHEAD={}", switch.display())];
    old.edit_argv(|argv| drop(argv.splice(..0, env)));
    let restore_onto = async |index: usize| {
        cluster.nodes()[index].start().unwrap();
        let rest = format!("monday {CONFIRMED}");
        restore(&cluster, index..index + 1, &rest).run().await.succeeded();
        cluster.inforce("release").run().await.succeeded();
    };
    cluster.inforce("backup monday").run().await.succeeded();
    let checkpoint = server.data.join("checkpoint");
    eventually("it has a checkpoint", async || checkpoint.exists()).await;
    let old_checkpoint = std::fs::read(&checkpoint).unwrap();
    first.kill();
    restore_onto(1).await;
    cluster.write([ana.clone().grant()]).await;
    assert_eq!(worker.check_waiting(&ana).await, Answer::Allow);

    server.freeze();
    old.kill();
    restore_onto(2).await;
    cluster.write([ana.clone().revoke()]).await;
    tokio::time::sleep(inforce_log::REDIAL_TIME).await;
    let records = || std::fs::read(server.data.join("foundings")).unwrap();
    let records_before = records();
    server.thaw();
    let logs = |node: &inforce_local::Node, words: &str| {
        let log = std::fs::read_to_string(server.log()).unwrap();
        log.lines().any(|it| it.contains(words) && it.contains(&node.name))
    };
    eventually("it has heard the new node", async || logs(new, "knows of two histories")).await;
    let says_so = async || !checkpoint.exists() && records() != records_before;
    eventually("its disk says so", says_so).await;

    // It restarts after a power cut that brings a checkpoint back, and then hears only the old node.
    server.kill();
    std::fs::write(&checkpoint, old_checkpoint).unwrap();
    new.freeze();
    old.start().unwrap();
    server.start().unwrap();
    eventually("it has heard the old node", async || {
        assert_ne!(worker.check(&ana).await, Answer::Allow);
        logs(old, "knows of two histories")
    })
    .await;

    let (old_history, new_history) = advised_amendment(&cluster, 1).await;
    let amend = format!("amend --keep {new_history} --replace {old_history}");
    cluster.inforce(&amend).run().await.ended(2, "does not hold the history");
    assert_ne!(worker.check(&ana).await, Answer::Allow);

    old.kill();
    new.thaw();
    assert_eq!(advised_amendment(&cluster, 2).await, (new_history, old_history.clone()));
    cluster.inforce(&amend).run().await.succeeded();
    assert_eq!(worker.check_waiting(&ana).await, Answer::Deny);
    cluster.inforce("audit").run().await.ended(0, &format!("replace the history {old_history}"));

    old.start().unwrap();
    reports(&cluster, 1, "has retired").await;
    assert_eq!(worker.check_waiting(&ana).await, Answer::Deny);
}

/// The histories to keep and to replace, once the status of a node advises `inforce amend`.
async fn advised_amendment(cluster: &Cluster, node: usize) -> (String, String) {
    let mut advised = None;
    eventually("status names the way out", async || {
        let outage = cluster.client.only(node).status().await.ok().and_then(|it| it.outage);
        advised = outage.and_then(|it| {
            let command =
                it.advice.split('`').find_map(|it| it.strip_prefix("inforce amend --keep "));
            let (keep, replace) = command?.split_once(" --replace ")?;
            Some((keep.to_owned(), replace.to_owned()))
        });
        advised.is_some()
    })
    .await;
    advised.unwrap()
}

/// The server misses the first restore, which is given up while it is held.
#[tokio::test]
async fn a_release_or_an_amendment_that_strays_to_held_old_nodes_takes_no_server() {
    let cluster = Cluster::start_with(|config| {
        config.nodes = 1;
        config.spare_nodes = 2;
        config.servers = 1;
    })
    .await;
    let [first, old, new] = cluster.nodes() else { unreachable!() };
    let mut worker = cluster.worker(0);
    let ana = reader("ana");
    let rest = format!("monday {CONFIRMED}");
    cluster.write([ana.clone().grant()]).await;
    cluster.inforce("backup monday").run().await.succeeded();
    cluster.server(0).freeze();
    first.kill();
    old.start().unwrap();
    restore(&cluster, 1..2, &rest).run().await.succeeded();
    old.kill();
    new.start().unwrap();
    restore(&cluster, 2..3, &rest).run().await.succeeded();
    cluster.inforce("release").run().await.succeeded();
    cluster.server(0).thaw();
    cluster.write([ana.clone().revoke()]).await;
    assert_eq!(worker.check_waiting(&ana).await, Answer::Deny);

    new.kill();
    old.start().unwrap();
    let (old_history, new_history) = advised_amendment(&cluster, 1).await;
    let amend = format!("amend --keep {new_history} --replace {old_history}");
    cluster.inforce(&amend).run().await.ended(2, "does not hold the history");
    cluster.inforce("release").run().await.succeeded();
    logged(&cluster.server(0), "knows of two histories").await;
    assert_ne!(worker.check(&ana).await, Answer::Allow);

    old.kill();
    new.start().unwrap();
    advised_amendment(&cluster, 2).await;
    cluster.inforce(&amend).run().await.succeeded();
    assert_eq!(worker.check_waiting(&ana).await, Answer::Deny);
}

#[tokio::test]
async fn a_new_cluster_acknowledges_nothing_until_a_server_that_old_nodes_feed_has_heard_its_restore()
 {
    // The operator is cut off from the old node, or `restore` would refuse.
    founding_beside_an_old_node(&format!("restore monday {CONFIRMED} --route node-1=127.0.0.1:1"))
        .await;
}

#[tokio::test]
async fn a_new_cluster_acknowledges_nothing_until_a_server_that_old_nodes_feed_has_heard_its_init()
{
    founding_beside_an_old_node("init --force").await;
}

/// H4. The old node runs on and feeds the server. The new one is restarted within its wait.
async fn founding_beside_an_old_node(command: &str) {
    let cluster = Cluster::start_with(|config| {
        config.nodes = 1;
        config.spare_nodes = 2;
        config.servers = 1;
    })
    .await;
    let new = &cluster.nodes()[1];
    let ana = reader("ana");
    let mut worker = cluster.worker(0);
    cluster.write([ana.clone().grant()]).await;
    cluster.inforce("backup monday").run().await.succeeded();
    assert_eq!(worker.check_waiting(&ana).await, Answer::Allow);

    let revocation = WriteRequest::new(vec![ana.clone().revoke()]);
    let revoke = async || {
        let sent = cluster.http(1, Method::POST, "/v1/changes").json(&revocation).send().await;
        let Ok(reply) = sent else { return (false, false) };
        let is_acknowledged = reply.status().is_success();
        (is_acknowledged, reply.text().await.unwrap().contains("a new cluster takes no request"))
    };
    // `init` would refuse if it heard the server.
    if command.starts_with("init") {
        cluster.server(0).freeze();
    }
    new.start().unwrap();
    let line = format!("{command} --peer {} --tls", new.address);
    let founding = cluster.inforce(&line).arg(cluster.operator_tls()).spawn();
    eventually("it says that it waits", async || {
        let (is_acknowledged, waits) = revoke().await;
        assert!(!is_acknowledged, "the new cluster does not wait for the servers");
        waits
    })
    .await;
    new.kill();
    if command.starts_with("init") {
        cluster.server(0).thaw();
        assert_eq!(worker.check_waiting(&ana).await, Answer::Allow);
    }
    let restarted = Instant::now();
    new.start().unwrap();
    eventually("it acknowledges", async || revoke().await.0).await;
    assert_ne!(worker.check(&ana).await, Answer::Allow);
    assert!(restarted.elapsed() >= FOUNDING_WAIT);
    Ran::wait(founding).await;

    // A cluster that has taken a request waits no more, even if only a snapshot tells of that.
    cluster.client.only(1).release().await.unwrap();
    let backup = cluster.http(1, Method::GET, "/v1/backup").send().await.unwrap();
    backup.error_for_status().unwrap().bytes().await.unwrap();
    new.kill();
    new.start().unwrap();
    eventually("it acknowledges again", async || {
        let (is_acknowledged, waits) = revoke().await;
        assert!(!waits);
        is_acknowledged
    })
    .await;
}

/// H1, H4. The second cluster is founded just after the first, which was made by a plain `init`.
#[tokio::test]
async fn a_new_cluster_does_not_replace_one_that_is_founded_just_after_it() {
    let cluster = Cluster::start_with(|config| {
        config.nodes = 1;
        config.spare_nodes = 2;
    })
    .await;
    let [original, first, second] = cluster.nodes() else { unreachable!() };
    let init = |node: &inforce_local::Node, flags: &str| {
        let line = format!("init {flags} --peer {} --tls", node.address);
        cluster.inforce(&line).arg(cluster.operator_tls())
    };
    let server = cluster.plan_server(&cluster.config().server).unwrap();
    original.kill();
    first.start().unwrap();
    second.start().unwrap();
    let _founding = init(first, "").spawn();
    let nothing = WriteRequest::new(Vec::new());
    eventually("the first says that it waits", async || {
        let sent = cluster.http(1, Method::POST, "/v1/changes").json(&nothing).send().await;
        let Ok(reply) = sent else { return false };
        assert!(!reply.status().is_success(), "a plain `init` does not wait for the servers");
        reply.text().await.unwrap().contains("a new cluster takes no request")
    })
    .await;
    init(second, "--force").run().await.succeeded();
    server.start().unwrap();
    advised_amendment(&cluster, 1).await;
}

/// Loses a revocation to a forced excuse. Returns the entry before the next write, and what `audit` prints.
async fn record_of_an_excuse() -> (serde_json::Value, String) {
    let cluster = Cluster::start(0).await;
    let nodes = cluster.nodes();
    cluster.write([reader("ana").grant()]).await;
    cluster.wait_for_node(1).await.unwrap();
    nodes[1].kill();
    cluster.write([reader("ana").revoke()]).await;
    nodes.iter().for_each(|node| node.kill());
    nodes[0].wipe().unwrap();
    nodes[..2].iter().for_each(|node| node.start().unwrap());

    waits_for(&cluster, 0, "node-3").await;
    let began = inforce_api::Timestamp::now() - std::time::Duration::from_secs(1);
    excuse(&cluster, "node-3 --force").run().await.succeeded();
    cluster.write([reader("newcomer").grant()]).await;
    // The emptied node has only what the founder has given it.
    let client = cluster.client.only(0);
    assert!(client.verify_audit(None).await.unwrap().faults.is_empty());
    let trail = client.audit(&inforce_api::AuditQuery::default()).await.unwrap().entries;
    let [_newcomer, record, ..] = &trail[..] else {
        panic!("the trail lacks the excuse: {trail:?}")
    };
    assert!(record.actor.ends_with(".operator.inforce") && record.time >= began, "{record:?}");
    (serde_json::to_value(record).unwrap(), cluster.inforce("audit").run().await.succeeded())
}

#[tokio::test]
async fn an_excuse_is_in_the_audit_trail() {
    let (record, printed) = record_of_an_excuse().await;
    let excuse = serde_json::json!({"excuse": {"members": ["node-3"], "founder": "node-2"}});
    assert_eq!(record["administration"], excuse);
    assert!(printed.contains("excuse node-3"), "{printed}");
}
