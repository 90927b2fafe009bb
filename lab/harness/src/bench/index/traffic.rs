//! Questions with their right answers, and the loop that times and judges them.

use anyhow::{Result, ensure};
use inforce_protocol::Position;
use inforce_worker::Cache;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::{Distribution, Zipf};

use crate::bench::data::hospital::{DEPARTMENTS, GIANT, Hospital, NESTED_EVERY, REVIEW};
use crate::bench::index::baseline::{self, Baseline};
use crate::bench::index::server::timed;
use crate::bench::rows::Times;

/// Questions are spelled out this many at a time, outside the time that is measured.
pub(crate) const PAGE: usize = 200;

pub(crate) const ALLOWED_SHARE: f64 = 0.8;

/// Who asks, and about what.
#[derive(Clone, Copy)]
pub(crate) enum Mix {
    /// Any subject about its own grants, so that nearly every check misses the CPU's caches.
    Uniform,
    /// The same, with subjects drawn by Zipf's law.
    Zipf,
    /// The subject with the most grants.
    Giant,
    /// Any member of a team about a record: two levels of groups, a role and a parent.
    Nested,
}

/// A question by its numbers, and its answer in the hospital as it was imported.
#[derive(Clone, Copy)]
pub(crate) struct Case {
    pub(crate) numbers: [u32; 3],
    pub(crate) allowed: bool,
}

pub(crate) struct Traffic {
    hospital: Hospital,
    mix: Mix,
    random: SmallRng,
    zipf: Zipf<f64>,
    pub(crate) times: Times,
}

impl Traffic {
    pub(crate) fn new(hospital: Hospital, mix: Mix) -> Self {
        let zipf = Zipf::new(f64::from(hospital.subjects), 1.0).expect("there are subjects");
        let random = SmallRng::from_rng(&mut rand::rng());
        Self { hospital, mix, random, zipf, times: Times::default() }
    }

    /// Times a page of checks. `truth` says what each must answer at the position it came from.
    pub(crate) fn ask(
        &mut self,
        cache: &Cache,
        truth: impl Fn(Case, Position) -> bool,
    ) -> Result<()> {
        for (case, names) in self.page() {
            let (decision, time) = timed(|| cache.check(&names[0], &names[1], &names[2]));
            let decision = decision?;
            let right = decision.allowed == truth(case, decision.position);
            ensure!(right, "wrong answer: {decision:?} for {names:?}");
            self.times.record(time);
        }
        Ok(())
    }

    pub(crate) fn ask_baseline(&mut self, baseline: &Baseline) -> Result<()> {
        let page = self.page().into_iter().map(|(case, names)| (case, baseline::key(&names)));
        for (case, key) in page.collect::<Vec<_>>() {
            let (allowed, time) = timed(|| baseline.check(&key));
            ensure!(allowed == case.allowed, "the baseline is wrong about {key:?}");
            self.times.record(time);
        }
        Ok(())
    }

    fn page(&mut self) -> Vec<(Case, [String; 3])> {
        let hospital = self.hospital;
        (0..PAGE).map(|_| self.case()).map(|case| (case, hospital.names(case.numbers))).collect()
    }

    fn case(&mut self) -> Case {
        let allowed = self.random.random_bool(ALLOWED_SHARE);
        let subject = match self.mix {
            Mix::Uniform => self.random.random_range(0..self.hospital.subjects),
            Mix::Zipf => self.hospital.scattered(self.zipf.sample(&mut self.random) as u32),
            Mix::Giant => GIANT,
            Mix::Nested => return Case { numbers: self.nested(allowed), allowed },
        };
        Case { numbers: self.hospital.question(subject, allowed, &mut self.random), allowed }
    }

    fn nested(&mut self, allowed: bool) -> [u32; 3] {
        let Self { hospital, random, .. } = self;
        let subject = NESTED_EVERY * random.random_range(0..hospital.subjects / NESTED_EVERY);
        let department = (hospital.department(subject) + u32::from(!allowed)) % DEPARTMENTS;
        let round = random.random_range(0..hospital.resources / NESTED_EVERY / DEPARTMENTS);
        [subject, REVIEW, NESTED_EVERY * (round * DEPARTMENTS + department)]
    }
}

/// The truth while nothing that is asked about changes.
pub(crate) fn as_imported(case: Case, _: Position) -> bool {
    case.allowed
}
