//! Exponential backoff with a cap. A caller that needs jitter adds its own.

use std::time::Duration;

/// A schedule of delays between retries.
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    first: Duration,
    max: Duration,
}

impl Backoff {
    /// Starts at `first`, and doubles up to `max`.
    pub const fn new(first: Duration, max: Duration) -> Self {
        Self { first, max }
    }

    /// The delay that follows this many earlier ones.
    pub fn delay(self, earlier: u32) -> Duration {
        self.first.saturating_mul(2u32.saturating_pow(earlier)).min(self.max)
    }
}
