//! An authorization model as a tree of rules, and what can be read off it without any tuple.

mod notation;

use std::collections::{BTreeMap, BTreeSet};

use crate::names::{Relation, Tuple, Type, User};
use crate::step::Shift;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Model {
    pub(crate) definitions: BTreeMap<Key, Definition>,
    pub(crate) condition: Expression,
}

/// A relation of a type.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Key {
    pub(crate) kind: Type,
    pub(crate) relation: Relation,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Definition {
    pub(crate) rule: Rule,
    pub(crate) admits: Vec<Admission>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Rule {
    /// The relation's own tuples.
    This,
    Computed(Relation),
    /// `RELATION from unit`.
    FromUnit(Relation),
    Or(Box<[Rule; 2]>),
    And(Box<[Rule; 2]>),
    ButNot(Box<[Rule; 2]>),
}

/// A kind of user that a relation admits, with the condition or without.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Admission {
    pub(crate) user: UserKind,
    pub(crate) is_conditional: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum UserKind {
    One(Type),
    Members(Type),
    Everybody,
}

/// A kind of tuple.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Label {
    pub(crate) key: Key,
    pub(crate) user: UserKind,
}

/// How the model's one condition, `on_shift`, says that it is earlier than some hour.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Expression {
    /// `hour < until`.
    Plain,
    /// The same, where the hour is that in UTC of a time which the caller spells with an offset.
    Timestamp,
    /// `hour < end`, so that a tuple's own `until` would count for nothing.
    Renamed,
    /// It has a constant that is not a duration, and must be refused.
    Malformed,
}

/// A relation that is read in the course of a check, and whether it is then subtracted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Reading {
    pub(crate) key: Key,
    pub(crate) is_subtracted: bool,
}

impl Label {
    /// Whether the directory's memberships are of this kind.
    pub(crate) fn is_membership(self) -> bool {
        self.key == Key::BOUND
            && matches!(self.user, UserKind::One(Type::User) | UserKind::Members(Type::Group))
    }

    pub(crate) fn of(tuple: Tuple) -> Self {
        let user = match tuple.user {
            User::One(entity) => UserKind::One(entity.kind()),
            User::Members(entity) => UserKind::Members(entity.kind()),
            User::Literal(_) => UserKind::One(Type::User),
            User::Everybody => UserKind::Everybody,
        };
        Self { key: Key::of(tuple), user }
    }
}

impl Key {
    /// The relation that a binding makes follow the directory.
    pub(crate) const BOUND: Self = Self { kind: Type::Group, relation: Relation::Member };

    pub(crate) fn of(tuple: Tuple) -> Self {
        Self { kind: tuple.object.kind(), relation: tuple.relation }
    }
}

impl Model {
    pub(crate) fn admits(&self, tuple: Tuple, is_conditional: bool) -> bool {
        let Label { key, user } = Label::of(tuple);
        let admission = Admission { user, is_conditional };
        self.definitions.get(&key).is_some_and(|it| it.admits.contains(&admission))
    }

    /// Whether it admits that kind of tuple, with a condition or without.
    pub(crate) fn has_label(&self, Label { key, user }: Label) -> bool {
        self.definitions.get(&key).is_some_and(|it| it.admits.iter().any(|it| it.user == user))
    }

    /// Whether the tuple can be written: its context may hold only the condition's parameters.
    pub(crate) fn takes(&self, tuple: Tuple, condition: Option<Shift>) -> bool {
        let has_until = condition.is_some_and(|it| it.until.is_some());
        self.admits(tuple, condition.is_some())
            && !(has_until && self.condition == Expression::Renamed)
    }

    /// The kinds of tuple that some relation reaches through an odd number of `but not`s.
    pub(crate) fn denying_labels(&self) -> BTreeSet<Label> {
        self.reach(self.definitions.keys(), true, true).0
    }

    /// Those of them that deny a check on their own object.
    pub(crate) fn blocking_labels(&self) -> BTreeSet<Label> {
        self.reach(self.definitions.keys(), true, false).0
    }

    /// Those that can give a relation which nothing subtracts.
    pub(crate) fn granting_labels(&self) -> BTreeSet<Label> {
        let (_, read) = self.reach(self.definitions.keys(), true, true);
        let is_permission = |&&key: &&Key| !read.contains(&Reading { key, is_subtracted: true });
        self.reach(self.definitions.keys().filter(is_permission), false, true).0
    }

    /// Whether it subtracts something from what it subtracts.
    pub(crate) fn subtracts_twice(&self) -> bool {
        let (_, read) = self.reach(self.definitions.keys(), true, true);
        let has_exclusion = |rule: &Rule| rule.subtracted().is_some();
        read.iter().any(|it| {
            let rule = &self.definitions[&it.key].rule;
            if it.is_subtracted {
                has_exclusion(rule)
            } else {
                rule.subtracted().is_some_and(has_exclusion)
            }
        })
    }

