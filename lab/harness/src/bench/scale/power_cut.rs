//! `inforce-lab bench power-cut`: how soon a full-size cluster is back after every process was killed.
//!
//! Checks go over the agents' HTTP API, so any build can be measured.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use inforce_api::client::{Client, trusting};
use inforce_api::{CheckReply, CheckRequest, Grant, Verdict, WriteRequest};
use inforce_local::{Config, Fleet, Process, Scratch, Server};
use serde::Serialize;
use tokio::task::JoinSet;
use tokio::time::{interval, sleep};

use super::Load;
use super::phases::{Phases, until};
use crate::bench::data::Data;
use crate::bench::{Format, Machine};

const WRITE_INTERVAL: Duration = Duration::from_millis(2);
const CHECK_INTERVAL: Duration = Duration::from_millis(10);
const TIMEOUT: Duration = Duration::from_secs(120);

/// A write that waits longer than this is still suffering from the cut.
const USUAL_WAIT: Duration = Duration::from_millis(250);

/// The cluster is back once no write has suffered for this long.
const CALM: Duration = Duration::from_secs(3);

/// The share of the grants after which an import is cut.
const LATE_IN_IMPORT: f64 = 0.85;

/// Measure how soon checks and writes are back after every process was killed
///
/// Changes keep falling due, 500 a second, and are retried. The page cache survives the cut. At the
/// default size it takes about five minutes, 12 GB of memory and 10 GB of disk.
#[derive(Debug, clap::Args)]
#[group(skip)]
pub(crate) struct Args {
    #[command(flatten)]
    load: Load,
    /// Nodes in the cluster
    #[arg(long, default_value_t = 5)]
    nodes: usize,
    /// How long the power is off
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    outage: Duration,
    /// Keep the cluster here, and skip the import and the requests if one is there already
    #[arg(long, value_name = "DIR")]
    keep: Option<PathBuf>,
    /// Cut the power only once: late in the import, when its log is at its longest
    #[arg(long, conflicts_with = "keep")]
    during_import: bool,
    #[command(flatten)]
    machine: Machine,
}

/// One cut. The times are seconds from the start of the processes.
#[derive(Serialize)]
struct Row {
    log: &'static str,
    /// Until every server answers.
    checks: f64,
    /// Until the last write that waited unusually long has returned.
    usual_wait: f64,
    /// The servers that could not go on from their checkpoints.
    downloads: usize,
}

pub(crate) async fn run(args: &Args, format: Format) -> Result<()> {
    let scratch = Scratch::new(&args.machine.scratch)?;
    let dir = args.keep.as_deref().unwrap_or(scratch.path());
    let is_new = fs::read_dir(dir).map_or(true, |mut entries| entries.next().is_none());
    let config = Config::new(args.machine.build()?.inforce, dir);
    let fleet = Fleet::start(Config { nodes: args.nodes, servers: 2, ..config }).await?;
    fleet.write_cluster_file()?;
    let phases = Phases::new(&fleet, Data::new(0, args.load.grants));
    if is_new {
        phases.write_file(args.load.shuffled)?;
    }
    if is_new && !args.during_import {
        phases.finish_import(&phases.importer()).await?;
        phases.singles(args.load.requests).await?;
    }

    if let Format::Text = format {
        println!("{:44} checks  usual wait  downloads", "the log at the cut");
    }
    let measure = async |log| {
        let row = cut(&fleet, args.outage, log).await?;
        let Row { checks, usual_wait, downloads, .. } = row;
        match format {
            Format::Text => println!("{log:44} {checks:4.2} s  {usual_wait:8.2} s  {downloads:9}"),
            Format::Json => println!("{}", serde_json::to_string(&row)?),
        }
        anyhow::Ok(())
    };
    if args.during_import {
        let cut = async {
            fill_log(&fleet, std::future::pending()).await?;
            measure("longest, of an import").await
        };
        return phases.interrupted_import(LATE_IN_IMPORT, cut).await;
    }
    fill_log(&fleet, phases.singles(u64::MAX)).await?;
    measure("longest, of single changes").await?;
    fill_log(&fleet, phases.bursts()).await?;
    measure("longest, of requests of 20,000 changes").await?;
    fill_log(&fleet, phases.singles(u64::MAX)).await?;
    until(|| !is_writing_snapshot(&fleet)).await?;
    measure("shortest: just after a snapshot").await
}

