//! A token bucket, kept as the time at which it will be full again. The caller gives it the time, in
//! any clock's readings.

use std::ops::{Add, Sub};
use std::time::Duration;

/// How fast a bucket refills, and how much it holds.
#[derive(Clone, Copy, Debug)]
pub struct Rate {
    /// The time that one token takes.
    pub every: Duration,
    /// The tokens in a full bucket.
    pub burst: u32,
}

impl Rate {
    /// So many `tokens` a second, which must not be 0.
    pub const fn per_second(tokens: u32, burst: u32) -> Self {
        Self { every: Duration::from_nanos(1_000_000_000 / tokens as u64), burst }
    }

    /// The rate of `factor` such buckets together.
    pub fn times(self, factor: u32) -> Self {
        Self { every: self.every / factor, burst: self.burst.saturating_mul(factor) }
    }

    fn time_for(self, tokens: u64) -> Duration {
        Duration::from_nanos((self.every.as_nanos() as u64).saturating_mul(tokens))
    }
}

/// Tokens that refill at a steady [`Rate`], by a clock whose readings are `T`.
#[derive(Debug)]
pub struct TokenBucket<T> {
    /// How fast it refills, and how much it holds.
    pub rate: Rate,
    full_at: T,
}

impl<T: Copy + Ord + Add<Duration, Output = T> + Sub<Output = Duration>> TokenBucket<T> {
    /// A bucket that is full from `now` on.
    pub fn full(now: T, rate: Rate) -> Self {
        Self { rate, full_at: now }
    }

    /// Whether it is as good as a new one.
    pub fn is_full(&self, now: T) -> bool {
        self.full_at <= now
    }

    /// How many whole tokens it lacks.
    pub fn missing(&self, now: T) -> u64 {
        (self.until_full(now).as_nanos() as u64) / (self.rate.every.as_nanos() as u64).max(1)
    }

    /// How long it is until there is a token.
    pub fn wait(&self, now: T) -> Duration {
        self.wait_for(now, 1)
    }

    /// How long it is until there are so many `tokens`, which must fit in the bucket.
    pub fn wait_for(&self, now: T, tokens: u32) -> Duration {
        self.until_full(now).saturating_sub(self.rate.every * (self.rate.burst - tokens))
    }

    /// Takes `tokens`, on credit if need be. Returns how long it is until the first of them is due.
    pub fn book(&mut self, now: T, tokens: u64) -> Duration {
        let wait = self.wait(now);
        self.full_at = self.full_at.max(now) + self.rate.time_for(tokens);
        wait
    }

    /// Takes `tokens` if there are so many, and says whether it has.
    pub fn try_take(&mut self, now: T, tokens: u32) -> bool {
        let has_enough = self.wait_for(now, tokens).is_zero();
        if has_enough {
            self.book(now, tokens.into());
        }
        has_enough
    }

    /// Adds as many of `tokens` as fit.
    pub fn refund(&mut self, now: T, tokens: u64) {
        self.full_at = now + self.until_full(now).saturating_sub(self.rate.time_for(tokens));
    }

    fn until_full(&self, now: T) -> Duration {
        self.full_at.max(now) - now
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Moment;

    #[test]
    fn neither_time_nor_a_refund_fills_it_past_its_burst() {
        let mut bucket = TokenBucket::full(Moment::ZERO, Rate::per_second(10, 3));
        let drain = |bucket: &mut TokenBucket<_>, ms| {
            let now = Moment::ZERO + Duration::from_millis(ms);
            (0..100).filter(|_| bucket.try_take(now, 1)).count()
        };
        bucket.refund(Moment::ZERO, 50);
        assert_eq!(drain(&mut bucket, 0), 3);
        bucket.refund(Moment::ZERO, 2);
        assert_eq!([0, 99, 100, 9_000].map(|ms| drain(&mut bucket, ms)), [2, 0, 1, 3]);
    }
}
