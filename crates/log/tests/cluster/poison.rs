//! Entries that crash the machines, although they were acknowledged or used (S1).

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use inforce_log::{Change, OperateError, Phase, Skip, Skipped, Stopped};
use inforce_protocol::Position;
use tokio::time::{sleep, timeout};

use crate::foundings::restored_behind_its_servers;
use crate::harness::{Cluster, SLOW_POISON, copy_dir, name, unique_command, until};
use crate::members::change;

pub(crate) const POLL: Duration = Duration::from_millis(20);

/// Does `work` while each of `nodes` is started again whenever it stops.
pub(crate) async fn supervised<T>(
    cluster: &Cluster,
    nodes: &[usize],
    work: impl Future<Output = T>,
) -> T {
    let mut work = std::pin::pin!(timeout(Duration::from_secs(60), work));
    loop {
        if let Ok(outcome) = timeout(POLL, &mut work).await {
            return outcome.expect("the work ends");
        }
        for &node in nodes {
            if let Ok(why) = timeout(Duration::ZERO, cluster.log(node).stopped()).await {
                assert!(
                    matches!(why, Stopped::ForSkip | Stopped::ForExcuse)
                        || why.to_string().contains("inforce skip"),
                    "{why}"
                );
                cluster.stop(node).await;
                cluster.boot(node);
            }
        }
    }
}

async fn skip(cluster: &Cluster, skip: &Skip) -> Result<Vec<Skipped>, OperateError> {
    loop {
        match inforce_log::skip(&cluster.operator, &cluster.seeds(), skip).await {
            Err(OperateError::Unreachable { .. }) => sleep(POLL).await,
            outcome => return outcome,
        }
    }
}

/// Commits a command among others, which every machine fails on from its next start.
async fn poison(cluster: &Cluster) -> (Position, Bytes) {
    let command = unique_command();
    cluster.write(0, 5).await;
    let (position, _) = cluster.log(0).propose(command.clone()).await.unwrap();
    cluster.write(0, 5).await;
    cluster.agree(0..3).await;
    cluster.poison.lock().push(command.clone());
    (position, command)
}

fn is_parked(cluster: &Cluster, node: usize) -> bool {
    matches!(cluster.log(node).status().phase, Phase::Parked(_))
}

