//! Writing out a file that a node sends.

use std::fs::File;
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result};
use inforce_api::client::Export;
use tempfile::NamedTempFile;

/// Writes a file that only its owner can read, and that appears once it has passed `check`.
pub(crate) async fn save(
    mut export: Export,
    path: &Path,
    check: impl FnOnce(&Path) -> Result<()>,
) -> Result<()> {
    let cannot_write = || format!("cannot write {}", path.display());
    let folder = std::path::absolute(path)?.with_file_name("");
    let mut draft = NamedTempFile::new_in(&folder).with_context(cannot_write)?;
    copy(&mut export, &mut draft).await?;
    draft.as_file().sync_all()?;
    check(draft.path())?;
    draft.persist(path).with_context(cannot_write)?;
    Ok(File::open(folder)?.sync_all()?)
}

pub(crate) async fn copy(export: &mut Export, out: &mut impl Write) -> Result<()> {
    while let Some(chunk) = export.chunk().await.context("the download is incomplete")? {
        out.write_all(&chunk)?;
    }
    Ok(out.flush()?)
}
