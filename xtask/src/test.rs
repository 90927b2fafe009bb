//! `cargo xtask test`: fetches and builds for every stage at once, and then runs the stages.
//!
//! Nothing is built while a cluster is held to its leases. A failed stage does not stop the others.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use crate::jobs::{self, CORES_FOR_A_BUILD, Done, Job};
use crate::needs::{self, Lacking};
use crate::stages::{GROUPS, Stage};

#[derive(clap::Args)]
#[command(after_help = format!("Stages: {}", stages().map(|it| it.name).collect::<Vec<_>>().join(", ")))]
pub(crate) struct Args {
    /// Leave out the stages that take minutes
    #[arg(long)]
    quick: bool,
    /// Only say what would be fetched
    #[arg(long)]
    dry_run: bool,
    /// Run only these stages. `verify` stands for every `verify-…`
    stages: Vec<String>,
}

#[derive(Clone, Copy, PartialEq)]
enum Outcome {
    Passed,
    Failed,
    /// The machine lacks something. In CI that is a failure.
    NotRun,
}

/// How a stage has fared so far.
struct Progress {
    stage: &'static Stage,
    outcome: Outcome,
    building: Duration,
    running: Duration,
}

pub(crate) fn run(args: &Args) -> Result<()> {
    let started = Instant::now();
    let chosen = choose(args)?;
    needs::announce(chosen.iter().flat_map(|stage| stage.needs));
    if args.dry_run {
        return Ok(());
    }
    let mut progress = build(&chosen);
    for group in GROUPS {
        let is_due = |it: &&mut Progress| {
            it.outcome == Outcome::Passed && group.stages.iter().any(|s| s.name == it.stage.name)
        };
        run_stages(progress.iter_mut().filter(is_due), group.cores_each);
    }
    report(&progress, started.elapsed())
}

fn stages() -> impl Iterator<Item = &'static Stage> {
    GROUPS.iter().flat_map(|group| group.stages)
}

fn choose(args: &Args) -> Result<Vec<&'static Stage>> {
    let called =
        |stage: &Stage, name| stage.name == name || stage.name.split('-').next() == Some(name);
    for name in &args.stages {
        ensure!(stages().any(|stage| called(stage, name.as_str())), "no stage is called {name}");
    }
    let named = |stage| args.stages.is_empty() || args.stages.iter().any(|it| called(stage, it));
    Ok(stages().filter(|stage| named(stage) && (stage.quick || !args.quick)).collect())
}

fn build(stages: &[&'static Stage]) -> Vec<Progress> {
    let job = |&stage: &&'static Stage| Job {
        name: format!("{}{}", stage.name, stage.run.map_or("", |_| " build")),
        work: Box::new(|| needs::meet(stage.needs).and_then(|()| (stage.build)())),
    };
    let done = jobs::run(stages.iter().map(job).collect(), CORES_FOR_A_BUILD);
    let progress = |(&stage, Done { result, took })| Progress {
        stage,
        outcome: Outcome::of(&result),
        building: took,
        running: Duration::ZERO,
    };
    stages.iter().zip(done).map(progress).collect()
}

fn run_stages<'a>(due: impl Iterator<Item = &'a mut Progress>, cores_each: usize) {
    let with_job = |it: &'a mut Progress| {
        let job = Job { name: it.stage.name.into(), work: Box::new(it.stage.run?) };
        Some((it, job))
    };
    let (due, jobs): (Vec<_>, _) = due.filter_map(with_job).unzip();
    for (progress, done) in due.into_iter().zip(jobs::run(jobs, cores_each)) {
        progress.outcome = Outcome::of(&done.result);
        progress.running = done.took;
    }
}

fn report(progress: &[Progress], took: Duration) -> Result<()> {
    println!("\n{:28} {:>6} {:>6}", format!("{} s in all", took.as_secs()), "build", "run");
    for Progress { stage, outcome, building, running } in progress {
        let building = building.as_secs();
        let running = running.as_secs();
        println!("{:20} {:7} {building:4} s {running:4} s", stage.name, outcome.word());
    }
    let [passed, failed, skipped] = [Outcome::Passed, Outcome::Failed, Outcome::NotRun]
        .map(|wanted| progress.iter().filter(|it| it.outcome == wanted).count());
    println!("stages: {passed} passed, {failed} failed, {skipped} skipped");
    ensure!(failed == 0, "run a failed stage alone with `cargo xtask test STAGE`");
    Ok(())
}

impl Outcome {
    fn of(result: &Result<()>) -> Self {
        let in_ci = std::env::var_os("CI").is_some();
        match result {
            Ok(()) => Self::Passed,
            Err(error) if error.is::<Lacking>() && !in_ci => Self::NotRun,
            Err(_) => Self::Failed,
        }
    }

    fn word(self) -> &'static str {
        match self {
            Self::Passed => "ok",
            Self::Failed => "FAILED",
            Self::NotRun => "NOT RUN",
        }
    }
}
