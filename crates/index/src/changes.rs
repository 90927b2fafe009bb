//! A delta as the writer wants it: validated, and sorted so that each record is rewritten once.

use crate::delta::FIRST_RELATION_TAG;
use crate::edge::Key;
use crate::{Edge, Id, MAX_NAME_BYTES, Relation, Space};

/// A part of a record. The order is the one in which a record stores them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Part {
    Name,
    Set(Relation),
}

/// One assignment. For a name, `key` is its index among the batch's names.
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

/// The assignments of one batch.
#[derive(Default)]
pub(crate) struct Changes<'a> {
    by_space: [Vec<Change>; Space::ALL.len()],
    names: Vec<&'a [u8]>,
}

impl<'a> Changes<'a> {
    /// Reads what [`Delta::encode`](crate::Delta::encode) wrote, for one delta or for several end
    /// to end. Gives nothing if any of it is malformed.
    pub(crate) fn decode(encoded: &'a [u8]) -> Option<Self> {
        let mut input = Input(encoded);
        let mut changes = Self::default();
        while !input.0.is_empty() {
            let tag = input.number()?;
            // Every entry takes a byte or more, which bounds what a lying count can reserve.
            let count = input.number().filter(|&count| count as usize <= input.0.len())?;
            match u64::from(tag).checked_sub(FIRST_RELATION_TAG) {
                None => changes.decode_names(&mut input, Space::ALL[tag as usize], count)?,
                Some(nth) => {
                    changes.decode_edges(&mut input, *Relation::ALL.get(nth as usize)?, count)?;
                }
            }
        }
        Some(changes.sorted())
    }

    /// The changes to one space's records, by owner, part and key, with no two in one place.
    pub(crate) fn of(&self, space: Space) -> &[Change] {
        &self.by_space[space as usize]
    }

    /// The name that a change of [`Part::Name`] assigns. It is empty if the id is freed.
    pub(crate) fn name(&self, change: &Change) -> &'a [u8] {
        self.names[change.key.0 as usize]
    }

    fn decode_names(&mut self, input: &mut Input<'a>, space: Space, count: u32) -> Option<()> {
        let mut previous = None;
        for _ in 0..count {
            let id = input.id_after(previous.unwrap_or_default())?;
            let length = input.number()?;
            (previous < Some(id)).then_some(())?;
            self.push_name(space, id, input.0.split_off(..length as usize)?)?;
            previous = Some(id);
        }
        Some(())
    }

    fn decode_edges(&mut self, input: &mut Input, relation: Relation, count: u32) -> Option<()> {
        self.by_space[relation.space() as usize].reserve(count as usize);
        let mut previous = Edge::link(relation, Id(0), Id(0));
        for nth in 0..count {
            let from = input.id_after(previous.from)?;
            let to = input.id_after(if from == previous.from { previous.to } else { Id(0) })?;
            let flagged = input.number()?;
            let edge = Edge { relation, from, to, action: Id(flagged >> 1) };
            (nth == 0 || previous < edge).then_some(())?;
            self.push_edge(edge, flagged & 1 == 1)?;
            previous = edge;
        }
        Some(())
    }

    fn push_name(&mut self, space: Space, owner: Id, name: &'a [u8]) -> Option<()> {
        let key = Key(self.names.len() as u64);
        let change = Change { owner, part: Part::Name, key, present: !name.is_empty() };
        self.names.push(name);
        let valid = owner.0 < Id::LIMIT && name.len() <= MAX_NAME_BYTES;
        valid.then(|| self.by_space[space as usize].push(change))
    }

    fn push_edge(&mut self, edge: Edge, present: bool) -> Option<()> {
        let part = Part::Set(edge.relation);
        let change = Change { owner: edge.from, part, key: edge.key(), present };
        let valid = (edge.from.0 | edge.to.0 | edge.action.0) < Id::LIMIT;
        valid.then(|| self.by_space[edge.relation.space() as usize].push(change))
    }

    fn sorted(mut self) -> Self {
        for changes in &mut self.by_space {
            // Sections arrive sorted, and the stable sort merges sorted runs in linear time.
            changes.sort_by_key(Change::place);
            changes.dedup_by(|later, kept| {
                let same_place = later.place() == kept.place();
                if same_place {
                    *kept = *later;
                }
                same_place
            });
        }
        self
    }
}

/// The part of an encoded delta that has not been read yet.
struct Input<'a>(&'a [u8]);

impl Input<'_> {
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

    fn id_after(&mut self, base: Id) -> Option<Id> {
        base.0.checked_add(self.number()?).map(Id)
    }
}
