//! Ends a batch without committing it, so that a receipt reads the very steps that the ledger takes.

use std::collections::{BTreeMap, BTreeSet};

use inforce_index::relate::Terms;
use inforce_index::{Edge, Id, Pinned, Relation};

use super::{Batch, FreshNames, Mode, PRESENT, Step, UNASKED};
use crate::Op;
use crate::reads::prefetched;
use crate::stores::Stores;

/// What a batch would do.
pub(crate) struct Preview<'a> {
    pub(crate) stores: &'a Stores,
    /// The steps that the changes took, in order.
    pub(crate) asked: Vec<Step>,
    /// The last step on each edge, with mirrors and terms, sorted by edge.
    pub(crate) last: Vec<Step>,
    /// The sets whose old edges are all gone, though `last` does not list them.
    pub(crate) ended_sets: BTreeMap<(Relation, Id), u32>,
    /// For each change, whether it altered anything when its turn came.
    pub(crate) altered: Vec<bool>,
    /// Names that the state does not have yet.
    pub(crate) fresh: FreshNames<'a>,
    /// Each subject that a `revoke_all` emptied, after that change's index.
    pub(crate) offboarded: Vec<(u32, Id)>,
}

impl<'a> Batch<'a> {
    /// What [`extend`](Self::extend) would do.
    pub(crate) fn preview(
        mut self,
        ops: &[Op<'a>],
        unix_ms: u64,
        reverse: impl FnOnce() -> Pinned,
    ) -> Preview<'a> {
        self.mode = Mode::Preview;
        self.extend(ops, unix_ms, reverse);
        let asked = self.steps.iter().filter(|step| step.change != UNASKED).copied().collect();
        let altered = self.altered(ops);
        let mut last = self.last_steps();
        last.sort_by_key(|step| step.edge);
        let Self { stores, fresh, offboarded, ended_sets, .. } = self;
        Preview { stores, asked, last, ended_sets, altered, fresh, offboarded }
    }

    /// Replays the steps on each edge. Of one change's steps on an edge, only the last counts.
    fn altered(&mut self, ops: &[Op<'_>]) -> Vec<bool> {
        self.spell_out_endings();
        // What no change asked for came first.
        self.steps.sort_by_key(|step| (step.edge, step.change != UNASKED, step.change));
        let mut altered = vec![false; ops.len()];
        let mut stored = self.view.expiries();
        let by_edge = self.steps.chunk_by(|one, other| one.edge == other.edge);
        let owner = |steps: &&[Step]| (steps[0].edge.relation.space(), steps[0].edge.from);
        for steps in prefetched(self.view, by_edge, owner) {
            let edge = steps[0].edge;
            let expiry = stored(edge);
            let exists = self.was_there(edge, expiry);
            // A step on a tombstone does not say how long it lasts.
            let expiry = if edge.relation == Relation::Tombstones { PRESENT } else { expiry };
            let mut presence = expiry.filter(|_| exists);
            let mut terms = None;
            for of_one_change in steps.chunk_by(|one, other| one.change == other.change) {
                let Step { outcome, change, .. } = of_one_change[of_one_change.len() - 1];
                if change == UNASKED {
                    presence = outcome;
                    continue;
                }
                if edge.relation == Relation::Tombstones
                    && outcome.is_some()
                    && !self.exists_after(self.stores.tuple_of(edge), change)
                {
                    continue;
                }
                let written = terms_in(&ops[change as usize]).filter(|_| outcome.is_some());
                let is_tuple = matches!(edge.relation, Relation::Objects | Relation::Usersets);
                // A stored context may be long, so it is read only if nothing else differs.
                let old = || terms.unwrap_or_else(|| self.terms_before(edge).filter(|_| exists));
                altered[change as usize] |= outcome != presence || (is_tuple && written != old());
                presence = outcome;
                terms = Some(written);
            }
        }
        altered
    }

    /// Gives each change that ended a set the steps that tell what it altered: one on each edge of the
    /// set that has other steps, and one on the first that has none.
    fn spell_out_endings(&mut self) {
        let ender = |edge: Edge| self.ended_sets.get(&(edge.relation, edge.from)).copied();
        let stepped = self.steps.iter().map(|step| step.edge).filter(|&it| ender(it).is_some());
        let stepped = BTreeSet::from_iter(stepped);
        let others = self.ended_sets.keys().filter_map(|&(relation, owner)| {
            self.view.edges(relation, owner).find(|edge| !stepped.contains(edge))
        });
        let steps = stepped.iter().copied().chain(others).filter_map(|edge| {
            Some(Step { edge, outcome: None, change: ender(edge)?, is_spelled: false })
        });
        self.steps.extend(steps);
    }

    /// Whether `edge` is there once that change has had its turn. The steps are sorted by edge.
    fn exists_after(&self, edge: Edge, change: u32) -> bool {
        let from = &self.steps[self.steps.partition_point(|step| step.edge < edge)..];
        let on_edge = &from[..from.partition_point(|step| step.edge == edge)];
        let last = on_edge
            [..on_edge.partition_point(|it| it.change == UNASKED || it.change <= change)]
            .last();
        last.map_or_else(|| self.view.contains(edge), |step| step.outcome.is_some())
    }

    fn terms_before(&self, edge: Edge) -> Option<Terms> {
        let read = || Terms::read(&self.view, edge).expect("the index is intact");
        self.stores.may_have_terms(edge).then(read)?
    }
}

fn terms_in(op: &Op<'_>) -> Option<Terms> {
    let Op::WriteTuple { condition: Some((name, context)), .. } = *op else { return None };
    Some(Terms::new(name, context))
}
