//! What a request's tuples did to their users' access, by the evaluator that workers run.
//!
//! Each tuple is judged under its store's newest model, by every relation that reads it on its own
//! object. A relation that subtracts the tuple is expected to move the other way. A removal or a
//! block is then followed, through usersets and links, to every other object on which it counts.

mod delegates;
mod endings;
mod grants;
mod inquiry;
mod lifts;
mod members;
mod names;
mod pinned;
mod rows;
mod ways;

use std::rc::Rc;

use foldhash::HashMap;
use inforce_api::{Finding, Grant, Receipt, TypedId};
use inforce_index::relate::{self, Scope, Source};
use inforce_index::{Edge, Id, Relation, Space};
use inforce_model::{Object, Readers, Tuple, User};

use self::pinned::{Achieved, Effect};
use self::rows::{Below, Leaves};
use super::Unchecked;
use super::claims::{Claim, Intent};
use super::overlay::Overlay;
use super::paths::Paths;
use crate::reads::from_user;
use crate::stores::proof::{Prover, spelling};
use crate::stores::{MembershipCopy, Model};
use crate::{Op, TupleKey};

/// The seeks for the checks of a request's removals and blocks: about 12,000 checks that meet a
/// `but not`, and some tens of milliseconds.
const STEPS: usize = 2_000_000;

/// Those for its other tuples, and for a burst that could not be checked anyway. A check costs
/// several times what its tuple did, and the reply waits for the receipt.
const FEW_STEPS: usize = 50_000;
const BURST: usize = 10_000;

/// The JSON of the models that one receipt may compile or search.
const MODEL_BYTES: usize = 2 << 20;

/// A check that has been made.
struct Checked<'q> {
    /// The id of its store.
    store: &'q str,
    question: Tuple<'q>,
    allowed: bool,
    prover: Prover,
}

struct Judge<'a> {
    state: &'a Overlay<'a>,
    /// The state without the request, under a budget of its own.
    before: &'a Overlay<'a>,
    paths: Paths<'a>,
    /// By model, by label, and by the definition that its tuples are followed to.
    readers: HashMap<(u64, Id, Option<usize>), Option<Rc<Readers>>>,
    /// By model, if it has a supplied relation.
    leaves: HashMap<u64, Option<Rc<Leaves>>>,
    /// By model and definition.
    below: HashMap<(u64, usize), Below>,
    /// By label, whether any store follows its tuples as links.
    links: HashMap<Id, bool>,
    model_bytes_left: usize,
    /// Finding out walks all of a subject's removed tuples, so it must not be repeated for each.
    holds_anything: HashMap<Id, bool>,
    /// Whether it goes by the [older models](pinned) of each store, and not by the newest.
    is_of_older: bool,
    has_met_older: bool,
    achieved: Vec<Achieved>,
    receipt: &'a mut Receipt,
}

