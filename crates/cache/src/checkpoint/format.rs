//! The bytes of a checkpoint: the head, the seeds from which the state was reached (C9), its suppliers,
//! and the state.
//!
//! One checksum covers them all. With a checksum for each, a new head over an old state would pass,
//! and the revocations between the two would never be fetched.

use std::io::{self, Read, Write};
use std::path::Path;

use inforce_index::Pinned;
use inforce_protocol::{CertificateId, Head, NodeAddress};
use xxhash_rust::xxh3::Xxh3;

use super::conveyor::Loader;
use crate::state::State;

/// The last byte is the format's version.
pub(super) const MAGIC: [u8; 8] = *b"infckpt7";

const MAX_HEAD_BYTES: u64 = 1 << 20;

pub(super) fn encode(
    out: Loader,
    head: &Head,
    seeds: &[NodeAddress],
    suppliers: &[CertificateId],
    state: Pinned,
) -> io::Result<()> {
    let mut out = Checksummed(out, Xxh3::new());
    let head = postcard::to_stdvec(&(head, seeds, suppliers)).map_err(io::Error::other)?;
    for field in [&MAGIC[..], &(head.len() as u64).to_le_bytes(), &head] {
        out.write_all(field)?;
    }
    state.write_snapshot(&mut out).map_err(io::Error::other)?;
    let Checksummed(mut out, checksum) = out;
    out.write_all(&checksum.digest().to_le_bytes())?;
    out.finish()
}

/// Loads the state into a new region at `path`, and returns it with the seeds that it was reached from.
pub(super) fn decode(
    file: impl Read,
    path: Option<&Path>,
) -> io::Result<(State, Vec<NodeAddress>)> {
    let mut from = Checksummed(file, Xxh3::new());
    if read_word(&mut from)? != MAGIC {
        return Err(io::Error::other("it is not a checkpoint, or one in another release's format"));
    }
    let length = u64::from_le_bytes(read_word(&mut from)?);
    let mut head = Vec::new();
    Read::take(&mut from, length.min(MAX_HEAD_BYTES)).read_to_end(&mut head)?;
    let (head, seeds, suppliers): (Head, Vec<NodeAddress>, Vec<CertificateId>) =
        postcard::from_bytes(&head).map_err(io::Error::other)?;
    let state = State::load(path, head, &mut from).map_err(io::Error::other)?;
    if from.1.digest().to_le_bytes() != read_word(&mut from.0)? {
        return Err(io::Error::other("its head is damaged, or is not that of its state"));
    }
    Ok((State { suppliers, ..state }, seeds))
}

fn read_word(from: &mut impl Read) -> io::Result<[u8; 8]> {
    let mut word = [0; 8];
    from.read_exact(&mut word).map(|()| word)
}

/// A stream, and the checksum of all that has passed through it.
struct Checksummed<T>(T, Xxh3);

impl<T: Read> Read for Checksummed<T> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer).inspect(|&count| self.1.update(&buffer[..count]))
    }
}

impl<T: Write> Write for Checksummed<T> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes).inspect(|&count| self.1.update(&bytes[..count]))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}
