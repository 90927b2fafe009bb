//! A token bucket, kept as the time at which it will be full again.

use std::time::{Duration, Instant};

/// One token in `every`, and up to `burst` at once.
#[derive(Clone, Copy)]
pub(super) struct Rate {
    every: Duration,
    pub(super) burst: u32,
}

impl Rate {
    pub(super) const fn per_second(tokens: u32, burst: u32) -> Self {
        Self { every: Duration::from_nanos(1_000_000_000 / tokens as u64), burst }
    }

    pub(super) fn times(self, factor: u32) -> Self {
        Self { every: self.every / factor, burst: self.burst.saturating_mul(factor) }
    }
}

pub(super) struct Bucket {
    pub(super) rate: Rate,
    full_at: Instant,
}

impl Bucket {
    pub(super) fn full(now: Instant, rate: Rate) -> Self {
        Self { rate, full_at: now }
    }

    pub(super) fn is_full(&self, now: Instant) -> bool {
        self.full_at <= now
    }

    /// How long it is until there is a token.
    pub(super) fn wait(&self, now: Instant) -> Duration {
        self.wait_for(now, 1)
    }

    /// How long it is until there are so many `tokens`.
    pub(super) fn wait_for(&self, now: Instant, tokens: u32) -> Duration {
        let missing = self.full_at.saturating_duration_since(now);
        missing.saturating_sub(self.rate.every * (self.rate.burst - tokens))
    }

    /// Takes `tokens`, on credit if need be. Returns how long it is until the first of them is due.
    pub(super) fn book(&mut self, now: Instant, tokens: u32) -> Duration {
        let wait = self.wait(now);
        self.full_at = self.full_at.max(now) + self.rate.every * tokens;
        wait
    }
}
