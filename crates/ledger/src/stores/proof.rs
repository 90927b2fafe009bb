//! Why a check under a model is allowed or denied: a recorder that keeps only what decided it.

use foldhash::{HashMap, HashSet};
use inforce_api::{Because, Explanation, HeldTuple, Ulid, Verdict, time};
use inforce_index::relate::{Recorder, Scope, Truth, Unanswerable, plan};
use inforce_index::{Edge, Id, Relation, Space};
use inforce_model::{Object, Step, Tuple, TupleCondition};

use super::from_user;
use crate::Pin;
use crate::pin::name_of;

/// The most tuples or relations that a reason lists.
const MAX_LISTED: usize = 256;

/// An object, and the definition of one of its relations.
type Goal = (Id, Id);

/// What decided a step.
#[derive(Clone, Default)]
struct Reason {
    /// What proves the step, or else the exclusion.
    tuples: Vec<Edge>,
    excluded_by: Option<Goal>,
    lacks: Vec<Goal>,
}

struct Open {
    goal: Goal,
    step: Step,
    /// The tuple that it found last, which leads to its current operand.
    via: Option<Edge>,
    operands: usize,
    reason: Reason,
}

/// Watches one check.
#[derive(Default)]
pub(crate) struct Prover {
    pub(crate) suspended: Option<Id>,
    open: Vec<Open>,
    settled: HashMap<Goal, Reason>,
    /// The tuple by which the user was first found to be in each plain group.
    memberships: HashMap<Goal, Edge>,
    reason: Reason,
}

/// A state that can spell out a reason.
pub(crate) trait Speller {
    fn name(&self, space: Space, id: Id) -> String;
    fn expiry(&self, tuple: Edge) -> Option<u64>;
    fn condition(&self, _tuple: Edge) -> Option<TupleCondition> {
        None
    }
}

impl Recorder for Prover {
    fn suspended(&mut self, subject: Id) {
        self.suspended = Some(subject);
    }

    fn enter(&mut self, object: Id, definition: Id, step: Step) {
        let (goal, reason) = ((object, definition), Reason::default());
        self.open.push(Open { goal, step, via: None, operands: 0, reason });
    }

    fn leave(&mut self, truth: Truth) {
        let open = self.open.pop().expect("the calls nest");
        let (goal, is_root) = (open.goal, self.open.last().is_none_or(|it| it.goal != open.goal));
        let is_direct = matches!(open.step, Step::Direct { .. });
        let mut reason =
            if open.operands == 0 && truth == Truth::Yes { self.found(&open) } else { open.reason };
        if truth != Truth::Yes && reason.excluded_by.is_none() {
            reason.tuples.clear();
            reason
                .lacks
                .extend((is_direct || (is_root && reason.lacks.is_empty())).then_some(goal));
        }
        if is_root {
            self.settled.insert(goal, reason.clone());
        }
        self.hand_up(truth, reason);
    }

    fn tuple(&mut self, tuple: Edge) {
        self.open.last_mut().expect("a step found it").via = Some(tuple);
    }

    fn membership(&mut self, tuple: Edge) {
        let definition = self.open.last().expect("a step needs it").group_definition();
        self.memberships.entry((from_user(tuple).action, definition)).or_insert(tuple);
    }

    fn recall(&mut self, object: Id, definition: Id, truth: Truth) {
        let known = self
            .settled
            .get(&(object, definition))
            .filter(|_| matches!(truth, Truth::Yes | Truth::No));
        self.hand_up(truth, known.cloned().unwrap_or_default());
    }
}

impl Prover {
    /// Whether a suspension or an exclusion denied the check.
    pub(crate) fn is_barred(&self) -> bool {
        self.suspended.is_some() || self.reason.excluded_by.is_some()
    }

    /// The reason for the answer to `question`, unless that is a suspension.
    pub(crate) fn because(
        self,
        state: &impl Speller,
        model: Ulid,
        question: Tuple<'_>,
        allowed: bool,
    ) -> Because {
        let Reason { tuples, excluded_by, lacks } = self.reason;
        let tuples = distinct(tuples).map(|tuple| held(state, tuple)).collect();
        let spell = |(object, definition): Goal| {
            let definition = state.name(Space::Action, definition);
            let (kind, relation) =
                plan::definition_in(&definition).split_once('#').expect("it is a relation");
            // Only the question's own object can be one that nothing mentions.
            let name = (object.0 < Id::LIMIT).then(|| state.name(Space::Subject, object));
            let object =
                name.as_deref().map_or(question.object, |name| Object::of_subject(kind, name));
            format!("{object}#{relation}")
        };
        match excluded_by {
            _ if allowed => Because::Related { model, tuples },
            Some(goal) => Because::Excluded { model, by: spell(goal), tuples },
            None => Because::NotRelated { model, lacks: distinct(lacks).map(spell).collect() },
        }
    }

