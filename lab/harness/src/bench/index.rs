//! `inforce-lab bench index`: one server's index at full size, with no cluster around it.
//!
//! It builds a hospital's permissions from a fresh seed, and measures memory, checks, changes and
//! restarts. Where there is a bare baseline, the same work on a plain hash table, it is measured in
//! the same run. Every answer is held against the one that the seed implies.

mod baseline;
mod changes;
mod checks;
mod memory;
mod server;
pub(super) mod traffic;

use std::path::PathBuf;

use anyhow::Result;

use crate::bench::data::hospital::Hospital;
use crate::bench::index::baseline::Baseline;
use crate::bench::index::server::Server;
use crate::bench::rows::{Report, Row};

/// Measure one server's index at full size: memory, checks, changes and restarts.
///
/// At the default size it takes about two minutes and several gigabytes, mostly for the plain hash
/// table that it is compared with.
#[derive(Debug, clap::Args)]
#[command(args_override_self = true)]
pub(crate) struct Args {
    /// How many subjects there are. They hold 20 grants each on average, very unevenly
    #[arg(long, default_value_t = 3_000_000, value_parser = clap::value_parser!(u32).range(20_000..=50_000_000))]
    subjects: u32,
    /// How many resources there are
    #[arg(long, default_value_t = 1_000_000, value_parser = clap::value_parser!(u32).range(20_000..=200_000_000))]
    resources: u32,
    /// Name subjects and resources with UUIDs, instead of 20 bytes
    #[arg(long)]
    uuid: bool,
    /// Repeat an earlier run's data [default: a fresh seed]
    #[arg(long)]
    seed: Option<u64>,
    /// A directory on a real disk, for the snapshot
    #[arg(long, value_name = "DIR", default_value = "/var/tmp")]
    scratch: PathBuf,
    /// Be the worker that is frozen, on the cache at this path
    #[arg(long, hide = true)]
    frozen_worker: Option<PathBuf>,
}

/// Runs the benchmark, and hands each row to `show` as soon as it is known.
///
/// It fails at the first wrong answer.
pub(crate) fn run(args: &Args, mut show: impl FnMut(&Row)) -> Result<Vec<Row>> {
    let seed = args.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let hospital =
        Hospital { seed, subjects: args.subjects, resources: args.resources, uuid: args.uuid };
    if let Some(place) = &args.frozen_worker {
        return memory::be_the_frozen_worker(hospital, place).map(|()| Vec::new());
    }
    let mut report = Report::new(&mut show);
    let mut server = Server::import(hospital, &mut report)?;
    server.restart(&args.scratch, &mut report)?;
    let keys = Baseline::keys(hospital);
    let mut baseline = Baseline::new(&keys);
    checks::at_rest(&server, &baseline, &mut report)?;
    changes::measure(&mut server, &mut baseline, &mut report)?;
    checks::during_checkpoints(&mut server, &args.scratch, &mut report)?;
    memory::through_turnover(&mut server, &mut report)?;
    checks::during_growth(&mut server, &mut report)?;
    Ok(report.rows)
}
