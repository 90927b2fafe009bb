//! The flags of commands for nodes that have no cluster behind them, and so go by certificate.

use std::path::PathBuf;

use anyhow::Result;
use inforce_link::{Credentials, Dialer, NodeAddress};

/// How to reach the nodes' own ports.
#[derive(clap::Args)]
#[command(about = None, long_about = None)]
pub(crate) struct Operator {
    /// An operator's credentials, or a node's.
    #[arg(long, value_name = "DIR")]
    tls: PathBuf,
    /// Every node, at the address that the other nodes and the caches reach it at.
    #[arg(long = "peer", value_name = "NAME=ADDR", value_delimiter = ',', required = true)]
    pub(crate) peers: Vec<NodeAddress>,
    /// Dial a node at another address than its own.
    #[arg(long = "route", value_name = "NAME=ADDR", value_delimiter = ',')]
    routes: Vec<NodeAddress>,
}

impl Operator {
    pub(crate) fn dialer(&self) -> Result<Dialer> {
        Ok(Dialer::new(Credentials::load(&self.tls)?, self.routes.clone()))
    }
}
