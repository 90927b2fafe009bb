//! Saves the ranges that lead up to a snapshot, so that they survive a restart.
//!
//! Replaying the log makes only the ranges after the snapshot. Without the earlier ones, a power cut
//! soon after a snapshot would leave every cache's checkpoint useless, and the whole fleet would
//! download the state at once. The file is only a shortcut: if it is missing, damaged, or belongs to
//! another snapshot or release, it is ignored.

use std::io;
use std::path::{Path, PathBuf};

use inforce_protocol::{LogPrefix, Position, Range, Version};

use crate::{WINDOW_BYTES, Window};

const DIRECTORY: &str = "feed";
const FILE: &str = "ranges";
const MAGIC: &str = "inforce ranges 3\n";

/// About twice what a cache lets its checkpoint fall behind, as the window weighs ranges.
pub(super) const SAVED_BYTES: usize = 32 << 20;

/// The version of the ranges, which the oldest caches read, the snapshot's history, the position
/// before the first range, and the ranges.
type Contents = (Version, LogPrefix, Position, Vec<Range>);

#[derive(Clone)]
pub(super) struct SavedRanges {
    directory: PathBuf,
}

impl SavedRanges {
    pub(super) fn open(data: &Path) -> io::Result<Self> {
        let directory = data.join(DIRECTORY);
        inforce_files::create_dir(&directory)?;
        Ok(Self { directory })
    }

    /// Saves the `ranges` that lead from `start` to the end of `history`. Blocks.
    pub(super) fn save(
        &self,
        history: &LogPrefix,
        start: Position,
        ranges: Vec<Range>,
    ) -> io::Result<()> {
        let contents: Contents = (Version::OLDEST, history.clone(), start, ranges);
        let body = postcard::to_stdvec(&contents).map_err(io::Error::other)?;
        inforce_files::remove_drafts(&self.directory)?;
        inforce_files::write_checked(&self.directory.join(FILE), MAGIC, &body)
    }

    /// A window that ends where `history` does, with the ranges that were saved for it. Blocks.
    pub(super) fn load(&self, history: &LogPrefix) -> Window {
        self.read(history).unwrap_or_else(|| Window::new(history.position(), WINDOW_BYTES))
    }

    fn read(&self, history: &LogPrefix) -> Option<Window> {
        let body = inforce_files::read_checked(&self.directory.join(FILE), MAGIC).ok()??;
        let (version, saved_for, start, ranges): Contents = postcard::from_bytes(&body).ok()?;
        if !Version::NEWEST.and_older().any(|it| it == version) || saved_for != *history {
            return None;
        }
        let mut window = Window::new(start, WINDOW_BYTES);
        ranges.into_iter().for_each(|range| window.push(range));
        (window.end() == history.position()).then_some(window)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use inforce_protocol::{Author, Head};

    use super::*;
    use crate::PART_BYTES;

    /// The ranges of 3 entries of this term, each in several parts, and the history after each.
    fn log(term: u64) -> (Vec<Range>, Vec<LogPrefix>) {
        let mut head = Head::default();
        let next = |entry| {
            let before = head.clone();
            head.history.append(Author::Leader { term, run_id: 1 });
            (head.range_since(&before, vec![entry; 2 * PART_BYTES].into()), head.history.clone())
        };
        (0..3).map(next).unzip()
    }

    fn ranges(window: &Window) -> Option<Vec<Range>> {
        Some(window.after(Position::ZERO).ok()?.map(|it| it.range.clone()).collect())
    }

    #[test]
    fn ranges_come_back_only_whole_and_with_the_snapshot_that_they_lead_to() {
        let data = tempfile::tempdir().unwrap();
        let saved = SavedRanges::open(data.path()).unwrap();
        let (expected, histories) = log(1);
        saved.save(&histories[1], Position::ZERO, expected[..2].to_vec()).unwrap();
        assert_eq!(ranges(&saved.load(&histories[1])).unwrap(), expected[..2]);

        for other in [&histories[0], &histories[2], &log(2).1[1]] {
            assert_eq!(ranges(&saved.load(other)), None);
        }
        let path = saved.directory.join(FILE);
        let mut damaged = fs::read(&path).unwrap();
        damaged[PART_BYTES] ^= 1;
        fs::write(&path, damaged).unwrap();
        assert_eq!(ranges(&saved.load(&histories[1])), None);
    }
}
