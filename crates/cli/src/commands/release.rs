//! `inforce release`: ends the hold that a restore began (H2).

use anyhow::Result;

use crate::connection::Connection;
use crate::output::Output;

/// Let servers answer again, after a restore that held them
///
/// First repeat every revocation that the restore may have lost. It needs the root token, since the
/// restore may have brought back an administrator who had been dismissed.
///
/// It is refused while the cluster allows more than the latest state that the restore could read, or
/// something else shows that somebody may be back in.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  inforce release --cluster demo")]
pub(crate) struct Args {
    /// Release although a refusal has listed doubts, since you have seen to them.
    #[arg(long)]
    accept_doubts: bool,
    #[command(flatten)]
    connection: Connection,
}

pub(crate) async fn run(args: Args, output: Output) -> Result<()> {
    let client = args.connection.client()?;
    let reply = match args.accept_doubts {
        true => client.release_despite_doubts().await?,
        false => client.release().await?,
    };
    let effect = match client.status().await {
        Ok(status) if status.rehearsal => "This cluster is a REHEARSAL: no server follows it.",
        _ => "Servers answer again.",
    };
    output.confirm(&reply, format!("Released at position {}. {effect}", reply.position));
    Ok(())
}
