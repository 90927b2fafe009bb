//! The table from ids to their newest records.
//!
//! A head shares its word with a checksum, so that one store publishes both. Without it, a damaged
//! head could pass for no record, or lead to an older version of the right one.

use std::ops::Range;

use super::block::mix;
use super::tables::Extent;
use crate::error::Damaged;
use crate::region::word::Word;
use crate::region::{Address, Region};
use crate::{Id, Space};

#[derive(Clone, Copy)]
pub(crate) struct Heads<'a> {
    extent: Extent,
    salt: u64,
    words: &'a [Word],
}

impl<'a> Heads<'a> {
    #[inline]
    pub(crate) fn at(region: &'a Region, space: Space, extent: Extent) -> Result<Self, Damaged> {
        Ok(Self { extent, salt: extent.salt(space), words: extent.within(region)? })
    }

    /// The address of the newest record of `id`, or zero if it has never had one.
    #[inline]
    pub(crate) fn get(self, id: Id) -> Result<Address, Damaged> {
        let Some(word) = self.words.get(id.0 as usize).map(Word::acquire) else {
            return self.confirm_end().map(|()| 0);
        };
        (word == self.sealed(id, word as Address)).then_some(word as Address).ok_or(Damaged)
    }

    pub(crate) fn publish(self, id: Id, at: Address) {
        self.words[id.0 as usize].publish(self.sealed(id, at));
    }

    /// Fills a `part` of a table that no reader has seen yet with the heads of a shorter one.
    pub(crate) fn copy_from(self, old: Self, part: Range<usize>) -> Result<(), Damaged> {
        for (id, word) in (part.start as u32..).map(Id).zip(&self.words[part]) {
            let at = if id.0 < old.extent.words { old.get(id)? } else { 0 };
            word.set(self.sealed(id, at));
        }
        Ok(())
    }

    #[inline]
    pub(crate) fn prefetch(self, region: &Region, id: Id) {
        region.mapping.prefetch(self.extent.at as usize + id.0 as usize);
    }

    /// Prefetches as much as a typical record takes.
    #[inline]
    pub(crate) fn prefetch_record(self, region: &Region, id: Id) {
        let at = self.words.get(id.0 as usize).map_or(0, Word::get) as Address as usize;
        [0, 8, 16].into_iter().for_each(|offset| region.mapping.prefetch(at + offset));
    }

    /// The table may only seem to end where it does. Each checksum covers its length.
    #[cold]
    fn confirm_end(self) -> Result<(), Damaged> {
        match self.extent.words.checked_sub(1) {
            Some(last) => self.get(Id(last)).map(drop),
            None => (self.extent == Extent::NONE).then_some(()).ok_or(Damaged),
        }
    }

    #[inline]
    fn sealed(self, id: Id, at: Address) -> u64 {
        mix(self.salt.wrapping_add(u64::from(at) << 32 | u64::from(id.0))) << 32 | u64::from(at)
    }
}
