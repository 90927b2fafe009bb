//! What a run keeps while Raft runs.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use tokio::sync::Notify;

use crate::net::Spares;

/// What the tasks around Raft tell each other, and the locks by which they take turns.
#[derive(Default)]
pub(crate) struct Running {
    /// How many appends and snapshots this run has answered (D6).
    pub(super) answered: AtomicU64,
    /// The last term whose leader's entries may go straight to Raft.
    pub(crate) prepared_term: AtomicU64,
    /// The last term that this node has given up as its leader.
    pub(crate) resigned_term: AtomicU64,
    /// Held while a leader's snapshot is fetched, so that its retries do not fetch another.
    pub(crate) installing: tokio::sync::Mutex<()>,
    /// Held while this node, as leader, changes the members.
    pub(crate) changing: Arc<tokio::sync::Mutex<()>>,
    /// Wakes the fast failover when a connection from the leader ends.
    pub(crate) leader_hung_up: Notify,
    pub(crate) spares: Spares,
}
