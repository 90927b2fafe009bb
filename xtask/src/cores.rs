//! Which cores this run may use, and keeping a job's processes on their share of them.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::{fs, thread};

use anyhow::Result;
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// The cores of our affinity mask, but no more of them than a container's quota pays for.
/// The highest come first, so that the tests get core 0 and its interrupts last.
pub(crate) fn allowed() -> Result<Vec<usize>> {
    let mask = sched_getaffinity(None)?;
    let quota = thread::available_parallelism().map_or(1, NonZero::get);
    Ok((0..CpuSet::MAX_CPU).rev().filter(|&core| mask.is_set(core)).take(quota).collect())
}

/// Keeps this thread, and whatever it starts from now on, on `cores`.
pub(crate) fn pin_this_thread(cores: &[usize]) -> Result<()> {
    Ok(sched_setaffinity(None, &mask(cores))?)
}

/// Moves the processes `roots` and all their descendants to `cores`. One that is born during the
/// move may be missed, so call this again now and then.
pub(crate) fn pin_trees(mut roots: Vec<i32>, cores: &[usize]) {
    let mut children = BTreeMap::<_, Vec<_>>::new();
    for process in numbers_in("/proc") {
        children.entry(parent(process)).or_default().push(process);
    }
    let mask = mask(cores);
    while let Some(process) = roots.pop() {
        roots.extend(children.remove(&Some(process)).unwrap_or_default());
        for thread in numbers_in(&format!("/proc/{process}/task")) {
            // It may have ended meanwhile, or run under sudo.
            _ = sched_setaffinity(Pid::from_raw(thread), &mask);
        }
    }
}

/// The numbers in a process's `stat`, at the places that proc(5) gives them. Words count as 0.
pub(crate) fn stat(process: i32) -> Option<Vec<u64>> {
    let stat = fs::read_to_string(format!("/proc/{process}/stat")).ok()?;
    let after_name = stat.rsplit_once(')')?.1.split_whitespace();
    Some([0; 3].into_iter().chain(after_name.map(|it| it.parse().unwrap_or(0))).collect())
}

fn parent(process: i32) -> Option<i32> {
    (*stat(process)?.get(4)?).try_into().ok()
}

fn numbers_in(directory: &str) -> Vec<i32> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok()).collect()
}

fn mask(cores: &[usize]) -> CpuSet {
    let mut mask = CpuSet::new();
    cores.iter().for_each(|&core| mask.set(core));
    mask
}
