//! `inforce node`: one member of the log.

use std::net::SocketAddr;
use std::num::NonZeroU64;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use inforce_http::{Endpoint, Listener, Secret};
use inforce_link::{Credentials, NodeAddress};
use inforce_node::http::{self, Access};
use inforce_node::{Config, Node};
use rustix::process::Signal;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::timeout;

use crate::https::Https;
use crate::output::Output;
use crate::runtime::{become_member, interrupted};

/// Run one log node
///
/// A new cluster's nodes wait for `inforce init`. A node whose disk is empty, old or damaged repairs
/// it from the others by itself.
#[derive(clap::Args)]
#[command(after_help = "Example:
  inforce node --tls tls/node-1 --data /var/lib/inforce --listen 0.0.0.0:7400 \\
    --http 127.0.0.1:7401 --token-file root.token \\
    --peer node-2=10.0.0.2:7400 --peer node-3=10.0.0.3:7400")]
pub(crate) struct Args {
    /// The node's credentials, which name it.
    #[arg(long, value_name = "DIR")]
    tls: PathBuf,
    /// The folder for its log and snapshots.
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// Where other nodes and the caches reach it.
    #[arg(long, value_name = "ADDR")]
    listen: SocketAddr,
    /// Another node, to be asked when the disk knows of none.
    #[arg(long = "peer", value_name = "NAME=ADDR", value_delimiter = ',')]
    peers: Vec<NodeAddress>,
    /// Dial a node at another address than its own.
    #[arg(long = "route", value_name = "NAME=ADDR", value_delimiter = ',')]
    routes: Vec<NodeAddress>,
    /// Take a snapshot, and shorten the log, after this many entries.
    #[arg(long, value_name = "N")]
    snapshot_every: Option<NonZeroU64>,
    /// Where administrators reach it. Beyond loopback it needs --http-cert.
    #[arg(long, value_name = "ADDR")]
    http: Endpoint,
    #[command(flatten)]
    https: Https,
    /// A file that holds the root token, which has every right.
    #[arg(long, value_name = "FILE")]
    token_file: PathBuf,
}

pub(crate) fn run(args: Args, output: Output) -> Result<()> {
    become_member(output)?;
    let threads = std::thread::available_parallelism()?.get().min(MAX_THREADS);
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
    let ended = runtime.block_on(serve(args));
    // Whatever is still running is cut short as a crash would, which the log is built for.
    std::mem::forget(runtime);
    ended
}

/// For HTTP and the log. Leases and feeds have threads of their own.
const MAX_THREADS: usize = 4;

/// A stopping leader spares the writers an election, unless that takes as long as one.
const HAND_OVER_PATIENCE: Duration = Duration::from_millis(500);

async fn serve(args: Args) -> Result<()> {
    let Args { tls, data, listen, peers, routes, snapshot_every, http, https, token_file } = args;
    // Unless it is caught, this signal turns a limit on the size of files into a silent death.
    let _caught = signal(SignalKind::from_raw(Signal::XFSZ.as_raw()))?;
    let (stop, credentials) = (interrupted()?, Credentials::load(&tls)?);
    let access = Access { root: Secret::load(&token_file)? };
    let listener = Listener::bind(&http, https.files())?;
    let node = Node::start(Config { credentials, data, listen, peers, routes, snapshot_every })?;
    tracing::info!(node = %node.name(), %listen, %http, "the node has started");
    tokio::spawn(listener.serve(http::router(node.clone(), access)));
    tokio::select! {
        () = stop => {}
        error = node.log().stopped() => return Err(error.into()),
    }
    if node.log().status().leader == Some(node.name()) {
        _ = timeout(HAND_OVER_PATIENCE, node.log().hand_over_leadership(node.name())).await;
    }
    Ok(())
}
