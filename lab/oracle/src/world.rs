//! The reference model: plain sets of facts, as the documentation describes them.
//!
//! It uses no crate of the product. `changes` and `provider` say what each request does to the
//! facts, and `evaluate` says what follows from them.

mod break_glass;
mod changes;
mod evaluate;
mod provider;

use std::collections::{BTreeMap, BTreeSet};

pub(crate) use self::evaluate::{Check, Context, HOUR, Truth, Venue};
use crate::model::{Key, Label, Model};
use crate::names::{Action, Entity, Grant, Link, Name, StoreName, Tuple, Type, User};
use crate::step::{Change, Shift};

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct World {
    pub(crate) now_ms: u64,
    /// With the time at which each expires, if it does.
    pub(crate) grants: BTreeMap<Grant, Option<u64>>,
    pub(crate) memberships: BTreeSet<Link>,
    /// An action, below a role that lists it.
    pub(crate) roles: BTreeSet<Link<Action>>,
    pub(crate) parents: BTreeSet<Link>,
    /// As each `suspend` spelled it.
    pub(crate) suspended: BTreeSet<Name>,
    pub(crate) stores: BTreeMap<StoreName, Store>,
    /// The identity provider's users and groups.
    pub(crate) provisioned: BTreeSet<Entity>,
    /// Whoever is one of those users, or has been. What denies one of their spellings denies all.
    pub(crate) people: BTreeSet<Entity>,
    /// The provider's own lists of members, which an administrator's changes do not alter.
    pub(crate) listed: BTreeSet<Link<Entity>>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Store {
    /// Those that answer, the newest last.
    pub(crate) models: Vec<Model>,
    pub(crate) tuples: BTreeMap<Tuple, Terms>,
    /// The kinds of tuple that any model of the store has ever subtracted, unless forgotten since.
    pub(crate) denying: BTreeSet<Label>,
    /// Those of them that any has subtracted on their own object.
    pub(crate) blocking: BTreeSet<Label>,
    pub(crate) is_bound: bool,
    /// The kinds of membership that could deny in any bound store, since there last was none.
    denying_anywhere: BTreeSet<Label>,
    /// Those of the world.
    pub(crate) people: BTreeSet<Entity>,
}

/// What a store keeps beside a tuple's names.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Terms {
    pub(crate) expires_ms: Option<u64>,
    pub(crate) condition: Option<Shift>,
    pub(crate) is_tombstone: bool,
}

/// Whether the product has to take a request. Of several changes, the greatest counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Duty {
    Accept,
    /// The documentation leaves it open. If the request is accepted, its effect is still fixed.
    Either,
    Refuse,
}

impl World {
    /// `name` and every group that it is in.
    pub(crate) fn groups_of(&self, name: Name) -> BTreeSet<Name> {
        above(name, &self.memberships)
    }

    pub(crate) fn has_members(&self, name: Name) -> bool {
        self.memberships.iter().any(|it| it.above == name)
    }

    pub(crate) fn is_suspended(&self, name: Name) -> bool {
        self.suspended.iter().any(|it| it.covers(name))
    }

    /// `name`, and its other spelling if it is a person's.
    pub(crate) fn same_person(&self, name: Name) -> impl Iterator<Item = Name> {
        let other = Name { is_typed: !name.is_typed, ..name };
        [name].into_iter().chain(self.people.contains(&name.entity).then_some(other))
    }

    pub(crate) fn is_locked_out(&self, name: Name) -> bool {
        self.same_person(name).any(|it| self.has_suspension_above(it))
    }

    pub(crate) fn has_suspension_above(&self, name: Name) -> bool {
        self.groups_of(name).into_iter().any(|it| self.is_suspended(it))
    }

    pub(crate) fn is_deactivated(&self, person: Entity) -> bool {
        self.memberships.contains(&deactivation(person))
    }

    /// Whether any model that answers admits a tuple with a condition.
    pub(crate) fn admits_conditions(&self) -> bool {
        let definitions =
            self.stores.values().flat_map(|it| &it.models).flat_map(|it| it.definitions.values());
        definitions.flat_map(|it| &it.admits).any(|it| it.is_conditional)
    }

    /// All but what the stores remember of their earlier models, which no change spells.
    pub(crate) fn facts(&self) -> Self {
        let mut world = self.clone();
        world.stores.values_mut().for_each(|it| it.denying.clear());
        world.stores.values_mut().for_each(|it| it.blocking.clear());
        world.stores.values_mut().for_each(|it| it.denying_anywhere.clear());
        world.stores.values_mut().for_each(|it| it.people.clear());
        world
    }

