//! A whole run on one machine, from its flags to its verdict.

use std::{fs, path::Path, process::ExitCode, time::Duration};

use anyhow::{Result, ensure};
use inforce_checker::{RECOVERY_TIME, history::Event};
use inforce_faults::Proxy;
use tokio::time::sleep;

use crate::chance;
use crate::verify::{flags::Args, nemesis, restores, testbed::Testbed};

pub(crate) fn run(args: Args) -> Result<ExitCode> {
    ensure!(matches!(args.nodes, 3 | 5), "a cluster has 3 or 5 nodes");
    ensure!(args.servers >= 2 && args.workers >= 1, "it takes two servers, with a worker each");
    let dir = match &args.dir {
        Some(dir) => dir.clone(),
        None => tempfile::Builder::new().prefix("inforce-verify-").tempdir()?.keep(),
    };
    ensure!(!fs::read_dir(&dir).is_ok_and(|mut it| it.next().is_some()), "{dir:?} is not empty");
    let seed = chance::seed(args.seed);
    println!("seed {seed}, logs and records in {}", dir.display());

    let runtime = crate::verify::runtime()?;
    match args.restores {
        true => runtime.block_on(restores::perform(&args, seed, &dir))?,
        false => runtime.block_on(perform(&args, seed, &dir))?,
    }
    drop(runtime);
    let verdict = crate::verify::judge::verdict(&dir.join("records"))?;
    if verdict == ExitCode::SUCCESS && args.dir.is_none() {
        fs::remove_dir_all(dir)?;
    }
    Ok(verdict)
}

async fn perform(args: &Args, seed: u64, dir: &Path) -> Result<()> {
    let testbed = Testbed::set(args, dir).await?;
    let play = async {
        let backups = nemesis::run(&testbed, seed, args).await?;
        // Long enough for every server to owe answers again.
        sleep(RECOVERY_TIME + Duration::from_secs(1)).await;
        Ok(backups)
    };
    let watched_play = async {
        tokio::select! {
            ending = play => ending,
            death = testbed.unexpected_exit() => Err(death),
        }
    };
    // A restored backup would let grants expire that its position still had.
    let timed = !args.backups;
    let ending = testbed.administrator.work(args.load, seed, timed, watched_play).await;
    let ending = async { nemesis::rehearse(&testbed, ending?).await }.await;
    if let late @ 1.. = Proxy::take_worst_lateness().as_millis() {
        println!("the proxies of the lines were up to {late} ms late");
    }
    for error in [ending, testbed.clear().await].into_iter().filter_map(Result::err) {
        testbed.event_log.record(&Event::Failure(testbed.clock.now(), format!("{error:#}")));
    }
    Ok(testbed.event_log.finish()?)
}
