//! Disks and nodes of another history (D8), and the excuses that found one (D4).

use std::fs;
use std::future::poll_fn;
use std::task::Poll;
use std::time::{Duration, UNIX_EPOCH};

use inforce_log::{Change, ChangeError, OperateError, Phase, Skip, Stopped, excuse, init};

use crate::harness::{Cluster, copy_dir, name, restore, until};
use crate::poison::supervised;

fn empty(cluster: &Cluster, node: usize) {
    fs::remove_dir_all(cluster.data(node)).unwrap();
}

fn lacks_witnesses(phase: &Phase) -> bool {
    matches!(phase, Phase::TooFewWitnesses(_))
}

/// Node 0 misses some changes and elections. All 3 nodes are then stopped.
async fn with_a_stale_first_node() -> Cluster {
    let cluster = Cluster::start(3, None).await;
    cluster.write(0, 5).await;
    cluster.agree(0..3).await;
    cluster.stop(0).await;
    let kept = cluster.acknowledged.lock().clone();
    for _ in 0..3 {
        cluster.write(1, 5).await;
        let leader = cluster.leader(1).await;
        cluster.log(1).hand_over_leadership(name(leader)).await.unwrap();
    }
    cluster.stop(1).await;
    cluster.stop(2).await;
    *cluster.acknowledged.lock() = kept;
    cluster
}

/// Stops the first 2 nodes, and starts all 3 as after a power cut, so that each asks both others.
async fn restart_with_the_third(cluster: &Cluster) {
    cluster.stop(0).await;
    cluster.stop(1).await;
    (0..3).for_each(|node| cluster.reboot(node));
    (0..3).for_each(|node| cluster.boot(node));
}

#[tokio::test]
async fn two_emptied_disks_wait_for_a_forced_excuse() {
    let cluster = with_a_stale_first_node().await;
    (1..3).for_each(|node| empty(&cluster, node));
    (0..3).for_each(|node| cluster.boot(node));
    let lacking = [name(1), name(2)].into();
    cluster.reaches(0..3, lacks_witnesses).await;
    let advice = cluster.log(0).status().phase.advice().unwrap();
    assert!(advice.contains(&format!("`inforce excuse {} --force`", name(1))), "{advice}");
    let nodes = cluster.seeds();
    let refused = excuse(&cluster.operator, &nodes, name(1), false).await;
    assert_eq!(refused, Err(OperateError::MayLose(lacking)));
    let excused = excuse(&cluster.operator, &nodes, name(1), true).await.unwrap();
    assert_eq!(excused.founder, Some(name(0)));
    cluster.agree(0..3).await;
}

#[tokio::test]
async fn a_lone_node_with_an_old_disk_waits_for_a_forced_excuse() {
    let cluster = Cluster::start(1, None).await;
    cluster.write(0, 5).await;
    cluster.stop(0).await;
    copy_dir(&cluster.data(0), &cluster.data(1));
    cluster.boot(0);
    cluster.log(0).barrier().await.unwrap();
    cluster.stop(0).await;
    empty(&cluster, 0);
    copy_dir(&cluster.data(1), &cluster.data(0));
    cluster.boot(0);
    cluster.reaches([0], lacks_witnesses).await;
    excuse(&cluster.operator, &cluster.seeds(), name(0), true).await.unwrap();
    cluster.agree([0]).await;
}

#[tokio::test]
async fn a_member_that_was_excused_by_force_undoes_nothing_when_it_returns() {
    let cluster = with_a_stale_first_node().await;
    empty(&cluster, 1);
    (0..2).for_each(|node| cluster.boot(node));
    cluster.reaches(0..2, |phase| *phase == Phase::WaitingFor([name(2)].into())).await;
    let nodes = cluster.seeds();
    let refused = excuse(&cluster.operator, &nodes, name(2), false).await;
    assert_eq!(refused, Err(OperateError::MayLose([name(1), name(2)].into())));
    excuse(&cluster.operator, &nodes, name(2), true).await.unwrap();
    cluster.write(0, 5).await;
    restart_with_the_third(&cluster).await;
    cluster.agree(0..3).await;
}

