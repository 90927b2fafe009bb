//! What a stage is made of, and how it becomes jobs.

use anyhow::Result;
use rustix::process::setpriority_process;

use crate::areas::Area;
use crate::builds::DEBUG;
use crate::jobs::{Job, Jobs, Name};
use crate::needs::{self, Need};
use crate::rust_tests::Selection;
use crate::schedule::{Claim, Kind};
use crate::shell::read;
use crate::weights;

/// A stage of `cargo xtask test`, or a build that stages wait for.
#[derive(Clone, Copy)]
pub(crate) struct Stage {
    pub(crate) name: &'static str,
    pub(crate) quick: bool,
    pub(crate) wide: bool,
    needs: &'static [Need],
    after: &'static [Stage],
    weight: usize,
    rank: usize,
    work: Work,
    area: Option<&'static Area>,
}

#[derive(Clone, Copy)]
enum Work {
    Build { lane: &'static str, run: fn() -> Result<()> },
    Timed(fn() -> Result<()>),
    Filler(fn() -> Result<()>),
    Tests(Selection),
}

impl Stage {
    /// Work whose result does not depend on time, such as a build, a lint or a model checker.
    pub(crate) const fn untimed(name: &'static str, run: fn() -> Result<()>) -> Self {
        Self::in_lane(name, name, run)
    }

    /// The same, but only once the earlier work of its `lane` has ended.
    pub(crate) const fn in_lane(
        lane: &'static str,
        name: &'static str,
        run: fn() -> Result<()>,
    ) -> Self {
        Self::new(name, Work::Build { lane, run })
    }

    /// Untimed work that nothing waits for, and that writes little. It is done among the tests, as a
    /// [filler](Kind::Filler), so each of its lines must begin with [`crate::shell::IDLY`].
    pub(crate) const fn filler(name: &'static str, run: fn() -> Result<()>) -> Self {
        Self::new(name, Work::Filler(run))
    }

    /// Tests of real processes. They must compile nothing, since they share cores with others.
    pub(crate) const fn timed(name: &'static str, run: fn() -> Result<()>) -> Self {
        Self::new(name, Work::Timed(run)).places(2)
    }

    /// Rust tests, each a job of its own with [its own weight](crate::weights).
    pub(crate) const fn tests(name: &'static str, selection: Selection) -> Self {
        Self::new(name, Work::Tests(selection))
    }

    const fn new(name: &'static str, work: Work) -> Self {
        Self {
            name,
            quick: false,
            wide: false,
            needs: &[],
            after: &[],
            weight: 1,
            rank: 0,
            work,
            area: None,
        }
    }

    /// Makes it part of `--quick`.
    pub(crate) const fn quick(self) -> Self {
        Self { quick: true, ..self }
    }

    /// Moves it from CI to `--wide`, since it needs 32 cores to end in time.
    pub(crate) const fn wide(self) -> Self {
        Self { wide: true, ..self }
    }

    /// Takes its builds and downloads as done.
    pub(crate) const fn built(self) -> Self {
        Self { needs: &[], after: &[], ..self }
    }

    /// What it waits for, and no test.
    pub(crate) fn builds(&self) -> Self {
        Self { work: Work::Build { lane: self.name, run: || Ok(()) }, weight: 1, ..*self }
    }

    pub(crate) const fn needs(self, needs: &'static [Need]) -> Self {
        Self { needs, ..self }
    }

    /// The builds that it uses. Each runs once, however many stages name it.
    pub(crate) const fn after(self, after: &'static [Stage]) -> Self {
        Self { after, ..self }
    }

    /// How many cores a build or a filler keeps busy.
    pub(crate) const fn cores(self, cores: usize) -> Self {
        Self { weight: cores, ..self }
    }

    /// How many [places](crate::schedule) tests take.
    pub(crate) const fn places(self, places: usize) -> Self {
        Self { weight: places, ..self }
    }

    /// For one that is held to deadlines which busy neighbours would break, even on other cores. It
    /// gets most of the machine, once only quick tests are left.
    pub(crate) const fn in_quiet(self) -> Self {
        Self { weight: 40, rank: weights::UNLISTED - 1, ..self }
    }

    /// Leaves out its Rust tests of other areas.
    pub(crate) const fn within(self, area: &'static Area) -> Self {
        Self { area: Some(area), ..self }
    }

    pub(crate) fn waits_for(&self, build: &Self) -> bool {
        self.after.iter().any(|it| it.name == build.name || it.waits_for(build))
    }

    /// With those of its builds.
    pub(crate) fn all_needs(&self) -> Vec<Need> {
        self.after.iter().flat_map(Self::all_needs).chain(needs::each(self.needs)).collect()
    }

    /// Adds its downloads, its builds and itself, unless they are there already.
    pub(crate) fn add_to(&self, jobs: &mut Jobs) {
        self.add(jobs, false);
    }

    /// The same for a build that others wait for. Returns its job.
    pub(crate) fn add_as_input(&self, jobs: &mut Jobs) -> usize {
        self.add(jobs, true)
    }

    fn add(&self, jobs: &mut Jobs, is_input: bool) -> usize {
        let Self { name, work, weight, rank, area, .. } = *self;
        if let Some(job) = jobs.find(name) {
            return job;
        }
        let mut after = Vec::from_iter(self.after.iter().map(|build| build.add_as_input(jobs)));
        after.extend(needs::each(self.needs).into_iter().filter_map(|need| need.add_to(jobs)));
        let kind = match work {
            Work::Build { lane, .. } => Kind::Build { lane },
            Work::Timed(_) => Kind::Test { rank },
            Work::Filler(_) => Kind::Filler,
            Work::Tests(_) => Kind::Build { lane: name },
        };
        let work = move || {
            if matches!(work, Work::Build { lane, .. } if lane != DEBUG) {
                // That lane is the longest. This is the niceness of this job's thread, and what it starts.
                _ = setpriority_process(None, 5);
            }
            match work {
                Work::Tests(selection) => return selection.jobs(name, area),
                Work::Build { run, .. } | Work::Timed(run) | Work::Filler(run) => run()?,
            }
            if is_input {
                // Or gigabytes would be written back in the way of the first clusters' syncs.
                read("sync --file-system target")?;
            }
            Ok(vec![])
        };
        let name = Name { stage: name.into(), test: None };
        jobs.add(Job { name, claim: Claim { kind, weight, after }, work: Box::new(work) })
    }
}
