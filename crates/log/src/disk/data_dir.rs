//! The data directory, in which one rename replaces the whole log (D2).
//!
//! ```text
//! log-7/format, wal/, snapshot     the log: the highest number counts
//! log-7/attachment-5be0…           files that the snapshot lists
//! log-7/wal.draft/, wal.next/      the successor of a wal/ that has gone bad (D13)
//! log-7/torn                       a torn last record, until the next repair has ended (D9)
//! copy/                            its successor, until that is complete and renamed to log-8
//! applying, skipped-81234          where the last run was, and an entry that was left out (S1)
//! was-parked                       from being parked until the next repair has ended (S1)
//! damaged-1798773609123/           a log that failed its checksums, kept for the operator (D3)
//! ```

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use inforce_files::{create_dir, lock_dir, sync_dir};
use xxhash_rust::xxh3::xxh3_64;

use super::{Disk, damaged};
use crate::Stopped;
use crate::error::Halt;

/// Raised whenever the data directory changes in a way that a release cannot read.
const FORMAT: &str = "inforce log 9";

/// Those of releases 0.1 and 0.2. Opening such a log only marks it as newer, so that they leave it alone.
const OLD_FORMATS: [&str; 2] = ["inforce log 7", "inforce log 8"];

const FORMAT_FILE: &str = "format";
const LOG_PREFIX: &str = "log-";
const COPY_DIR: &str = "copy";

/// A data directory, locked against other processes. All its methods block.
#[derive(Clone)]
pub(crate) struct DataDir {
    path: PathBuf,
    halt: Halt,
    _lock: Arc<File>,
}

impl DataDir {
    /// Opens the directory and the log in it. A missing or damaged log opens as an empty one (D3).
    pub(crate) fn open(path: PathBuf, halt: Halt) -> Result<(Self, Disk), Stopped> {
        check_version(&path)?;
        let opened = lock_dir(&path).and_then(|lock| {
            let dir = Self { path: path.clone(), halt, _lock: Arc::new(lock) };
            dir.open_or_create().map(|disk| (dir, disk))
        });
        opened.map_err(|error| match error.kind() {
            io::ErrorKind::Unsupported | io::ErrorKind::WouldBlock => unusable(&path, &error),
            _ => Stopped::disk(path, error),
        })
    }

    /// Begins an empty log beside the current one.
    pub(crate) fn begin_copy(&self) -> io::Result<Disk> {
        let path = self.path.join(COPY_DIR);
        remove(&path)?;
        create_dir(&path)?;
        inforce_files::write(&path.join(FORMAT_FILE), with_checksum(FORMAT))?;
        Disk::open(path, self.halt.clone())
    }

    /// Makes a synced copy the log, and opens it anew in its new place.
    pub(crate) fn swap_in(&self, copy: &Disk) -> io::Result<Disk> {
        copy.close();
        let number = numbers(&self.path)?.last().map_or(1, |last| last + 1);
        fs::rename(self.path.join(COPY_DIR), self.log(number))?;
        sync_dir(&self.path)?;
        self.tidy()?;
        Disk::open(self.log(number), self.halt.clone())
    }

    /// Removes replaced logs and an unfinished copy.
    pub(crate) fn tidy(&self) -> io::Result<()> {
        for number in numbers(&self.path)?.into_iter().rev().skip(1) {
            remove(&self.log(number))?;
        }
        remove(&self.path.join(COPY_DIR))
    }

    fn open_or_create(&self) -> io::Result<Disk> {
        // A rename that a killed process left unsynced must not be undone later.
        sync_dir(&self.path)?;
        self.tidy()?;
        if let Some(path) = numbers(&self.path)?.pop().map(|number| self.log(number)) {
            match upgrade_format(&path).and_then(|()| Disk::open(path.clone(), self.halt.clone())) {
                Err(error) if is_damage(&error) => self.set_aside(&path, &error)?,
                outcome => return outcome,
            }
        }
        self.swap_in(&self.begin_copy()?)
    }

    fn set_aside(&self, log: &Path, damage: &io::Error) -> io::Result<()> {
        let now = UNIX_EPOCH.elapsed().unwrap_or_default();
        let aside = self.path.join(format!("damaged-{}", now.as_millis()));
        tracing::error!(
            "the log is damaged ({damage}); it is set aside as {} and will be copied from a peer",
            aside.display()
        );
        fs::rename(log, aside)
    }

    fn log(&self, number: u64) -> PathBuf {
        log_path(&self.path, number)
    }
}

/// Fails if the log in the data directory is in another version's format. It changes no file, so
/// call it before anything that might. Any other fault is left for the log to find as it opens.
pub fn check_version(data: &Path) -> Result<(), Stopped> {
    let Some(number) = numbers(data).unwrap_or_default().pop() else { return Ok(()) };
    match read_format(&log_path(data, number)) {
        Err(error) if error.kind() == io::ErrorKind::Unsupported => Err(unusable(data, &error)),
        _ => Ok(()),
    }
}

fn unusable(data: &Path, reason: &io::Error) -> Stopped {
    Stopped::Unusable { dir: data.to_owned(), reason: reason.to_string() }
}

/// The numbers of the logs in the data directory, in rising order.
fn numbers(data: &Path) -> io::Result<Vec<u64>> {
    let mut numbers = Vec::new();
    for file in fs::read_dir(data)? {
        let name = file?.file_name();
        let number = name.to_str().and_then(|name| name.strip_prefix(LOG_PREFIX));
        numbers.extend(number.and_then(|number| number.parse::<u64>().ok()));
    }
    numbers.sort_unstable();
    Ok(numbers)
}

fn log_path(data: &Path, number: u64) -> PathBuf {
    data.join(format!("{LOG_PREFIX}{number}"))
}

/// With a checksum, so that a flipped bit cannot pass for another version.
pub(super) fn with_checksum(format: &str) -> String {
    format!("{format}\n{:016x}\n", xxh3_64(format.as_bytes()))
}

/// Writes the format file of an open log anew, unless it is sound.
pub(super) fn mend_format(log: &Path) -> io::Result<()> {
    if read_format(log).is_ok() {
        return Ok(());
    }
    tracing::error!("this node's format file is damaged: writing it anew");
    // A data directory that is gone may be a volume that will come back.
    fs::metadata(log.with_file_name(""))?;
    create_dir(log)?;
    inforce_files::write(&log.join(FORMAT_FILE), with_checksum(FORMAT))
}

fn upgrade_format(log: &Path) -> io::Result<()> {
    match read_format(log)? {
        FORMAT => Ok(()),
        _ => inforce_files::write(&log.join(FORMAT_FILE), with_checksum(FORMAT)),
    }
}

fn read_format(log: &Path) -> io::Result<&'static str> {
    let text = fs::read_to_string(log.join(FORMAT_FILE))?;
    let format = text.lines().next().filter(|format| with_checksum(format) == text);
    let format = format.ok_or_else(|| damaged("its format file is unreadable"))?;
    let known = OLD_FORMATS.into_iter().chain([FORMAT]).find(|it| *it == format);
    known.ok_or_else(|| inforce_files::other_format(format, FORMAT))
}

/// Whether the error means corrupt data. A full or failing disk is not corrupt.
pub(super) fn is_damage(error: &io::Error) -> bool {
    use io::ErrorKind::{InvalidData, InvalidInput, NotFound, Other, UnexpectedEof};
    matches!(error.kind(), InvalidData | InvalidInput | NotFound | Other | UnexpectedEof)
}

pub(super) fn remove(dir: &Path) -> io::Result<()> {
    match fs::remove_dir_all(dir) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        outcome => outcome,
    }
}
