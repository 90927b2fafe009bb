//! Disks that come back empty, old or damaged (D1 to D7).

use std::fs;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use futures_util::future::join_all;
use inforce_link::{Dialer, NodeAddress};
use inforce_log::{Config, OperateError, Phase, Skip, Status, Stopped, excuse};
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{JoinHandle, JoinSet};

use crate::harness::{Cluster, copy_dir, files, name, until};

/// The case that loses data under plain Raft. Only nodes 0 and 1 hold the last changes; then node
/// 1 forgets them while node 0 is down, and could elect node 2, which never had them.
async fn a_forgetful_node_waits_for_the_only_good_copy(forget: impl Fn(&Cluster)) {
    tokio::join!(forget_and_wait(&forget, &[]), forget_and_wait(&forget, &[1, 2]));
}

/// Nodes that only restart keep their watermarks, and are held back by other rules than `rebooted`.
async fn forget_and_wait(forget: impl Fn(&Cluster), rebooted: &[usize]) {
    let cluster = Cluster::start(3, Some(100)).await;
    cluster.write(0, 150).await;
    cluster.agree(0..3).await;
    until("a snapshot", || cluster.log(1).status().snapshot.0 > 0).await;
    cluster.stop(1).await;
    copy_dir(&cluster.data(1), &cluster.data(4));
    cluster.boot(1);
    cluster.runs([1]).await;
    cluster.stop(2).await;
    cluster.write(0, 20).await;

    cluster.stop(0).await;
    cluster.stop(1).await;
    forget(&cluster);
    rebooted.iter().for_each(|node| cluster.reboot(*node));
    (1..3).for_each(|node| cluster.boot(node));
    let is_waiting = |phase: &Phase| *phase == Phase::WaitingFor([name(0)].into());
    cluster.reaches(1..3, is_waiting).await;
    // A node that wrongly goes on may wait at first too, for up to D6's 3 s.
    tokio::time::sleep(Duration::from_secs(4)).await;
    cluster.reaches(1..3, is_waiting).await;
    cluster.boot(0);
    cluster.agree(0..3).await;
}

fn flip_a_bit(cluster: &Cluster, suffix: &str) {
    let all = files(&cluster.data(1));
    let file = all.iter().find(|file| file.to_string_lossy().ends_with(suffix)).unwrap();
    let mut bytes = fs::read(file).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    fs::write(file, bytes).unwrap();
}

#[tokio::test]
async fn an_empty_disk() {
    a_forgetful_node_waits_for_the_only_good_copy(|cluster| {
        fs::remove_dir_all(cluster.data(1)).unwrap();
    })
    .await;
}

#[tokio::test]
async fn an_old_disk() {
    a_forgetful_node_waits_for_the_only_good_copy(|cluster| {
        fs::remove_dir_all(cluster.data(1)).unwrap();
        copy_dir(&cluster.data(4), &cluster.data(1));
    })
    .await;
}

#[tokio::test]
async fn a_damaged_log() {
    a_forgetful_node_waits_for_the_only_good_copy(|cluster| flip_a_bit(cluster, ".wal")).await;
}

#[tokio::test]
async fn a_damaged_snapshot() {
    a_forgetful_node_waits_for_the_only_good_copy(|cluster| flip_a_bit(cluster, "snapshot")).await;
}

/// Power fails while the only 2 nodes that hold the last changes write one more.
#[tokio::test]
async fn two_torn_logs_need_no_operator_and_lose_nothing() {
    let cluster = Cluster::start(3, None).await;
    cluster.stop(2).await;
    cluster.write(0, 10).await;
    // Noise, which no compression shortens.
    let noise = (8..20_000u32).map(|nth| xxhash_rust::xxh3::xxh3_64(&nth.to_le_bytes()) as u8);
    cluster.log(0).propose(b"xxxxxxxx".iter().copied().chain(noise).collect()).await.unwrap();
    for node in 0..2 {
        cluster.stop(node).await;
        let all = files(&cluster.data(node));
        let file = all.iter().find(|file| file.to_string_lossy().ends_with(".wal")).unwrap();
        let mut bytes = fs::read(file).unwrap();
        let entry = bytes.windows(8).position(|it| it == b"xxxxxxxx").unwrap();
        bytes[entry + 10_000..].fill(0);
        fs::write(file, bytes).unwrap();
    }
    (0..3).for_each(|node| cluster.reboot(node));
    (0..3).for_each(|node| cluster.boot(node));
    cluster.agree(0..3).await;
}

