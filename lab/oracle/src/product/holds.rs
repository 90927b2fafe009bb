//! Holds every allowed check, so that a delta which takes one away without touching it shows (L3).

use std::collections::BTreeMap;

use anyhow::Result;
use inforce_index::relate::Scope;
use inforce_index::{Asks, Question, Watchlist, Writer};
use inforce_model::Given;

use super::Product;
use crate::world::Check;

/// A check as it was asked. A model's id names the same model however many follow it.
#[derive(Clone)]
struct Asked {
    names: [String; 3],
    store: Option<&'static str>,
    model: Option<String>,
    given: Given,
}

impl Asks for Asked {
    fn question(&self) -> Question<'_> {
        let [subject, action, resource] = &self.names;
        let within =
            |store| Scope { store, model: self.model.as_deref(), given: Some(&self.given) };
        Question { subject, action, resource, scope: self.store.map(within) }
    }
}

/// The holds of one cache.
#[derive(Default)]
pub(super) struct Holds {
    watchlist: Watchlist,
    held: BTreeMap<Check, (u64, Asked)>,
    next: u64,
}

impl Holds {
    /// Applies a delta as a cache with holds does.
    pub(super) fn sift(
        &mut self,
        cache: &mut Writer,
        encoded: &[u8],
        position: inforce_protocol::Position,
    ) -> Result<()> {
        let mut touched = self.watchlist.touched_by(cache, encoded)?;
        cache.apply(encoded, position)?;
        touched.retain(|&number| self.watchlist.ask_again(cache, number) != Ok(true));
        self.held.retain(|_, (number, _)| !touched.contains(number));
        Ok(())
    }
}

impl Product {
    /// Holds those of these `allowed` checks that are not held yet. Returns any that cannot be.
    pub(crate) fn hold(&self, allowed: impl Iterator<Item = Check>) -> Option<Check> {
        let holds = &mut *self.holds.borrow_mut();
        for check in allowed {
            if holds.held.contains_key(&check) {
                continue;
            }
            let asked = self.asked(check);
            holds.next += 1;
            if holds.watchlist.add(&self.cache, holds.next, Box::new(asked.clone())) != Ok(true) {
                return Some(check);
            }
            holds.held.insert(check, (holds.next, asked));
        }
        None
    }

    /// A check that is still held, although a worker would not allow it.
    pub(crate) fn stale_hold(&self) -> Option<Check> {
        let reader = self.reader_at(0);
        let is_allowed = |asked: &Asked| {
            let mut allowed = [false];
            reader.check(&[asked.question()], &mut allowed).is_ok() && allowed[0]
        };
        self.holds.borrow().held.iter().find(|(_, it)| !is_allowed(&it.1)).map(|(&check, _)| check)
    }

    fn asked(&self, check: Check) -> Asked {
        let given = self.full_context.clone();
        match check {
            Check::Grant(it) => {
                let names = [it.subject.as_str(), it.action.into(), it.resource.as_str()];
                Asked { names: names.map(str::to_owned), store: None, model: None, given }
            }
            Check::Tuple(venue, it) => {
                let user = it.user.to_string();
                let names = [&user[..], it.relation.into(), it.object.typed().as_str()];
                let model = self.pinned(venue).map(|id| id.to_string());
                Asked {
                    names: names.map(str::to_owned),
                    store: Some(venue.store.into()),
                    model,
                    given,
                }
            }
        }
    }
}
