//! A delta as the writer wants it: validated, and sorted so that each record is rewritten once.
//!
//! It is decoded a window of records at a time. Decoding a burst whole would take megabytes of
//! fresh memory in every cache, and faulting those in cost more than applying the changes.

mod section;
mod share;

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use self::section::Section;
pub(crate) use self::share::Share;
use crate::edge::Key;
use crate::{Expiry, Id, Lifetime, Relation, Space};

/// A window ends with the record that brings it to this many changes.
const WINDOW: usize = 256;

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
    pub(crate) assignment: Assignment,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Assignment {
    Set(Lifetime),
    /// Every key that the set has so far ends, whatever the change's own key.
    EndSet,
    /// Every key that the set has so far is removed, likewise.
    EmptySet,
}

impl Change {
    /// The name that a change of [`Part::Name`] in `encoded` assigns. It is empty if the id is freed.
    pub(crate) fn name_in<'a>(&self, encoded: &'a [u8]) -> &'a [u8] {
        section::name_in(encoded, self.key)
    }

    /// A change to a whole part comes before those to its keys.
    fn place(&self) -> (Id, Part, Option<Key>) {
        let is_to_whole = self.part == Part::Name || !matches!(self.assignment, Assignment::Set(_));
        (self.owner, self.part, (!is_to_whole).then_some(self.key))
    }
}

/// The assignments of one batch that have yet to be taken.
pub(crate) struct Changes<'a> {
    pub(crate) encoded: &'a [u8],
    /// In the order of the encoding, in which the later of two assignments wins.
    sections: Vec<Section<'a>>,
    /// The sections that have more to give, by where their next change belongs.
    queue: BinaryHeap<Reverse<(Space, Id, Part, usize)>>,
    id_limits: [u32; Space::ALL.len()],
}

impl<'a> Changes<'a> {
    /// Checks what [`Delta::encode`](crate::Delta::encode) wrote, for one delta or for several end
    /// to end. Gives nothing if any of it is malformed.
    pub(crate) fn decode(encoded: &'a [u8]) -> Option<Self> {
        let mut changes = Self {
            encoded,
            sections: Default::default(),
            queue: Default::default(),
            id_limits: Default::default(),
        };
        let mut rest = encoded;
        while !rest.is_empty() {
            let mut section = Section::open(rest)?;
            let place =
                |owner| Reverse((section.space, owner, section.part, changes.sections.len()));
            changes.queue.extend(section.next_owner().map(place));
            changes.sections.push(section);
            let mut id_limit = 0;
            section.read_up_to(Id(u32::MAX), |change| id_limit = change.owner.0 + 1)?;
            let highest = &mut changes.id_limits[section.space as usize];
            *highest = id_limit.max(*highest);
            rest = section.rest();
        }
        Some(changes)
    }

    /// One more than the highest record of `space` that changes, or zero if none does.
    pub(crate) fn id_limit(&self, space: Space) -> u32 {
        self.id_limits[space as usize]
    }

    /// Replaces `window` with all the changes to the next few records of `space`: by owner, part
    /// and key, with no two in one place. It is left empty at the end. Take the spaces in order.
    pub(crate) fn take_window(&mut self, space: Space, window: &mut Vec<Change>) {
        window.clear();
        let mut last = None;
        let mut overlapping = false;
        while let Some(mut first) = self.queue.peek_mut()
            && let Reverse((next_space, owner, part, nth)) = *first
            && next_space == space
            && (window.len() < WINDOW || last.is_some_and(|(last, _)| last == owner))
        {
            overlapping |= last.replace((owner, part)) == Some((owner, part));
            let read = self.sections[nth].read_up_to(owner, |change| window.push(change));
            read.expect("the whole delta was checked");
            match self.sections[nth].next_owner() {
                Some(owner) => *first = Reverse((space, owner, part, nth)),
                None => _ = PeekMut::pop(first),
            }
        }
        if overlapping {
            keep_the_latest(window);
        }
    }
}

/// Merges changes from deltas that were put end to end.
fn keep_the_latest(changes: &mut Vec<Change>) {
    for of_one_set in changes.chunk_by_mut(|a, b| (a.owner, a.part) == (b.owner, b.part)) {
        let end = of_one_set.iter().rposition(|it| it.assignment == Assignment::EndSet);
        for earlier in &mut of_one_set[..end.unwrap_or(0)] {
            if let Assignment::Set(lifetime) = &mut earlier.assignment {
                *lifetime = lifetime.until(Expiry::ENDED);
            }
        }
        // An emptying stands for all that came before it, and leaves no old key to end.
        if let Some(last) = of_one_set.iter().rposition(|it| it.assignment == Assignment::EmptySet)
        {
            for (nth, change) in of_one_set.iter_mut().enumerate() {
                if nth < last || change.assignment == Assignment::EndSet {
                    change.assignment = Assignment::EmptySet;
                }
            }
        }
    }
    // The stable sort merges sorted runs in linear time, and keeps later assignments later.
    changes.sort_by_key(Change::place);
    changes.dedup_by(|later, kept| {
        let same_place = later.place() == kept.place();
        if same_place {
            *kept = *later;
        }
        same_place
    });
}
