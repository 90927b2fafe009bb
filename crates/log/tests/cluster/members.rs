//! Creating a cluster (D3), changing its members, and moving its leadership.

use std::collections::BTreeSet;
use std::time::Duration;

use inforce_link::{Dialer, NodeAddress};
use inforce_log::{Change, ChangeError, Log, OperateError, Phase, init};
use inforce_protocol::Position;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};

use crate::harness::{Cluster, name, until};

pub(crate) async fn change(log: &Log, change: Change) -> Result<Position, ChangeError> {
    let barrier = log.barrier().await?;
    until("the barrier", || log.status().applied >= barrier).await;
    log.change_members(change, log.status().members.since).await
}

#[tokio::test]
async fn only_init_creates_a_cluster_and_only_once() {
    let cluster = Cluster::prepare(3, None).await;
    let operator = &cluster.operator;
    let members = cluster.seeds();
    (0..2).for_each(|node| cluster.boot(node));
    cluster.reaches(0..2, |phase| *phase == Phase::AwaitingInit).await;
    let absent = init(operator, &members, None).await;
    assert!(matches!(absent, Err(OperateError::Unreachable { node, .. }) if node == name(2)));

    cluster.boot(2);
    cluster.reaches(0..3, |phase| *phase == Phase::AwaitingInit).await;
    let (first, second) =
        tokio::join!(init(operator, &members, None), init(operator, &members, None));
    assert!(first.is_ok() != second.is_ok(), "{first:?} and {second:?}");
    cluster.write(1, 10).await;

    // The founder's empty disk is no reason to found again, even while it cannot repair.
    cluster.stop(0).await;
    cluster.stop(2).await;
    std::fs::remove_dir_all(cluster.data(0)).unwrap();
    cluster.boot(0);
    cluster.reaches([0], |phase| matches!(phase, Phase::WaitingFor(_))).await;
    assert_eq!(init(operator, &members, None).await, Err(OperateError::NotEmpty(name(1))));
    cluster.boot(2);
    cluster.agree(0..3).await;
}

#[tokio::test]
async fn a_node_is_replaced_and_then_no_longer_waited_for() {
    let cluster = Cluster::start(3, Some(50)).await;
    cluster.write(0, 200).await;
    cluster.boot(3);
    cluster.runs([3]).await;
    // By now the log that the newcomer copied is compacted, so Raft must send it a snapshot.
    let copied = cluster.log(0).barrier().await.unwrap();
    cluster.write(0, 200).await;
    until("compaction", || (0..3).all(|node| cluster.log(node).status().compacted > copied)).await;

    let log = cluster.log(1);
    change(&log, Change::AddLearner(cluster.address(3))).await.unwrap();
    cluster.agree(0..4).await;
    log.hand_over_leadership(name(0)).await.unwrap();
    change(&log, Change::SetVoters([1, 2, 3].map(name).into())).await.unwrap();
    let a_voter = change(&log, Change::RemoveLearner(name(2))).await;
    assert!(matches!(a_voter, Err(ChangeError::Refused(_))));
    let outdated = log.change_members(Change::RemoveLearner(name(0)), Position(1)).await;
    assert_eq!(outdated, Err(ChangeError::Overtaken));
    change(&log, Change::RemoveLearner(name(0))).await.unwrap();
    cluster.agree(1..4).await;

    for node in 0..4 {
        cluster.stop(node).await;
    }
    (1..4).for_each(|node| cluster.boot(node));
    cluster.agree(1..4).await;
}

#[tokio::test]
async fn a_former_voter_is_waited_for_until_it_is_forgotten() {
    let cluster = Cluster::start(4, None).await;
    cluster.log(0).hand_over_leadership(name(3)).await.unwrap();
    change(&cluster.log(0), Change::SetVoters([0, 1, 2].map(name).into())).await.unwrap();
    cluster.agree(0..4).await;
    for node in 0..4 {
        cluster.stop(node).await;
        cluster.reboot(node);
    }
    // Or else each node would have a majority of sound others (D6).
    std::fs::remove_dir_all(cluster.data(2)).unwrap();
    (0..3).for_each(|node| cluster.boot(node));
    cluster.reaches(0..3, |phase| *phase == Phase::WaitingFor([name(3)].into())).await;
}

