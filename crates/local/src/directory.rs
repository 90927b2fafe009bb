//! A fleet's directory, and what it remembers in order to be resumed.
//!
//! ```text
//! ca/  tls/NAME/  data/NAME/  logs/NAME.log  token  fleet.json  cluster.json
//! ```

use std::collections::BTreeMap;
use std::fs;
use std::net::SocketAddr;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use inforce_files::{create_dir, lock_dir};
use inforce_link::{Authority, CA_FILE, Identity, MAY_HOLD};
use serde::{Deserialize, Serialize};

use crate::cleanup::Watchdog;
use crate::{ClusterFile, Port};

const MEMORY_FILE: &str = "fleet.json";
const TOKEN_FILE: &str = "token";

/// How long the previous owner of the directory may take to finish dying.
const HANDOVER: Duration = Duration::from_secs(3);

#[derive(Debug, Serialize, Deserialize)]
struct Memory {
    nodes: usize,
    /// Only a cluster that was never created may be initialized, whatever its disks hold (D3).
    created: bool,
    regions: PathBuf,
    ports: BTreeMap<String, u16>,
}

/// A directory that this process alone runs a fleet in.
#[derive(Debug)]
pub(crate) struct Directory {
    path: PathBuf,
    memory: Memory,
    authority: Authority,
    /// Whether this process has made the authority.
    pub(crate) has_new_authority: bool,
    ports: Vec<Port>,
    _regions: Watchdog,
}

impl Directory {
    pub(crate) fn open(path: &Path, nodes: usize) -> Result<Self> {
        create_dir(&path.join("logs"))
            .with_context(|| format!("cannot make {}", path.display()))?;
        let lock = lock_dir(path)
            .with_context(|| format!("a cluster is running in {} already", path.display()))?;
        let memory = Memory::read(path, nodes)?;
        ensure!(memory.nodes == nodes, "the cluster in {path:?} has {} nodes", memory.nodes);
        if path.join(ClusterFile::NAME).exists() {
            fs::remove_file(path.join(ClusterFile::NAME))?;
        }
        let made = fs::DirBuilder::new().recursive(true).mode(0o755).create(&memory.regions);
        made.context("cannot use shared memory")?;
        let _regions = Watchdog::remove(&memory.regions, lock)?;
        let ca = path.join("ca");
        let has_new_authority = !ca.join(CA_FILE).exists();
        let open = if has_new_authority { Authority::create } else { Authority::open };
        let authority = open(&ca)?;
        Ok(Self {
            path: path.to_owned(),
            memory,
            authority,
            has_new_authority,
            ports: Vec::new(),
            _regions,
        })
    }

    pub(crate) fn token_file(&self) -> PathBuf {
        self.path.join(TOKEN_FILE)
    }

    pub(crate) fn token(&self) -> Result<String> {
        if !self.token_file().exists() {
            let [high, low]: [u128; 2] = rand::random();
            write_private(&self.token_file(), format!("{high:032x}{low:032x}").as_bytes())?;
        }
        Ok(fs::read_to_string(self.token_file())?.trim().to_owned())
    }

    /// Issues credentials anew at every start, so that a resumed fleet's have not expired.
    pub(crate) fn tls(&self, name: &str, identity: &Identity) -> Result<PathBuf> {
        self.tls_stating(name, identity, identity.server().map(|_| MAY_HOLD))
    }

    /// The same, with this DNS name beside the identity.
    pub(crate) fn tls_stating(
        &self,
        name: &str,
        identity: &Identity,
        statement: Option<&str>,
    ) -> Result<PathBuf> {
        let tls = self.path.join("tls").join(name);
        let names = Vec::from_iter(statement.map(str::to_owned));
        self.authority.issue_for_hosts(identity, &names, Authority::DEFAULT_LIFETIME, &tls)?;
        Ok(tls)
    }

    pub(crate) fn data(&self, name: &str) -> Result<PathBuf> {
        let data = self.path.join("data").join(name);
        create_dir(&data)?;
        Ok(data)
    }

    pub(crate) fn log(&self, name: &str) -> PathBuf {
        self.path.join("logs").join(format!("{name}.log"))
    }

    pub(crate) fn regions(&self) -> &Path {
        &self.memory.regions
    }

    /// A node's own address is in the log, and a relay's in its servers' command lines, so each must be
    /// the same as before.
    pub(crate) fn link_port(&mut self, name: &str) -> Result<SocketAddr> {
        let port = match self.memory.ports.get(name) {
            Some(&number) => with_timeout(|| Port::claim(number))
                .with_context(|| format!("cannot resume {name}; is it still running?"))?,
            None => Port::any()?,
        };
        Ok(self.keep(name.to_owned(), port))
    }

    /// The same port as before, if that is free.
    pub(crate) fn http_port(&mut self, name: &str) -> Result<SocketAddr> {
        let key = format!("{name}/http");
        let former = self.memory.ports.get(&key).and_then(|&number| Port::claim(number).ok());
        let port = former.map_or_else(Port::any, Ok)?;
        Ok(self.keep(key, port))
    }

    fn keep(&mut self, key: String, port: Port) -> SocketAddr {
        let address = port.address();
        self.memory.ports.insert(key, address.port());
        self.ports.push(port);
        address
    }

    pub(crate) fn is_created(&self) -> bool {
        self.memory.created
    }

    pub(crate) fn note_created(&mut self) -> Result<()> {
        self.memory.created = true;
        self.save()
    }

    pub(crate) fn save(&self) -> Result<()> {
        write_private(&self.path.join(MEMORY_FILE), &serde_json::to_vec_pretty(&self.memory)?)
    }
}

impl Memory {
    fn read(directory: &Path, nodes: usize) -> Result<Self> {
        let path = directory.join(MEMORY_FILE);
        if path.exists() {
            let memory = serde_json::from_slice(&fs::read(&path)?);
            return memory.with_context(|| format!("{} is damaged", path.display()));
        }
        let regions = format!("/dev/shm/inforce-{:08x}", rand::random::<u32>()).into();
        Ok(Self { nodes, created: false, regions, ports: BTreeMap::new() })
    }
}

fn with_timeout<T>(attempt: impl Fn() -> Result<T>) -> Result<T> {
    let deadline = Instant::now() + HANDOVER;
    loop {
        match attempt() {
            Err(_) if Instant::now() < deadline => std::thread::sleep(HANDOVER / 100),
            outcome => return outcome,
        }
    }
}

/// Replaces a file in one step, with one that only its owner can read.
pub(crate) fn write_private(path: &Path, contents: &[u8]) -> Result<()> {
    inforce_files::write(path, contents).with_context(|| format!("cannot write {}", path.display()))
}
