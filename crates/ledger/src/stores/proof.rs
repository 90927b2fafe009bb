//! Why a check under a model is allowed or denied: a recorder that keeps only what decided it.

use foldhash::HashSet;
use inforce_api::{Because, Explanation, HeldTuple, Ulid, Verdict, time};
use inforce_index::relate::{GateId, Goal, Overlay, Recorder, Scope, Truth, Unanswerable, plan};
use inforce_index::{Edge, Id, Space, View};
use inforce_model::{Object, Step, Tuple, TupleCondition};

use super::Store;
use super::queries::unanswerable;
use crate::Pin;
use crate::reads::{from_user, name_of};

/// The most tuples or relations that a reason lists.
const MAX_LISTED: usize = 256;

/// Once the gates' reasons list this many in all, each further gate but the root lists only a few.
const MAX_KEPT: usize = 1 << 21;
const FEW: usize = 8;

/// What decided a gate.
#[derive(Clone, Default)]
struct Reason {
    /// The tuples that make it hold, or that would if they all counted in full.
    proof: Vec<Edge>,
    /// Whether those lead all the way to the user, and not into a cycle through an exclusion.
    reaches_user: bool,
    /// Unless it holds, the block that denied it, or else the relations that it lacks.
    exclusion: Option<Exclusion>,
    lacks: Vec<Goal>,
}

#[derive(Clone)]
struct Exclusion {
    by: Goal,
    proof: Vec<Edge>,
}

#[derive(Clone)]
struct Outcome {
    truth: Truth,
    reason: Reason,
}

struct Gate {
    goal: Goal,
    operator: Step,
    /// Whether its value is that of its goal.
    is_root: bool,
    inputs: Vec<Input>,
    outcome: Option<Outcome>,
}

enum Input {
    Known(Outcome),
    Operand(GateId),
    Followed { tuple: Edge, truth: Truth, operand: GateId },
}

/// Watches one check. A gate's reason draws only on gates that settled before it, so none is circular.
#[derive(Default)]
pub(crate) struct Prover {
    pub(crate) suspended: Option<Id>,
    gates: Vec<Gate>,
    goals: HashSet<Goal>,
    /// The tuples that did not count in full, such as tombstones.
    doubted: HashSet<Edge>,
    /// The tuples and relations that the gates' reasons list.
    kept: usize,
}

/// A state that can spell out a reason.
pub(crate) trait Speller {
    fn name(&self, space: Space, id: Id) -> String;
    fn can_name(&self, subject: Id) -> bool {
        subject.0 < Id::LIMIT
    }
    fn has(&self, edge: Edge) -> bool;
    fn expiry(&self, tuple: Edge) -> Option<u64>;
    fn condition(&self, _tuple: Edge) -> Option<TupleCondition> {
        None
    }
}

impl Recorder for Prover {
    /// A receipt follows a membership through the groups that a store hides.
    const NAMES_ANY_GROUP: bool = true;

    fn suspended(&mut self, subject: Id) {
        self.suspended = Some(subject);
    }

    fn open(&mut self, goal: Goal, operator: Step) {
        let is_root = self.goals.insert(goal);
        self.gates.push(Gate { goal, operator, is_root, inputs: Vec::new(), outcome: None });
    }

    fn operand(&mut self, gate: GateId, operand: GateId) {
        self.gates[gate.place()].inputs.push(Input::Operand(operand));
    }

    fn follow(&mut self, gate: GateId, tuple: Edge, truth: Truth, operand: GateId) {
        self.gates[gate.place()].inputs.push(Input::Followed { tuple, truth, operand });
    }

    fn judge(&mut self, tuple: Edge, truth: Truth) {
        self.doubted.extend((truth != Truth::Yes).then_some(tuple));
    }

    fn seek_user(&mut self, gate: GateId) {
        let gate = &mut self.gates[gate.place()];
        let reason = Reason { lacks: vec![gate.goal], ..Reason::default() };
        gate.inputs.push(Input::Known(Outcome { truth: Truth::No, reason }));
    }

    fn found(&mut self, gate: GateId, tuples: impl Iterator<Item = Edge>, truth: Truth) {
        let mut proof = Vec::from_iter(tuples.take(MAX_LISTED));
        proof.reverse();
        let reason = Reason { proof, reaches_user: true, ..Reason::default() };
        self.gates[gate.place()].inputs.push(Input::Known(Outcome { truth, reason }));
    }

