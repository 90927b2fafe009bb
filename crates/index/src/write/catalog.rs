//! Maintains one name space's 2 tables: names to ids, and ids to records.
//!
//! A table grows by being copied while readers use the old one, which is then swapped out with
//! one store and retired like any record. Checks never wait for that.

use std::collections::HashMap;

use super::Batch;
use crate::error::Damaged;
use crate::layout::bucket::{BUCKET_SLOTS, BUCKET_WORDS};
use crate::layout::heads::Heads;
use crate::layout::names::{Hint, Names};
use crate::layout::tables::Extent;
use crate::region::Region;
use crate::region::header::Header;
use crate::{Space, WriteError};

/// The table of names grows when it is this full, to a size at which it is the second figure full.
const MAX_LOAD_PERCENT: usize = 75;
const GROWN_LOAD_PERCENT: usize = 50;

/// Tables with fewer ids than this are copied within a millisecond or two.
const QUICK_TO_COPY: u32 = 1 << 15;

/// Chance alone hardly ever makes a hint pass more buckets. One name that takes id after id under a
/// pin does, and removing those hints would in the end hold the writer up. So the pin pays for them.
const USUAL_PASSES: usize = 64;

/// How many steps ahead a loop asks for memory, so that it has arrived when it is needed.
pub(crate) const LOOKAHEAD: usize = 8;

pub(crate) struct Catalog {
    pub(crate) space: Space,
    heads: Extent,
    id_limit: u32,
    names: Extent,
    /// What was allocated for `names`, which starts on a cache line within it.
    names_allocation: Extent,
    hints: usize,
    /// How often a hint that is in the table has been added again, as when a name comes and goes.
    repeats: HashMap<Hint, usize>,
}

impl Catalog {
    pub(super) fn new(header: Header, space: Space) -> Self {
        let none = Extent::NONE;
        none.publish(header.heads(space));
        none.publish(header.names(space));
        Self {
            space,
            heads: none,
            id_limit: 0,
            names: none,
            names_allocation: none,
            hints: 0,
            repeats: HashMap::new(),
        }
    }

    pub(super) fn id_limit(&self) -> u32 {
        self.id_limit
    }

    /// Whether this many new names could make a large table grow. Ids are given out densely.
    pub(super) fn is_about_to_grow(&self, names: usize) -> bool {
        let out_of_heads = self.id_limit as usize + names > self.heads.words as usize;
        self.id_limit >= QUICK_TO_COPY && (out_of_heads || self.hints + names > self.most_hints())
    }

    /// The table of heads, with room for every id below `id_limit`.
    pub(crate) fn heads<'a>(
        &mut self,
        batch: &mut Batch<'a>,
        id_limit: u32,
    ) -> Result<Heads<'a>, WriteError> {
        let region = batch.region;
        if id_limit > self.heads.words {
            let grown = batch.heap.allocate(region, (id_limit + id_limit / 4) as usize)?;
            Heads::at(region, self.space, grown)?
                .copy_from(Heads::at(region, self.space, self.heads)?)?;
            grown.publish(region.header()?.heads(self.space));
            batch.garbage.retire(std::mem::replace(&mut self.heads, grown));
        }
        self.id_limit = self.id_limit.max(id_limit);
        Ok(Heads::at(region, self.space, self.heads)?)
    }

    pub(crate) fn add_hints(
        &mut self,
        batch: &mut Batch,
        hints: &[Hint],
    ) -> Result<(), WriteError> {
        self.hints += hints.len();
        if self.hints > self.most_hints() {
            self.grow_names(batch)?;
        }
        let names = Names::at(batch.region, self.space, self.names)?;
        for (nth, &hint) in hints.iter().enumerate() {
            if let Some(ahead) = hints.get(nth + 2 * LOOKAHEAD) {
                names.prefetch(batch.region, ahead.hash());
            }
            if names.contains(hint) {
                self.hints -= 1;
                *self.repeats.entry(hint).or_default() += 1;
            } else {
                let passed = names.insert(hint)?;
                batch.garbage.crowded_words += passed.saturating_sub(USUAL_PASSES) * BUCKET_WORDS;
            }
        }
        Ok(())
    }

    pub(super) fn prefetch_hint(&self, region: &Region, hint: Hint) -> Result<(), Damaged> {
        Names::at(region, self.space, self.names).map(|names| names.prefetch(region, hint.hash()))
    }

    /// Removes a hint that the horizon has passed.
    pub(super) fn remove_hint(&mut self, region: &Region, hint: Hint) -> Result<(), Damaged> {
        if let Some(repeats) = self.repeats.remove(&hint) {
            self.repeats.extend((repeats > 1).then_some((hint, repeats - 1)));
            return Ok(());
        }
        self.hints -= 1;
        Names::at(region, self.space, self.names)?.remove(hint)
    }

    fn most_hints(&self) -> usize {
        self.names.words as usize / BUCKET_WORDS * BUCKET_SLOTS * MAX_LOAD_PERCENT / 100
    }

    fn grow_names(&mut self, batch: &mut Batch) -> Result<(), WriteError> {
        let region = batch.region;
        let words = (self.hints * 100).div_ceil(GROWN_LOAD_PERCENT * BUCKET_SLOTS) * BUCKET_WORDS;
        let allocation = batch.heap.allocate(region, words + BUCKET_WORDS)?;
        let at = allocation.at.next_multiple_of(BUCKET_WORDS as u32);
        let extent = Extent { at, words: words as u32 };
        Names::at(region, self.space, extent)?
            .copy_from(Names::at(region, self.space, self.names)?)?;
        extent.publish(region.header()?.names(self.space));
        self.names = extent;
        batch.garbage.retire(std::mem::replace(&mut self.names_allocation, allocation));
        Ok(())
    }
}
