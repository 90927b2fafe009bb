//! Latency quantiles: exact from samples, or from a histogram that fits in shared memory.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Each doubling is cut into 2^4 buckets, so a bucket is at most 6% wide.
const PRECISION: u32 = 4;

/// Anything longer than 2^37 ns, about two minutes, lands in the last bucket.
pub(crate) const BUCKETS: usize = (37 - PRECISION as usize + 1) << PRECISION;

pub(crate) fn bucket_of(duration: Duration) -> usize {
    let nanos = duration.as_nanos() as u64;
    let shift = (nanos | 1).ilog2().saturating_sub(PRECISION);
    ((u64::from(shift) << PRECISION) + (nanos >> shift)).min(BUCKETS as u64 - 1) as usize
}

fn longest_in(bucket: usize) -> Duration {
    let shift = (bucket >> PRECISION).saturating_sub(1);
    let leading = (bucket - (shift << PRECISION)) as u64;
    Duration::from_nanos(((leading + 1) << shift) - 1)
}

/// The nearest-rank quantile of `sorted`. Zero if there are no samples.
pub(crate) fn exact_quantile(sorted: &[Duration], quantile: f64) -> Duration {
    let rank = (sorted.len() as f64 * quantile).ceil() as usize;
    sorted.get(rank.saturating_sub(1)).copied().unwrap_or_default()
}

/// How many durations fell in each bucket.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Histogram(pub Vec<u64>);

impl Default for Histogram {
    fn default() -> Self {
        Self(vec![0; BUCKETS])
    }
}

impl Histogram {
    pub(crate) fn add(&mut self, other: &Self) {
        self.0.iter_mut().zip(&other.0).for_each(|(count, more)| *count += more);
    }

    pub(crate) fn since(&self, earlier: &Self) -> Self {
        Self(self.0.iter().zip(&earlier.0).map(|(now, then)| now - then).collect())
    }

    /// Rounds up to the end of a bucket, so it never flatters. Zero if nothing was counted.
    pub(crate) fn quantile(&self, quantile: f64) -> Duration {
        let rank = (self.0.iter().sum::<u64>() as f64 * quantile).ceil() as u64;
        let mut seen = 0;
        let bucket = self.0.iter().position(|count| {
            seen += count;
            seen >= rank
        });
        bucket.map_or(Duration::ZERO, longest_in)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bucket_ends_just_above_what_it_holds() {
        for nanos in (0..36).flat_map(|bit| [(1 << bit) - 1, 1 << bit, 3 << bit >> 1]) {
            let duration = Duration::from_nanos(nanos);
            let end = longest_in(bucket_of(duration));
            assert!(duration <= end && end <= duration.mul_f64(1.07), "{duration:?} {end:?}");
        }
    }

    #[test]
    fn two_slow_checks_in_a_hundred_show_at_p99() {
        let fast = Duration::from_micros(1);
        let slow = Duration::from_millis(5);
        let mut histogram = Histogram::default();
        histogram.0[bucket_of(fast)] = 98;
        histogram.0[bucket_of(slow)] = 2;
        assert!(histogram.quantile(0.98) < 2 * fast);
        assert!(histogram.quantile(0.99) >= slow);
    }
}
