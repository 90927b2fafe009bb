//! Interns names as ids, and frees an id by reference counting once no edge mentions it.
//!
//! A new name gets the lowest id that is not in use. That depends only on the edges, so a node
//! that starts from a snapshot chooses the same ids as one that applied the whole log.

use std::collections::BTreeMap;

pub(crate) use inforce_index::mentioned_by;
use inforce_index::{Id, Space, View};

use crate::counts::Counts;
use crate::name_set::NameSet;

/// For each space, how many times edges mention each id.
pub(crate) type Mentions = [Counts; Space::ALL.len()];

#[derive(Default)]
pub(crate) struct Names([Ids; Space::ALL.len()]);

#[derive(Default)]
struct Ids {
    /// How many ids come before those in `mentions`. It is 0 for the ledger's own names.
    skipped: u32,
    /// How many times edges mention each id.
    mentions: Counts,
    /// The sum of `mentions`.
    total: u64,
    /// How many ids are not free.
    taken: u32,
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
    /// No id is free that has a mention, or that is `spare`.
    pub(crate) fn of(mut mentions: Mentions, spare: &NameSet) -> Self {
        for (space, id) in spare.iter() {
            let mentions = &mut mentions[space as usize];
            (mentions.len()..=id.0 as usize).for_each(|_| mentions.push(0));
        }
        let mut spaces = Space::ALL.into_iter();
        Self(mentions.map(|mentions| {
            let space = spaces.next().expect("there is a list for each");
            let mut ids = Ids::default();
            for id in (0..mentions.len() as u32).map(Id) {
                match mentions.get(id.0 as usize) {
                    0 if !spare.contains(space, id) => ids.free.insert(id),
                    count => {
                        ids.total += u64::from(count);
                        ids.taken += 1;
                    }
                }
            }
            Ids { mentions, ..ids }
        }))
    }

    /// What a fork needs: the sums, and the mentions of labels.
    pub(crate) fn fork(&self) -> Self {
        Self(Space::ALL.map(|space| {
            let Ids { ref mentions, total, taken, .. } = self.0[space as usize];
            let mentions =
                if space == Space::Action { mentions.clone() } else { Counts::default() };
            Ids { mentions, total, taken, ..Ids::default() }
        }))
    }

    /// Names that can only [`take`](Self::take) ids which `view` has never used, for a batch that
    /// is merely previewed.
    pub(crate) fn beyond(view: View<'_>) -> Self {
        Self(Space::ALL.map(|space| Ids { skipped: view.id_limit(space), ..Ids::default() }))
    }

    /// A clone, which shares their memory.
    pub(crate) fn mentions(&self) -> Mentions {
        self.0.each_ref().map(|ids| ids.mentions.clone())
    }

    /// Takes the lowest unused id. The taker holds one mention of it, and must release that.
    pub(crate) fn take(&mut self, space: Space) -> Id {
        let Ids { skipped, mentions, total, taken, free } = self.ids(space);
        *total += 1;
        *taken += 1;
        let id = free.take_lowest().unwrap_or_else(|| {
            mentions.push(0);
            Id(mentions.len() as u32 - 1)
        });
        mentions.update(id.0 as usize, |_| 1);
        Id(*skipped + id.0)
    }

    /// Adds one mention, and says whether it is the only one.
    pub(crate) fn mention(&mut self, space: Space, id: Id) -> bool {
        let Ids { mentions, total, .. } = self.ids(space);
        *total += 1;
        mentions.update(id.0 as usize, |count| count + 1) == 1
    }

    /// How many times edges mention any name.
    pub(crate) fn mention_count(&self) -> u64 {
        self.0.iter().map(|ids| ids.total).sum()
    }

    pub(crate) fn mentions_of(&self, space: Space, id: Id) -> u32 {
        self.0[space as usize].mentions.get(id.0 as usize)
    }

    /// How many ids the fullest space has given out.
    pub(crate) fn most_taken(&self) -> u32 {
        self.0.iter().map(|ids| ids.taken).fold(0, u32::max)
    }

    /// Drops one mention, and says whether it was the last.
    pub(crate) fn release(&mut self, space: Space, id: Id) -> bool {
        let Ids { mentions, total, .. } = self.ids(space);
        *total -= 1;
        mentions.update(id.0 as usize, |count| count - 1) == 0
    }

    /// Lets another name have an id that nothing mentions.
    pub(crate) fn free(&mut self, space: Space, id: Id) {
        assert_eq!(self.mentions_of(space, id), 0, "an id that is in use would be freed");
        let ids = self.ids(space);
        ids.taken -= 1;
        ids.free.insert(id);
    }

    fn ids(&mut self, space: Space) -> &mut Ids {
        &mut self.0[space as usize]
    }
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
            names.free(Space::Subject, Id(id));
        }
        for mut names in [Names::of(names.mentions(), &NameSet::default()), names] {
            let taken = [(); 9].map(|()| names.take(Space::Subject).0);
            assert_eq!(taken, [0, 1, 63, 64, 127, 128, 4_000, 5_000, 5_001]);
        }
    }
}
