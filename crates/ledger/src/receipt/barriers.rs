//! Whether a group or a tuple leads those whom it takes in to a suspension or a block.

use foldhash::{HashMap, HashSet};
use inforce_index::{Edge, Id, Relation, Space};

use super::overlay::Overlay;
use super::paths::Paths;
use super::{STEPS, STEPS_PER_CHANGE};
use crate::reads::from_user;
use crate::stores::{Model, Store, Stores};
use crate::{Op, Pin};

/// The relations that lead from a tuple's user to its object.
pub(super) const NAMING: [Relation; 2] = [Relation::Objects, Relation::Shares];

impl Pin {
    /// For each of `changes`, whether it [connects](crate::bearing::Bearing::Connects) somebody to one,
    /// or has too much above it to tell.
    pub(crate) fn lead_to_barriers(&self, changes: &[Op<'_>]) -> Vec<bool> {
        let stores = &self.stores;
        let state = Overlay::new(self.index.view(), Some(self.reverse.view()), stores);
        state.allow_steps(STEPS + STEPS_PER_CHANGE * changes.len());
        let id = |name: &str| state.known(Space::Subject, name);
        let mut paths = Paths::new(&state);
        let mut known = HashMap::default();
        let mut meets_block = |tuple: Edge| {
            let search = || stores.readers(tuple.to).any(|it| state.leads_to_block(it, tuple));
            stores.can_deny(tuple)
                && *known.entry((tuple.to, from_user(tuple).action)).or_insert_with(search)
        };
        let leads_to_one = |change: &Op<'_>| match *change {
            Op::Join { subject, group } => id(subject).zip(id(group)).is_some_and(|(from, to)| {
                let membership = Edge::link(Relation::Groups, from, to);
                let mut tuples = stores.bound_tuples(membership, [subject, group]).into_iter();
                paths.locking_out(to).is_some()
                    || tuples.any(&mut meets_block)
                    || state.is_exhausted()
            }),
            Op::WriteTuple { tuple, .. } => {
                let edge = || stores.home(state.before, tuple)?.edge(id);
                state.is_block(tuple) || edge().is_some_and(&mut meets_block)
            }
            Op::Bind { store, relation, .. }
            | Op::BindGroups { store, relation: Some(relation) } => {
                let relation = format!("group#{relation}");
                let can_deny = |id| stores.labels[&id].can_deny;
                stores.find(store).is_some_and(|it| stores.labels_of(it, &relation).any(can_deny))
            }
            // A name that two stores have stands for neither.
            Op::CreateStore { name, .. } => stores.called(name).nth(1).is_some(),
            _ => true,
        };
        changes.iter().map(leads_to_one).collect()
    }

    /// Whether any model of some bound store subtracts a relation that subtracts a membership.
    pub fn joins_may_lift_blocks(&self) -> bool {
        let stores = &self.stores;
        stores.by_id.values().any(|store| {
            let Some(copy) = stores.copy_of(store) else { return false };
            stores.has_blocks(store)
                && store.models().flat_map(Model::lifting).any(|it| copy.labels.contains(&it.0))
        })
    }
}

impl Stores {
    /// Whether any kind of tuple can deny in `store`.
    pub(super) fn has_blocks(&self, store: &Store) -> bool {
        store.labels.iter().any(|id| self.labels[id].can_deny)
    }
}

impl Overlay<'_> {
    /// Whether tuples that can deny lead from `tuple` to one that denies on its own object, or that the
    /// application's rows may lead on from. It says so too if the steps run out.
    pub(super) fn leads_to_block(&self, store: &Store, tuple: Edge) -> bool {
        let stores = self.stores;
        let own = stores.label_in(store, tuple.to);
        let can_deny = |label: &Id| {
            let marks = stores.label_in(store, *label);
            marks.can_deny && marks.store == own.store
        };
        let mut seen = HashSet::default();
        let mut unvisited = Vec::from_iter(own.can_deny.then(|| from_user(tuple)));
        while let Some(Edge { to: label, action: object, .. }) = unvisited.pop() {
            let marks = stores.label_in(store, label);
            if marks.denies_at_home || marks.may_block_rows {
                return true;
            }
            if seen.insert(object) {
                unvisited
                    .extend(NAMING.into_iter().flat_map(|it| self.tuples_if(it, object, can_deny)));
            }
        }
        self.is_exhausted()
    }
}
