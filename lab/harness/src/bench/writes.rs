//! `inforce-lab bench writes`: what a write costs the nodes, alone, in bulk and beside a large request.

mod beside;
mod directory;
mod imports;
mod peak;
mod readers;
mod roamer;
mod sender;
mod singles;
mod starts;

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use inforce_faults::{Flow, Network};
use inforce_local::{Config, Fleet, Node, Scratch};
use inforce_protocol::LeaseLength;

use self::sender::Sender;
use crate::bench::Machine;
use crate::bench::data::Data;
use crate::bench::rows::{Figure, Report, Row};
use crate::bench::scale::phases::{Phases, TIMEOUT};
use crate::bench::usage::cpu_time;
use crate::chance;

/// One would limit the rate, and more would take cores from the nodes.
const CLIENT_THREADS: usize = 2;

/// A node vouches for nothing in its first 2 s, and the servers' first leases are long.
const SETTLING: Duration = Duration::from_millis(2_500);

/// Measure the nodes' side of writes: single ones, bursts, and small ones beside a large request
///
/// Each case has a cluster of its own, and holds the servers' answers against what was acknowledged.
#[derive(Debug, clap::Args)]
#[command(after_help = "Example:\n  taskset -c 0-5 inforce-lab bench writes rate burst")]
pub(crate) struct Args {
    /// What to measure [default: those from idle to offboarding]
    #[arg(value_enum)]
    cases: Vec<Case>,
    /// Log nodes
    #[arg(long, default_value_t = 3)]
    nodes: usize,
    /// Servers, each with an agent
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    servers: u16,
    /// Send the writes to a follower, and not to the leader
    #[arg(long)]
    through_follower: bool,
    /// Put the servers this far from the nodes, there and back, with leases of 2 s
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    round_trip: Option<Duration>,
    /// Put the nodes this far from each other, there and back
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration, conflicts_with = "round_trip")]
    nodes_apart: Option<Duration>,
    /// How long idle, steady and rate last, peak before the leader is killed, and the rest
    /// between the import of starts and its first kill
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    length: Duration,
    /// The requests in flight [default: 2000 for rate, 1000 for scim, and all of burst]
    #[arg(long)]
    clients: Option<NonZeroUsize>,
    /// The HTTP/2 connections that they share
    #[arg(long, default_value = "12")]
    connections: NonZeroUsize,
    /// How long a client waits before it turns to another node [default: 250ms in impatient, and no
    /// limit in peak]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    patience: Option<Duration>,
    /// The writes a second of peak
    #[arg(long, default_value_t = 5_000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// Send the writes over TLS
    #[arg(long)]
    https: bool,
    /// The revocations of burst and impatient
    #[arg(long, default_value_t = 20_000)]
    burst: usize,
    /// The changes in the request of large
    #[arg(long, default_value_t = 250_000)]
    changes: usize,
    /// The groups above each person whom offboarding removes
    #[arg(long, default_value_t = 99_000)]
    groups: usize,
    /// The grants of import, peak and starts
    #[arg(long, default_value_t = 60_000_000, value_parser = clap::value_parser!(u64).range(1_000..))]
    grants: u64,
    /// The ceiling for starts, in MB [default: that of the binary]
    #[arg(long)]
    ceiling: Option<u64>,
    /// About how many tuples import-tuples has
    #[arg(long, default_value_t = 1_600_000, value_parser = clap::value_parser!(u64).range(1_000..))]
    tuples: u64,
    /// The users of scim
    #[arg(long, default_value_t = 200_000, value_parser = clap::value_parser!(u32).range(1..))]
    users: u32,
    #[command(flatten)]
    machine: Machine,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, ValueEnum)]
enum Case {
    /// One write at a time
    Idle,
    /// 500 writes a second, and the nodes' CPU
    Steady,
    /// As many single writes as the nodes take
    Rate,
    /// Single revocations, all at once
    Burst,
    /// Small writes and expiries beside one large request
    Large,
    /// The same beside offboardings that search many groups
    Offboarding,
    /// `inforce import`, and what nodes and agents write to disk for it
    Import,
    /// The same with tuples
    ImportTuples,
    /// Single revocations, all at once, from clients that turn to another node when one is slow
    Impatient,
    /// An import, and then heavy load, in which the leader is killed and returns. Then other starts
    Peak,
    /// An identity provider creates, lists and deactivates users
    Scim,
    /// An import, and then the starts of an agent and of the nodes, a backup and a restore
    Starts,
}

