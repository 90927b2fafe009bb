//! A deterministic simulation of the lease protocol's production code.
//!
//! One seed decides a whole run: the cluster's shape, how often each fault strikes, and every
//! delay. The state machines are the product's own. What surrounds them is modelled: the network,
//! the clocks, the drivers, and consensus, which is a committed prefix that each node learns
//! arbitrarily late.
//!
//! A run has a storm of faults, then calm, in which the cluster must recover by itself, and
//! sometimes a drill with one misbehaving member. The promises are checked at every step of all three.
//! Each seed plays every [`Scene`], and the first of them once in each [`Regime`](plan::Regime).

mod agenda;
mod batch;
mod clock;
mod dice;
mod env;
mod event;
mod judge;
mod links;
mod log;
mod network;
mod node;
mod party;
mod plan;
mod policy;
mod relay;
mod server;
mod store;
mod tally;
mod trace;
mod world;

use std::num::NonZero;
use std::ops::Range;
use std::process::{Command, ExitCode, Stdio};
use std::time::Instant;

use anyhow::{Context, ensure};

pub use batch::{Failure, replay, run_seeds};
pub use judge::Violation;
pub use plan::Scene;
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
    /// Which scenes of each seed to run
    #[arg(long = "scene", value_delimiter = ',', default_values_t = Scene::ALL.to_vec())]
    scenes: Vec<Scene>,
    /// Go on after a violation, on one core, and say how many seeds fail
    #[arg(long, conflicts_with_all = ["seed", "threads"])]
    keep_going: bool,
    /// Run them here, and print only the counts
    #[arg(long, hide = true, conflicts_with_all = ["seed", "threads"])]
    piece: bool,
}

/// Runs the seeds that `args` names, and prints what they exercised.
pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let started = Instant::now();
    let seeds = args.first..args.first.saturating_add(args.seeds);
    let scenes = &args.scenes;
    if args.keep_going {
        let failed = batch::failures(seeds, scenes).inspect(|it| println!("{it}")).count();
        println!("{failed} of {} seeds failed", args.seeds);
        return Ok(if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE });
    }
    if args.piece {
        print!("{}", batch::run_piece(seeds, scenes)?);
        return Ok(ExitCode::SUCCESS);
    }
    let tally = match args.seed {
        Some(seed) => replay(seed, scenes)?,
        None => {
            let threads = args.threads.map_or_else(std::thread::available_parallelism, Ok)?;
            batch::share_out(seeds, threads, |seeds| run_in_a_process(seeds, scenes))?
        }
    };
    println!("{tally}");
    if args.seed.is_none() {
        batch::judge(&tally, scenes)?;
    }
    println!("no violation, in {:.1?}", started.elapsed());
    Ok(ExitCode::SUCCESS)
}

/// The real index maps and unmaps a region at every load. Threads of one process would queue for
/// its address space, and interrupt each other with every change to it.
fn run_in_a_process(seeds: Range<u64>, scenes: &[Scene]) -> anyhow::Result<Tally> {
    // Unlike its path, this still names the same program after a rebuild.
    let output = Command::new("/proc/self/exe")
        .arg("--piece")
        .args([format!("--first={}", seeds.start), format!("--seeds={}", seeds.end - seeds.start)])
        .args(scenes.iter().map(|scene| format!("--scene={scene}")))
        .stderr(Stdio::inherit())
        .output()?;
    ensure!(output.status.success(), "seeds {seeds:?} ended with {}", output.status);
    Tally::parse(str::from_utf8(&output.stdout)?).context("the counts cannot be read")
}
