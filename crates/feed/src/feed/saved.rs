//! Saves the ranges that lead up to a snapshot, so that they survive a restart.
//!
//! Replaying the log makes only the ranges after the snapshot. Without the earlier ones, a power cut
//! soon after a snapshot would leave every cache's checkpoint useless, and the whole fleet would
//! download the state at once. Each snapshot appends the ranges since the last one, unless they are more
//! than a checkpoint ever lacks: the file then begins anew with the last of them. It is only a shortcut.
//! If it is missing, damaged, or does not lead to the snapshot, it is ignored.

use std::fs::File;
use std::io::{self, BufReader};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use inforce_files::Chain;
use inforce_protocol::{LogPrefix, Mark, Position, Range, Version};
use parking_lot::Mutex;

use crate::{WINDOW_BYTES, Window};

const DIRECTORY: &str = "feed";
const FILE: &str = "ranges";

/// Names the format of the records.
const SEED: u64 = u64::from_le_bytes(*b"ranges 4");

/// Release 0.3 wrote a file of one record.
const THIRD_MAGIC: &str = "inforce ranges 3\n";

/// Twice what a cache lets its checkpoint fall behind, as the window weighs ranges.
const APPENDED_BYTES: usize = 4 << 20;

/// What a file begins with, unless an import has outrun it.
const FIRST_BYTES: usize = 32 << 20;

/// A longer file would hold up the node's start.
const LONGEST_FILE: u64 = 128 << 20;

/// The version of the ranges, which the oldest caches read, the snapshot's history, the position
/// before the first range, and the ranges.
type Record = (Version, LogPrefix, Position, Vec<Range>);

#[derive(Clone)]
pub(super) struct SavedRanges {
    file: PathBuf,
    /// Where the file ends, and in the log, if more can be appended.
    end: Arc<Mutex<Option<(Chain, Mark)>>>,
}

impl SavedRanges {
    pub(super) fn open(data: &Path) -> io::Result<Self> {
        let directory = data.join(DIRECTORY);
        inforce_files::create_dir(&directory)?;
        inforce_files::remove_drafts(&directory)?;
        Ok(Self { file: directory.join(FILE), end: Arc::default() })
    }

    /// How much of the window the next [`save`](Self::save) is to be given.
    pub(super) fn wanted_bytes(&self) -> usize {
        if self.appendable().is_some() { APPENDED_BYTES } else { FIRST_BYTES }
    }

    fn appendable(&self) -> Option<(Chain, Mark)> {
        self.end.lock().filter(|(chain, _)| chain.bytes() < LONGEST_FILE)
    }

    /// Saves the `ranges` that lead from `start` to the end of `history`. Blocks.
    pub(super) fn save(
        &self,
        history: &LogPrefix,
        start: Position,
        mut ranges: Vec<Range>,
    ) -> io::Result<()> {
        let continued =
            self.appendable().filter(|&(_, end)| start <= end.position && history.contains(end));
        let (chain, start) = continued.map_or((Chain::on(SEED), start), |it| (it.0, it.1.position));
        ranges.retain(|range| range.span.upto > start);
        let record: Record = (Version::OLDEST, history.clone(), start, ranges);
        let record = postcard::to_stdvec(&record).map_err(io::Error::other)?;
        let appended = chain.append(&self.file, &record);
        *self.end.lock() = appended.as_ref().ok().map(|&chain| (chain, history.mark()));
        appended.map(drop)
    }

    /// A window that ends where `history` does, with the ranges that were saved for it. Blocks.
    pub(super) fn load(&self, history: &LogPrefix) -> Window {
        let (window, chain) = self.read(history).unzip();
        *self.end.lock() = chain.map(|chain| (chain, history.mark()));
        let window = window.or_else(|| self.read_third(history));
        window.unwrap_or_else(|| Window::new(history.position(), WINDOW_BYTES))
    }

