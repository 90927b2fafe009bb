//! Rewriting the records that a batch touches, each of them once.

use super::Batch;
use super::catalog::{Catalog, LOOKAHEAD};
use super::heap::Allocator;
use super::tree::{Levels, Tree};
use crate::changes::{Change, Part};
use crate::layout::block::Kind;
use crate::layout::heads::Heads;
use crate::layout::names::{Hash, Hint};
use crate::layout::record::{self, Record, Sets, StoredName, name_words};
use crate::layout::tables::Extent;
use crate::region::Address;
use crate::{Id, WriteError};

/// Applies a batch to some records of one space.
pub(super) struct Rewriter<'a, 'b, H> {
    pub(super) batch: &'a mut Batch<'b, H>,
    pub(super) catalog: &'a Catalog,
    /// What the changes were decoded from.
    pub(super) encoded: &'a [u8],
    /// The record that is being put together.
    pub(super) body: &'a mut Vec<u64>,
    pub(super) levels: &'a mut Levels,
}

impl<'b, H: Allocator> Rewriter<'_, 'b, H> {
    pub(super) fn rewrite_window(
        &mut self,
        heads: Heads,
        changes: &[Change],
        hints: &mut Vec<Hint>,
    ) -> Result<(), WriteError> {
        let region = self.batch.region;
        let by_owner = changes.chunk_by(|a, b| a.owner == b.owner);
        // A record takes two cache misses, so two scouts run ahead, one for each.
        let mut far = by_owner.clone().map(|changes| changes[0].owner);
        let mut near = far.clone();
        far.by_ref().take(2 * LOOKAHEAD).for_each(|id| heads.prefetch(region, id));
        near.by_ref().take(LOOKAHEAD).for_each(|id| heads.prefetch_record(region, id));
        for changes in by_owner {
            far.next().inspect(|&id| heads.prefetch(region, id));
            near.next().inspect(|&id| heads.prefetch_record(region, id));
            hints.extend(self.rewrite_record(heads, changes)?);
        }
        Ok(())
    }

    /// Replaces the record that all of `changes` are about. Gives the hint for a new name.
    fn rewrite_record(
        &mut self,
        heads: Heads,
        mut changes: &[Change],
    ) -> Result<Option<Hint>, WriteError> {
        let region = self.batch.region;
        let space = self.catalog.space;
        let id = changes[0].owner;
        let previous = heads.get(id)?;
        let mut old_name = StoredName::default();
        let mut old_sets = Sets::default();
        if previous != 0 {
            let old = Record::read(region, previous, space, id)?;
            self.batch.garbage.retire(Extent { at: old.at, words: old.size as u32 });
            old_name = old.name;
            old_sets = old.sets();
        }
        let mut new_name = None;
        if let [change @ Change { part: Part::Name, .. }, rest @ ..] = changes {
            new_name = Some(change.name_in(self.encoded)).filter(|name| !old_name.equals(name));
            changes = rest;
        }
        let hint = self.write_name(id, previous, old_name, new_name);
        let without_sets = self.body.len();
        self.write_sets(old_sets, changes)?;
        // A scoped copy is told of every id that is freed, and has never had most of them.
        if previous == 0 && hint.is_none() && self.body.len() == without_sets {
            return Ok(None);
        }
        let at = self.batch.heap.put(region, Kind::Record(space, id), self.body)?;
        self.catalog.publish(region, heads, id, at)?;
        Ok(hint)
    }

    fn write_name(
        &mut self,
        id: Id,
        previous: Address,
        old: StoredName,
        new: Option<&[u8]>,
    ) -> Option<Hint> {
        let length = new.map_or(old.length, <[u8]>::len);
        record::begin(self.body, self.batch.garbage.position, previous, length);
        let Some(new) = new else {
            self.body.extend(old.words());
            return None;
        };
        self.body.extend(name_words(new));
        let hint = |name: &[u8]| Hint::new(Hash::of(self.batch.region, name), id);
        if old.length > 0 {
            self.batch.garbage.hints.push((self.catalog.space, hint(&old.to_vec())));
        }
        (!new.is_empty()).then(|| hint(new))
    }

    /// Merges the old sets with the changes to them. Both are in the order of their relations.
    fn write_sets(&mut self, mut old: Sets<'b>, changes: &[Change]) -> Result<(), WriteError> {
        let mut next = old.next()?;
        for changes in changes.chunk_by(|a, b| a.part == b.part) {
            let Part::Set(relation) = changes[0].part else { return Err(WriteError::BadDelta) };
            let mut root = None;
            while let Some(set) = next.filter(|set| set.shape.relation() <= relation) {
                if set.shape.relation() == relation {
                    root = Some(set);
                } else {
                    set.copy_to(self.body);
                }
                next = old.next()?;
            }
            let tree = Tree { batch: self.batch, levels: self.levels, relation };
            tree.rewrite(root, changes, self.body)?;
        }
        while let Some(set) = next {
            set.copy_to(self.body);
            next = old.next()?;
        }
        Ok(())
    }
}
