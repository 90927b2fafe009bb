//! Hot reloading of certificates: a value that is read from files, and again when they change.
//!
//! Renewing a certificate takes no restart, signal or thread: whoever uses the value looks at the
//! files again if nobody has for an interval.

use std::fmt::Display;
use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

pub(crate) const RECHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The last valid contents of some files.
#[derive(Debug)]
pub struct Reloader<T> {
    files: Vec<PathBuf>,
    interval: Duration,
    seen: Mutex<Seen<T>>,
}

#[derive(Debug)]
struct Seen<T> {
    at: Instant,
    stamps: Stamps,
    value: T,
}

/// Differs after any of the files has been written or replaced.
type Stamps = Vec<Option<Stamp>>;

#[derive(Clone, Debug, PartialEq)]
struct Stamp {
    inode: u64,
    changed_s: i64,
    changed_ns: i64,
}

fn stamps(files: &[PathBuf]) -> Stamps {
    let found = files.iter().map(|file| file.metadata().ok());
    let stamp = |it: Metadata| Stamp {
        inode: it.ino(),
        changed_s: it.ctime(),
        changed_ns: it.ctime_nsec(),
    };
    found.map(|file| file.map(stamp)).collect()
}

impl<T: Clone> Reloader<T> {
    /// Reads `files` for the first time.
    pub fn new<E>(
        files: Vec<PathBuf>,
        interval: Duration,
        read: impl FnOnce() -> Result<T, E>,
    ) -> Result<Self, E> {
        let seen = Seen { at: Instant::now(), stamps: stamps(&files), value: read()? };
        Ok(Self { files, interval, seen: Mutex::new(seen) })
    }

    /// The value, which is `read` again if the files have changed. Files that are half replaced, or
    /// wrong, must not take a running process down.
    pub fn current<E: Display>(&self, read: impl FnOnce() -> Result<T, E>) -> T {
        let mut seen = self.seen.lock();
        if seen.at.elapsed() >= self.interval {
            seen.at = Instant::now();
            if std::mem::replace(&mut seen.stamps, stamps(&self.files)) != seen.stamps {
                match read() {
                    Ok(value) => {
                        tracing::info!(files = ?self.files, "reloaded the certificates");
                        seen.value = value;
                    }
                    Err(error) => tracing::warn!(%error, "keeping the certificates loaded before"),
                }
            }
        }
        seen.value.clone()
    }
}
