//! The receipt of a change to a store itself: a new model, or a binding.

use foldhash::HashSet;
use inforce_api::{Because, Finding, Receipt};
use inforce_index::Id;
use inforce_model::{ALL_GROUPS, Plan, Populated};

use super::Baseline;
use crate::Op;
use crate::stores::{Label, Model, Store, Stores};

/// The store whose blocks `changes` could lift all at once, by a new model or by its binding.
pub(super) fn remodelled<'a>(stores: &'a Stores, changes: &[Op<'_>]) -> Option<&'a Store> {
    match *changes {
        [
            Op::WriteModel { store, .. }
            | Op::RollBackModel { store, .. }
            | Op::Bind { store, .. }
            | Op::BindGroups { store, relation: None },
        ] => stores.find(store),
        _ => None,
    }
}

impl Baseline {
    /// No search could list the checks that a model or a binding changes, so they are `unchecked`.
    /// They spoil the verdict only if they may let in somebody who was kept out.
    pub(super) fn of_restructuring(&self, op: &Op<'_>) -> Receipt {
        if self.is_bound_as(op) {
            return Receipt { unchanged: vec![0], ..Receipt::default() };
        }
        if let Op::Supply { store, relation, is_supplied } = *op
            && let Some(store) = self.stores.find(store)
            && self.stores.supplied(store).contains(relation) == is_supplied
        {
            return Receipt { unchanged: vec![0], ..Receipt::default() };
        }
        let is_evident = match op {
            Op::CreateStore { .. } | Op::DeleteStore { .. } | Op::RetireModel { .. } => true,
            Op::SetClosed { .. } => true,
            Op::WriteModel { .. } | Op::RollBackModel { .. } => {
                let store = remodelled(&self.stores, std::slice::from_ref(op));
                store.is_none_or(|it| self.populated(it).next().is_none())
            }
            _ => false,
        };
        Receipt {
            changed: 1,
            unchecked: Vec::from_iter((!is_evident).then_some(0)),
            now_allowed: Vec::from_iter(self.lifted_by(op)),
            ..Receipt::default()
        }
    }

    /// Whether `op` asks for the binding that its store has already, or lacks already.
    fn is_bound_as(&self, op: &Op<'_>) -> bool {
        let (store, wanted) = match *op {
            Op::Bind { store, relation, prefix } => (store, Some((relation, prefix))),
            Op::BindGroups { store, relation } => (store, relation.map(|it| (it, ALL_GROUPS))),
            _ => return false,
        };
        let bound = self.stores.find(store).and_then(|it| self.stores.bound_groups(it));
        let bound = bound.as_ref().filter(|it| !it.is_ending);
        bound.map(|it| (&*it.relation, it.prefix.as_deref().unwrap_or(ALL_GROUPS))) == wanted
    }

    /// The labels of the remodelled `store` that have tuples, or may have them in an application's rows.
    fn populated<'a>(&'a self, store: &'a Store) -> impl Iterator<Item = &'a Label> {
        let label = |id| &self.stores.labels[id];
        let supplied = store.labels.iter().map(label).filter(|it| it.is_supplied);
        self.labels_in_use.iter().map(label).chain(supplied)
    }

    /// A relation that may lose a restriction.
    fn lifted_by(&self, op: &Op<'_>) -> Option<Finding> {
        if let Op::Supply { store, relation, is_supplied: false } = *op {
            let mut labels = self.stores.labels_of(self.stores.find(store)?, relation);
            return labels.any(|id| self.stores.labels[&id].can_deny).then(|| Finding::bare(0));
        }
        let store = remodelled(&self.stores, std::slice::from_ref(op))?;
        let labels = || self.populated(store);
        let model = store.model(None).filter(|_| labels().next().is_some())?;
        if let Op::Bind { relation, .. } = *op {
            let bound = format!("group#{relation}@");
            let is_bound = |id: &Id| self.stores.label_in(store, *id).name.starts_with(&bound);
            let lifts = store.binding.is_none()
                && labels().any(|it| it.can_deny)
                && store.models().flat_map(Model::lifting).any(is_bound);
            return lifts.then(|| Finding::bare(0));
        }
        let conditional = labels().filter(|it| it.has_conditions).map(|it| it.name.as_str());
        let conditional = HashSet::from_iter(conditional);
        let mut in_use = HashSet::from_iter(labels().map(|it| it.name.as_str()));
        let old = Populated::new(model.plan(), |it| in_use.contains(it));
        let plan = if let Op::WriteModel { definition, .. } = op {
            &Plan::compile(definition).ok()?
        } else if let Op::RollBackModel { .. } = op {
            store.models().nth(1)?.plan()
        } else {
            for id in self.stores.copy_of(store)?.labels {
                in_use.remove(self.stores.label_in(store, Id(id)).name.as_str());
            }
            model.plan()
        };
        let new = Populated::new(plan, |it| in_use.contains(it));
        let by = old.first_lifted(&new, |it| conditional.contains(it))?.to_owned();
        let because =
            Because::Excluded { model: model.id(), by, tuples: Vec::new(), tombstones: Vec::new() };
        Some(Finding { because: Some(because), ..Finding::bare(0) })
    }
}
