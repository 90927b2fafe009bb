//! The audit volumes that earlier backups saved, and which of them can be relied on.
//!
//! Reading a year of trail takes hours, so a backup reads the files that have changed, and then
//! as many of the others as it has time for, going on from where the last backup stopped.

use std::fs;
use std::io;
use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

use inforce_audit::{SegmentMeta, SegmentStore};

/// Holds the name of the last volume that was read in turn. Its own time says when that backup
/// ended, by the same clock as the volumes' times. Losing it only starts the turns again.
const BOOKMARK: &str = ".bookmark";

/// The folder that all the backups in one place share.
#[derive(Clone)]
pub(super) struct Folder(pub(super) PathBuf);

/// What a look at the folder found.
#[derive(Default)]
pub(super) struct Survey {
    /// The volumes that are absent or damaged.
    pub(super) wanted: Vec<SegmentMeta>,
    /// The names of those that were damaged, and have been set aside.
    pub(super) damaged: Vec<String>,
    /// How many files were read.
    pub(super) checked: usize,
    bookmark: Option<String>,
}

impl Folder {
    /// Looks for each of the `listed` volumes, which are oldest first. Of the unchanged ones it
    /// reads at least one, and more until `allowance` is spent. Blocks.
    pub(super) fn survey(&self, listed: &[SegmentMeta], allowance: Duration) -> Survey {
        let bookmark = fs::read_to_string(self.0.join(BOOKMARK)).unwrap_or_default();
        let last_backup = self.modified(BOOKMARK);
        let (mut survey, mut unchanged) = (Survey::default(), Vec::new());
        for spine in listed {
            match self.modified(&spine.file_name()) {
                None => survey.wanted.push(*spine),
                Some(time) if last_backup.is_some_and(|last| last <= time) => {
                    self.check(spine, &mut survey);
                }
                Some(_) => unchanged.push(spine),
            }
        }
        let had_their_turn = unchanged.partition_point(|spine| spine.file_name() <= bookmark);
        unchanged.rotate_left(had_their_turn);
        let started = Instant::now();
        for spine in unchanged {
            self.check(spine, &mut survey);
            survey.bookmark = Some(spine.file_name());
            if started.elapsed() >= allowance {
                break;
            }
        }
        survey
    }

    /// Saves `file`, or fails with `InvalidData` if it is not the volume that `spine` names. Blocks.
    pub(super) fn keep(&self, spine: &SegmentMeta, file: &[u8]) -> io::Result<()> {
        SegmentStore::at(&self.0).accept(spine, file)
    }

    /// Leaves the bookmark. Do it after the downloads, or they will count as changed.
    pub(super) fn close(&self, survey: &Survey) -> io::Result<()> {
        if !self.0.exists() {
            return Ok(());
        }
        fs::write(self.0.join(BOOKMARK), survey.bookmark.as_deref().unwrap_or_default())
    }

    /// A bad file loses its name, so that no later backup counts it should the cluster lack it too.
    fn check(&self, spine: &SegmentMeta, survey: &mut Survey) {
        survey.checked += 1;
        let shelf = SegmentStore::at(&self.0);
        let Err(error) = shelf.scrub(spine) else { return };
        // `inspect` has seen to a file that it could read.
        if error.kind() != io::ErrorKind::InvalidData {
            shelf.quarantine(spine);
        }
        survey.damaged.push(spine.file_name());
        survey.wanted.push(*spine);
    }

    fn modified(&self, name: &str) -> Option<SystemTime> {
        fs::metadata(self.0.join(name)).and_then(|file| file.modified()).ok()
    }
}