/// D4. The founding alone takes the term only as far as the time.
#[tokio::test]
async fn an_excuse_leaves_room_for_the_elections_that_the_member_may_have_held() {
    let cluster = with_a_stale_first_node().await;
    empty(&cluster, 1);
    (0..2).for_each(|node| cluster.boot(node));
    cluster.reaches(0..2, |phase| *phase == Phase::WaitingFor([name(2)].into())).await;
    let unix_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    excuse(&cluster.operator, &cluster.seeds(), name(2), true).await.unwrap();
    cluster.write(0, 1).await;
    let term = cluster.log(0).status().term;
    assert!(term >= unix_ms + 65_536, "{term} at {unix_ms}");
}

/// Nodes 1 and 2 are a majority of the old history, and nothing shows that node 1 has left it.
#[tokio::test]
async fn nor_does_it_beside_a_disk_that_has_gone_back_to_before_the_excuse() {
    let cluster = Cluster::start(3, None).await;
    cluster.write(0, 5).await;
    cluster.agree(0..3).await;
    for node in 0..3 {
        cluster.stop(node).await;
        cluster.reboot(node);
    }
    copy_dir(&cluster.data(1), &cluster.data(3));
    (0..2).for_each(|node| cluster.boot(node));
    cluster.reaches(0..2, |phase| *phase == Phase::WaitingFor([name(2)].into())).await;
    excuse(&cluster.operator, &cluster.seeds(), name(2), true).await.unwrap();
    cluster.write(0, 5).await;
    cluster.agree(0..2).await;
    for node in 0..2 {
        cluster.stop(node).await;
        cluster.reboot(node);
    }
    empty(&cluster, 1);
    copy_dir(&cluster.data(3), &cluster.data(1));
    (0..3).for_each(|node| cluster.boot(node));
    let rival = Phase::OtherHistory(name(0));
    cluster.reaches(1..3, |phase| [&rival, &Phase::Running].contains(&phase)).await;
    assert!((1..3).all(|node| cluster.log(node).status().phase == rival), "the old history runs");
    cluster.reaches([0], lacks_witnesses).await;
    let excused = excuse(&cluster.operator, &cluster.seeds(), name(1), true).await.unwrap();
    assert_eq!(excused.founder, Some(name(0)));
    cluster.agree(0..3).await;
}

/// Gives up a forced excuse of node 2 once a node has founded the new history, and before the other
/// has been asked to join it. Returns those two, with all 3 nodes stopped.
async fn interrupt_a_forced_excuse(cluster: &Cluster) -> (usize, usize) {
    cluster.write(0, 5).await;
    cluster.agree(0..3).await;
    for node in 0..3 {
        cluster.stop(node).await;
        cluster.reboot(node);
    }
    (0..2).for_each(|node| cluster.boot(node));
    cluster.reaches(0..2, |phase| *phase == Phase::WaitingFor([name(2)].into())).await;
    // A founder first applies its log, and that is looked for before each step of the command.
    let applying = || (0..2).find(|node| !cluster.list(*node).is_empty());
    let nodes = cluster.seeds();
    let founder = tokio::select! {
        biased;
        founder = poll_fn(|_| applying().map_or(Poll::Pending, Poll::Ready)) => founder,
        ended = excuse(&cluster.operator, &nodes, name(2), true) => panic!("{ended:?}"),
    };
    let other = 1 - founder;
    cluster.stop(other).await;
    // It misses the other only once the founding has ended.
    let both = Phase::WaitingFor([other, 2].map(name).into());
    cluster.reaches([founder], |phase| *phase == both).await;
    cluster.stop(founder).await;
    (founder, other)
}

