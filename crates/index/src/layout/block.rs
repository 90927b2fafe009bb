//! Blocks: runs of words that never change, each sealed with its length and a checksum.
//!
//! Readers verify the seal of every block that they use, so a stray write or a bad pointer makes
//! them refuse. It cannot turn one grant into another.

use crate::error::Damaged;
use crate::region::word::Word;
use crate::region::{Address, Region};
use crate::{Id, Space};

const LENGTH_MASK: u64 = 0xffff;

/// What a block is expected to be. It goes into the seal, so no block passes for another.
#[derive(Clone, Copy)]
pub(crate) enum Kind {
    Record(Space, Id),
    Node,
}

/// The words that a block takes in all, given those of its body.
pub(crate) const fn size(body: usize) -> usize {
    body + 1
}

/// The body of the block at `at`.
#[inline]
pub(crate) fn read(region: &Region, at: Address, kind: Kind) -> Result<&[Word], Damaged> {
    let found = region.words(at, 1)?[0].get();
    let body = &region.words(at, size((found & LENGTH_MASK) as usize))?[1..];
    if seal(at, kind, body.iter().map(Word::get)) == found { Ok(body) } else { Err(Damaged) }
}

/// Fills the free words at `at` with a block.
pub(crate) fn write(region: &Region, at: Address, kind: Kind, body: &[u64]) -> Result<(), Damaged> {
    let words = region.words(at, size(body.len()))?;
    words[0].set(seal(at, kind, body.iter().copied()));
    words[1..].iter().zip(body).for_each(|(word, &value)| word.set(value));
    Ok(())
}

/// The terms of the sum do not depend on each other, so it takes about a cycle for each word.
#[inline]
fn seal(at: Address, kind: Kind, body: impl ExactSizeIterator<Item = u64>) -> u64 {
    const STEP: u64 = 0x9e37_79b9_7f4a_7c15;
    let owner = match kind {
        Kind::Record(space, id) => u64::from(id.0) << 2 | space as u64,
        Kind::Node => Space::ALL.len() as u64,
    };
    let length = body.len() as u64;
    let mut salt = mix((owner << 32 | u64::from(at)) ^ STEP);
    let mut sum = salt;
    for word in body {
        salt = salt.wrapping_add(STEP);
        sum = sum.wrapping_add(mix(word ^ salt));
    }
    mix(sum) & !LENGTH_MASK | length
}

#[inline]
pub(super) fn mix(word: u64) -> u64 {
    let product = u128::from(word) * 0xd6e8_feb8_6659_fd93;
    product as u64 ^ (product >> 64) as u64
}
