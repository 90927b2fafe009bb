//! Scrubs the audit segments that earlier backups saved, to find which must be downloaded again.
//!
//! Reading a year of trail takes hours, so a backup reads the files that have changed, and then
//! as many of the others as it has time for, going on from where the last backup stopped.

use std::fs;
use std::io;
use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

use inforce_audit::{SegmentMeta, SegmentStore};

/// Names the last segment that was scrubbed. The file's mtime says when that backup ended, by the
/// same clock as the segments' mtimes. Losing the file only restarts the rotation.
const BOOKMARK: &str = ".bookmark";

/// The directory that all the backups in one place share.
#[derive(Clone)]
pub(super) struct SavedSegments(pub(super) PathBuf);

/// What a scan of the directory found.
#[derive(Default)]
pub(super) struct Scan {
    /// The segments that are absent or damaged.
    pub(super) wanted: Vec<SegmentMeta>,
    /// The names of those that were damaged, and have been quarantined.
    pub(super) damaged: Vec<String>,
    /// How many files were read.
    pub(super) checked: usize,
    bookmark: Option<String>,
}

impl SavedSegments {
    /// Looks for each of the `listed` segments, which are oldest first. Of the unchanged ones it
    /// reads at least one, and more until `allowance` is spent. Blocks.
    pub(super) fn scan(&self, listed: &[SegmentMeta], allowance: Duration) -> Scan {
        let bookmark = fs::read_to_string(self.0.join(BOOKMARK)).unwrap_or_default();
        let last_backup = self.modified(BOOKMARK);
        let mut scan = Scan::default();
        let mut unchanged = Vec::new();
        for meta in listed {
            match self.modified(&meta.file_name()) {
                None => scan.wanted.push(*meta),
                Some(time) if last_backup.is_some_and(|last| last <= time) => {
                    self.check(meta, &mut scan);
                }
                Some(_) => unchanged.push(meta),
            }
        }
        let had_their_turn = unchanged.partition_point(|meta| meta.file_name() <= bookmark);
        unchanged.rotate_left(had_their_turn);
        let started = Instant::now();
        for meta in unchanged {
            self.check(meta, &mut scan);
            scan.bookmark = Some(meta.file_name());
            if started.elapsed() >= allowance {
                break;
            }
        }
        scan
    }

    /// Leaves the bookmark. Do it after the downloads, or they will count as changed.
    pub(super) fn close(&self, scan: &Scan) -> io::Result<()> {
        if !self.0.exists() {
            return Ok(());
        }
        fs::write(self.0.join(BOOKMARK), scan.bookmark.as_deref().unwrap_or_default())
    }

    /// A bad file loses its name, so that no later backup counts it should the cluster lack it too.
    fn check(&self, meta: &SegmentMeta, scan: &mut Scan) {
        scan.checked += 1;
        let store = SegmentStore::at(&self.0);
        let Err(error) = store.scrub(meta) else { return };
        // `scrub` has already quarantined a file that it could read.
        if error.kind() != io::ErrorKind::InvalidData {
            store.quarantine(meta);
        }
        scan.damaged.push(meta.file_name());
        scan.wanted.push(*meta);
    }

    fn modified(&self, name: &str) -> Option<SystemTime> {
        fs::metadata(self.0.join(name)).and_then(|file| file.modified()).ok()
    }
}