    fn settle(&mut self, id: GateId, truth: Truth) {
        let gate = &self.gates[id.place()];
        let mut inputs = gate.inputs.iter().map(|input| self.outcome_of(input));
        let mut reason = match gate.operator {
            Step::But { .. } => {
                let base = inputs.next().flatten();
                let block = inputs.next().flatten().filter(|block| self.is_blocking(block));
                Reason::of_exclusion(gate.goal, base, block)
            }
            Step::All { .. } => Reason::of_intersection(inputs.flatten()),
            _ => Reason::of_union(inputs.flatten()),
        };
        if truth == Truth::Yes {
            reason = Reason { exclusion: None, lacks: Vec::new(), ..reason };
        } else if gate.is_root && reason.lacks.is_empty() {
            reason.lacks.push(gate.goal);
        }
        reason.proof.truncate(MAX_LISTED);
        if self.kept > MAX_KEPT && id != GateId::ROOT {
            reason.proof = reason.proof.iter().copied().take(FEW).collect();
            reason.lacks = reason.lacks.iter().copied().take(FEW).collect();
            if let Some(Exclusion { proof, .. }) = &mut reason.exclusion {
                *proof = proof.iter().copied().take(FEW).collect();
            }
        }
        let excluding = reason.exclusion.as_ref().map_or(0, |it| it.proof.len());
        self.kept += reason.proof.capacity() + reason.lacks.capacity() + excluding;
        self.gates[id.place()].outcome = Some(Outcome { truth, reason });
    }
}

impl Prover {
    /// Whether a suspension or an exclusion denied the check.
    pub(crate) fn is_barred(&self) -> bool {
        self.suspended.is_some() || self.is_excluded()
    }

    /// Whether a block denied the check.
    pub(crate) fn is_excluded(&self) -> bool {
        self.reason().is_some_and(|it| it.exclusion.is_some())
    }

    /// The reason for the answer to `question`, unless that is a suspension.
    pub(crate) fn because(
        self,
        state: &impl Speller,
        (store, model): (&Store, Ulid),
        question: Tuple<'_>,
        allowed: bool,
    ) -> Because {
        let Reason { proof, exclusion, lacks, .. } = self.reason().cloned().unwrap_or_default();
        let listed = |proof: &[Edge], is_listed: &dyn Fn(&Edge) -> bool| {
            let tuples = distinct(proof.to_vec()).filter(is_listed);
            tuples.map(|tuple| held(state, store, tuple)).collect()
        };
        let is_live = |tuple: &Edge| !self.doubted.contains(tuple);
        let is_tombstone = |tuple: &Edge| !is_live(tuple) && state.has(tuple.tombstone());
        let spell = |Goal { object, definition }| {
            let definition = state.name(Space::Action, definition);
            let (kind, relation) =
                plan::definition_in(&definition).split_once('#').expect("it is a relation");
            // Only the question's own object can be one that nothing mentions.
            let name = state.can_name(object).then(|| state.name(Space::Subject, object));
            let object =
                name.as_deref().map_or(question.object, |name| Object::of_subject(kind, name));
            format!("{object}#{relation}")
        };
        match exclusion {
            _ if allowed => Because::Related { model, tuples: listed(&proof, &is_live) },
            Some(Exclusion { by, proof }) => Because::Excluded {
                model,
                by: spell(by),
                // A tuple whose condition the model no longer admits blocks too, and is no tombstone.
                tuples: listed(&proof, &|tuple| !is_tombstone(tuple)),
                tombstones: listed(&proof, &is_tombstone),
            },
            None => Because::NotRelated { model, lacks: lacks.into_iter().map(spell).collect() },
        }
    }

    fn reason(&self) -> Option<&Reason> {
        Some(&self.gates.get(GateId::ROOT.place())?.outcome.as_ref()?.reason)
    }

    /// Whether tuples make a block hold, or keep it in doubt. A cycle through an exclusion has none.
    fn is_blocking(&self, block: &Outcome) -> bool {
        match block.truth {
            Truth::Yes => true,
            Truth::No => false,
            _ => {
                block.reason.reaches_user
                    && block.reason.proof.iter().any(|tuple| self.doubted.contains(tuple))
            }
        }
    }

    /// There is none if it comes from a gate that has not settled.
    fn outcome_of(&self, input: &Input) -> Option<Outcome> {
        match *input {
            Input::Known(ref outcome) => Some(outcome.clone()),
            Input::Operand(operand) => self.gates[operand.place()].outcome.clone(),
            Input::Followed { tuple, truth, operand } => {
                Some(self.gates[operand.place()].outcome.clone()?.through(tuple, truth))
            }
        }
    }
}

impl Outcome {
    /// As it is seen through a userset or a link that counts as `truth`.
    fn through(self, tuple: Edge, truth: Truth) -> Self {
        let Reason { mut proof, reaches_user, mut exclusion, mut lacks } = self.reason;
        proof.push(tuple);
        if truth != Truth::Yes {
            // Nothing beyond a tuple that does not count would help the user.
            exclusion = None;
            lacks.clear();
        }
        if let Some(Exclusion { proof, .. }) = &mut exclusion
            && proof.len() < MAX_LISTED
        {
            proof.push(tuple);
        }
        Self {
            truth: truth.and(self.truth),
            reason: Reason { proof, reaches_user, exclusion, lacks },
        }
    }
}

impl Reason {
    /// The proof is that of the best operand. Any operand would do, so the user lacks all of them.
    fn of_union(operands: impl Iterator<Item = Outcome>) -> Self {
        let mut union = Self::default();
        let mut best = Truth::No;
        for Outcome { truth, reason } in operands {
            if truth > best || (truth == best && reason.reaches_user && !union.reaches_user) {
                best = truth;
                union.proof = reason.proof;
                union.reaches_user = reason.reaches_user;
            }
            union.exclusion = union.exclusion.or(reason.exclusion);
            union.lacks.extend(reason.lacks);
        }
        Self { lacks: distinct(union.lacks).take(MAX_LISTED).collect(), ..union }
    }