/// The old history takes changes that the founder lacks, since watermarks vouch for its disks (D5).
async fn go_on_without_the_founder(cluster: &Cluster, other: usize) {
    [other, 2].into_iter().for_each(|node| cluster.undo_reboot(node));
    [other, 2].into_iter().for_each(|node| cluster.boot(node));
    cluster.runs([other, 2]).await;
    cluster.write(other, 5).await;
    cluster.agree([other, 2]).await;
}

fn never_ran(founder: usize, error: &OperateError) -> bool {
    error.to_string().contains(&format!("{} holds a history that has not run", name(founder)))
}

#[tokio::test]
async fn a_history_that_never_ran_does_not_replace_one_that_went_on() {
    let cluster = Cluster::start(3, None).await;
    let (founder, other) = interrupt_a_forced_excuse(&cluster).await;
    let nodes = cluster.seeds();
    go_on_without_the_founder(&cluster, other).await;
    for node in [other, 2] {
        cluster.stop(node).await;
        cluster.reboot(node);
    }
    (0..3).for_each(|node| cluster.boot(node));
    cluster.reaches([other, 2], |phase| *phase == Phase::OtherHistory(name(founder))).await;
    cluster.reaches([founder], lacks_witnesses).await;
    let Err(refusal) = excuse(&cluster.operator, &nodes, name(2), true).await else {
        cluster.agree(0..3).await;
        panic!("the excuse was not refused");
    };
    assert!(never_ran(founder, &refusal), "{refusal}");
    let refusal = inforce_log::skip(&cluster.operator, &nodes, &Skip::default()).await.unwrap_err();
    assert!(never_ran(founder, &refusal), "{refusal}");

    cluster.stop(founder).await;
    empty(&cluster, founder);
    cluster.boot(founder);
    cluster.agree(0..3).await;
}

/// A second forced excuse is interrupted once it has stopped a node, which then starts as parked.
#[tokio::test]
async fn a_parked_node_does_not_follow_a_history_that_never_ran() {
    let cluster = Cluster::start(3, None).await;
    let (founder, other) = interrupt_a_forced_excuse(&cluster).await;
    go_on_without_the_founder(&cluster, other).await;
    cluster.stop(2).await;
    cluster.reboot(2);
    until("the leader's loss", || cluster.log(other).status().leader.is_none()).await;
    cluster.boot(2);
    cluster.reaches([2], |phase| *phase == Phase::WaitingFor([name(founder)].into())).await;
    let nodes = cluster.seeds();
    let log = cluster.log(other);
    tokio::select! {
        stopped = log.stopped() => assert!(matches!(stopped, Stopped::ForExcuse)),
        ended = excuse(&cluster.operator, &nodes, name(founder), true) => panic!("{ended:?}"),
    }
    drop(log);
    cluster.stop(other).await;
    [founder, other].into_iter().for_each(|node| cluster.boot(node));
    let rival = Phase::OtherHistory(name(founder));
    cluster.reaches([other], |phase| [&rival, &Phase::Running].contains(&phase)).await;
    if cluster.log(other).status().phase != Phase::Running {
        cluster.stop(founder).await;
        empty(&cluster, founder);
        cluster.boot(founder);
    }
    cluster.agree([founder, other]).await;
    cluster.agree(0..3).await;
}

/// The command cannot tell this from a cluster that went on, and has lost node 2 again.
#[tokio::test]
async fn an_interrupted_excuse_is_repeated_once_the_earlier_log_is_moved_away() {
    let cluster = Cluster::start(3, None).await;
    let (founder, other) = interrupt_a_forced_excuse(&cluster).await;
    let nodes = cluster.seeds();
    let waits = |phase: &Phase| *phase == Phase::WaitingFor([name(2)].into());
    (0..2).for_each(|node| cluster.boot(node));
    cluster.reaches(0..2, waits).await;
    let refusal = excuse(&cluster.operator, &nodes, name(2), true).await.unwrap_err();
    assert!(never_ran(founder, &refusal), "{refusal}");

    cluster.stop(other).await;
    empty(&cluster, other);
    cluster.boot(other);
    cluster.reaches(0..2, waits).await;
    let excused = excuse(&cluster.operator, &nodes, name(2), true).await.unwrap();
    assert_eq!(excused.founder, Some(name(founder)));
    cluster.agree(0..2).await;
}

