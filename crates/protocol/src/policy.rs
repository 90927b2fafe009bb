//! What is tuned, as against what is proved: how long a lease is, what its floor demands, who is whose
//! home, and how fast a relay sends.
//!
//! No right answer depends on this module. A grantor keeps whatever it proposes within the rules, which
//! the simulation shows by [overruling](Overrule) it at random.

pub(crate) mod beat;
pub(crate) mod cadence;
mod delay;
pub(crate) mod due;
pub(crate) mod home;
pub(crate) mod length;
pub(crate) mod pace;
mod pacer;
pub(crate) mod renames;
pub(crate) mod source;
pub(crate) mod transit;
pub(crate) mod tuning;

use std::time::Duration;

pub use delay::{DelayMeter, Probe};
pub use pacer::LONGEST_ROUND;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Incarnation, Position};

/// What a grantor's policy proposes for one lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Terms {
    /// How long it is to last.
    pub length: Duration,
    /// The least that its floor is to be.
    pub floor: Position,
}

/// Replaces the terms of a lease, given the lease's request and the time. Every answer is safe.
pub type Overrule = fn(Terms, u64) -> Terms;

/// Where `name` comes in the `chooser`'s own order of preference, which spreads choosers evenly.
pub(crate) fn rank(chooser: Incarnation, name: &str) -> u64 {
    xxh3_64_with_seed(name.as_bytes(), xxh3_64_with_seed(&chooser.0, 0))
}

/// The first of `votes`, in ascending order, at which half of their weight is reached.
pub(crate) fn weighted_median<T: Copy + Ord>(votes: &mut [(T, u32)]) -> Option<T> {
    votes.sort_unstable();
    let total: u64 = votes.iter().map(|&(_, weight)| u64::from(weight)).sum();
    let mut reached = 0;
    let median = votes.iter().find(|&&(_, weight)| {
        reached += u64::from(weight);
        weight > 0 && 2 * reached >= total
    });
    median.map(|&(value, _)| value)
}
