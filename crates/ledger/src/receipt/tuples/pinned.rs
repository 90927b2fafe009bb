//! Holds a removal or a block to the older models of its store, since any check may pin one of those.
//!
//! An older model may read the tuple otherwise, so the same inquiry is made under it. It may also
//! ignore the tuple, so it is asked each check that the newest model has denied, under any name that the
//! relation may have had. Where the newest was not asked about each object, the two models' rules are
//! compared, and each relation that this leaves in doubt is checked wherever the user may have it.

use std::collections::BTreeSet;
use std::mem;
use std::rc::Rc;

use foldhash::{HashMap, HashSet};
use inforce_api::{Finding, TypedId, Unseen, WriteVerdict};
use inforce_index::relate::{self, Scope, Stop, Unanswerable};
use inforce_index::{Id, Space};
use inforce_model::{Loss, Object, Suspect, Tuple, User};

use super::names::{Asked, Named};
use super::ways::objects_for;
use super::{Judge, Unchecked, relation_of, unchecked_if};
use crate::Op;
use crate::receipt::claims::Intent;
use crate::receipt::overlay::Overlay;
use crate::stores::{Model, Store};

/// The work of all comparisons of rules for one receipt: about 20 ms.
const WORK: usize = 200_000;

/// The reads for finding where a user may have a relation.
const READS: usize = 50_000;

/// What a change has achieved under the newest model of a store that has older ones.
pub(super) struct Achieved {
    change: u32,
    /// Its id.
    store: String,
    effect: Effect,
}

pub(super) enum Effect {
    /// This user lacks this relation on this object, perhaps by a new block of this label.
    Denial(Asked, Option<Id>),
    /// The same for a relation that may be just a block, and so counts only under its own name.
    Lapse(Asked),
    /// This user has lost relations on objects that were not checked one by one.
    Beyond(Named, Loss),
}

/// What a receipt has found out about older models, by their numbers.
struct Comparisons {
    suspects: HashMap<(u64, Loss), Option<Rc<BTreeSet<Suspect>>>>,
    /// The types that have a relation which subtracts a label.
    blocked_types: HashMap<(u64, Id), HashSet<String>>,
    work_left: usize,
}

impl Effect {
    pub(super) fn denial(question: Tuple<'_>, block: Option<Id>) -> Self {
        Self::Denial(Asked::of(question), block)
    }

    pub(super) fn lapse(question: Tuple<'_>) -> Self {
        Self::Lapse(Asked::of(question))
    }
}

