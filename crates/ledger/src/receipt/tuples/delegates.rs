//! Finds the access that still runs through a locked-out user, as under `delegate from author`.
//!
//! A lock-out denies the checks of its own subjects. A check of somebody who has a relation on such a
//! user only passes through her, and is not denied.

use std::collections::{BTreeMap, BTreeSet};

use inforce_api::TypedId;
use inforce_index::relate::Scope;
use inforce_index::{Edge, Id, Space};
use inforce_model::{Leaf, Object, Tuple};

use super::members::members;
use super::names::Named;
use super::{Judge, Unchecked, check, relation_of, unchecked_if};
use crate::receipt::barriers::NAMING;
use crate::stores::proof::spelling;
use crate::stores::{Model, Store};

impl Judge<'_> {
    /// Reports one check that is allowed by way of `person`, in any store that has a tuple on her.
    pub(super) fn delegates(&mut self, change: u32, person: Id) -> Result<(), Unchecked> {
        let state = self.state;
        let stores = state.labels_on(person).flat_map(|it| state.stores.readers(it));
        let mut judged = Ok(());
        for store in BTreeMap::from_iter(stores.map(|it| (&it.id, it))).into_values() {
            let had = self.receipt.still_allowed.len();
            let under = |judge: &mut Self, scope: Scope<'_>, model: &Model| {
                judge.delegates_in(change, store, scope, model, person)
            };
            judged = self.under_models(change, store, under).and(judged);
            for finding in
                self.receipt.still_allowed[had..].iter_mut().filter(|it| it.check.is_some())
            {
                finding.store = Some(state.stores.name_for(store));
            }
        }
        judged
    }

    fn delegates_in(
        &mut self,
        change: u32,
        store: &Store,
        scope: Scope<'_>,
        model: &Model,
        person: Id,
    ) -> Result<(), Unchecked> {
        let state = self.state;
        state.glance(model.json().len() / 16);
        unchecked_if(!state.step())?;
        let plan = model.plan();
        let is_on_user = |via: usize| plan.definitions[via].name.starts_with("user#");
        let mut judged = Ok(());
        for Leaf { label, via } in BTreeSet::from_iter(plan.leaves()) {
            let Some(via) = via.filter(|&it| is_on_user(it)) else { continue };
            let label = Id(model.labels[label]);
            let marks = &state.stores.labels[&label.0];
            let tuples = || NAMING.into_iter().flat_map(|it| state.tuples(it, person, label));
            if !marks.is_supplied && tuples().next().is_none() {
                continue;
            }
            let readers = self.readers(model, label, Some(via))?.ok_or(Unchecked)?;
            let given = Vec::from_iter(readers.relations.iter().filter(|it| !it.subtracts));
            if given.is_empty() {
                continue;
            }
            let delegates = self.delegates_by(scope, model, via, person)?;
            if marks.is_supplied && !delegates.is_empty() {
                self.note_rows(change, store, marks);
            }
            for delegate in &delegates {
                for tuple in tuples().map(Edge::at_home) {
                    let spelling = spelling(state, store.as_own(tuple));
                    for reader in &given {
                        let relation = relation_of(model, reader.definition);
                        let question =
                            Tuple { user: delegate.user(), relation, ..spelling.tuple() };
                        match check(state, scope, question) {
                            Ok(checked) if checked.allowed => {
                                self.report(change, model, checked, |it| &mut it.still_allowed);
                                return Ok(());
                            }
                            denied => judged = judged.and(denied.map(drop)),
                        }
                    }
                }
            }
        }
        judged
    }

    /// Those who have the definition `via` on `person`, and are not locked out themselves.
    fn delegates_by(
        &self,
        scope: Scope<'_>,
        model: &Model,
        via: usize,
        person: Id,
    ) -> Result<Vec<Named>, Unchecked> {
        let name = self.state.name(Space::Subject, person);
        let TypedId { kind, id } = TypedId::of_subject(&name).ok_or(Unchecked)?;
        let relation = relation_of(model, via);
        let mut delegates = Vec::new();
        for member in members(self.state, model, via, person)? {
            let question = Tuple { user: member.user(), relation, object: Object { kind, id } };
            if check(self.state, scope, question)?.allowed {
                delegates.push(member);
            }
        }
        Ok(delegates)
    }
}
