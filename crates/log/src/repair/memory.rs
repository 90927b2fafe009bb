//! What a node remembers about its disk from earlier runs: the watermark's file (D5), and having been parked (S1).

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use crate::disk::{Contents, Integrity, Watermark, WatermarkSink};

/// In the data directory, from the moment of parking to the end of the next repair.
const PARKED_FILE: &str = "was-parked";

/// The files behind [`Memory::expected`].
pub(crate) struct Memory {
    watermark: Option<PathBuf>,
    parked: PathBuf,
    expected: Mutex<Option<Watermark>>,
}

impl Memory {
    pub(crate) fn new(watermark: Option<PathBuf>, data: &Path) -> Self {
        Self {
            watermark,
            parked: data.join(PARKED_FILE),
            expected: Mutex::new(Some(Watermark::UNMET)),
        }
    }

    /// What the disk must hold, until its repair ends.
    pub(crate) fn expected(&self) -> Option<Watermark> {
        *self.expected.lock()
    }

    /// Call it with the data directory locked, when the last run can write no more. Blocks.
    pub(crate) fn load(&self, log: &Contents) -> io::Result<()> {
        let bytes = match self.watermark.as_ref().map(fs::read) {
            Some(Err(error)) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            read => read.and_then(Result::ok).filter(|bytes| !bytes.is_empty()),
        };
        let stored = bytes.map(|bytes| decode(&bytes).unwrap_or(Watermark::UNMET));
        let is_bad = Integrity::of(log, stored) == Integrity::KnownBad;
        let is_parked = self.parked.try_exists()? && !is_bad;
        *self.expected.lock() = if is_parked { Some(Watermark::PARKED) } else { stored };
        Ok(())
    }

    /// S1: closes D5 and D6 to the disk, since another node may now found a new history. A reboot
    /// would clear the watermark, and a rollback the file, so both say so. A disk that is known bad
    /// stays that. Blocks.
    pub(crate) fn note_parked(&self, log: &Contents) -> io::Result<()> {
        if Integrity::of(log, self.expected()) != Integrity::KnownBad {
            *self.expected.lock() = Some(Watermark::PARKED);
            self.sink()?(Watermark::PARKED)?;
        }
        self.park_at_next_start()
    }

    /// Only the file, for a node whose Raft still keeps the watermark. Blocks.
    pub(crate) fn park_at_next_start(&self) -> io::Result<()> {
        inforce_files::write(&self.parked, "")
    }

    /// D10: from now on, a disk that lacks this vote is known bad. Blocks.
    pub(crate) fn note_vote(&self, term: u64) -> io::Result<()> {
        let Some(raised) = self.expected().map(|it| it.raised_to(term)) else { return Ok(()) };
        *self.expected.lock() = Some(raised);
        self.sink()?(raised)
    }

    /// Blocks.
    pub(super) fn note_repair(&self) -> io::Result<()> {
        if self.parked.try_exists()? {
            fs::remove_file(&self.parked)?;
        }
        *self.expected.lock() = None;
        Ok(())
    }

    /// Blocks.
    pub(super) fn sink(&self) -> io::Result<WatermarkSink> {
        let Some(path) = &self.watermark else { return Ok(Box::new(|_| Ok(()))) };
        let file =
            File::options().write(true).create(true).truncate(false).mode(0o600).open(path)?;
        // A full tmpfs leaves no watermark, which is safe. A stale one would not be.
        Ok(Box::new(move |it| file.write_all_at(&encode(it), 0).or_else(|_| file.set_len(0))))
    }
}

fn encode(watermark: Watermark) -> Vec<u8> {
    let bytes = postcard::to_stdvec(&watermark).expect("a watermark is plain data");
    postcard::to_stdvec(&(watermark, xxh3_64(&bytes))).expect("so is its checksum")
}

/// The end of a longer, earlier watermark may follow.
fn decode(bytes: &[u8]) -> Option<Watermark> {
    postcard::from_bytes(bytes).ok().filter(|watermark| bytes.starts_with(&encode(*watermark)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::Edit;
    use crate::types::log_id;

    #[test]
    fn a_disk_that_lacks_a_vote_for_a_founding_is_known_bad() {
        let mut log = Contents::default();
        log.edit(Edit::Purge(log_id(0, 0)));
        let dir = tempfile::tempdir().unwrap();
        let start = || {
            let memory = Memory::new(Some(dir.path().join("watermark")), dir.path());
            memory.load(&log).map(|()| memory).unwrap()
        };
        start().sink().unwrap()(Watermark::of(&log)).unwrap();
        assert_eq!(Integrity::of(&log, start().expected()), Integrity::Intact);
        start().note_vote(7).unwrap();
        assert_eq!(Integrity::of(&log, start().expected()), Integrity::KnownBad);
    }

    #[test]
    fn parking_is_remembered_through_a_reboot_and_through_a_rollback() {
        let mut log = Contents::default();
        log.edit(Edit::Purge(log_id(0, 0)));
        for lost in ["watermark", PARKED_FILE] {
            let dir = tempfile::tempdir().unwrap();
            let start = || {
                let memory = Memory::new(Some(dir.path().join("watermark")), dir.path());
                memory.load(&log).map(|()| memory).unwrap()
            };
            start().sink().unwrap()(Watermark::of(&log)).unwrap();
            start().note_parked(&log).unwrap();
            fs::remove_file(dir.path().join(lost)).unwrap();
            assert_eq!(start().expected(), Some(Watermark::PARKED), "without {lost}");
        }
    }
}
