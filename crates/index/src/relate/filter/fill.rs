//! Walks up from the user, and finds on which objects each gate of a network holds.
//!
//! Without exclusions, truth only rises, so one worklist settles every gate, through any cycle. The
//! gates above an exclusion take *rounds*. The first takes all that is subtracted to be undecided,
//! unless that is settled already, and each later one takes it from the round before. They end when
//! nothing changes, at the well-founded semantics that a check's circuit has too.

use foldhash::HashMap;

use super::network::{Network, Rule, Seed, Wire};
use super::{Budget, UNSTORED, after};
use crate::relate::conditions::Conditions;
use crate::relate::{Scope, Source, Spellings, Stop, Truth};
use crate::{Edge, Id, Relation, Space};

/// Where a gate is `Yes` or `Undecided`. Everywhere else it is `No`.
pub(super) type Objects = HashMap<Id, Truth>;

/// So many units of a condition's work take about as long as one read.
const CONDITION_UNITS_PER_READ: usize = 8;

#[derive(Clone, Copy)]
pub(super) struct Asker<'a> {
    pub(super) id: Id,
    /// That of the wildcard of its type, if any tuple names that.
    pub(super) wildcard: Option<Id>,
    /// The other subjects that are the same person, and their blocks.
    pub(super) others: &'a [Id],
    pub(super) spellings: &'a Spellings,
}

/// The objects of each gate.
pub(super) fn sets<S: Source>(
    network: &Network<'_, S>,
    scope: Scope<'_>,
    asker: Asker,
    budget: &mut Budget,
) -> Result<Vec<Objects>, Stop> {
    let mut filler = Filler {
        network,
        scope,
        asker,
        budget,
        sets: vec![Objects::default(); network.gates.len()],
        is_late: above_exclusions(network),
        last_round: None,
        risen: Vec::new(),
    };
    filler.pass(false)?;
    let subtracted = Vec::from_iter(network.gates.iter().filter_map(|gate| match gate.rule {
        Rule::But { subtracted, .. } => Some(subtracted),
        _ => None,
    }));
    while !subtracted.is_empty() {
        filler.pass(true)?;
        let Filler { sets, is_late, last_round, .. } = &mut filler;
        let is_same =
            |gate: usize| last_round.as_ref().is_some_and(|last| last[gate] == sets[gate]);
        if subtracted.iter().all(|&gate| !is_late[gate] || is_same(gate)) {
            break;
        }
        let take = |(set, &is_late)| if is_late { std::mem::take(set) } else { Objects::default() };
        *last_round = Some(sets.iter_mut().zip(&*is_late).map(take).collect());
    }
    Ok(filler.sets)
}

/// Whether each gate is an exclusion, or depends on one.
fn above_exclusions<S>(Network { gates, .. }: &Network<'_, S>) -> Vec<bool> {
    let mut is_above = vec![false; gates.len()];
    let exclusions = (0..gates.len()).filter(|&it| matches!(gates[it].rule, Rule::But { .. }));
    let mut unvisited = Vec::from_iter(exclusions);
    while let Some(gate) = unvisited.pop() {
        if !std::mem::replace(&mut is_above[gate], true) {
            unvisited.extend(gates[gate].readers.iter().map(|wire| wire.to));
        }
    }
    is_above
}

struct Filler<'a, 'n, S> {
    network: &'a Network<'n, S>,
    scope: Scope<'a>,
    asker: Asker<'a>,
    budget: &'a mut Budget,
    sets: Vec<Objects>,
    /// Whether each gate is filled in rounds.
    is_late: Vec<bool>,
    last_round: Option<Vec<Objects>>,
    /// The gates and objects whose readers have yet to be told.
    risen: Vec<(usize, Id)>,
}

