//! A backup of a live cluster, restored under caches that still run from the old history (H1).

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::DirEntryExt;
use std::time::Instant;

use inforce_protocol::MAX_LEASE;
use serde_json::json;

use crate::harness::Answer::{Allow, Deny, Refused};
use crate::harness::{Cluster, Inforce, Worker, eventually, reader};

const CONFIRMED: &str = "--old-nodes-are-stopped";

/// Restores into the nodes at these places in `nodes()`.
fn restore(cluster: &Cluster, nodes: std::ops::Range<usize>, rest: &str) -> Inforce {
    let peers: Vec<_> = cluster.node_addresses()[nodes].iter().map(ToString::to_string).collect();
    let line = format!("restore {rest} --peer {} --tls", peers.join(","));
    cluster.inforce(&line).arg(cluster.operator_tls())
}

async fn has_whole_trail(cluster: &Cluster, node: usize) -> bool {
    let verified = cluster.client.only(node).verify_audit(None).await.unwrap();
    verified.entries > 0 && verified.faults.is_empty()
}

#[tokio::test]
async fn caches_of_the_old_history_refuse_and_then_load_the_restored_one() {
    let cluster = Cluster::start(4).await;
    let nodes = cluster.nodes();
    let mut workers: Vec<_> = (0..4).map(|server| cluster.worker(server)).collect();
    workers.push(Worker::private(&cluster, &cluster.server(0)));
    let (ana, bo, cy) = (reader("ana"), reader("bo"), reader("cy"));

    // When the old cluster ends, one cache is behind the backup and one is at it. One is only a
    // checkpoint, and the rest are so far ahead that the new log passes through their positions.
    cluster.write([ana.clone().grant()]).await;
    cluster.server(1).freeze();
    cluster.write([bo.clone().grant()]).await;
    cluster.inforce("backup monday").run().await.ended(0, "wrote monday");
    cluster.server(2).freeze();
    let lost = cluster.write([bo.clone().revoke(), cy.clone().grant()]).await;
    for round in 0..20 {
        cluster.write([reader(round).grant()]).await;
    }
    assert_eq!(workers[4].check_patiently(&cy).await, Allow);
    cluster.server(3).stop().await;

    nodes.iter().for_each(|node| node.kill());
    let old_disk = cluster.dir().join("old-disk");
    fs::rename(&nodes[0].data, &old_disk).and_then(|()| fs::create_dir(&nodes[0].data)).unwrap();
    nodes.iter().for_each(|node| node.wipe().and_then(|()| node.start()).unwrap());
    let confirmed = Instant::now();
    let ran = restore(&cluster, 0..3, &format!("monday {CONFIRMED}")).run().await;
    ran.ended(0, "revoked since then is granted again");
    assert!(confirmed.elapsed() >= MAX_LEASE);
    (1..3).for_each(|server| cluster.server(server).thaw());
    cluster.server(3).start().unwrap();

    for round in 0..40 {
        let (change, wrong) = match round % 2 {
            0 => (ana.clone().revoke(), Allow),
            _ => (ana.clone().grant(), Deny),
        };
        assert_ne!(cluster.write([change]).await.token.origin, lost.token.origin);
        for worker in &mut workers {
            assert_ne!(worker.check(&ana).await, wrong);
            assert_ne!(worker.check(&cy).await, Allow);
        }
    }
    for worker in &mut workers {
        eventually("the cache has reloaded", async || worker.check(&bo).await != Refused).await;
        assert_eq!((worker.check(&bo).await, worker.check(&cy).await), (Allow, Deny));
        let mut question = json!(bo);
        question["at_least"] = json!(lost.token);
        assert_ne!(worker.ask(&question.to_string()).await["decision"], "allow");
    }

    // Even with no leader to ask, a disk of the old cluster is only an old disk.
    nodes.iter().for_each(|node| node.kill());
    nodes[0].wipe().unwrap();
    fs::rename(old_disk, &nodes[0].data).unwrap();
    nodes.iter().for_each(|node| node.start().unwrap());
    cluster.wait_for_node(0).await.unwrap();
    assert_eq!(cluster.export().await, ["ana,read,ward/4", "bo,read,ward/4"]);
    assert!(has_whole_trail(&cluster, 0).await);
}