    /// The facts as the audit trail has them, which keeps no expiries.
    pub(crate) fn without_expiries(&self) -> Self {
        let mut world = self.clone();
        world.grants.values_mut().for_each(|end| *end = None);
        let terms = world.stores.values_mut().flat_map(|it| it.tuples.values_mut());
        terms.for_each(|it| it.expires_ms = None);
        world
    }

    /// The removal of each fact that this world has and the `other` lacks. Roles are left out.
    pub(crate) fn facts_beyond<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = Change> {
        let grants = self.grants.keys().filter(|it| !other.grants.contains_key(it));
        let tuples = self.stores.iter().flat_map(move |(&name, store)| {
            let state = |store: &Store, tuple| store.tuples.get(tuple).map(|it| it.is_tombstone);
            let is_lacking = move |tuple: &_| {
                other.stores.get(&name).and_then(|it| state(it, *tuple)) != state(store, *tuple)
            };
            store.tuples.keys().filter(is_lacking).map(move |&it| Change::DeleteTuple(name, it))
        });
        (grants.copied().map(Change::Revoke))
            .chain(self.memberships.difference(&other.memberships).copied().map(Change::Leave))
            .chain(self.parents.difference(&other.parents).copied().map(Change::UnsetParent))
            .chain(self.suspended.difference(&other.suspended).copied().map(Change::Resume))
            .chain(tuples)
    }

    /// Moves the clock on, and removes what has expired by then.
    pub(crate) fn pass(&mut self, ms: u64) {
        self.now_ms += ms;
        let lasts = |end: Option<u64>| end.is_none_or(|end| end > self.now_ms);
        self.grants.retain(|_, end| lasts(*end));
        for store in self.stores.values_mut() {
            store.tuples.retain(|_, terms| lasts(terms.expires_ms));
        }
    }

    /// Makes each bound relation equal the directory, but for tombstones, which they all share.
    fn follow_directory(&mut self) {
        let bound = || self.stores.values().filter(|it| it.is_bound);
        let mut tombstones =
            Vec::from_iter(bound().flat_map(|it| &it.tuples).map(|it| (*it.0, *it.1)));
        tombstones.retain(|&(tuple, terms)| terms.is_tombstone && Key::of(tuple) == Key::BOUND);
        let denying = bound().flat_map(|it| it.denying.union(&it.denying_anywhere));
        let denying = BTreeSet::from_iter(denying.copied().filter(|it| it.is_membership()));
        for store in self.stores.values_mut().filter(|it| it.is_bound) {
            store.denying_anywhere.clone_from(&denying);
            store.tuples.retain(|&tuple, _| Key::of(tuple) != Key::BOUND);
            store.tuples.extend(tombstones.iter().copied());
            let tuples = self.memberships.iter().filter_map(|&it| bound_tuple(it));
            store.tuples.extend(tuples.map(|tuple| (tuple, Terms::default())));
        }
    }
}

impl Store {
    pub(crate) fn live_tuples(&self) -> impl Iterator<Item = (Tuple, Terms)> {
        self.tuples.iter().filter(|it| !it.1.is_tombstone).map(|(&tuple, &terms)| (tuple, terms))
    }

    pub(crate) fn can_deny(&self, tuple: Tuple) -> bool {
        self.denying.contains(&Label::of(tuple))
    }

    /// Removes the `doomed` tuples, and leaves a tombstone for each that could deny.
    fn bury(&mut self, doomed: impl Fn(Tuple) -> bool) {
        self.tuples.retain(|&tuple, terms| {
            terms.is_tombstone |= doomed(tuple);
            let label = Label::of(tuple);
            !doomed(tuple)
                || self.denying.contains(&label)
                || self.denying_anywhere.contains(&label)
        });
    }
}

/// `start`, and all that `links` lead up to from it.
pub(crate) fn above<T: Copy + Ord>(start: T, links: &BTreeSet<Link<T>>) -> BTreeSet<T> {
    let mut found = BTreeSet::from([start]);
    while let Some(next) =
        links.iter().find(|it| found.contains(&it.below) && !found.contains(&it.above))
    {
        found.insert(next.above);
    }
    found
}

/// The tuple that a bound store has for a membership, if any.
pub(crate) fn bound_tuple(Link { below, above }: Link) -> Option<Tuple> {
    let user = match below.entity.kind() {
        _ if below.is_typed => User::Literal(below.entity),
        Type::User => User::One(below.entity),
        Type::Group => User::Members(below.entity),
        _ => return None,
    };
    let is_bound = below != above && !above.is_typed && above.entity.kind() == Key::BOUND.kind;
    is_bound.then_some(Tuple { user, relation: Key::BOUND.relation, object: above.entity })
}

fn deactivation(person: Entity) -> Link {
    Link { below: person.plain(), above: Entity::Deactivated.plain() }
}
