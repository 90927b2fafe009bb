//! Plain grants and revocations whose three names a store answers, as when `--store` is forgotten.

use std::rc::Rc;

use foldhash::HashMap;
use inforce_api::{Change, Finding, Name, TypedId};
use inforce_index::Space;
use inforce_index::relate::plan::{self, ModelNumber};
use inforce_index::relate::{self, Scope, Stop, Unanswerable};
use inforce_model::{Object, Tuple};

use super::{Judge, Unchecked, check, subjects_of, unchecked_if};
use crate::stores::{Home, Model, Store};
use crate::{Op, Triple};

/// Among more stores than this, only names that look like a tuple's are worth the search.
const FEW_STORES: usize = 16;

impl<'a> Judge<'a> {
    /// Reports each revocation whose check a store still allows, and each grant that spells a tuple.
    pub(super) fn grants(&mut self, ops: &[Op<'_>]) {
        let state = self.state;
        let mut answering = HashMap::<_, Rc<[&Store]>>::default();
        for (change, op) in (0..).zip(ops) {
            let (Op::Grant { grant, .. } | Op::Revoke { grant }) = *op else { continue };
            let revokes = matches!(op, Op::Revoke { .. });
            let Some((kind, _)) = grant.resource.split_once([':', '/']) else { continue };
            let is_typed = grant.resource[kind.len()..].starts_with(':');
            let is_object = || {
                state.stores.by_id.len() <= FEW_STORES
                    || state.known(Space::Subject, grant.resource).is_some()
            };
            if !(is_typed || (revokes && is_object())) {
                continue;
            }
            let stores = answering.entry((kind, grant.action));
            let stores = stores.or_insert_with(|| self.stores_with(kind, grant.action)).clone();
            if !revokes {
                stores.iter().any(|store| self.is_meant_for(store, change, grant).is_some());
                continue;
            }
            let checked = stores.iter().try_for_each(|it| self.expect_denial_in(it, change, grant));
            if checked.is_err() || state.is_exhausted() {
                self.receipt.unchecked.push(change);
                self.receipt.unverified.push(change);
            }
        }
    }

    /// The stores that have this relation in any model.
    fn stores_with(&self, kind: &str, relation: &str) -> Rc<[&'a Store]> {
        let state = self.state;
        let has_it = |store: &&Store| {
            store.models().take_while(|_| state.step()).any(|model| {
                let model = ModelNumber::of(model.nth);
                matches!(plan::definition(&state.before, model, kind, Some(relation)), Ok(Some(_)))
            })
        };
        state.stores.by_id.values().take_while(|_| state.step()).filter(has_it).collect()
    }

    fn expect_denial_in(
        &mut self,
        store: &Store,
        change: u32,
        grant: Triple<'_>,
    ) -> Result<(), Unchecked> {
        unchecked_if(!self.state.step())?;
        let model = store.model(None).expect("it has the relation");
        let is_known = &subjects_of(self.state);
        let [user, object] =
            [grant.subject, grant.resource].map(|it| in_checks(model, it, is_known));
        let question = Tuple::parse_known([&user, grant.action, &object], is_known);
        let Ok(question) = question else { return Ok(()) };
        let scope = Scope::new(&store.id);
        if let Ok(false)
        | Err(Stop::Unanswerable(Unanswerable::UnknownUser | Unanswerable::UnknownRelation)) =
            relate::check(self.state, scope, question, &mut ())
        {
            return self.expect_older_denial(change, store, question);
        }
        let finding = self.finding(change, model, check(self.state, scope, question)?);
        let store = finding.check.is_some().then(|| self.state.stores.name_for(store));
        self.receipt.still_allowed.push(Finding { store, ..finding });
        Ok(())
    }

    /// Reports a grant that spells a tuple which `store` could have, and lacks. If that would be a
    /// block, then a lock-out has missed.
    fn is_meant_for(&mut self, store: &Store, change: u32, grant: Triple<'_>) -> Option<()> {
        let state = self.state;
        let Triple { subject, action, resource } = state.step().then_some(grant)?;
        let tuple = Tuple::parse_known([subject, action, resource], &subjects_of(state)).ok()?;
        let label = store.label(state.before, &tuple.label())?;
        let edge = Home::of(tuple, label).edge(|it| state.known(Space::Subject, it));
        if edge.is_some_and(|it| state.contains(it)) {
            return None;
        }
        let names = [Name::new(subject).ok()?, Name::new(action).ok()?, Name::new(resource).ok()?];
        self.receipt
            .note_miss(change, Change::write_tuple(state.stores.name_for(store), names, None));
        self.receipt
            .unverified
            .extend(state.stores.label_in(store, label).is_block().then_some(change));
        Some(())
    }
}

/// How a check under `model` spells `name`: as the object that this subject is, or else as it stands.
fn in_checks(model: &Model, name: &str, is_known: &dyn Fn(&str) -> bool) -> String {
    let object = TypedId::of_subject(name).map(|TypedId { kind, id }| Object { kind, id });
    let is_read = |it: &Object<'_>| Object::parse_known(&it.to_string(), is_known).is_some();
    let object = object.filter(|it| is_read(it) && model.can_name(*it));
    object.map_or_else(|| name.to_owned(), |it| it.to_string())
}
