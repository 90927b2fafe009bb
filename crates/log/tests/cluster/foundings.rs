//! What orders the logs when a clock is wrong, or a node restarts during a founding (D4, D10, H1).

use std::fs;
use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;

use inforce_log::{CachesSeen, OperateError, Phase, WallClock, excuse, init};

use crate::harness::{Cluster, copy_dir, name, restore};

fn awaits_the_third(phase: &Phase) -> bool {
    *phase == Phase::WaitingFor([name(2)].into())
}

/// Restores a cluster whose servers have seen a term a day ahead of the clock, and returns that.
pub(crate) async fn restored_behind_its_servers() -> (Cluster, u64) {
    let cluster = Cluster::start(3, None).await;
    let backup = cluster.log(0).backup().await.unwrap();
    for node in 0..3 {
        cluster.stop(node).await;
        fs::remove_dir_all(cluster.data(node)).unwrap();
    }
    (0..3).for_each(|node| cluster.boot(node));
    cluster.reaches(0..3, |phase| *phase == Phase::AwaitingInit).await;
    let term = WallClock::local_ms() + 86_400_000;
    cluster.log(2).note_caches(CachesSeen { term, ..CachesSeen::default() });
    restore(&cluster.operator, &cluster.seeds(), &backup).await.unwrap();
    cluster.agree(0..3).await;
    (cluster, term)
}

#[tokio::test]
async fn a_restore_on_a_clock_that_is_behind_is_later_than_what_the_servers_follow() {
    let (cluster, term) = restored_behind_its_servers().await;
    assert!(cluster.log(0).status().term > term);
}

#[tokio::test]
async fn an_init_on_a_clock_that_is_behind_is_later_than_what_the_servers_follow() {
    let cluster = Cluster::start(3, None).await;
    for node in 0..3 {
        cluster.stop(node).await;
        fs::remove_dir_all(cluster.data(node)).unwrap();
    }
    (0..3).for_each(|node| cluster.boot(node));
    cluster.reaches(0..3, |phase| *phase == Phase::AwaitingInit).await;
    let generation = WallClock::local_ms() + 86_400_000;
    cluster.log(2).note_caches(CachesSeen { generation, term: 1, ..CachesSeen::default() });
    init(&cluster.operator, &cluster.seeds(), None).await.unwrap();
    cluster.log(0).barrier().await.unwrap();
    assert!(cluster.log(0).status().term > generation);
}

/// Node 2 has held elections that node 0 missed, and that node 1's disk has forgotten.
#[tokio::test]
async fn an_excused_member_undoes_nothing_though_the_terms_are_ahead_of_the_clock() {
    let (cluster, _) = restored_behind_its_servers().await;
    cluster.stop(0).await;
    for _ in 0..5 {
        cluster.log(1).barrier().await.unwrap();
        let leader = cluster.leader(1).await;
        cluster.log(1).hand_over_leadership(name(leader)).await.unwrap();
    }
    cluster.log(1).barrier().await.unwrap();
    for node in 1..3 {
        cluster.stop(node).await;
    }
    fs::remove_dir_all(cluster.data(1)).unwrap();
    copy_dir(&cluster.data(0), &cluster.data(1));
    (0..3).for_each(|node| cluster.reboot(node));
    (0..2).for_each(|node| cluster.boot(node));
    cluster.reaches(0..2, awaits_the_third).await;
    excuse(&cluster.operator, &cluster.seeds(), name(2), false).await.unwrap();
    cluster.write(0, 5).await;
    for node in 0..2 {
        cluster.stop(node).await;
        cluster.reboot(node);
    }
    (0..3).for_each(|node| cluster.boot(node));
    cluster.agree(0..3).await;
}

/// The clock alone would date the new history in a term in which the voters have voted already.
#[tokio::test]
async fn a_forced_excuse_founds_a_history_though_the_terms_are_ahead_of_the_clock() {
    let (cluster, _) = restored_behind_its_servers().await;
    cluster.write(0, 5).await;
    cluster.agree(0..3).await;
    for node in 0..3 {
        cluster.stop(node).await;
        cluster.reboot(node);
    }
    (0..2).for_each(|node| cluster.boot(node));
    cluster.reaches(0..2, awaits_the_third).await;
    let excused = excuse(&cluster.operator, &cluster.seeds(), name(2), true).await.unwrap();
    assert!(excused.founder.is_some());
    cluster.write(0, 5).await;
    cluster.boot(2);
    cluster.agree(0..3).await;
}

/// A founding takes as long as a start, and meanwhile the old history may have taken changes.
#[tokio::test]
async fn a_node_that_has_restarted_since_its_vote_is_not_made_to_join() {
    let cluster = Cluster::start(3, None).await;
    cluster.write(0, 5).await;
    cluster.agree(0..3).await;
    for node in 0..3 {
        cluster.stop(node).await;
        cluster.reboot(node);
    }
    (0..2).for_each(|node| cluster.boot(node));
    cluster.reaches(0..2, awaits_the_third).await;
    let nodes = cluster.seeds();
    let mut command = pin!(excuse(&cluster.operator, &nodes, name(2), true));
    // A founder first applies its log, and that is looked for before each step of the command.
    let applying = || (0..2).find(|node| !cluster.list(*node).is_empty());
    let founder = tokio::select! {
        biased;
        founder = poll_fn(|_| applying().map_or(Poll::Pending, Poll::Ready)) => founder,
        ended = &mut command => panic!("{ended:?}"),
    };
    let other = 1 - founder;
    cluster.stop(other).await;
    cluster.boot(other);
    cluster.reaches([other], awaits_the_third).await;
    let ended = command.await;
    assert!(matches!(ended, Err(OperateError::Unreachable { node, .. }) if node == name(other)));
}
