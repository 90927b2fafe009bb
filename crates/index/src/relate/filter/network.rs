//! The part of a model that a filter depends on, wired so that it can be walked upwards.
//!
//! A *gate* stands for an operator on all objects at once. It reads no tuple: see [`fill`](super::fill).

use foldhash::HashMap;
use inforce_model::{Step, User};

use super::Budget;
use crate::relate::plan::{self, Chosen};
use crate::relate::{Source, Stop, Unanswerable};
use crate::{Damaged, Id, Relation, Space};

/// The most steps that may be open at once. They are on the caller's stack.
pub(super) const MAX_NESTING: usize = 128;

#[derive(Default)]
pub(super) struct Gate {
    pub(super) rule: Rule,
    /// Where it holds whatever other gates say.
    pub(super) seeds: Vec<Seed>,
    pub(super) readers: Vec<Wire>,
}

/// How a gate follows from others, which are given by their places.
#[derive(Default)]
pub(super) enum Rule {
    /// It holds wherever a seed or a wire says so.
    #[default]
    Any,
    All(Vec<usize>),
    But {
        base: usize,
        subtracted: usize,
    },
}

#[derive(Clone, Copy)]
pub(super) enum Seed {
    /// On the user's own object.
    Own,
    /// On the objects of the user's tuples of this label.
    Direct(Id),
    /// Likewise for those of its wildcard.
    Wildcard(Id),
}

/// Where the objects of a gate go.
#[derive(Clone, Copy)]
pub(super) struct Wire {
    pub(super) to: usize,
    /// The set and the label of the tuples that lead from each to others, unless it goes as it is.
    pub(super) through: Option<(Relation, Id)>,
}

pub(super) struct Network<'a, S> {
    pub(super) source: &'a S,
    pub(super) model: Chosen,
    pub(super) user: User<'a>,
    /// The definition of the user's type, or of its userset's relation.
    pub(super) kind: Id,
    pub(super) gates: Vec<Gate>,
    /// By definition and step. A definition's own gate is under step 0.
    known: HashMap<(Id, u32), usize>,
    /// The definitions whose gates have no inputs yet.
    unwired: Vec<(Id, usize)>,
}

impl<'a, S: Source> Network<'a, S> {
    pub(super) fn new(source: &'a S, model: Chosen, user: User<'a>, kind: Id) -> Self {
        let known = HashMap::default();
        Self { source, model, user, kind, gates: Vec::new(), known, unwired: Vec::new() }
    }

    pub(super) fn step(&self, definition: Id, nth: u32) -> Result<Step, Damaged> {
        plan::step(self.source, (definition, self.source.record(Space::Action, definition)?), nth)
    }

    /// The numbers of the operands of step `nth`, which ends at `end`.
    pub(super) fn operands(&self, definition: Id, nth: u32, end: u32) -> Result<Vec<u32>, Damaged> {
        let mut operands = Vec::new();
        let mut next = nth + 1;
        while next < end {
            operands.push(next);
            next = self.step(definition, next)?.end().unwrap_or(next + 1);
        }
        Ok(operands)
    }

    /// A userset has its relation on its own object, without any tuple.
    pub(super) fn is_user(&self, definition: Id) -> bool {
        definition == self.kind
    }

    /// A gate that holds only on the user's own object.
    pub(super) fn own(&mut self) -> usize {
        self.open(Gate { seeds: vec![Seed::Own], ..Gate::default() })
    }

    /// The gate of a whole definition. It is wired by [`complete`](Self::complete).
    pub(super) fn of_definition(&mut self, definition: Id) -> usize {
        *self.known.entry((definition, 0)).or_insert_with(|| {
            self.unwired.push((definition, self.gates.len()));
            self.gates.push(Gate::default());
            self.gates.len() - 1
        })
    }

    /// The gate of one step that reads tuples.
    pub(super) fn of_leaf(&mut self, at: (Id, u32), budget: &mut Budget) -> Result<usize, Stop> {
        if let Some(&gate) = self.known.get(&at) {
            return Ok(gate);
        }
        let gate = self.union_of(at, 0, budget)?;
        self.known.insert(at, gate);
        Ok(gate)
    }

    /// Wires every definition that a gate depends on.
    pub(super) fn complete(&mut self, budget: &mut Budget) -> Result<(), Stop> {
        while let Some((definition, gate)) = self.unwired.pop() {
            let own = self.is_user(definition).then_some(Seed::Own);
            self.gates[gate].seeds.extend(own);
            self.feed(gate, (definition, 0), 0, budget)?;
        }
        Ok(())
    }

    fn open(&mut self, gate: Gate) -> usize {
        self.gates.push(gate);
        self.gates.len() - 1
    }

    fn union_of(
        &mut self,
        at: (Id, u32),
        depth: usize,
        budget: &mut Budget,
    ) -> Result<usize, Stop> {
        let gate = self.open(Gate::default());
        self.feed(gate, at, depth, budget).map(|()| gate)
    }

    /// Makes a step an input of the union `to`.
    fn feed(
        &mut self,
        to: usize,
        (definition, nth): (Id, u32),
        depth: usize,
        budget: &mut Budget,
    ) -> Result<(), Stop> {
        budget.spend(1)?;
        if depth > MAX_NESTING {
            return Err(Unanswerable::TooComplex.into());
        }
        let step = self.step(definition, nth)?;
        let label = step.label_for(self.kind.0).map(Id);
        if let Some(label) = label.filter(|_| self.model.uses.supplied_links)
            && plan::is_supplied(self.source, label)?
        {
            return Err(plan::missing_link(self.source, label)?.into());
        }
        let (from, through) = match step {
            Step::Any { end } | Step::Group { end } => {
                let mut operands = self.operands(definition, nth, end)?.into_iter();
                return operands
                    .try_for_each(|it| self.feed(to, (definition, it), depth + 1, budget));
            }
            Step::All { end } | Step::But { end } => {
                let operands = self.operands(definition, nth, end)?.into_iter();
                let operands =
                    operands.map(|it| self.union_of((definition, it), depth + 1, budget));
                let operands = operands.collect::<Result<_, _>>()?;
                (self.operator(step, operands)?, None)
            }
            Step::Direct { .. } | Step::Wildcard { .. } => {
                let is_direct = matches!(step, Step::Direct { .. });
                let seed = label.map(if is_direct { Seed::Direct } else { Seed::Wildcard });
                self.gates[to].seeds.extend(seed);
                return Ok(());
            }
            Step::Computed { target } => (self.of_definition(Id(target)), None),
            Step::From { label, target } => {
                (self.of_definition(Id(target)), Some((Relation::Objects, Id(label))))
            }
            Step::Userset { label, target } | Step::Groups { label, target } => {
                (self.of_definition(Id(target)), Some((Relation::Shares, Id(label))))
            }
        };
        self.gates[from].readers.push(Wire { to, through });
        Ok(())
    }

    /// An intersection reads all its operands, and an exclusion only its base.
    fn operator(&mut self, step: Step, operands: Vec<usize>) -> Result<usize, Damaged> {
        let to = self.gates.len();
        let (rule, read) = match (step, &operands[..]) {
            (Step::All { .. }, all) => (Rule::All(all.to_vec()), all),
            (_, &[base, subtracted]) => (Rule::But { base, subtracted }, &operands[..1]),
            _ => return Err(Damaged),
        };
        read.iter().for_each(|&it| self.gates[it].readers.push(Wire { to, through: None }));
        Ok(self.open(Gate { rule, ..Gate::default() }))
    }
}
