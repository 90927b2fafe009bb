//! What follows the snapshot in a backup: a node's signature on it, that signature's length in 4
//! bytes, and [`MAGIC`].

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use inforce_link::Signature;

const MAGIC: &str = "inforce backup 1\n";
const END_BYTES: usize = size_of::<u32>() + MAGIC.len();

/// Far more than a chain of certificates takes.
const MAX_TRAILER_BYTES: u64 = 64 << 10;

pub(super) fn encode(signature: &Signature) -> io::Result<Vec<u8>> {
    let signature = postcard::to_stdvec(signature).map_err(io::Error::other)?;
    let length = (signature.len() as u32).to_le_bytes();
    Ok([&signature[..], &length, MAGIC.as_bytes()].concat())
}

/// The length of the snapshot in `file`, and the signature after it, if there is one.
pub(super) fn read(file: &File) -> io::Result<(u64, Option<Signature>)> {
    let whole = file.metadata()?.len();
    let start = whole.saturating_sub(MAX_TRAILER_BYTES);
    let mut tail = vec![0; (whole - start) as usize];
    file.read_exact_at(&mut tail, start)?;
    Ok(match decode(&tail) {
        Some((length, signature)) => (whole - (length + END_BYTES) as u64, Some(signature)),
        None => (whole, None),
    })
}

fn decode(tail: &[u8]) -> Option<(usize, Signature)> {
    let (rest, length) = tail.strip_suffix(MAGIC.as_bytes())?.split_last_chunk()?;
    let length = u32::from_le_bytes(*length) as usize;
    Some((length, postcard::from_bytes(&rest[rest.len().checked_sub(length)?..]).ok()?))
}
