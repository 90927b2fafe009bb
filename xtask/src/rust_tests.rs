//! Turns the programs that `cargo test` builds into one job, and so one process, for each test.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use crate::areas::Area;
use crate::jobs::{Job, LOGS, Name};
use crate::schedule::Claim;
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
    pub(crate) leases: Leases,
    /// Shell statements to run before each test.
    pub(crate) setup: fn() -> Result<String>,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Leases {
    Adaptive,
    Fixed,
    /// Adaptive, and then fixed if that could differ. Fixed leases are renewed in another way, so
    /// faults take other paths.
    Both,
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

/// Copies those of a `build`'s programs that have leases into `directory`, and lists only the copies
/// from now on. Returns the list's path.
pub(crate) fn gather(build: &str, directory: &str) -> Result<String> {
    fs::create_dir_all(directory)?;
    let mut list = String::new();
    for mut message in messages(build)? {
        let program = Program::deserialize(&message)?;
        if program.has_leases() {
            let name = program.executable.file_name().context("a program has a name")?;
            let copy = std::path::absolute(directory)?.join(name);
            if copy != program.executable {
                fs::copy(&program.executable, &copy)?;
            }
            message["executable"] = copy.to_string_lossy().into();
            list += &format!("{message}\n");
        }
    }
    let path = format!("{LOGS}/{build}.json");
    fs::write(&path, list)?;
    Ok(path)
}

/// What cargo has said of each test program of a `build`.
fn messages(build: &str) -> Result<Vec<serde_json::Value>> {
    let list = fs::read_to_string(format!("{LOGS}/{build}.json"))?;
    let mut messages: Vec<serde_json::Value> =
        list.lines().map(serde_json::from_str).collect::<Result<_, _>>()?;
    messages.retain(|message| message["profile"]["test"] == true);
    Ok(messages)
}

impl Selection {
    /// With an `area`, only those slow tests that belong to it.
    pub(crate) fn jobs(&self, stage: &str, area: Option<&Area>) -> Result<Vec<Job>> {
        let setup = soak::exports() + &(self.setup)()?;
        let mut unmatched = self.ignored.to_vec();
        let mut jobs = Vec::new();
        for program in self.programs()? {
            for test in self.tests(&program)? {
                unmatched.retain(|start| !test.starts_with(start));
                let test = program.test(stage, &test, &setup)?;
                if !program.is_slow() || area.is_none_or(|area| area.has(&test.name)) {
                    jobs.push(test.job(self.leases));
                }
            }
        }
        ensure!(unmatched.is_empty(), "no ignored test is called {unmatched:?}");
        ensure!(!jobs.is_empty(), "it has no test");
        Ok(jobs)
    }

    fn programs(&self) -> Result<Vec<Program>> {
        let mut programs: Vec<_> =
            messages(self.build)?.iter().map(Program::deserialize).collect::<Result<_, _>>()?;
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

    /// Whether only some areas run it. The fuzzer and the models are unit tests only in form.
    fn is_slow(&self) -> bool {
        let is_in = |package: &str| self.manifest_path.ends_with(format!("{package}/Cargo.toml"));
        self.is_integration() || is_in("lab/fuzz") || is_in("lab/models")
    }

    /// Whether its tests start nodes and servers. The log's clusters have neither, nor any lease.
    pub(crate) fn has_leases(&self) -> bool {
        self.target.name == "cluster" && !self.manifest_path.ends_with("log/Cargo.toml")
    }

    fn list(&self, flags: &str) -> Result<Vec<String>> {
        let list = read(&format!("'{}' --list --format terse {flags}", self.executable.display()))?;
        Ok(list.lines().filter_map(|it| it.strip_suffix(": test")).map(str::to_owned).collect())
    }

    fn test(&self, stage: &str, test: &str, setup: &str) -> Result<Test> {
        let package = self.manifest_path.parent().context("a manifest has a directory")?;
        let short = package.file_name().map_or(package, Path::new).display();
        let name = format!("{short}/{} {test}", self.target.name);
        let nice = weights::priority(&name);
        let line = format!(
            "{setup}cd '{}'; {nice}timeout --foreground --verbose {HANG} '{}' --include-ignored --exact '{test}'",
            package.display(),
            self.executable.display()
        );
        Ok(Test { stage: stage.into(), name, line })
    }
}

/// One Rust test, and the line of shell that runs it.
struct Test {
    stage: String,
    name: String,
    line: String,
}

impl Test {
    fn job(self, leases: Leases) -> Job {
        let (kind, weight) = weights::of(&self.name);
        let (export, suffix) = match leases {
            Leases::Adaptive => ("", ""),
            Leases::Both => ("export INFORCE_TEST_LEASES=adaptive;", ""),
            Leases::Fixed => (FIXED_LEASES, " (fixed)"),
        };
        let name = Name { stage: self.stage.clone(), test: Some(format!("{}{suffix}", self.name)) };
        let claim = Claim { kind, weight, after: vec![] };
        let log = name.clone();
        let work = move || {
            sh(&format!("{export}{}", self.line))?;
            let printed = log.printed();
            ensure!(printed.contains("test result: ok. 1 passed"), "the test did not run");
            let again = leases == Leases::Both && self.may_differ(&printed);
            Ok(Vec::from_iter(again.then(|| self.job(Leases::Fixed))))
        };
        Job { name, claim, work: Box::new(work) }
    }

    /// Whether fixed leases could change a test that has `printed` this with adaptive ones. The
    /// laboratory's tests do not say, and nearly all have servers.
    fn may_differ(&self, printed: &str) -> bool {
        printed.contains("the kind of lease matters") || self.name.starts_with("harness/cluster ")
    }
}
