//! `inforce-lab bench rejoin`: what lasting load does to the nodes' memory and disks, while a
//! follower is killed and has to catch up.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use inforce_api::client::Client;
use inforce_api::{Grant, WriteRequest};
use inforce_faults::Wipe;
use inforce_local::{Config, Fleet, Node, Scratch};
use procfs::process::Process;
use tokio::time::{Instant, sleep, sleep_until};

use super::phases::Phases;
use crate::bench::Machine;
use crate::bench::data::Data;
use crate::bench::rows::{Figure, Report, Row};

const CLIENTS: u32 = 1_000;

/// A node has caught up once it vouches for what was in force this long ago.
const CLOSE: Duration = Duration::from_millis(250);

/// How many times the load is reported on.
const REPORTS: u32 = 7;

/// Measure the nodes' memory and disks under lasting load, while a follower is killed and rejoins
///
/// Each request has one change and an id of its own. At the default size it takes 15 GB of memory.
#[derive(Debug, clap::Args)]
#[command(after_help = "Example:\n  inforce-lab bench rejoin --rate 80000 --length 2m")]
#[group(skip)]
pub(crate) struct Args {
    /// Grants to import first
    #[arg(long, default_value_t = 60_000_000, value_parser = clap::value_parser!(u64).range(1_000..))]
    grants: u64,
    /// Requests a second, or as many as the nodes take
    #[arg(long, default_value_t = 5_000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// How long they go on
    #[arg(long, default_value = "70m", value_parser = humantime::parse_duration)]
    length: Duration,
    /// How long the follower stays down
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    away: Duration,
    /// Empty the follower's disk meanwhile
    #[arg(long)]
    wipe: bool,
    #[command(flatten)]
    machine: Machine,
}

pub(crate) fn run(args: &Args, show: &mut dyn FnMut(&Row)) -> Result<Vec<Row>> {
    let mut report = Report::new(show);
    crate::bench::runtime()?.block_on(measure(args, &mut report))?;
    Ok(report.rows)
}

async fn measure(args: &Args, report: &mut Report<'_>) -> Result<()> {
    let disk = Scratch::new(&args.machine.scratch)?;
    let config = Config::new(args.machine.build()?.inforce, disk.path());
    let fleet = &Fleet::start(Config { servers: 1, ..config }).await?;
    fleet.write_cluster_file()?;
    let phases = Phases::new(fleet, Data::new(0, args.grants));
    phases.write_file(false)?;
    let began = Instant::now();
    phases.finish_import(&phases.importer()).await?;
    let leader = fleet.leader().await?;
    let took = Figure::time("took", began.elapsed());
    report.add("import", Vec::from_iter([took].into_iter().chain(usage(&leader)?)));

    let place = fleet.nodes().iter().position(|it| it.name == leader.name);
    let place = place.context("the leader is no member")?;
    let client = fleet.client().only(place);
    let first = WriteRequest::new(vec![Grant::new("first", "visit", "ward")?.grant()]);
    let first_position = client.write(&first).await?.position;
    let writes = Arc::<AtomicU64>::default();
    let began = Instant::now();
    let send = |nth| tokio::spawn(load(client.clone(), nth, began, args.rate, writes.clone()));
    let load = try_join_all((0..CLIENTS).map(send).map(async |it| it.await?));
    let watch = async {
        for nth in 1..=REPORTS {
            sleep_until(began + args.length / REPORTS * nth).await;
            let count = Figure::count("writes", writes.load(Relaxed));
            let figures = Vec::from_iter([count].into_iter().chain(usage(&leader)?));
            report.add(format!("the leader after {} s", began.elapsed().as_secs()), figures);
        }
        anyhow::Ok(())
    };
    let follower = (place + 1) % fleet.nodes().len();
    let rejoined = tokio::select! {
        ended = load => return ended.map(drop),
        ended = async { tokio::try_join!(watch, rejoin(fleet, follower, &client, args)) } => ended?.1,
    };
    report.add("a restarted follower has caught up", rejoined);
    if args.length < Duration::from_hours(1) {
        let again = fleet.client().only(follower).write(&first).await?.position;
        ensure!(again == first_position, "the first request's id was forgotten");
    }
    Ok(())
}

/// One client's share of the requests. It grants and revokes in turn, so the state does not grow.
async fn load(
    client: Client,
    nth: u32,
    began: Instant,
    rate: u32,
    writes: Arc<AtomicU64>,
) -> Result<()> {
    let grant = Grant::new(&format!("visitor-{nth}"), "visit", "ward")?;
    for turn in 0u64.. {
        let due = (turn * u64::from(CLIENTS) + u64::from(nth)) as f64 / f64::from(rate);
        sleep_until(began + Duration::from_secs_f64(due)).await;
        let change = if turn % 2 == 0 { grant.clone().grant() } else { grant.clone().revoke() };
        client.write(&WriteRequest::new(vec![change])).await?;
        writes.fetch_add(1, Relaxed);
    }
    Ok(())
}

/// Kills a follower a seventh into the load, and fails unless it has caught up by the end, or
/// within 2 minutes.
async fn rejoin(fleet: &Fleet, place: usize, leader: &Client, args: &Args) -> Result<Vec<Figure>> {
    let end = Instant::now() + args.length.max(Duration::from_mins(2));
    sleep(args.length / REPORTS).await;
    let node = &fleet.nodes()[place];
    node.kill();
    if args.wipe {
        node.wipe()?;
    }
    sleep(args.away).await;
    node.start()?;
    let started = Instant::now();
    loop {
        let earlier = leader.status().await?.in_force;
        sleep(CLOSE).await;
        let nodes = leader.status().await?.nodes;
        let status =
            nodes.iter().find(|it| it.name.as_str() == node.name).context("it is no member")?;
        if status.vouched >= earlier {
            let took = Figure::time("took", started.elapsed());
            return Ok([took].into_iter().chain(usage(node)?).collect());
        }
        let behind = earlier.0 - status.vouched.0;
        ensure!(Instant::now() < end, "the follower is {:?}, and {behind} behind", status.state);
    }
}

fn usage(node: &Node) -> Result<[Figure; 3]> {
    let process = Process::new(node.pid().context("a node has stopped")?.cast_signed())?;
    let status = process.status()?;
    let [memory, peak] = [status.vmrss, status.vmhwm].map(|kb| kb.unwrap_or(0) as f64 * 1_024.0);
    let written = Figure::bytes("written", process.io()?.write_bytes as f64);
    Ok([Figure::bytes("memory", memory), Figure::bytes("peak", peak), written])
}
