//! D13: finds damage in the files of an open log, and puts new ones in their place.
//!
//! The new files are written in `wal.draft`. Its rename to `wal.next` decides, and from then on either
//! this run or the next start moves it to `wal`.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader};
use std::path::Path;

use inforce_files::{create_dir, sync_dir};
use raft_log::RaftLogRecord;
use raft_log::codeq::Decode;

use super::blob::{BUFFER_BYTES, Span};
use super::damaged;
use super::data_dir::remove;
use super::wal::Schema;

const DRAFT: &str = "draft";
const NEXT: &str = "next";

/// The log's files as they were after one sync, each with its length then.
pub(super) struct Written(pub(super) Vec<(File, u64)>);

impl Written {
    /// Reads every record off the device. Blocks.
    pub(super) fn verify(self) -> io::Result<()> {
        for (file, length) in &self.0 {
            let span = Span { file, range: 0..*length };
            span.uncache();
            let mut records = BufReader::with_capacity(BUFFER_BYTES, span);
            while !records.fill_buf()?.is_empty() {
                RaftLogRecord::<Schema>::decode(&mut records).map_err(damaged)?;
            }
        }
        Ok(())
    }
}

/// Replaces the directory `wal` with one that `fill` writes and syncs. Blocks.
pub(super) fn replace(wal: &Path, fill: impl FnOnce(&Path) -> io::Result<()>) -> io::Result<()> {
    let draft = wal.with_extension(DRAFT);
    create_dir(&draft)?;
    fill(&draft)?;
    sync_dir(&draft)?;
    fs::rename(draft, wal.with_extension(NEXT))?;
    finish(wal)
}

/// Ends a replacement that has been decided, and drops one that has not. Blocks.
pub(super) fn finish(wal: &Path) -> io::Result<()> {
    remove(&wal.with_extension(DRAFT))?;
    let next = wal.with_extension(NEXT);
    if !next.try_exists()? {
        return Ok(());
    }
    let log = wal.with_file_name("");
    sync_dir(&log)?;
    remove(wal)?;
    fs::rename(next, wal)?;
    sync_dir(&log)
}
