//! The one way to read text that a person has saved: UTF-8, or UTF-16 if a byte order mark says so.

use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::path::Path;

use encoding_rs_io::DecodeReaderBytesBuilder;

/// Leaves room for the largest request, however it is indented.
const MAX_TEXT_BYTES: usize = 256 << 20;

/// `bytes` as UTF-8 without a byte order mark. What is not valid UTF-8 is left for the caller to report.
pub fn decoded(bytes: impl Read) -> impl Read {
    DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(bytes)
}

/// All the text of `bytes`.
pub fn text_of(bytes: impl Read) -> io::Result<String> {
    let mut text = Vec::new();
    if decoded(bytes).take(MAX_TEXT_BYTES as u64 + 1).read_to_end(&mut text)? > MAX_TEXT_BYTES {
        let why = format!("it is larger than {} MiB", MAX_TEXT_BYTES >> 20);
        return Err(io::Error::new(ErrorKind::FileTooLarge, why));
    }
    String::from_utf8(text).map_err(|error| {
        let valid = &error.as_bytes()[..error.utf8_error().valid_up_to()];
        let line = valid.split(|&byte| byte == b'\n').count();
        let why = format!("line {line} is not UTF-8: save the file as UTF-8");
        io::Error::new(ErrorKind::InvalidData, why)
    })
}

/// All the text of the file at `path`.
pub fn read_text(path: impl AsRef<Path>) -> io::Result<String> {
    text_of(File::open(path)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_marked_encoding_gives_the_same_text() {
        let marked = "\u{feff}zoë\n";
        let little = Vec::from_iter(marked.encode_utf16().flat_map(u16::to_le_bytes));
        let big = Vec::from_iter(marked.encode_utf16().flat_map(u16::to_be_bytes));
        for bytes in ["zoë\n".as_bytes(), marked.as_bytes(), &little, &big] {
            assert_eq!(text_of(bytes).unwrap(), "zoë\n");
        }
    }

    #[test]
    fn another_encoding_is_refused_by_its_line() {
        let error = text_of(&b"ana\nzo\xeb\n"[..]).unwrap_err();
        assert!(error.to_string().starts_with("line 2 is not UTF-8"), "{error}");
    }

    #[test]
    fn endless_input_is_refused() {
        assert_eq!(text_of(io::repeat(b' ')).unwrap_err().kind(), ErrorKind::FileTooLarge);
    }
}
