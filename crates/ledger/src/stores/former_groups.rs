//! Keeps the rows that block a renamed group's old name blocking those who join it later.
//!
//! The group keeps a tombstone of being in each name that it has had. A model in which groups contain
//! groups reads that. For the sake of any other, each new member gets such tombstones of her own.

use std::collections::BTreeSet;

use inforce_index::{Edge, Id, Relation, View};

use super::{MembershipCopy, Store, Stores};

/// Whoever joins a group that has had more names is suspended instead.
pub(crate) const MAX_FORMER_NAMES: usize = 16;

impl Stores {
    /// Whether the rows of `store` may block groups, under a model that reads no group in a group.
    pub(crate) fn misses_former_names(&self, store: &Store) -> bool {
        self.copy_of(store).is_some_and(|&MembershipCopy { labels: [users, nesting], .. }| {
            self.label_in(store, Id(users)).may_block_rows
                && store.models.iter().any(|it| !it.label_ids().contains(&nesting))
        })
    }

    /// The copies of the memberships that such a store reads.
    pub(crate) fn missing_former_names(&self) -> impl Iterator<Item = &MembershipCopy> {
        self.copies.values().filter(|copy| {
            let [users, _] = copy.labels;
            !copy.is_ending()
                && self.labels[&users].may_block_rows
                && self.readers(Id(users)).any(|it| self.misses_former_names(it))
        })
    }
}

impl MembershipCopy {
    /// The names that `group` has had, with some `recent` ones that `view` lacks, unless they are too many.
    pub(crate) fn former_names(
        &self,
        view: View<'_>,
        group: Option<Id>,
        recent: &[Id],
    ) -> Option<BTreeSet<Id>> {
        let above =
            |group| view.run_from(Edge::link(Relation::Nestings, group, Id(self.labels[1])));
        let stored =
            group.into_iter().flat_map(above).filter(|it| view.contains(it.at_home().tombstone()));
        let stored = stored.map(|it| it.action).take(MAX_FORMER_NAMES + 1);
        let former = BTreeSet::from_iter(stored.chain(recent.iter().copied()));
        (former.len() <= MAX_FORMER_NAMES).then_some(former)
    }
}
