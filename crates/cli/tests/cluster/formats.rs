//! What another release wrote is never misread, and a member's own log can be read by machine.
//!
//! The wire's version is tested with the [certificates](crate::certificates).

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Instant;

use serde_json::Value;
use xxhash_rust::xxh3::xxh3_64;

use crate::harness::Answer::Allow;
use crate::harness::{Cluster, TIMEOUT, eventually, reader};

/// Changes the version that follows `mark` at the start of a file.
fn make_newer(file: &Path, mark: &str) {
    assert!(fs::read(file).unwrap().starts_with(mark.as_bytes()));
    let file = fs::File::options().write(true).open(file).unwrap();
    file.write_all_at(b"9", mark.len() as u64).unwrap();
}

#[tokio::test]
async fn a_node_stops_at_another_releases_disk_and_leaves_it_for_that_release() {
    let cluster = Cluster::start(0).await;
    let node = &cluster.nodes()[0];
    node.stop().await;
    let mut formats = fs::read_dir(&node.data).unwrap().map(|it| it.unwrap().path().join("format"));
    let (format, newer) = (formats.find(|file| file.exists()).unwrap(), "inforce log 99");
    let sealed = format!("{newer}\n{:016x}\n", xxh3_64(newer.as_bytes()));
    fs::write(&format, &sealed).unwrap();

    node.start().unwrap();
    assert_eq!(node.ended_by(Instant::now() + TIMEOUT).await.unwrap().code(), Some(1));
    assert!(node.log_tail().contains(r#"its format is "inforce log 99", and this version reads"#));
    assert_eq!(fs::read_to_string(format).unwrap(), sealed);
}

#[tokio::test]
async fn another_releases_backup_is_not_restored() {
    let cluster = Cluster::start(0).await;
    cluster.inforce("backup monday").run().await.succeeded();
    make_newer(&cluster.dir().join("monday"), "inforce snapshot ");
    let restore = format!("restore monday --peer {} --tls", cluster.nodes()[0].address);
    cluster.inforce(&restore).arg(cluster.operator_tls()).run().await.ended(2, "another version");
}

#[tokio::test]
async fn a_worker_refuses_another_releases_region_and_an_agent_replaces_it_and_its_checkpoint() {
    let cluster = Cluster::start(1).await;
    let server = cluster.server(0);
    let checkpoint = server.data.join("checkpoint");
    cluster.write([reader("ana").grant()]).await;
    eventually("there is a checkpoint", async || checkpoint.exists()).await;
    server.kill();
    make_newer(&checkpoint, "infckpt");
    let region = fs::File::options().write(true).open(&server.cache).unwrap();
    region.write_all_at(&99_u64.to_ne_bytes(), 8).unwrap();

    let check = cluster.inforce("check ana read ward/4 --cache").arg(&server.cache);
    check.run().await.ended(75, "has format 99, and this library reads format");
    server.start().unwrap();
    assert_eq!(cluster.worker(0).check_waiting(&reader("ana")).await, Allow);
    assert!(fs::read_to_string(server.log()).unwrap().contains("another release's format"));
}

#[tokio::test]
async fn with_json_every_line_of_a_members_log_is_an_object_even_its_last_words() {
    let cluster = Cluster::start_with(|config| {
        (config.servers, config.node_args) = (1, vec!["--json".into()]);
        config.server.args.push("--json".into());
    });
    let cluster = cluster.await;
    let (node, server) = (&cluster.nodes()[0], cluster.server(0));
    node.stop().await;
    fs::remove_file(node.tls.join("key.pem")).unwrap();
    node.start().unwrap();
    assert_eq!(node.ended_by(Instant::now() + TIMEOUT).await.unwrap().code(), Some(1));
    server.stop().await;

    let lines = |log: &Path| -> Vec<Value> {
        let text = fs::read_to_string(log).unwrap();
        text.lines().map(|line| serde_json::from_str(line).expect(line)).collect()
    };
    let (mut of_node, of_agent) = (lines(node.log()), lines(server.log()));
    assert!(of_node.pop().unwrap()["error"].as_str().unwrap().contains("key.pem"));
    assert!(of_node.iter().any(|line| line["node"] == "node-1"));
    assert!(of_agent.iter().any(|line| line["cache"] == server.cache.to_str().unwrap()));
    for line in of_node.iter().chain(&of_agent) {
        assert!(["timestamp", "level", "message"].iter().all(|it| line[it].is_string()), "{line}");
    }
}
