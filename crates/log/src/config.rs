//! The settings of a node's replicated log.

use std::num::NonZeroU64;
use std::path::PathBuf;

use inforce_link::{Dialer, NodeAddress};

use crate::WallClock;

/// The longest command: room for a request of 64 MiB and its envelope.
pub const MAX_COMMAND_BYTES: usize = 80 << 20;

/// What a [`Log`](crate::Log) is started with.
#[derive(Clone, Debug)]
pub struct Config {
    /// The directory that holds the log. It may be missing, empty, old or damaged.
    pub data: PathBuf,
    /// A file on a tmpfs, by which a restarted process knows that its disk is intact (D5). Only this
    /// node of this cluster may use the file, and must do so in every run until the machine reboots.
    pub watermark: Option<PathBuf>,
    /// Reaches the other nodes. Its certificate names this one.
    pub dialer: Dialer,
    /// Where to ask for the cluster, whatever the disk remembers. It may include this node.
    pub seeds: Vec<NodeAddress>,
    /// Takes a snapshot after this many entries, instead of the default 50,000 to 125,000.
    pub snapshot_every: Option<NonZeroU64>,
    /// Stamps the entries that this node appends as leader.
    pub clock: WallClock,
}
