//! `inforce backup` and `inforce restore`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow};
use inforce_log::Backup;
use inforce_protocol::MAX_LEASE;
use serde_json::json;

use super::export::save;
use crate::connection::Connection;
use crate::failure::BadInput;
use crate::operator::Operator;
use crate::output::Output;

/// Write the state of a running cluster to a file
///
/// It holds every change acknowledged before the command began, the administrators and their
/// tokens' hashes, and the end of the audit trail. The trail's older volumes never change: copy
/// them afterwards from the folder `audit` in any node's data. Guard both like the cluster itself.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  inforce backup monday.backup --cluster demo")]
pub(crate) struct Args {
    /// It appears only once it is complete and verified.
    file: PathBuf,
    #[command(flatten)]
    connection: Connection,
}

/// Create a new cluster from a backup
///
/// Every change made after the backup is lost, revocations included: people who have lost access
/// since then get it back, until you revoke it again.
///
/// Stop every node of the old cluster for good. Start the new nodes with empty folders, and run
/// this in place of `inforce init`. Agents that are still running refuse checks, and then load the
/// restored state by themselves if one of their --node addresses is a new node's. Put the
/// audit trail's older volumes into the folder `audit` of any one node; the others fetch them.
#[derive(clap::Args)]
#[command(after_help = "Example:
  inforce restore monday.backup --old-nodes-are-stopped --tls tls/operator \\
    --peer node-1=10.0.0.1:7400 --peer node-2=10.0.0.2:7400 --peer node-3=10.0.0.3:7400")]
pub(crate) struct RestoreArgs {
    /// A file that `inforce backup` wrote.
    file: PathBuf,
    /// Confirm that no node of the old cluster runs, or will again. Servers that could still reach
    /// them would go on answering from the old state.
    #[arg(long)]
    old_nodes_are_stopped: bool,
    #[command(flatten)]
    operator: Operator,
}

pub(crate) async fn run(Args { file, connection }: Args, output: Output) -> Result<()> {
    let download = connection.client()?.backup().await?;
    let position = download.position;
    save(download, &file, |draft| open(draft).map(drop)).await?;
    let text = format!("wrote {} as of position {position}", file.display());
    output.show(&json!({"file": file, "position": position}), text)
}

pub(crate) async fn restore(args: RestoreArgs, output: Output) -> Result<()> {
    let backup = open(&args.file).context(BadInput)?;
    let position = backup.position();
    let time = humantime::format_rfc3339_seconds(backup.time()).to_string();
    let warning = format!(
        "Every change after position {position} ({time}) is lost. Access that was revoked since \
         then is granted again, and so are administrators' rights and tokens."
    );
    if !args.old_nodes_are_stopped {
        let advice = "To go on, stop every old node for good and add --old-nodes-are-stopped.";
        return Err(anyhow!("{warning} {advice}").context(BadInput));
    }
    // The old nodes' last leases must have run out before the new cluster acknowledges anything.
    tokio::time::sleep(MAX_LEASE).await;
    args.operator
        .command(async |dialer, nodes| inforce_log::restore(dialer, nodes, &backup).await)
        .await?;
    let text = format!("The cluster is restored.\n{warning} Make those revocations again now.");
    output.show(&json!({"position": position, "time": time, "warning": warning}), text)
}

fn open(file: &Path) -> Result<Backup> {
    Backup::open(file).with_context(|| format!("cannot use {} as a backup", file.display()))
}
