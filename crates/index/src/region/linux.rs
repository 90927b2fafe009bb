//! All that a region needs from Linux. `elsewhere.rs` takes this file's place on other systems.

use std::ffi::{OsString, c_int};
use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, Read};
use std::net::UdpSocket;
use std::num::NonZeroU32;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU32;
use std::time::Duration;

use inforce_protocol::Moment;
use memmap2::{Advice, MmapRaw};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{
    AtFlags, CWD, FallocateFlags, MemfdFlags, Mode, OFlags, fallocate, linkat, memfd_create,
};
use rustix::io::retry_on_intr;
use rustix::thread::futex;
use rustix::time::{ClockId, clock_gettime};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::FileId;
use super::clock::Clock;
use super::custody::{Custody, check_place};
use super::mapping::Access;
use crate::OpenError;

/// Reads `CLOCK_BOOTTIME`. The ordinary monotonic clock stops while a machine is suspended, and
/// would let a lease outlive its length (C2).
#[inline]
pub fn boottime() -> Moment {
    let now = clock_gettime(ClockId::Boottime);
    Moment(now.tv_sec as u64 * 1_000_000_000 + now.tv_nsec as u64)
}

impl Clock {
    /// Allocates nothing, because a forked child calls it from within a check.
    pub(crate) fn of_this_process() -> io::Result<Self> {
        let boot = digest("/proc/sys/kernel/random/boot_id", 0)?;
        let namespace = match std::fs::metadata("/proc/thread-self/ns/time") {
            // A dead namespace's number is reused, so its offsets are part of its name.
            Ok(namespace) => digest("/proc/self/timens_offsets", namespace.ino())?,
            // A kernel without time namespaces has one clock.
            Err(error) if error.kind() == io::ErrorKind::NotFound => 0,
            Err(error) => return Err(error),
        };
        Ok(Self { boot, namespace })
    }
}

fn digest(path: &str, seed: u64) -> io::Result<u64> {
    let mut text = [0; 256];
    let length = File::open(path)?.read(&mut text)?;
    Ok(xxh3_64_with_seed(&text[..length], seed))
}

/// The agent writes, and the workers in its group read.
const MODE: u32 = 0o640;

/// A new file, locked until it is closed. It has no name yet, so a writer that dies leaves nothing
/// behind.
pub(crate) fn new_file(place: Option<&Path>) -> io::Result<File> {
    let Some(place) = place else {
        return Ok(memfd_create("inforce", MemfdFlags::CLOEXEC)?.into());
    };
    let folder = place.parent().filter(|folder| !folder.as_os_str().is_empty());
    let folder = folder.unwrap_or(Path::new("."));
    check_place(place)?;
    let flags = OFlags::TMPFILE | OFlags::RDWR | OFlags::CLOEXEC;
    let file = File::from(rustix::fs::open(folder, flags, Mode::empty())?);
    file.set_permissions(Permissions::from_mode(MODE))?;
    lock(&file).map(|()| file)
}

/// Takes a writer's lock, without waiting for it.
pub(crate) fn lock(file: &File) -> io::Result<()> {
    lock_command(file, libc::F_OFD_SETLK, libc::F_WRLCK, WHOLE_FILE).map(drop)
}

/// Gives up the lock of a file from [`new_file`], although it stays open.
pub(crate) fn unlock(file: &File) {
    lock_command(file, libc::F_OFD_SETLK, libc::F_UNLCK, WHOLE_FILE).ok();
}

/// Whether a writer holds the file's lock. It is a write lock, which unlike `flock` takes a descriptor
/// that may write, and only such a lock stands in the way of a read lock. So no worker can feign it.
pub(crate) fn is_locked(file: &File) -> io::Result<bool> {
    Ok(lock_command(file, libc::F_OFD_GETLK, libc::F_RDLCK, WHOLE_FILE)?.is_some())
}

/// Takes a read lock on one byte of a file or a directory, which takes no right to write.
pub(crate) fn mark(file: &File, byte: i64) -> io::Result<()> {
    lock_command(file, libc::F_OFD_SETLK, libc::F_RDLCK, byte..byte + 1).map(drop)
}

/// One of these `bytes` that has a [`mark`], if any has.
pub(crate) fn find_mark(file: &File, bytes: Range<i64>) -> io::Result<Option<i64>> {
    lock_command(file, libc::F_OFD_GETLK, libc::F_WRLCK, bytes)
}

/// A lock of no length reaches to the end of the file.
const WHOLE_FILE: Range<i64> = 0..0;

/// Runs a `command` about a lock of this `kind`, and returns the start of any lock that it reports.
#[expect(unsafe_code, reason = "rustix has no locks that belong to an open file")]
fn lock_command(
    file: &File,
    command: c_int,
    kind: c_int,
    bytes: Range<i64>,
) -> io::Result<Option<i64>> {
    // SAFETY: the structure has only integers. Zeroes mean from the start, and no process.
    let mut lock: libc::flock = unsafe { std::mem::zeroed() };
    lock.l_type = kind as _;
    lock.l_start = bytes.start;
    lock.l_len = bytes.end - bytes.start;
    // SAFETY: the descriptor is open, and each of these commands takes a pointer to that structure.
    match unsafe { libc::fcntl(file.as_raw_fd(), command, &raw mut lock) } {
        -1 => Err(io::Error::last_os_error()),
        _ => Ok((c_int::from(lock.l_type) != libc::F_UNLCK).then_some(lock.l_start)),
    }
}

