//! The two tables of a space: from names to ids, and from ids to their newest records.
//!
//! The table of names holds only *hints*: "a name with this hash may have this id". A reader
//! believes a hint once it has compared the whole name in the id's record at its own position. So
//! hints need no positions: the writer adds one before the batch that needs it is published, and
//! removes it only when the horizon has passed the batch that made it useless.
//!
//! A bucket is one cache line: a count of the hints that found it full and went on to the next,
//! and seven slots. Hints never move and removal leaves no tombstone, so readers can probe while
//! the table changes, and it never needs cleaning.

use std::hash::Hasher;

use siphasher::sip::SipHasher13;

use crate::Id;
use crate::error::Damaged;
use crate::region::word::Word;
use crate::region::{Address, Region};

pub(crate) const BUCKET_WORDS: usize = 8;
pub(crate) const BUCKET_SLOTS: usize = BUCKET_WORDS - 1;

/// The first word of a bucket that nothing has overflowed. It is not zero, so that wiped memory
/// does not pass for an empty table.
pub(crate) const NO_OVERFLOW: u64 = 0xb0c4_e75a << 32;

/// A run of words. A table's fits in one word, so one store swaps the table for a larger one.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Extent {
    pub(crate) at: Address,
    pub(crate) words: u32,
}

impl Extent {
    #[inline]
    pub(crate) fn load(root: &Word) -> Self {
        let word = root.acquire();
        Self { at: word as Address, words: (word >> 32) as u32 }
    }

    pub(crate) fn publish(self, root: &Word) {
        root.publish(u64::from(self.words) << 32 | u64::from(self.at));
    }

    #[inline]
    pub(crate) fn within(self, region: &Region) -> Result<&[Word], Damaged> {
        region.words(self.at, self.words as usize)
    }
}

/// The part of a name's keyed hash that the table keeps.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Hash(u32);

impl Hash {
    #[inline]
    pub(crate) fn of(region: &Region, name: &[u8]) -> Self {
        let mut hasher = SipHasher13::new_with_key(&region.label.hash_key);
        hasher.write(name);
        Self(hasher.finish() as u32)
    }
}

/// A hash and an id in one word, which is never zero.
#[derive(Clone, Copy)]
pub(crate) struct Hint(pub(crate) u64);

impl Hint {
    pub(crate) fn new(hash: Hash, id: Id) -> Self {
        Self(u64::from(hash.0) << 32 | u64::from(id.0 + 1))
    }

    #[inline]
    pub(crate) fn hash(self) -> Hash {
        Hash((self.0 >> 32) as u32)
    }

    #[inline]
    fn id(self) -> Id {
        Id((self.0 as u32).wrapping_sub(1))
    }
}

/// A table of names.
#[derive(Clone, Copy)]
pub(crate) struct Names<'a> {
    at: Address,
    pub(crate) buckets: &'a [[Word; BUCKET_WORDS]],
}

impl<'a> Names<'a> {
    #[inline]
    pub(crate) fn at(region: &'a Region, extent: Extent) -> Result<Self, Damaged> {
        Ok(Self { at: extent.at, buckets: extent.within(region)?.as_chunks().0 })
    }

    /// Every bucket once, starting with the one in which `hash` belongs.
    #[inline]
    pub(crate) fn probe(self, hash: Hash) -> impl Iterator<Item = &'a [Word; BUCKET_WORDS]> {
        let (before, after) = self.buckets.split_at(self.home(hash));
        after.iter().chain(before)
    }

    #[inline]
    pub(crate) fn prefetch(self, region: &Region, hash: Hash) {
        region.mapping.prefetch(self.at as usize + self.home(hash) * BUCKET_WORDS);
    }

    /// Offers `confirm` each id that a name with this hash may have, until it accepts one.
    #[inline]
    pub(crate) fn find<T>(
        self,
        hash: Hash,
        mut confirm: impl FnMut(Id) -> Result<Option<T>, Damaged>,
    ) -> Result<Option<T>, Damaged> {
        for [overflow, slots @ ..] in self.probe(hash) {
            for hint in slots.iter().map(|slot| Hint(slot.get())) {
                if hint.hash() == hash
                    && let Some(found) = confirm(hint.id())?
                {
                    return Ok(Some(found));
                }
            }
            match overflow.get() ^ NO_OVERFLOW {
                0 => break,
                1..=0xffff_ffff => {}
                _ => return Err(Damaged),
            }
        }
        Ok(None)
    }

    #[inline]
    fn home(self, hash: Hash) -> usize {
        ((u64::from(hash.0) * self.buckets.len() as u64) >> 32) as usize
    }
}

/// A table of heads: for each id, the address of its newest record.
#[derive(Clone, Copy)]
pub(crate) struct Heads<'a> {
    at: Address,
    pub(crate) words: &'a [Word],
}

impl<'a> Heads<'a> {
    #[inline]
    pub(crate) fn at(region: &'a Region, extent: Extent) -> Result<Self, Damaged> {
        Ok(Self { at: extent.at, words: extent.within(region)? })
    }

    #[inline]
    pub(crate) fn get(self, id: Id) -> Address {
        self.words.get(id.0 as usize).map_or(0, Word::acquire) as Address
    }

    #[inline]
    pub(crate) fn prefetch(self, region: &Region, id: Id) {
        region.mapping.prefetch(self.at as usize + id.0 as usize);
    }

    /// Prefetches as much as a typical record takes.
    #[inline]
    pub(crate) fn prefetch_record(self, region: &Region, id: Id) {
        let at = self.get(id) as usize;
        [0, 8, 16].into_iter().for_each(|offset| region.mapping.prefetch(at + offset));
    }
}