/// Nothing shows that node 1's disk is old, so the excuse needs no force.
#[tokio::test]
async fn nor_does_one_that_was_excused_beside_an_old_disk() {
    let cluster = with_a_stale_first_node().await;
    empty(&cluster, 1);
    copy_dir(&cluster.data(0), &cluster.data(1));
    (0..2).for_each(|node| cluster.reboot(node));
    (0..2).for_each(|node| cluster.boot(node));
    cluster.reaches(0..2, |phase| *phase == Phase::WaitingFor([name(2)].into())).await;
    excuse(&cluster.operator, &cluster.seeds(), name(2), false).await.unwrap();
    cluster.write(0, 5).await;
    restart_with_the_third(&cluster).await;
    cluster.agree(0..3).await;
}

#[tokio::test]
async fn a_node_that_runs_without_a_leader_goes_on_after_an_excuse() {
    let cluster = Cluster::start(3, None).await;
    cluster.agree(0..3).await;
    let leader = cluster.leader(0).await;
    let [rebooted, dead] = [1, 2].map(|step| (leader + step) % 3);
    cluster.stop(rebooted).await;
    cluster.write(leader, 5).await;
    cluster.stop(dead).await;
    cluster.reboot(rebooted);
    cluster.boot(rebooted);
    cluster.reaches([rebooted], |phase| *phase == Phase::WaitingFor([name(dead)].into())).await;
    let nodes = cluster.seeds();
    let excusing = excuse(&cluster.operator, &nodes, name(dead), false);
    assert_eq!(
        supervised(&cluster, &[leader], excusing).await.unwrap().founder,
        Some(name(leader))
    );
    cluster.runs([rebooted]).await;
    cluster.agree([leader, rebooted]).await;
}

/// Node 0 has a watermark and a peer with a sound disk, so by itself it would run again at once.
#[tokio::test]
async fn a_forced_excuse_restarts_a_node_that_runs_without_a_leader() {
    let cluster = Cluster::start(3, None).await;
    cluster.write(0, 5).await;
    cluster.agree(0..3).await;
    cluster.stop(1).await;
    cluster.stop(2).await;
    cluster.reboot(1);
    until("the leader's loss", || cluster.log(0).status().leader.is_none()).await;
    cluster.boot(1);
    cluster.reaches([1], |phase| *phase == Phase::WaitingFor([name(2)].into())).await;
    let nodes = cluster.seeds();
    let (excused, ()) = tokio::join!(excuse(&cluster.operator, &nodes, name(2), true), async {
        assert!(matches!(cluster.log(0).stopped().await, Stopped::ForExcuse));
        cluster.stop(0).await;
        cluster.boot(0);
    });
    assert!(excused.unwrap().founder.is_some());
    cluster.agree(0..2).await;
}

/// Nodes 3 and 4 are dead, nodes 1 and 2 have rebooted, and node 0 is stopped or has no leader.
async fn with_two_of_five_dead() -> Cluster {
    let cluster = Cluster::start(5, None).await;
    cluster.write(0, 5).await;
    cluster.agree(0..5).await;
    for node in 1..5 {
        cluster.stop(node).await;
        cluster.reboot(node);
    }
    until("the leader's loss", || cluster.log(0).status().leader.is_none()).await;
    (1..3).for_each(|node| cluster.boot(node));
    cluster.reaches(1..3, |phase| *phase == Phase::WaitingFor([3, 4].map(name).into())).await;
    cluster
}

