//! A file of appended records, of which a crash or damage leaves some first ones.
//!
//! A record is a length, that many bytes, and their checksum, which is seeded with the previous
//! record's. The first is seeded with a number that names what the records build on. So none can be
//! dropped, swapped, or taken to follow anything else than it did. A reader cannot tell that the last
//! ones are missing, so this is for files that are only shortcuts.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{sync_dir, timed};

/// The end of the records that are known to be sound.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Chain {
    bytes: u64,
    checksum: u64,
}

impl Chain {
    /// One with no records, whose first will build on `seed`.
    pub fn on(seed: u64) -> Self {
        Self { bytes: 0, checksum: seed }
    }

    /// The length of its file.
    pub fn bytes(self) -> u64 {
        self.bytes
    }

    /// Adds the next record of `file` to `out`, and gives the chain that ends with it. If there is no
    /// sound one, `out` stays as it was.
    pub fn read_next(self, file: &mut impl Read, out: &mut Vec<u8>) -> Option<Self> {
        let start = out.len();
        let mut read = || {
            let length = read_word(file)?;
            file.take(length).read_to_end(out).ok()?;
            let next = self.after(&out[start..]);
            (read_word(file)? == next.checksum).then_some(next)
        };
        let next = read();
        out.truncate(if next.is_some() { out.len() } else { start });
        next
    }

    /// Puts `record` in the place of whatever follows the chain in the private file at `path`, durably.
    pub fn append(self, path: &Path, record: &[u8]) -> io::Result<Self> {
        let next = self.after(record);
        timed(path, || {
            let mut file =
                File::options().write(true).create(self.bytes == 0).mode(0o600).open(path)?;
            if file.metadata()?.len() < self.bytes {
                return Err(io::Error::other(format!("{} has been cut short", path.display())));
            }
            file.set_len(self.bytes)?;
            file.seek(SeekFrom::End(0))?;
            let length = (record.len() as u64).to_le_bytes();
            for field in [&length, record, &next.checksum.to_le_bytes()] {
                file.write_all(field)?;
            }
            file.sync_data()
        })?;
        if self.bytes == 0 {
            sync_dir(&std::path::absolute(path)?.with_file_name(""))?;
        }
        Ok(next)
    }

    fn after(self, record: &[u8]) -> Self {
        let bytes = self.bytes + (record.len() + 2 * size_of::<u64>()) as u64;
        Self { bytes, checksum: xxh3_64_with_seed(record, self.checksum) }
    }
}

fn read_word(file: &mut impl Read) -> Option<u64> {
    let mut word = [0; 8];
    file.read_exact(&mut word).ok().map(|()| u64::from_le_bytes(word))
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    const RECORDS: [&[u8]; 3] = [b"grant ana, ", b"revoke ana, ", b"grant bo"];

    fn read(mut chain: Chain, mut file: &[u8]) -> (Chain, Vec<u8>) {
        let mut out = Vec::new();
        while let Some(next) = chain.read_next(&mut file, &mut out) {
            chain = next;
        }
        (chain, out)
    }

    /// The file, and where each record ends in it.
    fn written(path: &Path) -> (Vec<u8>, [usize; 3]) {
        let mut chain = Chain::on(7);
        let ends = RECORDS.map(|record| {
            chain = chain.append(path, record).unwrap();
            chain.bytes() as usize
        });
        (fs::read(path).unwrap(), ends)
    }

    #[test]
    fn a_cut_or_a_flipped_bit_leaves_the_records_before_it_and_room_for_more() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("chain");
        let (whole, ends) = written(&path);
        assert_eq!(read(Chain::on(7), &whole).1, RECORDS.concat());
        for at in 0..whole.len() {
            let expected = RECORDS[..ends.partition_point(|&end| end <= at)].concat();
            let mut flipped = whole.clone();
            flipped[at] ^= 1 << (at % 8);
            for damaged in [&whole[..at], &flipped] {
                let (chain, records) = read(Chain::on(7), damaged);
                assert_eq!(records, expected, "at byte {at}");
                fs::write(&path, damaged).unwrap();
                chain.append(&path, b"more").unwrap();
                let mended = read(Chain::on(7), &fs::read(&path).unwrap()).1;
                assert_eq!(mended, [&expected[..], b"more"].concat(), "at byte {at}");
            }
        }
    }

    #[test]
    fn a_record_follows_only_what_it_was_appended_to() {
        let directory = tempfile::tempdir().unwrap();
        let (whole, [first, second, _]) = written(&directory.path().join("chain"));
        assert_eq!(read(Chain::on(8), &whole).1, b"");
        assert_eq!(read(Chain::on(7), &[&whole[..first], &whole[second..]].concat()).1, RECORDS[0]);
    }

    #[test]
    fn nothing_is_appended_to_a_file_that_has_lost_records() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("chain");
        let chain = Chain::on(7).append(&path, b"first").unwrap();
        fs::write(&path, "").unwrap();
        assert!(chain.append(&path, b"second").is_err());
        fs::remove_file(&path).unwrap();
        assert!(chain.append(&path, b"second").is_err());
    }
}