impl<S: Source> Filler<'_, '_, S> {
    /// Fills the gates that are `late`, or else the others. Those must be empty.
    fn pass(&mut self, late: bool) -> Result<(), Stop> {
        let gates = &self.network.gates;
        self.budget.spend(gates.len())?;
        for (place, gate) in gates.iter().enumerate() {
            if self.is_late[place] == late {
                gate.seeds.iter().try_for_each(|&seed| self.sow(place, seed))?;
            } else if late && gate.readers.iter().any(|wire| self.is_late[wire.to]) {
                self.risen.extend(self.sets[place].keys().map(|&object| (place, object)));
            }
        }
        while let Some((gate, object)) = self.risen.pop() {
            for &wire in &gates[gate].readers {
                if self.is_late[wire.to] == late {
                    self.pass_on(wire, object, self.truth(gate, object))?;
                }
            }
        }
        Ok(())
    }

    fn sow(&mut self, gate: usize, seed: Seed) -> Result<(), Stop> {
        let Asker { id, wildcard, others, spellings } = self.asker;
        let first = match seed {
            Seed::Own => {
                self.raise(gate, id, Truth::Yes);
                others.iter().for_each(|&other| self.raise(gate, other, Spellings::TRUTH));
                None
            }
            Seed::Direct(label) => {
                let first = |of| Edge::link(Relation::Objects, of, label);
                for other in spellings.with(label) {
                    self.follow(gate, first(other), Spellings::TRUTH)?;
                }
                Some(first(id))
            }
            Seed::Wildcard(label) => wildcard.map(|id| Edge::link(Relation::Shares, id, label)),
        };
        first.map_or(Ok(()), |first| self.follow(gate, first, Truth::Yes))
    }

    /// Tells the reader at the end of `wire` that its operand has risen to `truth` on `object`.
    fn pass_on(
        &mut self,
        Wire { to, through }: Wire,
        object: Id,
        truth: Truth,
    ) -> Result<(), Stop> {
        if let Some((relation, label)) = through {
            return self.follow(to, Edge::link(relation, object, label), truth);
        }
        let truth = match &self.network.gates[to].rule {
            Rule::Any => truth,
            Rule::All(operands) => {
                self.budget.spend(operands.len() / 4)?;
                operands.iter().fold(truth, |all, &it| all.and(self.truth(it, object)))
            }
            &Rule::But { base, subtracted } => {
                self.truth(base, object).and(self.assumed(subtracted, object).not())
            }
        };
        self.raise(to, object, truth);
        self.budget.spend(1)
    }

    /// Raises `gate` on the object of each tuple of `first`'s label and user, who counts as `truth`.
    fn follow(&mut self, gate: usize, mut first: Edge, truth: Truth) -> Result<(), Stop> {
        let Network { source, model, .. } = *self.network;
        self.budget.spend(1)?;
        if first.from >= UNSTORED {
            return Ok(());
        }
        let record = source.record(Space::Subject, first.from)?;
        while let Some(edge) = source.seek(record, first)?.filter(|it| it.to == first.to) {
            first = after(edge);
            let tuple = edge.at_home();
            let home =
                if tuple == edge { record } else { source.record(Space::Subject, tuple.from)? };
            // Each condition has the budget that a check would give it.
            let mut conditions = Conditions::under(model, self.scope);
            match conditions.holds(source, home, tuple)? {
                Truth::Failed => return Err(conditions.failure().into()),
                holds => self.raise(gate, edge.action, truth.and(holds)),
            }
            self.budget.spend(1 + conditions.spent() / CONDITION_UNITS_PER_READ)?;
        }
        Ok(())
    }

    fn raise(&mut self, gate: usize, object: Id, truth: Truth) {
        if truth == Truth::No {
            return;
        }
        let so_far = self.sets[gate].entry(object).or_insert(Truth::No);
        if truth > *so_far {
            *so_far = truth;
            if !self.network.gates[gate].readers.is_empty() {
                self.risen.push((gate, object));
            }
        }
    }

    fn truth(&self, gate: usize, object: Id) -> Truth {
        self.sets[gate].get(&object).copied().unwrap_or(Truth::No)
    }

    /// What this round takes a gate to be, where an exclusion subtracts it.
    fn assumed(&self, gate: usize, object: Id) -> Truth {
        match &self.last_round {
            _ if !self.is_late[gate] => self.truth(gate, object),
            Some(last) => last[gate].get(&object).copied().unwrap_or(Truth::No),
            None => Truth::Undecided,
        }
    }
}
