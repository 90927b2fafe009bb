//! The run's seeded random numbers, for choices that have no generator of their own.
//!
//! The process has one stream. Its tasks draw from it in the order in which they happen to run, so
//! a seed repeats their choices only as far as the timing repeats. Whatever must be the same in
//! every run of a seed, such as the changes and the faults, keeps a generator of its own.

use std::sync::LazyLock;

use parking_lot::{Mutex, MutexGuard};
use rand::distr::uniform::{SampleRange, SampleUniform};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

fn stream() -> MutexGuard<'static, SmallRng> {
    static STREAM: LazyLock<Mutex<SmallRng>> = LazyLock::new(|| SmallRng::seed_from_u64(0).into());
    STREAM.lock()
}

/// Starts the stream from the `given` seed, or else from a new one. Returns the seed.
pub(crate) fn seed(given: Option<u64>) -> u64 {
    let seed = given.unwrap_or_else(|| rand::random::<u32>().into());
    *stream() = SmallRng::seed_from_u64(seed);
    seed
}

/// A generator for one task, seeded from the stream.
pub(crate) fn generator() -> SmallRng {
    SmallRng::from_rng(&mut *stream())
}

pub(crate) fn random_range<T: SampleUniform>(range: impl SampleRange<T>) -> T {
    stream().random_range(range)
}

pub(crate) fn random_ratio(numerator: u32, denominator: u32) -> bool {
    stream().random_ratio(numerator, denominator)
}
