//! The largest request, the smallest shared memory, and the limits on what lasts.

use std::cell::Cell;
use std::path::PathBuf;
use std::time::Duration;

use inforce_api::{Grant, MAX_CHANGES, MAX_REQUEST_BYTES, WriteRequest};
use inforce_local::Process;
use reqwest::Method;
use serde_json::json;
use tokio::time::sleep;

use crate::harness::Answer::{Allow, Deny, Refused};
use crate::harness::{Cluster, Worker, eventually, reader, reply, with_exact_counts};

/// Names as long as the largest request has room for, each of them new.
fn bulky(row: usize) -> Grant {
    Grant::new(&format!("{row:0>100}"), "read", &format!("{row:0>100}")).unwrap()
}

#[tokio::test]
async fn an_export_that_is_not_read_is_cut_off_once_it_keeps_too_much_alive() {
    /// 12 MB, which is more than the sockets hold.
    fn wordy(round: usize) -> impl Iterator<Item = Grant> {
        let name = move |row| format!("{round}-{row}{}", "x".repeat(1_000));
        (0..4_000).map(move |row| Grant::new(&name(row), &name(row), &name(row)).unwrap())
    }
    let cluster = Cluster::start_with(|config| {
        config.nodes = 1;
        config.servers = 0;
    })
    .await;
    cluster.write(wordy(0).map(Grant::grant)).await;
    let export = cluster.http(0, Method::GET, "/v1/export").send().await.unwrap();
    for round in 0..6 {
        cluster
            .write(wordy(round).map(Grant::revoke).chain(wordy(round + 1).map(Grant::grant)))
            .await;
    }
    assert!(export.bytes().await.is_err(), "it has kept 72 MB alive, and arrived whole");
}

#[tokio::test]
async fn the_largest_request_causes_no_election_and_no_refusal_and_is_seen_whole() {
    with_exact_counts(async |counts| {
        let cluster = Cluster::start(2).await;
        let request = WriteRequest::new((0..MAX_CHANGES).map(|row| bulky(row).grant()).collect());
        assert!(serde_json::to_vec(&request).unwrap().len() > MAX_REQUEST_BYTES * 9 / 10);
        let term = cluster.client.status().await.unwrap().term;

        let done = Cell::new(false);
        let watch = async |server| {
            let mut worker = cluster.worker(server);
            while !done.get() {
                let first = worker.check(&bulky(0)).await;
                let last = worker.check(&bulky(MAX_CHANGES - 1)).await;
                let whole = matches!((first, last), (Deny, Deny | Allow) | (Allow, Allow));
                assert!(whole, "{first:?}, then {last:?}");
                sleep(Duration::from_millis(1)).await;
            }
            assert_eq!(worker.check(&bulky(MAX_CHANGES / 2)).await, Allow);
        };
        let write = async {
            let reply = cluster.client.write(&request).await.unwrap();
            done.set(true);
            counts.expect(&reply, 2, 0);
        };
        tokio::join!(watch(0), watch(1), write);
        for node in 0..3 {
            assert_eq!(cluster.client.only(node).status().await.unwrap().term, term);
        }
    })
    .await;
}

/// A file system of 1 MB, which lasts as long as the process. It is mounted in namespaces of its
/// own, so that it takes no privilege, and is reached through that process's root.
async fn tiny_shared_memory(cluster: &Cluster) -> (Process, PathBuf) {
    let dir = cluster.dir().join("tiny");
    std::fs::create_dir(&dir).unwrap();
    let dir = dir.to_str().unwrap();
    let script = r#"mount -t tmpfs -o size=1m tmpfs "$0" && touch "$0/mounted" && exec sleep 600"#;
    let argv = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, dir];
    let holder = Process::new(argv.map(str::to_owned).into(), cluster.dir().join("mount.log"));
    holder.start().unwrap();
    let path = PathBuf::from(format!("/proc/{}/root{dir}", holder.pid().unwrap()));
    eventually("it is mounted", async || {
        assert!(holder.is_running(), "{}", holder.log_tail());
        path.join("mounted").exists()
    })
    .await;
    (holder, path)
}

