//! Copy-on-write updates of a set's tree (path copying).
//!
//! The entries of changed nodes are poured into one list for each height, and cut into new nodes
//! when an unchanged node interrupts them. Splitting, merging and a change of height all come from
//! that one step.

use super::Batch;
use super::heap::Allocator;
use crate::changes::{Assignment, Change};
use crate::layout::block::{self, Kind};
use crate::layout::node::{self, Entry, Node, capacity};
use crate::layout::set;
use crate::layout::tables::Extent;
use crate::{Expiry, Lifetime, Relation, WriteError};

/// Fewer entries than this fraction of a node take in their neighbour instead of standing alone.
const MIN_FILL_DIVISOR: usize = 4;

/// For each height, the entries that are not in a node yet. All are empty between sets.
#[derive(Default)]
pub(crate) struct Levels {
    loose: Vec<Vec<Entry>>,
    /// The node that is being put together.
    body: Vec<u64>,
}

impl Levels {
    fn at(&mut self, height: u8) -> &mut Vec<Entry> {
        let height = usize::from(height);
        if self.loose.len() <= height {
            self.loose.resize_with(height + 1, Vec::new);
        }
        &mut self.loose[height]
    }
}

/// One set, while it is being written.
pub(crate) struct Tree<'a, 'b, H> {
    pub(crate) batch: &'a mut Batch<'b, H>,
    pub(crate) levels: &'a mut Levels,
    pub(crate) relation: Relation,
}

impl<'b, H: Allocator> Tree<'_, 'b, H> {
    /// Applies `changes` to the set under `root`, and appends the new root unless the set is empty.
    pub(super) fn rewrite(
        mut self,
        mut root: Option<Node<'b>>,
        changes: &[Change],
        out: &mut Vec<u64>,
    ) -> Result<(), WriteError> {
        let (limit, changes) = match changes {
            [Change { assignment: Assignment::EndSet, .. }, later @ ..] => (Expiry::ENDED, later),
            [Change { assignment: Assignment::EmptySet, .. }, later @ ..] => {
                root.take().map(|root| self.retire_all_under(root)).transpose()?;
                (Expiry::NEVER, later)
            }
            _ if root.is_some_and(|root| splice(root, changes, out)) => return Ok(()),
            _ => (Expiry::NEVER, changes),
        };
        match root {
            Some(root) => self.pour(root, limit, changes)?,
            None => edit(self.levels.at(0), 0, changes),
        }
        self.finish(root.map_or(0, |root| root.shape.height()), out)
    }

    /// Builds a set over leaves that are already in the region, and appends its root.
    pub(crate) fn build(self, leaves: &[Entry], out: &mut Vec<u64>) -> Result<(), WriteError> {
        self.levels.at(1).extend_from_slice(leaves);
        self.finish(1, out)
    }

    /// Adds what `node` holds after `changes` to the loose entries of its height. Its old keys end no
    /// later than `limit`, which each entry takes with it, so that a new key beside it is not limited.
    fn pour(
        &mut self,
        node: Node<'b>,
        limit: Expiry,
        mut changes: &[Change],
    ) -> Result<(), WriteError> {
        let height = node.shape.height();
        let Some(below) = height.checked_sub(1) else {
            let loose = self.levels.at(0);
            let first = loose.len();
            node.append_entries(limit, loose);
            edit(loose, first, changes);
            return Ok(());
        };
        for nth in 0..node.len() {
            let bound = (nth + 1 < node.len()).then(|| node.key(nth + 1));
            let count = match (bound, changes.first()) {
                (Some(bound), Some(first)) if first.key >= bound => 0,
                (Some(bound), _) => changes.partition_point(|change| change.key < bound),
                (None, _) => changes.len(),
            };
            let (own, later) = changes.split_at(count);
            changes = later;
            let entry = node.entry(nth).until(limit);
            let too_few = 1..capacity(below) / MIN_FILL_DIVISOR;
            if own.is_empty() && !too_few.contains(&self.levels.at(below).len()) {
                self.cut(below)?;
                self.levels.at(height).push(entry);
            } else {
                let child = self.retire(entry, height)?;
                self.pour(child, entry.lifetime.latest(), own)?;
            }
        }
        self.cut(below)
    }

    /// Cuts the loose entries of `height` into even nodes, which become loose entries above.
    fn cut(&mut self, height: u8) -> Result<(), WriteError> {
        if self.levels.at(height).is_empty() {
            return Ok(());
        }
        let mut loose = std::mem::take(self.levels.at(height));
        let nodes = loose.len().div_ceil(capacity(height));
        for nth in 0..nodes {
            let entries = &loose[nth * loose.len() / nodes..(nth + 1) * loose.len() / nodes];
            self.levels.body.clear();
            node::encode(self.relation, height, entries, &mut self.levels.body);
            let child = self.batch.heap.put(self.batch.region, Kind::Node, &self.levels.body)?;
            let lifetime =
                entries.iter().map(|it| it.lifetime).fold(Lifetime::ABSENT, Lifetime::max);
            self.levels.at(height + 1).push(Entry { key: entries[0].key, child, lifetime });
        }
        loose.clear();
        *self.levels.at(height) = loose;
        Ok(())
    }

    /// Makes a root of the loose entries of `height`, at whatever height suits their number.
    fn finish(mut self, mut height: u8, out: &mut Vec<u64>) -> Result<(), WriteError> {
        while self.levels.at(height).len() > capacity(height) {
            self.cut(height)?;
            height += 1;
        }
        while height > 0
            && let [only] = self.levels.at(height)[..]
        {
            self.levels.at(height).clear();
            let child = self.retire(only, height)?;
            height -= 1;
            child.append_entries(only.lifetime.latest(), self.levels.at(height));
        }
        let loose = self.levels.at(height);
        if !loose.is_empty() {
            node::encode(self.relation, height, loose, out);
            loose.clear();
        }
        Ok(())
    }

    fn retire_all_under(&mut self, node: Node<'b>) -> Result<(), WriteError> {
        let height @ 1.. = node.shape.height() else { return Ok(()) };
        (0..node.len()).try_for_each(|nth| {
            let child = self.retire(node.entry(nth), height)?;
            self.retire_all_under(child)
        })
    }

    /// Reads the child of an entry at `height` for the last time.
    fn retire(&mut self, entry: Entry, height: u8) -> Result<Node<'b>, WriteError> {
        let child = set::child(self.batch.region, entry.child, height)?;
        let words = block::size(1 + child.payload.len()) as u32;
        self.batch.garbage.retire(Extent { at: entry.child, words });
        Ok(child)
    }
}

