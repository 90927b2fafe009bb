//! `inforce-lab bench scopes`: what a scope saves a server, and what many scopes cost a write.

use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use inforce_api::{Change, ScopeRequest, ScopeSpec, StoreName};
use inforce_local::Server;
use inforce_worker::{Cache, Demand, Question, Scope};
use tokio::time::{interval, sleep};

use super::cluster::{Cluster, TIMEOUT};
use super::datasets::{Kind, Names};
use crate::bench::Machine;
use crate::bench::data::world::FULL_TUPLES;
use crate::bench::rows::{Figure, Report, Row, Times};
use crate::chance;
use crate::models::{self, Rule};

/// Those of a team's store, all of which a burst deletes.
const TEAM_TUPLES: usize = 20_000;
const SINGLES: usize = 1_000;
const SINGLE_EVERY: Duration = Duration::from_millis(5);
/// Lets checkpoints be written and leases adapt, before anything is timed.
const SETTLING: Duration = Duration::from_secs(3);

/// Measure a scoped server beside a large store, and the wait for writes with and without scopes.
#[derive(Debug, clap::Args)]
#[command(after_help = "Examples:
  inforce-lab bench scopes --servers 0
  inforce-lab bench scopes --tuples 10000 --servers 300")]
pub(crate) struct Args {
    /// What the large store holds
    #[arg(long, value_enum, default_value = "hospital")]
    dataset: Kind,
    /// About how many tuples that is
    #[arg(long, default_value_t = FULL_TUPLES, value_parser = clap::value_parser!(u64).range(10_000..=1_000_000_000))]
    tuples: u64,
    /// Small stores, each with a scope of its own
    #[arg(long, default_value = "30")]
    teams: std::num::NonZeroUsize,
    /// The servers that writes wait for. Without scopes, each holds the large store too
    #[arg(long, default_value_t = 0)]
    servers: usize,
    /// Log nodes
    #[arg(long, default_value_t = 3)]
    nodes: usize,
    /// How often each side has its turn
    #[arg(long, default_value_t = 3)]
    rounds: usize,
    #[command(flatten)]
    machine: Machine,
}

/// Runs the benchmark, and hands each row to `show`. It fails at the first wrong answer.
pub(crate) fn run(args: &Args, show: &mut dyn FnMut(&Row)) -> Result<Vec<Row>> {
    let mut report = Report::new(show);
    crate::bench::runtime()?.block_on(async {
        let data = args.dataset.dataset(chance::seed(None), args.tuples);
        let cluster = Cluster::start(data, &args.machine, args.nodes, None).await?;
        report.add("the large store", [Figure::count("tuples", cluster.tuples)]);
        // Its ids then come after all others, which costs a scoped server the most.
        add_teams(&cluster, args.teams.get()).await?;
        loads(&cluster, args, &mut report).await?;
        waits(&cluster, args, &mut report).await
    })?;
    Ok(report.rows)
}

fn store(team: usize) -> StoreName {
    format!("team-{team}").parse().expect("a valid name")
}

fn tuple(nth: usize) -> Names {
    [format!("user:cook-{}", nth % 500), "viewer".into(), format!("menu:{nth}")]
}

/// Only the first gets tuples.
async fn add_teams(cluster: &Cluster, teams: usize) -> Result<()> {
    for name in (0..teams).map(store) {
        let store = name.clone();
        let definition = models::model(&[("menu", "viewer", Rule::Direct(&["user"]))]);
        cluster.write(vec![Change::CreateStore { name, id: None, allow_same_name: false }]).await?;
        cluster.write(vec![Change::WriteModel { store, definition, id: None }]).await?;
    }
    cluster.write(whole_team(models::write)).await.map(drop)
}

fn whole_team(change: fn(StoreName, Names) -> Change) -> Vec<Change> {
    (0..TEAM_TUPLES).map(|nth| change(store(0), tuple(nth))).collect()
}

