//! The oracle: random histories of every kind of change, in which no tool may say anything untrue.
//!
//! A `generate`d `step` is given both to the `product` and to a reference model, the `world`, which
//! then answers every check by brute force. The `statements` of the product's tools are held to
//! those answers, and to how the step has changed them. docs/testing.md lists what is demanded.

mod coverage;
mod foundings;
mod generate;
mod history;
mod model;
mod names;
mod odd_names;
mod product;
mod scopes;
mod staging;
mod statements;
mod step;
mod trial;
mod world;

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;

pub use self::generate::MANY_BINDINGS;
pub use coverage::Coverage;
pub use foundings::REFOUNDED;
pub use history::{FIRST_SCOPED_SEED, FIRST_STAGED_SEED, Failure};
pub use odd_names::{Tally, run_with_odd_names};
pub use staging::TROUBLED;

/// Runs the history of each seed, and stops at a failure.
pub fn run(seeds: Range<u64>, threads: usize) -> Result<Coverage, Failure> {
    let next = AtomicU64::new(seeds.start);
    let work = || {
        let mut coverage = Coverage::default();
        for seed in std::iter::repeat_with(|| next.fetch_add(1, Relaxed))
            .take_while(|it| seeds.contains(it))
        {
            coverage.add(history::run(seed).inspect_err(|_| next.store(seeds.end, Relaxed))?);
        }
        Ok(coverage)
    };
    thread::scope(|scope| {
        let workers = Vec::from_iter((0..threads).map(|_| scope.spawn(work)));
        let mut total = Coverage::default();
        for worker in workers {
            total.add(worker.join().expect("a history catches its panics")?);
        }
        Ok(total)
    })
}
