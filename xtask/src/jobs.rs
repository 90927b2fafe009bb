//! Runs jobs side by side as [the schedule](crate::schedule) allows, without mixing what they print.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{fmt, fs, thread};

use anyhow::{Result, anyhow};

use crate::cores;
use crate::needs::Lacking;
use crate::schedule::{Claim, Schedule, Step};
use crate::share::Share;
use crate::shell::{Meter, logged};

pub(crate) const LOGS: &str = "target/logs";

/// How often to say what is running, so that the log of a run that hangs names the culprit.
const PROGRESS_EVERY: Duration = Duration::from_secs(30);

/// How often to look for a build's process that has stayed behind on the tests' cores.
const PIN_EVERY: Duration = Duration::from_secs(1);

/// It may return further jobs, as a stage does once it can list its tests.
type Work = Box<dyn FnOnce() -> Result<Vec<Job>> + Send>;

pub(crate) struct Job {
    pub(crate) name: Name,
    pub(crate) claim: Claim,
    pub(crate) work: Work,
}

#[derive(Clone)]
pub(crate) struct Name {
    /// A stage, a build or a download.
    pub(crate) stage: String,
    /// One of the stage's Rust tests.
    pub(crate) test: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Outcome {
    Passed,
    /// The machine lacks something. In CI that is a failure.
    NotRun,
    Failed,
}

pub(crate) struct Done {
    pub(crate) name: Name,
    pub(crate) outcome: Outcome,
    /// `None` if it passed, or if the fault lies with a job that it waited for.
    pub(crate) error: Option<String>,
    /// `None` if it never started.
    pub(crate) times: Option<Times>,
}

#[derive(Clone, Copy)]
pub(crate) struct Times {
    /// From the start of the run, as is `ended`.
    pub(crate) began: Duration,
    pub(crate) ended: Duration,
    pub(crate) cpu: Duration,
}

struct Entry {
    name: Name,
    work: Option<Work>,
    meter: Arc<Meter>,
    began: Duration,
    done: Option<Done>,
}

pub(crate) struct Jobs {
    share: Share,
    schedule: Schedule,
    entries: Vec<Entry>,
    started: Instant,
}

impl Jobs {
    pub(crate) fn new() -> Result<Self> {
        let share = Share::wait_for(cores::allowed()?)?;
        let schedule = Schedule::new(share.cores().len());
        Ok(Self { share, schedule, entries: Vec::new(), started: Instant::now() })
    }

    /// Returns the number by which later claims name the job.
    pub(crate) fn add(&mut self, Job { name, claim, work }: Job) -> usize {
        let meter = Arc::default();
        self.entries.push(Entry {
            name,
            work: Some(work),
            meter,
            began: Duration::ZERO,
            done: None,
        });
        self.schedule.add(claim)
    }

    pub(crate) fn find(&self, stage: &str) -> Option<usize> {
        self.entries.iter().position(|entry| entry.name.stage == stage)
    }

    /// A failed job stops only the jobs that wait for it, and none is tried again.
    pub(crate) fn run(mut self) -> Vec<Done> {
        let (sender, results) = mpsc::channel();
        let mut pinned = Instant::now();
        let mut reported = Instant::now();
        loop {
            self.start_all(&sender);
            if self.schedule.running().next().is_none() {
                let done = self.entries.into_iter().map(|entry| entry.done);
                return done.map(|it| it.expect("an idle machine can start any job")).collect();
            }
            if let Ok((job, result)) = results.recv_timeout(PIN_EVERY) {
                self.end(job, result);
            }
            if pinned.elapsed() >= PIN_EVERY {
                let used = self.schedule.resize(self.share.seek());
                self.pin_builds();
                self.share.keep(used);
                pinned = Instant::now();
            }
            if reported.elapsed() >= PROGRESS_EVERY {
                self.report_progress();
                reported = Instant::now();
            }
        }
    }