    /// The proof is that of all operands, and a denial is that of the worst.
    fn of_intersection(operands: impl Iterator<Item = Outcome>) -> Self {
        let operands = Vec::from_iter(operands);
        let proof = operands.iter().flat_map(|it| &it.reason.proof).copied().collect();
        let reaches_user = operands.iter().any(|it| it.reason.reaches_user);
        let worst = operands.into_iter().min_by_key(|it| it.truth);
        Self { proof, reaches_user, ..worst.map(|it| it.reason).unwrap_or_default() }
    }

    /// The block is the reason, unless the base fails at least as surely.
    fn of_exclusion(by: Goal, base: Option<Outcome>, block: Option<Outcome>) -> Self {
        let base_truth = base.as_ref().map(|it| it.truth);
        let base = base.map(|it| it.reason).unwrap_or_default();
        let is_decisive = |block: &Outcome| match block.truth {
            Truth::Yes => base_truth != Some(Truth::No),
            _ => base_truth == Some(Truth::Yes),
        };
        match block.filter(is_decisive) {
            Some(block) => {
                Self { exclusion: Some(Exclusion { by, proof: block.reason.proof }), ..base }
            }
            None => base,
        }
    }
}

fn distinct<T: Copy + Eq + std::hash::Hash>(items: Vec<T>) -> impl Iterator<Item = T> {
    let mut seen = HashSet::default();
    items.into_iter().filter(move |&item| seen.insert(item))
}

fn held(state: &impl Speller, store: &Store, tuple: Edge) -> HeldTuple {
    let spelling = spelling(state, store.as_own(tuple));
    let Tuple { user, relation, object } = spelling.tuple();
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
pub(crate) fn spelling(state: &impl Speller, tuple: Edge) -> Spelling {
    let Edge { from: user, to: label, action: object, .. } = from_user(tuple);
    let [user, object] = [user, object].map(|id| state.name(Space::Subject, id));
    Spelling { label: state.name(Space::Action, label), user, object }
}

pub(crate) struct Spelling {
    label: String,
    user: String,
    object: String,
}

impl Spelling {
    pub(crate) fn tuple(&self) -> Tuple<'_> {
        let (_store, label) = self.label.split_once(':').expect("it is a label");
        Tuple::of_label(label, &self.user, &self.object).expect("it is a label")
    }
}

impl Speller for Pin {
    fn name(&self, space: Space, id: Id) -> String {
        name_of(self.index.view(), space, id)
    }

    fn has(&self, edge: Edge) -> bool {
        self.index.view().contains(edge)
    }

    fn expiry(&self, tuple: Edge) -> Option<u64> {
        self.index.view().expiry(tuple)
    }

    fn condition(&self, tuple: Edge) -> Option<TupleCondition> {
        self.condition_of(tuple)
    }
}

/// A state, and the links of one question. A link has no expiry, no condition and no tombstone.
struct Linked<'a> {
    pin: &'a Pin,
    links: Overlay<'a, View<'a>>,
}

impl Speller for Linked<'_> {
    fn name(&self, space: Space, id: Id) -> String {
        self.links.stranger(id).map_or_else(|| Speller::name(self.pin, space, id), str::to_owned)
    }

    fn can_name(&self, subject: Id) -> bool {
        subject.0 < Id::LIMIT || self.links.stranger(subject).is_some()
    }

    fn has(&self, edge: Edge) -> bool {
        edge.from.0 < Id::LIMIT && Speller::has(self.pin, edge)
    }

    fn expiry(&self, tuple: Edge) -> Option<u64> {
        (!self.links.is_given(tuple)).then(|| Speller::expiry(self.pin, tuple))?
    }

    fn condition(&self, tuple: Edge) -> Option<TupleCondition> {
        (!self.links.is_given(tuple)).then(|| self.pin.condition_of(tuple))?
    }
}

impl Pin {
    /// What a check under a model answers at this position, and why.
    pub fn explain_in(
        &self,
        scope: Scope<'_>,
        question: Tuple<'_>,
    ) -> Result<Explanation, Unanswerable> {
        let store = self.store(scope.store)?;
        store.may_name(question.user.object).and(store.may_name(question.object))?;
        let mut prover = Prover::default();
        let allowed = self.relates(scope, question, &mut prover)?;
        let model = store.model(scope.model).expect("it answered");
        let because = match self
            .lock_out(&question.user.object.subject())
            .filter(|_| prover.suspended.is_some())
        {
            Some(suspended) => suspended,
            None => {
                let view = self.index.view();
                let links = Overlay::new(&view, scope).map_err(unanswerable)?;
                prover.because(&Linked { pin: self, links }, (store, model.id()), question, allowed)
            }
        };
        Ok(Explanation {
            position: self.position,
            decision: Verdict::of(allowed),
            because: self.stores.shown(store, &question.user.object.subject(), because),
            stores_not_asked: false,
        })
    }
}
