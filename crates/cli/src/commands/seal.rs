//! `inforce seal`: the last change that a cluster accepts (H3).

use anyhow::{Result, anyhow};

use crate::connection::Connection;
use crate::failure::BadInput;
use crate::output::Output;

/// Make a cluster refuse every further change, before moving it by a restore
///
/// Checks go on, but nobody's access can be revoked until the restore is done. A seal is the only
/// proof that an archive has every change, so that none has to be repeated before `inforce release`.
/// It needs the root token.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  inforce seal --for-good --cluster demo")]
pub(crate) struct Args {
    /// Confirm that only a restore can undo this.
    #[arg(long)]
    for_good: bool,
    #[command(flatten)]
    connection: Connection,
}

pub(crate) async fn run(args: Args, output: Output) -> Result<()> {
    if !args.for_good {
        let advice =
            "a sealed cluster never accepts a change again; if you mean it, add --for-good";
        return Err(anyhow!(advice).context(BadInput));
    }
    let reply = args.connection.client()?.seal().await?;
    let next =
        "Take a backup, stop the nodes, and run `inforce restore --replay` and `inforce release`.";
    output.confirm(&reply, format!("Sealed at position {}. {next}", reply.position));
    Ok(())
}
