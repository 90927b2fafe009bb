//! The region's allocator: which words are free.
//!
//! Records change size with every grant, so free lists by size would strand memory in sizes that
//! have gone out of use. Here freed neighbours merge by themselves, as bits in a bitmap, and blocks
//! take exactly the words that they need. Each magnitude of block has a cursor that sweeps the
//! region for holes. At the end it starts over if enough has been freed to repay another sweep;
//! otherwise the region grows.

use std::ops::Range;

use super::bitmap::Bitmap;
use crate::WriteError;
use crate::layout::block::{self, Kind};
use crate::layout::tables::Extent;
use crate::region::header::RESERVED_WORDS;
use crate::region::{Address, Region};

/// A sweep starts over once this fraction of the region has been freed since it last did.
const RESWEEP_DIVISOR: usize = 16;

/// A region grows by this fraction of itself, within the two limits below.
const GROWTH_DIVISOR: usize = 32;
/// 32 KiB, because thousands of small regions may share a machine. Loom affords less.
const MIN_GROWTH_WORDS: usize = if cfg!(test) { 64 } else { 1 << 12 };
/// 1 MiB, which the kernel provides in well under a millisecond.
const MAX_GROWTH_WORDS: usize = 1 << 17;

/// A slab is this fraction of the region, within the same limits. Each thread may leave one unused.
const SLAB_DIVISOR: usize = 256;

#[derive(Clone, Copy, Default)]
struct Sweep {
    cursor: usize,
    /// The heap's `freed` when this sweep began.
    freed_at_start: usize,
}

/// Where a writer gets its words.
pub(crate) trait Allocator {
    /// Takes `words` free words. They hold whatever was there before.
    fn allocate(&mut self, region: &Region, words: usize) -> Result<Extent, WriteError>;

    /// Writes a block into free words.
    fn put(&mut self, region: &Region, kind: Kind, body: &[u64]) -> Result<Address, WriteError> {
        let at = self.allocate(region, block::size(body.len()))?.at;
        block::write(region, at, kind, body)?;
        Ok(at)
    }
}

pub(crate) struct Heap {
    used: Bitmap,
    /// By the logarithm of the size sought, so that large blocks do not skip small ones' holes.
    sweeps: [Sweep; usize::BITS as usize],
    /// All the words that were ever freed.
    freed: usize,
    /// All the words that were ever taken.
    allocated: usize,
}

impl Heap {
    pub(super) fn new() -> Self {
        Self { used: Bitmap::default(), sweeps: [Sweep::default(); _], freed: 0, allocated: 0 }
    }

    /// The size of the region.
    pub(crate) fn words(&self) -> usize {
        self.used.len()
    }

    /// The words that are taken, by garbage too.
    pub(super) fn words_in_use(&self) -> usize {
        self.allocated - self.freed
    }

    /// Takes `words` beyond the region's end, and gives them no pages. Each must be
    /// [backed](Region::back) before it is touched.
    pub(super) fn reserve(&mut self, region: &Region, words: usize) -> Result<Extent, WriteError> {
        if self.words() == 0 {
            self.grow(region, RESERVED_WORDS)?;
        }
        let at = self.words();
        let end = (at + words).next_multiple_of(MIN_GROWTH_WORDS);
        // This lengthens the file. The words that are left over are anybody's.
        region.back(at + words - 1..end)?;
        self.used.grow(end);
        self.used.flip(at..at + words);
        self.allocated += words;
        Ok(Extent { at: at as Address, words: words as u32 })
    }

    /// Reserves a slab of `at_least` so many words, for an [arena](super::arena).
    pub(super) fn reserve_slab(
        &mut self,
        region: &Region,
        at_least: usize,
    ) -> Result<Range<usize>, WriteError> {
        let words = (self.words() / SLAB_DIVISOR).min(MAX_GROWTH_WORDS).max(at_least);
        let Extent { at, words } =
            self.reserve(region, words.next_multiple_of(MIN_GROWTH_WORDS))?;
        Ok(at as usize..at as usize + words as usize)
    }

    /// Has every sweep go on from `cursor`. The holes before it wait until they start over.
    pub(super) fn sweep_from(&mut self, cursor: usize) {
        self.sweeps.iter_mut().for_each(|sweep| sweep.cursor = cursor);
    }

    /// Gives back words that no reader at or after the horizon can reach.
    pub(super) fn free(&mut self, Extent { at, words }: Extent) {
        self.used.flip(at as usize..at as usize + words as usize);
        self.freed += words as usize;
    }

    fn grow(&mut self, region: &Region, at_least: usize) -> Result<(), WriteError> {
        let before = self.words();
        let step = (before / GROWTH_DIVISOR).min(MAX_GROWTH_WORDS);
        let after = at_least.max(before + step).next_multiple_of(MIN_GROWTH_WORDS);
        region.grow(after)?;
        self.used.grow(after);
        if before == 0 {
            self.used.flip(0..RESERVED_WORDS);
        }
        Ok(())
    }
}

impl Allocator for Heap {
    fn allocate(&mut self, region: &Region, words: usize) -> Result<Extent, WriteError> {
        let magnitude = words.ilog2() as usize;
        loop {
            let sweep = &mut self.sweeps[magnitude];
            match self.used.find_clear(sweep.cursor, words) {
                Ok(at) => {
                    sweep.cursor = at + words;
                    self.used.flip(at..at + words);
                    self.allocated += words;
                    return Ok(Extent { at: at as Address, words: words as u32 });
                }
                Err(_) if self.freed - sweep.freed_at_start > self.used.len() / RESWEEP_DIVISOR => {
                    *sweep = Sweep { cursor: 0, freed_at_start: self.freed };
                }
                Err(tail) => {
                    sweep.cursor = tail;
                    self.grow(region, tail + words)?;
                }
            }
        }
    }
}
