//! The largest request, and the smallest shared memory.

use std::cell::Cell;
use std::path::PathBuf;
use std::time::Duration;

use inforce_api::{Grant, MAX_CHANGES, MAX_REQUEST_BYTES, WriteRequest};
use inforce_faults::Wipe;
use inforce_local::Process;
use tokio::time::sleep;

use crate::harness::Answer::{Allow, Deny, Refused};
use crate::harness::{Cluster, Worker, eventually, reader};

/// Names as long as the largest request has room for, each of them new.
fn bulky(row: usize) -> Grant {
    Grant::new(&format!("{row:0>100}"), "read", &format!("{row:0>100}")).unwrap()
}

#[tokio::test]
async fn the_largest_request_causes_no_election_and_no_refusal_and_is_seen_whole() {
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
        assert_eq!((reply.caches, reply.fenced), (2, 0));
    };
    tokio::join!(watch(0), watch(1), write);
    for node in 0..3 {
        assert_eq!(cluster.client.only(node).status().await.unwrap().term, term);
    }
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
async fn an_agent_says_how_much_shared_memory_it_needs_and_its_workers_only_refuse() {
    let cluster = Cluster::start(0).await;
    let (_holder, tiny) = tiny_shared_memory(&cluster).await;
    let (server, cache) = (cluster.plan_server(&cluster.config().server).unwrap(), tiny.join("it"));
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
    eventually("the agent stops", async || !server.is_running()).await;
    assert!(server.log_tail().contains("shared memory is too small"), "{}", server.log_tail());

    // A new one knows the whole size, and must not ask for a little more at each try.
    server.wipe().unwrap();
    server.start().unwrap();
    eventually("the agent stops again", async || !server.is_running()).await;
    let words = server.log_tail();
    let needed = words.rsplit_once("at least ").unwrap().1.split_once(" MB").unwrap().0;
    assert!(needed.parse::<u32>().unwrap() >= 20, "{words}");
    assert_eq!(worker.check(&reader("ana")).await, Refused);
    worker.finish().await;
}
