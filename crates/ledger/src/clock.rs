//! A monotonic clock derived from the log, the same on every node, which ages idempotency keys.
//!
//! The clock follows the leaders' timestamps on entries, but caps each step at [`LONGEST_STEP_MS`].
//! So a wall clock that jumps a year ahead ages a key by 1 s, and one that jumps back stops
//! nothing. A quiet log runs slow, which only keeps its few keys for longer.

use serde::{Deserialize, Serialize};

pub(crate) const LONGEST_STEP_MS: u64 = 1_000;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LogClock {
    elapsed_ms: u64,
    last_stamp_ms: u64,
}

impl LogClock {
    pub(crate) fn observe(&mut self, unix_ms: u64) {
        // Concurrent writes are stamped slightly out of order. Following them back would count
        // the same milliseconds again and again.
        if unix_ms < self.last_stamp_ms && self.last_stamp_ms - unix_ms <= LONGEST_STEP_MS {
            return;
        }
        self.elapsed_ms += unix_ms.saturating_sub(self.last_stamp_ms).min(LONGEST_STEP_MS);
        self.last_stamp_ms = unix_ms;
    }

    pub(crate) fn seconds(self) -> u32 {
        (self.elapsed_ms / 1_000).try_into().unwrap_or(u32::MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: u64 = 1_800_000_000_000;
    const YEAR: u64 = 365 * 24 * 3_600_000;

    fn elapsed_after(stamps: impl IntoIterator<Item = u64>) -> u64 {
        let mut clock = LogClock { elapsed_ms: 0, last_stamp_ms: START };
        stamps.into_iter().for_each(|stamp| clock.observe(stamp));
        clock.elapsed_ms
    }

    #[test]
    fn a_jump_ahead_and_back_counts_as_one_step() {
        let stamps = [START + YEAR, START + YEAR + 10, START + 20, START + 30];
        assert_eq!(elapsed_after(stamps), LONGEST_STEP_MS + 20);
    }

    #[test]
    fn time_goes_on_after_a_jump_back() {
        assert_eq!(elapsed_after([START - YEAR, START - YEAR + 700]), 700);
    }

    #[test]
    fn stamps_out_of_order_count_once() {
        assert_eq!(elapsed_after([5, 1, 6, 2, 7].map(|ms| START + ms)), 7);
    }
}
