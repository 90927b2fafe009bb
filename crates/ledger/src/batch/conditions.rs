//! The steps that keep conditions in the index: those that a model admits, and those of tuples.

use foldhash::HashSet;
use inforce_api::FactKind;
use inforce_index::relate::plan::{self, ModelNumber};
use inforce_index::relate::{Terms, text};
use inforce_index::{Edge, Id, Relation, Space};
use inforce_model::Plan;

use super::{Batch, Step, keep_the_last};
use crate::Effects;
use crate::effects::Implication;

impl Batch<'_> {
    /// Writes which conditions a model admits on each of its `labels`, and returns the new records.
    pub(super) fn admit_conditions(
        &mut self,
        model: ModelNumber,
        plan: &Plan,
        labels: &[u32],
    ) -> Vec<u32> {
        let mut records = Vec::new();
        for (label, &id) in plan.labels.iter().zip(labels) {
            for name in &label.conditions {
                let record = plan::condition_name(model, Id(id), name);
                records.push(self.write_text(&record, &plan.conditions[name]).0);
            }
            if !label.is_unconditional {
                records.push(self.demand_condition(model, Id(id)).0);
            }
        }
        records.sort_unstable();
        records.dedup();
        records
    }

    /// Returns the record which says that `model` admits `label` only with a condition.
    pub(super) fn demand_condition(&mut self, model: ModelNumber, label: Id) -> Id {
        let record = self.built_id(Space::Action, &plan::demand_name(model, label));
        self.fill(record, [plan::ANCHOR]);
        record
    }

    /// What follows for the terms of tuples from the `last` step on each. So whatever removes a
    /// tuple removes its terms, and whatever writes it replaces them.
    pub(super) fn steps_of_terms(&mut self, last: &[Step]) -> Vec<Step> {
        for &Step { edge, outcome, .. } in last {
            if !self.stores.may_have_terms(edge) {
                continue;
            }
            let record = plan::terms_name(edge);
            let view = self.view;
            let old = view.id(Space::Action, &record);
            old.inspect(|&old| self.empty(Relation::Text, old));
            let first_written = self.steps.len();
            if let Some(&(name, context)) = self.terms.get(&edge)
                && outcome.is_some()
            {
                self.write_text(&record, Terms::new(name, context).text());
            }
            // Equal pieces have one id, so no context is read.
            let written = self.steps[first_written..].iter().map(|step| step.edge);
            let had = old.into_iter().flat_map(|old| view.edges(Relation::Text, old));
            if outcome.is_some() && view.contains(edge) && !written.eq(had) {
                self.reconditioned.push(edge);
            }
        }
        let mut steps = std::mem::take(&mut self.steps);
        keep_the_last(&mut steps);
        steps
    }

    /// To whoever follows the audit trail, a live tuple that gets other terms goes and then comes.
    pub(super) fn imply_rewrites(&self, changed: &[(Edge, bool)], effects: &mut Effects) {
        let buried = changed.iter().map(|it| it.0).filter(|it| it.relation == Relation::Tombstones);
        let buried = HashSet::from_iter(buried);
        let is_live =
            |it: Edge| !buried.contains(&it.tombstone()) && !self.view.contains(it.tombstone());
        for &edge in self.reconditioned.iter().filter(|&&it| is_live(it)) {
            let implication = |added| Implication { kind: FactKind::Tuple, edge, added };
            effects.implied.extend([false, true].map(implication));
        }
    }

    pub(super) fn write_text(&mut self, record: &str, text: &str) -> Id {
        let owner = self.built_id(Space::Action, record);
        for (nth, piece) in (0..).zip(text::pieces(text)) {
            let piece = self.built_id(Space::Action, &piece);
            self.add(text::edge(owner, nth, piece));
        }
        owner
    }
}
