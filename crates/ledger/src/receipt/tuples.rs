//! What a request's tuples did to their users' access, by the evaluator that workers run.
//!
//! Each tuple is judged on its own object, under its store's newest model, by every relation that
//! reads it there. A relation that subtracts the tuple is expected to move the other way.

use std::rc::Rc;

use foldhash::HashMap;
use inforce_api::{Finding, Grant, Receipt};
use inforce_index::relate::{self, Scope, Source, Terms};
use inforce_index::{Damaged, Edge, Id, Space};
use inforce_model::{Label, Plan, Readers, Tuple};

use super::overlay::{Overlay, Touched};
use super::paths::Paths;
use crate::stores::Model;
use crate::stores::proof::{Prover, Speller, spelling};

/// The seeks that all the checks may take: about 1,500 tuples. It does not grow with the request,
/// since a check costs several times what its tuple did, and a burst's reply waits for its receipt.
const STEPS: usize = 50_000;

/// The JSON of the models that one receipt may compile or search.
const MODEL_BYTES: usize = 2 << 20;

/// The work was cut short, or a check has no answer.
struct Unchecked;

/// The lists of a receipt that a tuple can be in.
#[derive(Default)]
struct Findings {
    still_allowed: Option<Finding>,
    still_denied: Option<Finding>,
    now_allowed: Option<Finding>,
    is_unchecked: bool,
}

/// A check that has been made.
struct Checked<'q> {
    question: Tuple<'q>,
    allowed: bool,
    prover: Prover,
}

struct Judge<'a> {
    state: &'a Overlay<'a>,
    /// The state without the request, under a budget of its own.
    before: &'a Overlay<'a>,
    paths: Paths<'a>,
    readers: HashMap<Id, Rc<Readers>>,
    model_bytes_left: usize,
}

