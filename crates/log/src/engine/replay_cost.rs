//! Whether the heavy entries since the last snapshot would take too long to replay.
//!
//! An entry's length does not tell: a few bytes can remove a million grants. So the work is timed,
//! in CPU time, lest a busy machine be given more snapshots to write.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

/// A lighter batch is not counted. Most of its time is a cold start, which a replay does not have.
const HEAVY_BATCH: Duration = Duration::from_micros(500);

/// A replay may cost as much as a snapshot does, within these bounds. Servers must answer within
/// 5 s of a power cut's end, even where the nodes share their cores.
const LEAST_ALLOWED: Duration = Duration::from_millis(300);
const MOST_ALLOWED: Duration = Duration::from_secs(1);

/// Clones share their times.
#[derive(Clone, Default)]
pub(crate) struct ReplayCost(Arc<Mutex<Times>>);

#[derive(Default)]
struct Times {
    since_snapshot: Duration,
    last_snapshot: Duration,
    /// The machine's size now, and as of the last snapshot.
    size: u64,
    size_at_snapshot: u64,
}

impl ReplayCost {
    /// What a replay would cost, where 1 is what it may.
    pub(super) fn share(&self) -> f64 {
        let times = self.0.lock();
        let allowed = times.last_snapshot.clamp(LEAST_ALLOWED, MOST_ALLOWED);
        times.since_snapshot.div_duration_f64(allowed)
    }

    /// The CPU time that the heavy entries of a replay took.
    pub(super) fn time(&self) -> Duration {
        self.0.lock().since_snapshot
    }

    pub(super) fn time_batch<T>(&self, apply: impl FnOnce() -> T) -> T {
        let (result, took) = timed(apply);
        if took >= HEAVY_BATCH {
            self.0.lock().since_snapshot += took;
        }
        result
    }

    pub(super) fn time_snapshot<T>(&self, write: impl FnOnce() -> T) -> T {
        let (result, took) = timed(write);
        self.0.lock().last_snapshot = took;
        result
    }

    pub(super) fn note_size(&self, size: u64) {
        self.0.lock().size = size;
    }

    /// The bytes that a replay would add to the state.
    pub(super) fn growth(&self) -> u64 {
        let times = self.0.lock();
        times.size.saturating_sub(times.size_at_snapshot)
    }

    /// A snapshot covers all that has been applied.
    pub(super) fn clear(&self) {
        let mut times = self.0.lock();
        times.since_snapshot = Duration::ZERO;
        times.size_at_snapshot = times.size;
    }
}

fn timed<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let before = clock_gettime(ClockId::ThreadCPUTime);
    let result = work();
    let took = clock_gettime(ClockId::ThreadCPUTime) - before;
    (result, took.try_into().unwrap_or_default())
}
