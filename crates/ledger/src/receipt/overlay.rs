//! A pinned state with a request's changes laid over it, and a budget for reading the result.

mod changes;

use std::borrow::Cow;
use std::cell::Cell;
use std::collections::BTreeMap;

use foldhash::{HashMap, HashSet};
use inforce_api::DEACTIVATED;
use inforce_index::relate::Terms;
use inforce_index::{Edge, Id, Relation, Space, View};

use super::start_of;
use crate::expiries::ExpiryByGrant;
use crate::pin::{name_of, prefetched};
use crate::stores::{Harmless, Stores};

/// What a change is meant to achieve, in ids.
#[derive(Clone, Copy)]
pub(super) enum Intent {
    Revoke(Edge),
    Leave {
        subject: Id,
        group: Id,
    },
    Empty(Id),
    /// Gives the subject access, which a suspension would override.
    Admit(Id),
    Suspend(Id),
    Other,
}

/// A tuple that a change asked for or asked to remove, at its home.
#[derive(Clone, Copy)]
pub(super) struct Touched {
    pub(super) change: u32,
    pub(super) tuple: Edge,
    pub(super) is_written: bool,
}

/// When an edge expires, if it does.
type Expiry = Option<u64>;

pub(super) struct Overlay<'a> {
    pub(super) before: View<'a>,
    expiries: &'a ExpiryByGrant,
    pub(super) stores: &'a Stores,
    /// The reverse of `before`, if the request offboards where there are stores.
    reverse: Option<View<'a>>,
    pub(super) harmless: Harmless,
    /// In the order of their changes.
    pub(super) touched: Vec<Touched>,
    /// What the request has left of the terms of each tuple that can have any.
    terms: HashMap<Edge, Option<Terms>>,
    changes: u32,
    /// Names that the state does not have. Their ids follow those that it has used.
    fresh_ids: HashMap<(Space, Cow<'a, str>), Id>,
    fresh_names: [Vec<Cow<'a, str>>; Space::ALL.len()],
    deactivated: Id,
    /// By relation, so that an import's grants do not slow the walks. Memberships, roles and
    /// parents are here in both directions.
    added: [BTreeMap<Edge, Expiry>; Relation::ALL.len()],
    /// Edges of `before` that are gone, or that `added` replaces.
    removed: HashSet<Edge>,
    /// Subjects and roles that have lost all that they had in `before`.
    emptied: HashSet<(Space, Id)>,
    /// The tuples that the request has given each user since it was last emptied, if it offboards.
    revocable: HashMap<Id, Vec<Edge>>,
    /// How many more edges may be read. At 0 every list ends early.
    steps: Cell<usize>,
}

impl<'a> Overlay<'a> {
    pub(super) fn new(before: View<'a>, expiries: &'a ExpiryByGrant, stores: &'a Stores) -> Self {
        let (fresh_ids, fresh_names, added, removed, emptied) = Default::default();
        let (deactivated, steps) = (Id(0), Cell::new(usize::MAX));
        let mut overlay = Self {
            before,
            expiries,
            stores,
            reverse: None,
            harmless: Harmless::default(),
            fresh_ids,
            fresh_names,
            deactivated,
            added,
            removed,
            emptied,
            revocable: HashMap::default(),
            touched: Vec::new(),
            terms: HashMap::default(),
            changes: 0,
            steps,
        };
        overlay.deactivated = overlay.id(Space::Subject, DEACTIVATED);
        overlay
    }

    /// The condition and the context of a tuple that is given at its home.
    pub(super) fn terms_of(&self, tuple: Edge) -> Option<Terms> {
        let old = || Terms::read(&self.before, tuple).expect("the index is intact");
        self.stores
            .may_have_terms(tuple)
            .then(|| self.terms.get(&tuple).cloned().unwrap_or_else(old))?
    }

    pub(super) fn presence(&self, edge: Edge) -> Option<Expiry> {
        let old = || self.before.contains(edge) && self.survives(edge);
        self.added[edge.relation as usize]
            .get(&edge)
            .copied()
            .or_else(|| old().then(|| self.expiries.get(&edge).copied()))
    }

    pub(super) fn contains(&self, edge: Edge) -> bool {
        self.presence(edge).is_some()
    }

    /// Whether `subject` has a grant, a tuple, or a group other than the deactivated.
    pub(super) fn holds_anything(&self, subject: Id) -> bool {
        self.holds_more_than_tuples(subject)
            || self.edges(Relation::Objects, subject).next().is_some()
    }

    fn holds_more_than_tuples(&self, subject: Id) -> bool {
        self.edges(Relation::Groups, subject).any(|edge| edge.to != self.deactivated)
            || self.edges(Relation::Grants, subject).next().is_some()
    }

    pub(super) fn edges(&self, relation: Relation, from: Id) -> impl Iterator<Item = Edge> {
        self.edges_while(self.before, start_of(relation, from), |_| true)
    }

    pub(super) fn members(&self, reverse: View<'_>, group: Id) -> impl Iterator<Item = Id> {
        self.edges_while(reverse, start_of(Relation::Members, group), |_| true).map(|edge| edge.to)
    }

    /// A receipt goes without `reverse` only if no resource that it asks about has children.
    pub(super) fn children(&self, reverse: Option<View<'_>>, of: Id) -> impl Iterator<Item = Id> {
        let first = start_of(Relation::Children, of);
        let links = reverse.into_iter().flat_map(move |old| self.edges_while(old, first, |_| true));
        links.map(|edge| edge.to)
    }

    /// The edges of one set from `first` on, for as long as they are `wanted`: the old, then the new.
    pub(super) fn edges_while(
        &self,
        old: View<'_>,
        first: Edge,
        wanted: impl Fn(&Edge) -> bool + Copy,
    ) -> impl Iterator<Item = Edge> {
        let is_emptied =
            matches!(first.relation, Relation::Grants | Relation::Groups | Relation::Actions)
                && self.emptied.contains(&(first.relation.space(), first.from));
        let old = (self.step() && !is_emptied).then(|| old.edges_from(first)).into_iter().flatten();
        let old = old.take_while(move |edge| wanted(edge) && self.step());
        let new = self.added_from(first).take_while(move |edge| wanted(edge) && self.step());
        old.filter(|&edge| self.survives(edge)).chain(new)
    }

    fn added_from(&self, first: Edge) -> impl Iterator<Item = Edge> {
        let onward = self.added[first.relation as usize].range(first..).map(|(&edge, _)| edge);
        onward.take_while(move |edge| edge.from == first.from)
    }

    /// Whether an edge of the old state, in either direction, is still there.
    fn survives(&self, edge: Edge) -> bool {
        let edge = match edge.relation {
            Relation::Members => Edge::link(Relation::Groups, edge.to, edge.from),
            Relation::Actions => Edge::link(Relation::Roles, edge.to, edge.from),
            Relation::Children => Edge::link(Relation::Parents, edge.to, edge.from),
            _ => edge.at_home(),
        };
        let owner = match edge.relation {
            Relation::Grants | Relation::Groups => Some((Space::Subject, edge.from)),
            Relation::Roles => Some((Space::Action, edge.to)),
            _ => None,
        };
        !self.removed.contains(&edge) && owner.is_none_or(|owner| !self.emptied.contains(&owner))
    }

    pub(super) fn allow_steps(&self, steps: usize) {
        self.steps.set(steps);
    }

    /// Takes one step, if any is left.
    pub(super) fn step(&self) -> bool {
        self.steps.set(self.steps.get().saturating_sub(1));
        !self.is_exhausted()
    }

    /// Whether a list may have ended early, so that what was concluded from it does not count.
    pub(super) fn is_exhausted(&self) -> bool {
        self.steps.get() == 0
    }

    /// The `wanted` intents with their indices. Their records are fetched a stride at a time.
    pub(super) fn prefetched(
        &self,
        intents: &[Intent],
        wanted: impl Fn(Intent) -> bool,
    ) -> impl Iterator<Item = (u32, Intent)> {
        let intents = (0..).zip(intents.iter().copied()).filter(move |&(_, it)| wanted(it));
        let intents = prefetched(self.before, intents, |(_, intent)| match *intent {
            Intent::Revoke(Edge { from: subject, .. })
            | Intent::Leave { subject, .. }
            | Intent::Empty(subject)
            | Intent::Admit(subject)
            | Intent::Suspend(subject) => (Space::Subject, subject),
            Intent::Other => (Space::Subject, Id(0)),
        });
        prefetched(self.before, intents, |(_, intent)| match *intent {
            Intent::Revoke(grant) => (Space::Resource, grant.to),
            _ => (Space::Resource, Id(0)),
        })
    }

    /// The id that has this name, if anything does.
    pub(super) fn known(&self, space: Space, name: &str) -> Option<Id> {
        let fresh = || self.fresh_ids.get(&(space, Cow::Owned(name.to_owned()))).copied();
        self.before.id(space, name).or_else(fresh)
    }

    /// `first`, or else the next edge of its set.
    pub(super) fn first_from(&self, first: Edge) -> Option<Edge> {
        let mut old = self.before.edges_from(first).take_while(|_| self.step());
        old.find(|&edge| self.survives(edge)).into_iter().chain(self.added_from(first).next()).min()
    }

    pub(super) fn name(&self, space: Space, id: Id) -> String {
        match id.0.checked_sub(self.before.id_limit(space)) {
            Some(fresh) => self.fresh_names[space as usize][fresh as usize].to_string(),
            None => name_of(self.before, space, id),
        }
    }

    fn id(&mut self, space: Space, name: &'a str) -> Id {
        self.before.id(space, name).unwrap_or_else(|| self.fresh_id(space, name.into()))
    }

    fn fresh_id(&mut self, space: Space, name: Cow<'a, str>) -> Id {
        *self.fresh_ids.entry((space, name)).or_insert_with_key(|(_, name)| {
            let names = &mut self.fresh_names[space as usize];
            names.push(name.clone());
            Id(self.before.id_limit(space) + names.len() as u32 - 1)
        })
    }
}
