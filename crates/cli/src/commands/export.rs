//! `inforce export`: every grant, or one store, at one position.

use std::path::PathBuf;

use anyhow::Result;
use inforce_api::StoreName;
use serde_json::json;

use crate::connection::Connection;
use crate::download::{copy, save};
use crate::output::Output;

/// Write every grant, as of one position, as CSV; or one store, as changes
#[derive(clap::Args)]
#[command(after_help = "Examples:
  inforce export --cluster demo > grants.csv
  inforce export --out grants.csv --cluster demo
  inforce export --store hospital --out hospital.jsonl --cluster demo")]
pub(crate) struct Args {
    /// Write this store with its models and tuples instead, one change to a line.
    #[arg(long)]
    store: Option<StoreName>,
    /// Write to this file, which appears only once it is complete, and not to standard output.
    #[arg(long, short, value_name = "FILE")]
    out: Option<PathBuf>,
    #[command(flatten)]
    connection: Connection,
}

pub(crate) async fn run(args: Args, output: Output) -> Result<()> {
    let client = args.connection.client()?;
    let mut export = match args.store {
        Some(store) => client.export_store(store).await?,
        None => client.export().await?,
    };
    let Some(path) = args.out else { return copy(&mut export, &mut crate::output::data()).await };
    let position = export.position;
    let origin = export.origin.clone().unwrap_or_default();
    save(export, &path, |_| Ok(())).await?;
    let text = format!("wrote {} as of position {position} of origin {origin}", path.display());
    output.show(&json!({"file": path, "position": position, "origin": origin}), text)
}
