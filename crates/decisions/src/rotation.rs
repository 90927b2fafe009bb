//! A stream's files. Each process locks the first free `STREAM-N.jsonl`, and rotates it by size.
//!
//! So no process waits for another, and the number of files follows the processes that run at
//! once, not those that have ever run.

use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use rustix::fs::{Mode, OFlags};

pub(crate) const FILE_BYTES: u64 = 64 << 20;

/// The rotated files end in `.1`, the newest, up to this number.
const ROTATED_FILES: usize = 4;

/// The most processes that can write one stream at once.
const MAX_SLOTS: usize = 1_024;

pub(crate) struct Files {
    directory: PathBuf,
    stream: &'static str,
    file_bytes: u64,
    held: Option<Slot>,
}

struct Slot {
    path: PathBuf,
    file: File,
}

impl Files {
    pub(crate) fn new(directory: PathBuf, stream: &'static str, file_bytes: u64) -> Self {
        Self { directory, stream, file_bytes, held: None }
    }

    /// Appends all of `lines`, or none.
    pub(crate) fn append(&mut self, lines: &[u8]) -> io::Result<()> {
        self.try_append(lines).map_err(|error| {
            io::Error::new(error.kind(), format!("{}: {error}", self.directory.display()))
        })
    }

    fn try_append(&mut self, lines: &[u8]) -> io::Result<()> {
        let mut slot =
            self.held.take().filter(Slot::is_in_place).map_or_else(|| self.claim(), Ok)?;
        while slot.file.metadata()?.len() >= self.file_bytes {
            slot.rotate()?;
            slot = self.claim()?;
        }
        let length = slot.file.metadata()?.len();
        slot.file.write_all(lines).inspect_err(|_| _ = slot.file.set_len(length))?;
        self.held = Some(slot);
        Ok(())
    }

    fn claim(&self) -> io::Result<Slot> {
        inforce_files::create_dir(&self.directory)?;
        let mut claimed = Err(ErrorKind::NotFound.into());
        for number in 0..MAX_SLOTS {
            let path = self.directory.join(format!("{}-{number}.jsonl", self.stream));
            claimed = Slot::claim(&path);
            match &claimed {
                Err(it)
                    if it.kind() == ErrorKind::WouldBlock || path.symlink_metadata().is_ok() => {}
                // With no file in the way, a fault is the directory's, and no other slot would do.
                _ => break,
            }
        }
        claimed
    }
}

impl Slot {
    fn claim(path: &Path) -> io::Result<Self> {
        // Other users may share the directory, and could plant a link, a FIFO or a file of theirs.
        let guards = OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
        let flags = OFlags::RDWR | OFlags::APPEND | OFlags::CREATE | guards;
        let file = File::from(rustix::fs::open(path, flags, Mode::RUSR | Mode::WUSR)?);
        file.try_lock()?;
        let status = file.metadata()?;
        let mut slot = Self { path: path.into(), file };
        let is_ours = status.is_file() && status.uid() == rustix::process::geteuid().as_raw();
        if !is_ours || !slot.is_in_place() {
            return Err(ErrorKind::WouldBlock.into());
        }
        // A process that was killed in a write may have left half a line.
        let mut last = *b"\n";
        slot.file.read_at(&mut last, status.len().saturating_sub(1))?;
        if last != *b"\n" {
            slot.file.write_all(b"\n")?;
        }
        Ok(slot)
    }

    /// Its last holder may have rotated the file, or an operator removed it.
    fn is_in_place(&self) -> bool {
        let id = |status: io::Result<Metadata>| status.ok().map(|it| (it.dev(), it.ino()));
        id(self.path.symlink_metadata()) == id(self.file.metadata())
    }

    fn rotate(&self) -> io::Result<()> {
        let rotated = |age: usize| self.path.with_extension(format!("jsonl.{age}"));
        for age in (1..ROTATED_FILES).rev() {
            // There are fewer at first.
            _ = fs::rename(rotated(age), rotated(age + 1));
        }
        fs::rename(&self.path, rotated(1))
    }
}

pub(crate) fn host_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}

/// A worker has no logger. This avoids the lock on standard error, which a fork may have inherited.
pub(crate) fn write_to_stderr(message: &[u8]) {
    _ = rustix::io::write(io::stderr(), message);
}
