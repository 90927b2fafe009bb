//! `inforce restore`: a new cluster from a backup.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow};
use inforce_audit::SegmentStore;
use inforce_link::{Dialer, NodeAddress};
use inforce_protocol::{MAX_LEASE, Position};
use serde_json::json;

use super::backup::{SEGMENTS_DIR, open};
use crate::failure::BadInput;
use crate::operator::Operator;
use crate::output::{Output, count};

/// Create a new cluster from a backup
///
/// Every change made after the backup is lost, revocations included: people who have lost access
/// since then get it back, until you revoke it again.
///
/// Stop every node of the old cluster for good. Start the new nodes with empty directories, and run
/// this in place of `inforce init`. Agents that are still running refuse checks, and then load the
/// restored state by themselves if one of their --node addresses is a new node's.
#[derive(clap::Args)]
#[command(after_help = "Example:
  inforce restore monday.backup --old-nodes-are-stopped --tls tls/operator \\
    --peer node-1=10.0.0.1:7400 --peer node-2=10.0.0.2:7400 --peer node-3=10.0.0.3:7400")]
pub(crate) struct Args {
    /// A file that `inforce backup` wrote, with its directory `audit-volumes` beside it.
    file: PathBuf,
    /// Confirm that no node of the old cluster runs, or will again. Servers that could still reach
    /// them would go on answering from the old state.
    #[arg(long)]
    old_nodes_are_stopped: bool,
    #[command(flatten)]
    operator: Operator,
}

pub(crate) async fn run(args: Args, output: Output) -> Result<()> {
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
    let dir = args.file.with_file_name(SEGMENTS_DIR);
    let restoring = args.operator.command(async |dialer, nodes| {
        inforce_log::restore(dialer, nodes, &backup).await?;
        Ok(restore_segments(dialer, nodes, &dir, position).await)
    });
    let by_hand = "Copy them into the directory `audit` of any one node.";
    let missing = restoring.await?.with_context(|| {
        format!("The cluster is restored, but not its audit segments. {by_hand} {warning}")
    })?;
    let mut text = format!("The cluster is restored.\n{warning} Make those revocations again now.");
    if missing > 0 {
        let (segments, dir) = (count(missing, "segment"), dir.display());
        text +=
            &format!("\nThe audit trail lacks {segments}, absent from {dir} or damaged. {by_hand}");
    }
    let json = json!({"position": position, "time": time, "warning": warning, "audit_volumes_missing": missing});
    output.show(&json, text)
}

/// Gives every node the segments, and says how many none of them has. One node is enough, since
/// the others fetch from it.
async fn restore_segments(
    dialer: &Dialer,
    nodes: &[NodeAddress],
    dir: &Path,
    position: Position,
) -> Result<usize> {
    let mut outcome = Err(anyhow!("no node was named"));
    for node in nodes {
        let uploaded =
            inforce_node::upload_segments(dialer, node, &SegmentStore::at(dir), position).await;
        outcome = outcome.or(uploaded.map_err(Into::into));
    }
    outcome
}
