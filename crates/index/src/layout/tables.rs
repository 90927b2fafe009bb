//! Where a space's two tables are: that of [names](super::names), and that of [heads](super::heads).

use crate::Space;
use crate::error::Damaged;
use crate::region::word::Word;
use crate::region::{Address, Region};

/// A run of words. A table's fits in one word, so one store swaps the table for a larger one.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Extent {
    pub(crate) at: Address,
    pub(crate) words: u32,
}

impl Extent {
    /// No table yet. It is not zero, so that wiped memory does not pass for an empty table.
    pub(crate) const NONE: Self = Self { at: 0xb0c4_e75a, words: 0 };

    #[inline]
    pub(crate) fn load(root: &Word) -> Self {
        let word = root.acquire();
        Self { at: word as Address, words: (word >> 32) as u32 }
    }

    pub(crate) fn publish(self, root: &Word) {
        root.publish(self.to_word());
    }

    #[inline]
    pub(crate) fn within(self, region: &Region) -> Result<&[Word], Damaged> {
        if self == Self::NONE { Ok(&[]) } else { region.words(self.at, self.words as usize) }
    }

    /// Goes into the checksum of each item of a table, with the item's place added. So an item fits
    /// only there, and a damaged extent fits no item.
    #[inline]
    pub(super) fn salt(self, space: Space) -> u64 {
        self.to_word().wrapping_mul(0x9e37_79b9_7f4a_7c15) ^ (space as u64) << 62
    }

    #[inline]
    fn to_word(self) -> u64 {
        u64::from(self.words) << 32 | u64::from(self.at)
    }
}
