//! `inforce-lab bench models`: checks, memory and bursts under models, beside those of grants.
//!
//! Each dataset gets a real cluster. They are filled side by side, and then measured in turns, so
//! that the machine's noise falls on all alike. Every answer is held against a naive evaluator's.

mod cluster;
pub(super) mod datasets;
mod openfga;
pub(super) mod scopes;

use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::ValueEnum;
use inforce_api::Change;
use inforce_worker::Cache;
use rand::rngs::SmallRng;
use tokio::runtime::Runtime;

use self::cluster::{Cluster, in_turn};
use self::datasets::{Case, Kind};
use crate::bench::Machine;
use crate::bench::data::world::FULL_TUPLES;
use crate::bench::rows::{Figure, Report, Row, Times};
use crate::chance;

const BURSTS_A_ROUND: usize = 5;
const SINGLES_A_ROUND: usize = 50;
/// Of a round's checks, one in this many is also asked over HTTP, when OpenFGA is.
const OVER_HTTP_EVERY: usize = 100;
/// Cases are made up on this many threads, since the naive evaluator is slow.
const THREADS: usize = 16;
/// Lets one cluster's work die down, before the next thing is timed.
const SETTLING: Duration = Duration::from_millis(200);

/// Measure checks, memory and bursts under models, beside grants and OpenFGA.
///
/// Each dataset has a cluster of its own, and all run at once.
#[derive(Debug, clap::Args)]
#[command(after_help = "Examples:
  inforce-lab bench models grants direct hospital
  inforce-lab bench models github --tuples 500000 --openfga http://127.0.0.1:8080")]
pub(crate) struct Args {
    #[arg(value_enum, required = true)]
    datasets: Vec<Kind>,
    /// About how many tuples each has
    #[arg(long, default_value_t = FULL_TUPLES, value_parser = clap::value_parser!(u64).range(10_000..=1_000_000_000))]
    tuples: u64,
    /// Log nodes of each cluster
    #[arg(long, default_value_t = 3)]
    nodes: usize,
    /// Servers of each cluster, on all of which a burst must be in force
    #[arg(long, default_value_t = 2, value_parser = clap::builder::RangedU64ValueParser::<usize>::new().range(1..))]
    servers: usize,
    /// How often each dataset has its turn
    #[arg(long, default_value_t = 3)]
    rounds: usize,
    /// Checks in a turn. No question is made up to be asked twice
    #[arg(long, default_value_t = 300_000)]
    checks: usize,
    /// The HTTP API of an OpenFGA to give the same models, tuples and checks. Its stores stay behind
    #[arg(long, value_name = "URL")]
    openfga: Option<String>,
    /// Repeat an earlier run's data [default: a fresh seed]
    #[arg(long)]
    seed: Option<u64>,
    #[command(flatten)]
    machine: Machine,
}

/// A filled cluster, and the worker that checks on it.
struct Contender {
    name: String,
    cluster: Cluster,
    worker: Cache,
}

/// Runs the benchmark, and hands each row to `show`. It fails at the first wrong answer.
pub(crate) fn run(args: &Args, show: &mut dyn FnMut(&Row)) -> Result<Vec<Row>> {
    let seed = chance::seed(args.seed);
    let runtime = crate::bench::runtime()?;
    let mut report = Report::new(show);
    let began = Instant::now();
    let fill = |kind| runtime.block_on(Contender::fill(kind, seed, args));
    let contenders = thread::scope(|scope| {
        let threads = Vec::from_iter(args.datasets.iter().map(|&it| scope.spawn(move || fill(it))));
        threads
            .into_iter()
            .map(|it| it.join().expect("filling panicked"))
            .collect::<Result<Vec<_>>>()
    })?;
    report.add("data", [Figure::count("seed", seed), Figure::time("filling", began.elapsed())]);
    for contender in &contenders {
        contender.warm_up(args, &mut report)?;
    }
    for _ in 0..args.rounds {
        contenders.iter().try_for_each(|it| it.checks(args, &runtime, &mut report))?;
    }
    for _ in 0..args.rounds {
        contenders.iter().try_for_each(|it| it.bursts(&runtime, &mut report))?;
    }
    for _ in 0..args.rounds {
        contenders.iter().try_for_each(|it| runtime.block_on(it.singles(&mut report)))?;
    }
    Ok(report.rows)
}

impl Contender {
    async fn fill(kind: Kind, seed: u64, args: &Args) -> Result<Self> {
        let cluster = Cluster::fill(kind.dataset(seed, args.tuples), args).await?;
        let name = kind.to_possible_value().expect("none is hidden").get_name().to_owned();
        Ok(Self { name, worker: cluster.worker(), cluster })
    }

