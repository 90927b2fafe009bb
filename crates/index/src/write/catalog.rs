//! Maintains one name space's 2 tables: names to ids, and ids to records.
//!
//! A table [grows](super::growth) by being copied while readers use the old one, which is then swapped out with
//! one store and retired like any record. Checks never wait for that.

mod first_tables;

use std::collections::HashMap;

pub(crate) use self::first_tables::Bins;
use super::Batch;
use super::growth::Growth;
use crate::error::Damaged;
use crate::layout::bucket::{BUCKET_SLOTS, BUCKET_WORDS};
use crate::layout::heads::Heads;
use crate::layout::names::{Hint, Names};
use crate::layout::tables::Extent;
use crate::region::header::Header;
use crate::region::{Address, Region};
use crate::{Id, Space, WriteError};

/// The table of names begins to grow when it is this full, to a size at which it is the second
/// figure full.
const MAX_LOAD_PERCENT: usize = 75;
const GROWN_LOAD_PERCENT: usize = 50;

/// The words that each new name then pays for. The old table gets no more than 80% full.
const WORDS_PER_HINT: usize = 64;

/// The table of heads begins to grow when less than this fraction of it is left, and each new id then
/// pays for so many words.
const SPARE_HEADS_DIVISOR: u32 = 48;
const WORDS_PER_ID: usize = 64;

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
    growing_heads: Option<Growth>,
    /// Its work is to clear the new table, and then to copy the old.
    growing_names: Option<Growth>,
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
            growing_heads: None,
            growing_names: None,
            hints: 0,
            repeats: HashMap::new(),
        }
    }

    pub(super) fn id_limit(&self) -> u32 {
        self.id_limit
    }

    /// The table of heads, with room for every id below `id_limit`.
    pub(super) fn heads<'a>(
        &mut self,
        batch: &mut Batch<'a>,
        id_limit: u32,
    ) -> Result<Heads<'a>, WriteError> {
        let new_ids = id_limit.saturating_sub(self.id_limit) as usize;
        self.id_limit = self.id_limit.max(id_limit);
        while self.id_limit > self.heads.words - self.heads.words / SPARE_HEADS_DIVISOR {
            let is_full = self.id_limit > self.heads.words;
            self.grow_heads(batch, if is_full { usize::MAX } else { new_ids * WORDS_PER_ID })?;
            if !is_full {
                break;
            }
        }
        Ok(self.present_heads(batch.region)?)
    }

    pub(super) fn present_heads<'a>(&self, region: &'a Region) -> Result<Heads<'a>, Damaged> {
        Heads::at(region, self.space, self.heads)
    }

    fn grown_heads_words(&self) -> usize {
        (self.id_limit + self.id_limit / 4) as usize
    }

    /// Makes the record at `at` the newest of `id`, in the [`heads`](Self::heads) of this batch.
    pub(super) fn publish(
        &self,
        region: &Region,
        heads: Heads,
        id: Id,
        at: Address,
    ) -> Result<(), Damaged> {
        heads.publish(id, at);
        if let Some(growth) = self.growing_heads.as_ref().filter(|it| (id.0 as usize) < it.done) {
            Heads::at(region, self.space, growth.allocation)?.publish(id, at);
        }
        Ok(())
    }

    fn grow_heads(&mut self, batch: &mut Batch, words: usize) -> Result<(), WriteError> {
        let region = batch.region;
        let mut growth = match self.growing_heads.take() {
            Some(growth) => growth,
            None => Growth::begin(batch, self.grown_heads_words())?,
        };
        let grown = growth.allocation;
        let part = growth.advance(batch, words, grown.words as usize)?;
        Heads::at(region, self.space, grown)?
            .copy_from(Heads::at(region, self.space, self.heads)?, part)?;
        if growth.done < grown.words as usize {
            self.growing_heads = Some(growth);
            return Ok(());
        }
        grown.publish(region.header()?.heads(self.space));
        batch.garbage.retire(std::mem::replace(&mut self.heads, grown));
        Ok(())
    }

    pub(super) fn add_hints(
        &mut self,
        batch: &mut Batch,
        hints: &[Hint],
    ) -> Result<(), WriteError> {
        self.hints += hints.len();
        if self.growing_names.is_some() {
            self.grow_names(batch, hints.len())?;
        }
        if self.growing_names.is_none() && self.hints > self.most_hints() {
            self.grow_names(batch, hints.len())?;
        }
        let names = Names::at(batch.region, self.space, self.names)?;
        for (nth, &hint) in hints.iter().enumerate() {
            if let Some(ahead) = hints.get(nth + 2 * LOOKAHEAD) {
                names.prefetch(batch.region, ahead.hash());
            }
            if names.bucket_of(hint).is_some() {
                self.hints -= 1;
                *self.repeats.entry(hint).or_default() += 1;
            } else {
                let passed = names.insert(hint)?;
                batch.garbage.crowded_words += passed.saturating_sub(USUAL_PASSES) * BUCKET_WORDS;
                self.copy_with(batch.region, hint)?.map(|copy| copy.insert(hint)).transpose()?;
            }
        }
        Ok(())
    }

    /// The growing table of names, if it has been given the bucket in which the old one has `hint`.
    fn copy_with<'a>(&self, region: &'a Region, hint: Hint) -> Result<Option<Names<'a>>, Damaged> {
        let Some(growth) = &self.growing_names else { return Ok(None) };
        let extent = aligned(growth.allocation);
        let copied = growth.done.saturating_sub(extent.words as usize) / BUCKET_WORDS;
        let bucket = Names::at(region, self.space, self.names)?.bucket_of(hint).ok_or(Damaged)?;
        (bucket < copied).then(|| Names::at(region, self.space, extent)).transpose()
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
        self.copy_with(region, hint)?.map_or(Ok(()), |copy| copy.remove(hint))?;
        Names::at(region, self.space, self.names)?.remove(hint)
    }

    fn most_hints(&self) -> usize {
        self.names.words as usize / BUCKET_WORDS * BUCKET_SLOTS * MAX_LOAD_PERCENT / 100
    }

    /// Does the part of the work that so many `new_hints` pay for.
    fn grow_names(&mut self, batch: &mut Batch, new_hints: usize) -> Result<(), WriteError> {
        let region = batch.region;
        let mut growth = match self.growing_names.take() {
            Some(growth) => growth,
            None => Growth::begin(batch, names_words(self.hints))?,
        };
        let extent = aligned(growth.allocation);
        let total = (extent.words + self.names.words) as usize;
        let part = growth.advance(batch, new_hints * WORDS_PER_HINT, total)?;
        let [first, end, cleared] =
            [part.start, part.end, extent.words as usize].map(|it| it / BUCKET_WORDS);
        let grown = Names::at(region, self.space, extent)?;
        grown.clear(first..end.min(cleared));
        let old = Names::at(region, self.space, self.names)?;
        grown.copy_from(old, first.saturating_sub(cleared)..end.saturating_sub(cleared))?;
        if growth.done < total {
            self.growing_names = Some(growth);
            return Ok(());
        }
        extent.publish(region.header()?.names(self.space));
        self.names = extent;
        batch.garbage.retire(std::mem::replace(&mut self.names_allocation, growth.allocation));
        Ok(())
    }
}

/// What to allocate for a new table of names with so many `hints`.
fn names_words(hints: usize) -> usize {
    ((hints * 100).div_ceil(GROWN_LOAD_PERCENT * BUCKET_SLOTS) + 1) * BUCKET_WORDS
}

/// The table of names in an `allocation`, which has one bucket to spare.
fn aligned(allocation: Extent) -> Extent {
    let bucket = BUCKET_WORDS as u32;
    Extent { at: allocation.at.next_multiple_of(bucket), words: allocation.words - bucket }
}