#[tokio::test]
async fn each_node_in_turn_is_wiped_beside_a_working_leader() {
    let cluster = Cluster::start(3, Some(20)).await;
    for node in 0..3 {
        cluster.stop(node).await;
        fs::remove_dir_all(cluster.data(node)).unwrap();
        cluster.write((node + 1) % 3, 100).await;
        cluster.boot(node);
        while cluster.log(node).status().phase != Phase::Running {
            cluster.write((node + 1) % 3, 10).await;
        }
    }
    cluster.agree(0..3).await;
}

#[tokio::test]
async fn of_five_one_is_repaired_while_another_is_dead() {
    let cluster = Cluster::start(5, None).await;
    cluster.write(0, 10).await;
    cluster.stop(3).await;
    cluster.stop(4).await;
    fs::remove_dir_all(cluster.data(3)).unwrap();
    cluster.boot(3);
    cluster.agree(0..4).await;
}

#[tokio::test]
async fn a_member_that_is_gone_can_be_excused_while_a_majority_remains() {
    let cluster = Cluster::start(3, None).await;
    let operator = &cluster.operator;
    let nodes = cluster.seeds();
    cluster.write(0, 10).await;
    assert_eq!(
        excuse(operator, &nodes, name(2), false).await,
        Err(OperateError::NotAwaited(name(2)))
    );
    for node in 0..3 {
        cluster.stop(node).await;
        cluster.reboot(node);
    }

    cluster.boot(0);
    cluster.reaches([0], |phase| matches!(phase, Phase::WaitingFor(_))).await;
    assert_eq!(
        excuse(operator, &nodes, name(2), false).await,
        Err(OperateError::NoMajority(name(2)))
    );

    cluster.boot(1);
    cluster.reaches(0..2, |phase| *phase == Phase::WaitingFor([name(2)].into())).await;
    let excused = excuse(operator, &nodes, name(2), false).await.unwrap();
    assert_eq!((excused.released, excused.founder.is_some()), (vec![name(0), name(1)], true));
    cluster.agree(0..2).await;
}

#[tokio::test]
async fn of_three_with_one_dead_a_process_restarts_but_an_old_disk_waits() {
    let cluster = Cluster::start(3, None).await;
    cluster.stop(2).await;
    for node in [0, 1, 0] {
        cluster.write(node, 10).await;
        cluster.stop(node).await;
        copy_dir(&cluster.data(node), &cluster.data(3 + node));
        cluster.boot(node);
        cluster.agree(0..2).await;
    }

    cluster.stop(1).await;
    fs::remove_dir_all(cluster.data(1)).unwrap();
    copy_dir(&cluster.data(4), &cluster.data(1));
    cluster.boot(1);
    cluster.reaches([1], |phase| *phase == Phase::WaitingFor([name(2)].into())).await;
    cluster.boot(2);
    cluster.agree(0..3).await;
}

#[tokio::test]
async fn after_a_power_cut_four_of_five_go_on_though_one_disk_is_old() {
    let cluster = Cluster::start(5, None).await;
    cluster.agree(0..5).await;
    cluster.stop(1).await;
    copy_dir(&cluster.data(1), &cluster.data(5));
    cluster.boot(1);
    cluster.runs([1]).await;
    cluster.write(0, 10).await;
    for node in 0..5 {
        cluster.stop(node).await;
        cluster.reboot(node);
    }
    fs::remove_dir_all(cluster.data(1)).unwrap();
    copy_dir(&cluster.data(5), &cluster.data(1));
    (0..3).for_each(|node| cluster.boot(node));
    cluster.reaches(0..3, |it| *it == Phase::WaitingFor([name(3), name(4)].into())).await;
    cluster.boot(3);
    cluster.agree(0..4).await;
}

