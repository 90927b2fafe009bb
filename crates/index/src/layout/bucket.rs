//! One cache line of the table of names: a control word, and seven slots.
//!
//! The control word counts the hints that found the bucket full and went on to the next. It also
//! holds *two* checksums of that count and the slots, either of which may match. They differ only
//! while a slot changes: the writer announces the new sum, stores the slot, and withdraws the old
//! sum. So the bucket is valid wherever the writer is frozen or killed, and no reader waits for it.

use super::block::mix;
use crate::error::Damaged;
use crate::region::word::{Word, after_reading};

pub(crate) const BUCKET_WORDS: usize = 8;
pub(crate) const BUCKET_SLOTS: usize = BUCKET_WORDS - 1;

const SUM_BITS: u32 = 24;
const SUM_MASK: u64 = (1 << SUM_BITS) - 1;

/// A reading is spoilt only if the writer changes this very bucket during its eight loads.
const MAX_READINGS: usize = 64;

#[derive(Clone, Copy)]
pub(super) struct Bucket<'a> {
    control: &'a Word,
    slots: &'a [Word; BUCKET_SLOTS],
    salt: u64,
}

/// What a bucket held at one moment.
pub(super) struct Contents {
    pub(super) overflow: u16,
    pub(super) slots: [u64; BUCKET_SLOTS],
}

#[derive(Clone, Copy)]
struct Control {
    overflow: u16,
    sums: [u64; 2],
}

impl<'a> Bucket<'a> {
    #[inline]
    pub(super) fn new([control, slots @ ..]: &'a [Word; BUCKET_WORDS], salt: u64) -> Self {
        Self { control, slots, salt }
    }

    #[inline]
    pub(super) fn unverified_slots(self) -> impl Iterator<Item = u64> {
        self.slots.iter().map(Word::get)
    }

    #[inline]
    pub(super) fn seems_overflowed(self) -> bool {
        Control::from_word(self.control.get()).overflow > 0
    }

    pub(super) fn read(self) -> Result<Contents, Damaged> {
        for _ in 0..MAX_READINGS {
            let Control { overflow, sums } = Control::from_word(self.control.acquire());
            let slots = self.slots.each_ref().map(Word::get);
            let terms = slots.into_iter().chain([self.salt, overflow_word(overflow)]).map(term);
            if sums.contains(&(terms.sum::<u64>() & SUM_MASK)) {
                return Ok(Contents { overflow, slots });
            }
            // Having seen a new slot, the next reading sees the sum that announced it.
            after_reading();
        }
        Err(Damaged)
    }

    pub(super) fn clear(self) {
        self.control.set(Control { overflow: 0, sums: [term(self.salt); 2] }.to_word());
        self.slots.iter().for_each(|slot| slot.set(0));
    }

    /// Puts `new` into a slot that holds `old`, if there is one.
    pub(super) fn replace(self, old: u64, new: u64) -> bool {
        let Some(slot) = self.slots.iter().find(|slot| slot.get() == old) else { return false };
        let Control { overflow, sums: [before, _] } = Control::from_word(self.control.get());
        let after = amended(before, old, new);
        self.control.publish(Control { overflow, sums: [before, after] }.to_word());
        slot.publish(new);
        self.control.publish(Control { overflow, sums: [after; 2] }.to_word());
        true
    }

    /// A count that reaches its limit stays there, which only makes some searches longer.
    pub(super) fn count_overflow(self, change: i16) -> Result<(), Damaged> {
        let Control { overflow: old, sums: [sum, _] } = Control::from_word(self.control.get());
        if old == u16::MAX {
            return Ok(());
        }
        let overflow = old.checked_add_signed(change).ok_or(Damaged)?;
        let sum = amended(sum, overflow_word(old), overflow_word(overflow));
        self.control.publish(Control { overflow, sums: [sum; 2] }.to_word());
        Ok(())
    }
}

impl Control {
    #[inline]
    fn from_word(word: u64) -> Self {
        let sums = [word & SUM_MASK, word >> SUM_BITS & SUM_MASK];
        Self { overflow: (word >> (2 * SUM_BITS)) as u16, sums }
    }

    fn to_word(self) -> u64 {
        u64::from(self.overflow) << (2 * SUM_BITS) | self.sums[1] << SUM_BITS | self.sums[0]
    }
}

/// A sum is amended and never computed afresh, which would make damage look sound.
fn amended(sum: u64, old: u64, new: u64) -> u64 {
    (sum + term(new)).wrapping_sub(term(old)) & SUM_MASK
}

/// Zero for an empty slot.
fn term(word: u64) -> u64 {
    mix(word) & SUM_MASK
}

/// A word that no hint equals, so that the count and a slot cannot stand in for each other.
fn overflow_word(overflow: u16) -> u64 {
    u64::from(overflow) << 32
}