/// Settles the claims about tuples, and adds their findings to `receipt`.
pub(super) fn follow_tuples(
    [before, state]: [&Overlay<'_>; 2],
    ops: &[Op<'_>],
    claims: &mut [Claim],
    receipt: &mut Receipt,
) {
    let steps = super::STEPS + super::STEPS_PER_CHANGE * ops.len();
    Judge::new([before, state], steps, receipt).endings(ops, claims);
    Judge::new([before, state], STEPS, receipt).lifts(claims);
    let needs_checks = |it: &&Claim| {
        let Intent::Tuple { tuple, .. } = it.intent else { return false };
        let is_offboarded = matches!(ops[it.change as usize], Op::RevokeAll { .. });
        it.restricts && !(is_offboarded && tuple.relation == Relation::Objects)
    };
    let is_burst = claims.iter().filter(needs_checks).nth(BURST).is_some();
    let mut judge = Judge::new([before, state], if is_burst { FEW_STEPS } else { STEPS }, receipt);
    let settled = settle(&mut judge, ops, claims.iter_mut().filter(|it| it.restricts));
    if judge.has_met_older {
        judge.older_models(ops, &settled);
    }
    let mut judge = Judge::new([before, state], FEW_STEPS, receipt);
    settle(&mut judge, ops, claims.iter_mut().filter(|it| !it.restricts));
    if !state.stores.by_id.is_empty() {
        Judge::new([before, state], STEPS, receipt).grants(ops);
        Judge::new([before, state], STEPS, receipt).offboardings(ops);
    }
}

/// Returns the change and the former intent of each claim that it has settled.
fn settle<'c>(
    judge: &mut Judge<'_>,
    ops: &[Op<'_>],
    claims: impl Iterator<Item = &'c mut Claim>,
) -> Vec<(u32, Intent)> {
    let mut settled = Vec::new();
    for claim in claims {
        let op = &ops[claim.change as usize];
        if judge.claim(claim.change, claim.intent, claim.restricts, op).is_ok() {
            settled.push((claim.change, std::mem::replace(&mut claim.intent, Intent::Settled)));
        }
    }
    settled
}

/// Whether a claim is about a store that is still copying the directory's memberships. Its groups
/// lack members, whom a block would miss, or who are about to get access through them.
fn awaits_copy(state: &Overlay<'_>, intent: Intent, op: &Op<'_>) -> bool {
    let stores = state.stores;
    let store = match (intent, op.tuple()) {
        (Intent::Tuple { tuple, .. }, _) => stores.readers(tuple.to).next(),
        (_, key) => key.and_then(|key| stores.find(key.store)),
    };
    store.and_then(|it| stores.copy_of(it)).is_some_and(MembershipCopy::is_copying)
}

impl<'a> Judge<'a> {
    /// Starts a search that may take so many `steps` in each state.
    fn new([before, state]: [&'a Overlay<'a>; 2], steps: usize, receipt: &'a mut Receipt) -> Self {
        before.allow_steps(steps);
        state.allow_steps(steps);
        Self {
            state,
            before,
            paths: Paths::new(state),
            readers: HashMap::default(),
            leaves: HashMap::default(),
            below: HashMap::default(),
            links: HashMap::default(),
            model_bytes_left: MODEL_BYTES,
            holds_anything: HashMap::default(),
            is_of_older: false,
            has_met_older: false,
            achieved: Vec::new(),
            receipt,
        }
    }

    fn is_exhausted(&self) -> bool {
        self.state.is_exhausted() || self.before.is_exhausted()
    }

    /// Follows a claim of `op` to its end, if it is about tuples.
    fn claim(
        &mut self,
        change: u32,
        intent: Intent,
        restricts: bool,
        op: &Op<'_>,
    ) -> Result<(), Unchecked> {
        let state = self.state;
        match (intent, op.tuple()) {
            (Intent::Tuple { tuple, is_written }, _) => {
                let subject = from_user(tuple).from;
                let holds_anything = self.holds_anything.entry(subject);
                // Whoever is left with nothing has only what the search for wildcards finds.
                let is_stripped = matches!(op, Op::RevokeAll { .. })
                    && !*holds_anything.or_insert_with(|| state.holds_anything(subject));
                if !is_stripped || self.counts_for_others(tuple) {
                    self.tuple(change, tuple, is_written, restricts && !is_stripped)?;
                }
            }
            (Intent::NoSuchTuple, Some(key)) => self.no_such_tuple(change, key)?,
            (Intent::NoDelegates(person), _) => self.delegates(change, person)?,
            (Intent::NoWildcard(subject), _) => self.wildcards(change, subject)?,
            _ => return Err(Unchecked),
        }
        unchecked_if((restricts && awaits_copy(state, intent, op)) || self.is_exhausted())
    }

    /// Whether `tuple` decides checks of anybody but its own user.
    fn counts_for_others(&mut self, tuple: Edge) -> bool {
        let stores = self.state.stores;
        let is_link =
            || stores.readers(tuple.to).any(|it| stores.label_in(it, tuple.to).visits > 0);
        tuple.relation != Relation::Objects || *self.links.entry(tuple.to).or_insert_with(is_link)
    }

    fn no_such_tuple(&mut self, change: u32, key: TupleKey<'_>) -> Result<(), Unchecked> {
        let store = self.state.stores.find(key.store).ok_or(Unchecked)?;
        let Some(model) = store.model(None) else { return Ok(()) };
        let question = key.parse().map_err(|_| Unchecked)?;
        self.expect_denial(change, Scope::new(&store.id), model, question).map(drop)
    }

    /// Looks for one relation that a wildcard of its type still gives to `subject`, in any store.
    fn wildcards(&mut self, change: u32, subject: Id) -> Result<(), Unchecked> {
        let state = self.state;
        let name = state.name(Space::Subject, subject);
        let Some(TypedId { kind, id }) = TypedId::of_subject(&name) else { return Ok(()) };
        let user = User { object: Object { kind, id }, relation: None };
        let everybody = state.known(Space::Subject, &Object { kind, id: "*" }.subject());
        let Some(everybody) = everybody.filter(|_| self.paths.locking_out(subject).is_none())
        else {
            return Ok(());
        };
        let mut is_doubtful = false;
        for tuple in state.edges(Relation::Shares, everybody).filter_map(Edge::reversed) {
            let marks = &state.stores.labels[&tuple.to.0];
            let Some(store) = state.stores.by_id.get(&marks.store) else { continue };
            let mut is_allowed = false;
            let judged = self.under_models(change, store, |judge, scope, model| {
                let readers = judge.readers(model, tuple.to, None)?;
                let Some(readers) = readers.filter(|_| model.can_name(user.object)) else {
                    return Ok(());
                };
                unchecked_if(marks.can_deny && !marks.can_grant)?;
                let spelling = spelling(state, tuple);
                let object = spelling.tuple().object;
                let mut judged = Ok(());
                for reader in readers.relations.iter().filter(|reader| !reader.subtracts) {
                    let relation = relation_of(model, reader.definition);
                    let question = Tuple { user, relation, object };
                    match judge.expect_denial(change, scope, model, question) {
                        Ok(true) => {
                            is_allowed = true;
                            break;
                        }
                        denied => judged = judged.and(denied.map(drop)),
                    }
                }
                judged
            });
            if is_allowed {
                return Ok(());
            }
            is_doubtful |= judged.is_err();
        }
        unchecked_if(is_doubtful)
    }

    /// Reports `question` if it is still allowed, and says whether it did.
    fn expect_denial(
        &mut self,
        change: u32,
        scope: Scope<'_>,
        model: &Model,
        question: Tuple<'_>,
    ) -> Result<bool, Unchecked> {
        let checked = check(self.state, scope, question)?;
        let allowed = checked.allowed;
        if allowed {
            self.report(change, model, checked, |it| &mut it.still_allowed);
        } else {
            self.note_effect(change, scope.store, || Effect::denial(question, None));
        }
        Ok(allowed)
    }

    /// The readers of a label, if `model` has it.
    fn readers(
        &mut self,
        model: &Model,
        label: Id,
        via: Option<usize>,
    ) -> Result<Option<Rc<Readers>>, Unchecked> {
        let key = (model.nth, label, via);
        if !self.readers.contains_key(&key) {
            self.state.glance(model.labels.len());
            unchecked_if(self.state.is_exhausted())?;
            let place = model.labels.iter().position(|&it| it == label.0);
            let bytes = place.map_or(0, |_| model.json().len());
            self.model_bytes_left = self.model_bytes_left.checked_sub(bytes).ok_or(Unchecked)?;
            let readers = place.map(|place| model.plan().readers(place, via).into());
            self.readers.insert(key, readers);
        }
        let readers = self.readers[&key].clone();
        self.state.glance(readers.as_ref().map_or(0, |it| it.relations.len()));
        Ok(readers)
    }

    /// Adds a finding to a `list`, unless its change has one with a reason there.
    fn report(
        &mut self,
        change: u32,
        model: &Model,
        checked: Checked<'_>,
        list: fn(&mut Receipt) -> &mut Vec<Finding>,
    ) {
        if !list(self.receipt).last().is_some_and(|it| it.change == change && it.because.is_some())
        {
            let finding = self.finding(change, model, checked);
            list(self.receipt).push(finding);
        }
    }

    fn finding(&mut self, change: u32, model: &Model, checked: Checked<'_>) -> Finding {
        let Checked {
            store,
            question: question @ Tuple { user, relation, object },
            allowed,
            prover,
        } = checked;
        let state = self.state;
        let store = &state.stores.by_id[store];
        let shown = |because| state.stores.shown(store, &user.object.subject(), because);
        if prover.suspended.is_some() {
            let subject = state.known(Space::Subject, &user.object.subject());
            let path = subject.and_then(|subject| self.paths.locking_out(subject));
            let finding = path.and_then(|path| self.paths.spell_out(change, path));
            let finding = finding.unwrap_or(Finding::bare(change));
            return Finding { because: finding.because.map(shown), ..finding };
        }
        let check = Grant::new(&user.to_string(), relation, &object.to_string()).ok();
        let model = (store, model.id());
        let because = self.paths.if_room(|| shown(prover.because(state, model, question, allowed)));
        Finding { check: check.filter(|_| because.is_some()), because, ..Finding::bare(change) }
    }
}

fn check<'q>(
    source: &impl Source,
    scope: Scope<'q>,
    question: Tuple<'q>,
) -> Result<Checked<'q>, Unchecked> {
    let mut prover = Prover::default();
    let allowed = relate::check(source, scope, question, &mut prover).map_err(|_| Unchecked)?;
    Ok(Checked { store: scope.store, question, allowed, prover })
}

/// Tells `parse_known` which subjects there are, so that a receipt reads names as a check does.
fn subjects_of(state: &Overlay<'_>) -> impl Fn(&str) -> bool {
    move |name| state.known(Space::Subject, name).is_some()
}

fn relation_of(model: &Model, definition: usize) -> &str {
    model.plan().definitions[definition].name.split_once('#').expect("it is a relation").1
}

fn unchecked_if(is_unchecked: bool) -> Result<(), Unchecked> {
    if is_unchecked { Err(Unchecked) } else { Ok(()) }
}
