//! `inforce-lab bench scale`: a small cluster with all 60 million grants, through its heaviest moments.
//!
//! A canary keeps writing and checking all the while, so each phase shows what it cost the others.

mod canary;
pub(super) mod phases;
pub(super) mod power_cut;
pub(super) mod rejoin;

use std::os::unix::process::CommandExt;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use inforce_local::{Config, Fleet, Scratch};
use procfs::process::Process;
use serde::Serialize;

use self::canary::{Canary, Stalls};
use self::phases::Phases;
use crate::bench::data::Data;
use crate::bench::{Format, Machine};
use crate::binaries::Build;
use crate::chance;

/// Measure a cluster that holds 60 million grants: import, memory, restarts and snapshots
///
/// At the default size it takes about five minutes, 10 GB of memory and 8 GB of disk.
#[derive(Debug, clap::Args)]
#[command(after_help = "Example:\n  inforce-lab bench scale --grants 6000000 --requests 180000")]
pub(crate) struct Args {
    #[command(flatten)]
    load: Load,
    #[command(flatten)]
    machine: Machine,
}

/// What the cluster is filled with.
#[derive(Debug, clap::Args)]
struct Load {
    /// Grants to import
    #[arg(long, default_value_t = 60_000_000, value_parser = clap::value_parser!(u64).range(1_000..))]
    grants: u64,
    /// Import them in no order, which costs more than a subject at a time
    #[arg(long)]
    shuffled: bool,
    /// Single requests to send. The default fills an hour's retry ids at 500 a second
    #[arg(long, default_value_t = 1_800_000)]
    requests: u64,
    /// Repeat an earlier run's data [default: a fresh seed]
    #[arg(long)]
    seed: Option<u64>,
}

/// One phase.
#[derive(Serialize)]
struct Row {
    phase: &'static str,
    seconds: f64,
    #[serde(flatten)]
    felt: Stalls,
    elections: u64,
    /// The most that any node has had resident since it started.
    node_peak_mb: u64,
}

struct Run<'a> {
    fleet: &'a Fleet,
    canary: Canary,
    format: Format,
}

pub(crate) async fn run(args: &Args, format: Format) -> Result<()> {
    let Build { inforce, worker } = args.machine.build()?;
    if worker == inforce {
        // The phases read the agents' shared memory, so an older build must run its own.
        return Err(Command::new(inforce).args(std::env::args_os().skip(1)).exec().into());
    }
    let disk = Scratch::new(&args.machine.scratch)?;
    let config = Config { servers: 2, ..Config::new(inforce, disk.path()) };
    let fleet = Fleet::start(config).await?;
    fleet.write_cluster_file()?;
    let phases = Phases::new(&fleet, Data::new(chance::seed(args.load.seed), args.load.grants));
    phases.write_file(args.load.shuffled)?;

    let run = Run { fleet: &fleet, canary: Canary::new(&fleet), format };
    if let Format::Text = format {
        let columns = "seconds  write p50  longest  refused  elections  node MB";
        println!("{:44} {columns}", "phase");
    }
    run.measure("at rest", phases.rest(Duration::from_secs(3))).await?;
    run.measure("import, killed halfway and resumed", phases.import()).await?;
    run.measure("250,000 changes in one request, and back", phases.largest_request()).await?;
    run.measure("single requests, and the nodes' snapshots", phases.singles(args.load.requests))
        .await?;
    phases.grant_until_now().await?;
    run.measure("20,000 grants that fell due are denied", phases.expiry()).await?;
    run.measure("a killed agent answers again", phases.restart_agent()).await?;
    run.measure("a new agent answers", phases.new_agent()).await?;
    run.measure("a search of every subject's name", phases.search()).await?;
    run.measure("export", phases.export()).await?;
    run.measure("a killed node serves again", phases.restart_node(false)).await?;
    run.measure("a node with an empty disk serves again", phases.restart_node(true)).await
}

impl Run<'_> {
    async fn measure(
        &self,
        phase: &'static str,
        work: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let term = self.term().await?;
        let started = Instant::now();
        let timed = async { work.await.map(|()| started.elapsed().as_secs_f64()) };
        let (seconds, felt) = self.canary.during(timed).await?;
        let elections = self.term().await? - term;
        let node_peak_mb = self.node_peak_mb()?;
        match self.format {
            Format::Text => {
                let Stalls { write_p50_ms: p50, longest_write_ms: longest, refused_checks } = felt;
                println!(
                    "{phase:44} {seconds:7.2}  {p50:6} ms  {longest:4} ms  {refused_checks:7}  \
                     {elections:9}  {node_peak_mb:7}"
                );
            }
            Format::Json => {
                let row = Row { phase, seconds, felt, elections, node_peak_mb };
                println!("{}", serde_json::to_string(&row)?);
            }
        }
        Ok(())
    }

    async fn term(&self) -> Result<u64> {
        Ok(self.fleet.client().status().await?.term)
    }

    fn node_peak_mb(&self) -> Result<u64> {
        self.fleet.nodes().iter().try_fold(0, |peak, node| {
            ensure!(node.is_running(), "{} has stopped:\n{}", node.name, node.log_tail());
            let status = Process::new(node.pid().unwrap_or(0).cast_signed())?.status()?;
            Ok(peak.max(status.vmhwm.unwrap_or(0) * 1_024 / 1_000_000))
        })
    }
}