    /// The kinds of tuple that the `starts` lead to and have `subtracted` or not, and all their readings.
    fn reach<'a>(
        &self,
        starts: impl Iterator<Item = &'a Key>,
        subtracted: bool,
        follows_tuples: bool,
    ) -> (BTreeSet<Label>, BTreeSet<Reading>) {
        let mut labels = BTreeSet::new();
        let mut seen = BTreeSet::new();
        let mut unvisited =
            Vec::from_iter(starts.map(|&key| Reading { key, is_subtracted: false }));
        while let Some(reading @ Reading { key, .. }) = unvisited.pop() {
            let Some(definition) = self.definitions.get(&key).filter(|_| seen.insert(reading))
            else {
                continue;
            };
            definition.rule.each_leaf(reading.is_subtracted, &mut |leaf, is_subtracted| {
                let (read, onward) = self.reads(key, leaf);
                labels.extend(read.into_iter().filter(|_| is_subtracted == subtracted));
                let onward = onward
                    .into_iter()
                    .filter(|_| follows_tuples || !matches!(leaf, Rule::This | Rule::FromUnit(_)));
                unvisited.extend(onward.map(|key| Reading { key, is_subtracted }));
            });
        }
        (labels, seen)
    }

    /// The kinds of tuple that a `leaf` of `key`'s rule reads, and the relations that it leads to.
    fn reads(&self, key: Key, leaf: &Rule) -> (Vec<Label>, Vec<Key>) {
        let labels =
            |key| self.definitions[&key].admits.iter().map(move |it| Label { key, user: it.user });
        let onward = |label: &Label| match (leaf, label.user) {
            (Rule::This, UserKind::Members(kind)) => Some(Key { kind, relation: Relation::Member }),
            (&Rule::FromUnit(relation), UserKind::One(kind)) => {
                Some(Key { kind, relation }).filter(|it| self.definitions.contains_key(it))
            }
            _ => None,
        };
        let read = match *leaf {
            Rule::Computed(relation) => return (Vec::new(), vec![Key { relation, ..key }]),
            Rule::FromUnit(_) => {
                let links = labels(Key { relation: Relation::Unit, ..key });
                Vec::from_iter(links.filter(|it| onward(it).is_some()))
            }
            _ => Vec::from_iter(labels(key)),
        };
        let onward = read.iter().filter_map(onward).collect();
        (read, onward)
    }

    /// The relations that read the tuples of `key` on the same object, and how each does.
    pub(crate) fn readers(&self, key: Key) -> BTreeSet<Reading> {
        let mut readers = BTreeSet::new();
        for &reader in self.definitions.keys().filter(|it| it.kind == key.kind) {
            self.find_readings(
                Reading { key: reader, is_subtracted: false },
                key,
                &mut |is_subtracted| {
                    readers.insert(Reading { key: reader, is_subtracted });
                },
            );
        }
        readers
    }

    fn find_readings(&self, from: Reading, wanted: Key, found: &mut dyn FnMut(bool)) {
        let rule = &self.definitions[&from.key].rule;
        rule.each_leaf(from.is_subtracted, &mut |leaf, is_subtracted| match *leaf {
            Rule::This if from.key == wanted => found(is_subtracted),
            Rule::Computed(relation) => {
                let key = Key { relation, ..from.key };
                self.find_readings(Reading { key, is_subtracted }, wanted, found);
            }
            _ => {}
        });
    }

    /// The same model, in which `key` stands for what its own `but not` subtracts, if it has one.
    pub(crate) fn subtracted_from(&self, key: Key) -> Option<Self> {
        let mut model = self.clone();
        let rule = &mut model.definitions.get_mut(&key)?.rule;
        *rule = rule.subtracted()?.clone();
        Some(model)
    }

    /// The same model with no `but not`, under which a proof must hold by its own tuples.
    pub(crate) fn without_exclusions(&self) -> Self {
        let mut model = self.clone();
        model.definitions.values_mut().for_each(|it| it.rule.drop_exclusions());
        model
    }
}

impl Rule {
    /// Visits each operand that is no operator, and says whether it is subtracted.
    fn each_leaf(&self, is_subtracted: bool, visit: &mut dyn FnMut(&Self, bool)) {
        match self {
            Self::Or(sides) | Self::And(sides) | Self::ButNot(sides) => {
                sides[0].each_leaf(is_subtracted, visit);
                sides[1].each_leaf(is_subtracted != matches!(self, Self::ButNot(_)), visit);
            }
            leaf => visit(leaf, is_subtracted),
        }
    }

    fn subtracted(&self) -> Option<&Self> {
        match self {
            Self::ButNot(sides) => Some(&sides[1]),
            Self::Or(sides) | Self::And(sides) => sides.iter().find_map(Self::subtracted),
            _ => None,
        }
    }

    fn drop_exclusions(&mut self) {
        if let Self::Or(sides) | Self::And(sides) | Self::ButNot(sides) = self {
            sides.iter_mut().for_each(Self::drop_exclusions);
        }
        if let Self::ButNot(sides) = self {
            *self = sides[0].clone();
        }
    }
}