#[tokio::test]
async fn a_backup_taken_under_load_is_restored_into_other_nodes_once_the_old_ones_are_stopped() {
    let cluster = Cluster::start_with(|config| (config.spare_nodes, config.servers) = (3, 1)).await;
    let (old, new) = cluster.nodes().split_at(3);
    let mut before = Vec::new();
    let refused = cluster.under_load(async |_| {
        before = cluster.export().await;
        cluster.inforce("backup monday").run().await.succeeded();
    });
    assert_eq!(refused.await, 0);

    let mut damaged = fs::read(cluster.dir().join("monday")).unwrap();
    let middle = damaged.len() / 2;
    damaged[middle] ^= 1;
    fs::write(cluster.dir().join("damaged"), damaged).unwrap();
    let attempt = |file: &str| restore(&cluster, 3..6, &format!("{file} {CONFIRMED}")).run();
    attempt("damaged").await.ended(2, "checksum");
    restore(&cluster, 3..6, "monday").run().await.ended(2, CONFIRMED);
    attempt("monday").await.ended(1, "of the old cluster is still running");

    old.iter().for_each(|node| node.kill());
    new.iter().for_each(|node| node.start().unwrap());
    attempt("monday").await.succeeded();
    attempt("monday").await.ended(1, "has a log already");
    let restored = cluster.export().await;
    let mut lasting = before.iter().filter(|row| row.starts_with("kept"));
    assert!(lasting.all(|row| restored.contains(row)));

    cluster.write([reader("ana").grant()]).await;
    assert_eq!(cluster.worker(0).check_patiently(&reader("ana")).await, Allow);
}

/// Makes a change that is large enough to seal a volume.
async fn seal_a_volume(cluster: &Cluster) {
    cluster.write((0..10_000).map(|subject| reader(format!("{subject:01000}")).grant())).await;
}

#[tokio::test]
async fn a_restore_brings_back_the_whole_audit_trail_and_a_later_backup_adds_only_new_volumes() {
    let cluster = Cluster::start(0).await;
    let volumes = || {
        let files = fs::read_dir(cluster.dir().join("audit-volumes")).unwrap();
        files.map(|file| file.unwrap().ino()).collect::<BTreeSet<_>>()
    };
    seal_a_volume(&cluster).await;
    cluster.inforce("backup monday").run().await.ended(0, "audit volume");
    let on_monday = volumes();
    seal_a_volume(&cluster).await;
    let before = cluster.client.verify_audit(None).await.unwrap();
    cluster.inforce("backup tuesday").run().await.succeeded();
    assert!(volumes().is_superset(&on_monday) && volumes().len() > on_monday.len());

    cluster.nodes().iter().for_each(|node| node.kill());
    cluster.nodes().iter().for_each(|node| node.wipe().and_then(|()| node.start()).unwrap());
    let restored = restore(&cluster, 0..3, &format!("tuesday {CONFIRMED} --json")).run().await;
    assert_eq!(restored.json()["audit_volumes_missing"], 0);
    for node in 0..3 {
        let after = cluster.client.only(node).verify_audit(Some(before.position)).await.unwrap();
        assert_eq!(after, before);
    }
}

#[tokio::test]
async fn audit_volumes_that_are_put_on_one_restored_node_complete_the_trail() {
    let cluster = Cluster::start(0).await;
    let nodes = cluster.nodes();
    seal_a_volume(&cluster).await;
    assert!(has_whole_trail(&cluster, 0).await);
    cluster.inforce("backup monday").run().await.succeeded();

    nodes.iter().for_each(|node| node.kill());
    let volumes = cluster.dir().join("volumes");
    fs::rename(nodes[0].data.join("audit"), &volumes).unwrap();
    fs::remove_dir_all(cluster.dir().join("audit-volumes")).unwrap();
    nodes.iter().for_each(|node| node.wipe().and_then(|()| node.start()).unwrap());
    restore(&cluster, 0..3, &format!("monday {CONFIRMED}")).run().await.ended(0, "trail lacks");
    cluster.wait_for_node(2).await.unwrap();
    assert!(!has_whole_trail(&cluster, 2).await, "the file alone lacks the sealed volumes");

    for volume in fs::read_dir(volumes).unwrap().map(Result::unwrap) {
        fs::rename(volume.path(), nodes[1].data.join("audit").join(volume.file_name())).unwrap();
    }
    eventually("another node has the whole trail", async || has_whole_trail(&cluster, 2).await)
        .await;
}
