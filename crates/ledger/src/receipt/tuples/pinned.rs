//! Holds a removal or a block to the older models of its store, since any check may pin one of those.
//!
//! An older model may read the tuple otherwise, so the same inquiry is made under it. It may also
//! ignore the tuple, so it is asked each check that the newest model has denied.

use std::mem;

use foldhash::HashSet;
use inforce_api::{Unseen, WriteVerdict};
use inforce_index::Id;
use inforce_index::relate::{self, Scope, Stop, Unanswerable};
use inforce_model::Tuple;

use super::{Judge, Unchecked, unchecked_if};
use crate::Op;
use crate::receipt::claims::Intent;
use crate::stores::{Model, Store};

/// What a change has achieved under the newest model of a store that has older ones.
pub(super) struct Achieved {
    change: u32,
    /// Its id.
    store: String,
    effect: Effect,
}

pub(super) enum Effect {
    /// This user lacks this relation on this object.
    Denial([String; 3]),
    /// A block of this label holds on objects that were not checked one by one.
    Block(Id),
}

impl Effect {
    pub(super) fn denial(Tuple { user, relation, object }: Tuple<'_>) -> Self {
        Self::Denial([user.to_string(), relation.to_owned(), object.to_string()])
    }
}

impl Judge<'_> {
    /// Notes an effect that the older models of the store with this id must have too.
    pub(super) fn note_effect(
        &mut self,
        change: u32,
        store: &str,
        effect: impl FnOnce() -> Effect,
    ) {
        if self.state.stores.by_id[store].models.len() > 1 && !self.is_of_older {
            self.achieved.push(Achieved { change, store: store.to_owned(), effect: effect() });
        }
    }

    /// Has `judge` go by the newest model of `store`, or else by each older one. All that is reported of
    /// an older model is that it spoils the change.
    pub(super) fn under_models(
        &mut self,
        change: u32,
        store: &Store,
        mut judge: impl FnMut(&mut Self, Scope<'_>, &Model) -> Result<(), Unchecked>,
    ) -> Result<(), Unchecked> {
        let newest = Scope::new(&store.id);
        if !self.is_of_older {
            self.has_met_older |= store.models.len() > 1;
            return store.model(None).map_or(Ok(()), |model| judge(self, newest, model));
        }
        // An application may write the same model whenever it starts.
        let pairs = store.models().zip(store.models().skip(1));
        for (next, model) in pairs {
            self.state.glance(model.json().len() / 256);
            if !self.is_exhausted() && next.json() == model.json() {
                continue;
            }
            let receipt = mem::take(self.receipt);
            let judged = judge(self, Scope { model: Some(&model.id), ..newest }, model);
            let verdict = mem::replace(self.receipt, receipt).verdict();
            if judged.is_err() || verdict != WriteVerdict::Verified || self.is_exhausted() {
                let store = self.state.stores.name_for(store);
                let model = Some(model.id());
                self.receipt.note_unseen(Unseen { change, store, supplied: None, model });
                break;
            }
        }
        Ok(())
    }

    /// Judges again, under older models, the claims that the newest ones have `settled`, within what
    /// is left of the budget.
    pub(super) fn older_models(mut self, ops: &[Op<'_>], settled: &[(u32, Intent)]) {
        self.is_of_older = true;
        let remaining = self.receipt.still_allowed.iter().map(|it| it.change);
        let spoilt = HashSet::from_iter(remaining.chain(self.receipt.unverified.iter().copied()));
        for Achieved { change, store, effect } in &mem::take(&mut self.achieved) {
            if !spoilt.contains(change) {
                let store = &self.state.stores.by_id[store];
                _ = self.under_models(*change, store, |judge, scope, model| match effect {
                    Effect::Denial(names) => judge.denies(scope, names),
                    Effect::Block(label) => judge.blocks_as_much(store, model, *label),
                });
            }
        }
        for &(change, intent) in settled.iter().filter(|it| !spoilt.contains(&it.0)) {
            if self.claim(change, intent, true, &ops[change as usize]).is_err() {
                self.receipt.unchecked.push(change);
                self.receipt.unverified.push(change);
            }
        }
    }

    fn denies(&self, scope: Scope<'_>, names: &[String; 3]) -> Result<(), Unchecked> {
        let question = Tuple::parse(&names[0], &names[1], &names[2]).map_err(|_| Unchecked)?;
        match relate::check(self.state, scope, question, &mut ()) {
            Ok(false)
            | Err(Stop::Unanswerable(Unanswerable::UnknownRelation | Unanswerable::UnknownUser)) => {
                Ok(())
            }
            _ => Err(Unchecked),
        }
    }

    /// Fails if `older` has a relation that only the newest model subtracts the tuples of `label` from.
    fn blocks_as_much(&mut self, store: &Store, older: &Model, label: Id) -> Result<(), Unchecked> {
        let newest = store.model(None).ok_or(Unchecked)?;
        for model in [newest, older] {
            // This pays for compiling it.
            self.readers(model, Id(*model.labels.first().unwrap_or(&label.0)), None)?;
            self.state.glance(model.json().len());
        }
        unchecked_if(self.state.is_exhausted())?;
        let [blocked, blocked_before] = [newest, older].map(|model| {
            let place = model.labels.iter().position(|&it| it == label.0);
            place.map(|it| model.plan().subtracting(it)).unwrap_or_default()
        });
        let mut spared = blocked.difference(&blocked_before);
        unchecked_if(spared.any(|it| older.plan().definition(it).is_some()))
    }
}