    /// The proof of a step that held without operands: its tuple, and the way up to its plain group.
    fn found(&self, open: &Open) -> Reason {
        let group = match open.step {
            Step::Group { .. } => Some(open.goal.0),
            Step::Groups { .. } => open.via.map(|tuple| tuple.action),
            _ => None,
        };
        let into = |group| self.memberships.get(&(group, open.group_definition())).copied();
        let inner =
            |tuple: &Edge| into(tuple.action).filter(|_| tuple.relation == Relation::Usersets);
        let chain = std::iter::successors(group.and_then(into), inner);
        let mut tuples = Vec::from_iter(open.via.into_iter().chain(chain).take(MAX_LISTED));
        tuples.reverse();
        Reason { tuples, ..Reason::default() }
    }

    fn hand_up(&mut self, truth: Truth, reason: Reason) {
        match self.open.last_mut() {
            Some(open) => open.absorb(truth == Truth::Yes, reason),
            None => self.reason = reason,
        }
    }
}

impl Open {
    fn group_definition(&self) -> Id {
        if let Step::Groups { target, .. } = self.step { Id(target) } else { self.goal.1 }
    }

    fn absorb(&mut self, holds: bool, mut operand: Reason) {
        self.operands += 1;
        let reason = &mut self.reason;
        match self.step {
            Step::But { .. } if self.operands == 1 => *reason = operand,
            Step::But { .. } if holds => {
                *reason = Reason { excluded_by: Some(self.goal), ..operand }
            }
            Step::But { .. } => {}
            Step::All { .. } if holds && reason.excluded_by.is_none() => {
                reason.tuples.append(&mut operand.tuples)
            }
            Step::All { .. } => *reason = operand,
            _ if holds || (operand.excluded_by.is_some() && reason.excluded_by.is_none()) => {
                operand.tuples.extend(self.via);
                *reason = operand;
            }
            _ => reason.lacks.append(&mut operand.lacks),
        }
        reason.tuples.truncate(MAX_LISTED);
        reason.lacks.truncate(MAX_LISTED);
    }
}

fn distinct<T: Copy + Eq + std::hash::Hash>(items: Vec<T>) -> impl Iterator<Item = T> {
    let mut seen = HashSet::default();
    items.into_iter().filter(move |&item| seen.insert(item))
}

fn held(state: &impl Speller, tuple: Edge) -> HeldTuple {
    let (label, [user, object]) = spelling(state, tuple);
    let Tuple { user, relation, object } =
        Tuple::of_label(&label, &user, &object).expect("it is a label");
    let expires_at = state.expiry(tuple).map(time);
    HeldTuple {
        user: user.to_string(),
        relation: relation.to_owned(),
        object: object.to_string(),
        expires_at,
        condition: state.condition(tuple),
    }
}

/// A tuple's label, user and object, as [`Tuple::of_label`] takes them.
pub(crate) fn spelling(state: &impl Speller, tuple: Edge) -> (String, [String; 2]) {
    let Edge { from: user, to: label, action: object, .. } = from_user(tuple);
    let label = state.name(Space::Action, label);
    let (_store, label) = label.split_once(':').expect("it is a label");
    (label.to_owned(), [user, object].map(|id| state.name(Space::Subject, id)))
}

impl Speller for Pin {
    fn name(&self, space: Space, id: Id) -> String {
        name_of(self.index.view(), space, id)
    }

    fn expiry(&self, tuple: Edge) -> Option<u64> {
        self.expiries.get(&tuple).copied()
    }

    fn condition(&self, tuple: Edge) -> Option<TupleCondition> {
        self.condition_of(tuple)
    }
}

impl Pin {
    /// What a check under a model answers at this position, and why.
    pub fn explain_in(
        &self,
        scope: Scope<'_>,
        question: Tuple<'_>,
    ) -> Result<Explanation, Unanswerable> {
        let mut prover = Prover::default();
        let allowed = self.relates(scope, question, &mut prover)?;
        let model = self
            .stores
            .find(scope.store)
            .and_then(|it| it.model(scope.model))
            .expect("it answered");
        let because = match self
            .lock_out(&question.user.object.subject())
            .filter(|_| prover.suspended.is_some())
        {
            Some(suspended) => suspended,
            None => prover.because(self, model.id(), question, allowed),
        };
        Ok(Explanation {
            position: self.position,
            decision: Verdict::of(allowed),
            because,
            stores_not_asked: false,
        })
    }
}