/// Lets `writes` run until a node begins its next snapshot, when the log is at its longest.
async fn fill_log(fleet: &Fleet, writes: impl Future<Output = Result<()>>) -> Result<()> {
    for node in 0..fleet.nodes().len() {
        fleet.wait_for_node(node).await?;
    }
    until(|| !is_writing_snapshot(fleet)).await?;
    tokio::select! {
        ended = writes => ended,
        begun = until(|| is_writing_snapshot(fleet)) => begun,
    }
}

fn is_writing_snapshot(fleet: &Fleet) -> bool {
    let mut logs = fleet.nodes().iter().flat_map(|node| entries(&node.data, "log-"));
    logs.any(|log| entries(&log, "draft-").next().is_some())
}

fn entries(dir: &Path, prefix: &'static str) -> impl Iterator<Item = PathBuf> + use<> {
    let all = fs::read_dir(dir).into_iter().flatten().flatten();
    all.filter(move |it| it.file_name().to_string_lossy().starts_with(prefix)).map(|it| it.path())
}

async fn cut(fleet: &Fleet, outage: Duration, log: &'static str) -> Result<Row> {
    let revoked = Grant::new("canary", "sing", "cage")?;
    for change in [revoked.clone().grant(), revoked.clone().revoke()] {
        fleet.client().write(&WriteRequest::new(vec![change])).await?;
    }
    let servers = fleet.servers();
    let downloads_before = downloads(fleet)?;
    let nodes = fleet.nodes().iter().map(|node| -> &Process { node });
    let processes: Vec<_> = nodes.chain(servers.iter().map(|it| -> &Process { it })).collect();
    processes.iter().for_each(|process| process.signal(rustix::process::Signal::KILL));
    processes.iter().for_each(|process| process.kill());

    let writes = tokio::spawn(last_long_wait(fleet.client().with_timeout(TIMEOUT)));
    sleep(outage).await;
    let started = Instant::now();
    processes.iter().try_for_each(|process| process.start())?;
    try_join_all(servers.iter().map(|server| await_denial(server, &revoked))).await?;
    let checks = started.elapsed().as_secs_f64();
    let usual_wait = writes.await??.duration_since(started).as_secs_f64();
    Ok(Row { log, checks, usual_wait, downloads: downloads(fleet)? - downloads_before })
}

/// Writes in an open loop until the waits are usual again. Returns when the last long one ended.
async fn last_long_wait(client: Client) -> Result<Instant> {
    let mut due = interval(WRITE_INTERVAL);
    let mut writes = JoinSet::new();
    let mut last = None;
    for number in 0.. {
        let due = due.tick().await.into_std();
        let client = client.clone();
        let grant = Grant::new(&format!("visitor-{}", number / 2), "visit", "cage")?;
        let change = if number % 2 == 0 { grant.grant() } else { grant.revoke() };
        writes.spawn(async move {
            client.write(&WriteRequest::new(vec![change])).await.map(|_| (due, Instant::now()))
        });
        while let Some(write) = writes.try_join_next() {
            let (due, returned) = write??;
            last = last.max((returned - due > USUAL_WAIT).then_some(returned));
        }
        let may_be_waiting = USUAL_WAIT.div_duration_f64(WRITE_INTERVAL) as usize;
        if last.is_some_and(|last| last.elapsed() > CALM) && writes.len() <= may_be_waiting {
            break;
        }
    }
    Ok(last.expect("the loop ends after a long wait"))
}

async fn await_denial(server: &Server, revoked: &Grant) -> Result<()> {
    let url = format!("{}/v1/check", server.url.as_deref().unwrap_or_default());
    let http = trusting(&[], None)?.build()?;
    let began = Instant::now();
    loop {
        let reply = http.post(&url).json(&CheckRequest::from(revoked.clone())).send().await;
        if let Ok(reply) = reply.and_then(reqwest::Response::error_for_status) {
            let CheckReply { decision, .. } = reply.json().await?;
            ensure!(decision == Verdict::Deny, "{} gave a stale answer", server.name);
            return Ok(());
        }
        ensure!(began.elapsed() < TIMEOUT, "{} is not back:\n{}", server.name, server.log_tail());
        sleep(CHECK_INTERVAL).await;
    }
}

fn downloads(fleet: &Fleet) -> Result<usize> {
    let count =
        |server: &Server| Ok(fs::read_to_string(server.log())?.matches("downloaded").count());
    fleet.servers().iter().map(|server| count(server)).sum()
}
