//! Time as the driver and the workers of one machine both see it.

use std::time::{Duration, Instant};

use inforce_protocol::Moment;
use rustix::time::{ClockId, clock_gettime};

const MAX_BACKOFF: Duration = Duration::from_millis(250);

/// Unlike an `Instant`, the result can be handed to another process.
pub(crate) fn now() -> Moment {
    let time = clock_gettime(ClockId::Monotonic);
    Moment(time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64)
}

pub(crate) fn sleep_until(due: Instant) {
    std::thread::sleep(due.saturating_duration_since(Instant::now()));
}

/// Returns whether `done` came true within `timeout`.
pub(crate) fn poll(timeout: Duration, mut done: impl FnMut() -> bool) -> bool {
    let deadline = Instant::now() + timeout;
    let mut backoff = Duration::from_millis(1);
    while !done() {
        if Instant::now() > deadline {
            return false;
        }
        std::thread::sleep(backoff);
        backoff = MAX_BACKOFF.min(backoff * 3 / 2);
    }
    true
}