/// Gives a file from [`new_file`] its name, in one step that replaces any file of that name.
pub(crate) fn install(file: &File, place: &Path) -> io::Result<()> {
    check_place(place)?;
    // A link cannot replace a file and a rename cannot name a nameless one, so it takes both.
    let staged = beside(place, ".new");
    fs::remove_file(&staged).ok();
    let nameless = format!("/proc/self/fd/{}", file.as_raw_fd());
    linkat(CWD, nameless, CWD, &staged, AtFlags::SYMLINK_FOLLOW)?;
    fs::rename(staged, place)
}

fn beside(place: &Path, suffix: &str) -> PathBuf {
    let mut path = OsString::from(place);
    path.push(suffix);
    path.into()
}

/// Opens the file at `place`, whoever has put it there.
pub(crate) fn open_region(place: &Path, access: Access) -> io::Result<File> {
    let flags = match access {
        Access::Read => OFlags::RDONLY,
        Access::Write => OFlags::RDWR,
    } | OFlags::CLOEXEC
        | OFlags::NONBLOCK;
    Ok(rustix::fs::open(place, flags, Mode::empty())?.into())
}

/// Opens the file at `place` for reading, unless a stranger could have put it there.
pub(crate) fn open(place: &Path) -> Result<File, OpenError> {
    // Every check comes here while there is no cache, and the walk allocates.
    rustix::fs::stat(place).map_err(io::Error::from)?;
    let custody = Custody::of_region(place)?;
    let file = open_region(place, Access::Read)?;
    if custody.is_sound_for(&file.metadata()?) { Ok(file) } else { Err(OpenError::Replaceable) }
}

/// Opens whatever is at `place`, to look at its lock.
pub(crate) fn open_any(place: &Path) -> io::Result<File> {
    // Without NONBLOCK, a FIFO at that path would hang the caller.
    let flags = OFlags::RDONLY | OFlags::CLOEXEC | OFlags::NONBLOCK;
    Ok(rustix::fs::open(place, flags, Mode::empty())?.into())
}

pub(crate) fn file_id(metadata: &Metadata) -> FileId {
    FileId { device: metadata.dev(), inode: metadata.ino() }
}

/// Gives these bytes of a mapped file their pages.
pub(crate) fn allocate(file: &File, map: &MmapRaw, start: usize, length: usize) -> io::Result<()> {
    retry_on_intr(|| fallocate(file, FallocateFlags::empty(), start as u64, length as u64))?;
    // Saves a fault for each page. Kernels before 5.14 decline, and take the faults.
    populate(map, start, length);
    Ok(())
}

/// The same for bytes that the file has already. Unlike `fallocate` it takes no lock on the file, so
/// threads can do it side by side. It raises no signal if it fails, and then [`allocate`] says why.
pub(crate) fn populate(map: &MmapRaw, start: usize, length: usize) -> bool {
    map.advise_range(Advice::PopulateWrite, start, length).is_ok()
}

/// Gives back the pages from `start` on, and calls `after_slice` every so often. Where a file system
/// cannot, the last mapping's end does.
pub(crate) fn deallocate(file: &File, start: u64, mut after_slice: impl FnMut()) {
    // 0.1 s of work on a busy virtual machine.
    const SLICE_BYTES: usize = 256 << 20;
    let Ok(metadata) = file.metadata() else { return };
    let hole = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    for from in (start..metadata.len()).step_by(SLICE_BYTES) {
        fallocate(file, hole, from, (metadata.len() - from).min(SLICE_BYTES as u64)).ok();
        after_slice();
    }
}

pub(crate) fn keep_out_of_core_dumps(map: &MmapRaw) {
    map.advise(Advice::DontDump).ok();
}

/// Has the kernel zero this private page in a forked child.
#[expect(unsafe_code, reason = "the page changes under its owner")]
pub(crate) fn wipe_on_fork(page: &MmapRaw) -> io::Result<()> {
    let advice = rustix::mm::Advice::LinuxWipeOnFork;
    // SAFETY: the page is mapped, and its users reach it only through atomics, for which zero is valid.
    Ok(unsafe { rustix::mm::madvise(page.as_mut_ptr().cast(), page.len(), advice) }?)
}

/// A value that such a page cannot hold in a forked child, until the child stores it.
#[inline]
pub(crate) fn unforked_mark() -> usize {
    1
}

pub(crate) fn wait(word: &AtomicU32, kind: NonZeroU32, seen: u32, timeout: Duration) {
    let end =
        timeout.try_into().ok().and_then(|it| clock_gettime(ClockId::Monotonic).checked_add(it));
    futex::wait_bitset(word, futex::Flags::empty(), seen, end.as_ref(), kind).ok();
}

/// Sleeps until `socket` is readable, or for `timeout`. It may return early.
pub(crate) fn await_datagram(socket: &UdpSocket, timeout: Duration) {
    poll(&mut [PollFd::new(socket, PollFlags::IN)], timeout.try_into().ok().as_ref()).ok();
}

pub(crate) fn wake(word: &AtomicU32, kinds: NonZeroU32) {
    futex::wake_bitset(word, futex::Flags::empty(), i32::MAX as u32, kinds).ok();
}
