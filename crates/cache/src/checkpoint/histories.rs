//! The file that stands in for the checkpoint while a cache loads: what it knows of histories (H1).

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use inforce_protocol::NodeAddress;
use inforce_protocol::cache::Histories;
use xxhash_rust::xxh3::xxh3_64;

use super::format::MAGIC;
use crate::seeds::may_lead_elsewhere;

fn beside(checkpoint: &Path) -> PathBuf {
    checkpoint.with_file_name("histories")
}

pub(super) fn write(checkpoint: &Path, known: &Histories, seeds: &[NodeAddress]) -> io::Result<()> {
    let body = postcard::to_stdvec(&(known, seeds)).map_err(io::Error::other)?;
    let bytes = [&MAGIC[..], &xxh3_64(&body).to_le_bytes(), &body].concat();
    inforce_files::write(&beside(checkpoint), &bytes)
}

/// What was known under other seeds holds the cache to nothing (C9).
pub(super) fn read(checkpoint: &Path, seeds: &[NodeAddress]) -> io::Result<Histories> {
    let bytes = fs::read(beside(checkpoint))?;
    let parts = bytes.strip_prefix(&MAGIC).and_then(<[u8]>::split_first_chunk);
    let sound = parts.filter(|(checksum, body)| **checksum == xxh3_64(body).to_le_bytes());
    let (_, body) = sound.ok_or(io::ErrorKind::InvalidData)?;
    let (known, old_seeds): (Histories, Vec<NodeAddress>) =
        postcard::from_bytes(body).map_err(io::Error::other)?;
    Ok(if may_lead_elsewhere(seeds, &old_seeds) { Histories::default() } else { known })
}

/// A new checkpoint's head says all that there is to know.
pub(super) fn remove(checkpoint: &Path) {
    fs::remove_file(beside(checkpoint)).ok();
}
