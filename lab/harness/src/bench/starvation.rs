//! Starves the nodes of three quarters of the CPU time or the bandwidth that they use, or the whole
//! fleet of half its cores.

use std::net::SocketAddr;
use std::process::Command;
use std::sync::Arc;
use std::thread;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use inforce_faults::{CpuCap, Shaper};
use inforce_local::Node;
use nix::sched::{CloneFlags, unshare};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::bench::clock::sleep_until;
use crate::bench::cpu_priority;
use crate::bench::scenario::{Fault, FaultKind};
use crate::bench::usage::cpu_time;

const SHARE_LEFT: f64 = 0.25;

/// Moves the benchmark to a loopback of its own, so that shaping it touches nobody else. Call it
/// before any thread is started.
pub(crate) fn isolate_network() -> Result<()> {
    unshare(CloneFlags::CLONE_NEWNET).context("cannot create a network namespace")?;
    let status = Command::new("ip").args(["link", "set", "lo", "up"]).status();
    ensure!(status.context("cannot run ip")?.success(), "cannot bring up loopback");
    Ok(())
}

/// Measures from now until the `fault` is due, and returns once it has ended.
pub(crate) fn inject(fault: &Fault, nodes: &[Arc<Node>], begin: Instant) -> Result<()> {
    let start = begin + fault.at;
    let end = begin + fault.at + fault.lasts;
    if fault.harm == FaultKind::ThrottleLinks {
        let shaper = Shaper::new(&ports(nodes)?)?;
        shaper.cap(measure_until(start))?;
        sleep_until(end);
        return shaper.lift();
    }
    let pids = nodes.iter().map(|node| node.pid().context("a node has ended"));
    let before = pids.map(|pid| pid.map(|pid| (pid, cpu_time(pid)))).collect::<Result<Vec<_>>>()?;
    let share = measure_until(start);
    let cap = |(pid, before)| {
        CpuCap::new(pid, (cpu_time(pid).saturating_sub(before)).as_secs_f64() * share)
    };
    let _caps = before.into_iter().map(cap).collect::<Result<Vec<_>>>()?;
    sleep_until(end);
    Ok(())
}

/// Pins a busy loop of the highest priority to each of half the cores, for as long as `fault` lasts.
pub(crate) fn take_cores(fault: &Fault, begin: Instant) -> Result<()> {
    let allowed = sched_getaffinity(None)?;
    let cores = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core));
    let take = |core| {
        let mut only = CpuSet::new();
        only.set(core);
        sched_setaffinity(None, &only)?;
        cpu_priority::put_this_thread_first().context("taking cores needs root")?;
        sleep_until(begin + fault.at);
        while begin.elapsed() < fault.at + fault.lasts {}
        Ok(())
    };
    thread::scope(|scope| {
        let half = cores.take(allowed.count().div_ceil(2) as usize);
        let loops = Vec::from_iter(half.map(|core| scope.spawn(move || take(core))));
        loops.into_iter().try_for_each(|it| it.join().expect("a busy loop does not panic"))
    })
}

/// Where the nodes accept links.
pub(crate) fn ports(nodes: &[Arc<Node>]) -> Result<Vec<u16>> {
    nodes.iter().map(|node| Ok(node.address.address.parse::<SocketAddr>()?.port())).collect()
}

/// Sleeps, and returns the share of what was used meanwhile that is to be left for each second.
fn measure_until(end: Instant) -> f64 {
    let began = Instant::now();
    sleep_until(end);
    SHARE_LEFT / began.elapsed().as_secs_f64()
}
