//! The shape of a fleet.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use inforce_link::NodeAddress;
use inforce_protocol::{ClockSetting, LeaseLength, NodeName};

/// Lets a fault test put a proxy into a link.
pub trait Router: std::fmt::Debug + Send + Sync {
    /// The address that `dialer` must dial to reach `node`, which listens at `to`.
    fn route(&self, dialer: &str, node: NodeName, to: SocketAddr) -> std::io::Result<NodeAddress>;
}

/// The shape of a fleet.
#[derive(Clone, Debug)]
pub struct Config {
    /// The `inforce` that every member runs.
    pub binary: PathBuf,
    /// Holds certificates, data and logs. If a fleet has run here before, it is resumed.
    pub dir: PathBuf,
    /// The nodes that the cluster is created with.
    pub nodes: usize,
    /// Further nodes, which have certificates, ports and routes, but wait to be started and added.
    pub spare_nodes: usize,
    /// Appended to each node's command line.
    pub node_args: Vec<String>,
    /// The `--clock` of every member. Without it, they take that of any [`Process`](crate::Process).
    pub clock: Option<ClockSetting>,
    /// Required if any member is proxied.
    pub router: Option<Arc<dyn Router>>,
    /// Whether the links between nodes run through the [`Router`].
    pub proxied_nodes: bool,
    /// The servers to start at once. More can be added later.
    pub servers: usize,
    /// What those servers are like.
    pub server: ServerConfig,
    /// How long to wait for members to become ready.
    pub timeout: Duration,
}

impl Config {
    /// Three nodes and no server.
    pub fn new(binary: impl Into<PathBuf>, dir: impl Into<PathBuf>) -> Self {
        Self {
            binary: binary.into(),
            dir: dir.into(),
            nodes: 3,
            spare_nodes: 0,
            node_args: Vec::new(),
            clock: None,
            router: None,
            proxied_nodes: false,
            servers: 0,
            server: ServerConfig::default(),
            timeout: Duration::from_secs(120),
        }
    }
}

/// What one server is like.
#[derive(Clone, Debug)]
pub struct ServerConfig {
    /// The lease that its agent asks for.
    pub lease: Option<LeaseLength>,
    /// Whether its agent answers checks over HTTP as well.
    pub http: bool,
    /// Whether its links run through the [`Router`].
    pub proxied: bool,
    /// Appended to its agent's command line.
    pub args: Vec<String>,
}

impl Default for ServerConfig {
    fn default() -> Self {
        Self { lease: None, http: true, proxied: false, args: Vec::new() }
    }
}
