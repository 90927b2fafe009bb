//! The operator's side of founding a history, by `init` or by `restore`.
//!
//! The command first gives the servers time to tell the empty nodes which histories they know. Only
//! then does it draw the new history's name, so no two foundings can replace each other. It gives
//! the record to every node before the history exists on any, so that a server hears of it from
//! whichever node it reaches, even one that never gets as far as loading the state.

use std::time::Duration;

use inforce_link::{Dialer, LinkError, NodeAddress, Purpose};
use inforce_log::{Backup, FirstEntry, OperateError, Restoration};
use inforce_protocol::{FoundingRecord, Origin, RecordRequest};
use inforce_state::FoundingKind;
use inforce_state::command::Command;
use serde::de::DeserializeOwned;
use tokio::time::timeout;

/// Enough for a dial, and for the syncs of a slow disk.
const ASK_TIMEOUT: Duration = Duration::from_secs(20);

/// A history that is about to be founded. Keep it for every attempt, so that all have one record.
#[derive(Clone, Debug)]
pub struct Plan {
    pub(crate) id: u64,
    pub(crate) kind: FoundingKind,
    pub(crate) record: FoundingRecord,
}

impl Plan {
    /// For an [`init`] that `replaces` some histories.
    pub fn of_init(kind: FoundingKind, replaces: Vec<Origin>) -> Self {
        let id = rand::random();
        Self { id, kind, record: FoundingRecord { history: Origin(id), replaces } }
    }
}

/// Listens for servers at the empty `nodes`, and returns the histories that they know of. Unless
/// the operator has said that those are to be `replaced`, there must be none (D3).
///
/// A history that still serves is replaced only by a restore whose `source` is of the same cluster.
/// That has looked for the old nodes itself, so they must be beyond the operator's reach.
pub async fn histories_to_replace(
    dialer: &Dialer,
    nodes: &[NodeAddress],
    replaced: bool,
    source: Option<Origin>,
) -> Result<Vec<Origin>, OperateError> {
    let is_any_served = inforce_log::listen_for_caches(dialer, nodes, replaced).await?;
    let mut histories = Vec::new();
    for node in nodes {
        let mut listed: Vec<Origin> = ask(dialer, node, RecordRequest::List).await?;
        listed.retain(|it| !histories.contains(it));
        histories.extend(listed);
    }
    let is_own = |source: Origin| histories.iter().all(|it| source.is_same_cluster(*it));
    if is_any_served && !source.is_some_and(is_own) {
        return Err(OperateError::Failed(
            "a server that dials these nodes is still being served by others, which this would \
             retire; stop those nodes first, or take these off the servers' lists"
                .to_owned(),
        ));
    }
    match histories.first().filter(|_| !replaced) {
        Some(history) => Err(OperateError::Failed(format!(
            "a server or a node knows of the history {history}, so these nodes may need `inforce \
             restore`; if that history was a trial or an `init` that failed, add --force"
        ))),
        None => Ok(histories),
    }
}

/// Creates a cluster of the empty `nodes`, and returns once it takes requests.
pub async fn init(dialer: &Dialer, nodes: &[NodeAddress], plan: &Plan) -> Result<(), OperateError> {
    announce(dialer, nodes, plan).await?;
    let command = Command::Found(plan.kind, plan.record.replaces.clone()).encode();
    inforce_log::init(dialer, nodes, Some(FirstEntry { run_id: plan.id, command })).await
}

/// Creates a cluster of the empty `nodes` from what [`Replay::finish`](crate::Replay::finish) made.
pub async fn restore(
    dialer: &Dialer,
    nodes: &[NodeAddress],
    backup: &Backup,
    plan: &Plan,
) -> Result<(), OperateError> {
    let restoration =
        Restoration { id: plan.id, is_rehearsal: plan.kind == FoundingKind::Rehearsal };
    inforce_log::restore(dialer, nodes, backup, restoration, announce(dialer, nodes, plan)).await
}

async fn announce(dialer: &Dialer, nodes: &[NodeAddress], plan: &Plan) -> Result<(), OperateError> {
    for node in nodes.iter().filter(|_| plan.kind == FoundingKind::Ordinary) {
        if !ask::<bool>(dialer, node, RecordRequest::Announce(plan.record.clone())).await? {
            return Err(OperateError::Failed(format!(
                "{} has not taken the founding record: it has a log by now, or cannot write to its disk",
                node.name
            )));
        }
    }
    Ok(())
}

async fn ask<Reply: DeserializeOwned>(
    dialer: &Dialer,
    node: &NodeAddress,
    request: RecordRequest,
) -> Result<Reply, OperateError> {
    let asking = async {
        let mut link = dialer.dial(node, Purpose::Records).await?;
        link.send(&request).await?;
        link.receive().await
    };
    let reply = timeout(ASK_TIMEOUT, asking).await.unwrap_or(Err(LinkError::TimedOut));
    reply.map_err(|error| OperateError::Unreachable { node: node.name, reason: error.to_string() })
}
