//! With `--trace`: when each server's region reached each position, and how the machine spent its time.
//!
//! One thread of the highest priority reads every region's position twice a millisecond, and notes
//! each step. It asks nothing of the members, so it traces any build alike. Only the machine's host
//! can keep that thread waiting for long, so a late pass is noted as a stall of the machine.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use inforce_index::Reader;
use inforce_protocol::{Moment, Position};
use procfs::{CpuTime, CurrentSI, KernelStats};
use serde::{Deserialize, Serialize};

use crate::bench::{clock, cpu_priority};

const BETWEEN_PASSES: Duration = Duration::from_micros(500);

/// A pass that is this late is a stall.
const STALL: Duration = Duration::from_millis(3);

/// An agent that restarts may replace its region. Looking costs a system call for each server.
const BETWEEN_OPENINGS: Duration = Duration::from_millis(100);

/// What one machine saw of one scenario. Its times are microseconds since `began`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Trace {
    pub first_server: usize,
    /// Since the zero of the load's clock, once [`Self::align`] has been called.
    pub began: Duration,
    /// The most by which `began` can be off.
    pub doubt: Duration,
    /// For each server, when it was first seen at a higher position, and that position.
    pub steps: Vec<Vec<(u64, Position)>>,
    /// From when to when the machine stalled.
    pub stalls: Vec<(u64, u64)>,
    pub time: Shares,
}

/// Percentages of a machine's cores.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Shares {
    pub programs: f64,
    /// Mostly sending, receiving and waking.
    pub kernel: f64,
    pub disk: f64,
    pub idle: f64,
    /// Withheld by the host.
    pub stolen: f64,
}

impl Trace {
    /// Watches the `regions` of this machine's servers until `is_over`.
    pub(super) fn record(
        first_server: usize,
        regions: &[PathBuf],
        is_over: &AtomicBool,
    ) -> Result<Self> {
        // Without root it runs all the same, and takes some waits for a core for stalls.
        cpu_priority::put_this_thread_first().ok();
        let time_before = KernelStats::current()?.total;
        let began = clock::now();
        let micros = |at: Moment| at.since(began).as_micros() as u64;
        let mut steps = vec![Vec::new(); regions.len()];
        let mut stalls = Vec::new();
        let mut readers: Vec<Option<Reader>> = vec![None; regions.len()];
        let mut next_opening = began;
        while !is_over.load(Ordering::Relaxed) {
            if clock::now() >= next_opening {
                reopen(&mut readers, regions);
                next_opening = clock::now() + BETWEEN_OPENINGS;
            }
            let now = micros(clock::now());
            for (reader, steps) in readers.iter().zip(&mut steps) {
                let position = reader.as_ref().and_then(|it| it.written_position().ok());
                let is_new = |it: &Position| steps.last().is_none_or(|(_, last)| it > last);
                steps.extend(position.filter(is_new).map(|position| (now, position)));
            }
            let due = clock::now() + BETWEEN_PASSES;
            thread::sleep(BETWEEN_PASSES);
            let woke = clock::now();
            stalls.extend((woke.since(due) >= STALL).then(|| (micros(due), micros(woke))));
        }
        let time = Shares::between(&time_before, &KernelStats::current()?.total);
        let began = began.since(Moment::ZERO);
        Ok(Self { first_server, began, doubt: Duration::ZERO, steps, stalls, time })
    }

    /// Moves it to a clock that is `ahead` of this machine's by so many nanoseconds.
    pub(crate) fn align(&mut self, ahead: i64, doubt: Duration) {
        self.began =
            Duration::from_nanos((self.began.as_nanos() as u64).saturating_add_signed(ahead));
        self.doubt = doubt;
    }
}

fn reopen(readers: &mut [Option<Reader>], regions: &[PathBuf]) {
    for (reader, region) in readers.iter_mut().zip(regions) {
        if !reader.as_ref().is_some_and(|it| it.is_at(region)) {
            *reader = Reader::open(region).ok();
        }
    }
}

impl Shares {
    fn between(before: &CpuTime, after: &CpuTime) -> Self {
        let ticks = |it: &CpuTime| {
            let [disk, irq, softirq, stolen] =
                [it.iowait, it.irq, it.softirq, it.steal].map(Option::unwrap_or_default);
            [it.user + it.nice, it.system + irq + softirq, disk, it.idle, stolen]
        };
        let [before, after] = [before, after].map(ticks);
        let spent: [u64; 5] = std::array::from_fn(|it| after[it].saturating_sub(before[it]));
        let all = spent.iter().sum::<u64>().max(1) as f64;
        let [programs, kernel, disk, idle, stolen] = spent.map(|it| 100.0 * it as f64 / all);
        Self { programs, kernel, disk, idle, stolen }
    }
}
