//! The flags of commands such as `init` that need no leader, and so authenticate by certificate.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use inforce_link::{Credentials, Dialer, NodeAddress};
use inforce_log::OperateError;

const RETRY_BACKOFF: Duration = Duration::from_millis(50);

/// How to reach the nodes' own ports.
#[derive(clap::Args)]
#[command(about = None, long_about = None)]
pub(crate) struct Operator {
    /// An operator's credentials, or a node's.
    #[arg(long, value_name = "DIR")]
    pub(crate) tls: PathBuf,
    /// Every node, at the address that the other nodes and the caches reach it at.
    #[arg(long = "peer", value_name = "NAME=ADDR", value_delimiter = ',', required = true)]
    pub(crate) peers: Vec<NodeAddress>,
    /// Dial a node at another address than its own.
    #[arg(long = "route", value_name = "NAME=ADDR", value_delimiter = ',')]
    routes: Vec<NodeAddress>,
    /// How long to wait for nodes that are still starting.
    #[arg(long, value_name = "TIME", default_value = "30s", value_parser = humantime::parse_duration)]
    timeout: Duration,
}

impl Operator {
    /// Sends a command to the nodes, and retries while a node that is needed does not answer.
    pub(crate) async fn command<T>(
        &self,
        give: impl AsyncFn(&Dialer, &[NodeAddress]) -> Result<T, OperateError>,
    ) -> Result<T> {
        let dialer = Dialer::new(Credentials::load(&self.tls)?, self.routes.clone());
        let started = Instant::now();
        loop {
            match give(&dialer, &self.peers).await {
                Err(OperateError::Unreachable { .. }) if started.elapsed() < self.timeout => {
                    tokio::time::sleep(RETRY_BACKOFF).await;
                }
                outcome => return Ok(outcome?),
            }
        }
    }
}
