//! Waiting for members to be ready, and saying why when they never are.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use inforce_api::client::Client;
use inforce_api::{NodeState, Status};
use inforce_protocol::Version;
use inforce_worker::{Cache, OpenError, Refusal};
use tokio::time::sleep;

use crate::{Fleet, Node, Process, Relay, Server};

const POLL: Duration = Duration::from_millis(20);
const STATUS_TIMEOUT: Duration = Duration::from_millis(500);

impl Fleet {
    /// Waits until every founding node grants leases and vouches, and a new cluster has its version.
    pub(crate) async fn wait_for_nodes(&self) -> Result<()> {
        for index in 0..self.founders().len() {
            self.wait_for_node(index).await?;
        }
        let client = self.status_client();
        let deadline = Instant::now() + self.config().timeout;
        while client.status().await.is_ok_and(|it| it.version == Version::default()) {
            ensure!(Instant::now() < deadline, "the nodes speak different versions");
            sleep(POLL).await;
        }
        Ok(())
    }

    /// Waits until the node at this place in [`nodes`](Self::nodes) grants leases and vouches.
    pub async fn wait_for_node(&self, index: usize) -> Result<()> {
        let node = &self.nodes()[index];
        let client = self.status_client().only(index);
        let deadline = Instant::now() + self.config().timeout;
        loop {
            let state = client.status().await.map(|status| status.state);
            if matches!(state, Ok(NodeState::Serving)) {
                return Ok(());
            }
            let waited = wait(&node.name, node, deadline).await;
            waited.with_context(|| format!("its last status was {state:?}"))?;
        }
    }

    /// Waits until each of these relays can grant leases.
    pub async fn wait_for_relays(&self, relays: &[Arc<Relay>]) -> Result<()> {
        let deadline = Instant::now() + self.config().timeout;
        for relay in relays {
            let url = relay.url.clone();
            let look = move || is_ready(&url).unwrap_or(false);
            while !tokio::task::spawn_blocking(look.clone()).await? {
                wait(&relay.name, relay, deadline).await?;
            }
        }
        Ok(())
    }

    /// Waits until each of these servers' caches answers checks.
    pub async fn wait_for_servers(&self, servers: &[Arc<Server>]) -> Result<()> {
        let deadline = Instant::now() + self.config().timeout;
        for server in servers {
            let cache = Cache::open(&server.cache);
            while !self.answers(&cache, server)? {
                wait(&server.name, server, deadline).await?;
            }
        }
        Ok(())
    }

    /// Waits for a node that says itself that it leads.
    pub async fn leader(&self) -> Result<Arc<Node>> {
        let client = self.status_client();
        let deadline = Instant::now() + self.config().timeout;
        let leads = |status: Status| status.leader == Some(status.node);
        loop {
            for (index, node) in self.nodes().iter().enumerate() {
                if node.is_running() && client.only(index).status().await.is_ok_and(leads) {
                    return Ok(node.clone());
                }
            }
            ensure!(Instant::now() < deadline, "no node leads");
            sleep(POLL).await;
        }
    }

    /// Another release's cache may have a format that only its own binary reads.
    fn answers(&self, cache: &Cache, server: &Server) -> Result<bool> {
        let status = cache.status();
        let Err(Refusal::Unreadable(OpenError::Format { .. })) = status else {
            return Ok(status.is_ok());
        };
        let mut check = Command::new(&self.config().binary);
        let check = check.args(["check", "a", "b", "c", "--cache"]).arg(&server.cache).output()?;
        // A server without plain grants says so only once it is current.
        let is_scoped = String::from_utf8_lossy(&check.stderr).contains("server's scope");
        Ok(matches!(check.status.code(), Some(0 | 1))
            || (check.status.code() == Some(2) && is_scoped))
    }

    fn status_client(&self) -> Client {
        self.client().with_timeout(STATUS_TIMEOUT)
    }
}

fn is_ready(url: &str) -> io::Result<bool> {
    let mut stream = TcpStream::connect(url.trim_start_matches("http://"))?;
    stream.set_read_timeout(Some(STATUS_TIMEOUT))?;
    stream.write_all(b"GET /readyz HTTP/1.1\r\nhost: localhost\r\nconnection: close\r\n\r\n")?;
    let mut reply = String::new();
    stream.read_to_string(&mut reply)?;
    Ok(reply.starts_with("HTTP/1.1 200"))
}

/// Fails if a member that should run has ended.
pub(crate) fn alive(name: &str, process: &Process) -> Result<()> {
    match process.exit_status() {
        Some(status) => bail!("{name} ended with {status}:\n{}", process.log_tail()),
        None => Ok(()),
    }
}

async fn wait(name: &str, process: &Process, deadline: Instant) -> Result<()> {
    alive(name, process)?;
    ensure!(Instant::now() < deadline, "{name} did not become ready:\n{}", process.log_tail());
    sleep(POLL).await;
    Ok(())
}