pub(crate) fn run(args: &Args, show: &mut dyn FnMut(&Row)) -> Result<Vec<Row>> {
    let usual = Case::value_variants().iter().filter(|&&it| it < Case::Import);
    let cases = if args.cases.is_empty() { usual.copied().collect() } else { args.cases.clone() };
    ensure!(args.nodes >= 3 || !cases.contains(&Case::Peak), "peak kills a node, so it needs 3");
    ensure!(args.patience != Some(Duration::ZERO), "--patience cannot be zero");
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(CLIENT_THREADS)
        .enable_all()
        .build()?;
    let mut report = Report::new(show);
    for case in cases {
        runtime.block_on(measure(case, args, &mut report))?;
    }
    Ok(report.rows)
}

async fn measure(case: Case, args: &Args, report: &mut Report<'_>) -> Result<()> {
    let disk = Scratch::new(&args.machine.scratch)?;
    let config = Config::new(args.machine.build()?.inforce, disk.path());
    let mut config =
        Config { nodes: args.nodes, servers: args.servers.into(), timeout: TIMEOUT, ..config };
    let network = Arc::<Network>::default();
    if args.round_trip.is_some() {
        config.router = Some(network.clone());
        config.server.proxied = true;
        config.server.lease = Some(LeaseLength::MAX);
        config.node_args = vec!["--trusted-lease=2s".into()];
    }
    let _certificate = args.https.then(|| serve_https(&mut config)).transpose()?;
    if args.nodes_apart.is_some() {
        config.router = Some(network.clone());
        config.proxied_nodes = true;
    }
    let fleet = &Fleet::start(config).await?;
    args.round_trip
        .or(args.nodes_apart)
        .inspect(|it| network.set_where(|_, _| true, Flow::Delayed(*it / 2)));
    tokio::time::sleep(SETTLING).await;
    let leader = fleet.leader().await?;
    let node = fleet.nodes().iter().find(|it| (it.name != leader.name) == args.through_follower);
    let node = node.context("a cluster of one node has no follower")?;
    let sender = &Sender::connect(fleet, node, args.connections).await?;
    play(case, fleet, node, sender, args, report).await
}

/// The `sender` is connected to `node`.
async fn play(
    case: Case,
    fleet: &Fleet,
    node: &Node,
    sender: &Sender,
    args: &Args,
    report: &mut Report<'_>,
) -> Result<()> {
    match case {
        Case::Idle => {
            report.add("one write on an idle cluster", singles::idle(sender, args).await?)
        }
        Case::Steady => {
            report.add("500 writes a second", singles::steady(fleet, sender, args).await?)
        }
        Case::Rate => report.add("single writes", singles::rate(fleet, sender, args).await?),
        Case::Burst => {
            let what = format!("{} single revocations at once", args.burst);
            report.add(what, singles::burst(sender, args).await?);
        }
        Case::Large | Case::Offboarding => {
            // Small writes have connections of their own, as another client's would.
            let bystander = &Sender::connect(fleet, node, args.connections).await?;
            if case == Case::Large {
                beside::large_requests([sender, bystander], args, report).await?;
            } else {
                beside::offboardings([sender, bystander], args, report).await?;
            }
        }
        Case::Import => {
            let phases = Phases::new(fleet, Data::new(chance::seed(None), args.grants));
            let what = format!("importing {} grants", args.grants);
            report.add(what, imports::grants(fleet, &phases).await?);
        }
        Case::ImportTuples => {
            let what = format!("importing about {} tuples", args.tuples);
            report.add(what, imports::tuples(fleet, args.tuples).await?);
        }
        Case::Impatient => {
            let what = format!("{} single revocations from impatient clients", args.burst);
            report.add(what, singles::impatient(fleet, sender, args).await?);
        }
        Case::Peak => peak::run(fleet, args, report).await?,
        Case::Starts => starts::run(fleet, args, report).await?,
        Case::Scim => directory::run(fleet, sender, args, report).await?,
    }
    Ok(())
}

/// Gives the nodes a certificate for their HTTP ports, and returns the directory that holds it.
fn serve_https(config: &mut Config) -> Result<tempfile::TempDir> {
    let dir = tempfile::tempdir()?;
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()])?;
    for (name, pem) in [("cert", made.cert.pem()), ("key", made.signing_key.serialize_pem())] {
        let file = dir.path().join(name);
        inforce_files::write(&file, pem)?;
        config.node_args.push(format!("--http-{name}={}", file.display()));
    }
    config.http_certificate = Some(made.cert.pem());
    Ok(dir)
}

fn cores_of_the_nodes(cpu: Duration, span: Duration) -> Figure {
    let cores = (cpu.div_duration_f64(span) * 100.0).round() / 100.0;
    Figure { name: "cores of the nodes", value: cores, unit: "" }
}

/// The CPU time of all the nodes so far.
fn nodes_cpu(fleet: &Fleet) -> Duration {
    fleet.nodes().iter().filter_map(|node| node.pid()).map(cpu_time).sum()
}