/// That leader may still hold an acknowledgement that the rebooted node has forgotten.
#[tokio::test]
async fn the_followers_of_a_leader_that_is_out_of_reach_are_no_witnesses() {
    let cluster = Cluster::start(5, None).await;
    cluster.agree(0..5).await;
    let leader = cluster.leader(0).await;
    let node = (leader + 1) % 5;
    cluster.stop(node).await;
    cluster.reboot(node);
    cluster.boot_cut_off_from(node, leader);
    let waiting = Phase::RulingOutLeader([name(leader)].into());
    cluster.reaches([node], |phase| *phase == waiting).await;
    let term = cluster.log(leader).status().term;
    tokio::time::sleep(Duration::from_secs(5)).await;
    let is_deposed = cluster.log(leader).status().term > term;
    assert!(is_deposed || cluster.log(node).status().phase == waiting);
    cluster.stop(leader).await;
    cluster.agree((0..5).filter(|it| *it != leader)).await;
}

#[tokio::test]
async fn a_leader_that_no_majority_answers_gives_up_its_term() {
    let cluster = Cluster::start(3, None).await;
    cluster.write(0, 1).await;
    let leader = cluster.leader(0).await;
    let log = cluster.log(leader);
    let followers = [1, 2].map(|step| (leader + step) % 3);
    let term = log.status().term;
    for node in followers {
        cluster.stop(node).await;
    }
    let has_lapsed = |status: Status| status.term > term && status.replicated.is_empty();
    until("the end of the term", || has_lapsed(log.status())).await;
    cluster.boot(followers[0]);
    cluster.agree([leader, followers[0]]).await;
}

