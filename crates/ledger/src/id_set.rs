//! Ids, 64 to a word. Millions of them then fit in the CPU's caches, which as a hash set they do not.

use foldhash::HashMap;
use inforce_index::Id;

#[derive(Default)]
pub(crate) struct IdSet(HashMap<u32, u64>);

impl IdSet {
    pub(crate) fn contains(&self, Id(id): Id) -> bool {
        self.0.get(&(id / u64::BITS)).is_some_and(|word| word & (1 << (id % u64::BITS)) != 0)
    }

    /// Returns whether it is new.
    pub(crate) fn insert(&mut self, Id(id): Id) -> bool {
        let word = self.0.entry(id / u64::BITS).or_default();
        let old = *word;
        *word |= 1 << (id % u64::BITS);
        *word != old
    }
}
