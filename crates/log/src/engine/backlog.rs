//! What only the machine's thread can tell about the need for a snapshot.
//!
//! An entry's length does not say how long it takes to replay: a few bytes can remove a million grants.
//! So the work is timed, in CPU time, lest a busy machine be given more snapshots to write.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

use super::scrub::Scrub;

/// So much of each batch is a cold start, which a replay does not have.
const COLD_START: Duration = Duration::from_micros(500);

/// Servers must answer within 5 s of a power cut's end, even where the nodes share their cores.
const MOST_WORK: Duration = Duration::from_secs(1);

/// The work since the last snapshot. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct Backlog {
    work: Arc<Mutex<Duration>>,
    /// The other reason for a snapshot.
    pub(super) scrub: Arc<Scrub>,
}

impl Backlog {
    pub(super) fn time_batch<T>(&self, apply: impl FnOnce() -> T) -> T {
        let before = clock_gettime(ClockId::ThreadCPUTime);
        let result = apply();
        let took = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime) - before);
        *self.work.lock() += took.unwrap_or_default().saturating_sub(COLD_START);
        result
    }

    pub(super) fn ask_for_snapshot(&self) {
        *self.work.lock() = MOST_WORK;
    }

    pub(super) fn calls_for_snapshot(&self) -> bool {
        *self.work.lock() >= MOST_WORK
    }

    /// A snapshot covers all that has been applied.
    pub(super) fn clear(&self) {
        *self.work.lock() = Duration::ZERO;
    }
}
