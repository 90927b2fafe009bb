//! Configures and runs openraft on this crate's disk, links and state machine.

pub(crate) mod applier;
pub(crate) mod backlog;
pub(crate) mod check_quorum;
mod compaction;
pub(crate) mod failover;
pub(crate) mod needs;
mod network;
pub(crate) mod scrub;
mod storage;
#[cfg(test)]
pub(crate) mod tests;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::errors::Fatal;
use openraft::{Instant as _, SnapshotPolicy};
use tokio::time::timeout;

use self::applier::{Applier, Raft};
use self::compaction::Compaction;
use self::network::Network;
use crate::disk::Disk;
use crate::leader::Leader;
use crate::poison::Marker;
use crate::run::Run;
use crate::types::{Types, node_address};
use crate::{Machine, Stopped};

const HEARTBEAT_MS: u64 = 50;

/// A follower campaigns after a silence of the longest timeout plus a random one: 550 to 700 ms.
/// That outlasts the stalls of a busy machine. [`failover`] is usually quicker.
const ELECTION_TIMEOUT_MS: std::ops::Range<u64> = 200..350;

/// An isolated leader is slow to step down (D7), so its claim to lead expires after this long.
const LEADER_SILENCE: Duration = Duration::from_secs(1);

const TICK: Duration = Duration::from_millis(50);

/// Raft's queues hold small messages, and are long enough that Raft never blocks on one. The
/// proposals in flight, which the router bounds, are what limits them.
const QUEUE_LENGTH: u64 = 1 << 20;

/// The most entries in one message; their bytes are limited too.
const MAX_BATCH_ENTRIES: u64 = 4096;

/// Starts Raft on a repaired disk, and returns once the machine is loaded.
///
/// Meanwhile the node votes and takes entries, but does not campaign. So after a power cut the first
/// node to load leads at once, and applies the end of the log while the others still load.
pub(crate) async fn start(
    run: &Arc<Run>,
    disk: Disk,
    machine: Box<dyn Machine>,
    marker: Arc<Marker>,
) -> Result<&Raft, Stopped> {
    let config = openraft::Config {
        cluster_name: "inforce".into(),
        heartbeat_interval: HEARTBEAT_MS,
        election_timeout_min: ELECTION_TIMEOUT_MS.start,
        election_timeout_max: ELECTION_TIMEOUT_MS.end,
        enable_elect: false,
        enable_pre_vote: Some(true),
        enable_leader_restore: Some(false),
        max_payload_entries: MAX_BATCH_ENTRIES,
        backoff: Some("20ms 40ms 80ms ...100ms".into()),
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: u64::MAX,
        api_channel_size: Some(QUEUE_LENGTH),
        state_machine_channel_size: Some(QUEUE_LENGTH),
        ..openraft::Config::default()
    };
    let config = Arc::new(config.validate().map_err(failed)?);
    let mut applier =
        Applier::start(machine, disk.clone(), marker, run.backlog.clone()).map_err(failed)?;
    let loading = applier.load().await.map_err(failed)?;
    let starting = async {
        let network = Network::new(run.clone(), disk.clone());
        let raft = Raft::new(run.name, config, network, disk, applier).await.map_err(failed)?;
        Ok(run.raft.get_or_init(|| raft))
    };
    let (raft, ()) = tokio::try_join!(starting, async { loading.await.map_err(failed) })?;
    raft.runtime_config().elect(true);
    Ok(raft)
}

/// Runs compaction, leader tracking and failover until Raft stops.
pub(crate) async fn supervise(run: &Run, raft: &Raft, disk: &Disk) -> Stopped {
    let scrub = run.backlog.scrub.keep_watch(disk, &run.backlog, || is_alone(raft));
    let scrub = async { Ok(scrub.await) };
    let Err(fatal) = tokio::try_join!(maintain(run, raft, disk), failover::watch(run, raft), scrub);
    failed(fatal)
}

/// Whether this node is the only voter.
pub(crate) fn is_alone(raft: &Raft) -> bool {
    let metrics = raft.metrics();
    let metrics = metrics.borrow_watched();
    metrics.membership_config.voter_ids().eq([metrics.id])
}

async fn maintain(run: &Run, raft: &Raft, disk: &Disk) -> Result<Infallible, Fatal<Types>> {
    let compaction = Compaction::new(run);
    // After a power cut there is no leader to wait for. If there is one, the pre-vote fails.
    raft.trigger().elect(true).await?;
    let mut changes = raft.server_metrics();
    let mut ticks = tokio::time::interval(TICK);
    ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            Ok(()) = changes.changed() => {}
            _ = ticks.tick() => {
                // Raft's metrics stay healthy after its task has panicked; a request to Raft fails.
                // The request goes unanswered while Raft waits for a hung disk, and the leader then
                // expires.
                timeout(LEADER_SILENCE, raft.is_initialized()).await.ok().transpose()?;
                compaction.step(raft, disk).await?;
                run.finish_abandoned_change(raft);
            }
        }
        run.router.follow(leader(raft));
    }
}

fn leader(raft: &Raft) -> Option<Leader> {
    let metrics = raft.metrics();
    let metrics = metrics.borrow_watched();
    let name = metrics.current_leader?;
    let silence = if metrics.membership_config.voter_ids().eq([metrics.id]) {
        // A lone voter is its own majority, and hears from nobody.
        Duration::ZERO
    } else if name == metrics.id {
        metrics.last_quorum_acked.map(|at| at.elapsed()).unwrap_or_default()
    } else {
        metrics.last_leader_contact?.elapsed()
    };
    let node = node_address((&name, metrics.membership_config.get_node(&name)?));
    (silence < LEADER_SILENCE).then_some(Leader { node, term: metrics.current_term })
}

fn failed(error: impl ToString) -> Stopped {
    Stopped::Failed(error.to_string())
}
