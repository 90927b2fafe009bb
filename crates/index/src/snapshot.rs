//! Snapshots: the state at one position, as a stream of checksummed frames.
//!
//! After a magic word and a format version, the frames carry words:
//!
//! | words | hold |
//! | --- | --- |
//! | 3 | each space's limit on ids |
//! | for each space | its records in the order of their ids, and then [`END_OF_SPACE`] |
//! | for each record | its id, the length of its name and the number of its sets; the name; the sets |
//! | for each set | its leaves as the region packs them, all but the last marked [`MORE_LEAVES`] |
//!
//! Leaves are copied without being unpacked, so both directions run at about the speed of memory.
//! Nothing in a snapshot depends on the addresses or the hash key of the region that it came from.

mod encoders;
mod frames;
mod load;

use std::io::Write;
use std::ops::Range;

use arrayvec::ArrayVec;
use inforce_protocol::ServerScope;

use self::frames::{FrameWriter, Put};
pub(crate) use self::load::load;
pub use self::load::no_room_for;
use crate::edge::{IdLimits, Key};
use crate::error::Damaged;
use crate::layout::node::{self, Node};
use crate::layout::record::Record;
use crate::layout::set::Leaf;
use crate::layout::state::State;
use crate::region::word::Word;
use crate::scoping::selection::Selection;
use crate::write::catalog::LOOKAHEAD;
use crate::{Expiry, Id, Relation, Space, View, WriteError};

const END_OF_SPACE: u64 = u64::MAX;
const MORE_LEAVES: u64 = 1 << 63;

/// The word that opens a record.
struct Opening {
    id: Id,
    name_length: u16,
    sets: u16,
}

impl Opening {
    fn to_word(&self) -> u64 {
        u64::from(self.sets) << 48 | u64::from(self.name_length) << 32 | u64::from(self.id.0)
    }

    fn from_word(word: u64) -> Self {
        Self { id: Id(word as u32), name_length: (word >> 32) as u16, sets: (word >> 48) as u16 }
    }
}

pub(crate) fn write(
    state: State,
    id_limits: IdLimits,
    threads: usize,
    out: impl Write,
) -> Result<(), WriteError> {
    let mut frames = FrameWriter::start(out)?;
    frames.put(id_limits.map(u64::from))?;
    for space in Space::ALL {
        encoders::write_space(state, space, id_limits[space as usize], threads, &mut frames)?;
        frames.put([END_OF_SPACE])?;
    }
    Ok(frames.finish()?)
}

fn write_records(
    state: State,
    space: Space,
    ids: Range<u32>,
    frames: &mut impl Put,
) -> Result<(), WriteError> {
    for id in ids {
        state.heads(space)?.prefetch_record(state.region, Id(id + LOOKAHEAD as u32));
        if let Some(record) = state.record(space, Id(id))? {
            write_record(state, Id(id), record, frames)?;
        }
    }
    Ok(())
}

/// Writes as much of the state as is in `scope`.
pub(crate) fn write_scoped(
    view: View<'_>,
    scope: &ServerScope,
    out: impl Write,
) -> Result<(), WriteError> {
    let mut selection = Selection::new(view, scope)?;
    let mut frames = FrameWriter::start(out)?;
    frames.put(selection.id_limits().map(u64::from))?;
    let mut entries = Vec::new();
    let mut leaf = Vec::new();
    let mut words = Vec::new();
    for space in Space::ALL {
        let mut next = 0;
        while let Some((id, is_named)) = selection.next_kept(space, next) {
            next = id.0 + 1;
            selection.entries(space, id, &mut entries)?;
            let record = view.state.record(space, id)?.filter(|_| is_named);
            let name = record.map(|it| it.name).unwrap_or_default();
            let sets = entries.chunk_by(|a, b| a.0 == b.0);
            let opening =
                Opening { id, name_length: name.length as u16, sets: sets.clone().count() as u16 };
            frames.put([opening.to_word()].into_iter().chain(name.words()))?;
            for mut leaves in sets.map(|set| set.chunks(node::capacity(0)).peekable()) {
                while let Some(entries) = leaves.next() {
                    leaf.clear();
                    leaf.extend(entries.iter().map(|it| it.1));
                    node::encode(entries[0].0, 0, &leaf, &mut words);
                    words[0] |= leaves.peek().map_or(0, |_| MORE_LEAVES);
                    frames.put(words.drain(..))?;
                }
            }
        }
        frames.put([END_OF_SPACE])?;
    }
    Ok(frames.finish()?)
}

/// The lowest limit on ids, up to `limit`, that leaves out only free ones.
pub(crate) fn limit_in_use(state: State, space: Space, limit: u32) -> Result<u32, Damaged> {
    for id in (0..limit).rev() {
        if let Some(record) = state.record(space, Id(id))?
            && (record.name.length > 0 || record.sets().next()?.is_some())
        {
            return Ok(id + 1);
        }
    }
    Ok(0)
}

fn write_record(
    state: State,
    id: Id,
    record: Record,
    frames: &mut impl Put,
) -> Result<(), WriteError> {
    let mut roots = ArrayVec::<Node, { Relation::ALL.len() }>::new();
    let mut sets = record.sets();
    while let Some(root) = sets.next()? {
        roots.try_push(root).map_err(|_| Damaged)?;
    }
    if record.name.length == 0 && roots.is_empty() {
        return Ok(());
    }
    let opening = Opening { id, name_length: record.name.length as u16, sets: roots.len() as u16 };
    frames.put([opening.to_word()].into_iter().chain(record.name.words()))?;
    for root in roots {
        let mut next = Some(Key::FIRST);
        while let Some(first) = next {
            let leaf = Leaf::of(state.region, root, first)?;
            write_leaf(leaf, frames)?;
            next = leaf.following;
        }
    }
    Ok(())
}

/// A snapshot has no branches, so a leaf takes their limit on its expiries with it.
fn write_leaf(leaf: Leaf, frames: &mut impl Put) -> Result<(), WriteError> {
    let Leaf { node, limit, following } = leaf;
    let more = following.map_or(0, |_| MORE_LEAVES);
    if limit != Expiry::ENDED {
        let shape = node.shape.to_word() | more;
        return Ok(frames.put([shape].into_iter().chain(node.payload.iter().map(Word::get)))?);
    }
    let mut entries = Vec::new();
    node.append_entries(limit, &mut entries);
    let mut words = Vec::new();
    node::encode(node.shape.relation(), 0, &entries, &mut words);
    words[0] |= more;
    Ok(frames.put(words)?)
}