/// The models of `store`, newest first, without each that is like the next. An application may write the
/// same model whenever it starts. Once the steps are used up, none is left out.
pub(super) fn distinct_models<'s>(
    state: &Overlay<'_>,
    store: &'s Store,
) -> impl Iterator<Item = &'s Model> {
    let pairs = store.models().zip(store.models().skip(1));
    let older = pairs.filter(|(next, model)| {
        state.glance(model.json().len() / 256);
        state.is_exhausted() || next.json() != model.json()
    });
    store.model(None).into_iter().chain(older.map(|(_, model)| model))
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
        for model in distinct_models(self.state, store).skip(1) {
            let receipt = mem::take(self.receipt);
            let judged = judge(self, Scope { model: Some(&model.id), ..newest }, model);
            let found = mem::replace(self.receipt, receipt);
            self.receipt
                .now_allowed
                .extend(found.now_allowed.first().map(|_| Finding::bare(change)));
            if judged.is_err() || found.verdict() != WriteVerdict::Verified || self.is_exhausted() {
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
        let known = &mut Comparisons {
            suspects: HashMap::default(),
            blocked_types: HashMap::default(),
            work_left: WORK,
        };
        for Achieved { change, store, effect } in &mem::take(&mut self.achieved) {
            if !spoilt.contains(change) {
                let store = &self.state.stores.by_id[store];
                _ = self.under_models(*change, store, |judge, scope, model| match effect {
                    Effect::Denial(asked, block) => {
                        judge.denies(known, scope, model, asked.question(), *block)
                    }
                    Effect::Lapse(asked) => judge.agrees(scope, asked.question(), true),
                    Effect::Beyond(user, loss) => {
                        let suspects = judge.suspects(known, store, model, *loss)?;
                        suspects.iter().try_for_each(|&it| {
                            judge.lacks_everywhere(store, model, user.user(), it)
                        })
                    }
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

    fn denies(
        &mut self,
        known: &mut Comparisons,
        scope: Scope<'_>,
        older: &Model,
        question: Tuple<'_>,
        block: Option<Id>,
    ) -> Result<(), Unchecked> {
        let kind = question.object.kind;
        let name = format!("{kind}#{}", question.relation);
        self.compile(older)?;
        let plan = older.plan();
        let mut must_deny = plan.definition(&name).is_some();
        if let Some(label) = block.filter(|_| !must_deny) {
            let blocked = known.blocked_types.entry((older.nth, label)).or_insert_with(|| {
                self.state.glance(older.json().len());
                let place = older.labels.iter().position(|&it| it == label.0);
                place
                    .into_iter()
                    .flat_map(|it| plan.types_subtracting(it))
                    .map(String::from)
                    .collect()
            });
            must_deny = !blocked.contains(kind);
        }
        plan.counterparts(&name).try_for_each(|it| {
            self.agrees(scope, Tuple { relation: relation_of(older, it), ..question }, must_deny)
        })
    }

    /// Reports an older model of `store` that does not deny `question`.
    pub(super) fn expect_older_denial(
        &mut self,
        change: u32,
        store: &Store,
        question: Tuple<'_>,
    ) -> Result<(), Unchecked> {
        self.is_of_older = true;
        let judged =
            self.under_models(change, store, |it, scope, _| it.agrees(scope, question, true));
        self.is_of_older = false;
        judged
    }

    /// Fails if the pinned model allows `question`, and either it `must_deny` or the newest does not allow.
    fn agrees(
        &self,
        pinned: Scope<'_>,
        question: Tuple<'_>,
        must_deny: bool,
    ) -> Result<(), Unchecked> {
        let allows = |scope| match relate::check(self.state, scope, question, &mut ()) {
            Err(Stop::Unanswerable(Unanswerable::UnknownRelation | Unanswerable::UnknownUser)) => {
                Ok(false)
            }
            answer => answer.map_err(|_| Unchecked),
        };
        unchecked_if(!self.state.step())?;
        unchecked_if(allows(pinned)? && (must_deny || !allows(Scope::new(pinned.store))?))
    }

    fn suspects(
        &mut self,
        known: &mut Comparisons,
        store: &Store,
        older: &Model,
        loss: Loss,
    ) -> Result<Rc<BTreeSet<Suspect>>, Unchecked> {
        let newest = store.model(None).ok_or(Unchecked)?;
        self.compile(older)?;
        let state = self.state;
        let suspects = known.suspects.entry((older.nth, loss)).or_insert_with(|| {
            state.glance(newest.json().len() + older.json().len());
            let is_supplied = |place: usize| state.stores.labels[&newest.labels[place]].is_supplied;
            (known.work_left > 0 && !state.is_exhausted()).then_some(())?;
            newest
                .plan()
                .suspects(older.plan(), loss, is_supplied, &mut known.work_left)
                .map(Rc::new)
        });
        suspects.clone().ok_or(Unchecked)
    }

    /// Fails if `user` may have `suspect` on any object on which the newest model may deny it.
    fn lacks_everywhere(
        &mut self,
        store: &Store,
        older: &Model,
        user: User<'_>,
        suspect: Suspect,
    ) -> Result<(), Unchecked> {
        let Suspect { definition, must_deny } = suspect;
        unchecked_if(self.below(older, definition)?.has_rows)?;
        let must_deny = must_deny || self.leaves(store.model(None).ok_or(Unchecked)?).is_some();
        let pinned = Scope { model: Some(&older.id), ..Scope::new(&store.id) };
        self.state.glance(older.json().len());
        let objects = objects_for(self.state, older, user, &[definition as u32], READS);
        objects.ok_or(Unchecked)?.into_iter().try_for_each(|object| {
            let name = self.state.name(Space::Subject, object);
            let TypedId { kind, id } = TypedId::of_subject(&name).ok_or(Unchecked)?;
            let question = Tuple {
                user,
                relation: relation_of(older, definition),
                object: Object { kind, id },
            };
            self.agrees(pinned, question, must_deny)
        })
    }

    /// Pays for compiling `model`.
    fn compile(&mut self, model: &Model) -> Result<(), Unchecked> {
        unchecked_if(!self.state.step())?;
        model.labels.first().map_or(Ok(()), |&it| self.readers(model, Id(it), None).map(drop))
    }
}
