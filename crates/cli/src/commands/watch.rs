//! `inforce watch`: the changes as they are made.

use anyhow::{Context, Result};
use inforce_protocol::Position;

use super::audit::show::{self, CHANGES_SHOWN};
use crate::connection::Connection;
use crate::output::Output;

/// Follow the changes as they are made, with none left out
///
/// It goes on through the failure of any node.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  inforce watch --cluster demo
  inforce watch --after 17 --json --cluster demo")]
pub(crate) struct Args {
    /// Start right after this position, such as an export's, and not now.
    #[arg(long, value_name = "POSITION")]
    after: Option<u64>,
    #[command(flatten)]
    connection: Connection,
}

pub(crate) async fn run(args: Args, output: Output) -> Result<()> {
    let mut watch = args.connection.client()?.watch(args.after.map(Position)).await?;
    loop {
        let entry = watch.next().await;
        let entry = entry.with_context(|| format!("go on with --after {}", watch.position()))?;
        output.show(&entry, show::describe(&entry, CHANGES_SHOWN))?;
    }
}
