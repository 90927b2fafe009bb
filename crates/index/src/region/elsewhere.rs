//! Takes the place of `linux.rs` on other systems, where only in-process regions exist.
//!
//! No file is ever made or opened as a region here, so no lease rests on this clock.

use std::fs::{File, Metadata};
use std::io;
use std::net::UdpSocket;
use std::num::NonZeroU32;
use std::ops::Range;
use std::path::Path;
use std::sync::LazyLock;
use std::sync::atomic::AtomicU32;
use std::time::{Duration, Instant};

use inforce_protocol::Moment;
use memmap2::MmapRaw;

use super::FileId;
use super::clock::Clock;
use crate::OpenError;

/// With no futex, a wait is a short sleep.
const POLL: Duration = Duration::from_millis(1);

/// Reads the monotonic clock, counted from this process's first reading.
pub fn boottime() -> Moment {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    Moment(START.elapsed().as_nanos() as u64)
}

impl Clock {
    pub(crate) fn of_this_process() -> io::Result<Self> {
        unsupported()
    }
}

pub(crate) fn new_file(_: Option<&Path>) -> io::Result<File> {
    unsupported()
}

pub(crate) fn lock(_: &File) -> io::Result<()> {
    unsupported()
}

pub(crate) fn mark(_: &File, _: i64) -> io::Result<()> {
    unsupported()
}

pub(crate) fn find_mark(_: &File, _: Range<i64>) -> io::Result<Option<i64>> {
    unsupported()
}

pub(crate) fn unlock(_: &File) {}

pub(crate) fn is_locked(_: &File) -> io::Result<bool> {
    unsupported()
}

pub(crate) fn install(_: &File, _: &Path) -> io::Result<()> {
    unsupported()
}

pub(crate) fn open(_: &Path) -> Result<File, OpenError> {
    Err(OpenError::NotLinux)
}

pub(crate) fn open_region(_: &Path, _: super::mapping::Access) -> io::Result<File> {
    unsupported()
}

pub(crate) fn open_any(_: &Path) -> io::Result<File> {
    unsupported()
}

pub(crate) fn file_id(_: &Metadata) -> FileId {
    FileId::default()
}

pub(crate) fn allocate(_: &File, _: &MmapRaw, _: usize, _: usize) -> io::Result<()> {
    unsupported()
}

pub(crate) fn populate(_: &MmapRaw, _: usize, _: usize) -> bool {
    false
}

pub(crate) fn deallocate(_: &File, _: u64, _: impl FnMut()) {}

pub(crate) fn keep_out_of_core_dumps(_: &MmapRaw) {}

/// A forked child keeps the page, and is told apart by its [mark](unforked_mark).
pub(crate) fn wipe_on_fork(_: &MmapRaw) -> io::Result<()> {
    Ok(())
}

pub(crate) fn unforked_mark() -> usize {
    std::process::id() as usize
}

pub(crate) fn wait(_: &AtomicU32, _: NonZeroU32, _: u32, timeout: Duration) {
    std::thread::sleep(timeout.min(POLL));
}

pub(crate) fn await_datagram(_: &UdpSocket, timeout: Duration) {
    std::thread::sleep(timeout.min(POLL));
}

pub(crate) fn wake(_: &AtomicU32, _: NonZeroU32) {}

fn unsupported<T>() -> io::Result<T> {
    Err(io::Error::new(io::ErrorKind::Unsupported, OpenError::NotLinux))
}
