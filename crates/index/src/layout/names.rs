//! The table from names to ids.
//!
//! It holds only *hints*: "a name with this hash may have this id". A reader believes a hint once
//! it has compared the whole name in the id's record at its own position. So hints need no
//! positions: the writer adds one before the batch that needs it is published, and removes it only
//! when the horizon has passed the batch that made it useless.
//!
//! Hints never move and removal leaves no tombstone, so readers can probe while the table changes,
//! and it never needs cleaning. A name that is found has been proved by its record. Only one that
//! is *not* found rests on the table, so only then are the [buckets](super::bucket) verified.

use std::ops::Range;

use siphasher::sip::SipHasher13;

use super::bucket::{BUCKET_WORDS, Bucket, Contents};
use super::tables::Extent;
use crate::error::Damaged;
use crate::region::Region;
use crate::region::word::Word;
use crate::{Id, Space};

/// The part of a name's keyed hash that the table keeps.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Hash(u32);

impl Hash {
    #[inline]
    pub(crate) fn of(region: &Region, name: &[u8]) -> Self {
        Self(SipHasher13::new_with_key(&region.label.hash_key).hash(name) as u32)
    }

    /// Which of so many equal stretches of all hashes it is in.
    #[inline]
    pub(crate) fn one_of(self, count: usize) -> usize {
        ((u64::from(self.0) * count as u64) >> 32) as usize
    }
}

/// A hash and an id in one word, which is never zero.
#[derive(Clone, Copy, PartialEq, Eq, std::hash::Hash)]
pub(crate) struct Hint(u64);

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

#[derive(Clone, Copy)]
pub(crate) struct Names<'a> {
    extent: Extent,
    salt: u64,
    buckets: &'a [[Word; BUCKET_WORDS]],
}

impl<'a> Names<'a> {
    #[inline]
    pub(crate) fn at(region: &'a Region, space: Space, extent: Extent) -> Result<Self, Damaged> {
        Ok(Self { extent, salt: extent.salt(space), buckets: extent.within(region)?.as_chunks().0 })
    }

    #[inline]
    pub(crate) fn prefetch(self, region: &Region, hash: Hash) {
        region.mapping.prefetch(self.extent.at as usize + self.home(hash) * BUCKET_WORDS);
    }

    /// The id that a name with this hash most likely has, if it has any. It is good only to prefetch.
    #[inline]
    pub(crate) fn guess(self, hash: Hash) -> Id {
        self.find(hash, |id| Ok(Some(id))).ok().flatten().unwrap_or_default()
    }

    /// The first id that this hash hints at. It verifies nothing, so it too is good only to prefetch.
    pub(crate) fn first_hinted(self, hash: Hash) -> Option<Id> {
        let mut hints = self.probe(hash).next()?.unverified_slots().map(Hint);
        hints.find(|hint| hint.hash() == hash).map(Hint::id)
    }

    /// Offers `confirm` each id that a name with this hash may have, until it accepts one.
    #[inline]
    pub(crate) fn find<T>(
        self,
        hash: Hash,
        mut confirm: impl FnMut(Id) -> Result<Option<T>, Damaged>,
    ) -> Result<Option<T>, Damaged> {
        for bucket in self.probe(hash) {
            for hint in bucket.unverified_slots().map(Hint) {
                if hint.hash() == hash
                    && let Some(found) = confirm(hint.id())?
                {
                    return Ok(Some(found));
                }
            }
            if !bucket.seems_overflowed() {
                break;
            }
        }
        self.confirm_absence(hash).map(|()| None)
    }

    /// Verifies each bucket that a search for `hash` has read. Whatever the writer has changed in
    /// them since concerns other positions than the reader's.
    fn confirm_absence(self, hash: Hash) -> Result<(), Damaged> {
        for bucket in self.probe(hash) {
            if bucket.read()?.overflow == 0 {
                return Ok(());
            }
        }
        (self.extent == Extent::NONE || !self.buckets.is_empty()).then_some(()).ok_or(Damaged)
    }

    /// The bucket that has `hint`. It is for the writer, under which the table holds still.
    pub(crate) fn bucket_of(self, hint: Hint) -> Option<usize> {
        for (passed, bucket) in self.probe(hint.hash()).enumerate() {
            if bucket.unverified_slots().any(|slot| slot == hint.0) {
                return Some((self.home(hint.hash()) + passed) % self.buckets.len());
            }
            if !bucket.seems_overflowed() {
                break;
            }
        }
        None
    }

    /// Whether inserting `hint` would touch no other `buckets` than these.
    pub(crate) fn stays_within(self, hint: Hint, buckets: Range<usize>) -> bool {
        let home = self.home(hint.hash());
        let has_room = |nth| self.bucket(nth).unverified_slots().any(|slot| slot == 0);
        buckets.contains(&home) && (home..buckets.end).any(has_room)
    }

    /// Returns how many full buckets the hint has passed.
    pub(crate) fn insert(self, hint: Hint) -> Result<usize, Damaged> {
        for (passed, bucket) in self.probe(hint.hash()).enumerate() {
            if bucket.replace(0, hint.0) {
                return Ok(passed);
            }
            bucket.count_overflow(1)?;
        }
        Err(Damaged)
    }

    pub(crate) fn remove(self, hint: Hint) -> Result<(), Damaged> {
        let passed = self.probe(hint.hash()).position(|bucket| bucket.replace(hint.0, 0));
        let mut passed = self.probe(hint.hash()).take(passed.ok_or(Damaged)?);
        passed.try_for_each(|bucket| bucket.count_overflow(-1))
    }

    /// Empties these `buckets` of a table that no reader has seen yet.
    pub(crate) fn clear(self, buckets: Range<usize>) {
        buckets.for_each(|nth| self.bucket(nth).clear());
    }

    /// Adds the hints in these `buckets` of a smaller table.
    pub(crate) fn copy_from(self, old: Self, buckets: Range<usize>) -> Result<(), Damaged> {
        // Buckets are in the order of their hashes, so both tables are walked front to back.
        for bucket in buckets.map(|nth| old.bucket(nth)) {
            let Contents { slots, .. } = bucket.read()?;
            for slot in slots.into_iter().filter(|&slot| slot != 0) {
                self.insert(Hint(slot))?;
            }
        }
        Ok(())
    }

    /// Every bucket once, starting with the one in which `hash` belongs.
    #[inline]
    fn probe(self, hash: Hash) -> impl Iterator<Item = Bucket<'a>> {
        let home = self.home(hash);
        let order = (home..self.buckets.len()).chain(0..home);
        order.map(move |nth| self.bucket(nth))
    }

    #[inline]
    fn bucket(self, nth: usize) -> Bucket<'a> {
        Bucket::new(&self.buckets[nth], self.salt.wrapping_add(nth as u64))
    }

    #[inline]
    fn home(self, hash: Hash) -> usize {
        hash.one_of(self.buckets.len())
    }
}