/// Adds the findings about tuples to `receipt`.
pub(super) fn follow_tuples([before, state]: [&Overlay<'_>; 2], receipt: &mut Receipt) {
    before.allow_steps(STEPS);
    state.allow_steps(STEPS);
    let (paths, readers) = (Paths::new(state), HashMap::default());
    let mut judge = Judge { state, before, paths, readers, model_bytes_left: MODEL_BYTES };
    for tuples in state.touched.chunk_by(|one, other| one.change == other.change) {
        let mut found = Findings::default();
        let judged = tuples.iter().try_for_each(|&tuple| judge.judge(tuple, &mut found));
        receipt
            .unchecked
            .extend((judged.is_err() || found.is_unchecked).then_some(tuples[0].change));
        receipt.still_allowed.extend(found.still_allowed);
        receipt.still_denied.extend(found.still_denied);
        receipt.now_allowed.extend(found.now_allowed);
    }
}

/// Whether the model `json` would ignore some tuples of these `labels` that the `newest` subtracts.
pub(super) fn lifts_blocks(newest: &Model, json: &str, labels: &[u32]) -> bool {
    let Ok(plan) = Plan::compile(json) else { return false };
    let keeps = |old: &Label| {
        plan.label(&old.name).map(|place| &plan.labels[place]).is_some_and(|new| {
            new.can_deny
                && new.is_unconditional >= old.is_unconditional
                && old.conditions.iter().all(|it| new.conditions.contains(it))
        })
    };
    let mut old = newest.plan().labels.iter().zip(newest.label_ids());
    old.any(|(label, id)| label.can_deny && labels.binary_search(id).is_ok() && !keeps(label))
}

impl Judge<'_> {
    fn judge(&mut self, touched: Touched, found: &mut Findings) -> Result<(), Unchecked> {
        let (state, Touched { change, tuple, is_written }) = (self.state, touched);
        if !state.step() {
            return Err(Unchecked);
        }
        let marks = &state.stores.labels[&tuple.to.0];
        let model = state.stores.by_id.get(&marks.store).and_then(|store| store.model(None));
        let Some(model) = model else { return Ok(()) };
        let scope = Scope::new(&marks.store);
        let (label, [user, object]) = spelling(state, tuple);
        let spelled = Tuple::of_label(&label, &user, &object).expect("it is a label");
        let readers = self.readers(model, tuple.to, &label)?;
        let is_removed = !is_written && state.before.contains(tuple) && !state.contains(tuple);
        // A tuple that was spared counts on other objects, or under a pinned model.
        let is_spared = !is_written && state.contains(tuple);
        found.is_unchecked |= is_spared && readers.relations.is_empty();
        let (mut unmet, mut is_met) = (None, false);
        for &(definition, subtracts) in &readers.relations {
            // No model says whether a subtracted relation is only a block, or a permission too.
            let is_doubtful = !subtracts && marks.can_deny && !marks.can_grant;
            if (is_doubtful && is_written) || (subtracts && is_spared) {
                continue;
            }
            let relation = model.plan().definitions[definition]
                .name
                .split_once('#')
                .expect("it is a relation")
                .1;
            let checked = check(state, scope, Tuple { relation, ..spelled })?;
            let list = match (is_written != subtracts, checked.allowed) {
                (false, true) if is_doubtful => {
                    found.is_unchecked = true;
                    continue;
                }
                (false, true) => &mut found.still_allowed,
                (true, false) if checked.prover.is_barred() => &mut found.still_denied,
                (true, true)
                    if is_removed && !check(self.before, scope, checked.question)?.allowed =>
                {
                    &mut found.now_allowed
                }
                (true, false) if is_written => {
                    unmet = unmet.or(Some(checked));
                    continue;
                }
                (wanted, _) => {
                    is_met |= wanted && relation != spelled.relation;
                    continue;
                }
            };
            list.get_or_insert_with(|| self.finding(change, model, checked));
        }
        // One of several permissions that still lacks something else is no surprise.
        if let Some(checked) = unmet.filter(|_| !is_met) {
            found.still_denied.get_or_insert_with(|| self.finding(change, model, checked));
        }
        if is_removed && state.harmless.spares(state.stores, tuple) && readers.reach_further {
            found.now_allowed.get_or_insert(Finding::bare(change));
        }
        Ok(())
    }

    fn readers(&mut self, model: &Model, id: Id, label: &str) -> Result<Rc<Readers>, Unchecked> {
        if !self.readers.contains_key(&id) {
            self.model_bytes_left =
                self.model_bytes_left.checked_sub(model.json().len()).ok_or(Unchecked)?;
            let readers = model.plan().label(label).map(|place| model.plan().readers(place));
            self.readers.insert(id, readers.unwrap_or_default().into());
        }
        Ok(self.readers[&id].clone())
    }

    fn finding(&mut self, change: u32, model: &Model, checked: Checked<'_>) -> Finding {
        let Checked { question: question @ Tuple { user, relation, object }, allowed, prover } =
            checked;
        let state = self.state;
        if prover.suspended.is_some() {
            let subject = state.known(Space::Subject, &user.object.subject());
            let path = subject.and_then(|subject| self.paths.locking_out(subject));
            return path
                .and_then(|path| self.paths.spell_out(change, path))
                .unwrap_or(Finding::bare(change));
        }
        let check = Grant::new(&user.to_string(), relation, &object.to_string()).ok();
        let because = self.paths.if_room(|| prover.because(state, model.id(), question, allowed));
        Finding { change, check: check.filter(|_| because.is_some()), because }
    }
}

fn check<'q>(
    source: &impl Source,
    scope: Scope<'_>,
    question: Tuple<'q>,
) -> Result<Checked<'q>, Unchecked> {
    let mut prover = Prover::default();
    let allowed = relate::check(source, scope, question, &mut prover).map_err(|_| Unchecked)?;
    Ok(Checked { question, allowed, prover })
}

/// It reads as damaged once the steps are used up, which ends the check. So it does at a tuple with
/// a condition, since a receipt has no context.
impl Source for Overlay<'_> {
    type Record = (Space, Id);

    fn find(&self, space: Space, name: &str) -> Result<Option<(Id, (Space, Id))>, Damaged> {
        Ok(self.known(space, name).map(|id| (id, (space, id))))
    }

    fn record(&self, space: Space, id: Id) -> Result<(Space, Id), Damaged> {
        Ok((space, id))
    }

    fn seek(&self, _: (Space, Id), first: Edge) -> Result<Option<Edge>, Damaged> {
        let found = self.first_from(first);
        if self.step() { Ok(found) } else { Err(Damaged) }
    }

    fn copy_name(&self, (space, id): (Space, Id), to: &mut Vec<u8>) {
        *to = self.name(space, id).into_bytes();
    }

    fn terms(&self, tuple: Edge) -> Result<Option<Terms>, Damaged> {
        if self.terms_of(tuple).is_some() { Err(Damaged) } else { Ok(None) }
    }
}

impl Speller for Overlay<'_> {
    fn name(&self, space: Space, id: Id) -> String {
        Overlay::name(self, space, id)
    }

    fn expiry(&self, tuple: Edge) -> Option<u64> {
        self.presence(tuple).flatten()
    }
}
