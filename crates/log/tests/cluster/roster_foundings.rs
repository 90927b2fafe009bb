//! A forced excuse, a skip or a restore that meets a change of the roster (D4, S1, R3).

use std::collections::BTreeSet;
use std::fs;

use inforce_link::NodeAddress;
use inforce_log::{Change, Excused, OperateError, Phase, Skip, excuse};
use tokio::time::sleep;

use crate::harness::{Cluster, name, restore, until};
use crate::members::change;
use crate::poison::{POLL, supervised};

fn addresses(cluster: &Cluster, nodes: &[usize]) -> Vec<NodeAddress> {
    nodes.iter().map(|&node| cluster.address(node)).collect()
}

fn set_voters(nodes: &[usize]) -> Change {
    Change::SetVoters(nodes.iter().copied().map(name).collect())
}

async fn add_learner(cluster: &Cluster, node: usize) {
    cluster.boot(node);
    change(&cluster.log(0), Change::AddLearner(cluster.address(node))).await.unwrap();
    cluster.agree([node]).await;
}

async fn power_cut(cluster: &Cluster, nodes: &[usize]) {
    for &node in nodes {
        cluster.stop(node).await;
        cluster.reboot(node);
    }
}

/// Node 3 has taken the vote of node 2, which is still a learner. Node 1 has missed the last writes,
/// node 0 has lost its disk, and node 3 is dead. So only node 2 has every acknowledged entry.
async fn with_the_best_log_on_a_node_that_leaves() -> Cluster {
    let cluster = Cluster::start(3, None).await;
    add_learner(&cluster, 3).await;
    change(&cluster.log(0), set_voters(&[0, 1, 3])).await.unwrap();
    cluster.agree(0..4).await;
    power_cut(&cluster, &[1]).await;
    cluster.write(0, 5).await;
    cluster.agree([0, 2]).await;
    power_cut(&cluster, &[0, 3, 2]).await;
    fs::remove_dir_all(cluster.data(0)).unwrap();
    (0..3).for_each(|node| cluster.boot(node));
    cluster
}

/// Nodes 3 and 4 were to take the votes of nodes 1 and 2, but died first. Node 3 is back.
async fn in_a_joint_consensus() -> Cluster {
    let cluster = Cluster::start(3, None).await;
    add_learner(&cluster, 3).await;
    add_learner(&cluster, 4).await;
    cluster.write(0, 5).await;
    cluster.agree(0..5).await;
    power_cut(&cluster, &[3, 4]).await;
    let log = cluster.log(0);
    let is_joint = || (0..3).all(|node| cluster.log(node).status().members.voters.is_none());
    let changing = tokio::spawn(async move { change(&log, set_voters(&[0, 3, 4])).await });
    until("a joint consensus", is_joint).await;
    changing.abort();
    power_cut(&cluster, &[0, 1, 2]).await;
    (0..4).for_each(|node| cluster.boot(node));
    cluster
}

/// Excuses the `dead` node once the first two of `nodes` wait for it.
async fn excuse_dead(cluster: &Cluster, nodes: &[usize], dead: usize, force: bool) -> Excused {
    let waits = |phase: &Phase| *phase == Phase::WaitingFor([name(dead)].into());
    cluster.reaches(nodes[..2].iter().copied(), waits).await;
    let peers = addresses(cluster, nodes);
    let excusing = excuse(&cluster.operator, &peers, name(dead), force);
    supervised(cluster, nodes, excusing).await.unwrap()
}

async fn skip_without(cluster: &Cluster, nodes: &[usize], dead: usize) {
    let peers = addresses(cluster, nodes);
    let skip = Skip { without: [name(dead)].into(), ..Skip::default() };
    let skipping = async {
        loop {
            match inforce_log::skip(&cluster.operator, &peers, &skip).await {
                Err(OperateError::Unreachable { .. }) => sleep(POLL).await,
                outcome => return outcome.unwrap(),
            }
        }
    };
    supervised(cluster, nodes, skipping).await;
    excuse_dead(cluster, nodes, dead, false).await;
}

/// The `nodes` take writes, have lost none, and are voters together with the `dead` one.
async fn go_on(cluster: &Cluster, nodes: &[usize], dead: usize) {
    cluster.agree(nodes.iter().copied()).await;
    cluster.write(nodes[0], 5).await;
    let voters: BTreeSet<_> = nodes.iter().copied().chain([dead]).map(name).collect();
    assert_eq!(cluster.log(nodes[0]).status().members.voters, Some(voters));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_forced_excuse_goes_on_from_the_log_of_a_node_that_was_leaving() {
    let cluster = with_the_best_log_on_a_node_that_leaves().await;
    assert_eq!(excuse_dead(&cluster, &[0, 1, 2], 3, true).await.founder, Some(name(2)));
    go_on(&cluster, &[0, 1, 2], 3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn so_does_a_skip() {
    let cluster = with_the_best_log_on_a_node_that_leaves().await;
    skip_without(&cluster, &[0, 1, 2], 3).await;
    go_on(&cluster, &[0, 1, 2], 3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_forced_excuse_completes_a_joint_consensus() {
    let cluster = in_a_joint_consensus().await;
    cluster.runs([1, 2]).await;
    assert_eq!(excuse_dead(&cluster, &[0, 3, 1, 2], 4, true).await.founder, Some(name(0)));
    go_on(&cluster, &[0, 3], 4).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_skip_completes_a_joint_consensus() {
    let cluster = in_a_joint_consensus().await;
    skip_without(&cluster, &[0, 3, 1, 2], 4).await;
    go_on(&cluster, &[0, 3], 4).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_takes_neither_voters_nor_learners_from_its_backup() {
    let cluster = Cluster::start(3, None).await;
    add_learner(&cluster, 3).await;
    change(&cluster.log(0), set_voters(&[0, 1, 3])).await.unwrap();
    cluster.write(0, 5).await;
    let backup = cluster.log(0).backup().await.unwrap();
    for node in 0..4 {
        cluster.stop(node).await;
        fs::remove_dir_all(cluster.data(node)).unwrap();
    }
    (0..3).for_each(|node| cluster.boot(node));
    cluster.reaches(0..3, |phase| *phase == Phase::AwaitingInit).await;
    restore(&cluster.operator, &cluster.seeds(), &backup).await.unwrap();
    cluster.agree(0..3).await;
    assert_eq!(cluster.log(0).status().members.nodes, cluster.seeds());
}