    fn start_all(&mut self, results: &mpsc::Sender<(usize, Result<Vec<Job>>)>) {
        let mut cores_of_builds = self.schedule.cores_of_builds();
        while let Some(step) = self.schedule.next() {
            if cores_of_builds != self.schedule.cores_of_builds() {
                cores_of_builds = self.schedule.cores_of_builds();
                self.pin_builds();
            }
            match step {
                Step::Start { job, cores } => {
                    let work = self.prepare(job, self.share.cores()[cores].to_vec());
                    let results = results.clone();
                    thread::spawn(move || {
                        let result = catch_unwind(AssertUnwindSafe(work));
                        _ = results.send((job, result.unwrap_or_else(|_| Err(anyhow!("a panic")))));
                    });
                }
                Step::Drop { job, cause } => {
                    let outcome = self.entries[cause].done.as_ref().expect("it has ended").outcome;
                    let name = self.entries[job].name.clone();
                    self.entries[job].done = Some(Done { name, outcome, error: None, times: None });
                }
            }
        }
    }

    fn prepare(&mut self, job: usize, cores: Vec<usize>) -> Work {
        let entry = &mut self.entries[job];
        entry.began = self.started.elapsed();
        let work = entry.work.take().expect("a job starts once");
        let log = entry.name.log();
        let meter = entry.meter.clone();
        Box::new(move || cores::pin_this_thread(&cores).and_then(|()| logged(&log, meter, work)))
    }

    fn pin_builds(&self) {
        let builds = self.schedule.running_builds();
        let shells = Vec::from_iter(builds.filter_map(|job| self.entries[job].meter.shell()));
        if !shells.is_empty() {
            cores::pin_trees(shells, &self.share.cores()[self.schedule.cores_of_builds()]);
        }
    }

    fn end(&mut self, job: usize, result: Result<Vec<Job>>) {
        let outcome = Outcome::of(&result);
        self.schedule.end(job, outcome == Outcome::Passed);
        let Entry { name, meter, began, done, .. } = &mut self.entries[job];
        let error = result.as_ref().err().map(|error| format!("{error:#}"));
        let printed = name.printed();
        if let Some(error) = &error {
            eprintln!("\n== {outcome}: {name}\n{printed}error: {error}");
        } else if name.test.is_none() && !printed.is_empty() {
            eprint!("\n== {name}\n{printed}");
        }
        let times = Times { began: *began, ended: self.started.elapsed(), cpu: meter.cpu() };
        *done = Some(Done { name: name.clone(), outcome, error, times: Some(times) });
        result.into_iter().flatten().for_each(|job| _ = self.add(job));
    }

    fn report_progress(&self) {
        let mut running = Vec::from_iter(self.schedule.running().map(|job| &self.entries[job]));
        running.sort_by_key(|entry| entry.began);
        let oldest = Vec::from_iter(running.iter().take(5).map(|entry| entry.name.to_string()));
        eprintln!(
            "\n== after {} s, {} jobs are left and {} are running, the oldest being: {}",
            self.started.elapsed().as_secs(),
            self.entries.iter().filter(|entry| entry.done.is_none()).count(),
            running.len(),
            oldest.join(", ")
        );
    }
}

impl Name {
    pub(crate) fn log(&self) -> PathBuf {
        let plain = |name: &str| name.replace(|it: char| !it.is_alphanumeric() && it != '_', "-");
        let test = self.test.as_ref().map(|test| format!("/{}", plain(test))).unwrap_or_default();
        format!("{LOGS}/{}{test}.log", plain(&self.stage)).into()
    }

    pub(crate) fn printed(&self) -> String {
        String::from_utf8_lossy(&fs::read(self.log()).unwrap_or_default()).into_owned()
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.stage)?;
        self.test.iter().try_for_each(|test| write!(f, " {test}"))
    }
}

impl Outcome {
    fn of<T>(result: &Result<T>) -> Self {
        let in_ci = std::env::var_os("CI").is_some();
        match result {
            Ok(_) => Self::Passed,
            Err(error) if error.is::<Lacking>() && !in_ci => Self::NotRun,
            Err(_) => Self::Failed,
        }
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Passed => "ok",
            Self::Failed => "FAILED",
            Self::NotRun => "NOT RUN",
        })
    }
}
