//! `inforce release`: ends the hold that a restore began (H2).

use anyhow::Result;

use crate::connection::Connection;
use crate::output::Output;

/// Let servers answer again, after a restore that held them
///
/// First repeat every revocation that the restore may have lost. It needs the root token, since the
/// restore may have brought back an administrator who had been dismissed.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  inforce release --cluster demo")]
pub(crate) struct Args {
    /// Confirm that this cluster is the right one, and that no node of another history for which
    /// servers refuse runs, or will again. `inforce status` says when this is needed.
    #[arg(long)]
    other_nodes_are_stopped: bool,
    #[command(flatten)]
    connection: Connection,
}

pub(crate) async fn run(args: Args, output: Output) -> Result<()> {
    let client = args.connection.client()?;
    let reply = if args.other_nodes_are_stopped {
        client.release_over_others().await?
    } else {
        client.release().await?
    };
    output
        .confirm(&reply, format!("Released at position {}. Servers answer again.", reply.position));
    Ok(())
}
