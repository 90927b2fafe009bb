//! The state as the owner of some stores is shown it.
//!
//! Every question about a store, and every receipt, finds its stores in [`Stores`]. For an owner that
//! has only their own, so any other is answered exactly as one that never existed. What is left to hide
//! is the directory's part in a reason: the groups outside the store's prefix, and those of a lock-out.

use inforce_api::{Because, HeldTuple, Name, StoreInfo, StoreName};

use super::{Store, Stores};
use crate::{Ledger, Op, Pin, TupleKey};

impl Stores {
    /// The same with only the `owned` stores. It serves for reading and for previews.
    pub(crate) fn confined_to(&self, owned: &[StoreName]) -> Self {
        let mut confined = Self {
            by_id: Default::default(),
            by_name: Default::default(),
            sharers: Default::default(),
            is_confined: true,
            ..self.clone()
        };
        for store in owned.iter().filter_map(|it| self.find(it)) {
            if self.answers_to_name(store) {
                confined.by_name.insert(store.name.clone(), self.by_name[&store.name].clone());
            }
            confined.sharers.extend(store.binding.as_ref().map(|_| store.id.clone()));
            confined.by_id.insert(store.id.clone(), store.clone());
        }
        confined
    }

    /// A reason for a check of `subject` in `store`, without what an owner may not know.
    pub(crate) fn shown(&self, store: &Store, subject: &str, mut because: Because) -> Because {
        if !self.is_confined {
            return because;
        }
        let is_shown = |HeldTuple { user, relation, object, .. }: &HeldTuple| {
            let key = TupleKey { store: &store.id, user, relation, object };
            let ends = key.parse_stored().map(|it| [it.user.object, it.object]);
            !self.is_in_view(key)
                || ends.is_ok_and(|it| it.iter().all(|&end| store.may_name(end).is_ok()))
        };
        let is_hidden = |userset: &str| store.hides(&userset.replacen(':', "/", 1));
        match &mut because {
            Because::Related { tuples, .. } => tuples.retain(is_shown),
            Because::Excluded { by, tuples, tombstones, .. } => {
                tuples.retain(is_shown);
                tombstones.retain(is_shown);
                if let Some(at) = by.rfind('#').filter(|_| is_hidden(by)) {
                    by.replace_range(..at, "group");
                }
            }
            Because::NotRelated { lacks, .. } => lacks.retain(|it| !is_hidden(it)),
            Because::Suspended { suspended, groups } => {
                *suspended = Name::new(subject).expect("whoever is locked out has a name");
                groups.clear();
            }
            Because::Granted { .. } | Because::NotGranted { .. } => {
                unreachable!("no model reads grants")
            }
        }
        because
    }
}

impl Ledger {
    /// Whether all of `changes` are to the `owned` stores, and name no group that those hide.
    pub fn stay_within(&self, changes: &[Op<'_>], owned: &[StoreName]) -> bool {
        let stores = self.stores.confined_to(owned);
        changes.iter().all(|change| {
            let store = change.store().and_then(|it| stores.find(it));
            store.is_some_and(|store| !change.ends().iter().flatten().any(|it| store.hides(it)))
        })
    }
}

impl Pin {
    /// This state as the owner of these stores may see it, or all of it if there is no such limit.
    #[must_use]
    pub fn confined_to(mut self, owned: Option<&[StoreName]>) -> Self {
        if let Some(owned) = owned {
            self.stores = self.stores.confined_to(owned);
        }
        self
    }

    /// Whether it is for an owner, whom nobody may tell of its grants.
    pub fn is_confined(&self) -> bool {
        self.stores.is_confined
    }

    /// A reason that another state gave for a check of `subject`, as this one would show it.
    pub fn shown(&self, store: &Store, subject: &str, because: Because) -> Because {
        self.stores.shown(store, subject, because)
    }

    /// Its stores, if it is confined.
    pub fn owned_stores(&self) -> Option<Vec<StoreInfo>> {
        self.is_confined().then(|| self.stores_after(None).map(|it| self.info(it)).collect())
    }
}
