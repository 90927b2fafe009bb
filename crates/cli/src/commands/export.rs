//! `inforce export`: every grant at one position.

use std::io;
use std::path::PathBuf;

use anyhow::Result;
use serde_json::json;

use crate::connection::Connection;
use crate::download::{copy, save};
use crate::output::Output;

/// Write every grant, as of one position, as CSV
#[derive(clap::Args)]
#[command(after_help = "Examples:
  inforce export --cluster demo > grants.csv
  inforce export --out grants.csv --cluster demo")]
pub(crate) struct Args {
    /// Write to this file, which appears only once it is complete, and not to standard output.
    #[arg(long, short, value_name = "FILE")]
    out: Option<PathBuf>,
    #[command(flatten)]
    connection: Connection,
}

pub(crate) async fn run(args: Args, output: Output) -> Result<()> {
    let mut export = args.connection.client()?.export().await?;
    let Some(path) = args.out else { return copy(&mut export, &mut io::stdout()).await };
    let position = export.position;
    save(export, &path, |_| Ok(())).await?;
    let text = format!("wrote {} as of position {position}", path.display());
    output.show(&json!({"file": path, "position": position}), text)
}
