//! One bit for each word of a region, set if the word is in use.

use std::ops::Range;

pub(super) const BITS: usize = u64::BITS as usize;

#[derive(Default)]
pub(super) struct Bitmap(Vec<u64>);

impl Bitmap {
    pub(super) fn len(&self) -> usize {
        self.0.len() * BITS
    }

    /// Adds clear bits up to `len`, a multiple of [`BITS`].
    pub(super) fn grow(&mut self, len: usize) {
        self.0.resize(len / BITS, 0);
    }

    /// Flips a run of bits that are all clear or all set.
    pub(super) fn flip(&mut self, Range { mut start, end }: Range<usize>) {
        while start < end {
            let count = (end - start).min(BITS - start % BITS);
            self.0[start / BITS] ^= (u64::MAX >> (BITS - count)) << (start % BITS);
            start += count;
        }
    }

    /// Where the first run of `length` clear bits starts, at or after `from`. If there is none, the
    /// error is where one would start if the bitmap were longer.
    pub(super) fn find_clear(&self, from: usize, length: usize) -> Result<usize, usize> {
        // Clear bits that end where the word in hand begins.
        let mut run = 0;
        let mut skipped = (1 << (from % BITS)) - 1;
        for (nth, &word) in self.0.iter().enumerate().skip(from / BITS) {
            let word = word | std::mem::take(&mut skipped);
            if run + word.trailing_zeros() as usize >= length {
                return Ok(nth * BITS - run);
            }
            if let Some(offset) = clear_run_within(word, length) {
                return Ok(nth * BITS + offset);
            }
            run = if word == 0 { run + BITS } else { word.leading_zeros() as usize };
        }
        Err(self.len() - run)
    }
}

fn clear_run_within(word: u64, length: usize) -> Option<usize> {
    if length >= BITS {
        return None;
    }
    // A bit of `starts` stays set if a clear run of `known` bits starts there.
    let mut starts = !word;
    let mut known = 1;
    while known < length && starts != 0 {
        let step = known.min(length - known);
        starts &= starts >> step;
        known += step;
    }
    (starts != 0).then(|| starts.trailing_zeros() as usize)
}
