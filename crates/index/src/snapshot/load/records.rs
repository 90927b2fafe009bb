//! Writing a snapshot's records into a region, on one of the threads that load it.

use inforce_protocol::Position;

use super::leaf_shape;
use crate::layout::block::Kind;
use crate::layout::heads::Heads;
use crate::layout::names::{Hash, Hint};
use crate::layout::node::Entry;
use crate::layout::record;
use crate::region::Region;
use crate::snapshot::frames::{Bytes, malformed};
use crate::snapshot::{MORE_LEAVES, Opening};
use crate::write::catalog::Bins;
use crate::write::heap::Allocator;
use crate::write::tree::{Levels, Tree};
use crate::write::{Batch, Garbage};
use crate::{MAX_NAME_BYTES, Relation, Space, WriteError};

pub(super) struct RecordWriter<'a> {
    region: &'a Region,
    space: Space,
    heads: Heads<'a>,
    position: Position,
    /// The record that is being put together.
    body: Vec<u64>,
    leaves: Vec<Entry>,
    levels: Levels,
    pub(super) hints: Bins,
}

impl<'a> RecordWriter<'a> {
    pub(super) fn new(
        region: &'a Region,
        space: Space,
        heads: Heads<'a>,
        id_limit: u32,
        position: Position,
    ) -> Self {
        Self {
            region,
            space,
            heads,
            position,
            body: Vec::new(),
            leaves: Vec::new(),
            levels: Levels::default(),
            hints: Bins::new(id_limit),
        }
    }

    /// Writes the records of a `part`, whose ids are below the limit and in no other part.
    pub(super) fn write(
        &mut self,
        heap: &mut impl Allocator,
        mut part: &[Bytes],
    ) -> Result<(), WriteError> {
        while !part.is_empty() {
            let opening = Opening::from_word(take_word(&mut part)?);
            self.read_record(heap, &opening, &mut part)?;
            let at = heap.put(self.region, Kind::Record(self.space, opening.id), &self.body)?;
            self.heads.publish(opening.id, at);
        }
        Ok(())
    }

    /// Puts a record together, and keeps the hint for its name.
    fn read_record(
        &mut self,
        heap: &mut impl Allocator,
        opening: &Opening,
        part: &mut &[Bytes],
    ) -> Result<(), WriteError> {
        let length = usize::from(opening.name_length);
        if length > MAX_NAME_BYTES {
            return Err(malformed());
        }
        let name = take(part, length.div_ceil(8))?;
        if length > 0 {
            let hash = Hash::of(self.region, &name.as_flattened()[..length]);
            self.hints.push(Hint::new(hash, opening.id));
        }
        record::begin(&mut self.body, self.position, 0, length);
        self.body.extend(name.iter().map(|&word| u64::from_le_bytes(word)));
        let mut previous = None;
        for _ in 0..opening.sets {
            let relation = Some(self.read_set(heap, part)?);
            if relation <= previous {
                return Err(malformed());
            }
            previous = relation;
        }
        Ok(())
    }

    /// Appends a set's root to the record. If it has several leaves, they get blocks of their own.
    fn read_set(
        &mut self,
        heap: &mut impl Allocator,
        part: &mut &[Bytes],
    ) -> Result<Relation, WriteError> {
        let start = self.body.len();
        self.leaves.clear();
        loop {
            let word = take_word(part)?;
            let shape = leaf_shape(word)?;
            let more = word & MORE_LEAVES != 0;
            let payload = take(part, shape.payload_words())?;
            self.body.push(shape.to_word());
            self.body.extend(payload.iter().map(|&word| u64::from_le_bytes(word)));
            if !more && self.leaves.is_empty() {
                return Ok(shape.relation());
            }
            let leaf = &self.body[start..];
            let child = heap.put(self.region, Kind::Node, leaf)?;
            let lifetime = shape.last_lifetime(&leaf[1..]);
            self.leaves.push(Entry { key: shape.first_key(leaf[1]), child, lifetime });
            self.body.truncate(start);
            if !more {
                let batch =
                    &mut Batch { region: self.region, heap, garbage: &mut Garbage::default() };
                Tree { batch, levels: &mut self.levels, relation: shape.relation() }
                    .build(&self.leaves, &mut self.body)?;
                return Ok(shape.relation());
            }
        }
    }
}

#[inline]
fn take<'a>(part: &mut &'a [Bytes], count: usize) -> Result<&'a [Bytes], WriteError> {
    part.split_off(..count).ok_or_else(malformed)
}

#[inline]
fn take_word(part: &mut &[Bytes]) -> Result<u64, WriteError> {
    Ok(u64::from_le_bytes(take(part, 1)?[0]))
}
