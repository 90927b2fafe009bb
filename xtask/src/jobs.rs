//! Doing jobs side by side where the machine has the cores, without mixing what they print.

use std::num::NonZero;
use std::path::PathBuf;
use std::sync::Mutex;
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::Result;

use crate::shell::logged;

/// A build uses every core for a while, and then one or two for much longer.
pub(crate) const CORES_FOR_A_BUILD: usize = 2;

pub(crate) struct Job<'a> {
    pub(crate) name: String,
    pub(crate) work: Box<dyn FnOnce() -> Result<()> + Send + 'a>,
}

pub(crate) struct Done {
    pub(crate) result: Result<()>,
    pub(crate) took: Duration,
}

/// Starts the jobs in order, as many at once as can have `cores_each`, and at least one. A failed
/// job stops no other. The results are in the jobs' order.
pub(crate) fn run(jobs: Vec<Job<'_>>, cores_each: usize) -> Vec<Done> {
    let cores = thread::available_parallelism().map_or(1, NonZero::get);
    match jobs.len().min(cores / cores_each) {
        0 | 1 => jobs.into_iter().map(Job::alone).collect(),
        threads => side_by_side(jobs, threads),
    }
}

fn side_by_side(jobs: Vec<Job<'_>>, threads: usize) -> Vec<Done> {
    let names: Vec<&str> = jobs.iter().map(|job| job.name.as_str()).collect();
    eprintln!("\n== {threads} at a time, printing to target/logs: {}", names.join(", "));
    let queue = Mutex::new(jobs.into_iter().enumerate());
    let next = || queue.lock().expect("taking a job cannot panic").next();
    let work = || Vec::from_iter(std::iter::from_fn(next).map(|(at, job)| (at, job.in_company())));
    let mut done: Vec<_> = thread::scope(|scope| {
        let threads: Vec<_> = (0..threads).map(|_| scope.spawn(work)).collect();
        threads.into_iter().flat_map(|it| it.join().expect("a job has panicked")).collect()
    });
    done.sort_by_key(|(at, _)| *at);
    done.into_iter().map(|(_, done)| done).collect()
}

impl Job<'_> {
    fn alone(self) -> Done {
        eprintln!("\n== {}", self.name);
        let done = Done::after(self.work);
        eprint!("{}", done.complaint());
        done
    }

    /// Prints everything in one piece, at the end.
    fn in_company(self) -> Done {
        let log = PathBuf::from(format!("target/logs/{}.log", self.name.replace(' ', "-")));
        let done = Done::after(|| logged(&log, self.work));
        let printed = fs::read(&log).unwrap_or_default();
        eprint!("\n== {}\n{}{}", self.name, String::from_utf8_lossy(&printed), done.complaint());
        done
    }
}

impl Done {
    fn after(work: impl FnOnce() -> Result<()>) -> Self {
        let started = Instant::now();
        Self { result: work(), took: started.elapsed() }
    }

    fn complaint(&self) -> String {
        self.result.as_ref().err().map(|error| format!("error: {error:#}\n")).unwrap_or_default()
    }
}
