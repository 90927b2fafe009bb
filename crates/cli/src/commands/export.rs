//! `inforce export`: every grant, or one store, at one position.

use std::io::Write;
use std::path::PathBuf;

use anyhow::Result;
use inforce_api::StoreName;
use inforce_api::client::Export;
use serde_json::json;

use crate::connection::Connection;
use crate::download::{copy, save};
use crate::output::Output;

/// Ends an export that broke off. No name and no JSON has a NUL, so wherever it falls, no import
/// takes the file.
const INCOMPLETE: &[u8] = b"\0 this export is incomplete\n";

/// Write every grant, or one store, as of one position
///
/// Grants are written as CSV if its three columns say all there is to them. If one expires or
/// somebody is locked out, they are written as changes in JSON, with the expiries and the lock-outs,
/// so that an import gives nobody access who has none here. A store is always written so.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  inforce export --cluster old | inforce import - --cluster new
  inforce export --csv --out grants.csv --cluster demo
  inforce export --store hospital --out hospital.jsonl --cluster demo")]
pub(crate) struct Args {
    /// Write this store with its models and tuples instead, one change to a line.
    #[arg(long)]
    store: Option<StoreName>,
    /// Always write CSV, for a report. It lacks expiries and lock-outs, so do not import it.
    #[arg(long, conflicts_with = "store")]
    csv: bool,
    /// Write to this file, which appears only once it is complete, and not to standard output.
    #[arg(long, short, value_name = "FILE")]
    out: Option<PathBuf>,
    #[command(flatten)]
    connection: Connection,
}

pub(crate) async fn run(args: Args, output: Output) -> Result<()> {
    let client = args.connection.client()?;
    let export =
        if args.csv { client.export().await } else { client.export_for_import(args.store).await }?;
    let Some(path) = args.out else { return stream(export, &mut crate::output::data()).await };
    let position = export.position;
    let origin = export.origin.clone().unwrap_or_default();
    save(export, &path, |_| Ok(())).await?;
    let text = format!("wrote {} as of position {position} of origin {origin}", path.display());
    output.confirm(&json!({"file": path, "position": position, "origin": origin}), text);
    Ok(())
}

/// A pipe hides the exit code, so a failure must show in the data.
async fn stream(mut export: Export, out: &mut impl Write) -> Result<()> {
    copy(&mut export, out).await.inspect_err(|_| _ = out.write_all(INCOMPLETE))
}
