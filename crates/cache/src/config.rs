//! A cache's settings: the nodes, the lease length, and where the region and the checkpoint go.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use inforce_index::Reader;
use inforce_link::Dialer;
use inforce_protocol::{LeaseLength, NodeAddress};

/// A cache's settings.
pub struct Config {
    /// Holds the certificate that names the cache's server.
    pub dialer: Dialer,
    /// Seed nodes. The log names the rest.
    pub nodes: Vec<NodeAddress>,
    /// A fixed length for its leases. Without one, the length adapts.
    pub lease: Option<LeaseLength>,
    /// Who reads the cache.
    pub layout: Layout,
    /// A directory for the checkpoint. Without one, every start downloads a snapshot.
    pub data: Option<PathBuf>,
    /// Where to pass a snapshot on to caches that load at the same time. Without it, this cache
    /// neither gives one to them nor takes one from them.
    pub share: Option<SocketAddr>,
}

impl Config {
    /// The seed nodes, each at the address where it is dialed. They say which cluster is meant.
    pub(crate) fn seeds(&self) -> Vec<NodeAddress> {
        self.nodes.iter().map(|node| self.dialer.route_to(node).unwrap_or(node).clone()).collect()
    }
}

/// Who reads a cache.
pub enum Layout {
    /// Every worker that opens this path, which should be in shared memory.
    Shared(PathBuf),
    /// This process alone. Each incarnation's region is handed to the function.
    Private(Box<dyn Fn(Reader) + Send + Sync>),
}

impl Layout {
    pub(crate) fn path(&self) -> Option<&Path> {
        match self {
            Self::Shared(path) => Some(path),
            Self::Private(_) => None,
        }
    }
}
