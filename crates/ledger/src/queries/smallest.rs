//! Top-k selection: the few names that come first, out of millions that are offered in any order.

use std::collections::BinaryHeap;

use inforce_api::PageSize;
use inforce_index::Id;

pub(super) struct Smallest {
    count: usize,
    kept: BinaryHeap<(Vec<u8>, Id)>,
}

impl Smallest {
    pub(super) fn new(count: usize) -> Self {
        Self { count, kept: BinaryHeap::with_capacity(count + 1) }
    }

    /// Whether `name` would be among the first so far.
    pub(super) fn admits(&self, name: &[u8]) -> bool {
        self.kept.len() < self.count || self.kept.peek().is_some_and(|(last, _)| name < &last[..])
    }

    pub(super) fn insert(&mut self, name: &[u8], id: Id) {
        self.kept.push((name.to_vec(), id));
        if self.kept.len() > self.count {
            self.kept.pop();
        }
    }

    pub(super) fn into_ids(self) -> Vec<Id> {
        self.kept.into_sorted_vec().into_iter().map(|(_, id)| id).collect()
    }
}

/// Cuts `rows` down to a page, and returns its last row if that left any out.
pub(super) fn cut<T>(rows: &mut Vec<T>, limit: PageSize) -> Option<&T> {
    let more = rows.len() > limit.get();
    rows.truncate(limit.get());
    rows.last().filter(|_| more)
}
