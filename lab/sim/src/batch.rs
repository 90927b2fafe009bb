//! Running many seeds, and saying how to see a failure again.

use std::num::NonZero;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::{panic, thread};

use crate::tally::Count;
use crate::{Scene, Tally, Violation, world};

/// Some seconds' work: worth starting a process for, and soon over after a failure.
const SEEDS_A_PIECE: u64 = 10;

/// Why a batch of seeds failed.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    /// A run broke a promise.
    #[error(
        "seed {seed}: {violation}\nreplay it with: cargo run -p inforce-sim -- --scene {scene} --seed {seed} | less"
    )]
    Seed {
        /// Together with the commit, it reproduces the run.
        seed: u64,
        /// Which of its runs it was.
        scene: Scene,
        /// What went wrong.
        violation: Violation,
    },
    /// No promise was broken, but neither were all of them put to the test.
    #[error("these seeds prove too little, because they had no {0}")]
    ProvedNothing(String),
}

/// Runs one seed and prints every step.
pub fn replay(seed: u64, scenes: &[Scene]) -> Result<Tally, Failure> {
    run_seed(seed, scenes, true)
}

/// Runs `seeds` until one fails.
pub fn run_seeds(
    seeds: Range<u64>,
    scenes: &[Scene],
    threads: NonZero<usize>,
) -> Result<Tally, Failure> {
    share_out(seeds, threads, |seeds| run_piece(seeds, scenes))
}

/// Runs a few seeds, one after another.
pub(crate) fn run_piece(seeds: Range<u64>, scenes: &[Scene]) -> Result<Tally, Failure> {
    let mut tally = Tally::default();
    for seed in seeds {
        tally += run_seed(seed, scenes, false)?;
    }
    Ok(tally)
}

/// As [`run_seeds`], but each piece of the batch is left to `run`.
pub(crate) fn share_out<E: Send>(
    seeds: Range<u64>,
    threads: NonZero<usize>,
    run: impl Fn(Range<u64>) -> Result<Tally, E> + Sync,
) -> Result<Tally, E> {
    let next = AtomicU64::new(seeds.start);
    let work = || -> Result<Tally, E> {
        let mut tally = Tally::default();
        loop {
            let first = next.fetch_add(SEEDS_A_PIECE, Ordering::Relaxed);
            if first >= seeds.end {
                return Ok(tally);
            }
            let outcome = run(first..seeds.end.min(first + SEEDS_A_PIECE));
            tally += outcome.inspect_err(|_| next.store(seeds.end, Ordering::Relaxed))?;
        }
    };
    let mut total = Tally::default();
    thread::scope(|scope| {
        let workers: Vec<_> = (0..threads.get()).map(|_| scope.spawn(work)).collect();
        workers.into_iter().try_for_each(|worker| -> Result<(), E> {
            total += worker.join().expect("a run's panic is caught")?;
            Ok(())
        })
    })?;
    Ok(total)
}

/// Between them, the seeds of a batch must exercise everything that is counted.
pub(crate) fn judge(total: &Tally, scenes: &[Scene]) -> Result<(), Failure> {
    match total.never_seen(scenes).as_slice() {
        [] => Ok(()),
        missing => Err(Failure::ProvedNothing(missing.join(", no "))),
    }
}

/// Runs every one of `seeds`, and returns the failures.
pub(crate) fn failures(seeds: Range<u64>, scenes: &[Scene]) -> impl Iterator<Item = Failure> {
    seeds.filter_map(|seed| run_seed(seed, scenes, false).err())
}

fn run_seed(seed: u64, scenes: &[Scene], traced: bool) -> Result<Tally, Failure> {
    let mut tally = Tally::default();
    for &scene in scenes {
        tally += panic::catch_unwind(|| world::run(seed, scene, traced))
            .unwrap_or(Err(Violation::Panic))
            .map_err(|violation| Failure::Seed { seed, scene, violation })?;
    }
    tally.count(Count::Seeds);
    Ok(tally)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seed_always_gives_the_same_run() {
        let scenes = Scene::ALL;
        for seed in 0..32 {
            assert_eq!(
                run_seed(seed, scenes, false).unwrap(),
                run_seed(seed, scenes, false).unwrap()
            );
        }
    }
}
