//! The steps that keep conditions in the index: those that a model admits, and those of tuples.

use inforce_index::relate::plan::{self, ModelNumber};
use inforce_index::relate::{Terms, text};
use inforce_index::{Id, Relation, Space};
use inforce_model::Plan;

use super::{Batch, Step, keep_the_last};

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
                let record = self.built_id(Space::Action, &plan::demand_name(model, Id(id)));
                self.fill(record, [plan::ANCHOR]);
                records.push(record.0);
            }
        }
        records.sort_unstable();
        records.dedup();
        records
    }

    /// What follows for the terms of tuples from the `last` step on each. So whatever removes a
    /// tuple removes its terms, and whatever writes it replaces them.
    pub(super) fn steps_of_terms(&mut self, last: &[Step]) -> Vec<Step> {
        for &Step { edge, outcome, .. } in last {
            if !self.stores.may_have_terms(edge) {
                continue;
            }
            let record = plan::terms_name(edge);
            if let Some(old) = self.view.id(Space::Action, &record) {
                self.empty(Relation::Text, old);
            }
            if let Some(&(name, context)) = self.terms.get(&edge)
                && outcome.is_some()
            {
                self.write_text(&record, Terms::new(name, context).text());
            }
        }
        let mut steps = std::mem::take(&mut self.steps);
        keep_the_last(&mut steps);
        steps
    }

    fn write_text(&mut self, record: &str, text: &str) -> Id {
        let owner = self.built_id(Space::Action, record);
        for (nth, piece) in (0..).zip(text::pieces(text)) {
            let piece = self.built_id(Space::Action, &piece);
            self.add(text::edge(owner, nth, piece));
        }
        owner
    }
}
