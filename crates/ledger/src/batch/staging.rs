//! A batch that is staged: the leader drafts it, the commit does its ending, and the audit trail
//! works out its effects.

use std::collections::{BTreeMap, BTreeSet};

use inforce_index::{Edge, Id, Pinned, Relation, Space};

use super::{Batch, FreshNames, Step};
use crate::Effects;
use crate::effects;
use crate::names::mentioned_by;
use crate::stage::{Ending, StagedSteps};

/// What a batch would do, whatever the edges that it has steps on are by then.
pub(crate) struct Draft<'a> {
    /// The last on each edge.
    pub(crate) steps: Vec<Step>,
    pub(crate) ended_sets: BTreeMap<(Relation, Id), u32>,
    pub(crate) reconditioned: Vec<Edge>,
    /// The names that the state lacks. No edge that is added has any.
    pub(crate) fresh: FreshNames<'a>,
}

impl<'a> Batch<'a> {
    /// Fails with the names that must be stored first.
    pub(crate) fn draft(mut self) -> Result<Draft<'a>, Vec<(Space, String)>> {
        // The names of terms are made of ids, so those of the changes themselves come first.
        self.needs_no_name(&self.steps)?;
        let steps = self.last_steps();
        self.needs_no_name(&steps)?;
        let Self { ended_sets, reconditioned, fresh, .. } = self;
        Ok(Draft { steps, ended_sets, reconditioned, fresh })
    }

    fn needs_no_name(&self, steps: &[Step]) -> Result<(), Vec<(Space, String)>> {
        let added = steps.iter().filter(|it| it.outcome.is_some());
        let names = added.flat_map(|it| mentioned_by(it.edge));
        let needed = BTreeSet::from_iter(names.filter(|it| it.1.0 >= self.view.id_limit(it.0)));
        if needed.is_empty() {
            return Ok(());
        }
        let mut needed = needed.into_iter().peekable();
        let names = self.fresh.iter().filter(|it| needed.next_if_eq(&(it.0, it.1)).is_some());
        Err(names.map(|(space, _, name)| (space, name.to_owned())).collect())
    }

    /// Takes up a batch of which all is staged but its `ending`.
    pub(crate) fn resume(&mut self, ending: &Ending, reverse: impl Fn() -> Pinned) {
        self.changes = ending.changes();
        for (relation, owner) in ending.sets() {
            self.ended_sets.insert((relation, owner), 0);
            if relation == Relation::Departures {
                let reverse = self.reverse_pin.get_or_insert_with(&reverse).clone();
                self.endings.push(effects::Ending::Departure(owner, reverse));
            }
        }
        for Step { edge, .. } in ending.steps() {
            if edge == Edge::denial(edge.from) {
                self.stores.labels[&edge.from.0].can_deny = true;
            }
        }
    }

    /// What the `staged` steps of a request with so many `changes` do to this state.
    pub(crate) fn effects_of(mut self, changes: u32, staged: &StagedSteps) -> Effects {
        self.changes = changes;
        self.reconditioned =
            staged.iter().filter(|it| it.1.is_reconditioned).map(|it| it.0).collect();
        let steps = Vec::from_iter(staged.iter().map(|(edge, it)| it.step_on(edge)));
        self.effects(&steps, &self.differences(&steps))
    }
}
