//! Nodes that vote and take entries while their machines still load.

use std::fs;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use inforce_log::Phase;
use tokio::time::sleep;

use crate::harness::{Cluster, files, restore, until};

/// Time for what must not happen to happen.
const SETTLING: Duration = Duration::from_millis(500);

/// Starts `nodes`, which load nothing until the result is cleared.
fn boot_paused(cluster: &Cluster, nodes: impl Iterator<Item = usize>) -> Arc<AtomicBool> {
    let paused = Arc::new(AtomicBool::new(true));
    nodes.for_each(|node| cluster.boot_pausable(node, cluster.config(node), paused.clone()));
    paused
}

fn is_loading(phase: &Phase) -> bool {
    *phase == Phase::Loading
}

/// Gives each node a snapshot to load, and stops them all.
async fn stop_with_snapshots(cluster: &Cluster) {
    cluster.write(0, 5).await;
    for node in 0..3 {
        cluster.log(node).backup().await.unwrap();
    }
    cluster.agree(0..3).await;
    for node in 0..3 {
        cluster.stop(node).await;
        cluster.reboot(node);
    }
}

#[tokio::test]
async fn a_restore_does_not_return_before_a_majority_has_loaded() {
    let cluster = Cluster::start(3, None).await;
    cluster.write(0, 5).await;
    let backup = cluster.log(0).backup().await.unwrap();
    for node in 0..3 {
        cluster.stop(node).await;
        fs::remove_dir_all(cluster.data(node)).unwrap();
    }
    cluster.boot(0);
    let paused = boot_paused(&cluster, 1..3);
    cluster.reaches(0..3, |phase| *phase == Phase::AwaitingInit).await;
    let seeds = cluster.seeds();
    let mut restoring = pin!(restore(&cluster.operator, &seeds, &backup));
    let led = async {
        cluster.reaches(1..3, is_loading).await;
        cluster.leader(0).await;
        sleep(SETTLING).await;
    };
    tokio::select! {
        outcome = &mut restoring => panic!("no write can be in force yet: {outcome:?}"),
        () = led => {}
    }
    paused.store(false, SeqCst);
    restoring.await.unwrap();
    cluster.agree(0..3).await;
}

/// Only the nodes that were stopped in the middle of their load still have those entries.
#[tokio::test]
async fn entries_that_loading_nodes_took_outlive_their_stop_and_the_leaders_disk() {
    let cluster = Cluster::start(3, None).await;
    stop_with_snapshots(&cluster).await;
    cluster.boot(0);
    let paused = boot_paused(&cluster, 1..3);
    cluster.leader(0).await;
    cluster.write(0, 5).await;
    for node in (0..3).rev() {
        cluster.stop(node).await;
        cluster.reboot(node);
    }
    paused.store(false, SeqCst);
    fs::remove_dir_all(cluster.data(0)).unwrap();
    (0..3).for_each(|node| cluster.boot(node));
    cluster.agree(0..3).await;
}

/// The leader's snapshot waits for the load, and no entry is purged before it is on the disk.
#[tokio::test]
async fn a_node_that_falls_behind_the_log_while_it_loads_takes_a_snapshot_afterwards() {
    let cluster = Cluster::start(3, Some(20)).await;
    cluster.log(2).backup().await.unwrap();
    cluster.stop(2).await;
    let paused = boot_paused(&cluster, 2..3);
    drop(cluster.stop_accepting(2).await);
    cluster.reaches([2], is_loading).await;
    let last = cluster.log(2).status().last;
    cluster.write(0, 100).await;
    for node in 0..2 {
        until("a shorter log", || cluster.log(node).status().compacted > last).await;
    }

    let count_files = || files(&cluster.data(2)).len();
    let before = count_files();
    cluster.accept_again(2);
    until("the snapshot is fetched", || count_files() > before).await;
    sleep(SETTLING).await;
    assert_eq!(cluster.log(2).status().last, last);
    paused.store(false, SeqCst);
    cluster.agree(0..3).await;
}

/// It would otherwise fetch one snapshot after another, for as long as the writing lasts.
#[tokio::test]
async fn the_leader_keeps_the_entries_after_a_snapshot_that_a_node_is_loading() {
    let cluster = Cluster::start(3, Some(20)).await;
    cluster.log(2).backup().await.unwrap();
    cluster.stop(2).await;
    let paused = boot_paused(&cluster, 2..3);
    drop(cluster.stop_accepting(2).await);
    cluster.reaches([2], is_loading).await;
    let last = cluster.log(2).status().last;
    cluster.write(0, 100).await;
    let leader = cluster.log(cluster.leader(0).await);
    until("a shorter log", || leader.status().compacted > last).await;
    let count_files = || files(&cluster.data(2)).len();
    let before = count_files();
    cluster.accept_again(2);
    until("the snapshot is fetched", || count_files() > before).await;

    let fetched = leader.backup().await.unwrap().position();
    cluster.write(0, 100).await;
    until("a later snapshot", || leader.status().snapshot.0 > fetched.0 + 50).await;
    sleep(3 * SETTLING).await;
    assert!(leader.status().compacted <= fetched);
    paused.store(false, SeqCst);
    cluster.agree(0..3).await;
    until("a shorter log again", || leader.status().compacted > fetched).await;
}
