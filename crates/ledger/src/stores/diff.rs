//! Compares a store's newest model with a proposed one, on the tuples as they are.
//!
//! A relation whose rules are the same all the way down cannot change, and costs nothing. For each
//! of the others, every user is walked upwards under both models, and the workers' evaluator checks
//! each object that either walk finds. The work is counted, so the result is the same on every node
//! that has the time for it, and says where the count or the time ran out.

mod census;
mod proposal;
mod rules;
mod sample;

use inforce_api::{ModelDiff, RelationChange};
use inforce_index::relate::Unanswerable;
use inforce_model::Plan;

use self::census::Census;
use self::proposal::Proposal;
use self::sample::Comparison;
use crate::Pin;

/// How many examples each finding has.
const EXAMPLES: usize = 5;

impl Pin {
    /// The usual work of a comparison, in tuples read. That takes a few seconds.
    pub const DIFF_WORK: usize = 4_000_000;

    /// What `proposed` would change in `store`. Beyond about `work` tuples, or once `is_late`, it
    /// only samples.
    pub fn diff_model(
        &self,
        store: &str,
        proposed: &Plan,
        mut work: usize,
        is_late: &dyn Fn() -> bool,
    ) -> Result<ModelDiff, Unanswerable> {
        let store = self.store(store)?;
        let present = store.model(None).ok_or(Unanswerable::NoModel)?;
        let plans = [present.plan(), proposed];
        let (changed, unchanged) = rules::split_relations(plans);
        let census = Census::take(self, store, plans);
        let sides = plans.map(|plan| Proposal::new(self, store, plan));
        let mut relations = Vec::new();
        for (nth, &name) in changed.iter().enumerate() {
            let change = match plans.map(|plan| plan.definition(name)) {
                [None, _] => RelationChange::Added,
                [_, None] => RelationChange::Removed,
                _ => RelationChange::Changed,
            };
            // What one relation does not need is left to the next.
            let share = work / (changed.len() - nth);
            let (diff, spent) = Comparison::new(&sides, name, change, share, is_late).run(&census);
            work = work.saturating_sub(spent);
            relations.push(diff);
        }
        Ok(ModelDiff {
            position: self.position,
            model: present.id(),
            is_sampled: relations.iter().any(|it| it.users_compared < it.users),
            relations,
            unchanged: unchanged.into_iter().map(str::to_owned).collect(),
            orphans: census.orphans.into_values().collect(),
        })
    }
}
