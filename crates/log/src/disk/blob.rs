//! Large files that are written once, with a checksum, and then read by many. Every call blocks.

use std::fs::File;
use std::io::{self, Read, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use inforce_files::AtomicFile;
use rustix::fs::{Advice, fadvise};
use xxhash_rust::xxh3::Xxh3;

use super::damaged;

pub(super) const BUFFER_BYTES: usize = 256 << 10;

/// One sync at the end would make the log's own syncs wait for the whole file.
const SYNC_EVERY_BYTES: usize = 4 << 20;

/// Part of a file, read without moving the file's own cursor.
pub(super) struct Span<'a> {
    pub(super) file: &'a File,
    pub(super) range: Range<u64>,
}

impl Span<'_> {
    /// Has the next read of a synced file come from the device, where the kernel allows that.
    pub(super) fn uncache(&self) {
        _ = fadvise(self.file, 0, None, Advice::DontNeed);
    }

    pub(super) fn checksum(mut self) -> io::Result<u128> {
        let mut hash = Xxh3::new();
        let mut buffer = vec![0; BUFFER_BYTES];
        while let count @ 1.. = self.read(&mut buffer)? {
            hash.update(&buffer[..count]);
        }
        Ok(hash.digest128())
    }
}

impl Read for Span<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let wanted = (self.range.end - self.range.start).min(buffer.len() as u64) as usize;
        let count = self.file.read_at(&mut buffer[..wanted], self.range.start)?;
        self.range.start += count as u64;
        Ok(count)
    }
}

/// A draft of such a file, which is synced as it grows.
pub(super) struct BlobWriter {
    pub(super) file: AtomicFile,
    hash: Xxh3,
    length: u64,
}

impl BlobWriter {
    pub(super) fn create(target: &Path) -> io::Result<Self> {
        Ok(Self { file: AtomicFile::create(target)?, hash: Xxh3::new(), length: 0 })
    }

    pub(super) fn length(&self) -> u64 {
        self.length
    }

    pub(super) fn checksum(&self) -> u128 {
        self.hash.digest128()
    }

    /// Syncs the draft, and returns it with a handle to read it by. D12: it is read back first, since
    /// publishing it drops the files and the entries that it was made from.
    pub(super) fn finish(self) -> io::Result<(File, AtomicFile)> {
        self.file.sync()?;
        let file = self.file.file().try_clone()?;
        let written = Span { file: &file, range: 0..self.length };
        written.uncache();
        if written.checksum()? != self.checksum() {
            return Err(damaged("the disk gives back other bytes than were just written to it"));
        }
        Ok((file, self.file))
    }
}

impl Write for BlobWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let room = SYNC_EVERY_BYTES - self.length as usize % SYNC_EVERY_BYTES;
        let count = self.file.write(&bytes[..bytes.len().min(room)])?;
        self.hash.update(&bytes[..count]);
        self.length += count as u64;
        if count == room {
            self.file.sync()?;
        }
        Ok(count)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
