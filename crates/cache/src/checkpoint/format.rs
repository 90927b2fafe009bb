//! The bytes of a checkpoint. Its base is a [`Label`] and the state, as in release 0.3. Each record of
//! its deltas ends with a [`Trailer`].
//!
//! One checksum covers all of the base. With a checksum for each, a new head over an old state would pass,
//! and the revocations between the two would never be fetched.

use std::io::{self, Read, Write};
use std::path::Path;

use inforce_index::Pinned;
use inforce_protocol::{CertificateId, Head, NodeAddress};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

use super::conveyor::Loader;
use crate::state::State;

/// The last byte is the format's version.
pub(super) const MAGIC: [u8; 8] = *b"infckpt7";

const MAX_HEAD_BYTES: u64 = 1 << 20;

/// What a saved state is a copy of, and where it came from.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Label {
    pub(super) head: Head,
    /// Those from which it was reached (C9).
    pub(super) seeds: Vec<NodeAddress>,
    pub(super) suppliers: Vec<CertificateId>,
}

/// Tells one base from any other.
pub(super) struct Base {
    pub(super) bytes: u64,
    pub(super) checksum: u64,
}

/// Describes the state that a record's deltas lead to.
#[derive(Serialize, Deserialize)]
pub(super) struct Trailer {
    pub(super) label: Label,
    /// That of all deltas since the base.
    pub(super) weight: u64,
}

impl Trailer {
    /// Its length comes last, so that the deltas of many records can be read end to end.
    pub(super) fn add_to(&self, record: &mut Vec<u8>) -> io::Result<()> {
        let bytes = postcard::to_stdvec(self).map_err(io::Error::other)?;
        record.extend_from_slice(&bytes);
        record.extend((bytes.len() as u32).to_le_bytes());
        Ok(())
    }

    pub(super) fn take_from(record: &mut Vec<u8>) -> io::Result<Self> {
        let take = || {
            let (rest, &length) = record.split_last_chunk()?;
            let start = rest.len().checked_sub(u32::from_le_bytes(length) as usize)?;
            Some((postcard::from_bytes(&rest[start..]).ok()?, start))
        };
        let (trailer, start) =
            take().ok_or_else(|| io::Error::other("its deltas are malformed"))?;
        record.truncate(start);
        Ok(trailer)
    }
}

pub(super) fn encode(out: Loader, label: &Label, state: Pinned) -> io::Result<()> {
    let mut out = Checksummed::new(out);
    let label = postcard::to_stdvec(label).map_err(io::Error::other)?;
    for field in [&MAGIC[..], &(label.len() as u64).to_le_bytes(), &label] {
        out.write_all(field)?;
    }
    // Nobody waits for it, and the cores are the application's.
    state.write_snapshot_on(1, &mut out).map_err(io::Error::other)?;
    let checksum = out.checksum.digest();
    out.stream.write_all(&checksum.to_le_bytes())?;
    out.stream.finish(checksum)
}

/// Loads a base into a new region at `path`.
pub(super) fn decode(file: impl Read, path: Option<&Path>) -> io::Result<(State, Label, Base)> {
    let mut from = Checksummed::new(file);
    if read_word(&mut from)? != MAGIC {
        return Err(io::Error::other("it is not a checkpoint, or one in another release's format"));
    }
    let length = u64::from_le_bytes(read_word(&mut from)?);
    let mut label = Vec::new();
    Read::take(&mut from, length.min(MAX_HEAD_BYTES)).read_to_end(&mut label)?;
    let label: Label = postcard::from_bytes(&label).map_err(io::Error::other)?;
    let state = State::load(path, label.head.clone(), &mut from).map_err(io::Error::other)?;
    let checksum = from.checksum.digest();
    if checksum.to_le_bytes() != read_word(&mut from)? {
        return Err(io::Error::other("its head is damaged, or is not that of its state"));
    }
    Ok((state, label, Base { bytes: from.bytes_read, checksum }))
}

fn read_word(from: &mut impl Read) -> io::Result<[u8; 8]> {
    let mut word = [0; 8];
    from.read_exact(&mut word).map(|()| word)
}

/// A stream, and the checksum of all that has passed through it.
struct Checksummed<T> {
    stream: T,
    checksum: Xxh3,
    bytes_read: u64,
}

impl<T> Checksummed<T> {
    fn new(stream: T) -> Self {
        Self { stream, checksum: Xxh3::new(), bytes_read: 0 }
    }
}

impl<T: Read> Read for Checksummed<T> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.stream.read(buffer)?;
        self.checksum.update(&buffer[..count]);
        self.bytes_read += count as u64;
        Ok(count)
    }
}

impl<T: Write> Write for Checksummed<T> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.stream.write(bytes).inspect(|&count| self.checksum.update(&bytes[..count]))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.stream.flush()
    }
}
