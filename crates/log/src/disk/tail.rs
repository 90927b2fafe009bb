//! D9: the end of the write-ahead log, which is all that a crash or a failed sync can harm.
//!
//! A file is synced before the next is written to, so the end is the last file that has bytes.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use raft_log::codeq::Decode;
use raft_log::{RaftLogAction, RaftLogRecord, WALRecord, chunked_wal};

use super::damaged;
use super::wal::Schema;

/// A disk writes a sector whole or not at all.
const SECTOR_BYTES: usize = 512;

/// How raft-log begins the record of an entry. Every record begins with the same 3 zeroes.
const ENTRY_TAG: [u8; 4] = [0, 0, 0, 1];

/// Writes the valid records of the last file anew. If a torn record follows them, the rest is first
/// kept in the file `torn`. Blocks.
///
/// After a failed sync the page cache shows bytes that the disk lacks, and the kernel never writes
/// them again. Syncing the old file would succeed, and leave a hole before every later entry.
pub(super) fn rewrite(wal: &Path, torn: &Path) -> io::Result<()> {
    inforce_files::remove_drafts(wal)?;
    let Some(file) = last_written(wal)? else { return Ok(()) };
    let bytes = fs::read(&file)?;
    let valid = match examine(&bytes, offset_of(&file)?) {
        End::Whole(valid) => valid,
        End::Torn(valid) => {
            tracing::warn!("the log's last write is torn, and is kept in {}", torn.display());
            inforce_files::write(torn, &bytes[valid..])?;
            valid
        }
        End::Damaged(at) => {
            return Err(damaged(format!("the record at byte {at} of {} is bad", file.display())));
        }
    };
    inforce_files::write(&file, &bytes[..valid])
}

fn last_written(wal: &Path) -> io::Result<Option<PathBuf>> {
    let mut last = None;
    for file in fs::read_dir(wal)? {
        let file = file?;
        if file.path().extension().is_some_and(|it| it == "wal") && file.metadata()?.len() > 0 {
            last = last.max(Some(file.path()));
        }
    }
    Ok(last)
}

/// Where `file` begins, among the bytes of all the files that there have ever been.
fn offset_of(file: &Path) -> io::Result<u64> {
    let name = file.file_name().unwrap_or_default().to_string_lossy();
    chunked_wal::Config::parse_chunk_file_name(&name).map_err(damaged)
}

/// What follows a file's valid records, and where those end.
enum End {
    /// Nothing, or a write that stopped short, as any crash leaves it.
    Whole(usize),
    /// A record of the last sync, of which some sector never reached the disk.
    Torn(usize),
    Damaged(usize),
}

fn examine(bytes: &[u8], offset: u64) -> End {
    let mut rest = bytes;
    loop {
        let start = bytes.len() - rest.len();
        let Err(error) = RaftLogRecord::<Schema>::decode(&mut rest) else { continue };
        let read = bytes.len() - rest.len();
        let synced = latest_sync(&bytes[start..]);
        let is_short = error.kind() == io::ErrorKind::UnexpectedEof || is_blank(&bytes[start..]);
        return if synced > Some(offset + start as u64) {
            End::Damaged(start)
        } else if is_short && synced.is_none() {
            End::Whole(start)
        } else if has_blank_sector(bytes, start + ENTRY_TAG.len() - 1, read) {
            End::Torn(start)
        } else {
            End::Damaged(start)
        };
    }
}

/// How far the entries in `bytes`, if there are any, knew the files to be synced. No crash harms a
/// record before that offset. After it, a disk keeps sectors in any order.
fn latest_sync(bytes: &[u8]) -> Option<u64> {
    let tags = bytes.windows(ENTRY_TAG.len()).enumerate().filter(|(_, tag)| *tag == ENTRY_TAG);
    let synced = |(at, _)| match RaftLogRecord::<Schema>::decode(&bytes[at..]) {
        Ok(WALRecord::Action(RaftLogAction::Append(_, stored))) => Some(stored.0.synced),
        _ => None,
    };
    tags.filter_map(synced).max()
}

/// Whether a sector that begins before `end` holds only zeroes from `start` on.
fn has_blank_sector(bytes: &[u8], start: usize, end: usize) -> bool {
    let sectors = (start - start % SECTOR_BYTES..end).step_by(SECTOR_BYTES);
    sectors
        .map(|sector| &bytes[sector.max(start)..bytes.len().min(sector + SECTOR_BYTES)])
        .any(is_blank)
}

fn is_blank(bytes: &[u8]) -> bool {
    bytes.iter().all(|byte| *byte == 0)
}