async fn set_scope(cluster: &Cluster, servers: &[&Server], team: Option<usize>) -> Result<()> {
    let names = servers.iter().map(|it| it.name.parse()).collect::<Result<_, _>>()?;
    let scope = team.map(|team| ScopeSpec { stores: vec![store(team)], grants: false });
    Ok(cluster.fleet.client().set_scope(&ScopeRequest::new(names, scope)).await.map(drop)?)
}

/// Whether `server` has the first team's last tuple, once it answers.
async fn has_last_tuple(server: &Server) -> Result<bool> {
    let [user, relation, object] = tuple(TEAM_TUPLES - 1);
    let store = store(0);
    let question =
        Question { scope: Some(Scope::new(&store)), ..Question::new(&user, &relation, &object) };
    let began = Instant::now();
    loop {
        match Cache::open(&server.cache).ask(question, Demand::default()) {
            Err(error) if error.is_retryable() && began.elapsed() < TIMEOUT => {}
            answer => return Ok(answer?.allowed),
        }
        sleep(Duration::from_millis(2)).await;
    }
}

/// From starting a new agent until its first answer.
async fn loads(cluster: &Cluster, args: &Args, report: &mut Report<'_>) -> Result<()> {
    for team in [None, Some(0)].repeat(args.rounds) {
        let server = cluster.fleet.plan_server(&cluster.fleet.config().server)?;
        if team.is_some() {
            set_scope(cluster, &[&server], team).await?;
        }
        let began = Instant::now();
        server.start()?;
        ensure!(has_last_tuple(&server).await?, "{} lacks a tuple", server.name);
        let load = Figure::time("load", began.elapsed());
        let region = Figure::bytes("region", server.cache.metadata()?.blocks() as f64 * 512.0);
        report.add(team.map_or("a server without a scope", |_| "a scoped server"), [load, region]);
        server.kill();
        std::fs::remove_file(&server.cache)?;
        std::fs::remove_dir_all(&server.data)?;
        set_scope(cluster, &[&server], None).await?;
    }
    Ok(())
}

async fn waits(cluster: &Cluster, args: &Args, report: &mut Report<'_>) -> Result<()> {
    let servers = cluster.fleet.add_servers(args.servers).await?;
    let Some(witness) = servers.first() else { return Ok(()) };
    let teams = args.teams.get().min(servers.len());
    for is_scoped in [false, true].repeat(args.rounds) {
        for team in 0..teams {
            let own = Vec::from_iter(servers.iter().skip(team).step_by(teams).map(|it| &**it));
            set_scope(cluster, &own, is_scoped.then_some(team)).await?;
        }
        cluster.fleet.wait_for_servers(&servers).await?;
        sleep(SETTLING).await;
        let side = if is_scoped { format!("{teams} scopes") } else { "no scope".to_owned() };
        report.add(format!("{side}: single writes"), singles(cluster, teams).await?.figures());
        let burst = cluster.write(whole_team(models::delete)).await?;
        ensure!(!has_last_tuple(witness).await?, "{} has a deleted tuple", witness.name);
        sleep(SETTLING / 3).await;
        let refill = cluster.write(whole_team(models::write)).await?;
        ensure!(has_last_tuple(witness).await?, "{} lacks a tuple", witness.name);
        let figures = [Figure::time("deleted", burst), Figure::time("written", refill)];
        report.add(format!("{side}: {TEAM_TUPLES} tuples"), figures);
    }
    Ok(())
}

/// Writes a tuple and deletes it again, in each team's store in turn and at a steady rate.
async fn singles(cluster: &Cluster, teams: usize) -> Result<Times> {
    let mut beat = interval(SINGLE_EVERY);
    let mut sent = Vec::new();
    for change in [models::write, models::delete] {
        for nth in 0..SINGLES / 2 {
            beat.tick().await;
            let change = change(store(nth % teams), tuple(TEAM_TUPLES + nth));
            sent.push(tokio::spawn(cluster.write(vec![change])));
        }
    }
    let mut times = Times::default();
    try_join_all(sent).await?.into_iter().try_for_each(|it| it.map(|it| times.record(it)))?;
    Ok(times)
}
