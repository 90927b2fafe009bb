//! Keeps the allocator and the kernel from doing slow housekeeping on a thread that serves leases.

use std::ffi::c_long;
use std::os::fd::RawFd;
use std::time::Duration;
use std::{io, thread};

use rustix::io::fcntl_dupfd_cloexec;
use rustix::process::{Resource, getrlimit};

/// Gives freed memory back on a thread of its own. The allocator would have whichever thread comes
/// by do it, and Raft's once spent 130 ms on the bodies that a hostile client had left unfinished.
pub(crate) fn purge_in_the_background() -> io::Result<()> {
    const INTERVAL: Duration = Duration::from_secs(4);
    const LONGER_THAN_THAT_MS: c_long = 60_000;
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, LONGER_THAN_THAT_MS);
    let purge = || loop {
        thread::sleep(INTERVAL);
        mimalloc::collect(true);
    };
    thread::Builder::new().name("purge".into()).spawn(purge).map(drop)
}

/// Has the kernel size the table of open files once. Each time that it doubles the table, every
/// thread that opens or accepts anything waits for about 25 ms, and that includes those for leases.
pub(crate) fn reserve_open_files() {
    /// These take 512 KiB of the kernel's memory.
    const MOST: u64 = 65_536;
    let files = getrlimit(Resource::Nofile).current.map_or(MOST, |limit| limit.min(MOST));
    // Without it the table still grows by itself.
    _ = fcntl_dupfd_cloexec(io::stdin(), files as RawFd - 1);
}

/// Many servers' leases hang on a few threads of a node or a relay. Where that shares its machine and
/// is allowed to, it asks to be scheduled ahead of whatever else is busy there. Threads inherit this,
/// so call it before starting any.
pub(crate) fn go_first() {
    const NICENESS: i32 = -10;
    if let Err(error) = rustix::process::nice(NICENESS) {
        tracing::debug!(%error, "running at the usual priority");
    }
}
