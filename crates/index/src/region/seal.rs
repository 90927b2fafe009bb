//! How a running agent shows what a file of its own should hold, even if it cannot write the file.
//!
//! It holds a read lock on one byte of each directory above the file, which takes no room and no
//! right to write. The byte's number is a hash of the way from there to the file, followed by a hash
//! of the text. A reader who finds such a lock can so tell that the file is missing or out of date.

use std::fs::File;
use std::path::Path;

use xxhash_rust::xxh3::xxh3_64;

use super::os;

const TEXT_BITS: u32 = 32;

/// Says what a file should hold, until it is dropped or the process dies.
pub struct Seal {
    _directories: Vec<File>,
}

impl Seal {
    /// Says that the file at `path` should hold `text`.
    pub fn on(path: &Path, text: &str) -> Self {
        let mark = |(directory, first): (File, i64)| {
            os::mark(&directory, first + fingerprint(text)).ok().map(|()| directory)
        };
        Self { _directories: directories(path).filter_map(mark).collect() }
    }

    /// Whether a seal says that `path` should hold something else than was `found` there.
    ///
    /// Anybody can lock a directory such as `/dev/shm`, so only a file's own speaks against it.
    pub fn is_broken(path: &Path, found: Option<&str>) -> bool {
        let differs = |(directory, first): (File, i64)| {
            let mark = os::find_mark(&directory, first..first + (1 << TEXT_BITS)).ok().flatten();
            mark.is_some_and(|mark| Some(mark - first) != found.map(fingerprint))
        };
        directories(path).take(if found.is_some() { 1 } else { usize::MAX }).any(differs)
    }
}

/// Those above `path` that can be opened, nearest first, each with the first byte that is for `path`.
fn directories(path: &Path) -> impl Iterator<Item = (File, i64)> {
    path.ancestors().skip(1).filter_map(move |directory| {
        let way = path.strip_prefix(directory).ok()?.as_os_str().as_encoded_bytes();
        let first = (xxh3_64(way) >> (TEXT_BITS + 2) << TEXT_BITS).cast_signed();
        Some((os::open_any(directory).ok()?, first))
    })
}

fn fingerprint(text: &str) -> i64 {
    (xxh3_64(text.as_bytes()) >> TEXT_BITS).cast_signed()
}
