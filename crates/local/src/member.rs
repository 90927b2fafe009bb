//! The nodes and servers of a fleet. Each is also the [`Process`] that runs it.

use std::ops::Deref;
use std::path::PathBuf;

use inforce_link::NodeAddress;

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
    pub(crate) process: Process,
}

impl Deref for Node {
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
