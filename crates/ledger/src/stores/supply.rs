//! Relations whose tuples live in the application's rows, and come with each question.
//!
//! Each label of a *supplied* relation has a [mark](Edge::supplied) and no tuple. A check that needs
//! such a tuple and was not given it fails, since taking it to be absent could hide a block.

use std::collections::BTreeSet;

use inforce_index::{Edge, Id, View};
use inforce_model::Plan;

use super::{Label, Store, Stores};
use crate::objection::unless;
use crate::{Hazard, Ledger};

impl Stores {
    /// The labels of `relation`, which is spelled `type#relation`.
    pub(crate) fn labels_of(&self, store: &Store, relation: &str) -> impl Iterator<Item = u32> {
        store
            .labels
            .iter()
            .copied()
            .filter(move |id| relation_of(&self.labels[id].name) == relation)
    }

    /// The relations of `store` that are supplied.
    pub(crate) fn supplied(&self, store: &Store) -> BTreeSet<String> {
        let labels = store.labels.iter().map(|id| &self.labels[id]).filter(|it| it.is_supplied);
        labels.map(|it| relation_of(&it.name).to_owned()).collect()
    }

    /// Learns from a snapshot's index which labels are supplied, and which stores are closed.
    pub(crate) fn recall_supplied(&mut self, view: View<'_>) {
        self.recall_closed(view);
        let marked =
            self.labels.keys().copied().filter(|&id| view.contains(Edge::supplied(Id(id))));
        Vec::from_iter(marked).iter().for_each(|id| self.labels[id].is_supplied = true);
        self.by_id.clone().values().for_each(|store| self.note_blocks_of_rows(store));
    }

    /// Works out which labels of `store` may block rows, after any change to its labels.
    pub(crate) fn note_blocks_of_rows(&mut self, store: &Store) {
        let labels = store.labels.iter().map(|id| &self.labels[id]);
        let links = labels.filter(|it| it.is_supplied && it.can_deny);
        let types = BTreeSet::from_iter(links.map(user_type));
        for id in &store.labels {
            let label = &self.labels[id];
            let may_block_rows = label.can_deny && types.contains(&type_of(&label.name));
            if may_block_rows != label.may_block_rows {
                self.labels[id].may_block_rows = may_block_rows;
            }
        }
    }

    /// Refuses a model under which a supplied relation would no longer fit in a column.
    pub(super) fn may_supply_under(&self, store: &Store, plan: &Plan) -> Result<(), Hazard> {
        let fit = self.supplied(store).iter().all(|relation| fits_a_column(plan, relation));
        unless(!fit, Hazard::CannotSupply)
    }
}

impl Ledger {
    /// Whether some application's rows may block objects of this type by name.
    pub fn rows_may_block(&self, kind: &str) -> bool {
        let mut labels = self.stores.labels.values();
        labels.any(|it| it.is_supplied && it.can_deny && !it.is_dead && user_type(it) == kind)
    }

    pub(super) fn may_supply(&self, store: &Store, relation: &str) -> Result<(), Hazard> {
        let model = store.model(None).ok_or(Hazard::NoModel)?;
        let labels = Vec::from_iter(self.stores.labels_of(store, relation).map(Id));
        let is_bound = labels.iter().any(|id| self.stores.is_bound(Id(store.stored_label(id.0))));
        let fits = !labels.is_empty() && fits_a_column(model.plan(), relation);
        unless(is_bound || !fits, Hazard::CannotSupply)?;
        unless(labels.iter().any(|&id| self.names.has_tuples(id)), Hazard::HasTuples)
    }
}

/// The `type#relation` of a label.
pub(crate) fn relation_of(label: &str) -> &str {
    label.split_once('@').map_or(label, |(relation, _)| relation)
}

/// The type of the users of a label's tuples.
pub(crate) fn user_type(label: &Label) -> String {
    type_of(label.name.split_once('@').map_or("", |(_, kind)| kind))
}

/// The type that a label or a kind of user starts with.
fn type_of(name: &str) -> String {
    name.split('#').next().unwrap_or(name).to_owned()
}

/// A column has room for an id, but for no wildcard and no condition.
fn fits_a_column(plan: &Plan, relation: &str) -> bool {
    let mut labels = plan.labels.iter().filter(|it| relation_of(&it.name) == relation);
    labels.all(|it| it.conditions.is_empty() && !it.name.ends_with(":*"))
}
