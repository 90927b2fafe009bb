//! Open bugs. Each test states what a user must see, and is expected to fail.

mod operators_audit;
mod operators_blocks;
mod operators_commands;
mod phantom_sessions;
mod unheard_members;

use std::time::Duration;

use inforce_api::Timestamp;

use crate::backups::strike_off_unknown_servers;
use crate::harness::Cluster;

/// Restores to the time before `later`, and applies the whole file of what that has left out.
async fn leave_out_and_repeat(cluster: &Cluster, later: impl Future<Output = ()>) {
    let archiver = cluster.archiver().await;
    let chosen = Timestamp::now();
    tokio::time::sleep(Duration::from_millis(20)).await;
    later.await;
    cluster.wait_for_archive().await;
    archiver.kill();

    let flags = format!("--replay --until {chosen} --left-out later.jsonl");
    cluster.restore_from(0, &flags).await.succeeded();
    cluster.wait_for_node(0).await.unwrap();
    strike_off_unknown_servers(cluster, &cluster.nodes()[0].url).await;
    let applied = cluster.inforce("apply later.jsonl --allow-unknown --lift-lockout").run().await;
    assert!(matches!(applied.code, Some(0 | 3)), "{applied:#?}");
}