/// The restarted node has missed the first excuse.
#[tokio::test]
async fn the_second_of_two_forced_excuses_founds_a_history_though_it_restarts_a_node() {
    let cluster = with_two_of_five_dead().await;
    let nodes = cluster.seeds();
    let first = excuse(&cluster.operator, &nodes, name(3), true).await.unwrap();
    assert_eq!((first.awaited, first.founder), ([name(4)].into(), None));
    let (second, ()) = tokio::join!(excuse(&cluster.operator, &nodes, name(4), true), async {
        assert!(matches!(cluster.log(0).stopped().await, Stopped::ForExcuse));
        cluster.stop(0).await;
        cluster.boot(0);
    });
    let second = second.unwrap();
    assert!(second.founder.is_some() && second.awaited.is_empty(), "{second:?}");
    cluster.agree(0..3).await;
}

/// Node 0 has missed the first excuse, and is no witness, so the others cannot go on by themselves.
#[tokio::test]
async fn so_does_it_beside_a_node_that_was_emptied_in_between() {
    let cluster = with_two_of_five_dead().await;
    let nodes = cluster.seeds();
    excuse(&cluster.operator, &nodes, name(3), true).await.unwrap();
    cluster.stop(0).await;
    empty(&cluster, 0);
    cluster.boot(0);
    cluster.reaches([0], |phase| *phase == Phase::WaitingFor([3, 4].map(name).into())).await;
    cluster.reaches(1..3, |phase| *phase == Phase::WaitingFor([name(4)].into())).await;
    let second = excuse(&cluster.operator, &nodes, name(4), true).await.unwrap();
    assert!(second.founder.is_some() && second.awaited.is_empty(), "{second:?}");
    cluster.agree(0..3).await;
}

/// Nodes 0 and 3 may have committed something together with a disk that is old by now.
#[tokio::test]
async fn an_excuse_that_has_founded_nothing_ends_no_repair_when_the_other_member_returns() {
    let cluster = with_two_of_five_dead().await;
    let nodes = cluster.seeds();
    assert_eq!(excuse(&cluster.operator, &nodes, name(3), false).await.unwrap().founder, None);
    empty(&cluster, 4);
    cluster.boot(4);
    cluster.reaches([1, 2, 4], |phase| *phase == Phase::WaitingFor([name(3)].into())).await;
    let excusing = excuse(&cluster.operator, &nodes, name(3), false);
    assert!(supervised(&cluster, &[0], excusing).await.unwrap().founder.is_some());
    cluster.agree([0, 1, 2, 4]).await;
}

#[tokio::test]
async fn a_member_that_was_only_cut_off_stops_when_it_hears_the_new_leader() {
    let cluster = Cluster::start(3, None).await;
    cluster.write(0, 5).await;
    cluster.agree(0..3).await;
    for node in 0..2 {
        cluster.stop(node).await;
    }
    for node in 0..2 {
        cluster.reboot(node);
        cluster.boot_cut_off_from(node, 2);
    }
    cluster.reaches(0..2, |phase| *phase == Phase::WaitingFor([name(2)].into())).await;
    excuse(&cluster.operator, &cluster.seeds()[..2], name(2), true).await.unwrap();
    cluster.write(0, 5).await;
    for node in 0..2 {
        cluster.stop(node).await;
    }
    (0..2).for_each(|node| cluster.boot(node));
    let log = cluster.log(2);
    let stopped = tokio::time::timeout(Duration::from_secs(60), log.stopped()).await;
    assert!(matches!(stopped, Ok(Stopped::Superseded(_))), "{stopped:?}");
    cluster.stop(2).await;
    cluster.boot(2);
    cluster.agree(0..3).await;
}

