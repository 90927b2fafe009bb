//! Atomic file replacement: write, sync, rename, sync the directory. A crash leaves old or new.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use tempfile::NamedTempFile;

use crate::{sync_dir, timed};

const DRAFT_PREFIX: &str = "draft-";

/// The next contents of a file. Until they are committed they are a draft beside the file, under a
/// name that no other writer has. Dropping the draft removes it.
#[derive(Debug)]
pub struct AtomicFile {
    draft: NamedTempFile,
    target: PathBuf,
}

impl AtomicFile {
    /// Begins an empty draft of `target`, with mode 0600.
    pub fn create(target: &Path) -> io::Result<Self> {
        let directory = std::path::absolute(target)?.with_file_name("");
        let draft = NamedTempFile::with_prefix_in(DRAFT_PREFIX, directory)?;
        Ok(Self { draft, target: target.to_owned() })
    }

    /// The file that it is to replace.
    pub fn target(&self) -> &Path {
        &self.target
    }

    /// The open draft.
    pub fn file(&self) -> &File {
        self.draft.as_file()
    }

    /// Where the draft is, so that it can be verified before it is committed.
    pub fn draft_path(&self) -> &Path {
        self.draft.path()
    }

    /// Makes what has been written to the draft durable.
    pub fn sync(&self) -> io::Result<()> {
        timed(&self.target, || self.file().sync_all())
    }

    /// Replaces the target, durably.
    pub fn commit(self) -> io::Result<()> {
        let directory = self.draft_path().with_file_name("");
        self.sync()?;
        self.commit_unsynced()?;
        sync_dir(&directory)
    }

    /// Replaces the target, which a power cut may then leave old or damaged. This is for a file
    /// that is only a shortcut, and whose reader notices damage.
    pub fn commit_unsynced(self) -> io::Result<()> {
        self.draft.persist(self.target).map(drop).map_err(|failed| failed.error)
    }
}

impl Write for AtomicFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        timed(&self.target, || self.draft.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.draft.flush()
    }
}

/// Replaces `target` with a private file that holds `contents`, atomically and durably.
pub fn write(target: &Path, contents: impl AsRef<[u8]>) -> io::Result<()> {
    let mut file = AtomicFile::create(target)?;
    file.write_all(contents.as_ref())?;
    file.commit()
}

/// Removes the drafts that a crash left. The caller must hold the directory's lock.
pub fn remove_drafts(directory: &Path) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let name = entry.file_name();
        // The directory may be one that also holds somebody's own `draft-report.txt`.
        let random = name.to_str().and_then(|name| name.strip_prefix(DRAFT_PREFIX));
        if random.is_some_and(|it| it.len() == 6 && it.chars().all(char::is_alphanumeric)) {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_writers_of_one_file_never_mix_their_bytes() {
        let directory = tempfile::tempdir().unwrap();
        let target = directory.path().join("state");
        let mut slow = AtomicFile::create(&target).unwrap();
        slow.write_all(b"old head, ").unwrap();
        write(&target, "new head, new body").unwrap();
        slow.write_all(b"old body").unwrap();
        assert_eq!(fs::read_to_string(&target).unwrap(), "new head, new body");
        slow.commit().unwrap();
        assert_eq!(fs::read_to_string(&target).unwrap(), "old head, old body");
    }

    #[test]
    fn only_drafts_are_swept_away() {
        let directory = tempfile::tempdir().unwrap();
        let kept = directory.path().join("draft-report.txt");
        write(&kept, "").unwrap();
        let crashed = AtomicFile::create(&kept).unwrap();
        remove_drafts(directory.path()).unwrap();
        assert!(kept.exists() && !crashed.draft_path().exists());
    }
}
