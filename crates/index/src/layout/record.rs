//! A record: everything about one id from one position on, in one block.
//!
//! | words | hold |
//! | --- | --- |
//! | 1 | the position that wrote it |
//! | 1 | the address of the record that it replaced, and the length of the name |
//! | 0 to 128 | the name, padded with zeroes |
//! | the rest | the root of each set that is not empty, in the order of their relations |

use inforce_protocol::Position;

use super::block::{self, Kind};
use super::node::Node;
use crate::error::Damaged;
use crate::region::word::Word;
use crate::region::{Address, Region};
use crate::{Id, Relation, Space};

#[derive(Clone, Copy)]
pub(crate) struct Record<'a> {
    pub(crate) at: Address,
    pub(crate) position: Position,
    pub(crate) previous: Address,
    pub(crate) name: StoredName<'a>,
    /// The words that the whole block takes.
    pub(crate) size: usize,
    sets: &'a [Word],
}

impl<'a> Record<'a> {
    /// One that has no name and no set.
    pub(crate) const EMPTY: Self = Self {
        at: 0,
        position: Position::ZERO,
        previous: 0,
        name: StoredName { length: 0, words: &[] },
        size: 0,
        sets: &[],
    };

    #[inline(always)]
    pub(crate) fn read(
        region: &'a Region,
        at: Address,
        space: Space,
        id: Id,
    ) -> Result<Self, Damaged> {
        let body = block::read(region, at, Kind::Record(space, id))?;
        let [position, link, rest @ ..] = body else { return Err(Damaged) };
        let link = link.get();
        let length = (link >> 32) as usize;
        let (words, sets) = rest.split_at_checked(length.div_ceil(8)).ok_or(Damaged)?;
        Ok(Self {
            at,
            position: Position(position.get()),
            previous: link as Address,
            name: StoredName { length, words },
            size: block::size(body.len()),
            sets,
        })
    }

    /// The root of each set, in order.
    #[inline]
    pub(crate) fn sets(self) -> Sets<'a> {
        Sets(self.sets)
    }

    /// The root of one set, unless the set is empty.
    #[inline]
    pub(crate) fn set(self, relation: Relation) -> Result<Option<Node<'a>>, Damaged> {
        let mut sets = self.sets();
        while let Some(root) = sets.next()? {
            if root.shape.relation() >= relation {
                return Ok((root.shape.relation() == relation).then_some(root));
            }
        }
        Ok(None)
    }
}

/// Starts the body of a record. The words of the name come next, and then the sets.
pub(crate) fn begin(out: &mut Vec<u64>, position: Position, previous: Address, name_length: usize) {
    out.clear();
    out.extend([position.0, (name_length as u64) << 32 | u64::from(previous)]);
}

/// The sets of a record that have not been looked at yet.
#[derive(Default)]
pub(crate) struct Sets<'a>(&'a [Word]);

impl<'a> Sets<'a> {
    #[inline]
    pub(crate) fn next(&mut self) -> Result<Option<Node<'a>>, Damaged> {
        if self.0.is_empty() { Ok(None) } else { Node::split_off(&mut self.0).map(Some) }
    }
}

/// A name within a record. It is empty while the id is free.
#[derive(Clone, Copy, Default)]
pub(crate) struct StoredName<'a> {
    pub(crate) length: usize,
    words: &'a [Word],
}

impl StoredName<'_> {
    #[inline]
    pub(crate) fn equals(self, name: &[u8]) -> bool {
        self.length == name.len() && self.words().zip(name_words(name)).all(|(a, b)| a == b)
    }

    #[inline]
    pub(crate) fn words(self) -> impl Iterator<Item = u64> {
        self.words.iter().map(Word::get)
    }

    pub(crate) fn to_vec(self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(8 * self.words.len());
        self.copy_to(&mut bytes);
        bytes
    }

    #[inline]
    pub(crate) fn copy_to(self, bytes: &mut Vec<u8>) {
        bytes.clear();
        self.words().for_each(|word| bytes.extend_from_slice(&word.to_le_bytes()));
        bytes.truncate(self.length);
    }
}

/// The words that store `name`.
#[inline]
pub(crate) fn name_words(name: &[u8]) -> impl Iterator<Item = u64> {
    name.chunks(8).map(|chunk| match chunk.try_into() {
        Ok(whole) => u64::from_le_bytes(whole),
        Err(_) => chunk.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)),
    })
}