    fn read(&self, history: &LogPrefix) -> Option<(Window, Chain)> {
        let mut file = BufReader::new(File::open(&self.file).ok()?);
        let mut chain = Chain::on(SEED);
        let mut window = None;
        loop {
            let mut record = Vec::new();
            chain = chain.read_next(&mut file, &mut record)?;
            if extend(&mut window, &record)? == *history {
                return window.map(|window| (window, chain));
            }
        }
    }

    fn read_third(&self, history: &LogPrefix) -> Option<Window> {
        let record = inforce_files::read_checked(&self.file, THIRD_MAGIC).ok()??;
        let mut window = None;
        (extend(&mut window, &record)? == *history).then_some(window)?
    }
}

/// Adds the ranges of a `record` to the `window`, and gives the history at whose end that then is.
fn extend(window: &mut Option<Window>, record: &[u8]) -> Option<LogPrefix> {
    let (version, history, start, ranges): Record = postcard::from_bytes(record).ok()?;
    (Version::THIRD..=Version::NEWEST).contains(&version).then_some(())?;
    let window = window.get_or_insert_with(|| Window::new(start, WINDOW_BYTES));
    ranges.into_iter().for_each(|range| window.push(range));
    (window.end() == history.position()).then_some(history)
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
        let path = saved.file.clone();
        let mut damaged = fs::read(&path).unwrap();
        damaged[PART_BYTES] ^= 1;
        fs::write(&path, damaged).unwrap();
        assert_eq!(ranges(&saved.load(&histories[1])), None);
    }

    #[test]
    fn each_snapshot_appends_only_its_own_ranges_even_after_a_restart() {
        let data = tempfile::tempdir().unwrap();
        let (expected, histories) = log(1);
        for upto in 1..=3 {
            let saved = SavedRanges::open(data.path()).unwrap();
            saved.load(&histories[upto.max(2) - 2]);
            saved.save(&histories[upto - 1], Position::ZERO, expected[..upto].to_vec()).unwrap();
            let bytes = fs::metadata(&saved.file).unwrap().len() as usize;
            assert_eq!(bytes / (2 * PART_BYTES), upto);
        }
        // The node's last snapshots may not have reached its disk.
        let saved = SavedRanges::open(data.path()).unwrap();
        for upto in 1..=3 {
            assert_eq!(ranges(&saved.load(&histories[upto - 1])).unwrap(), expected[..upto]);
        }
    }

    /// C1.
    #[test]
    fn ranges_are_appended_neither_after_a_gap_nor_to_those_of_another_log() {
        let data = tempfile::tempdir().unwrap();
        let saved = SavedRanges::open(data.path()).unwrap();
        let (first, first_histories) = log(1);
        for (term, start) in [(1, 2), (2, 1)] {
            saved.save(&first_histories[0], Position::ZERO, first[..1].to_vec()).unwrap();
            let (later, histories) = log(term);
            saved.save(&histories[2], Position(start as u64), later[start..].to_vec()).unwrap();
            assert_eq!(saved.load(&histories[2]).start(), Position(start as u64));
        }
    }

    #[test]
    fn the_files_of_releases_0_3_and_0_4_are_read() {
        let data = tempfile::tempdir().unwrap();
        let saved = SavedRanges::open(data.path()).unwrap();
        let (expected, histories) = log(1);
        let record = (Version::THIRD, &histories[2], Position::ZERO, &expected);
        let record = postcard::to_stdvec(&record).unwrap();
        inforce_files::write_checked(&saved.file, "inforce ranges 3\n", &record).unwrap();
        assert_eq!(ranges(&saved.load(&histories[1])), None);
        assert_eq!(ranges(&saved.load(&histories[2])).unwrap(), expected);

        Chain::on(SEED).append(&saved.file, &record).unwrap();
        assert_eq!(ranges(&saved.load(&histories[2])).unwrap(), expected);
    }
}
