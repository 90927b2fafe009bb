//! One pass over a store's tuples, for its users and for the tuples that a model would orphan.

use std::collections::BTreeMap;

use foldhash::HashMap;
use inforce_api::Orphans;
use inforce_index::{Edge, Id, Relation};
use inforce_model::{Condition, Label, Plan};

use super::EXAMPLES;
use crate::Pin;
use crate::stores::{HOMES, Store};

/// What the pass found.
pub(super) struct Census {
    /// The users of each label's tuples, for the labels of plain users.
    pub(super) users: HashMap<Id, Vec<Id>>,
    /// By their labels' names.
    pub(super) orphans: BTreeMap<String, Orphans>,
}

impl Census {
    /// `plans` are the present model and the proposed one.
    pub(super) fn take(pin: &Pin, store: &Store, plans: [&Plan; 2]) -> Self {
        let in_plans = |id: &u32| {
            let name = &pin.stores.labels[id].name;
            (
                Id(store.stored_label(*id)),
                plans.map(|plan| plan.label(name).map(|place| &plan.labels[place])),
            )
        };
        let labels = HashMap::from_iter(store.labels.iter().map(in_plans));
        let mut census = Self { users: HashMap::default(), orphans: BTreeMap::new() };
        for tuple in HOMES.into_iter().flat_map(|home| pin.index.view().all_edges(home)) {
            let Some(&[present, proposed]) = labels.get(&tuple.to) else { continue };
            if tuple.relation == Relation::Objects {
                let users = census.users.entry(tuple.to).or_default();
                users.extend((users.last() != Some(&tuple.from)).then_some(tuple.from));
            }
            if let Some(label) = present
                && !admits(pin, plans[1], proposed, tuple)
                && admits(pin, plans[0], present, tuple)
            {
                // A tuple whose only fault is its condition goes on blocking.
                census.note_orphan(
                    (pin, store),
                    label,
                    label.can_deny && proposed.is_none(),
                    tuple,
                );
            }
        }
        census
    }

    fn note_orphan(
        &mut self,
        (pin, store): (&Pin, &Store),
        label: &Label,
        stops_blocking: bool,
        tuple: Edge,
    ) {
        if !stops_blocking && pin.is_tombstone(tuple) {
            return;
        }
        let orphans = self.orphans.entry(label.name.clone()).or_insert_with(|| Orphans {
            kind: label.name.clone(),
            tuples: 0,
            stops_blocking,
            examples: Vec::new(),
        });
        orphans.tuples += 1;
        if orphans.examples.len() < EXAMPLES && !store.hides_tuple(pin.index.view(), tuple) {
            orphans.examples.push(pin.listed(pin.stored_in(store, tuple)).tuple);
        }
    }
}

fn admits(pin: &Pin, plan: &Plan, label: Option<&Label>, tuple: Edge) -> bool {
    let Some(label) = label else { return false };
    pin.condition_of(tuple).map_or(label.is_unconditional, |it| {
        label.conditions.contains(&it.name)
            && inforce_condition::fits(Condition(&plan.conditions[&it.name]), &it.context).is_ok()
    })
}
