//! The processor time and memory that each role uses, as the kernel accounts for them.

use std::collections::{BTreeMap, HashMap};
use std::time::Instant;

use procfs::process::Process;
use serde::{Deserialize, Serialize};

/// Memory is slow to read, so it is estimated from this many processes of each role.
const MEMORY_SAMPLES: usize = 24;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Role {
    Nodes,
    Agents,
    Workers,
    /// The benchmark itself, with its fault proxies.
    Driver,
}

/// The ids of the processes that play each role.
pub(crate) type Cast = BTreeMap<Role, Vec<u32>>;

/// Of all the processes of a role together.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Usage {
    pub cores: f64,
    /// A page that several processes map is divided among them.
    pub memory_bytes: u64,
}

pub(crate) struct Meter {
    started: Instant,
    ticks: HashMap<u32, u64>,
}

impl Meter {
    pub(crate) fn start(cast: &Cast) -> Self {
        let started = Instant::now();
        Self { started, ticks: cast.values().flatten().map(|&pid| (pid, ticks(pid))).collect() }
    }

    /// Misses the time of processes that have ended since the start.
    pub(crate) fn read(&self, cast: &Cast) -> BTreeMap<Role, Usage> {
        let ticks_of_a_core =
            self.started.elapsed().as_secs_f64() * procfs::ticks_per_second() as f64;
        let used = |pid: &u32| ticks(*pid).saturating_sub(*self.ticks.get(pid).unwrap_or(&0));
        let usage = |pids: &[u32]| Usage {
            cores: pids.iter().map(used).sum::<u64>() as f64 / ticks_of_a_core,
            memory_bytes: memory(pids),
        };
        cast.iter().map(|(&role, pids)| (role, usage(pids))).collect()
    }
}

fn ticks(pid: u32) -> u64 {
    let stat = Process::new(pid.cast_signed()).and_then(|process| process.stat());
    stat.map_or(0, |stat| stat.utime + stat.stime)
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
