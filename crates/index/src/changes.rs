//! A delta as the writer wants it: validated, and sorted so that each record is rewritten once.
//!
//! It is decoded a window of records at a time. Decoding a burst whole would take megabytes of
//! fresh memory in every cache, and faulting those in cost more than applying the changes.

use crate::delta::FIRST_RELATION_TAG;
use crate::edge::Key;
use crate::{Edge, Id, MAX_NAME_BYTES, Relation, Space};

/// The changes in a window, if they are spread evenly over the records.
const WINDOW: u32 = 2048;

/// A part of a record. The order is the one in which a record stores them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Part {
    Name,
    Set(Relation),
}

/// One assignment. For a name, `key` says where in the encoded delta its bytes are.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Change {
    pub(crate) owner: Id,
    pub(crate) part: Part,
    pub(crate) key: Key,
    pub(crate) present: bool,
}

impl Change {
    fn place(&self) -> (Id, Part, Key) {
        (self.owner, self.part, if self.part == Part::Name { Key(0) } else { self.key })
    }
}

/// The assignments of one batch that have yet to be taken.
pub(crate) struct Changes<'a> {
    encoded: &'a [u8],
    /// In the order of the encoding, in which the later of two assignments wins.
    sections: Vec<Section<'a>>,
    counts: [u32; Space::ALL.len()],
    id_limits: [u32; Space::ALL.len()],
}

impl<'a> Changes<'a> {
    /// Checks what [`Delta::encode`](crate::Delta::encode) wrote, for one delta or for several end
    /// to end. Gives nothing if any of it is malformed.
    pub(crate) fn decode(encoded: &'a [u8]) -> Option<Self> {
        let (sections, counts, id_limits) = Default::default();
        let mut changes = Self { encoded, sections, counts, id_limits };
        let mut input = Input(encoded);
        while !input.0.is_empty() {
            let mut section = Section::open(input)?;
            changes.sections.push(section);
            let space = section.space as usize;
            while let Some(change) = section.next {
                changes.counts[space] = changes.counts[space].checked_add(1)?;
                changes.id_limits[space] = changes.id_limits[space].max(change.owner.0 + 1);
                section.advance()?;
            }
            input = section.input;
        }
        Some(changes)
    }

    /// One more than the highest record of `space` that changes, or zero if none does.
    pub(crate) fn id_limit(&self, space: Space) -> u32 {
        self.id_limits[space as usize]
    }

    /// Replaces `window` with all the changes to the next few records of `space`: by owner, part
    /// and key, with no two in one place. It is left empty at the end.
    pub(crate) fn take_window(&mut self, space: Space, window: &mut Vec<Change>) {
        window.clear();
        let records = self.id_limit(space) / self.counts[space as usize].div_ceil(WINDOW).max(1);
        let sections = self.sections.iter().filter(|section| section.space == space);
        let Some(first) = sections.filter_map(|section| Some(section.next?.owner.0)).min() else {
            return;
        };
        for section in self.sections.iter_mut().filter(|section| section.space == space) {
            while let Some(change) = section.next.filter(|change| change.owner.0 - first <= records)
            {
                window.push(change);
                section.advance().expect("the whole delta was checked");
            }
        }
        if !window.is_sorted_by(|a, b| a.place() < b.place()) {
            // Each section is sorted, and the stable sort merges sorted runs in linear time.
            window.sort_by_key(Change::place);
            window.dedup_by(|later, kept| {
                let same_place = later.place() == kept.place();
                if same_place {
                    *kept = *later;
                }
                same_place
            });
        }
    }

    /// The name that a change of [`Part::Name`] assigns. It is empty if the id is freed.
    pub(crate) fn name(&self, change: &Change) -> &'a [u8] {
        let (from_end, length) = (change.key.0 >> u16::BITS, change.key.0 as u16);
        &self.encoded[self.encoded.len() - from_end as usize..][..length.into()]
    }
}

/// A run of changes to one part of one space's records, in ascending order.
#[derive(Clone, Copy)]
struct Section<'a> {
    space: Space,
    part: Part,
    next: Option<Change>,
    /// The entries after `next`, which are in `input`.
    unread: u32,
    input: Input<'a>,
    /// The last edge that was read. The next is written as its difference from this one.
    previous: Option<Edge>,
}

impl<'a> Section<'a> {
    fn open(mut input: Input<'a>) -> Option<Self> {
        let tag = input.number()?;
        let (space, part) = match u64::from(tag).checked_sub(FIRST_RELATION_TAG) {
            None => (Space::ALL[tag as usize], Part::Name),
            Some(nth) => Relation::ALL.get(nth as usize).map(|&it| (it.space(), Part::Set(it)))?,
        };
        let unread = input.number()?;
        let mut section = Self { space, part, next: None, unread, input, previous: None };
        section.advance().map(|()| section)
    }

    /// Moves `next` on, or gives nothing if the entry is malformed.
    #[inline]
    fn advance(&mut self) -> Option<()> {
        self.next = match (self.unread.checked_sub(1), self.part) {
            (None, _) => None,
            (Some(_), Part::Name) => Some(self.read_name()?),
            (Some(_), Part::Set(relation)) => Some(self.read_edge(relation)?),
        };
        self.unread = self.unread.saturating_sub(1);
        Some(())
    }

    fn read_name(&mut self) -> Option<Change> {
        let previous = self.next.map(|change| change.owner);
        let owner = self.input.id_after(previous.unwrap_or_default())?;
        let length = self.input.number()?;
        let key = Key((self.input.0.len() as u64) << u16::BITS | u64::from(length));
        self.input.0.split_off(..length as usize)?;
        let valid =
            previous < Some(owner) && owner.0 < Id::LIMIT && length as usize <= MAX_NAME_BYTES;
        valid.then_some(Change { owner, part: Part::Name, key, present: length > 0 })
    }

    #[inline]
    fn read_edge(&mut self, relation: Relation) -> Option<Change> {
        let base = self.previous.unwrap_or(Edge::link(relation, Id(0), Id(0)));
        let from = self.input.id_after(base.from)?;
        let to = self.input.id_after(if from == base.from { base.to } else { Id(0) })?;
        let flagged = self.input.number()?;
        let edge = Edge { relation, from, to, action: Id(flagged >> 1) };
        let ascending = self.previous.replace(edge) < Some(edge);
        let valid = ascending && (from.0 | to.0 | edge.action.0) < Id::LIMIT;
        valid.then(|| Change {
            owner: from,
            part: self.part,
            key: edge.key(),
            present: flagged & 1 == 1,
        })
    }
}

/// The part of an encoded delta that has not been read yet.
#[derive(Clone, Copy)]
struct Input<'a>(&'a [u8]);

impl Input<'_> {
    /// Reads a varint without branching on its length, which no processor can predict.
    #[inline]
    fn number(&mut self) -> Option<u32> {
        let word = u64::from_le_bytes(self.0.first_chunk().copied().unwrap_or_else(|| {
            let mut padded = [0; _];
            padded[..self.0.len()].copy_from_slice(self.0);
            padded
        }));
        // The last byte is the first whose high bit is clear, and a u32 has at most five.
        let bits = (!word & 0x80_8080_8080).trailing_zeros() + 1;
        self.0 = self.0.get(bits as usize / 8..).filter(|_| bits < u64::BITS)?;
        let word = word & ((1 << bits) - 1);
        (0..5).fold(0, |number, nth| number | (word >> nth & 0x7f << (7 * nth))).try_into().ok()
    }

    #[inline]
    fn id_after(&mut self, base: Id) -> Option<Id> {
        base.0.checked_add(self.number()?).map(Id)
    }
}
