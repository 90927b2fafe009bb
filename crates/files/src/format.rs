//! Telling a file in another version's format from a damaged one.

use std::io;

/// The error for a file whose format is `found`, where this version reads only `expected`.
pub fn other_format(found: &str, expected: &str) -> io::Error {
    let message = format!(
        "its format is \"{found}\", and this version reads only \"{expected}\". Nothing was \
         changed: use the version that wrote it"
    );
    io::Error::new(io::ErrorKind::Unsupported, message)
}

/// Fails if a file's `start` is the line `magic` but for the version, which is its last word.
pub fn refuse_other_version(start: &[u8], magic: &str) -> io::Result<()> {
    let start = String::from_utf8_lossy(start);
    let found = start.lines().next().unwrap_or_default();
    let expected = magic.trim_end();
    let name = expected.trim_end_matches(|it: char| it.is_ascii_digit());
    match found.strip_prefix(name).map(str::parse::<u32>) {
        Some(Ok(_)) if found != expected => Err(other_format(found, expected)),
        _ => Ok(()),
    }
}