#[tokio::test]
async fn a_change_of_voters_that_its_leader_left_half_done_is_completed() {
    let cluster = Cluster::start(3, None).await;
    let leader = cluster.leader(0).await;
    let log = cluster.log(leader);
    for absent in [3, 4] {
        // Two empty disks would be a majority of the new voters, for which the repair waits (D4).
        cluster.boot(absent);
        cluster.runs([absent]).await;
        cluster.stop(absent).await;
        change(&log, Change::AddLearner(cluster.address(absent))).await.unwrap();
    }
    let goal = [0, 3, 4].map(name).into();
    let is_joint = || (0..3).all(|node| cluster.log(node).status().members.voters.is_none());
    tokio::select! {
        _ = change(&log, Change::SetVoters(BTreeSet::clone(&goal))) => panic!("it has no majority"),
        () = until("both sets of voters to count", is_joint) => cluster.stop(leader).await,
    }
    [leader, 3, 4].into_iter().for_each(|node| cluster.boot(node));
    until("the change", || cluster.log(3).status().members.voters.as_ref() == Some(&goal)).await;
    cluster.agree(0..5).await;
}

#[tokio::test]
async fn leadership_moves_on_request() {
    let cluster = Cluster::start(3, None).await;
    for _ in 0..4 {
        cluster.write(0, 10).await;
        let leader = cluster.leader(0).await;
        cluster.log(0).hand_over_leadership(name(leader)).await.unwrap();
        cluster.log(0).barrier().await.unwrap();
        assert_ne!(cluster.leader(0).await, leader);
    }
    cluster.agree(0..3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn init_forms_a_cluster_of_nodes_that_were_given_no_peers() {
    let cluster = Cluster::prepare(3, None).await;
    for node in 0..3 {
        cluster.boot_with(node, inforce_log::Config { seeds: Vec::new(), ..cluster.config(node) });
    }
    cluster.reaches(0..3, |phase| *phase == inforce_log::Phase::AwaitingInit).await;
    inforce_log::listen_for_caches(&cluster.operator, &cluster.seeds(), false).await.unwrap();
    inforce_log::init(&cluster.operator, &cluster.seeds(), None).await.unwrap();
    cluster.write(2, 1).await;
    cluster.agree(0..3).await;
}

#[tokio::test]
async fn init_fails_if_a_member_answers_but_cannot_reach_the_others() {
    let cluster = Cluster::prepare(3, None).await;
    let mut config = cluster.config(2);
    let nowhere = |node| NodeAddress { address: "127.0.0.1:1".into(), ..cluster.address(node) };
    config.dialer = Dialer::new(config.dialer.credentials().clone(), vec![nowhere(0), nowhere(1)]);
    (0..2).for_each(|node| cluster.boot(node));
    cluster.boot_with(2, config);
    cluster.reaches(0..3, |phase| *phase == inforce_log::Phase::AwaitingInit).await;
    let seeds = cluster.seeds();
    let (outcome, ()) = tokio::join!(inforce_log::init(&cluster.operator, &seeds, None), async {
        cluster.runs(0..2).await;
        tokio::time::pause();
        tokio::time::advance(Duration::from_secs(30)).await;
        tokio::time::resume();
    });
    assert!(matches!(outcome, Err(OperateError::NotFormed(_))), "{outcome:?}");
}

/// H1: the founder comes up just after it is first dialed, and has had no time to hear a server.
#[tokio::test]
async fn a_founder_that_missed_the_first_question_founds_nothing_unless_it_is_asked_again() {
    let cluster = Cluster::prepare(1, None).await;
    cluster.boot(0);
    cluster.reaches([0], |phase| *phase == Phase::AwaitingInit).await;
    let founder = cluster.address(0);
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let route = NodeAddress { address: proxy.local_addr().unwrap().to_string(), ..founder.clone() };
    tokio::spawn(async move {
        drop(proxy.accept().await);
        while let Ok((mut from, _)) = proxy.accept().await {
            let mut to = TcpStream::connect(&founder.address).await.unwrap();
            tokio::spawn(async move { copy_bidirectional(&mut from, &mut to).await });
        }
    });
    let operator = Dialer::new(cluster.operator.credentials().clone(), vec![route]);
    let early = init(&operator, &cluster.seeds(), None).await;
    assert!(matches!(early, Err(OperateError::Unreachable { .. })), "{early:?}");
    init(&operator, &cluster.seeds(), None).await.unwrap();
}
