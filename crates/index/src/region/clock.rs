//! The clock that deadlines are readings of, and how to tell whether two processes share it.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;

use inforce_protocol::Moment;
use rustix::time::{ClockId, clock_gettime};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Reads `CLOCK_BOOTTIME`. The ordinary monotonic clock stops while a machine is suspended, and
/// would let a lease outlive its length (C2).
#[inline]
pub fn boottime() -> Moment {
    let now = clock_gettime(ClockId::Boottime);
    Moment(now.tv_sec as u64 * 1_000_000_000 + now.tv_nsec as u64)
}

/// Which `CLOCK_BOOTTIME` a process reads. It restarts with each boot, and each time namespace
/// may shift it (K3).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Clock {
    pub(crate) boot: u64,
    pub(crate) namespace: u64,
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
