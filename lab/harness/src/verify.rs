//! `inforce-lab verify`: a fleet under load and faults, whose clients record what they sent and got.
//!
//! It knows the product only from outside: by its commands, its HTTP API and the worker library.
//! An *administrator* writes, *probes* check, a *nemesis* injects faults and *stall monitors* watch the
//! machine. None of them judges anything: that is left to `inforce-checker`, afterwards.

mod administrator;
mod clock;
pub(crate) mod commands;
mod event_log;
mod flags;
mod geography;
mod holder;
mod http_probe;
mod judge;
mod lease_monitor;
mod local;
mod names;
mod nemesis;
mod notice;
mod probe;
mod remote;
mod restores;
mod stall_monitors;
mod testbed;
mod workload;

use std::process::ExitCode;

use anyhow::Result;
use inforce_protocol::LeaseLength;
use tokio::runtime::{Builder, Runtime};

/// Run a fleet under load and faults, and hold what its clients saw against each promise
#[derive(Debug, clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
#[group(skip)]
pub(crate) struct Args {
    #[command(subcommand)]
    part: Option<Part>,
    #[command(flatten)]
    trial: flags::Args,
}

/// The parts of a run, for a cluster on other machines.
#[derive(Debug, clap::Subcommand)]
enum Part {
    /// Write to a running cluster that holds no grants yet, and record the outcomes
    Administer(remote::Args),
    /// Check as one worker does, and record the answers, until the administrator is done
    Probe(probe::Args),
    /// Hold all records below a directory against each promise
    Judge(judge::Args),
}

/// Runs the command. It fails if a promise was broken, and also if the run proved nothing.
pub(crate) fn run(args: Args) -> Result<ExitCode> {
    match args.part {
        None => return local::run(args.trial),
        Some(Part::Judge(args)) => return judge::run(&args),
        Some(Part::Administer(args)) => runtime()?.block_on(remote::administer(args))?,
        Some(Part::Probe(args)) => probe::run(&args)?,
    }
    Ok(ExitCode::SUCCESS)
}

fn runtime() -> Result<Runtime> {
    Ok(Builder::new_multi_thread().worker_threads(4).enable_all().build()?)
}

fn lease(text: &str) -> Result<LeaseLength> {
    Ok(humantime::parse_duration(text)?.try_into()?)
}
