//! A delta as the writer wants it: validated, and sorted so that each record is rewritten once.
//!
//! It is decoded a window of records at a time. Decoding a burst whole would take megabytes of
//! fresh memory in every cache, and faulting those in cost more than applying the changes.

mod section;

use self::section::Section;
use crate::edge::Key;
use crate::{Id, Relation, Space};

/// The changes in a window, if they are spread evenly over the records.
const WINDOW: usize = 2048;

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
    counts: [usize; Space::ALL.len()],
    id_limits: [u32; Space::ALL.len()],
}

impl<'a> Changes<'a> {
    /// Checks what [`Delta::encode`](crate::Delta::encode) wrote, for one delta or for several end
    /// to end. Gives nothing if any of it is malformed.
    pub(crate) fn decode(encoded: &'a [u8]) -> Option<Self> {
        let (sections, counts, id_limits) = Default::default();
        let mut changes = Self { encoded, sections, counts, id_limits };
        let mut rest = encoded;
        while !rest.is_empty() {
            let mut section = Section::open(rest)?;
            changes.sections.push(section);
            let space = section.space as usize;
            let (mut count, mut id_limit) = (0, 0);
            section.read_up_to(Id(u32::MAX), |change| {
                (count, id_limit) = (count + 1, change.owner.0 + 1);
            })?;
            changes.counts[space] += count;
            changes.id_limits[space] = changes.id_limits[space].max(id_limit);
            rest = section.rest();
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
        let sections = self.sections.iter().filter(|section| section.space == space);
        let Some(first) = sections.filter_map(Section::next_owner).min() else { return };
        let windows = self.counts[space as usize].div_ceil(WINDOW) as u32;
        let last = Id(first.0 + self.id_limit(space) / windows);
        let mut runs = 0;
        for section in self.sections.iter_mut().filter(|section| section.space == space) {
            let before = window.len();
            section.read_up_to(last, |change| window.push(change)).expect("it was checked");
            runs += usize::from(window.len() > before);
        }
        if runs > 1 {
            merge_runs(window);
        }
    }

    /// The name that a change of [`Part::Name`] assigns. It is empty if the id is freed.
    pub(crate) fn name(&self, change: &Change) -> &'a [u8] {
        section::name_in(self.encoded, change.key)
    }
}

fn merge_runs(changes: &mut Vec<Change>) {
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