/// Appends the new root of a set that is and stays one leaf without deadlines, as nearly every set does.
/// Returns whether this is such a set.
#[inline]
fn splice(root: Node<'_>, changes: &[Change], out: &mut Vec<u64>) -> bool {
    let edits = changes.iter().map(|change| match change.assignment {
        Assignment::Set(Lifetime::ABSENT) => Some((change.key, false)),
        Assignment::Set(Lifetime::LASTING) => Some((change.key, true)),
        _ => None,
    });
    let length = out.len();
    let is_spliced = root.splice_to(edits, out).is_some();
    if !is_spliced {
        out.truncate(length);
    }
    is_spliced
}

/// Makes `changes` to the keys of one leaf, which `entries` has from `place` on.
fn edit(entries: &mut Vec<Entry>, mut place: usize, changes: &[Change]) {
    for &Change { key, assignment, .. } in changes {
        place += entries[place..].partition_point(|entry| entry.key < key);
        let is_there = entries.get(place).is_some_and(|entry| entry.key == key);
        match assignment {
            Assignment::Set(Lifetime::ABSENT) if is_there => _ = entries.remove(place),
            Assignment::Set(Lifetime::ABSENT) | Assignment::EndSet | Assignment::EmptySet => {}
            Assignment::Set(lifetime) if is_there => entries[place].lifetime = lifetime,
            Assignment::Set(lifetime) => entries.insert(place, Entry { key, child: 0, lifetime }),
        }
    }
}
