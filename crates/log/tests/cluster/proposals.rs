//! Proposals through any node, in bulk, and across the loss of a leader.

use bytes::Bytes;
use inforce_log::{Claim, Config, Cost, Log, ProposeError, Stopped};
use inforce_protocol::{MAX_LEASE, Position};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::harness::{Cluster, HEAVY, List, unique_command, until};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn twenty_thousand_at_once_commit_through_each_node_without_an_election() {
    let cluster = Cluster::start(3, None).await;
    cluster.write(0, 1).await;
    let term = cluster.log(0).status().term;
    for node in 0..3 {
        cluster.write(node, 20_000).await;
    }
    cluster.agree(0..3).await;
    assert_eq!(cluster.log(0).status().term, term);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_largest_request_causes_no_election() {
    let cluster = Cluster::start(3, None).await;
    cluster.write(0, 1).await;
    let term = cluster.log(0).status().term;
    let follower = (cluster.leader(0).await + 1) % 3;
    cluster.propose(follower, Bytes::from(vec![7; 64 << 20])).await.unwrap();
    cluster.agree(0..3).await;
    assert_eq!(cluster.log(0).status().term, term);

    let too_long = Bytes::from(vec![0; inforce_log::MAX_COMMAND_BYTES + 1]);
    assert_eq!(cluster.propose(follower, too_long).await, Err(ProposeError::NotApplied));
}

#[tokio::test]
async fn a_proposal_waits_out_an_election() {
    let cluster = Cluster::start(3, None).await;
    cluster.write(0, 10).await;
    let leader = cluster.leader(0).await;
    cluster.stop(leader).await;
    let survivors = [(leader + 1) % 3, (leader + 2) % 3];
    for node in survivors {
        let outcome = cluster.propose(node, unique_command()).await;
        assert_ne!(outcome, Err(ProposeError::NotApplied));
    }
    cluster.write(survivors[0], 10).await;
    cluster.agree(survivors).await;
}

#[tokio::test]
async fn without_a_majority_nothing_is_acknowledged_and_not_applied_is_true() {
    let cluster = Cluster::start(3, None).await;
    cluster.write(0, 1).await;
    let leader = cluster.leader(0).await;
    let others = [(leader + 1) % 3, (leader + 2) % 3];
    for node in others {
        cluster.stop(node).await;
    }
    until("the leader to doubt itself", || cluster.log(leader).status().leader.is_none()).await;
    let refused = unique_command();
    assert_eq!(cluster.propose(leader, refused.clone()).await, Err(ProposeError::NotApplied));

    others.into_iter().for_each(|node| cluster.boot(node));
    cluster.runs(others).await;
    // Had the refused command been appended, this would be its second time.
    cluster.log(leader).barrier().await.unwrap();
    cluster.propose(leader, refused).await.unwrap();
    cluster.agree(0..3).await;
}

#[tokio::test]
async fn the_log_is_compacted_and_a_restart_reads_the_snapshot() {
    let cluster = Cluster::start(1, Some(100)).await;
    cluster.write(0, 500).await;
    until("compaction", || cluster.log(0).status().compacted.0 > 300).await;
    cluster.stop(0).await;
    cluster.boot(0);
    cluster.agree([0]).await;
}

#[tokio::test]
async fn an_idle_leader_is_not_taken_for_an_isolated_one() {
    for size in [1, 3] {
        let cluster = Cluster::start(size, None).await;
        cluster.write(0, 1).await;
        tokio::time::sleep(std::time::Duration::from_millis(1500)).await;
        cluster.write(cluster.leader(0).await, 1).await;
    }
}

#[tokio::test]
async fn a_directory_serves_one_node_at_a_time() {
    let cluster = Cluster::start(1, None).await;
    let second = Log::start(cluster.config(0), List::default()).unwrap();
    assert!(matches!(second.stopped().await, Stopped::Unusable { .. }));
    cluster.write(0, 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_long_command_waits_for_the_last_to_be_in_force_and_a_short_one_passes_it() {
    let cluster = Cluster::start(1, None).await;
    let (_never_in_force, in_force) = watch::channel(Position::ZERO);
    cluster.stop(0).await;
    cluster.boot_with(0, Config { in_force, ..cluster.config(0) });
    cluster.write(0, 1).await;
    let log = cluster.log(0);
    let propose = async |bytes| log.propose(vec![0; bytes].into()).await.unwrap().0;
    let began = Instant::now();
    propose(5 << 20).await;
    let (long, short) = tokio::join!(biased; propose(5 << 20), propose(10));
    assert!(short < long && began.elapsed() >= MAX_LEASE);
}

/// Followers with fewer cores than the leader may take seconds longer than it to apply a command.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_burst_waits_for_the_last_until_that_is_in_force_even_if_it_takes_over_a_lease() {
    let cluster = Cluster::start(1, None).await;
    let (vouch, in_force) = watch::channel(Position::ZERO);
    cluster.stop(0).await;
    cluster.boot_with(0, Config { in_force, ..cluster.config(0) });
    cluster.write(0, 1).await;
    let log = cluster.log(0);
    let burst = async || log.propose(vec![0; 600 << 10].into()).await.unwrap().0;
    let first = burst().await;
    let mut second = std::pin::pin!(burst());
    let early = tokio::time::timeout(MAX_LEASE * 5 / 4, &mut second).await;
    assert!(early.is_err(), "it was appended before the first was in force");
    vouch.send_replace(first);
    assert!(second.await > first);
}

/// A slow cache keeps each entry out of force for two thirds of what promise 5 allows it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "a small write waited for the slow cache twice")]
async fn known_issue_a_paced_write_waits_for_the_caches_twice() {
    let cluster = Cluster::start(1, None).await;
    let (vouch, in_force) = watch::channel(Position::ZERO);
    cluster.stop(0).await;
    cluster.boot_with(0, Config { in_force, ..cluster.config(0) });
    cluster.write(0, 1).await;
    let log = cluster.log(0);
    let reach_the_cache = async |position: Position| {
        tokio::time::sleep(MAX_LEASE * 2 / 3).await;
        vouch.send_modify(|upto| *upto = position.max(*upto));
    };
    let burst = log.propose(vec![0; 600 << 10].into()).await.unwrap().0;
    let began = Instant::now();
    let small_write = async {
        let claim = Claim { cost: Cost::OpenEnded, sender: "ana".into(), is_lock_out: false };
        reach_the_cache(log.propose_costly("quick".into(), claim).await.unwrap().0).await;
    };
    tokio::join!(reach_the_cache(burst), small_write);
    assert!(began.elapsed() <= MAX_LEASE, "a small write waited for the slow cache twice");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_costly_command_waits_for_the_last_to_be_in_force_only_if_that_was_slow_to_apply() {
    let cluster = Cluster::start(1, None).await;
    let (vouch, in_force) = watch::channel(Position::ZERO);
    cluster.stop(0).await;
    cluster.boot_with(0, Config { in_force, ..cluster.config(0) });
    cluster.write(0, 1).await;
    let log = cluster.log(0);
    let costly = async |sender: &str, command: &'static str| {
        let claim = Claim { cost: Cost::OpenEnded, sender: sender.into(), is_lock_out: false };
        log.propose_costly(command.into(), claim).await.unwrap().0
    };
    costly("ana", "quick").await;
    let slow = tokio::time::timeout(MAX_LEASE * 3, costly("bo", HEAVY)).await;
    let slow = slow.expect("it waited for a quick one to be in force");

    let mut next = std::pin::pin!(costly("cy", "quick"));
    let mut long = std::pin::pin!(log.propose(vec![0; 40 << 10].into()));
    tokio::select! {
        biased;
        _ = &mut next => panic!("a costly command was appended before the last was in force"),
        _ = &mut long => panic!("a long command was appended before the last was in force"),
        () = cluster.write(0, 10) => {}
    }
    vouch.send_replace(slow);
    assert!(next.await > Position(slow.0 + 10));
    long.await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_search_follows_a_slow_one_until_that_is_in_force() {
    let cluster = Cluster::start(1, None).await;
    let (vouch, in_force) = watch::channel(Position::ZERO);
    cluster.stop(0).await;
    cluster.boot_with(0, Config { in_force, ..cluster.config(0) });
    cluster.write(0, 1).await;
    let log = cluster.log(0);
    let search = async |command: &'static str| {
        let claim = Claim { cost: Cost::Search, sender: "ana".into(), is_lock_out: false };
        log.propose_costly(command.into(), claim).await.unwrap().0
    };
    let slow = search(HEAVY).await;
    let (next, ()) = tokio::join!(biased; search("quick"), async {
        cluster.write(0, 10).await;
        vouch.send_replace(slow);
    });
    assert!(next > Position(slow.0 + 10));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_very_long_command_is_followed_by_a_rest_as_long_as_it_took() {
    let cluster = Cluster::start(1, None).await;
    let (vouch, in_force) = watch::channel(Position::ZERO);
    cluster.stop(0).await;
    cluster.boot_with(0, Config { in_force, ..cluster.config(0) });
    cluster.write(0, 1).await;
    let log = cluster.log(0);
    let propose = async |bytes| log.propose(vec![0; bytes].into()).await.unwrap();
    propose(600 << 10).await;
    let held_up = MAX_LEASE / 2;
    let release = async {
        tokio::time::sleep(held_up).await;
        vouch.send_replace(Position(u64::MAX));
    };
    let began = Instant::now();
    tokio::join!(biased; propose(2 << 20), release);
    propose(2 << 20).await;
    assert!(began.elapsed() >= held_up * 3 / 2, "there was no rest: {:?}", began.elapsed());
}

/// The two queue behind the heavy one, and the machine panics if it is given them together.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_short_command_is_not_applied_in_one_batch_with_a_later_long_one() {
    let cluster = Cluster::start(1, None).await;
    cluster.write(0, 1).await;
    let log = cluster.log(0);
    let commands = [HEAVY.into(), vec![0; 10].into(), vec![0; 1 << 20].into()];
    let outcomes = futures_util::future::join_all(commands.map(|it| log.propose(it))).await;
    assert!(outcomes.iter().all(Result::is_ok), "{outcomes:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_few_short_commands_that_are_slow_to_apply_cause_one_snapshot() {
    let cluster = Cluster::start(1, None).await;
    let log = cluster.log(0);
    for _ in 0..4 {
        log.propose(HEAVY.into()).await.unwrap();
    }
    until("a snapshot", || log.status().snapshot > Position::ZERO).await;
    let snapshot = log.status().snapshot;
    cluster.write(0, 100).await;
    tokio::time::sleep(std::time::Duration::from_millis(300)).await;
    assert_eq!(log.status().snapshot, snapshot);
}

/// Over a congested link, heartbeats get through and handshakes do not. Waiting 1 s for each of the
/// followers in turn would take 4 s.
#[tokio::test]
async fn a_leader_that_reaches_no_successor_soon_resigns_although_every_follower_answers() {
    let cluster = Cluster::start(5, None).await;
    cluster.write(0, 1).await;
    cluster.agree(0..5).await;
    let log = cluster.log(cluster.leader(0).await);
    let term = log.status().term;
    let backlogs = (0..5).map(|node| cluster.stop_accepting(node));
    let backlogs = futures_util::future::join_all(backlogs).await;
    let outcome = tokio::time::timeout(std::time::Duration::from_secs(3), log.step_down()).await;
    outcome.expect("it gives up on a hand-over").unwrap_err();
    until("the end of the term", || log.status().term > term).await;
    drop(backlogs);
    (0..5).for_each(|node| cluster.accept_again(node));
    cluster.leader(0).await;
    cluster.agree(0..5).await;
}
