//! The nodes, relays and servers of a fleet. Each is also the [`Process`] that runs it.

use std::net::SocketAddr;
use std::ops::Deref;
use std::path::PathBuf;

use inforce_link::NodeAddress;
use inforce_protocol::SiteName;

use crate::Process;

/// A log node.
#[derive(Debug)]
pub struct Node {
    /// `node-1`, `node-2` and so on.
    pub name: String,
    /// Where nodes and caches reach it.
    pub address: NodeAddress,
    /// Its HTTP API.
    pub url: String,
    /// Its credentials.
    pub tls: PathBuf,
    /// Its state, and nothing else.
    pub data: PathBuf,
    pub(crate) process: Process,
}

/// A relay that runs apart from the nodes.
#[derive(Debug)]
pub struct Relay {
    /// `relay-1`, `relay-2` and so on, through all sites.
    pub name: String,
    /// `site-1`, `site-2` and so on.
    pub site: SiteName,
    /// Where caches reach it.
    pub address: SocketAddr,
    /// Its health and metrics.
    pub url: String,
    /// Its credentials.
    pub tls: PathBuf,
    pub(crate) process: Process,
}

/// A server and its agent. For private caches, use its credentials and leave the agent unstarted.
#[derive(Debug)]
pub struct Server {
    /// `server-1`, `server-2` and so on.
    pub name: String,
    /// Its agent's HTTP API, if it has one.
    pub url: Option<String>,
    /// Its credentials.
    pub tls: PathBuf,
    /// Its agent's state, and nothing else.
    pub data: PathBuf,
    /// Where its workers find the region.
    pub cache: PathBuf,
    /// The proxies that it dials instead of the nodes, if it is proxied.
    pub routes: Vec<NodeAddress>,
    /// Its site, unless it uses the nodes' relays.
    pub site: Option<SiteName>,
    /// That site's relays as `NAME=ADDRESS`, with the addresses of proxies if it is proxied.
    pub relays: Vec<String>,
    pub(crate) process: Process,
}

impl Deref for Node {
    type Target = Process;

    fn deref(&self) -> &Process {
        &self.process
    }
}

impl Deref for Relay {
    type Target = Process;

    fn deref(&self) -> &Process {
        &self.process
    }
}

impl Deref for Server {
    type Target = Process;

    fn deref(&self) -> &Process {
        &self.process
    }
}
