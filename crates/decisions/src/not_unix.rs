//! Takes the place of `rotation.rs` where no file mode can keep a log private. It writes no file.

use std::io::{self, Write};
use std::path::PathBuf;

pub(crate) const FILE_BYTES: u64 = 0;

pub(crate) struct Files;

impl Files {
    pub(crate) fn new(_: PathBuf, _: &'static str, _: u64) -> Self {
        Self
    }

    pub(crate) fn append(&mut self, _: &[u8]) -> io::Result<()> {
        Err(io::Error::new(io::ErrorKind::Unsupported, "it needs a Unix system"))
    }
}

pub(crate) fn host_name() -> String {
    String::new()
}

pub(crate) fn write_to_stderr(message: &[u8]) {
    _ = io::stderr().write_all(message);
}
