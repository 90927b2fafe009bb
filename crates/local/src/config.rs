//! The shape of a fleet.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use inforce_protocol::{ClockSetting, LeaseLength};

/// Lets a fault test put a proxy into a link.
pub trait Router: std::fmt::Debug + Send + Sync {
    /// The address that `dialer` must dial to reach `listener`, which is at `to`.
    fn route(&self, dialer: &str, listener: &str, to: SocketAddr) -> std::io::Result<SocketAddr>;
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
    /// A self-signed certificate in PEM, if those arguments have the nodes serve https with it.
    pub http_certificate: Option<String>,
    /// The `--clock` of every member. Without it, they take that of any [`Process`](crate::Process).
    pub clock: Option<ClockSetting>,
    /// The `--longest-lease` of nodes and relays. Without it, that is the lease of [`server`](Self::server).
    pub longest_lease: Option<LeaseLength>,
    /// Required if any member is proxied.
    pub router: Option<Arc<dyn Router>>,
    /// Whether the links between nodes run through the [`Router`].
    pub proxied_nodes: bool,
    /// Sites with relays of their own.
    pub sites: usize,
    /// How many relays each site has.
    pub relays_per_site: usize,
    /// Whether they witness the time, as if each had a host of its own. That is sound here, since the
    /// nodes share their kernel, and so stand still whenever they do.
    pub separate_hosts: bool,
    /// Appended to each of those relays' command lines.
    pub relay_args: Vec<String>,
    /// Whether their links to the nodes run through the [`Router`].
    pub proxied_relays: bool,
    /// The servers to start at once, which are dealt among the sites. More can be added later.
    pub servers: usize,
    /// What those servers are like.
    pub server: ServerConfig,
    /// How long to wait for members to become ready.
    pub timeout: Duration,
}

impl Config {
    pub(crate) fn longest_lease(&self) -> Option<humantime::FormattedDuration> {
        self.longest_lease.or(self.server.lease).map(|it| humantime::format_duration(it.get()))
    }

    /// Three nodes and no server.
    pub fn new(binary: impl Into<PathBuf>, dir: impl Into<PathBuf>) -> Self {
        Self {
            binary: binary.into(),
            dir: dir.into(),
            nodes: 3,
            spare_nodes: 0,
            node_args: Vec::new(),
            http_certificate: None,
            clock: None,
            longest_lease: None,
            router: None,
            proxied_nodes: false,
            sites: 0,
            relays_per_site: crate::usual_relays(false),
            separate_hosts: false,
            relay_args: Vec::new(),
            proxied_relays: false,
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
    /// The site whose relays it uses, counting from 0. Without one, it uses those of the nodes.
    pub site: Option<usize>,
    /// Whether its agent answers checks over HTTP as well.
    pub http: bool,
    /// Whether its links run through the [`Router`].
    pub proxied: bool,
    /// Appended to its agent's command line.
    pub args: Vec<String>,
}

impl Default for ServerConfig {
    fn default() -> Self {
        Self { lease: None, site: None, http: true, proxied: false, args: Vec::new() }
    }
}
