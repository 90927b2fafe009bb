//! The only source of chance in a run.

use std::ops::Range;
use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

/// A generator whose algorithm is named, so that a seed means the same on every machine.
pub(crate) struct Dice(Xoshiro256PlusPlus);

impl Dice {
    pub(crate) fn new(seed: u64) -> Self {
        Self(Xoshiro256PlusPlus::seed_from_u64(seed))
    }

    pub(crate) fn word(&mut self) -> u64 {
        self.0.random()
    }

    pub(crate) fn within(&mut self, range: Range<usize>) -> usize {
        self.0.random_range(range)
    }

    pub(crate) fn chance(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.0.random_bool(probability)
    }

    pub(crate) fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.within(0..choices.len())].clone()
    }

    /// Any time up to `longest`, all equally likely.
    pub(crate) fn up_to(&mut self, longest: Duration) -> Duration {
        Duration::from_nanos(self.0.random_range(0..=longest.as_nanos() as u64))
    }

    /// Any time up to `longest`, with short ones about as common as long ones.
    pub(crate) fn spell(&mut self, longest: Duration) -> Duration {
        let scale = self.pick(&[1, 1, 4, 16, 64]);
        self.up_to(longest / scale)
    }
}