#[tokio::test(flavor = "multi_thread")]
async fn acknowledged_entries_are_skipped_only_knowingly_and_nothing_else_is_lost() {
    let cluster = Cluster::start(3, None).await;
    let (first, command) = poison(&cluster).await;
    let (second, _) = poison(&cluster).await;
    // Node 2 has applied both, and runs on.
    for node in 0..2 {
        cluster.stop(node).await;
    }
    (0..2).for_each(|node| cluster.boot(node));
    let skipped = supervised(&cluster, &[0, 1, 2], async {
        until("a parked node", || (0..2).all(|node| is_parked(&cluster, node))).await;
        let mut request = Skip { positions: [first.next()].into(), ..Skip::default() };
        assert_eq!(skip(&cluster, &request).await, Err(OperateError::NoCrash(first.next())));
        request.positions = [first].into();
        assert_eq!(skip(&cluster, &request).await, Err(OperateError::MaybeAcknowledged(first)));
        request.accept_loss = true;
        let outcome = skip(&cluster, &request).await;
        assert!(matches!(outcome, Err(OperateError::SkipInterrupted(_))), "{outcome:?}");
        request.positions.insert(second);
        skip(&cluster, &request).await.unwrap()
    });
    let skipped = skipped.await;
    assert!(skipped.len() == 2 && skipped.iter().all(|it| it.maybe_acknowledged));
    assert_eq!(std::fs::read(&skipped[0].file).unwrap(), command);
    cluster.agree(0..3).await;
    assert_eq!(cluster.list(2).len(), 20);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_missed_the_skip_gives_up_the_entry_that_its_snapshot_holds() {
    let cluster = Cluster::start(3, None).await;
    let (position, _) = poison(&cluster).await;
    cluster.log(2).backup().await.unwrap();
    for node in 0..3 {
        cluster.stop(node).await;
    }
    (0..3).for_each(|node| cluster.boot(node));
    supervised(&cluster, &[0, 1], until("a parked node", || is_parked(&cluster, 0))).await;
    cluster.stop(2).await;

    let request = Skip { positions: [position].into(), without: [].into(), accept_loss: true };
    let missed = inforce_log::skip(&cluster.operator, &cluster.seeds()[..2], &request).await;
    assert!(missed.is_err(), "a member that is not named stands in the way");
    let request = Skip { without: [name(2)].into(), ..request };
    supervised(&cluster, &[0, 1], skip(&cluster, &request)).await.unwrap();
    cluster.boot(2);
    cluster.agree(0..3).await;
    assert_eq!(cluster.list(2).len(), 10);
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_that_were_wiped_in_turn_do_not_call_an_entry_unacknowledged() {
    let cluster = Cluster::start(3, None).await;
    let (position, _) = poison(&cluster).await;
    for node in 0..3 {
        cluster.stop(node).await;
    }
    // All that outlives such wipes is the log, which each node copies from another.
    let log = cluster.data(0).join("log-1");
    let kept = cluster.data(0).with_extension("kept");
    std::fs::rename(&log, &kept).unwrap();
    for node in 0..3 {
        std::fs::remove_dir_all(cluster.data(node)).unwrap();
        cluster.reboot(node);
        cluster.boot(node);
    }
    cluster.reaches(0..3, |phase| *phase == Phase::AwaitingInit).await;
    for node in 0..2 {
        cluster.stop(node).await;
    }
    for node in 0..2 {
        std::fs::remove_dir_all(cluster.data(node).join("log-1")).unwrap();
        copy_dir(&kept, &cluster.data(node).join("log-1"));
        cluster.boot(node);
    }

    let request = Skip { positions: [position].into(), ..Skip::default() };
    let outcome = supervised(&cluster, &[0, 1, 2], async {
        until("a parked node", || (0..3).any(|node| is_parked(&cluster, node))).await;
        skip(&cluster, &request).await
    });
    assert_eq!(outcome.await, Err(OperateError::MaybeAcknowledged(position)));
}

/// Commits `command` while only `user` applies it. Each other voter then meets it for the first time,
/// and so does every later run. With `is_poison`, they fail on it.
async fn used_by_one(cluster: &Cluster, user: usize, command: Bytes, is_poison: bool) -> Position {
    let paused = Arc::new(AtomicBool::new(false));
    for node in (0..3).filter(|node| *node != user) {
        cluster.stop(node).await;
        cluster.boot_pausable(node, cluster.config(node), paused.clone());
        cluster.agree([node]).await;
    }
    cluster.agree([0, 1, 2, user]).await;
    paused.store(true, SeqCst);
    let log = cluster.log(user);
    let proposal = command.clone();
    let proposing = tokio::spawn(async move { log.propose(proposal).await });
    let applied = || cluster.list(user).into_iter().find(|(_, it)| *it == command);
    until("the entry", || applied().is_some()).await;
    proposing.abort();
    let (position, _) = applied().unwrap();
    cluster.poison.lock().extend(is_poison.then_some(command));
    paused.store(false, SeqCst);
    position
}

async fn assert_skipped_only_knowingly(cluster: &Cluster, position: Position) {
    let mut request = Skip { positions: [position].into(), ..Skip::default() };
    let skipped = supervised(cluster, &[0, 1, 2], async {
        until("a parked node", || (0..3).any(|node| is_parked(cluster, node))).await;
        assert_eq!(skip(cluster, &request).await, Err(OperateError::MaybeAcknowledged(position)));
        request.accept_loss = true;
        skip(cluster, &request).await.unwrap()
    });
    assert!(skipped.await[0].maybe_acknowledged);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_entry_that_was_used_though_no_node_finished_it_is_skipped_only_knowingly() {
    let cluster = Cluster::start(3, None).await;
    let position = used_by_one(&cluster, 2, SLOW_POISON.into(), false).await;
    assert_skipped_only_knowingly(&cluster, position).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_entry_that_only_a_learner_has_used_is_skipped_only_knowingly() {
    let cluster = Cluster::start(3, None).await;
    cluster.boot(3);
    change(&cluster.log(0), Change::AddLearner(cluster.address(3))).await.unwrap();
    let position = used_by_one(&cluster, 3, unique_command(), true).await;
    assert_skipped_only_knowingly(&cluster, position).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rollback_hides_no_use_of_an_entry() {
    let cluster = Cluster::start(3, None).await;
    cluster.agree(0..3).await;
    cluster.stop(2).await;
    let old = cluster.data(2).with_extension("old");
    copy_dir(&cluster.data(2), &old);
    cluster.boot(2);
    cluster.agree(0..3).await;
    let position = used_by_one(&cluster, 2, unique_command(), true).await;
    // The others may not yet have heard that the entry is committed.
    let has_met_it = until("a parked node", || (0..2).any(|node| is_parked(&cluster, node)));
    supervised(&cluster, &[0, 1], has_met_it).await;

    cluster.stop(2).await;
    std::fs::remove_dir_all(cluster.data(2)).unwrap();
    std::fs::rename(old, cluster.data(2)).unwrap();
    cluster.boot(2);
    assert_skipped_only_knowingly(&cluster, position).await;
}

/// The clock alone would date the new history in a term in which the voters have voted already.
#[tokio::test(flavor = "multi_thread")]
async fn a_skip_founds_a_history_though_the_terms_are_ahead_of_the_clock() {
    let (cluster, _) = restored_behind_its_servers().await;
    let (position, _) = poison(&cluster).await;
    for node in 0..3 {
        cluster.stop(node).await;
    }
    (0..3).for_each(|node| cluster.boot(node));
    let request = Skip { positions: [position].into(), without: [].into(), accept_loss: true };
    let skipped = supervised(&cluster, &[0, 1, 2], async {
        until("a parked node", || (0..3).any(|node| is_parked(&cluster, node))).await;
        skip(&cluster, &request).await.unwrap()
    });
    assert_eq!(skipped.await.len(), 1);
    cluster.agree(0..3).await;
    assert_eq!(cluster.list(0).len(), 10);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_entry_that_only_a_lost_disk_knew_to_be_used_is_skipped_only_knowingly() {
    let cluster = Cluster::start(3, None).await;
    let position = used_by_one(&cluster, 2, unique_command(), true).await;
    // The others may not yet have heard that the entry is committed.
    let has_met_it = until("a parked node", || (0..2).any(|node| is_parked(&cluster, node)));
    supervised(&cluster, &[0, 1], has_met_it).await;
    cluster.stop(2).await;
    std::fs::remove_dir_all(cluster.data(2)).unwrap();
    std::fs::create_dir(cluster.data(2)).unwrap();
    cluster.boot(2);
    assert_skipped_only_knowingly(&cluster, position).await;
}
