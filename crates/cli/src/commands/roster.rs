//! `inforce roster` and `inforce drain`: changing and stopping nodes while the cluster works.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use inforce_api::client::{self, Client};
use inforce_api::{Drain, ProblemKind, Progress, RosterChange};
use inforce_protocol::{NodeAddress, NodeName};

use crate::connection::Connection;
use crate::output::{Output, warn};

/// Add, remove or replace a node, with no check refused
///
/// Each command returns once its change is complete. If it is interrupted, run it again.
#[derive(clap::Subcommand)]
#[command(after_help = "Example:
  inforce roster replace node-2 node-4=10.0.0.4:7400 --cluster demo")]
pub(crate) enum Command {
    /// Add a node, or change a member's address
    ///
    /// Start it first, with a certificate of its own, an empty directory, and members as --peer. It
    /// counts once it has caught up and every cache reaches it. A member must already answer at its
    /// new address.
    #[command(after_help = "Example:\n  inforce roster add node-4=10.0.0.4:7400 --cluster demo")]
    Add {
        /// The node, at the address that the other nodes and the caches reach it at.
        #[arg(value_name = "NAME=ADDR")]
        node: NodeAddress,
        #[command(flatten)]
        options: Options,
    },
    /// Remove a node, running or not
    ///
    /// Afterwards stop it, and revoke its certificate.
    #[command(after_help = "Example:\n  inforce roster remove node-2 --cluster demo")]
    Remove {
        /// The node.
        node: NodeName,
        #[command(flatten)]
        options: Options,
    },
    /// Add one node and remove another, in a single step
    ///
    /// A node that has only lost its disk needs no replacing: start it again, and it repairs itself.
    #[command(after_help = "Example:
  inforce roster replace node-2 node-4=10.0.0.4:7400 --cluster demo")]
    Replace {
        /// The node that goes, running or not.
        old: NodeName,
        /// The node that comes, already started.
        #[arg(value_name = "NAME=ADDR")]
        new: NodeAddress,
        #[command(flatten)]
        options: Options,
    },
}

/// Wait until a node may be stopped, and move the leadership away from it
///
/// It returns once every other node grants leases and vouches. So in a rolling restart, draining
/// the next node waits until the last one is back. It also waits for up to 5 minutes while another
/// node has been drained and not yet stopped, unless it is forced.
#[derive(clap::Args)]
#[command(after_help = "Example:
  for node in node-1 node-2 node-3; do
    inforce drain $node --cluster demo && ssh $node systemctl restart inforce-node
  done")]
pub(crate) struct DrainArgs {
    /// The node.
    node: NodeName,
    #[command(flatten)]
    options: Options,
}

#[derive(clap::Args)]
#[command(about = None, long_about = None)]
pub(crate) struct Options {
    /// Settle for a bare majority of nodes, even if some caches do not reach them and will refuse.
    /// A removal then also gives up any audit segments that only members which are down can have.
    #[arg(long)]
    force: bool,
    /// How long to wait for nodes and caches to be ready.
    #[arg(long, value_name = "TIME", default_value = "10m", value_parser = humantime::parse_duration)]
    wait_up_to: Duration,
    #[command(flatten)]
    connection: Connection,
}

pub(crate) async fn run(command: Command, output: Output) -> Result<()> {
    let (add, remove, options) = match command {
        Command::Add { node, options } => (Some(node), None, options),
        Command::Remove { node, options } => (None, Some(node), options),
        Command::Replace { old, new, options } => (Some(new), Some(old), options),
    };
    let client = options.connection.client()?;
    let change = RosterChange { add, remove, force: options.force };
    if let Some(name) = remove {
        let members = client.members().await?;
        let is_meant = members.contains(&name) || is_rerun(&client, &change, &members).await?;
        ensure!(is_meant, "{name} is not a member");
    }
    let done = pursue(&options, output, async || client.change_roster(&change).await).await?;
    let names: Vec<&str> = done.roster.iter().map(NodeName::as_str).collect();
    let mut text = format!("The roster is {}.", names.join(", "));
    if let Some(name) = remove {
        text += &format!(" Stop {name}, and revoke its certificate.");
    }
    if names.len().is_multiple_of(2) {
        text += "\nAn even number of nodes survives no more failures than one node fewer.";
    }
    output.confirm(&done, text);
    Ok(())
}

/// Whether a `change` that removes no member has been run before. It may still have to wait for the
/// audit trail. Nodes take the removal of any former member, so a newcomer must be a member already.
async fn is_rerun(client: &Client, change: &RosterChange, members: &[NodeName]) -> Result<bool> {
    if let Some(newcomer) = &change.add {
        return Ok(members.contains(&newcomer.name));
    }
    match client.change_roster(change).await {
        Err(error) if error.kind() == Some(ProblemKind::BadRequest) => Ok(false),
        other => Ok(other.map(|_| true)?),
    }
}

pub(crate) async fn drain(DrainArgs { node, options }: DrainArgs, output: Output) -> Result<()> {
    let client = options.connection.client()?;
    let drain = Drain { node, force: options.force };
    let done = pursue(&options, output, async || client.drain(&drain).await).await?;
    output.show(&done, format!("{node} may be stopped now."))
}

async fn pursue(
    options: &Options,
    output: Output,
    step: impl AsyncFn() -> Result<Progress, client::Error>,
) -> Result<Progress> {
    let started = Instant::now();
    let mut told = String::new();
    loop {
        let progress = step().await?;
        let Some(lack) = progress.waiting_for else { return Ok(progress) };
        if started.elapsed() >= options.wait_up_to {
            bail!("gave up waiting for {lack}; run the command again to go on");
        }
        if output == Output::Text && told != lack {
            warn(format_args!("waiting for {lack}"));
        }
        told = lack;
    }
}
