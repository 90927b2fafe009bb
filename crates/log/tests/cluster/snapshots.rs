//! Snapshot files that go bad under a node that is running.

use std::fs;
use std::future::poll_fn;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use inforce_log::{Backup, ProposeError};
use tokio::time::timeout;

use crate::harness::{Cluster, files, unique_command, until};

/// So rarely that the repair's own barriers do not bring the next snapshot about.
const SNAPSHOT_EVERY: usize = 2_000;

fn snapshot_file(cluster: &Cluster, node: usize) -> PathBuf {
    files(&cluster.data(node)).into_iter().find(|file| file.ends_with("snapshot")).unwrap()
}

/// Afterwards, `node` can serve a node that is `SNAPSHOT_EVERY` entries behind only by a snapshot.
async fn write_until_compacted(cluster: &Cluster, node: usize) {
    let log = cluster.log(node);
    let before = log.barrier().await.unwrap();
    for _ in 0..SNAPSHOT_EVERY / 500 {
        cluster.write(node, 500).await;
    }
    until("a shorter log", || log.status().compacted > before).await;
}

/// Raft asks for the snapshot for as long as a follower is away, and the follower when it returns.
async fn the_others_outlive(spoil: fn(&Path, &[u8])) {
    let cluster = Cluster::start(3, Some(SNAPSHOT_EVERY as u64)).await;
    let leader = cluster.leader(0).await;
    let away = (leader + 1) % 3;
    let others = [leader, (leader + 2) % 3];
    cluster.log(leader).backup().await.unwrap();
    let older = fs::read(snapshot_file(&cluster, leader)).unwrap();
    cluster.stop(away).await;
    write_until_compacted(&cluster, leader).await;
    until("a snapshot", || cluster.log(others[1]).status().snapshot.0 > 0).await;
    others.iter().for_each(|&node| spoil(&snapshot_file(&cluster, node), &older));

    fs::remove_dir_all(cluster.data(away)).unwrap();
    cluster.boot(away);
    let logs = others.map(|node| cluster.log(node));
    let caught_up = async {
        cluster.runs([away]).await;
        cluster.agree(0..3).await;
    };
    tokio::select! {
        why = logs[0].stopped() => panic!("{why}"),
        why = logs[1].stopped() => panic!("{why}"),
        () = caught_up => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_that_is_emptied_is_taken_anew() {
    the_others_outlive(|file, _| fs::write(file, []).unwrap()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_that_is_deleted_is_taken_anew() {
    the_others_outlive(|file, _| fs::remove_file(file).unwrap()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_that_is_replaced_by_an_older_one_is_taken_anew() {
    the_others_outlive(|file, older| inforce_files::write(file, older).unwrap()).await;
}

/// No entry can commit before the other node has the snapshot, so the new one stands where the old
/// one stood.
#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_is_taken_anew_without_a_majority() {
    let cluster = Cluster::start(2, Some(SNAPSHOT_EVERY as u64)).await;
    write_until_compacted(&cluster, 0).await;
    let position = cluster.log(0).backup().await.unwrap().position();
    cluster.stop(1).await;
    let file = snapshot_file(&cluster, 0);
    fs::write(&file, []).unwrap();
    fs::remove_dir_all(cluster.data(1)).unwrap();
    cluster.boot(1);
    cluster.runs([1]).await;
    assert_eq!(cluster.log(1).status().snapshot, position);
    cluster.agree(0..2).await;
}

/// The node would otherwise sign the damage, which nobody would see before the restore.
#[tokio::test]
async fn no_backup_is_made_of_a_snapshot_that_has_gone_bad_since_it_was_written() {
    const CHECKSUM_BYTES: usize = 16;
    let cluster = Cluster::start(1, None).await;
    cluster.write(0, 5).await;
    let log = cluster.log(0);
    let mut backup = pin!(log.backup());
    // The file is looked for before each step of the backup.
    let is_written = || files(&cluster.data(0)).iter().any(|file| file.ends_with("snapshot"));
    tokio::select! {
        biased;
        () = poll_fn(|_| if is_written() { Poll::Ready(()) } else { Poll::Pending }) => {}
        ended = &mut backup => panic!("{ended:?}"),
    }
    let file = snapshot_file(&cluster, 0);
    let mut bytes = fs::read(&file).unwrap();
    *bytes.iter_mut().nth_back(CHECKSUM_BYTES).unwrap() ^= 1;
    // By a rename, so that a backup which has opened the file already is sound.
    inforce_files::write(&file, bytes).unwrap();

    let is_sound = |backup: Backup| {
        let mut state = Vec::new();
        backup.state().0.read_to_end(&mut state).unwrap();
        state == postcard::to_stdvec(&cluster.list(0)).unwrap()
    };
    assert_ne!(backup.await.ok().map(is_sound), Some(false), "the backup is damaged");
    assert!(is_sound(log.backup().await.unwrap()));
}

/// A caller would otherwise wait for a leader, or for a snapshot, that can no longer come.
#[tokio::test]
async fn a_log_whose_raft_has_failed_stops_and_keeps_no_caller_waiting() {
    let cluster = Cluster::start(1, None).await;
    let log = cluster.log(0);
    let command = unique_command();
    cluster.poison.lock().push(command.clone());
    assert_eq!(log.propose(command).await, Err(ProposeError::Unknown));
    log.stopped().await;
    let at_once = timeout(Duration::ZERO, log.barrier()).await;
    assert_eq!(at_once, Ok(Err(ProposeError::NotApplied)));
}
