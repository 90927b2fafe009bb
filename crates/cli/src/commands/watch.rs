//! `inforce watch`: the changes as they are made.

use anyhow::{Context, Result};
use inforce_api::{ProblemKind, WatchQuery};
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
    /// The history that the position is in, as `export` or an earlier watch printed it. The
    /// command fails if the cluster has begun a new history since. After any restore, skip or
    /// excuse, --after needs this.
    #[arg(long, requires = "after")]
    origin: Option<String>,
    #[command(flatten)]
    connection: Connection,
}

pub(crate) async fn run(args: Args, output: Output) -> Result<()> {
    let query = WatchQuery { after: args.after.map(Position), origin: args.origin };
    let mut watch = args.connection.client()?.resume_watch(&query).await?;
    loop {
        let entry = match watch.next().await {
            Err(error) if error.kind() == Some(ProblemKind::Gone) => return Err(error.into()),
            entry => entry.with_context(|| {
                let origin = watch.place().origin.unwrap_or_default();
                format!("go on with --after {} --origin {origin}", watch.position())
            })?,
        };
        output.show(&entry, show::describe(&entry, CHANGES_SHOWN))?;
    }
}