/// Nodes 0 and 1 may be half way through a skip. With their watermarks they would elect a leader.
#[tokio::test]
async fn nodes_that_have_been_parked_wait_for_every_voter() {
    let cluster = Cluster::start(3, None).await;
    cluster.write(0, 1).await;
    cluster.agree(0..3).await;
    for node in 0..3 {
        cluster.stop(node).await;
    }
    let skip = Skip { without: [name(2)].into(), ..Skip::default() };
    for node in 0..2 {
        // This stops the node, to be parked at its next start.
        let only = [cluster.address(node)];
        cluster.boot(node);
        cluster.reaches([node], |phase| matches!(phase, Phase::WaitingFor(_))).await;
        inforce_log::skip(&cluster.operator, &only, &skip).await.unwrap_err();
        cluster.stop(node).await;
        cluster.boot(node);
        cluster.reaches([node], |phase| matches!(phase, Phase::Parked(_))).await;
        cluster.stop(node).await;
        // As if the parking had timed out.
        fs::remove_file(cluster.data(node).join("applying")).unwrap();
    }
    // As if this disk had been rolled back.
    _ = fs::remove_file(cluster.data(0).join("was-parked"));
    (0..2).for_each(|node| cluster.boot(node));
    cluster.reaches(0..2, |phase| *phase == Phase::WaitingFor([name(2)].into())).await;
    cluster.boot(2);
    cluster.agree(0..3).await;
    assert!(!cluster.data(1).join("was-parked").exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_whose_snapshot_has_gone_bad_takes_a_new_one_for_a_node_that_needs_it() {
    // So rarely that the repair's own barriers do not bring the next one about.
    let cluster = Cluster::start(3, Some(4_000)).await;
    let leader = cluster.leader(0).await;
    let away = (leader + 1) % 3;
    cluster.stop(away).await;
    for _ in 0..8 {
        cluster.write(leader, 500).await;
    }
    let leader = cluster.leader(leader).await;
    until("a snapshot", || cluster.log(leader).status().snapshot.0 > 0).await;
    let all = files(&cluster.data(leader));
    let path = all.iter().find(|file| file.ends_with("snapshot")).unwrap();
    // In place, since the leader would find the file empty while it was being written anew.
    let file = fs::File::options().read(true).write(true).open(path).unwrap();
    let middle = file.metadata().unwrap().len() / 2;
    let mut byte = [0];
    file.read_exact_at(&mut byte, middle).unwrap();
    file.write_all_at(&[byte[0] ^ 1], middle).unwrap();

    fs::remove_dir_all(cluster.data(away)).unwrap();
    cluster.boot(away);
    cluster.agree(0..3).await;
}

/// Otherwise the replay, the election and the leader's applying of the log's end come in turn.
#[tokio::test]
async fn after_a_power_cut_the_first_node_to_load_leads_while_the_others_still_replay() {
    let cluster = Cluster::start(3, None).await;
    cluster.write(0, 5).await;
    cluster.agree(0..3).await;
    for node in 0..3 {
        cluster.stop(node).await;
        cluster.reboot(node);
    }
    let paused = Arc::new(AtomicBool::new(true));
    cluster.boot(0);
    (1..3).for_each(|node| cluster.boot_pausable(node, cluster.config(node), paused.clone()));
    assert_eq!(cluster.leader(0).await, 0);
    cluster.write(0, 5).await;
    for node in 1..3 {
        let status = cluster.log(node).status();
        assert_eq!((status.phase, status.applied.0), (Phase::Loading, 0));
    }
    cluster.log(0).hand_over_leadership(name(0)).await.unwrap_err();

    paused.store(false, SeqCst);
    cluster.agree(0..3).await;
}

/// Passes connections on to `node`, until the task is aborted.
async fn forward_to(node: NodeAddress) -> (NodeAddress, JoinHandle<()>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let route = NodeAddress { address: listener.local_addr().unwrap().to_string(), ..node };
    let task = tokio::spawn(async move {
        let mut connections = JoinSet::new();
        while let Ok((mut near, _)) = listener.accept().await {
            let far = TcpStream::connect(node.address.clone());
            connections.spawn(async move { copy_bidirectional(&mut near, &mut far.await?).await });
        }
    });
    (route, task)
}

/// Only nodes 0 and 2 hold some changes, and node 0 forgets them, which its stale watermark does not
/// show. The first two then go on, while node 2 runs and is cut off.
async fn with_changes_lost_unseen() -> Cluster {
    let cluster = Cluster::start(3, None).await;
    cluster.write(0, 5).await;
    cluster.agree(0..3).await;
    cluster.stop(0).await;
    copy_dir(&cluster.data(0), &cluster.data(4));
    cluster.reboot(0);
    cluster.stop(2).await;
    let (routes, lines): (Vec<_>, Vec<_>) =
        join_all((0..2).map(|node| forward_to(cluster.address(node)))).await.into_iter().unzip();
    let config = cluster.config(2);
    let dialer = Dialer::new(config.dialer.credentials().clone(), routes);
    cluster.boot_with(2, Config { dialer, ..config });
    cluster.boot(0);
    cluster.agree(0..3).await;
    while let leader @ 1.. = cluster.leader(0).await {
        cluster.log(0).hand_over_leadership(name(leader)).await.unwrap();
    }
    cluster.stop(1).await;
    cluster.write(0, 20).await;
    cluster.agree([0, 2]).await;

    lines.iter().for_each(JoinHandle::abort);
    cluster.stop(0).await;
    fs::remove_dir_all(cluster.data(0)).unwrap();
    copy_dir(&cluster.data(4), &cluster.data(0));
    cluster.undo_reboot(0);
    cluster.acknowledged.lock().truncate(5);
    (0..2).for_each(|node| cluster.boot_cut_off_from(node, 2));
    cluster.runs(0..2).await;
    // Their term must be above any that node 2 has seen.
    while cluster.log(0).status().term <= cluster.log(2).status().term {
        cluster.log(0).hand_over_leadership(name(cluster.leader(0).await)).await.unwrap();
    }
    cluster
}

/// Raft alone would keep node 2's committed entries in place of the new leader's.
#[tokio::test]
async fn a_member_that_has_committed_what_the_others_lost_stops_and_copies_their_log() {
    let cluster = with_changes_lost_unseen().await;
    cluster.write(0, 40).await;
    for node in 0..2 {
        cluster.stop(node).await;
    }
    (0..2).for_each(|node| cluster.boot(node));
    let log = cluster.log(2);
    let stopped = tokio::time::timeout(Duration::from_secs(60), log.stopped()).await;
    assert!(matches!(stopped, Ok(Stopped::Diverged(_))), "{stopped:?}");
    cluster.stop(2).await;
    cluster.boot(2);
    cluster.agree(0..3).await;
}
