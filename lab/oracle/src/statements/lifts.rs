//! Which changes lead to a block that they could lift, and whom the end of a tuple would let in.

use super::Scene;
use crate::model::{Label, Model};
use crate::names::{StoreName, Tuple, Type, User};
use crate::step::{Change, NewTuple};
use crate::world::{Check, Store, bound_tuple};

impl Scene<'_> {
    /// A person's check that would be allowed once the expiry or the new condition of `change` ends its tuple.
    pub(super) fn gained_by_lapse(&self, change: &Change) -> Option<Check> {
        let Change::WriteTuple(NewTuple { store, tuple, .. }) = *change else { return None };
        self.may_lapse(store, tuple).then_some(())?;
        let mut later = self.after.world.clone();
        later.stores.get_mut(&store)?.tuples.remove(&tuple);
        let mut gained = later.allowed().into_iter().filter(|it| !self.after.allowed.contains(it));
        gained.find(|it| it.subject().entity.kind() == Type::User && !it.is_trivial())
    }

    /// Whether the tuple of `change` has led to a block and is gone, or leads to one and may end or lift it.
    pub(super) fn may_lift(&self, change: &Change) -> bool {
        let (own_store, tuple) = match *change {
            Change::DeleteTuple(store, tuple)
            | Change::WriteTuple(NewTuple { store, tuple, .. }) => (Some(store), Some(tuple)),
            Change::Join(link) | Change::Leave(link) => (None, bound_tuple(link)),
            // A binding brings in every membership at once.
            Change::BindGroups { store, is_bound: true } => {
                let old = &self.before.world.stores[&store];
                return !old.is_bound
                    && old.models.iter().any(Model::subtracts_twice)
                    && old.tuples.keys().any(|&it| old.can_deny(it));
            }
            _ => return false,
        };
        let Some(tuple) = tuple else { return false };
        self.after.world.stores.iter().any(|(&name, new)| {
            let Some(old) = self.before.world.stores.get(&name) else { return false };
            if own_store != Some(name) && !(new.is_bound && Label::of(tuple).is_membership()) {
                return false;
            }
            if !new.tuples.contains_key(&tuple) {
                return old.tuples.contains_key(&tuple) && leads_to_block(old, tuple);
            }
            let is_of_others = !matches!(tuple.user, User::One(it) if it.kind() == Type::User);
            let expires_below = || {
                is_of_others
                    && new.tuples.iter().any(|it| new.can_deny(*it.0) && it.1.expires_ms.is_some())
            };
            let only_denies = || self.can_grant(name, tuple).any(|it| !it) && new.can_deny(tuple);
            let is_added = matches!(change, Change::WriteTuple(_) | Change::Join(_));
            is_added
                && ((self.may_lapse(name, tuple) && (only_denies() || leads_to_block(new, tuple)))
                    || (leads_to_block(new, tuple)
                        && (expires_below() || new.models.iter().any(Model::subtracts_twice))))
        })
    }

    /// Whether a tuple that stands has an expiry, or has just been given a new condition.
    fn may_lapse(&self, store: StoreName, tuple: Tuple) -> bool {
        let [old, new] =
            [self.before, self.after].map(|it| it.world.stores.get(&store)?.tuples.get(&tuple));
        new.is_some_and(|new| {
            new.expires_ms.is_some()
                || (new.condition.is_some() && old.is_some_and(|it| it.condition != new.condition))
        })
    }
}

/// Whether tuples that can deny lead from `tuple` to one that some model has subtracted on its own object.
fn leads_to_block(store: &Store, tuple: Tuple) -> bool {
    let denying = || store.tuples.keys().copied().filter(|&it| store.can_deny(it));
    let mut reached = Vec::from_iter(store.can_deny(tuple).then_some(tuple));
    while let Some(next) = denying().find(|it| {
        !reached.contains(it) && reached.iter().any(|below| it.user.entity() == Some(below.object))
    }) {
        reached.push(next);
    }
    reached.into_iter().any(|it| store.blocking.contains(&Label::of(it)))
}
