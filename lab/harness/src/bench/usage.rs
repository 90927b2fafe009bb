//! The CPU time and memory that each role uses, as the kernel accounts for them.

use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

use nix::time::{ClockId, clock_getcpuclockid};
use nix::unistd::Pid;
use procfs::process::Process;
use serde::{Deserialize, Serialize};

/// Memory is slow to read, so it is estimated from this many processes of each role.
const MEMORY_SAMPLES: usize = 24;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Role {
    Nodes,
    Relays,
    Agents,
    Workers,
    /// The benchmark itself, with its fault proxies.
    Driver,
}

/// The ids of the processes that play each role.
pub(crate) type Pids = BTreeMap<Role, Vec<u32>>;

/// Of all the processes of a role together.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Usage {
    pub cores: f64,
    /// A page that several processes map is divided among them.
    pub memory_bytes: u64,
}

pub(crate) struct Meter {
    started: Instant,
    used_before: HashMap<u32, Duration>,
}

impl Meter {
    pub(crate) fn start(pids: &Pids) -> Self {
        let used_before = pids.values().flatten().map(|&pid| (pid, cpu_time(pid))).collect();
        Self { started: Instant::now(), used_before }
    }

    /// Misses the time of processes that have ended since the start.
    pub(crate) fn read(&self, pids: &Pids) -> BTreeMap<Role, Usage> {
        let before = |pid| self.used_before.get(&pid).copied().unwrap_or_default();
        let used = |&pid: &u32| cpu_time(pid).saturating_sub(before(pid));
        let usage = |pids: &[u32]| Usage {
            cores: pids.iter().map(used).sum::<Duration>().div_duration_f64(self.started.elapsed()),
            memory_bytes: memory(pids),
        };
        pids.iter().map(|(&role, pids)| (role, usage(pids))).collect()
    }
}

/// Not from /proc, which counts in steps of 10 ms: a worker uses less than that in a short run.
pub(crate) fn cpu_time(pid: u32) -> Duration {
    let clock = clock_getcpuclockid(Pid::from_raw(pid.cast_signed()));
    clock.and_then(ClockId::now).map(Duration::from).unwrap_or_default()
}

fn memory(pids: &[u32]) -> u64 {
    let sample = pids.iter().step_by(pids.len().div_ceil(MEMORY_SAMPLES).max(1));
    let sizes: Vec<_> = sample.filter_map(|&pid| proportional_size(pid)).collect();
    (sizes.iter().sum::<u64>() * pids.len() as u64).checked_div(sizes.len() as u64).unwrap_or(0)
}

fn proportional_size(pid: u32) -> Option<u64> {
    let rollup = Process::new(pid.cast_signed()).ok()?.smaps_rollup().ok()?;
    rollup.memory_map_rollup.iter().next()?.extension.map.get("Pss").copied()
}
