//! The simulation's share of the ordinary test run.

use std::num::NonZero;
use std::thread::available_parallelism;

use inforce_sim::Scene;

/// Other tests, some of them with real leases, may be running beside this one.
const MAX_THREADS: NonZero<usize> = NonZero::new(8).unwrap();

#[test]
fn three_thousand_seeds_keep_every_promise() {
    let threads = available_parallelism().unwrap().min(MAX_THREADS);
    match inforce_sim::run_seeds(0..3_000, Scene::ALL, threads) {
        Ok(tally) => println!("{tally}"),
        Err(failure) => panic!("{failure}"),
    }
}
