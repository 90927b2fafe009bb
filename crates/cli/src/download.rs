//! Saves a download from a node, such as an export or a backup.

use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result};
use inforce_api::client::Export;
use inforce_files::AtomicFile;

/// Writes the download to a file that only its owner can read, and that appears once it
/// has passed `check`.
pub(crate) async fn save(
    mut export: Export,
    path: &Path,
    check: impl FnOnce(&Path) -> Result<()>,
) -> Result<()> {
    let cannot_write = || format!("cannot write {}", path.display());
    let mut file = AtomicFile::create(path).with_context(cannot_write)?;
    copy(&mut export, &mut file).await?;
    check(file.draft_path())?;
    file.commit().with_context(cannot_write)
}

pub(crate) async fn copy(export: &mut Export, out: &mut impl Write) -> Result<()> {
    while let Some(chunk) = export.chunk().await.context("the download is incomplete")? {
        out.write_all(&chunk)?;
    }
    Ok(out.flush()?)
}
