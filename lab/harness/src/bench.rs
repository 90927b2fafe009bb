//! `inforce-lab bench`: how long an administrator waits, on a fleet of real processes under load.
//!
//! The load sends changes and announces each acknowledgement. The servers' side starts agents and
//! workers, injects faults and writes the news on a board in shared memory, against which the
//! workers hold every answer. Both sides run in one process, or on machines of their own.
//!
//! The fleet is known only by its command lines and its HTTP API, so any build can be measured.

mod baseline;
mod board;
mod clock;
mod cpu_priority;
mod data;
mod histogram;
mod holds;
mod hostile;
mod load;
mod local;
mod models;
mod news;
mod probe;
mod reads;
mod remote;
mod report;
mod rows;
mod scale;
mod scenario;
mod servers;
mod sites;
mod size;
mod slow_node;
mod starvation;
mod traffic;
mod usage;
mod worker;
mod writes;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use tokio::runtime::{Builder, Runtime};

pub(crate) use crate::bench::report::Format;
use crate::bench::rows::Row;
use crate::bench::scenario::Scenario;
use crate::bench::size::SizeFlags;
use crate::binaries::Build;

/// Enough to send a burst of single requests without being what is measured.
const LOAD_THREADS: usize = 8;

/// Measure how long changes take to be in force, on a fleet under load and faults.
///
/// Starts nodes, relays, agents and workers as real processes, and verifies every answer. Exits with 1 if
/// one was stale or wrong.
#[derive(Debug, clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
#[group(skip)]
pub(crate) struct Args {
    #[command(subcommand)]
    part: Option<Part>,
    #[command(flatten)]
    local: local::Args,
}

#[derive(Debug, clap::Subcommand)]
enum Part {
    Reads(reads::Args),
    Models(models::Args),
    Scopes(models::scopes::Args),
    Scale(scale::Args),
    PowerCut(scale::power_cut::Args),
    Rejoin(scale::rejoin::Args),
    Writes(writes::Args),
    Holds(holds::Args),
    /// Run one machine's share of the servers, in a benchmark that spans machines
    Servers(remote::servers::Args),
    /// Send the changes, in a benchmark that spans machines
    Load(remote::load::Args),
    /// Make one report from the results of a benchmark that spanned machines
    Merge(remote::merge::Args),
    #[command(hide = true)]
    Worker(worker::Args),
    #[command(hide = true)]
    Echo {
        sender: SocketAddr,
    },
}

/// What is to be measured.
#[derive(Debug, clap::Args)]
struct Plan {
    /// Played one after another, on the same fleet
    #[arg(value_enum, default_values = ["floor", "steady", "storm", "burst"])]
    scenarios: Vec<Scenario>,
    #[command(flatten)]
    size_flags: SizeFlags,
}

/// What the fleet's processes run, and where they write.
#[derive(Debug, clap::Args)]
struct Machine {
    /// The build of inforce to measure [default: the one beside this program]
    #[arg(long, value_name = "PATH")]
    binary: Option<PathBuf>,
    /// A directory on a real disk, for the fleet's data while it runs
    #[arg(long, value_name = "DIR", default_value = "/var/tmp")]
    scratch: PathBuf,
}

impl Machine {
    fn build(&self) -> Result<Build> {
        Build::find(self.binary.as_deref())
    }
}

/// Runs the benchmark. Call it before any thread is started: thousands of workers come through
/// here too, and each must stay a single thread.
pub(crate) fn run(args: &Args, format: Format) -> Result<ExitCode> {
    match &args.part {
        None => return local::run(&args.local, format),
        Some(Part::Reads(args)) => print_rows(format, |show| reads::run(args, show))?,
        Some(Part::Merge(args)) => return remote::merge::run(args, format),
        Some(Part::Models(args)) => print_rows(format, |show| models::run(args, show))?,
        Some(Part::Scopes(args)) => print_rows(format, |show| models::scopes::run(args, show))?,
        Some(Part::Scale(args)) => runtime()?.block_on(scale::run(args, format))?,
        Some(Part::PowerCut(args)) => runtime()?.block_on(scale::power_cut::run(args, format))?,
        Some(Part::Rejoin(args)) => print_rows(format, |show| scale::rejoin::run(args, show))?,
        Some(Part::Holds(args)) => print_rows(format, |show| holds::run(args, show))?,
        Some(Part::Writes(args)) => print_rows(format, |show| writes::run(args, show))?,
        Some(Part::Servers(args)) => remote::servers::run(args)?,
        Some(Part::Load(args)) => remote::load::run(args)?,
        Some(Part::Worker(args)) => worker::run(args)?,
        Some(Part::Echo { sender }) => baseline::echo(*sender)?,
    }
    Ok(ExitCode::SUCCESS)
}

/// Prints rows as `measure` shows them, or else all of them at the end, as JSON.
fn print_rows(
    format: Format,
    measure: impl FnOnce(&mut dyn FnMut(&Row)) -> Result<Vec<Row>>,
) -> Result<()> {
    match format {
        Format::Text => drop(measure(&mut |row| println!("{row}"))?),
        Format::Json => {
            let rows = measure(&mut |_| {})?;
            println!("{}", serde_json::to_string_pretty(&rows)?);
        }
    }
    Ok(())
}

fn runtime() -> std::io::Result<Runtime> {
    Builder::new_multi_thread().worker_threads(LOAD_THREADS).enable_all().build()
}
