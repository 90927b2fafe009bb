//! Reading one section of an encoded delta, a stretch at a time.

use super::{Assignment, Change, Part};
use crate::delta::{
    ABSENT, END_SET, FIRST_EMPTIED_TAG, FIRST_RELATION_TAG, FIRST_STAGED_TAG, KIND_BITS, LASTING,
    UNTIL,
};
use crate::edge::Key;
use crate::{Edge, Expiry, Id, Lifetime, MAX_NAME_BYTES, Relation, Space};

/// What is left of a run of changes to one part of one space's records, in ascending order.
#[derive(Clone, Copy)]
pub(super) struct Section<'a> {
    pub(super) space: Space,
    pub(super) part: Part,
    /// Whether its edges have two deadlines.
    is_staged: bool,
    /// Whether its entries are sets that are emptied, and no edges.
    is_emptying: bool,
    unread: u32,
    input: Input<'a>,
    /// The entry before, from which the next is written as a difference.
    owner: Id,
    to: Id,
    /// The least key that the same owner can have next.
    least: u64,
}

impl<'a> Section<'a> {
    /// The section that `encoded` begins with.
    pub(super) fn open(encoded: &'a [u8]) -> Option<Self> {
        let mut input = Input(encoded);
        let tag = input.number()?;
        let first_tag = match u64::from(tag) {
            FIRST_EMPTIED_TAG.. => FIRST_EMPTIED_TAG,
            FIRST_STAGED_TAG.. => FIRST_STAGED_TAG,
            _ => FIRST_RELATION_TAG,
        };
        let (space, part) = match u64::from(tag).checked_sub(first_tag) {
            None => (Space::ALL[tag as usize], Part::Name),
            Some(nth) => Relation::ALL.get(nth as usize).map(|&it| (it.space(), Part::Set(it)))?,
        };
        let unread = input.number()?;
        Some(Self {
            space,
            part,
            is_staged: first_tag == FIRST_STAGED_TAG,
            is_emptying: first_tag == FIRST_EMPTIED_TAG,
            unread,
            input,
            owner: Id(0),
            to: Id(0),
            least: 0,
        })
    }

    /// Whose record the next entry changes, if there is one.
    pub(super) fn next_owner(&self) -> Option<Id> {
        { self.input }.id_after(self.owner).filter(|_| self.unread > 0)
    }

    /// The bytes that have not been read, later sections included.
    pub(super) fn rest(&self) -> &'a [u8] {
        self.input.0
    }

    /// Reads the changes to the records up to `last`, or gives nothing if one is malformed.
    #[inline]
    pub(super) fn read_up_to(&mut self, last: Id, mut take: impl FnMut(Change)) -> Option<()> {
        // A copy stays in registers.
        let mut section = *self;
        while section.unread > 0 {
            let mut input = section.input;
            let owner = input.id_after(section.owner).filter(|owner| owner.0 < Id::LIMIT)?;
            if owner > last {
                break;
            }
            if owner != section.owner {
                section.owner = owner;
                section.to = Id(0);
                section.least = 0;
            }
            section.input = input;
            section.unread -= 1;
            let (key, assignment) = match section.part {
                Part::Name => section.read_name()?,
                Part::Set(_) if section.is_emptying => {
                    section.take_owner().then_some((Key::FIRST, Assignment::EmptySet))?
                }
                Part::Set(relation) => section.read_edge(relation)?,
            };
            take(Change { owner, part: section.part, key, assignment });
        }
        *self = section;
        Some(())
    }

    /// Whether this is its owner's first entry, where each may have only one.
    #[inline(always)]
    fn take_owner(&mut self) -> bool {
        std::mem::replace(&mut self.least, 1) == 0
    }

    #[inline(always)]
    fn read_name(&mut self) -> Option<(Key, Assignment)> {
        let length = self.input.number()?;
        let whereabouts = Key((self.input.0.len() as u64) << u16::BITS | u64::from(length));
        self.input.0.split_off(..length as usize)?;
        let named = Assignment::Set(Lifetime::LASTING);
        (self.take_owner() && length as usize <= MAX_NAME_BYTES).then_some((whereabouts, named))
    }

    #[inline(always)]
    fn read_edge(&mut self, relation: Relation) -> Option<(Key, Assignment)> {
        self.to = self.input.id_after(self.to)?;
        let flagged = self.input.number()?;
        let action = Id(flagged >> (KIND_BITS << u32::from(self.is_staged)));
        let edge = Edge { relation, from: self.owner, to: self.to, action };
        let key = ((edge.to.0 | edge.action.0) < Id::LIMIT).then(|| edge.key())?;
        let ascends = std::mem::replace(&mut self.least, key.0 + 1) <= key.0;
        let assignment = match flagged % (1 << KIND_BITS) {
            // Nothing may come before it in its section.
            END_SET => (key == Key::FIRST && !self.is_staged).then_some(Assignment::EndSet)?,
            kind if self.is_staged => Assignment::Set(Lifetime {
                before: self.input.deadline(kind)?,
                after: self.input.deadline((flagged >> KIND_BITS) % (1 << KIND_BITS))?,
            }),
            kind => Assignment::Set(Lifetime::plain(self.input.deadline(kind)?)),
        };
        ascends.then_some((key, assignment))
    }
}

/// The name that a section of `encoded` gave these `whereabouts`.
pub(super) fn name_in(encoded: &[u8], whereabouts: Key) -> &[u8] {
    let from_end = whereabouts.0 >> u16::BITS;
    let length = whereabouts.0 as u16;
    &encoded[encoded.len() - from_end as usize..][..length.into()]
}

#[derive(Clone, Copy)]
struct Input<'a>(&'a [u8]);

impl Input<'_> {
    #[inline(always)]
    fn number(&mut self) -> Option<u32> {
        let mut number = 0;
        for shift in [0, 7, 14, 21, 28] {
            let byte = *self.0.split_off_first()?;
            number |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return number.try_into().ok();
            }
        }
        None
    }

    #[inline(always)]
    fn deadline(&mut self, kind: u32) -> Option<Option<Expiry>> {
        match kind {
            ABSENT => Some(None),
            LASTING => Some(Some(Expiry::NEVER)),
            UNTIL => self.expiry().map(Some),
            _ => None,
        }
    }

    fn expiry(&mut self) -> Option<Expiry> {
        let high = self.number()?;
        let low = self.number()?;
        Some(Expiry::at(u64::from(high) << u32::BITS | u64::from(low)))
    }

    #[inline(always)]
    fn id_after(&mut self, base: Id) -> Option<Id> {
        base.0.checked_add(self.number()?).map(Id)
    }
}
