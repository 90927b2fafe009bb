//! What a request's tuples did to their users' access, by the evaluator that workers run.
//!
//! Each tuple is judged under its store's newest model, by every relation that reads it on its own
//! object. A relation that subtracts the tuple is expected to move the other way. A removal or a
//! block is then followed, through usersets and links, to every other object on which it counts.

use std::collections::VecDeque;
use std::rc::Rc;

use foldhash::{HashMap, HashSet};
use inforce_api::{Finding, Grant, Receipt, TypedId};
use inforce_index::relate::{self, Scope, Source};
use inforce_index::{Edge, Id, Relation, Space};
use inforce_model::{Label, Object, Plan, Reader, Readers, Tuple, User};

use super::Unchecked;
use super::claims::{Claim, Intent};
use super::overlay::Overlay;
use super::paths::Paths;
use crate::stores::proof::{Prover, spelling};
use crate::stores::{Model, from_user};
use crate::{Op, TupleKey};

/// The seeks that all the checks may take: about 1,500 tuples. It does not grow with the request,
/// since a check costs several times what its tuple did, and a burst's reply waits for its receipt.
const STEPS: usize = 50_000;

/// The JSON of the models that one receipt may compile or search.
const MODEL_BYTES: usize = 2 << 20;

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
    /// By label, and by the definition that its tuples are followed to.
    readers: HashMap<(Id, Option<usize>), Rc<Readers>>,
    model_bytes_left: usize,
    receipt: &'a mut Receipt,
}

/// One tuple that a change wrote or asked to remove, and how far it has been followed.
struct Inquiry<'a> {
    change: u32,
    scope: Scope<'a>,
    model: &'a Model,
    user: User<'a>,
    fate: Fate,
    /// No model says whether a relation that is only ever subtracted is a block, or a permission too.
    is_only_subtracted: bool,
    /// The relations that have moved, and that count on other objects.
    onward: VecDeque<Moved>,
    seen: HashSet<Moved>,
    /// Whether every check so far has told all that it should.
    is_complete: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    Written,
    Removed,
    /// It was not there.
    Absent,
    /// It stays only to block.
    Tombstone,
}

/// A relation on an object, and whether it subtracts the inquiry's tuple.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Moved {
    object: Id,
    definition: usize,
    subtracts: bool,
}

