//! The simulation's share of the ordinary test run.

use std::num::NonZero;
use std::thread::available_parallelism;

use inforce_sim::Scene;

/// Other tests, some of them with real leases, may be running beside this one.
const MAX_THREADS: NonZero<usize> = NonZero::new(8).unwrap();

#[test]
fn three_thousand_seeds_keep_every_promise() {
    let threads = available_parallelism().unwrap().min(MAX_THREADS);
    match inforce_sim::run_seeds(0..3_000, Scene::USUAL, threads) {
        Ok(tally) => println!("{tally}"),
        Err(failure) => panic!("{failure}"),
    }
}

/// A cache guesses which of two live histories is the right one.
#[test]
#[should_panic(expected = "promise 2 is broken")]
fn known_issue_no_answer_is_stale_between_two_live_histories() {
    let outcome = inforce_sim::run_seeds(0..3_000, &[Scene::Foundings], NonZero::<usize>::MIN);
    outcome.unwrap_or_else(|failure| panic!("{failure}"));
}
