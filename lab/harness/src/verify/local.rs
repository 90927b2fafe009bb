//! A whole run on one machine, from its flags to its verdict.

use std::{fs, path::Path, process::ExitCode, time::Duration};

use anyhow::{Result, ensure};
use inforce_checker::{RECOVERY_TIME, history::Event};
use inforce_faults::Proxy;
use inforce_index::{Reader, boottime};
use inforce_protocol::ClockTrust;
use tokio::time::{Instant, sleep};

use crate::chance;
use crate::verify::{flags::Args, flags::Layout, nemesis, restores, testbed::Testbed};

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
        if args.geography.separate_hosts && args.layout == Layout::Shared {
            witnesses_serve(&testbed).await?;
        }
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

/// Checks stay right if they ask the nodes instead, so a run would not otherwise show that the faults
/// have struck witnesses that were in use, nor that servers go back to them.
async fn witnesses_serve(testbed: &Testbed) -> Result<()> {
    let deadline = Instant::now() + RECOVERY_TIME;
    for host in (0..testbed.fleet.config().sites).flat_map(|site| testbed.hosts_of(site)) {
        let server = &testbed.hosts[host].server;
        let region = Reader::open(&server.cache)?;
        while region.clock() == ClockTrust::None && region.warrant().testimony(boottime()).is_none()
        {
            ensure!(
                Instant::now() < deadline,
                "{} has not gone back to its witnesses",
                server.name
            );
            sleep(Duration::from_millis(10)).await;
        }
    }
    Ok(())
}
