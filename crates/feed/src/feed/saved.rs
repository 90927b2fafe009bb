//! Saves the ranges that lead up to a snapshot, so that they survive a restart.
//!
//! Replaying the log makes only the ranges after the snapshot. Without the earlier ones, a power cut
//! soon after a snapshot would leave every cache's checkpoint useless, and the whole fleet would
//! download the state at once. The file is only a shortcut: if it is missing, damaged, or belongs to
//! another snapshot or release, it is ignored.

use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Instant;

use inforce_files::AtomicFile;
use inforce_link::Frame;
use inforce_protocol::node::Window;
use inforce_protocol::{FromFeeder, LogPrefix, Position, Version};
use serde::Serialize;
use tokio::sync::watch;

use super::{EncodedRange, WINDOW_BYTES};

const DIRECTORY: &str = "feed";
const FILE: &str = "ranges";

/// About twice what a cache lets its checkpoint fall behind, as the window weighs ranges.
const SAVED_BYTES: usize = 32 << 20;

/// The batcher waits while this many ranges are copied.
const RANGES_A_LOCK: usize = 256;

/// The file: a hash of the rest; the wire's version, the snapshot's history and the position before
/// the first range; and then the ranges' messages.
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

    /// Saves the last ranges up to the end of `history`, where one of them must end. Blocks.
    pub(super) fn save(
        &self,
        window: &watch::Sender<Window<EncodedRange>>,
        history: &LogPrefix,
    ) -> io::Result<()> {
        let end = history.position();
        let mut copied = window.borrow().start_of_last(SAVED_BYTES, end);
        let mut body = Vec::new();
        append(&mut body, &(Version::NEWEST, history, copied))?;
        while copied < end {
            let window = window.borrow();
            let ranges = window.after(copied).ok_or(io::Error::other("they are gone already"))?;
            let ranges = ranges.take_while(|&(upto, _)| upto <= end).take(RANGES_A_LOCK);
            let some: Vec<_> = ranges.map(|(upto, range)| (upto, range.frames.clone())).collect();
            drop(window);
            copied = some.last().ok_or(io::Error::other("none ends at the snapshot"))?.0;
            for frame in some.iter().flat_map(|(_, frames)| frames) {
                append(&mut body, &frame.decode::<FromFeeder>().map_err(io::Error::other)?)?;
            }
        }
        inforce_files::remove_drafts(&self.directory)?;
        let mut file = AtomicFile::create(&self.directory.join(FILE))?;
        file.write_all(blake3::hash(&body).as_bytes())?;
        file.write_all(&body)?;
        file.commit()
    }

    /// A window that ends where `history` does, with the ranges that were saved for it. Blocks.
    pub(super) fn load(&self, history: &LogPrefix) -> Window<EncodedRange> {
        self.read(history).unwrap_or_else(|| Window::new(history.position(), WINDOW_BYTES))
    }

    fn read(&self, history: &LogPrefix) -> Option<Window<EncodedRange>> {
        let file = fs::read(self.directory.join(FILE)).ok()?;
        let (hash, body) = file.split_first_chunk()?;
        let ((version, saved_for, start), mut rest): ((Version, LogPrefix, Position), _) =
            postcard::take_from_bytes(body).ok()?;
        let is_spoken = Version::NEWEST.and_older().any(|it| it == version);
        if blake3::hash(body) != *hash || !is_spoken || saved_for != *history {
            return None;
        }
        let mut window = Window::new(start, WINDOW_BYTES);
        let mut frames = Vec::new();
        while !rest.is_empty() {
            let message: FromFeeder;
            (message, rest) = postcard::take_from_bytes(rest).ok()?;
            frames.push(Frame::encode(&message));
            if let FromFeeder::Range(last) = message {
                let range = EncodedRange { at: Instant::now(), frames: frames.drain(..).collect() };
                range.push_to(&mut window, last.span.upto);
            }
        }
        Some(window)
    }
}

fn append(body: &mut Vec<u8>, value: &impl Serialize) -> io::Result<()> {
    postcard::to_io(value, body).map(drop).map_err(io::Error::other)
}

#[cfg(test)]
mod tests {
    use inforce_protocol::{Author, Head};

    use super::*;
    use crate::feed::PART_BYTES;

    /// The window after 3 entries of this term, each a range in several parts, and each history.
    fn feed(term: u64) -> (watch::Sender<Window<EncodedRange>>, Vec<LogPrefix>) {
        let mut window = Window::new(Position::ZERO, WINDOW_BYTES);
        let mut head = Head::default();
        let histories = (0..3).map(|entry| {
            let before = head.clone();
            head.history.append(Author::Leader { term, run_id: 1 });
            let range = head.range_since(&before, vec![entry; 2 * PART_BYTES].into());
            EncodedRange::new(range).push_to(&mut window, head.history.position());
            head.history.clone()
        });
        let histories = histories.collect();
        (watch::Sender::new(window), histories)
    }

    fn frames(window: &Window<EncodedRange>) -> Option<Vec<Box<[Frame]>>> {
        Some(window.after(Position::ZERO)?.map(|(_, range)| range.frames.clone()).collect())
    }

    #[test]
    fn ranges_come_back_only_whole_and_with_the_snapshot_that_they_lead_to() {
        let data = tempfile::tempdir().unwrap();
        let saved = SavedRanges::open(data.path()).unwrap();
        let (window, histories) = feed(1);
        saved.save(&window, &histories[1]).unwrap();
        let expected = frames(&window.borrow()).unwrap();
        assert_eq!(frames(&saved.load(&histories[1])).unwrap(), expected[..2]);

        for other in [&histories[0], &histories[2], &feed(2).1[1]] {
            assert_eq!(frames(&saved.load(other)), None);
        }
        let path = saved.directory.join(FILE);
        let mut damaged = fs::read(&path).unwrap();
        damaged[PART_BYTES] ^= 1;
        fs::write(&path, damaged).unwrap();
        assert_eq!(frames(&saved.load(&histories[1])), None);
    }
}
