//! `inforce doctor`'s checks of the kernel: clock source, shared memory and open files.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::Context;
use rustix::process::{Resource, getrlimit};

use super::{Grade, Verdict};
use crate::watermarks::is_on_tmpfs;

const CLOCK_SOURCE: &str = "/sys/devices/system/clocksource/clocksource0/current_clocksource";
/// The sources that a process can read without a system call. Every check reads the clock once.
const QUICK_CLOCKS: [&str; 4] =
    ["tsc", "kvm-clock", "arch_sys_counter", "hyperv_clocksource_tsc_page"];

/// A container gets 64 MB unless it asks for more, which few real sets of grants fit in twice.
const AMPLE_SHARED_MB: u64 = 256;

/// A node holds two links for each cache.
const AMPLE_OPEN_FILES: u64 = 8_192;

pub(super) fn clock() -> Verdict {
    let Ok(source) = std::fs::read_to_string(CLOCK_SOURCE) else {
        return Ok((Grade::Warning, format!("unknown, since {CLOCK_SOURCE} cannot be read")));
    };
    Ok(match source.trim() {
        quick if QUICK_CLOCKS.contains(&quick) => (Grade::Ok, quick.to_owned()),
        "jiffies" | "refined-jiffies" => (Grade::Failed, "jiffies is too coarse for leases".into()),
        slow => (Grade::Warning, format!("{slow} may cost every check a system call")),
    })
}

pub(super) fn shared_memory(cache: Option<&Path>) -> Verdict {
    let cache = std::path::absolute(cache.unwrap_or(Path::new("/dev/shm/cache")))?;
    let dir = cache.ancestors().skip(1).find(|dir| dir.exists()).context("no directory")?;
    let space = rustix::fs::statvfs(dir)?;
    let free_mb = space.f_bavail * space.f_frsize / 1_000_000;
    let region_mb = cache.metadata().map_or(0, |region| region.blocks() * 512 / 1_000_000);
    let free = format!("{free_mb} MB free in {}", dir.display());
    Ok(if !is_on_tmpfs(dir)? {
        (Grade::Warning, format!("{free}, but on a disk: put the cache under /dev/shm"))
    } else if free_mb < AMPLE_SHARED_MB.max(region_mb) {
        (Grade::Warning, format!("only {free}: leave room for the region to double"))
    } else {
        (Grade::Ok, free)
    })
}

/// Members raise their own limit as far as they may, so only the hard one matters.
pub(super) fn open_files() -> (Grade, String) {
    match getrlimit(Resource::Nofile).maximum {
        None => (Grade::Ok, "unlimited".to_owned()),
        Some(limit @ AMPLE_OPEN_FILES..) => (Grade::Ok, format!("up to {limit}")),
        Some(limit) => (Grade::Warning, format!("only {limit}: a node needs two for each cache")),
    }
}
