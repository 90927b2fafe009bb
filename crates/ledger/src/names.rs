//! Interns names as ids, and frees an id by reference counting once no edge mentions it.
//!
//! A new name gets the lowest id that is not in use. That depends only on the edges, so a node
//! that starts from a snapshot chooses the same ids as one that applied the whole log.

use std::collections::BTreeMap;

use inforce_index::{Edge, Id, Relation, Space, View};

/// For each space, how many times edges mention each id.
pub(crate) type Mentions = [Vec<u32>; Space::ALL.len()];

#[derive(Default)]
pub(crate) struct Names([Ids; Space::ALL.len()]);

#[derive(Default)]
struct Ids {
    /// How many ids come before those in `mentions`. It is 0 for the ledger's own names.
    skipped: u32,
    /// How many times edges mention each id.
    mentions: Vec<u32>,
    /// The sum of `mentions`.
    total: u64,
    free: FreeIds,
}

/// Bits, in the words that have any. Taking 500,000 ids from a heap missed the CPU's cache for each.
#[derive(Default)]
struct FreeIds(BTreeMap<u32, u64>);

impl FreeIds {
    fn insert(&mut self, Id(id): Id) {
        *self.0.entry(id / u64::BITS).or_default() |= 1 << (id % u64::BITS);
    }

    fn take_lowest(&mut self) -> Option<Id> {
        let mut first = self.0.first_entry()?;
        let bit = first.get().trailing_zeros();
        let id = Id(first.key() * u64::BITS + bit);
        *first.get_mut() ^= 1 << bit;
        if *first.get() == 0 {
            first.remove();
        }
        Some(id)
    }
}

impl Names {
    pub(crate) fn of(mentions: Mentions) -> Self {
        Self(mentions.map(|mentions| {
            let unused = (0..).zip(&mentions).filter(|&(_, &count)| count == 0);
            let mut free = FreeIds::default();
            unused.for_each(|(id, _)| free.insert(Id(id)));
            let total = mentions.iter().copied().map(u64::from).sum();
            Ids { skipped: 0, mentions, total, free }
        }))
    }

    /// Names that can only [`take`](Self::take) ids which `view` has never used, for a batch that
    /// is merely previewed.
    pub(crate) fn beyond(view: View<'_>) -> Self {
        Self(Space::ALL.map(|space| Ids { skipped: view.id_limit(space), ..Ids::default() }))
    }

    /// A copy, up to the last id in use, so that it is the same on every node.
    pub(crate) fn mentions(&self) -> Mentions {
        self.0.each_ref().map(|Ids { mentions, .. }| {
            let end = mentions.iter().rposition(|&count| count > 0).map_or(0, |last| last + 1);
            mentions[..end].to_vec()
        })
    }

    /// Takes the lowest unused id. The taker holds one mention of it, and must release that.
    pub(crate) fn take(&mut self, space: Space) -> Id {
        let Ids { skipped, mentions, total, free } = self.ids(space);
        *total += 1;
        let id = free.take_lowest().unwrap_or_else(|| {
            mentions.push(0);
            Id(mentions.len() as u32 - 1)
        });
        mentions[id.0 as usize] = 1;
        Id(*skipped + id.0)
    }

    pub(crate) fn mention_all(&mut self, edge: Edge) {
        for (space, id) in mentioned_by(edge) {
            let ids = self.ids(space);
            ids.mentions[id.0 as usize] += 1;
            ids.total += 1;
        }
    }

    /// How many times edges mention any name.
    pub(crate) fn mention_count(&self) -> u64 {
        self.0.iter().map(|ids| ids.total).sum()
    }

    pub(crate) fn mentions_of(&self, space: Space, id: Id) -> u32 {
        self.0[space as usize].mentions[id.0 as usize]
    }

    /// Drops one mention, and says whether it was the last, which frees the id.
    pub(crate) fn release(&mut self, space: Space, id: Id) -> bool {
        let Ids { mentions, total, free, .. } = self.ids(space);
        *total -= 1;
        let count = &mut mentions[id.0 as usize];
        *count -= 1;
        if *count == 0 {
            free.insert(id);
        }
        *count == 0
    }

    fn ids(&mut self, space: Space) -> &mut Ids {
        &mut self.0[space as usize]
    }
}

/// The names that an edge keeps in use.
pub(crate) fn mentioned_by(edge: Edge) -> impl Iterator<Item = (Space, Id)> {
    use Space::{Action, Resource, Subject};
    let spaces: &[Space] = match edge.relation {
        Relation::Grants => &[Subject, Resource, Action],
        Relation::Holders => &[Resource, Subject, Action],
        Relation::Suspended | Relation::Departures => &[Subject],
        Relation::Groups | Relation::Members => &[Subject, Subject],
        Relation::Roles | Relation::Actions => &[Action, Action],
        Relation::Parents | Relation::Children => &[Resource, Resource],
        Relation::Objects
        | Relation::Usersets
        | Relation::Links
        | Relation::Nestings
        | Relation::Users
        | Relation::Shares
        | Relation::Tombstones => &[Subject, Action, Subject],
        Relation::Plan => &[Action],
        Relation::Clock | Relation::Departing | Relation::Traits => &[],
        Relation::Text => &[Action, Action],
    };
    // The target of a text's edge is only a number.
    let second = if edge.relation == Relation::Text { edge.action } else { edge.to };
    spaces.iter().copied().zip([edge.from, second, edge.action])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lowest_free_id_is_taken_first_and_each_only_once() {
        let mut names = Names::default();
        (0..5_000).for_each(|id| assert_eq!(names.take(Space::Subject), Id(id)));
        for id in [4_000, 64, 0, 127, 63, 128, 1] {
            assert!(names.release(Space::Subject, Id(id)));
        }
        for mut names in [Names::of(names.mentions()), names] {
            let taken = [(); 9].map(|()| names.take(Space::Subject).0);
            assert_eq!(taken, [0, 1, 63, 64, 127, 128, 4_000, 5_000, 5_001]);
        }
    }
}