#[tokio::test]
async fn an_agent_says_how_much_shared_memory_it_needs_and_refuses_until_the_state_fits() {
    let cluster = Cluster::start(0).await;
    let (_holder, tiny) = tiny_shared_memory(&cluster).await;
    let server = cluster.plan_server(&cluster.config().server).unwrap();
    let cache = tiny.join("it");
    server.edit_argv(|argv| {
        let flag = argv.iter().position(|arg| arg == "--cache").unwrap();
        argv[flag + 1] = cache.display().to_string();
    });
    server.start().unwrap();
    cluster.write([reader("ana").grant()]).await;
    let mut worker = Worker::shared(&cache);
    assert_eq!(worker.check_waiting(&reader("ana")).await, Allow);

    // The state outgrows the running agent. The names alone take 20 MB.
    cluster.write((0..100_000).map(|row| bulky(row).grant())).await;
    assert_eq!(worker.check(&reader("ana")).await, Refused);
    let complains = async || server.log_tail().contains("shared memory is too small");
    eventually("the agent says why", complains).await;

    // Its next try knows the whole size, and must not ask for a little more each time.
    eventually("it asks for the whole size", async || {
        let words = server.log_tail();
        let needed = words.rsplit_once("at least ").unwrap().1.split_once(" MB").unwrap().0;
        needed.parse::<u32>().unwrap() >= 20
    })
    .await;
    assert_eq!(worker.check(&reader("ana")).await, Refused);

    cluster.write((0..100_000).map(|row| bulky(row).revoke())).await;
    eventually("it recovers", async || worker.check(&reader("ana")).await == Allow).await;
    worker.finish().await;
}

#[tokio::test]
async fn status_warns_before_the_ceiling_at_which_only_what_protects_applies() {
    let cluster = Cluster::start(1).await;
    cluster.inforce("admin ceiling 0").run().await.ended(2, "at least 1000000 bytes");
    cluster.run_all(&["admin ceiling 4"]).await;
    let status = async || cluster.inforce("status").run().await.succeeded();
    assert!(status().await.contains("\nThe state takes 0 of 4 MB."));
    cluster.write((0..11_000).map(|row| bulky(row).grant())).await;
    assert!(status().await.contains("WARNING: The state takes 3 of 4 MB."));

    cluster.run_all(&["grant ana read ward/4", "admin ceiling 3"]).await;
    assert!(status().await.contains("FULL: "));
    let metrics = cluster.http(0, Method::GET, "/metrics").send().await.unwrap().text().await;
    assert!(metrics.unwrap().contains("inforce_state_ceiling_bytes 3000000\n"));
    cluster.inforce("grant bo read ward/4").run().await.ended(1, "reached its ceiling");
    cluster.run_all(&["suspend ana"]).await;
    assert_eq!(cluster.worker(0).check(&reader("ana")).await, Deny);

    cluster.write((0..11_000).map(|row| bulky(row).revoke())).await;
    cluster.run_all(&["grant bo read ward/4"]).await;
}

#[tokio::test]
async fn no_node_logs_the_requests_of_somebody_who_has_used_their_allowance() {
    let cluster = Cluster::start(0).await;
    let token = cluster.appoint("ana", "").await;
    let ask = async |node: usize, id: usize| {
        let body = json!({"id": id.to_string(), "action": "read", "resource": "ward/4", "reason": "x".repeat(4_000)});
        let url = format!("{}/v1/break-glass", cluster.nodes()[node].url);
        reply(crate::harness::http(Method::POST, url).bearer_auth(&token).json(&body)).await.0
    };
    let mut refused = 0;
    while ask(0, refused).await == 403 {
        refused += 1;
        assert!(refused < 600, "nothing stops her");
    }
    assert!(refused >= 200, "she was stopped after {refused}");
    // The allowance refills by one such request in 14 s.
    assert!([ask(1, 0).await, ask(1, 0).await].contains(&429));
}
