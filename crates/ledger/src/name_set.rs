//! A set of names, by their ids. A clone shares its memory.

use imbl::OrdMap;
use inforce_index::{Id, Space};

/// A space, and the number of a word of 64 of its ids.
pub(crate) type Place = (u8, u32);

#[derive(Clone, Default)]
pub(crate) struct NameSet {
    /// None is zero.
    words: OrdMap<Place, u64>,
    len: usize,
}

fn locate(space: Space, Id(id): Id) -> (Place, u64) {
    ((space as u8, id / u64::BITS), 1 << (id % u64::BITS))
}

impl NameSet {
    pub(crate) fn len(&self) -> usize {
        self.len
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub(crate) fn contains(&self, space: Space, id: Id) -> bool {
        let (place, bit) = locate(space, id);
        self.words.get(&place).is_some_and(|word| word & bit != 0)
    }

    pub(crate) fn insert(&mut self, space: Space, id: Id) {
        let (place, bit) = locate(space, id);
        self.insert_word(place, bit);
    }

    /// Says whether it was there.
    pub(crate) fn remove(&mut self, space: Space, id: Id) -> bool {
        let (place, bit) = locate(space, id);
        let Some(&word) = self.words.get(&place).filter(|&word| word & bit != 0) else {
            return false;
        };
        if word == bit {
            self.words.remove(&place);
        } else {
            self.words.insert(place, word ^ bit);
        }
        self.len -= 1;
        true
    }

    /// Removes the first few names, at least one and at most 64, and returns them.
    pub(crate) fn pop_some(&mut self) -> Option<impl Iterator<Item = (Space, Id)> + use<>> {
        let &(place, word) = self.words.get_min()?;
        self.words.remove(&place);
        self.len -= word.count_ones() as usize;
        Some(names_in(place, word))
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (Space, Id)> {
        self.words().flat_map(|(place, word)| names_in(place, word))
    }

    /// As a snapshot holds it.
    pub(crate) fn words(&self) -> impl Iterator<Item = (Place, u64)> {
        self.words.iter().map(|(&place, &word)| (place, word))
    }

    pub(crate) fn insert_word(&mut self, place: Place, bits: u64) {
        let word = self.words.entry(place).or_default();
        self.len += (bits & !*word).count_ones() as usize;
        *word |= bits;
    }
}

fn names_in((space, nth): Place, word: u64) -> impl Iterator<Item = (Space, Id)> {
    let bits = (0..u64::BITS).filter(move |bit| word >> bit & 1 == 1);
    bits.map(move |bit| (Space::ALL[usize::from(space)], Id(nth * u64::BITS + bit)))
}