#[tokio::test]
async fn an_excuse_is_refused_without_a_majority_though_one_log_is_empty() {
    let cluster = Cluster::start(5, None).await;
    for node in 0..5 {
        cluster.stop(node).await;
    }
    empty(&cluster, 0);
    (0..2).for_each(|node| cluster.boot(node));
    cluster.reaches(0..2, |it| *it == Phase::WaitingFor([2, 3, 4].map(name).into())).await;
    for force in [false, true] {
        let refused = excuse(&cluster.operator, &cluster.seeds(), name(2), force).await;
        assert_eq!(refused, Err(OperateError::NoMajority(name(2))));
    }
}

/// Node 1 waits for nobody yet when it is first asked, since it is started with the command.
#[tokio::test]
async fn an_excuse_reaches_a_node_that_has_only_just_started() {
    let cluster = with_a_stale_first_node().await;
    (0..2).for_each(|node| cluster.reboot(node));
    (0..2).for_each(|node| cluster.boot(node));
    let nodes = cluster.seeds();
    let excused = loop {
        match excuse(&cluster.operator, &nodes, name(2), true).await {
            Ok(excused) => break excused,
            Err(_) => tokio::task::yield_now().await,
        }
    };
    assert_eq!(excused.released, [name(0), name(1)]);
    cluster.runs(0..2).await;
}

#[tokio::test]
async fn a_disk_from_before_init_is_replaced() {
    let cluster = Cluster::start(3, None).await;
    cluster.write(0, 100).await;
    cluster.agree(0..3).await;
    for node in 0..3 {
        cluster.stop(node).await;
    }
    copy_dir(&cluster.data(0), &cluster.data(3));
    cluster.acknowledged.lock().clear();
    (0..3).for_each(|node| empty(&cluster, node));
    (0..3).for_each(|node| cluster.boot(node));
    cluster.reaches(0..3, |phase| *phase == Phase::AwaitingInit).await;
    init(&cluster.operator, &cluster.seeds(), None).await.unwrap();
    cluster.write(0, 5).await;
    cluster.agree(0..3).await;
    for node in 0..3 {
        cluster.stop(node).await;
        cluster.reboot(node);
    }
    empty(&cluster, 0);
    copy_dir(&cluster.data(3), &cluster.data(0));
    (0..3).for_each(|node| cluster.boot(node));
    cluster.agree(0..3).await;
    assert_eq!(cluster.list(0).len(), 5);
}

/// Restores the cluster's backup on node 3 alone, and leaves only that node running.
async fn rehearse(cluster: &Cluster) {
    let backup = cluster.log(0).backup().await.unwrap();
    for node in 0..3 {
        cluster.stop(node).await;
    }
    cluster.boot(3);
    cluster.reaches([3], |phase| *phase == Phase::AwaitingInit).await;
    restore(&cluster.operator, &[cluster.address(3)], &backup).await.unwrap();
}

#[tokio::test]
async fn a_rehearsal_among_the_seeds_overrules_nobody_and_is_not_added() {
    let cluster = Cluster::start(3, None).await;
    rehearse(&cluster).await;
    (0..3).for_each(|node| cluster.boot(node));
    cluster.write(0, 5).await;
    for node in 0..3 {
        cluster.stop(node).await;
    }
    empty(&cluster, 0);
    for node in 0..3 {
        let seeds = (0..4).map(|node| cluster.address(node)).collect();
        cluster.boot_with(node, inforce_log::Config { seeds, ..cluster.config(node) });
    }
    cluster.agree(0..3).await;
    let log = cluster.log(1);
    let add = Change::AddLearner(cluster.address(3));
    let added = log.change_members(add, log.status().members.since).await;
    assert!(matches!(added, Err(ChangeError::BadAddress(_))), "{added:?}");
}

