//! The log's errors, grouped by what the caller should do next.

use std::collections::BTreeSet;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use inforce_protocol::{NodeName, Position};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

/// A proposal that got no position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ProposeError {
    /// It is certain that no log holds the proposal, now or ever.
    #[error("no leader took the change: a majority of the nodes must be up and connected")]
    NotApplied,
    /// The proposal may have committed, or may commit yet.
    #[error("the leader was lost before it answered: the change may or may not have been made")]
    Unknown,
}

/// Why no backup was taken.
#[derive(Clone, Debug, thiserror::Error)]
pub enum BackupError {
    /// Without a leader, nobody knows what a backup must include.
    #[error(transparent)]
    Unanswered(#[from] ProposeError),
    /// This node's log has failed.
    #[error(transparent)]
    Stopped(#[from] Stopped),
}

/// A change of members or of leader that was not confirmed. Asking again is harmless.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ChangeError {
    /// No leader answered.
    #[error(transparent)]
    Unanswered(#[from] ProposeError),
    /// Look at the members again, and decide anew.
    #[error("the members have changed meanwhile")]
    Overtaken,
    /// The leader refused the change, for this reason.
    #[error("{0}")]
    Refused(String),
    /// The node at that address cannot be a member, for this reason. Nothing has changed.
    #[error("{0}")]
    BadAddress(String),
}

impl ChangeError {
    /// What it means for a proposal.
    pub(crate) fn of_proposal(self) -> ProposeError {
        match self {
            Self::Unanswered(error) => error,
            Self::Refused(_) | Self::BadAddress(_) | Self::Overtaken => ProposeError::NotApplied,
        }
    }
}

/// Why [`init`](crate::init), [`restore`](crate::restore) or [`excuse`](crate::excuse()) did nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum OperateError {
    /// A node did not answer. It may still be starting.
    #[error("{node} does not answer: {reason}")]
    Unreachable {
        /// The node.
        node: NodeName,
        /// Why the call failed.
        reason: String,
    },
    /// D3.
    #[error("{0} has a log already, so a cluster exists; to grow it, add a node instead")]
    NotEmpty(NodeName),
    /// The cluster exists on the founder's disk, but does not work yet.
    #[error(
        "the cluster was created, but {0}. Check that each node reaches the others at the \
         addresses given; their logs say whom they cannot reach"
    )]
    NotFormed(String),
    /// A node of the cluster that was backed up may still be granting leases.
    #[error(
        "{0} of the old cluster is still running with its log, or an earlier restore has given it \
         one. Stop every old node first. To repeat a restore that failed, empty every new node"
    )]
    StillRunning(NodeName),
    /// A disk failed, for this reason.
    #[error("{0}")]
    Failed(String),
    /// The list of nodes is empty, or has one name twice.
    #[error("name every node once")]
    BadMembers,
    /// D4: there is nothing to excuse.
    #[error("no node is waiting for {0}")]
    NotAwaited(NodeName),
    /// D4: too few would be left to know what was committed.
    #[error("without {0} no majority remains; bring a node back, or restore a backup")]
    NoMajority(NodeName),
    /// D4: a change that was committed is on no remaining disk.
    #[error(
        "a cache has applied an entry at position {} that the remaining logs lack (they end at {}): \
         going on would lose changes, and may undo revocations. \
         Bring the member back; to accept the loss, add --force",
        seen.0, logged.0
    )]
    WouldLose {
        /// The highest position that a cache has told a node.
        seen: Position,
        /// The end of the highest log.
        logged: Position,
    },
    /// D4: a change may have been committed by these voters alone.
    #[error(
        "{} cannot tell what the cluster had acknowledged, being absent, or having a disk that is \
         empty, damaged, old or of another history. That is a majority, so going on may lose \
         changes, and undo revocations. Bring a good disk back; to accept the loss, add --force",
        crate::status::names(.0)
    )]
    MayLose(BTreeSet<NodeName>),
    /// S1: the position may be mistyped.
    #[error("no node has crashed on the entry at position {}", .0.0)]
    NoCrash(Position),
    /// S1.
    #[error(
        "the entry at position {} may have been acknowledged, or used by a server. Skipping it \
         undoes its change, and any later one that rested on it. Prefer more memory or another \
         release; to skip it anyway, add --accept-loss",
        .0.0
    )]
    MaybeAcknowledged(Position),
    /// S1: the node has most likely met another such entry.
    #[error("{0} stopped before it answered; if its log names another position, skip that one too")]
    SkipInterrupted(NodeName),
    /// D3: every disk is empty, but a cache has applied this position.
    #[error(
        "the nodes are empty, but a server holds a history up to position {}, so they need \
         `inforce restore`. A new cluster has no grants, and every server would deny every check. \
         To discard that history, add --force",
        .0.0
    )]
    NeedsRestore(Position),
}

/// Why a log has stopped. It acknowledges nothing from then on.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Stopped {
    /// A read, a write or a sync failed.
    #[error(
        "the disk under {} failed: {cause}. Nothing unwritten was acknowledged; \
         make room or repair the disk, then start the node again",
        dir.display()
    )]
    Disk {
        /// Where the log lives.
        dir: PathBuf,
        /// What the system said.
        cause: Arc<io::Error>,
    },
    /// The directory is in use, or was written by another version.
    #[error("cannot use {}: {reason}", dir.display())]
    Unusable {
        /// Where the log lives.
        dir: PathBuf,
        /// What stands in the way.
        reason: String,
    },
    /// Raft or the machine gave up.
    #[error("the log has failed: {0}")]
    Failed(String),
    /// S1.
    #[error("`inforce skip` needs this node to be parked; start it again")]
    ForSkip,
    /// D4.
    #[error("`inforce excuse` needs this node to be repairing; start it again")]
    ForExcuse,
    /// D8.
    #[error("{0} leads a later history than this node's, which has no leader; start it again")]
    Superseded(NodeName),
    /// D4.
    #[error(
        "{0} leads without changes that this node has committed, so an excuse or bad disks have \
         lost them; copy its data directory if you want them, and start it again"
    )]
    Diverged(NodeName),
    /// The log's owner stopped it.
    #[error("the log was stopped")]
    Asked,
}

impl Stopped {
    pub(crate) fn disk(dir: impl Into<PathBuf>, cause: io::Error) -> Self {
        Self::Disk { dir: dir.into(), cause: Arc::new(cause) }
    }
}

/// Stops a log from any of its threads. The first reason is kept: later ones are its effects.
#[derive(Clone, Debug, Default)]
pub(crate) struct Halt(watch::Sender<Option<Stopped>>);

impl Halt {
    pub(crate) fn stop(&self, reason: Stopped) {
        self.0.send_modify(|first| _ = first.get_or_insert(reason));
    }

    pub(crate) async fn stopped(&self) -> Stopped {
        let mut reasons = self.0.subscribe();
        let reason = reasons.wait_for(Option::is_some).await;
        reason.ok().and_then(|reason| reason.clone()).unwrap_or(Stopped::Asked)
    }
}
