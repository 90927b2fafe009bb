//! Reads the file in which release 0.1 kept what a cache knew of histories, while it was loading.

use std::path::Path;

use inforce_protocol::{FoundingRecord, NodeAddress, Origin};
use xxhash_rust::xxh3::xxh3_64;

pub(super) const FILE: &str = "histories";
const MAGIC: &[u8] = b"infckpt5";

/// The same knowledge as records, and the seeds that the cache had. As in 0.1, a bad file says nothing.
pub(super) fn read(file: &Path) -> Option<(Vec<FoundingRecord>, Vec<NodeAddress>)> {
    let bytes = std::fs::read(file).ok()?;
    let (checksum, body) = bytes.strip_prefix(MAGIC)?.split_first_chunk()?;
    if *checksum != xxh3_64(body).to_le_bytes() {
        return None;
    }
    // The first that it had heard of is the one that it followed, and that had replaced the others.
    let (heard, mut replaced, seeds): (Vec<Origin>, Vec<Origin>, _) =
        postcard::from_bytes(body).ok()?;
    let record = |history| FoundingRecord { history, replaces: std::mem::take(&mut replaced) };
    Some((heard.into_iter().map(record).collect(), seeds))
}
