//! A deterministic simulation of the lease protocol's production code.
//!
//! One seed decides a whole run: the cluster's shape, how often each fault strikes, and every
//! delay. The state machines are the product's own. What surrounds them is modelled: the network,
//! the clocks, the drivers, and consensus, which is a committed prefix that each node learns
//! arbitrarily late.
//!
//! A run has a storm of faults, then calm, in which the cluster must recover by itself, and
//! sometimes a drill with one misbehaving member. The promises are checked at every step of all three.

mod agenda;
mod batch;
mod clock;
mod dice;
mod env;
mod event;
mod judge;
mod log;
mod network;
mod node;
mod party;
mod plan;
mod server;
mod store;
mod tally;
mod trace;
mod world;

use std::num::NonZero;
use std::process::ExitCode;
use std::time::Instant;

pub use batch::{Failure, replay, run_seeds};
pub use judge::Violation;
pub use tally::Tally;

/// Which seeds to run.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// Replay this one seed, printing every step
    #[arg(long, conflicts_with_all = ["seeds", "first", "threads"])]
    seed: Option<u64>,
    /// How many seeds to run
    #[arg(long, default_value_t = 10_000)]
    seeds: u64,
    /// The first of them
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// How many to run at once [default: one for each core]
    #[arg(long)]
    threads: Option<NonZero<usize>>,
}

/// Runs the seeds that `args` names, and prints what they exercised.
pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let started = Instant::now();
    let tally = match args.seed {
        Some(seed) => replay(seed)?,
        None => {
            let threads = args.threads.map_or_else(std::thread::available_parallelism, Ok)?;
            run_seeds(args.first..args.first.saturating_add(args.seeds), threads)?
        }
    };
    println!("{tally}\nno violation, in {:.1?}", started.elapsed());
    Ok(ExitCode::SUCCESS)
}
