//! Generates a benchmark's grants from a seed, so that no process has to hold them.
//!
//! [`Data`] gives each subject 20 direct grants, for clusters. [`hospital`] gives them
//! unevenly. A [`world`] fills a model with tuples, and [`samples`] has three.

pub(super) mod hospital;
pub(super) mod samples;
pub(super) mod world;

use std::fmt::Write;

use rand::{Rng, RngExt};
use rand_distr::{Distribution, Zipf};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const GRANTS_PER_SUBJECT: u64 = 20;
const GRANTS_PER_RESOURCE: u64 = 60;
const ACTIONS: [&str; 4] = ["read", "write", "prescribe", "discharge"];
const ZIPF_EXPONENT: f64 = 0.99;

/// A prime above any number of subjects, so that multiplying by it shuffles them.
pub(crate) const SHUFFLE: u64 = 2_654_435_761;

/// One of the grants that a run begins with. A subject's keys are consecutive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub(crate) struct Key(pub u64);

/// What a check asks about.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Question {
    /// A grant that holds unless it has been revoked.
    About(Key),
    /// The same subject and action on another resource, which is never granted.
    Beside(Key),
}

/// The text of a question. It is reused, so that checking allocates nothing.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct Names {
    pub subject: String,
    pub action: &'static str,
    pub resource: String,
}

/// The grants that a run begins with.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Data {
    pub(crate) seed: u64,
    subjects: u64,
    popularity: Zipf<f64>,
}

impl Data {
    pub(crate) fn new(seed: u64, grants: u64) -> Self {
        let subjects = grants.div_ceil(GRANTS_PER_SUBJECT).max(1);
        let popularity = Zipf::new(subjects as f64, ZIPF_EXPONENT).expect("there is a subject");
        Self { seed, subjects, popularity }
    }

    pub(crate) fn grants(&self) -> u64 {
        self.subjects * GRANTS_PER_SUBJECT
    }

    /// Draws a subject by Zipf's law, and a question about it that is allowed half of the time.
    pub(crate) fn popular_question(&self, rng: &mut impl Rng) -> Question {
        let subject = self.subject_of_rank(self.popularity.sample(rng) as u64);
        let key = Key(subject * GRANTS_PER_SUBJECT + rng.random_range(0..GRANTS_PER_SUBJECT));
        if rng.random() { Question::About(key) } else { Question::Beside(key) }
    }

    /// Every key, a subject at a time, with neighbours in the order far apart in the data.
    pub(crate) fn keys_by_subject(&self) -> impl Iterator<Item = Key> + use<> {
        let data = *self;
        (0..data.subjects).rev().flat_map(move |rank| {
            let first = data.subject_of_rank(rank) * GRANTS_PER_SUBJECT;
            (first..first + GRANTS_PER_SUBJECT).map(Key)
        })
    }

    /// Every key, with one of each subject before the next of any.
    pub(crate) fn keys_by_ward(&self) -> impl Iterator<Item = Key> + use<> {
        let data = *self;
        (0..GRANTS_PER_SUBJECT).flat_map(move |ward| {
            let key = move |rank| Key(data.subject_of_rank(rank) * GRANTS_PER_SUBJECT + ward);
            (0..data.subjects).rev().map(key)
        })
    }

    pub(crate) fn spell(&self, question: Question, names: &mut Names) {
        let (Key(key), shift) = match question {
            Question::About(key) => (key, 0),
            Question::Beside(key) => (key, 1),
        };
        // Each of a subject's grants draws its resource from a ward of its own. So no two keys
        // spell the same grant, and the next chart in the ward is not granted to that subject.
        let subject = key / GRANTS_PER_SUBJECT;
        let ward = key % GRANTS_PER_SUBJECT;
        let charts = (self.subjects / GRANTS_PER_RESOURCE).max(2);
        let draw = xxh3_64_with_seed(&key.to_le_bytes(), self.seed);
        let chart = (draw % charts + shift) % charts;
        let run = self.seed as u16;

        names.action = ACTIONS[(draw >> 32) as usize % ACTIONS.len()];
        names.subject.clear();
        names.resource.clear();
        write!(names.subject, "account:{run:04x}-{subject:07}")
            .and_then(|()| write!(names.resource, "chart:{run:04x}-{ward:02}-{chart:06}"))
            .expect("writing to a string cannot fail");
    }

    pub(crate) fn names(&self, key: Key) -> Names {
        let mut names = Names::default();
        self.spell(Question::About(key), &mut names);
        names
    }

    fn subject_of_rank(&self, rank: u64) -> u64 {
        (rank * SHUFFLE + self.seed % self.subjects) % self.subjects
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn no_two_questions_are_spelled_alike() {
        for grants in [20, 1_000, 50_000] {
            let data = Data::new(grants, grants);
            let mut seen = HashSet::new();
            for key in data.keys_by_subject() {
                for question in [Question::About(key), Question::Beside(key)] {
                    let mut names = Names::default();
                    data.spell(question, &mut names);
                    seen.insert((names.subject, names.action, names.resource));
                }
            }
            assert_eq!(seen.len() as u64, 2 * grants);
        }
    }
}
