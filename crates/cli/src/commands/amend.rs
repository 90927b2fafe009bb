//! `inforce amend`: says which of two histories is the right one (H1).

use anyhow::Result;
use inforce_api::AmendRequest;
use inforce_protocol::Origin;

use crate::connection::Connection;
use crate::output::Output;

/// Say which history is the right one, when servers know of two
///
/// Servers refuse checks while they know of two histories of which neither has replaced the other.
/// `inforce status` and the agents' logs then name both. Stop the nodes of the wrong one, and run
/// this at the right one, with the root token. It cannot be undone: a node of a replaced history
/// retires as soon as it hears of this.
#[derive(clap::Args)]
#[command(after_help = "Example:
  inforce amend --keep 5f0c1d9e7a3b2c48 --replace 5f0c1d9e11aa90d3 --cluster demo")]
pub(crate) struct Args {
    /// The right history. A node of any other refuses the command.
    #[arg(long, value_name = "HISTORY")]
    keep: Origin,
    /// A history whose nodes are stopped for good.
    #[arg(long, value_name = "HISTORY", value_delimiter = ',', required = true)]
    replace: Vec<Origin>,
    #[command(flatten)]
    connection: Connection,
}

pub(crate) async fn run(args: Args, output: Output) -> Result<()> {
    let replace = args.replace.iter().map(Origin::to_string).collect();
    let request = AmendRequest { keep: args.keep.to_string(), replace };
    let reply = args.connection.client()?.amend(&request).await?;
    output
        .confirm(&reply, format!("History {} replaces {}.", args.keep, request.replace.join(", ")));
    Ok(())
}
