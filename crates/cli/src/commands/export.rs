//! `inforce export`: every grant, or one store, at one position.

use std::path::PathBuf;

use anyhow::Result;
use inforce_api::client::Error;
use inforce_api::{ProblemKind, StoreName};
use serde_json::json;

use crate::connection::Connection;
use crate::download::{copy, save};
use crate::output::{self, Output};

/// Write every grant, or one store, as of one position
///
/// Grants are written as CSV if its three columns say all there is to them. If one expires or
/// somebody is locked out, they are written as changes in JSON, with the expiries and the lock-outs,
/// so that an import gives nobody access who has none here. A store is always written so. Either
/// form marks its end, and no import takes a file that has been cut.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  inforce export --cluster old | inforce import - --cluster new
  inforce export --csv --out grants.csv --cluster demo
  inforce export --store hospital --out hospital.jsonl --cluster demo")]
pub(crate) struct Args {
    /// Write this store with its models and tuples instead, one change to a line.
    /// Its owner gets a report, without the lock-outs.
    #[arg(long)]
    store: Option<StoreName>,
    /// Always write CSV, for a report. It lacks expiries and lock-outs, so its first column is
    /// named `reported_subject`, and no import takes it.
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
    let mut export = if args.csv {
        client.export_for_spreadsheet().await?
    } else {
        match (client.export_for_import(args.store.clone()).await, args.store) {
            (Err(refused), Some(store)) if is_forbidden(&refused) => {
                let report = client.export_report(store).await?;
                let text = "without the right `read` this is a report: it lacks the lock-outs, so no import takes it";
                match output {
                    Output::Text => output::warn(text),
                    Output::Json => output::warn(json!({"warning": text})),
                }
                report
            }
            (export, _) => export?,
        }
    };
    let Some(path) = args.out else { return copy(&mut export, &mut output::data()).await };
    let position = export.position;
    let origin = export.origin.clone().unwrap_or_default();
    save(export, &path, |_| Ok(())).await?;
    let text = format!("wrote {} as of position {position} of origin {origin}", path.display());
    output.confirm(&json!({"file": path, "position": position, "origin": origin}), text);
    Ok(())
}

fn is_forbidden(error: &Error) -> bool {
    error.kind() == Some(ProblemKind::Forbidden)
}
