//! A long line to a site: its round trip, and a bandwidth that all its connections share.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// What every connection of a site suffers, with or without a fault.
#[derive(Debug, Default)]
pub struct Line {
    pub(crate) outward: Wire,
    pub(crate) inward: Wire,
}

/// One direction of a line.
#[derive(Debug, Default)]
pub(crate) struct Wire {
    pub(crate) delay: Duration,
    megabits: Option<u32>,
    /// When the bytes that it has taken so far will have left.
    busy_until: Mutex<Option<Instant>>,
}

impl Line {
    /// Carries so many `megabits` a second each way, or any number.
    pub fn new(round_trip: Duration, megabits: Option<u32>) -> Self {
        let wire = || Wire { delay: round_trip / 2, megabits, busy_until: Mutex::default() };
        Self { outward: wire(), inward: wire() }
    }
}

impl Wire {
    /// Takes `bytes` behind all that it has, and says when the last of them leaves.
    pub(crate) fn take(&self, bytes: usize) -> Instant {
        let now = Instant::now();
        let Some(megabits) = self.megabits else { return now };
        let mut busy_until = self.busy_until.lock();
        let sending = Duration::from_micros(8 * bytes as u64) / megabits;
        let free_at = busy_until.unwrap_or(now).max(now);
        *busy_until.insert(free_at + sending)
    }
}