/// Settles the claims about tuples, and adds their findings to `receipt`.
pub(super) fn follow_tuples(
    [before, state]: [&Overlay<'_>; 2],
    ops: &[Op<'_>],
    claims: &mut [Claim],
    receipt: &mut Receipt,
) {
    before.allow_steps(STEPS);
    state.allow_steps(STEPS);
    let paths = Paths::new(state);
    let readers = HashMap::default();
    let mut judge = Judge { state, before, paths, readers, model_bytes_left: MODEL_BYTES, receipt };
    for claim in claims {
        let op = &ops[claim.change as usize];
        let judged = match (claim.intent, op.tuple()) {
            (Intent::Tuple { tuple, is_written }, _) => {
                // Whoever is left with nothing has only what the search for wildcards finds.
                let is_stripped = matches!(op, Op::RevokeAll { .. })
                    && !state.holds_anything(from_user(tuple).from);
                judge.tuple(claim.change, tuple, is_written, claim.restricts && !is_stripped)
            }
            (Intent::NoSuchTuple, Some(key)) => judge.no_such_tuple(claim.change, key),
            (Intent::NoWildcard(subject), _) => judge.wildcards(claim.change, subject),
            _ => continue,
        };
        if judged.is_ok() && !state.is_exhausted() {
            claim.intent = Intent::Settled;
        }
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
    /// Judges a tuple on its own object, and on others too if it `goes_on`.
    fn tuple(
        &mut self,
        change: u32,
        tuple: Edge,
        is_written: bool,
        goes_on: bool,
    ) -> Result<(), Unchecked> {
        let state = self.state;
        if !state.step() {
            return Err(Unchecked);
        }
        let marks = &state.stores.labels[&tuple.to.0];
        let Some(store) = state.stores.by_id.get(&marks.store) else { return Ok(()) };
        let Some(model) = store.model(None) else { return Ok(()) };
        let (label, [user, object]) = spelling(state, tuple);
        let spelled = Tuple::of_label(&label, &user, &object).expect("it is a label");
        let fate = match (state.before.contains(tuple), state.contains(tuple)) {
            _ if is_written => Fate::Written,
            (_, true) => Fate::Tombstone,
            (true, false) => Fate::Removed,
            (false, false) => Fate::Absent,
        };
        let mut inquiry = Inquiry {
            change,
            scope: Scope::new(&marks.store),
            model,
            user: spelled.user,
            fate,
            is_only_subtracted: marks.can_deny && !marks.can_grant,
            onward: VecDeque::new(),
            seen: HashSet::default(),
            is_complete: true,
        };
        let Some(readers) = self.readers(model, tuple.to, None)? else {
            if !is_written {
                self.expect_denial(change, inquiry.scope, model, spelled)?;
            }
            // A check that is pinned to an older model may read the tuple.
            return unchecked_if(fate != Fate::Absent && store.models.len() > 1);
        };
        self.at_home(&mut inquiry, &readers, from_user(tuple).action, spelled)?;
        if goes_on {
            self.go_on(&mut inquiry)?;
        }
        // A link decides the access of everybody who has any on the object that it names.
        if readers.are_links && (fate != Fate::Written || marks.is_block()) {
            self.lose_track(&mut inquiry, marks.can_deny);
        }
        unchecked_if(!inquiry.is_complete)
    }

    fn at_home(
        &mut self,
        inquiry: &mut Inquiry<'_>,
        readers: &Readers,
        object: Id,
        tuple: Tuple<'_>,
    ) -> Result<(), Unchecked> {
        let mut barred = None;
        let mut unmet = None;
        let mut is_met = false;
        for &reader in &readers.relations {
            let Some(gain) = self.relation(inquiry, reader, object, tuple)? else { continue };
            if gain.allowed {
                is_met |= gain.question.relation != tuple.relation;
            } else if gain.prover.is_barred() {
                barred = barred.or(Some(gain));
            } else if inquiry.fate == Fate::Written {
                unmet = unmet.or(Some(gain));
            }
        }
        // One of several permissions that still lacks something else is no surprise.
        if let Some(checked) = barred.or(unmet.filter(|_| !is_met)) {
            let finding = self.finding(inquiry.change, inquiry.model, checked);
            self.receipt.still_denied.push(finding);
        }
        Ok(())
    }

    /// Follows each relation that has moved to the objects whose tuples name its object.
    fn go_on(&mut self, inquiry: &mut Inquiry<'_>) -> Result<(), Unchecked> {
        let state = self.state;
        while let Some(moved) = inquiry.onward.pop_front() {
            let shares = state.edges(Relation::Shares, moved.object).filter_map(Edge::reversed);
            for tuple in state.edges(Relation::Objects, moved.object).chain(shares) {
                if state.stores.labels[&tuple.to.0].store != inquiry.scope.store {
                    continue;
                }
                let readers = self.readers(inquiry.model, tuple.to, Some(moved.definition))?;
                let Some(readers) = readers.filter(|it| !it.relations.is_empty()) else { continue };
                let (label, [user, object]) = spelling(state, tuple);
                let spelled = Tuple::of_label(&label, &user, &object).expect("it is a label");
                let question = Tuple { user: inquiry.user, ..spelled };
                let object = from_user(tuple).action;
                // As with `leave`, a larger group that the user still belongs to does not count.
                let is_nesting =
                    readers.relations.iter().any(|it| it.definition == moved.definition)
                        && relation_of(inquiry.model, moved.definition) == spelled.relation;
                if is_nesting
                    && inquiry.fate != Fate::Written
                    && !moved.subtracts
                    && check(state, inquiry.scope, question)?.allowed
                {
                    continue;
                }
                for &reader in &readers.relations {
                    let subtracts = reader.subtracts != moved.subtracts;
                    self.relation(inquiry, Reader { subtracts, ..reader }, object, question)?;
                }
            }
        }
        Ok(())
    }

    /// Checks one relation of the user and the object of `tuple`, and reports access that remains
    /// or that a removal gave. Returns the check if the user was meant to gain that relation.
    fn relation<'m: 'q, 'q>(
        &mut self,
        inquiry: &mut Inquiry<'m>,
        Reader { definition, subtracts, is_followed }: Reader,
        object: Id,
        tuple: Tuple<'q>,
    ) -> Result<Option<Checked<'q>>, Unchecked> {
        let is_gain = (inquiry.fate == Fate::Written) != subtracts;
        if subtracts && inquiry.fate == Fate::Tombstone {
            return Ok(None);
        }
        // A block counts for each person in a userset or a wildcard, and no check lists those.
        if subtracts && (inquiry.user.relation.is_some() || inquiry.user.is_wildcard()) {
            self.lose_track(inquiry, true);
            return Ok(None);
        }
        let question = Tuple { relation: relation_of(inquiry.model, definition), ..tuple };
        let checked = check(self.state, inquiry.scope, question)?;
        let moved = Moved { object, definition, subtracts };
        if is_followed && checked.allowed == is_gain && inquiry.seen.insert(moved) {
            inquiry.onward.push_back(moved);
        }
        let is_doubtful = !subtracts && inquiry.is_only_subtracted;
        match (is_gain, checked.allowed) {
            (false, false) => {}
            (false, true) if is_doubtful => inquiry.is_complete = false,
            (false, true) => {
                self.report(inquiry.change, inquiry.model, checked, |it| &mut it.still_allowed)
            }
            (true, _) if is_doubtful => {}
            (true, true)
                if inquiry.fate == Fate::Removed
                    && !check(self.before, inquiry.scope, question)?.allowed =>
            {
                self.report(inquiry.change, inquiry.model, checked, |it| &mut it.now_allowed);
            }
            (true, _) => return Ok(Some(checked)),
        }
        Ok(None)
    }

    /// Leaves the inquiry open, since it concerns people whom it cannot list.
    fn lose_track(&mut self, inquiry: &mut Inquiry<'_>, may_be_block: bool) {
        inquiry.is_complete = false;
        if may_be_block && inquiry.fate == Fate::Removed {
            self.receipt.now_allowed.push(Finding::bare(inquiry.change));
        }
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
        let text = format!("{kind}:{id}");
        let Ok(user @ User { relation: None, .. }) = User::parse(&text) else { return Ok(()) };
        let everybody = state.known(Space::Subject, &Object { kind, id: "*" }.subject());
        let Some(everybody) = everybody.filter(|_| self.paths.locking_out(subject).is_none())
        else {
            return Ok(());
        };
        let mut is_doubtful = false;
        for tuple in state.edges(Relation::Shares, everybody).filter_map(Edge::reversed) {
            let marks = &state.stores.labels[&tuple.to.0];
            let model = state.stores.by_id.get(&marks.store).and_then(|store| store.model(None));
            let Some(model) = model else { continue };
            let Some(readers) = self.readers(model, tuple.to, None)? else { continue };
            let (label, [wildcard, object]) = spelling(state, tuple);
            let object = Tuple::of_label(&label, &wildcard, &object).expect("it is a label").object;
            if marks.can_deny && !marks.can_grant {
                is_doubtful = true;
                continue;
            }
            for reader in readers.relations.iter().filter(|reader| !reader.subtracts) {
                let question =
                    Tuple { user, relation: relation_of(model, reader.definition), object };
                if self.expect_denial(change, Scope::new(&marks.store), model, question)? {
                    return Ok(());
                }
            }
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
        if !self.readers.contains_key(&(label, via)) {
            let Some(place) = model.labels.iter().position(|&it| it == label.0) else {
                return Ok(None);
            };
            self.model_bytes_left =
                self.model_bytes_left.checked_sub(model.json().len()).ok_or(Unchecked)?;
            self.readers.insert((label, via), model.plan().readers(place, via).into());
        }
        Ok(Some(self.readers[&(label, via)].clone()))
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

fn relation_of(model: &Model, definition: usize) -> &str {
    model.plan().definitions[definition].name.split_once('#').expect("it is a relation").1
}

fn unchecked_if(is_unchecked: bool) -> Result<(), Unchecked> {
    if is_unchecked { Err(Unchecked) } else { Ok(()) }
}
