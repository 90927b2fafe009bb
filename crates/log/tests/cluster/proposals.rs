//! Proposals through any node, in bulk, and across the loss of a leader.

use bytes::Bytes;
use inforce_log::{Log, ProposeError, Stopped, Submission};
use inforce_protocol::Position;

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
async fn a_submission_reaches_the_leaders_intake_from_any_node_and_only_the_leader_appends() {
    let cluster = Cluster::start(3, None).await;
    cluster.write(0, 1).await;
    for log in (0..3).map(|node| cluster.log(node)) {
        let mut intake = log.open_intake();
        tokio::spawn(async move {
            while let Some((Submission { note, commands }, answer)) = intake.recv().await {
                let outcomes = log.append_as_leader(commands).await.into_iter();
                let positions = outcomes.map(|it| it.ok().map(|(position, _)| position.0));
                let positions: Option<Vec<u64>> = positions.collect();
                let are_in_order = |it: &Vec<u64>| it.iter().copied().eq(it[0]..it[0] + 100);
                _ = answer.send(positions.filter(are_in_order).map(|_| note));
            }
        });
    }
    for node in 0..3 {
        let note = Bytes::from(vec![node as u8]);
        let commands = Vec::from_iter((0..100).map(|_| unique_command()));
        let submission = Submission { note: note.clone(), commands };
        let log = cluster.log(node);
        let mut route = log.route(0).await.unwrap();
        let answer = loop {
            route.await_leader().await.unwrap();
            if let Some(answer) = route.submit(submission.clone()).await.unwrap() {
                break answer;
            }
        };
        assert_eq!(answer, note);
    }
    let follower = cluster.log((cluster.leader(0).await + 1) % 3);
    let outcomes = follower.append_as_leader(vec![unique_command()]).await;
    assert_eq!(outcomes, [Err(ProposeError::NotApplied)]);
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
    for _ in 0..11 {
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
