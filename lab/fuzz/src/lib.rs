//! A fuzz test: hostile requests against the real state machine, with a budget as the oracle.
//!
//! A seed fixes a run. CONTRIBUTING.md has the command for a long one.
#![cfg(test)]

mod bindings;
mod cases;
mod conditions;
mod receipts;
mod requests;
mod runner;
mod stores;

use std::env;
use std::ops::Range;

use inforce_api::MAX_CHANGES;

use self::requests::Generator;
use self::runner::Runner;

const REQUESTS_PER_SEED: usize = 40;

/// Runs each seed on a new state, with up to `scale` items in a request.
fn fuzz(seeds: Range<u64>, scale: usize) {
    for seed in seeds {
        println!("seed {seed}");
        let mut runner = Runner::new();
        let mut generator = Generator::new(seed, scale);
        (0..REQUESTS_PER_SEED).for_each(|_| generator.send_one(&mut runner));
        println!("{}", runner.summary());
        let mut runner = Runner::new();
        stores::fuzz(&mut runner, seed, REQUESTS_PER_SEED, scale);
        println!("stores: {}", runner.summary());
        let mut runner = Runner::new();
        conditions::fuzz(&mut runner, seed, REQUESTS_PER_SEED, scale);
        println!("conditions: {}", runner.summary());
        let mut runner = Runner::new();
        bindings::fuzz(&mut runner, seed, REQUESTS_PER_SEED / 2, scale);
        println!("bindings: {}", runner.summary());
        receipts::fuzz(seed, REQUESTS_PER_SEED / 5, scale);
    }
}

/// The counting allocator calls `malloc`, which mimalloc replaces. Both it and the system's would charge
/// a small request tens of milliseconds for giving back what others have freed. A node has a thread do
/// that, with these same settings.
#[cfg(feature = "mimalloc")]
fn purge_in_the_background() {
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, 60_000);
    std::thread::spawn(|| {
        loop {
            std::thread::sleep(std::time::Duration::from_secs(4));
            mimalloc::collect(true);
        }
    });
}

#[test]
fn requests_of_any_shape_stay_within_their_budget() {
    fuzz(0..6, 4_000);
}

#[test]
#[ignore = "takes a minute for each seed; CONTRIBUTING.md says how to run it"]
fn requests_up_to_the_limits_stay_within_their_budget() {
    #[cfg(feature = "mimalloc")]
    purge_in_the_background();
    let seeds = env::var("SEEDS").unwrap_or_else(|_| "0..10".into());
    let (first, end) = seeds.split_once("..").expect("SEEDS is a range, such as 7..8");
    fuzz(first.parse().unwrap()..end.parse().unwrap(), MAX_CHANGES);
}
