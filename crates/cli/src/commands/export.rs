//! `inforce export`: every grant at one position.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use inforce_api::client::Export;
use serde_json::json;
use tempfile::NamedTempFile;

use crate::connection::Connection;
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
    save(export, &path, async |_| Ok(())).await?;
    let text = format!("wrote {} as of position {position}", path.display());
    output.show(&json!({"file": path, "position": position}), text)
}

/// Writes a file that only its owner can read, and that appears once it has passed `check`.
pub(super) async fn save(
    mut export: Export,
    path: &Path,
    check: impl AsyncFnOnce(&Path) -> Result<()>,
) -> Result<()> {
    let cannot_write = || format!("cannot write {}", path.display());
    let folder = std::path::absolute(path)?.with_file_name("");
    let mut draft = NamedTempFile::new_in(&folder).with_context(cannot_write)?;
    copy(&mut export, &mut draft).await?;
    draft.as_file().sync_all()?;
    check(draft.path()).await?;
    draft.persist(path).with_context(cannot_write)?;
    Ok(File::open(folder)?.sync_all()?)
}

async fn copy(export: &mut Export, out: &mut impl Write) -> Result<()> {
    while let Some(chunk) = export.chunk().await.context("the download is incomplete")? {
        out.write_all(&chunk)?;
    }
    Ok(out.flush()?)
}
