//! Filling a new region from a snapshot.

use std::io::Read;

use inforce_protocol::Position;

use super::frames::{FrameReader, malformed};
use super::{END_OF_SPACE, MORE_LEAVES, Opening};
use crate::changes::Changes;
use crate::edge::IdLimits;
use crate::layout::block::Kind;
use crate::layout::names::{Hash, Hint};
use crate::layout::node::{Entry, Shape};
use crate::layout::record;
use crate::layout::state::State;
use crate::region::{Region, no_room};
use crate::write::catalog::Catalog;
use crate::write::tree::{Levels, Tree};
use crate::write::{Batch, Garbage, Store};
use crate::{Delta, Edge, Id, MAX_NAME_BYTES, Relation, View, WriteError};

/// The words that an id takes in a region but not in a snapshot: two of its record's, and its
/// share of the two tables.
const OVERHEAD_WORDS_PER_ID: usize = 6;

pub(crate) fn load(
    store: &mut Store,
    region: &Region,
    position: Position,
    input: impl Read,
) -> Result<(), WriteError> {
    let mut frames = FrameReader::start(input)?;
    let id_limits = read_id_limits(&mut frames)?;
    let mut loader = Loader {
        batch: Batch { region, heap: &mut store.heap, garbage: &mut Garbage::default() },
        frames: &mut frames,
        position,
        body: Vec::new(),
        ids_left: id_limits.iter().map(|&limit| limit as usize).sum(),
    };
    let loaded = (store.catalogs.iter_mut().zip(id_limits))
        .try_for_each(|(catalog, id_limit)| loader.load_space(catalog, id_limit));
    let ids_left = loader.ids_left;
    let is_one_way = frames.is_one_way;
    match loaded {
        Err(WriteError::NoRoom { .. }) => {
            Err(no_room_for_all(store.heap.words() + frames.finish()?, ids_left))
        }
        Err(error) => Err(error),
        Ok(()) if frames.finish()? > 0 => Err(malformed()),
        Ok(()) if is_one_way => add_reverses(store, region, position),
        Ok(()) => Ok(()),
    }
}

/// Assigns each two-way edge again, at the same position, which brings its reverse with it.
fn add_reverses(store: &mut Store, region: &Region, position: Position) -> Result<(), WriteError> {
    let view = View::new(State::at(region, position)?, store.id_limits(), false);
    let edges = Relation::TWO_WAY.into_iter().flat_map(|relation| {
        let owners = (0..view.id_limit(relation.space())).map(Id);
        owners.flat_map(move |id| view.lifetimes_from(Edge::link(relation, id, Id(0))))
    });
    let encoded = Delta::from_iter(edges).encode();
    store.apply(region, &mut Changes::decode(&encoded).ok_or_else(malformed)?, position)
}

/// Says how much room `snapshot` would take, for when there is none even to start a region in.
pub fn no_room_for(snapshot: impl Read) -> WriteError {
    let measure = || {
        let mut frames = FrameReader::start(snapshot)?;
        let ids = read_id_limits(&mut frames)?.iter().sum::<u32>() as usize;
        Ok(no_room_for_all(frames.finish()?, ids))
    };
    measure().unwrap_or_else(|error| error)
}

/// The operator needs the size of the whole state, not of the part that did fit.
fn no_room_for_all(words: usize, ids_not_loaded: usize) -> WriteError {
    let words = words + ids_not_loaded * OVERHEAD_WORDS_PER_ID;
    no_room(words + words / 4)
}

fn read_id_limits(frames: &mut FrameReader<impl Read>) -> Result<IdLimits, WriteError> {
    let mut id_limits = IdLimits::default();
    for limit in &mut id_limits {
        let word = u32::try_from(frames.word()?).ok();
        *limit = word.filter(|&limit| limit <= Id::LIMIT).ok_or_else(malformed)?;
    }
    Ok(id_limits)
}

struct Loader<'a, R> {
    batch: Batch<'a>,
    frames: &'a mut FrameReader<R>,
    position: Position,
    /// The record that is being put together.
    body: Vec<u64>,
    ids_left: usize,
}

impl<R: Read> Loader<'_, R> {
    fn load_space(&mut self, catalog: &mut Catalog, id_limit: u32) -> Result<(), WriteError> {
        let heads = catalog.heads(&mut self.batch, id_limit)?;
        let mut hints = Vec::with_capacity(id_limit as usize);
        let mut unseen = 0..id_limit;
        loop {
            let opening = match self.frames.word()? {
                END_OF_SPACE => return catalog.add_hints(&mut self.batch, &hints),
                word => Opening::from_word(word),
            };
            let id = opening.id;
            if !unseen.contains(&id.0) {
                return Err(malformed());
            }
            unseen.start = id.0 + 1;
            hints.extend(self.read_record(&opening)?);
            let kind = Kind::Record(catalog.space, id);
            let at = self.batch.heap.put(self.batch.region, kind, &self.body)?;
            heads.publish(id, at);
            self.ids_left -= 1;
        }
    }

    /// Puts a record together, and gives the hint for its name.
    fn read_record(&mut self, opening: &Opening) -> Result<Option<Hint>, WriteError> {
        let length = usize::from(opening.name_length);
        if length > MAX_NAME_BYTES {
            return Err(malformed());
        }
        let name = self.frames.take(length.div_ceil(8))?;
        let hash = Hash::of(self.batch.region, &name.as_flattened()[..length]);
        record::begin(&mut self.body, self.position, 0, length);
        self.body.extend(name.iter().map(|&word| u64::from_le_bytes(word)));
        let mut previous = None;
        for _ in 0..opening.sets {
            let relation = Some(self.read_set()?);
            if relation <= previous {
                return Err(malformed());
            }
            previous = relation;
        }
        Ok((length > 0).then(|| Hint::new(hash, opening.id)))
    }

    /// Appends a set's root to the record. If it has several leaves, they get blocks of their own.
    fn read_set(&mut self) -> Result<Relation, WriteError> {
        let start = self.body.len();
        let mut leaves = Vec::new();
        loop {
            let (shape, more) = self.read_leaf()?;
            if !more && leaves.is_empty() {
                return Ok(shape.relation());
            }
            let leaf = &self.body[start..];
            let child = self.batch.heap.put(self.batch.region, Kind::Node, leaf)?;
            let lifetime = shape.last_lifetime(&leaf[1..]);
            leaves.push(Entry { key: shape.first_key(leaf[1]), child, lifetime });
            self.body.truncate(start);
            if !more {
                let batch = &mut self.batch;
                let levels = &mut Levels::default();
                Tree { batch, levels, relation: shape.relation() }
                    .build(&leaves, &mut self.body)?;
                return Ok(shape.relation());
            }
        }
    }

    /// Appends a leaf to the record, and says whether its set has another.
    fn read_leaf(&mut self) -> Result<(Shape, bool), WriteError> {
        let word = self.frames.word()?;
        let shape = Shape::from_word(word).ok().filter(|shape| shape.height() == 0);
        let shape = shape.ok_or_else(malformed)?;
        let payload = self.frames.take(shape.payload_words())?;
        self.body.push(shape.to_word());
        self.body.extend(payload.iter().map(|&word| u64::from_le_bytes(word)));
        Ok((shape, word & MORE_LEAVES != 0))
    }
}