    /// A new worker's checks also fault the region's pages in.
    fn warm_up(&self, args: &Args, report: &mut Report) -> Result<()> {
        let Self { name, cluster, worker } = self;
        let cases = self.cases(args.checks);
        let allowed = cases.iter().filter(|case| case.allowed).count() * 100 / cases.len().max(1);
        let sizes = [
            Figure::count("tuples", cluster.tuples),
            Figure::bytes("region", cluster.region_bytes()? as f64),
            Figure::count("percent allowed", allowed as u64),
        ];
        report.add(name, sizes);
        report.add("  a new worker's first checks", cluster.ask(worker, &cases)?.figures());
        Ok(())
    }

    fn checks(&self, args: &Args, runtime: &Runtime, report: &mut Report) -> Result<()> {
        let Self { name, cluster, worker } = self;
        let cases = self.cases(args.checks);
        report.add(format!("{name}: check"), cluster.ask(worker, &cases)?.figures());
        let together = cluster.ask_together(worker, &self.cases(args.checks))?;
        report.add("  each, in calls of 100", together.figures());
        let Some(openfga) = &cluster.openfga else { return Ok(()) };
        let cases = &cases[..cases.len().div_ceil(OVER_HTTP_EVERY)];
        report.add("  an agent, over HTTP", runtime.block_on(cluster.ask_agent(cases))?.figures());
        let theirs = in_turn(cases, async |names| openfga.check(names).await);
        report.add("  OpenFGA, over HTTP", runtime.block_on(theirs)?.figures());
        Ok(())
    }

    /// Deletes tuples, verifies that they are gone, and writes them again.
    fn bursts(&self, runtime: &Runtime, report: &mut Report) -> Result<()> {
        let Self { name, cluster, worker } = self;
        let mut times = Times::default();
        let mut changes = Default::default();
        for _ in 0..BURSTS_A_ROUND {
            let (victims, afterwards) = cluster.data.burst(&mut chance::generator());
            changes =
                [false, true].map(|present| cluster.changes(victims.iter().cloned(), present));
            thread::sleep(SETTLING);
            times.record(runtime.block_on(cluster.write(changes[0].clone()))?);
            cluster.ask(worker, &afterwards)?;
            runtime.block_on(cluster.write(changes[1].clone()))?;
        }
        let [deletions, writes]: [Vec<_>; 2] = changes;
        report.add(format!("{name}: {} deletions in force", deletions.len()), times.figures());
        let Some(openfga) = &cluster.openfga else { return Ok(()) };
        let began = Instant::now();
        runtime.block_on(openfga.write(&deletions))?;
        report.add("  OpenFGA, the last of them", [Figure::time("time", began.elapsed())]);
        runtime.block_on(openfga.write(&writes))
    }

    /// Deletes tuples one request at a time, and writes them again.
    async fn singles(&self, report: &mut Report<'_>) -> Result<()> {
        let Self { name, cluster, .. } = self;
        let (mut victims, _) = cluster.data.burst(&mut chance::generator());
        victims.truncate(SINGLES_A_ROUND);
        let deletions = cluster.changes(victims.iter().cloned(), false);
        let writes = cluster.changes(victims.into_iter(), true);

        let ours = singly(&deletions, async |it| cluster.write(vec![it]).await.map(drop)).await?;
        report.add(format!("{name}: one deletion in force"), ours.figures());
        cluster.write(writes.clone()).await?;
        let Some(openfga) = &cluster.openfga else { return Ok(()) };
        let theirs = singly(&deletions, async |it| openfga.write(&[it]).await).await?;
        report.add("  OpenFGA", theirs.figures());
        openfga.write(&writes).await
    }

    fn cases(&self, count: usize) -> Vec<Case> {
        let data = &self.cluster.data;
        let some = |mut random: SmallRng| {
            (0..count.div_ceil(THREADS)).map(|_| data.case(&mut random)).collect::<Vec<_>>()
        };
        thread::scope(|scope| {
            let generators = [(); THREADS].map(|()| chance::generator());
            let threads = generators.map(|random| scope.spawn(move || some(random)));
            threads.into_iter().flat_map(|it| it.join().expect("a generator panicked")).collect()
        })
    }
}

/// Times each change, one after another.
async fn singly(changes: &[Change], send: impl AsyncFn(Change) -> Result<()>) -> Result<Times> {
    let mut times = Times::default();
    for change in changes {
        let began = Instant::now();
        send(change.clone()).await?;
        times.record(began.elapsed());
    }
    Ok(times)
}
