//! What another release wrote is never misread, and a member's own log can be read by machine.
//!
//! The wire's version is tested with the [certificates](crate::certificates).

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Instant;

use serde_json::Value;
use xxhash_rust::xxh3::xxh3_64;

use crate::backups::restore;
use crate::harness::Answer::Allow;
use crate::harness::{Cluster, TIMEOUT, eventually, logged, reader};

/// Changes the version that follows `mark` at the start of a file.
fn set_version(file: &Path, mark: &str, version: &str) {
    assert!(fs::read(file).unwrap().starts_with(mark.as_bytes()));
    let file = fs::File::options().write(true).open(file).unwrap();
    file.write_all_at(version.as_bytes(), mark.len() as u64).unwrap();
}

/// Every path from `path` down, with its bytes if it is a file.
fn contents(path: &Path) -> BTreeMap<PathBuf, Option<Vec<u8>>> {
    let below = fs::read_dir(path).into_iter().flatten();
    let below = below.flat_map(|it| contents(&it.unwrap().path()));
    below.chain([(path.to_owned(), fs::read(path).ok())]).collect()
}

#[tokio::test]
async fn a_node_stops_at_another_releases_disk_and_leaves_it_for_that_release() {
    let cluster = Cluster::start(0).await;
    cluster.write([reader("ana").grant()]).await;
    // A backup makes the first node take a snapshot. The others have only their logs.
    cluster.client.only(0).backup().await.unwrap();
    let formats = ["inforce log 2", "inforce log 2", "inforce log 99"];
    for (index, (node, format)) in cluster.nodes().iter().zip(formats).enumerate() {
        node.stop().await;
        let mut logs = fs::read_dir(&node.data).unwrap().map(|it| it.unwrap().path());
        let log = logs.find(|it| it.join("format").exists()).unwrap();
        assert_eq!(log.join("snapshot").exists(), index == 0);
        let sealed = format!("{format}\n{:016x}\n", xxh3_64(format.as_bytes()));
        fs::write(log.join("format"), sealed).unwrap();
        // A node would remove these from a disk of its own.
        fs::create_dir(node.data.join("copy")).unwrap();
        fs::write(node.data.join("audit/draft-a1b2c3"), "").unwrap();
        let before = contents(&node.data);

        node.start().unwrap();
        assert_eq!(node.ended_by(Instant::now() + TIMEOUT).await.unwrap().code(), Some(1));
        let refusal = format!(r#"its format is "{format}", and this version reads"#);
        assert!(node.log_tail().contains(&refusal));
        assert_eq!(contents(&node.data), before);
    }
}

#[tokio::test]
async fn another_releases_backup_is_not_restored() {
    let cluster = Cluster::start(0).await;
    cluster.inforce("backup monday").run().await.succeeded();
    for version in ["2", "9"] {
        set_version(&cluster.dir().join("monday"), "inforce snapshot ", version);
        let refusal = format!(r#"its format is "inforce snapshot {version}""#);
        restore(&cluster, 0..1, "monday").run().await.ended(2, &refusal);
    }
}

#[tokio::test]
async fn an_older_releases_archive_is_neither_replayed_nor_continued() {
    let cluster = Cluster::start(0).await;
    cluster.inforce("backup monday").run().await.succeeded();
    cluster.archiver().await.stop().await;
    let archive = cluster.dir().join("archive");
    for file in fs::read_dir(&archive).unwrap() {
        set_version(&file.unwrap().path(), "inforce archive ", "1");
    }
    fs::write(archive.join("draft-a1b2c3"), "").unwrap();
    let before = contents(&archive);

    let refusal = r#"its format is "inforce archive 1""#;
    cluster.inforce("archive .").run().await.ended(1, refusal);
    let replay = restore(&cluster, 0..3, "monday --replay --old-nodes-are-stopped");
    replay.run().await.ended(1, refusal);
    assert_eq!(contents(&archive), before);
}

#[tokio::test]
async fn a_worker_refuses_another_releases_region_and_an_agent_replaces_it_and_its_checkpoint() {
    let cluster = Cluster::start(1).await;
    let server = cluster.server(0);
    let checkpoint = server.data.join("checkpoint");
    cluster.write([reader("ana").grant()]).await;
    eventually("there is a checkpoint", async || checkpoint.exists()).await;
    server.kill();
    set_version(&checkpoint, "infckpt", "9");
    let region = fs::File::options().write(true).open(&server.cache).unwrap();
    region.write_all_at(&99_u64.to_ne_bytes(), 8).unwrap();

    let check = cluster.inforce("check ana read ward/4 --cache").arg(&server.cache);
    check.run().await.ended(75, "has format 99, and this library reads format");
    server.start().unwrap();
    assert_eq!(cluster.worker(0).check_waiting(&reader("ana")).await, Allow);
    logged(&server, "another release's format").await;
}

#[tokio::test]
async fn with_json_every_line_of_a_members_log_is_an_object_even_its_last_words() {
    let cluster = Cluster::start_with(|config| {
        config.servers = 1;
        config.node_args = vec!["--json".into()];
        config.server.args.push("--json".into());
    });
    let cluster = cluster.await;
    let node = &cluster.nodes()[0];
    let server = cluster.server(0);
    node.stop().await;
    fs::remove_file(node.tls.join("key.pem")).unwrap();
    node.start().unwrap();
    assert_eq!(node.ended_by(Instant::now() + TIMEOUT).await.unwrap().code(), Some(1));
    server.stop().await;

    let lines = |log: &Path| -> Vec<Value> {
        let text = fs::read_to_string(log).unwrap();
        text.lines().map(|line| serde_json::from_str(line).expect(line)).collect()
    };
    let mut of_node = lines(node.log());
    let of_agent = lines(server.log());
    assert!(of_node.pop().unwrap()["error"].as_str().unwrap().contains("key.pem"));
    assert!(of_node.iter().any(|line| line["node"] == "node-1"));
    assert!(of_agent.iter().any(|line| line["cache"] == server.cache.to_str().unwrap()));
    for line in of_node.iter().chain(&of_agent) {
        assert!(["timestamp", "level", "message"].iter().all(|it| line[it].is_string()), "{line}");
    }
}
