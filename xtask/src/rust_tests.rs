//! Turns the programs that `cargo test` builds into one job, and so one process, for each test.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use crate::jobs::{Job, LOGS, Name};
use crate::schedule::{Claim, Kind};
use crate::shell::{FIXED_LEASES, read, sh};
use crate::{soak, weights};

/// Ends a test that hangs, so that the run can name it. The longest takes a few minutes.
const HANG: &str = "30m";

/// Which tests a stage runs, and how.
#[derive(Clone, Copy)]
pub(crate) struct Selection {
    /// The name that the stage's build gave to [`build`].
    pub(crate) build: &'static str,
    pub(crate) programs: fn(&Program) -> bool,
    /// If there are any, only the ignored tests whose names start so. Each must match a test.
    pub(crate) ignored: &'static [&'static str],
    pub(crate) leases: &'static [Leases],
    /// Shell statements to run before each test.
    pub(crate) setup: fn() -> Result<String>,
}

#[derive(Clone, Copy)]
pub(crate) enum Leases {
    Adaptive,
    Fixed,
}

/// A test program, as cargo describes it.
#[derive(Deserialize)]
pub(crate) struct Program {
    executable: PathBuf,
    manifest_path: PathBuf,
    target: Target,
}

#[derive(Deserialize)]
struct Target {
    name: String,
    kind: Vec<String>,
}

/// Builds the workspace's tests of these `targets`, and lists their programs under `name`.
pub(crate) fn build(name: &str, targets: &str) -> Result<()> {
    sh(&format!(
        "cargo test --quiet --workspace {targets} --no-run \
            --message-format json-render-diagnostics >{LOGS}/{name}.json"
    ))
}

impl Selection {
    pub(crate) fn jobs(&self, stage: &str) -> Result<Vec<Job>> {
        let setup = soak::exports() + &(self.setup)()?;
        let mut unmatched = self.ignored.to_vec();
        let mut jobs = Vec::new();
        for program in self.programs()? {
            for test in self.tests(&program)? {
                unmatched.retain(|start| !test.starts_with(start));
                for &leases in self.leases {
                    jobs.push(program.job(stage, &test, leases, &setup)?);
                }
            }
        }
        ensure!(unmatched.is_empty(), "no ignored test is called {unmatched:?}");
        ensure!(!jobs.is_empty(), "it has no test");
        Ok(jobs)
    }

    fn programs(&self) -> Result<Vec<Program>> {
        let mut programs = Vec::new();
        for line in fs::read_to_string(format!("{LOGS}/{}.json", self.build))?.lines() {
            let message: serde_json::Value = serde_json::from_str(line)?;
            if message["profile"]["test"] == true {
                programs.push(Program::deserialize(message)?);
            }
        }
        programs.retain(self.programs);
        programs.sort_by_key(|it| (it.manifest_path.clone(), it.target.name.clone()));
        Ok(programs)
    }

    fn tests(&self, program: &Program) -> Result<Vec<String>> {
        let ignored = program.list("--ignored")?;
        let is_wanted = |test: &String| match ignored.contains(test) {
            true => self.ignored.iter().any(|start| test.starts_with(start)),
            false => self.ignored.is_empty(),
        };
        Ok(program.list("")?.into_iter().filter(is_wanted).collect())
    }
}

impl Program {
    /// Whether it comes from a package's `tests` directory.
    pub(crate) fn is_integration(&self) -> bool {
        self.target.kind == ["test"]
    }

    /// Whether its tests start nodes and servers. The log's clusters have neither, nor any lease.
    pub(crate) fn has_leases(&self) -> bool {
        self.target.name == "cluster" && !self.manifest_path.ends_with("log/Cargo.toml")
    }

    fn list(&self, flags: &str) -> Result<Vec<String>> {
        let list = read(&format!("'{}' --list --format terse {flags}", self.executable.display()))?;
        Ok(list.lines().filter_map(|it| it.strip_suffix(": test")).map(str::to_owned).collect())
    }

    fn job(&self, stage: &str, test: &str, leases: Leases, setup: &str) -> Result<Job> {
        let package = self.manifest_path.parent().context("a manifest has a directory")?;
        let short = package.file_name().map_or(package, Path::new).display();
        let full_name = format!("{short}/{} {test}", self.target.name);
        let (rank, cores) = weights::of(&full_name);
        let nice = weights::priority(&full_name);
        let (export, suffix) = match leases {
            Leases::Adaptive => ("", ""),
            Leases::Fixed => (FIXED_LEASES, " (fixed)"),
        };
        let line = format!(
            "{export}{setup}cd '{}'; {nice}timeout --foreground --verbose {HANG} '{}' --include-ignored --exact '{test}'",
            package.display(),
            self.executable.display()
        );
        let name = Name { stage: stage.into(), test: Some(format!("{full_name}{suffix}")) };
        let claim = Claim { kind: Kind::Test { rank }, cores, after: vec![] };
        let log = name.clone();
        let work = move || {
            sh(&line)?;
            ensure!(log.printed().contains("test result: ok. 1 passed"), "the test did not run");
            Ok(vec![])
        };
        Ok(Job { name, claim, work: Box::new(work) })
    }
}
