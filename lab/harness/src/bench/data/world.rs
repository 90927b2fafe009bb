//! Uneven tuples for any model, as a pure function of a seed, and a naive evaluator of them.
//!
//! The users of each relation on each object are drawn again whenever they are needed. So nothing
//! holds the tuples, and the evaluator can walk down from any object, with no index and no cache.

use foldhash::HashSet;
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::SHUFFLE;
use crate::models::{Definition, Rule};

/// The size that a [`Blueprint`]'s populations are meant for.
pub(crate) const FULL_TUPLES: u64 = 60_000_000;
/// Where the tail of [`Spread::Uneven`] ends, as a multiple of its mean.
const LONGEST_TAIL: f64 = 500.0;

/// A model, and how to fill it.
pub(crate) struct Blueprint {
    pub(crate) definitions: Vec<Definition>,
    /// How many objects each type has, at full size.
    pub(crate) populations: &'static [(&'static str, u32)],
    /// A burst deletes tuples of the first, which must be of users.
    pub(crate) fills: &'static [Fill],
    /// The type and the relation of each thing that is checked.
    pub(crate) permissions: &'static [(&'static str, &'static str)],
}

/// The tuples of one type, relation and kind of user.
pub(crate) struct Fill(pub &'static str, pub &'static str, pub &'static str, pub Spread);

/// Which users an object has. The busiest of 3 million is drawn 144 times as often as the average.
#[derive(Clone, Copy)]
pub(crate) enum Spread {
    /// About this many on average, by a Pareto distribution. Below 1, most objects have none.
    Uneven(f64),
    /// Exactly one, for this share of the objects.
    One(f64),
    /// This share of all users.
    Most(f64),
    /// Its parent, if the objects form random trees of this size.
    Parent(u32),
    /// Its children, if each has this many, in trees of 3 levels.
    Children(u32),
}

/// A tuple by its numbers: the fill, the object and the user.
pub(crate) type Tuple = (usize, u32, u32);

/// A relation on an object.
#[derive(Clone, Copy)]
pub(crate) struct Goal {
    pub(crate) kind: &'static str,
    pub(crate) relation: &'static str,
    pub(crate) object: u32,
}

pub(crate) struct World {
    pub(crate) blueprint: Blueprint,
    seed: u64,
    scale: f64,
}

impl World {
    pub(crate) fn new(blueprint: Blueprint, seed: u64, tuples: u64) -> Self {
        Self { blueprint, seed, scale: tuples as f64 / FULL_TUPLES as f64 }
    }

    /// How many there are of a type, or of a kind of user.
    pub(crate) fn population(&self, kind: &str) -> u32 {
        let full = self.blueprint.populations.iter().find(|it| it.0 == type_of(kind));
        (f64::from(full.expect("each type has a population").1) * self.scale).ceil() as u32
    }

    /// Every tuple, a fill at a time.
    pub(crate) fn tuples(&self) -> impl Iterator<Item = Tuple> {
        self.blueprint.fills.iter().enumerate().flat_map(move |(fill, Fill(kind, ..))| {
            (0..self.population(kind)).flat_map(move |object| {
                self.users(fill, object).into_iter().map(move |user| (fill, object, user))
            })
        })
    }

    /// The users of one fill on one object, sorted.
    pub(crate) fn users(&self, fill: usize, object: u32) -> Vec<u32> {
        let Fill(.., kind, spread) = self.blueprint.fills[fill];
        let among = self.population(kind);
        let draw = |nth| self.draw(fill, object, nth);
        let count = match spread {
            Spread::One(share) => u32::from(draw(0) < share),
            Spread::Uneven(mean) => {
                let pareto = (1.0 - draw(0)).powf(-0.5) - 1.0;
                (mean * pareto.min(LONGEST_TAIL) + draw(1)) as u32
            }
            Spread::Most(share) => return (0..among).filter(|&it| draw(it) < share).collect(),
            Spread::Parent(size) => {
                let root = object - object % size;
                let place = f64::from(object % size);
                return Vec::from_iter((place > 0.0).then(|| root + (draw(0) * place) as u32));
            }
            Spread::Children(each) => {
                let size = 1 + each + each * each;
                let root = object - object % size;
                let place = object % size;
                let children = (1..=each).map(|nth| place * each + nth).filter(|&it| it < size);
                return children.map(|it| root + it).filter(|&it| it < among).collect();
            }
        };
        let pick = |nth| {
            let rank = draw(2 + nth) * draw(2 + nth).sqrt() * f64::from(among);
            if kind.ends_with('*') { 0 } else { scattered(rank as u32, among) }
        };
        let mut users: Vec<_> = (0..count).map(pick).collect();
        users.sort_unstable();
        users.dedup();
        users
    }

    /// The user, the relation and the object. Each id has 15 bytes.
    pub(crate) fn spell(&self, user: (&str, u32), goal: Goal) -> [String; 3] {
        let name = |kind: &str, number: u32| {
            // Multiplying by an odd number is a bijection, so no two names are the same.
            let unique = number.wrapping_mul(SHUFFLE as u32);
            let noise = xxh3_64_with_seed(&number.to_le_bytes(), self.seed) >> 36;
            format!("{kind}:{unique:08x}{noise:07x}")
        };
        let user = match user.0.split_once('#') {
            Some((kind, relation)) => name(kind, user.1) + "#" + relation,
            None if user.0.ends_with('*') => user.0.to_owned(),
            None => name(user.0, user.1),
        };
        [user, goal.relation.to_owned(), name(goal.kind, goal.object)]
    }

    pub(crate) fn spell_tuple(&self, (fill, object, user): Tuple) -> [String; 3] {
        let Fill(kind, relation, of_user, _) = self.blueprint.fills[fill];
        self.spell((of_user, user), Goal { kind, relation, object })
    }

    /// Whether `user` has `goal`, without the tuples that are `deleted`.
    pub(crate) fn holds(&self, user: u32, goal: Goal, deleted: &HashSet<Tuple>) -> bool {
        self.satisfies(user, self.rule(goal), goal, deleted)
    }

    fn satisfies(&self, user: u32, rule: &Rule, goal: Goal, deleted: &HashSet<Tuple>) -> bool {
        let satisfies = |rule| self.satisfies(user, rule, goal, deleted);
        let is_direct = |(fill, Fill(.., kind, spread)): (usize, &Fill)| match (*kind, *spread) {
            _ if deleted.contains(&(fill, goal.object, user)) => false,
            ("user", Spread::Most(share)) => self.draw(fill, goal.object, user) < share,
            ("user", _) => self.users(fill, goal.object).contains(&user),
            _ => *kind == "user:*" && !self.users(fill, goal.object).is_empty(),
        };
        match rule {
            Rule::Or(rules) => rules.iter().any(satisfies),
            Rule::And(both) => both.iter().all(satisfies),
            Rule::ButNot(pair) => satisfies(&pair[0]) && !satisfies(&pair[1]),
            Rule::Direct(_) if self.fills(goal.kind, goal.relation).any(is_direct) => true,
            _ => self.below(rule, goal).into_iter().any(|it| self.holds(user, it, deleted)),
        }
    }

    /// A user at the end of a random way down from `goal`, if that way leads to one.
    pub(crate) fn somebody(&self, goal: Goal, random: &mut impl Rng) -> Option<u32> {
        let mut rule = self.rule(goal);
        loop {
            rule = match rule {
                Rule::Or(rules) => rules.choose(random)?,
                Rule::And(pair) => &pair[0],
                Rule::ButNot(pair) => &pair[usize::from(random.random_ratio(1, 5))],
                _ => break,
            };
        }
        let below = self.below(rule, goal);
        if matches!(rule, Rule::Direct(_)) && (below.is_empty() || random.random()) {
            let (fill, _) = self.fills(goal.kind, goal.relation).find(|it| it.1.2 == "user")?;
            return self.users(fill, goal.object).choose(random).copied();
        }
        self.somebody(*below.choose(random)?, random)
    }

    /// The goals that a rule without operators leads to.
    fn below(&self, rule: &Rule, goal: Goal) -> Vec<Goal> {
        let (link, relation) = match *rule {
            Rule::Computed(relation) => return vec![Goal { relation, ..goal }],
            Rule::From(relation, link) => (link, Some(relation)),
            _ => (goal.relation, None),
        };
        let through = |(fill, &Fill(.., kind, _)): (usize, &Fill)| {
            let relation = relation.or(kind.split_once('#').map(|it| it.1))?;
            let objects = self.users(fill, goal.object).into_iter();
            Some(objects.map(move |object| Goal { kind: type_of(kind), relation, object }))
        };
        self.fills(goal.kind, link).filter_map(through).flatten().collect()
    }

    fn fills(&self, kind: &str, relation: &str) -> impl Iterator<Item = (usize, &Fill)> {
        let fills = self.blueprint.fills.iter().enumerate();
        fills.filter(move |(_, fill)| (fill.0, fill.1) == (kind, relation))
    }

    fn rule(&self, Goal { kind, relation, .. }: Goal) -> &Rule {
        let mut definitions = self.blueprint.definitions.iter();
        &definitions.find(|it| (it.0, it.1) == (kind, relation)).expect("it is defined").2
    }

    /// From 0 up to 1.
    fn draw(&self, fill: usize, object: u32, nth: u32) -> f64 {
        let key = [fill as u32, object, nth].map(u32::to_le_bytes);
        (xxh3_64_with_seed(key.as_flattened(), self.seed) >> 11) as f64 / (1_u64 << 53) as f64
    }
}

/// Each number below `among` once, in a scattered order.
pub(crate) fn scattered(nth: u32, among: u32) -> u32 {
    (u64::from(nth) * SHUFFLE % u64::from(among)) as u32
}

fn type_of(kind: &str) -> &str {
    kind.split(['#', ':']).next().unwrap_or(kind)
}
