//! A cache's settings: the nodes, the lease length, and where the region and the checkpoint go.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures_util::future::join_all;
use inforce_index::Reader;
use inforce_index::machine::MachineClock;
use inforce_link::Dialer;
use inforce_protocol::{LeaseLength, NodeAddress, SiteName};
use tokio::net::lookup_host;
use tokio::time::timeout;

use crate::Upstream;

/// How long a start waits to learn where the seeds' host names lead.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(1);

/// A cache's settings.
pub struct Config {
    /// Holds the certificate that names the cache's server.
    pub dialer: Dialer,
    /// Seed nodes. The log names the rest.
    pub nodes: Vec<NodeAddress>,
    /// The server's site. Without relays there, the cache takes its leases from the nodes' own.
    pub site: Option<Site>,
    /// A fixed length for its leases. Without one, the length adapts.
    pub lease: Option<LeaseLength>,
    /// The clock that its checks go by.
    pub clock: MachineClock,
    /// Who reads the cache.
    pub layout: Layout,
    /// A directory for the checkpoint. Without one, every start downloads a snapshot.
    pub data: Option<PathBuf>,
    /// Where to pass a snapshot on to caches that load at the same time. Without it, this cache
    /// neither gives one to them nor takes one from them.
    pub share: Option<SocketAddr>,
}

/// A place whose servers share their relays.
#[derive(Clone, Debug)]
pub struct Site {
    /// What each of its relays must prove.
    pub name: SiteName,
    /// Its relays, in any order.
    pub relays: Vec<NodeAddress>,
}

impl Config {
    /// The site's relays.
    pub(crate) fn relays(&self) -> impl Iterator<Item = Upstream> {
        self.site.iter().flat_map(|Site { name, relays }| {
            relays.iter().map(|at| Upstream { site: Some(*name), at: at.clone() })
        })
    }

    /// The site's relays and the seed nodes, each at the address where it is dialed, and at each that this stands for now.
    /// They say which cluster is meant. Only a checkpoint has any use for them.
    pub(crate) async fn seeds(&self) -> Vec<NodeAddress> {
        let nodes = self.nodes.iter().map(|node| self.dialer.route_to(node).unwrap_or(node));
        let relays = self.site.iter().flat_map(|site| &site.relays);
        locate(nodes.chain(relays).filter(|_| self.data.is_some())).await
    }
}

/// Empty if no host has an address, since the names may then lead to any cluster.
pub(crate) async fn locate<'a>(
    nodes: impl Iterator<Item = &'a NodeAddress> + Clone,
) -> Vec<NodeAddress> {
    let found = join_all(nodes.clone().map(addresses)).await.concat();
    if found.is_empty() { found } else { nodes.cloned().chain(found).collect() }
}

/// `node` at each address of its host. A retired seed's host may have none.
async fn addresses(node: &NodeAddress) -> Vec<NodeAddress> {
    let found = timeout(LOOKUP_TIMEOUT, lookup_host(node.address.as_str())).await;
    let found = found.ok().and_then(Result::ok).into_iter().flatten();
    found.map(|at| NodeAddress { name: node.name, address: at.to_string() }).collect()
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
