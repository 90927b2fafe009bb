//! A whole run on one machine, from its flags to its verdict.

use std::{
    fs,
    num::NonZero,
    path::{Path, PathBuf},
    process::ExitCode,
    time::Duration,
};

use anyhow::{Result, ensure};
use inforce_checker::{CONVALESCENCE, history::Event};
use inforce_protocol::LeaseLength;
use tokio::time::sleep;

use crate::{administrator::Load, saboteur, stage::Stage};

#[derive(Debug, clap::Args)]
#[group(id = "trial")]
pub(crate) struct Args {
    /// Log nodes: 3 or 5
    #[arg(long, default_value_t = 3)]
    pub(crate) nodes: usize,
    /// Servers. The first is spared, to show that a healthy one refuses nothing
    #[arg(long, default_value_t = 6)]
    pub(crate) servers: usize,
    /// Worker processes on each server
    #[arg(long, default_value_t = 2)]
    pub(crate) workers: usize,
    /// Where the caches live
    #[arg(long, value_enum, default_value_t = Layout::Shared)]
    pub(crate) layout: Layout,
    /// The caches' lease
    #[arg(long, default_value = "500ms", value_parser = crate::lease)]
    pub(crate) lease: LeaseLength,
    /// Checks a second, by all workers together
    #[arg(long, default_value_t = 20_000)]
    pub(crate) checks: u64,
    /// Checks in a row, each time that a worker wakes. More costs less CPU, and looks less often
    #[arg(long, default_value = "8")]
    pub(crate) round: NonZero<u8>,
    #[command(flatten)]
    pub(crate) load: Load,
    /// How long to go on with faults. Every kind comes up within about four minutes
    #[arg(long, default_value = "4m", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Inject only the faults whose names contain this
    #[arg(long, default_value = "")]
    only: String,
    /// Chooses the changes, the faults and their victims [default: a new one]
    #[arg(long)]
    seed: Option<u64>,
    /// A new folder for logs and records [default: a temporary one, kept if the run fails]
    #[arg(long)]
    dir: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub(crate) enum Layout {
    /// One in an agent on each server
    Shared,
    /// One in each worker
    Private,
}

pub(crate) fn run(args: &Args) -> Result<ExitCode> {
    ensure!(matches!(args.nodes, 3 | 5), "a cluster has 3 or 5 nodes");
    ensure!(args.servers >= 2 && args.workers >= 1, "it takes two servers, with a worker each");
    let dir = match &args.dir {
        Some(dir) => dir.clone(),
        None => tempfile::Builder::new().prefix("inforce-verify-").tempdir()?.keep(),
    };
    ensure!(!fs::read_dir(&dir).is_ok_and(|mut it| it.next().is_some()), "{dir:?} is not empty");
    let seed = args.seed.unwrap_or_else(|| rand::random::<u32>().into());
    println!("seed {seed}, logs and records in {}", dir.display());

    crate::runtime()?.block_on(perform(args, seed, &dir))?;
    let verdict = crate::judge::verdict(&dir.join("records"))?;
    if verdict == ExitCode::SUCCESS && args.dir.is_none() {
        fs::remove_dir_all(dir)?;
    }
    Ok(verdict)
}

async fn perform(args: &Args, seed: u64, dir: &Path) -> Result<()> {
    let stage = Stage::set(args, dir).await?;
    let play = async {
        saboteur::rampage(&stage, seed, args.duration, &args.only).await?;
        // Long enough for every server to owe answers again.
        sleep(CONVALESCENCE + Duration::from_secs(1)).await;
        Ok(())
    };
    let watched_play = async {
        tokio::select! {
            ending = play => ending,
            death = stage.unbidden_death() => Err(death),
        }
    };
    let ending = stage.administrator.work(args.load, seed, true, watched_play).await;
    for error in [ending, stage.clear().await].into_iter().filter_map(Result::err) {
        stage.scribe.record(&Event::Casualty(stage.clock.now(), format!("{error:#}")));
    }
    Ok(stage.scribe.finish()?)
}
