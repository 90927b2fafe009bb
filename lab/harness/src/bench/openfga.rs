//! `inforce-lab bench openfga`: the same data and load, on a running OpenFGA, for comparison.

pub(super) mod api;
mod peer;

use std::path::Path;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use inforce_local::Scratch;
use tokio::runtime::Runtime;
use tokio::sync::Semaphore;

use self::api::Store;
use self::peer::Peer;
use crate::bench::Plan;
use crate::bench::board::Board;
use crate::bench::clock::sleep_until;
use crate::bench::data::Names;
use crate::bench::load::Load;
use crate::bench::news::Cue;
use crate::bench::report::{Format, Output, Report};
use crate::bench::scenario::Scenario;
use crate::bench::servers::{Noticeboard, Violations, record};
use crate::bench::size::Size;
use crate::bench::traffic::Traffic;

/// Each takes a connection. Later checks wait, and are still timed from when they were due.
const CHECKS_AT_ONCE: usize = 1_000;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    plan: Plan,
    /// The HTTP API of an instance; once for each. A new store is made there, and left behind
    #[arg(long, required = true, requires = "checks")]
    url: Vec<String>,
    #[command(flatten)]
    output: Output,
}

pub(crate) fn run(args: &Args, format: Format) -> Result<ExitCode> {
    let (size, scenarios) = (args.plan.size_flags.size()?, &args.plan.scenarios);
    let playable = [Scenario::Steady, Scenario::Burst, Scenario::BurstLarge];
    ensure!(
        scenarios.iter().all(|one| playable.contains(one)),
        "name steady, burst or burst-large"
    );
    inforce_files::raise_open_file_limit()?;
    let (runtime, memory) = (crate::bench::runtime()?, Scratch::new(Path::new("/dev/shm"))?);
    let peer =
        Arc::new(Peer::new(runtime.block_on(Store::create(&args.url, api::model_of_grants()))?));
    let board = Arc::new(Board::create(memory.path(), &size, 1)?);
    let (noticeboard, cues) = Noticeboard::new(board.clone());
    let (handle, audience) = (runtime.handle().clone(), Arc::new(noticeboard));
    let load = Load::new(&size, handle, || Ok(peer.clone()), audience, Traffic::default())?;
    load.import()?;

    let Size { grants, checks_per_second, .. } = size;
    let title = format!("OpenFGA, {grants} grants, {checks_per_second} checks/s");
    let mut report = Report::new(args.output.clone(), format, size.clone())?.titled(title);
    for &scenario in scenarios {
        let over = AtomicBool::new(false);
        let (writes, checks) = thread::scope(|scope| {
            scope.spawn(|| check_until(&over, &size, &runtime, &peer, &board));
            let writes = scope.spawn(|| load.play(scenario));
            let checks = match cues.recv() {
                Ok(Cue::Begin) => record(&board.tallies, &cues, Instant::now()),
                _ => Err(anyhow::anyhow!("the load stopped before {scenario} began")),
            };
            over.store(true, Ordering::Relaxed);
            let checks = checks.map(|checks| (checks, Violations::take(&board.tallies)));
            (writes.join().expect("the load does not panic"), checks)
        });
        let (writes, (mut checks, violations)) = (writes?, checks?);
        checks.violations = violations;
        report.add(scenario, &writes, &checks)?;
    }
    report.finish()
}

fn check_until(
    over: &AtomicBool,
    size: &Size,
    runtime: &Runtime,
    peer: &Arc<Peer>,
    board: &Arc<Board>,
) {
    let (data, begin) = (size.data(), Instant::now());
    let gap = Duration::from_secs(1).div_f64(size.checks_per_second.max(1) as f64);
    let room = Arc::new(Semaphore::new(CHECKS_AT_ONCE));
    for due in (0..).map(|step| begin + gap * step).take_while(|_| !over.load(Ordering::Relaxed)) {
        sleep_until(due);
        let turn = runtime.block_on(room.clone().acquire_owned());
        let question = crate::bench::probe::draw(&data, &board.history, &mut rand::rng());
        let (peer, board) = (peer.clone(), board.clone());
        runtime.spawn(async move {
            let mut names = Names::default();
            data.spell(question, &mut names);
            peer.check(question, &names, due, board.tallies.of(0)).await;
            drop(turn);
        });
    }
}
