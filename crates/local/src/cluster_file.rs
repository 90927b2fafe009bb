//! `cluster.json`: all that it takes to use a local cluster, or to start one of its members again.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use inforce_link::NodeAddress;
use inforce_protocol::SiteName;
use serde::{Deserialize, Serialize};

use crate::directory::write_private;
use crate::{Fleet, Process};

/// The contents of `cluster.json`.
#[derive(Clone, Serialize, Deserialize)]
pub struct ClusterFile {
    /// The bearer token of the HTTP API.
    pub token: String,
    /// The log nodes.
    pub nodes: Vec<MemberEntry>,
    /// The relays that run apart from the nodes.
    #[serde(default)]
    pub relays: Vec<MemberEntry>,
    /// The servers.
    pub servers: Vec<MemberEntry>,
}

/// A node, a relay or a server in `cluster.json`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MemberEntry {
    /// The name in its certificate.
    pub name: String,
    /// Its process, when the file was written.
    pub pid: Option<u32>,
    /// The command line that starts it.
    pub argv: Vec<String>,
    /// Its state, and nothing else. A relay has none.
    #[serde(default, skip_serializing_if = "is_empty")]
    pub data: PathBuf,
    /// Its credentials.
    pub tls: PathBuf,
    /// Its output.
    pub log: PathBuf,
    /// Its HTTP API.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub url: Option<String>,
    /// Where other members reach a node or a relay.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub address: Option<String>,
    /// Where a server's workers find the region.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cache: Option<PathBuf>,
    /// The site of a relay, or of a server that uses such relays.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub site: Option<SiteName>,
}

fn is_empty(path: &Path) -> bool {
    path.as_os_str().is_empty()
}

impl ClusterFile {
    /// The file's name in a fleet's directory.
    pub const NAME: &str = "cluster.json";

    /// Reads the file in the directory `dir`.
    pub fn read(dir: &Path) -> Result<Self> {
        let path = dir.join(Self::NAME);
        let text = std::fs::read(&path).with_context(|| {
            format!("cannot read {}; `inforce up --dir {}` makes it", path.display(), dir.display())
        })?;
        serde_json::from_slice(&text).with_context(|| format!("{} is damaged", path.display()))
    }
}

impl MemberEntry {
    /// A node's name and address together.
    pub fn node_address(&self) -> Option<NodeAddress> {
        Some(NodeAddress { name: self.name.parse().ok()?, address: self.address.clone()? })
    }

    fn new(name: &str, process: &Process, data: &Path, tls: &Path) -> Self {
        Self {
            name: name.to_owned(),
            pid: process.pid(),
            argv: process.argv(),
            data: data.to_owned(),
            tls: tls.to_owned(),
            log: process.log().to_owned(),
            url: None,
            address: None,
            cache: None,
            site: None,
        }
    }
}

impl Fleet {
    /// Describes the fleet as it is now in its directory's `cluster.json`, for `--cluster`.
    pub fn write_cluster_file(&self) -> Result<ClusterFile> {
        let nodes = self.nodes().iter().map(|node| MemberEntry {
            url: Some(node.url.clone()),
            address: Some(node.address.address.clone()),
            ..MemberEntry::new(&node.name, node, &node.data, &node.tls)
        });
        let relays = self.relays().iter().map(|relay| MemberEntry {
            url: Some(relay.url.clone()),
            address: Some(relay.address.to_string()),
            site: Some(relay.site),
            ..MemberEntry::new(&relay.name, relay, Path::new(""), &relay.tls)
        });
        let servers = self.servers().into_iter().map(|server| MemberEntry {
            url: server.url.clone(),
            cache: Some(server.cache.clone()),
            site: server.site,
            ..MemberEntry::new(&server.name, &server, &server.data, &server.tls)
        });
        let token = self.token().to_owned();
        let file = ClusterFile {
            token,
            nodes: nodes.collect(),
            relays: relays.collect(),
            servers: servers.collect(),
        };
        write_private(&self.dir().join(ClusterFile::NAME), &serde_json::to_vec_pretty(&file)?)?;
        Ok(file)
    }
}
