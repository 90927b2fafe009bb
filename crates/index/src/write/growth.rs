//! A larger table that is filled a little in each batch, while readers go on using the old one.
//!
//! Copying a table of 15 million names at once takes most of a second. So each batch copies a part,
//! in proportion to what it adds, and what it changes in the part that has been copied it changes in
//! both tables. The new one is published when it is whole, which is before the old one is full.

use std::ops::Range;

use super::Batch;
use super::heap::Allocator;
use crate::WriteError;
use crate::layout::tables::Extent;

/// A table of fewer words is made at once, within a millisecond or two.
const SMALL_WORDS: usize = 1 << 16;

/// The words that any batch prepares or copies, so that a table whose space stops growing gets done.
const LEAST_WORDS: usize = 1 << 10;

/// Pages are asked for this many words at a time.
const BACKED_AT_ONCE: usize = 1 << 14;

pub(super) struct Growth {
    pub(super) allocation: Extent,
    /// How many of its words have pages.
    backed: usize,
    /// How many words of the work have been done.
    pub(super) done: usize,
}

impl Growth {
    pub(super) fn begin(batch: &mut Batch, words: usize) -> Result<Self, WriteError> {
        if words < SMALL_WORDS {
            let allocation = batch.heap.allocate(batch.region, words)?;
            return Ok(Self { allocation, backed: words, done: 0 });
        }
        Ok(Self { allocation: batch.heap.reserve(batch.region, words)?, backed: 0, done: 0 })
    }

    /// The next part of `total` words of work: `wanted` of them, or more. The table has pages up to
    /// the same place.
    pub(super) fn advance(
        &mut self,
        batch: &Batch,
        wanted: usize,
        total: usize,
    ) -> Result<Range<usize>, WriteError> {
        let words = self.allocation.words as usize;
        let share = if words < SMALL_WORDS { total } else { wanted.max(LEAST_WORDS) };
        let part = self.done..self.done.saturating_add(share).min(total);
        // One more stretch, since a table may start a little way into its allocation.
        let needed = (part.end + 1)
            .next_multiple_of(BACKED_AT_ONCE)
            .saturating_add(BACKED_AT_ONCE)
            .min(words);
        if needed > self.backed {
            let at = self.allocation.at as usize;
            batch.region.back(at + self.backed..at + needed)?;
            self.backed = needed;
        }
        self.done = part.end;
        Ok(part)
    }
}