/// The rehearsal ran on the same three machines, and two of them still have its disks.
#[tokio::test]
async fn a_node_does_not_give_up_its_log_for_a_rehearsal_that_names_it_as_a_voter() {
    let cluster = Cluster::start(3, None).await;
    let backup = cluster.log(0).backup().await.unwrap();
    cluster.write(0, 5).await;
    cluster.agree(0..3).await;
    for node in 0..3 {
        cluster.stop(node).await;
    }
    copy_dir(&cluster.data(0), &cluster.data(3));
    (0..3).for_each(|node| empty(&cluster, node));
    (0..3).for_each(|node| cluster.boot(node));
    cluster.reaches(0..3, |phase| *phase == Phase::AwaitingInit).await;
    let rehearsal = inforce_log::Restoration { id: 7, is_rehearsal: true };
    inforce_log::restore(&cluster.operator, &cluster.seeds(), &backup, rehearsal, async { Ok(()) })
        .await
        .unwrap();
    cluster.runs(0..3).await;

    cluster.stop(0).await;
    cluster.log(1).barrier().await.unwrap();
    empty(&cluster, 0);
    cluster.reboot(0);
    copy_dir(&cluster.data(3), &cluster.data(0));
    cluster.boot(0);
    cluster.reaches([0], |phase| matches!(phase, Phase::OtherHistory(_))).await;
}

/// Node 0's disk is of a later `init`, which says nothing about whose log is the real one.
#[tokio::test]
async fn neither_a_forced_excuse_nor_a_skip_chooses_between_two_clusters() {
    let cluster = Cluster::start(3, None).await;
    cluster.write(0, 5).await;
    cluster.agree(0..3).await;
    for node in 0..3 {
        cluster.stop(node).await;
        cluster.reboot(node);
    }
    empty(&cluster, 0);
    cluster.boot(0);
    cluster.reaches([0], |phase| *phase == Phase::AwaitingInit).await;
    init(&cluster.operator, &[cluster.address(0)], None).await.unwrap();
    cluster.runs([0]).await;
    cluster.stop(0).await;
    cluster.reboot(0);
    (0..2).for_each(|node| cluster.boot(node));
    cluster.reaches([0], |phase| *phase == Phase::OtherHistory(name(1))).await;
    cluster.reaches([1], |phase| *phase == Phase::WaitingFor([name(2)].into())).await;
    let refused = excuse(&cluster.operator, &cluster.seeds(), name(2), true).await;
    assert!(refused.is_err_and(|it| it.to_string().contains("logs of different clusters")));
    let refused =
        inforce_log::skip(&cluster.operator, &cluster.seeds()[..2], &Skip::default()).await;
    assert!(refused.is_err_and(|it| it.to_string().contains("logs of different clusters")));

    cluster.stop(0).await;
    empty(&cluster, 0);
    cluster.boot(0);
    cluster.reaches(0..2, |phase| *phase == Phase::WaitingFor([name(2)].into())).await;
    let excused = excuse(&cluster.operator, &cluster.seeds(), name(2), true).await.unwrap();
    assert_eq!(excused.founder, Some(name(1)));
    cluster.agree(0..2).await;
}

/// The members are added while they are down, so the rehearsal's leader cannot know what they hold.
#[tokio::test]
async fn a_leader_of_another_history_gets_no_answer() {
    let cluster = Cluster::start(3, None).await;
    rehearse(&cluster).await;
    let usurper = cluster.log(3);
    for node in 0..3 {
        let barrier = usurper.barrier().await.unwrap();
        until("the barrier", || usurper.status().applied >= barrier).await;
        let add = Change::AddLearner(cluster.address(node));
        usurper.change_members(add, usurper.status().members.since).await.unwrap();
    }
    (0..3).for_each(|node| cluster.boot(node));
    cluster.runs(0..3).await;
    // The usurper tries again every 100 ms.
    tokio::time::sleep(Duration::from_millis(500)).await;
    cluster.write(0, 5).await;
    cluster.agree(0..3).await;
    assert!(cluster.list(3).is_empty());
    assert!((0..3).all(|node| usurper.status().replicated[&name(node)].0 == 0));
}
