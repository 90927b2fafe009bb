//! What a cluster is filled with, and questions about it with their right answers.

use foldhash::HashSet;
use inforce_api::ModelJson;
use inforce_index::Space;
use rand::seq::IndexedRandom;
use rand::{RngExt, rngs::SmallRng};

use crate::bench::data::hospital::{ACTIONS, Hospital};
use crate::bench::data::samples;
use crate::bench::data::world::{Goal, World, scattered};
use crate::models::{self, Rule};

/// The share of questions that are made up to be allowed.
const ALLOWED_SHARE: f64 = 0.8;
/// The deletions of one burst, unless the data has fewer.
const BURST: usize = 20_000;
/// How many ways down from an object are tried, to find somebody who has to do with it.
const TRIES: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub(crate) enum Kind {
    /// Direct grants, spread very unevenly, with no model
    Grants,
    /// The same, as tuples
    Direct,
    /// Grants on 20 times as many resources, with UUIDs for names
    Uuids,
    /// Care teams, an intersection, blocks and sensitive charts
    Hospital,
    /// Roles within roles, nested teams and organisations
    Github,
    /// Trees of folders, groups and wildcards
    Gdrive,
}

/// A user, a relation and an object; or a subject, an action and a resource.
pub(crate) type Names = [String; 3];

pub(crate) struct Case {
    pub(crate) names: Names,
    pub(crate) allowed: bool,
}

/// Tuples to delete, each of another object or subject, and a case for each once all are gone.
pub(crate) type Burst = (Vec<Names>, Vec<Case>);

pub(crate) trait Dataset: Send + Sync {
    /// None for grants.
    fn model(&self) -> Option<ModelJson>;
    fn tuples(&self) -> Box<dyn Iterator<Item = Names> + '_>;
    /// About any object or subject, so that nearly every check misses the CPU's caches.
    fn case(&self, random: &mut SmallRng) -> Case;
    fn burst(&self, random: &mut SmallRng) -> Burst;
}

impl Kind {
    pub(crate) fn dataset(self, seed: u64, tuples: u64) -> Box<dyn Dataset> {
        let subjects = (tuples / 20) as u32;
        let resources = (tuples / 60) as u32;
        let hospital = Hospital { seed, subjects, resources, uuid: false };
        match self {
            Self::Grants => Box::new(Flat { hospital, as_tuples: false }),
            Self::Direct => Box::new(Flat { hospital, as_tuples: true }),
            Self::Uuids => {
                let hospital = Hospital { resources: 20 * resources, uuid: true, ..hospital };
                Box::new(Flat { hospital, as_tuples: false })
            }
            Self::Hospital => Box::new(World::new(samples::hospital(), seed, tuples)),
            Self::Github => Box::new(World::new(samples::github(), seed, tuples)),
            Self::Gdrive => Box::new(World::new(samples::gdrive(), seed, tuples)),
        }
    }
}

struct Flat {
    hospital: Hospital,
    as_tuples: bool,
}

impl Flat {
    const RELATIONS: [&str; ACTIONS as usize] =
        ["act-0", "act-1", "act-2", "act-3", "act-4", "act-5", "act-6", "act-7"];

    /// A name is as long in a region either way.
    fn names(&self, [subject, action, resource]: [u32; 3]) -> Names {
        let subject = self.hospital.name(Space::Subject, subject);
        let resource = self.hospital.name(Space::Resource, resource);
        let action = Self::RELATIONS[action as usize].to_owned();
        match self.as_tuples {
            true => [subject.replace("user/", "user:user-"), action, resource.replace('/', ":")],
            false => [subject, action, resource],
        }
    }
}

impl Dataset for Flat {
    fn model(&self) -> Option<ModelJson> {
        let definitions = Self::RELATIONS.map(|it| ("chart", it, Rule::Direct(&["user"])));
        self.as_tuples.then(|| models::model(&definitions))
    }

    fn tuples(&self) -> Box<dyn Iterator<Item = Names> + '_> {
        let grants = (0..self.hospital.subjects).flat_map(|it| self.hospital.grants(it));
        Box::new(grants.map(|grant| self.names(grant)))
    }

    fn case(&self, random: &mut SmallRng) -> Case {
        let subject = random.random_range(0..self.hospital.subjects);
        let allowed = random.random_bool(ALLOWED_SHARE);
        Case { names: self.names(self.hospital.question(subject, allowed, random)), allowed }
    }

    fn burst(&self, random: &mut SmallRng) -> Burst {
        let Self { hospital, .. } = self;
        let first = random.random_range(0..hospital.subjects);
        let subjects = (first..first + hospital.subjects - 1).map(|nth| hospital.scattered(nth));
        let victims =
            subjects.take(BURST).map(|it| self.names(hospital.question(it, true, random)));
        victims.map(|names| (names.clone(), Case { names, allowed: false })).unzip()
    }
}

impl World {
    fn goal(&self, random: &mut SmallRng) -> Goal {
        let &(kind, relation) = self.blueprint.permissions.choose(random).expect("there is one");
        Goal { kind, relation, object: random.random_range(0..self.population(kind)) }
    }
}

impl Dataset for World {
    fn model(&self) -> Option<ModelJson> {
        Some(models::model(&self.blueprint.definitions))
    }

    fn tuples(&self) -> Box<dyn Iterator<Item = Names> + '_> {
        Box::new(World::tuples(self).map(|tuple| self.spell_tuple(tuple)))
    }

    fn case(&self, random: &mut SmallRng) -> Case {
        let goal = self.goal(random);
        let tries = if random.random_bool(ALLOWED_SHARE) { TRIES } else { 0 };
        let user = (0..tries).find_map(|_| self.somebody(goal, random));
        let user = user.unwrap_or_else(|| random.random_range(0..self.population("user")));
        let allowed = self.holds(user, goal, &HashSet::default());
        Case { names: self.spell(("user", user), goal), allowed }
    }

    fn burst(&self, random: &mut SmallRng) -> Burst {
        let fill = &self.blueprint.fills[0];
        let kind = fill.0;
        let relation = fill.1;
        let among = self.population(fill.0);
        let first = random.random_range(0..among);
        let objects = (first..first + among).map(|nth| scattered(nth, among));
        let victims = objects.filter_map(|it| Some((0, it, *self.users(0, it).choose(random)?)));
        let deleted: HashSet<_> = victims.take(BURST).collect();
        let afterwards = deleted.iter().map(|&tuple @ (_, object, user)| {
            let allowed = self.holds(user, Goal { kind, relation, object }, &deleted);
            (self.spell_tuple(tuple), Case { names: self.spell_tuple(tuple), allowed })
        });
        afterwards.unzip()
    }
}
