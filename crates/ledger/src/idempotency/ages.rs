//! Which attempts still count, and since when: a few bytes for each second, however many they are.

use std::collections::VecDeque;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::KEPT_SECONDS;

/// The ages of the idempotency keys, which are numbered as they come.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct KeyAges {
    oldest: u64,
    /// Each second of the log's clock that has an attempt from `oldest` on, and the number after
    /// its last.
    seconds: VecDeque<(u32, u64)>,
}

impl KeyAges {
    /// Those of the attempts that count.
    pub(super) fn numbers(&self) -> Range<u64> {
        self.oldest..self.seconds.back().map_or(self.oldest, |&(_, end)| end)
    }

    pub(super) fn add(&mut self, log_seconds: u32) {
        let end = self.numbers().end + 1;
        match self.seconds.back_mut() {
            Some(last) if last.0 == log_seconds => last.1 = end,
            _ => self.seconds.push_back((log_seconds, end)),
        }
    }

    /// When an attempt was made, if it counts.
    pub(super) fn log_seconds_of(&self, number: u64) -> Option<u32> {
        let second = self.seconds.get(self.seconds.partition_point(|&(_, end)| end <= number))?;
        (number >= self.oldest).then_some(second.0)
    }

    /// Forgets at most `count` of those that are too old at `now`.
    pub(super) fn forget_old(&mut self, now: u32, count: usize) {
        for _ in 0..count {
            let first = self.seconds.front().filter(|(then, _)| now - then > KEPT_SECONDS);
            let Some(&(_, end)) = first else { return };
            self.oldest += 1;
            if self.oldest == end {
                self.seconds.pop_front();
            }
        }
    }
}
