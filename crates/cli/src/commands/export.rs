//! `inforce export`: every grant, or one store, at one position.

mod rows;

use std::fs::File;
use std::io::{Seek, Write};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use anyhow::{Context, Result};
use inforce_api::StoreName;
use inforce_api::client::Export;
use rustix::fs::{OFlags, fcntl_getfl};
use serde_json::json;

use self::rows::WholeRows;
use crate::connection::Connection;
use crate::download::{copy, save};
use crate::output::{self, Output};

/// Ends an export that broke off. No name and no JSON has a NUL, so wherever it falls, no import
/// takes the file.
const INCOMPLETE: &[u8] = b"\0 this export is incomplete\n";

/// Begins the header of a report, which lacks what denies access. So no import takes it.
pub(super) const REPORT: &[u8] = b"reported_";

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
    let export =
        if args.csv { client.export().await } else { client.export_for_import(args.store).await }?;
    let head = if args.csv { REPORT } else { b"" };
    let Some(path) = args.out else { return print(head, export).await };
    let position = export.position;
    let origin = export.origin.clone().unwrap_or_default();
    save(head, export, &path, |_| Ok(())).await?;
    let text = format!("wrote {} as of position {position} of origin {origin}", path.display());
    output.confirm(&json!({"file": path, "position": position, "origin": origin}), text);
    Ok(())
}

async fn print(head: &[u8], export: Export) -> Result<()> {
    let Some(out) = output::unbuffered_data()? else {
        return stream(head, export, &mut output::data()).await;
    };
    // A file that is open for appending cannot be written anywhere else.
    if out.metadata()?.is_file() && !fcntl_getfl(&out)?.contains(OFlags::APPEND) {
        fill(head, export, out).await
    } else {
        stream(head, export, &mut WholeRows::new(out)).await
    }
}

/// A pipe hides the exit code, so a failure must show in the data.
async fn stream(head: &[u8], mut export: Export, out: &mut impl Write) -> Result<()> {
    out.write_all(head)?;
    let copied = copy(&mut export, out).await;
    copied.inspect_err(|_| _ = out.write_all(INCOMPLETE).and_then(|()| out.flush()))
}

/// A kill or a full disk can cut a file anywhere, so its first byte is a NUL until the rest is there.
async fn fill(head: &[u8], mut export: Export, mut file: File) -> Result<()> {
    let mut head = head.to_vec();
    while head.is_empty() {
        let chunk = export.chunk().await.context("the download is incomplete")?;
        head.extend(chunk.context("the download is empty")?);
    }
    let start = file.stream_position()?;
    let first = std::mem::replace(&mut head[0], 0);
    stream(&head, export, &mut file).await?;
    file.sync_data()?;
    Ok(file.write_all_at(&[first], start)?)
}
