//! The blocks that reach somebody through a membership, and that its end would lift.

use foldhash::{HashMap, HashSet};
use inforce_index::{Edge, Id, Relation, Space, View};
use inforce_model::Object;

use crate::{Ledger, StoredTuple};

impl Ledger {
    /// For each member that it is given, the tombstones that keep up her blocks once she has left
    /// `group`. There are some wherever the safeguard would refuse an administrator's `leave`.
    pub fn tombstones_for_leaving<'a>(
        &'a self,
        group: &'a str,
    ) -> impl FnMut(&str) -> Vec<StoredTuple> + 'a {
        let pin = self.has_bound_stores().then(|| self.pin());
        let view = self.index.view();
        let mut blocking_labels = HashMap::default();
        move |member| {
            let id = |name| view.id(Space::Subject, name);
            let Some(pin) = &pin else { return Vec::new() };
            let Some((from, to)) = id(member).zip(id(group)) else { return Vec::new() };
            let membership = Edge::link(Relation::Groups, from, to);
            let mut tuples = self.stores.bound_tuples(membership, [member, group]);
            tuples.retain(|&tuple| {
                let may_block = || {
                    let mut steps = usize::MAX;
                    self.may_block(
                        pin.reverse.view(),
                        tuple.to,
                        to,
                        &mut HashSet::default(),
                        &mut steps,
                    )
                };
                self.stores.can_deny(tuple)
                    && view.contains(tuple)
                    && *blocking_labels.entry(tuple.to).or_insert_with(may_block)
            });
            let tombstone = |tuple: Edge| {
                let stored = pin.stored_in(self.stores.readers(tuple.to).next()?, tuple);
                Some(StoredTuple { is_tombstone: true, ..stored })
            };
            tuples.into_iter().filter_map(tombstone).collect()
        }
    }

    /// The tombstones by which the rows that block the group `old` block whoever is in `new`, now or
    /// later.
    pub fn tombstones_for_renaming(&self, old: &str, new: &str) -> Vec<StoredTuple> {
        let nesting = |label: u32| {
            let store = self.stores.readers(Id(label)).next()?;
            let relation = self.stores.bound_relation(store)?;
            let [old, new] = [old, new].map(|it| Object::of_subject("group", it));
            Some(StoredTuple {
                store: store.id.clone(),
                user: format!("{new}#{relation}"),
                relation: relation.to_owned(),
                object: old.to_string(),
                expires_unix_ms: None,
                condition: None,
                can_deny: true,
                can_grant: false,
                is_bound: false,
                is_tombstone: true,
            })
        };
        let copies = self.stores.copies.values().filter(|it| !it.is_ending());
        let copies =
            copies.filter(|it| it.labels.iter().any(|id| self.stores.labels[id].may_block_rows));
        copies.filter_map(|it| nesting(it.labels[1])).collect()
    }

    /// Whether a block may reach the members of `group` through their tuples of `label`, which can deny.
    pub(in crate::safeguards) fn may_block<'a>(
        &'a self,
        reverse: View<'_>,
        label: Id,
        group: Id,
        seen: &mut HashSet<(&'a str, Id)>,
        steps: &mut usize,
    ) -> bool {
        let marks = &self.stores.labels[&label.0];
        marks.denies_at_home
            || marks.may_block_rows
            || self.carries_block(reverse, label, group, seen, steps)
    }
}
