//! Small files that name their format and carry a checksum.

use std::path::Path;
use std::{fs, io};

use xxhash_rust::xxh3::xxh3_64;

/// Like [`write`](crate::write()), with `magic` and a checksum before the `body`.
pub fn write_checked(target: &Path, magic: &str, body: &[u8]) -> io::Result<()> {
    crate::write(target, [magic.as_bytes(), &xxh3_64(body).to_le_bytes(), body].concat())
}

/// The body of such a file, or none if there is no file.
pub fn read_checked(file: &Path, magic: &str) -> io::Result<Option<Vec<u8>>> {
    let bytes = match fs::read(file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        read => read?,
    };
    let parts = bytes.strip_prefix(magic.as_bytes()).and_then(<[u8]>::split_first_chunk);
    let sound = parts.filter(|(checksum, body)| **checksum == xxh3_64(body).to_le_bytes());
    let damaged = || io::Error::new(io::ErrorKind::InvalidData, "the file is damaged");
    sound.map(|(_, body)| Some(body.to_vec())).ok_or_else(damaged)
}
