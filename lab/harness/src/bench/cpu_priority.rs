//! Raises the CPU priority of nodes and relays, so that thousands of caches on one machine do not starve them.
//!
//! The scheduler shares a machine among threads, so the more caches there are, the less is left for
//! the few threads that serve them all. Real nodes and relays have machines of their own. Here they are
//! given a priority that keeps their share what it is among 1,200 caches.

use anyhow::Result;
use inforce_local::Fleet;
use procfs::process::Process;
use rustix::process::{Pid, getpriority_process, setpriority_process};

use crate::bench::size::{FULL_SERVERS, Size};

/// Each step of niceness changes a thread's share by this factor.
const SHARE_A_STEP: f64 = 1.25;
const LEAST_NICENESS: i32 = -20;

/// Raises the nodes' priority if there is a crowd, and says what it did.
pub(crate) fn make_room_for_nodes(fleet: &Fleet, size: &Size) {
    let steps = (size.caches() as f64 / FULL_SERVERS as f64).log(SHARE_A_STEP).round() as i32;
    if steps > 0 {
        let nodes = fleet.nodes().iter().filter_map(|node| node.pid());
        let relays = fleet.relays().iter().filter_map(|relay| relay.pid());
        match nodes.chain(relays).try_for_each(|pid| raise(pid, steps)) {
            Ok(()) => eprintln!("the priority of nodes and relays is raised by {steps} steps"),
            Err(error) => eprintln!("the caches may starve the nodes of CPU time: {error}"),
        }
    }
}

/// Gives the calling thread, and no other, nearly all the time that it asks for. It needs root.
pub(crate) fn put_this_thread_first() -> Result<()> {
    Ok(setpriority_process(Some(rustix::thread::gettid()), LEAST_NICENESS)?)
}

fn raise(process: u32, steps: i32) -> Result<()> {
    let niceness = getpriority_process(Pid::from_raw(process.cast_signed()))? - steps;
    for thread in Process::new(process.cast_signed())?.tasks()?.flatten() {
        match setpriority_process(Pid::from_raw(thread.tid), niceness) {
            Ok(()) | Err(rustix::io::Errno::SRCH) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(())
}
