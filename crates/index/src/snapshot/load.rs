//! Filling a new region from a snapshot, on all cores.
//!
//! The caller's thread reads the stream, verifies its frames, and walks from record to record, to cut
//! it into parts of whole records. Records do not depend on each other, so any thread can write a part
//! into the region, through an [arena](crate::write::arena) of its own. The reader never waits: when
//! the others are behind, it writes a part itself. A small space gets no threads at all.

mod records;

use std::io::Read;
use std::sync::mpsc::{TrySendError, sync_channel};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::thread;

use inforce_protocol::Position;

use self::records::RecordWriter;
use super::frames::{FrameReader, Part, malformed};
use super::{END_OF_SPACE, MORE_LEAVES, Opening};
use crate::crew::{Crew, threads};
use crate::edge::IdLimits;
use crate::layout::node::Shape;
use crate::layout::state::State;
use crate::region::{Region, no_room};
use crate::write::arena::SharedHeap;
use crate::write::catalog::Catalog;
use crate::write::{Batch, Garbage, Store};
use crate::{Delta, Edge, Id, Relation, View, WriteError};

/// The words that an id takes in a region but not in a snapshot: two of its record's, and its
/// share of the two tables.
const OVERHEAD_WORDS_PER_ID: usize = 6;

/// 256 KiB, which stay in a core's own cache.
const PART_WORDS: usize = 1 << 15;

/// The reader writes a space's first parts itself, straight into the heap.
const PARTS_ALONE: usize = 4;

/// The parts that may wait, for each thread.
const PARTS_AHEAD: usize = 2;

pub(crate) fn load(
    store: &mut Store,
    region: &Region,
    position: Position,
    input: impl Read,
) -> Result<(), WriteError> {
    let mut frames = FrameReader::start(input)?;
    let id_limits = read_id_limits(&mut frames)?;
    let batch = &mut Batch { region, heap: &mut store.heap, garbage: &mut Garbage::default() };
    let loaded = store.catalogs.iter_mut().zip(id_limits).try_for_each(|(catalog, id_limit)| {
        let cutter = Cutter { frames: &mut frames, unseen: 0..id_limit, has_ended: false };
        load_space(batch, catalog, cutter, position)
    });
    let is_one_way = frames.is_one_way;
    match loaded {
        Err(WriteError::NoRoom { .. }) => Err(no_room_for_all(frames, id_limits)),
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
    store.replay(region, &Delta::from_iter(edges).encode(), position)
}

/// Says how much room `snapshot` would take, for when there is none even to start a region in.
pub fn no_room_for(snapshot: impl Read) -> WriteError {
    let measure = || {
        let mut frames = FrameReader::start(snapshot)?;
        let id_limits = read_id_limits(&mut frames)?;
        Ok(no_room_for_all(frames, id_limits))
    };
    measure().unwrap_or_else(|error| error)
}

/// The operator needs the size of the whole state, not of the part that did fit.
fn no_room_for_all(mut frames: FrameReader<impl Read>, id_limits: IdLimits) -> WriteError {
    if let Err(error) = frames.finish() {
        return error;
    }
    let ids: usize = id_limits.iter().map(|&limit| limit as usize).sum();
    let words = frames.received + ids * OVERHEAD_WORDS_PER_ID;
    no_room(words + words / 4)
}

fn read_id_limits(frames: &mut FrameReader<impl Read>) -> Result<IdLimits, WriteError> {
    let mut id_limits = IdLimits::default();
    for limit in &mut id_limits {
        let word = u32::try_from(frames.word()?).ok();
        *limit = word.filter(|&limit| limit <= Id::LIMIT).ok_or_else(malformed)?;
    }
    frames.cut(Part::new());
    Ok(id_limits)
}

fn load_space(
    batch: &mut Batch,
    catalog: &mut Catalog,
    mut cutter: Cutter<impl Read>,
    position: Position,
) -> Result<(), WriteError> {
    let region = batch.region;
    let space = catalog.space;
    let id_limit = cutter.unseen.end;
    let heads = catalog.first_heads(batch, id_limit)?;
    let new_writer = || RecordWriter::new(region, space, heads, id_limit, position);
    let mut first = new_writer();
    let mut part = Part::new();
    for _ in 0..PARTS_ALONE {
        part = cutter.next_part(part)?;
        first.write(batch.heap, &part)?;
    }
    let mut hints = vec![first.hints];
    if !cutter.has_ended {
        let writers = write_on_all_cores(&SharedHeap::new(batch.heap), cutter, new_writer)?;
        hints.extend(writers.into_iter().map(|it| it.hints));
    }
    catalog.first_names(batch, hints)
}

fn write_on_all_cores<'a>(
    heap: &SharedHeap,
    mut cutter: Cutter<impl Read>,
    new_writer: impl Fn() -> RecordWriter<'a> + Sync,
) -> Result<Vec<RecordWriter<'a>>, WriteError> {
    let helpers = threads() - 1;
    let (queue, queued) = sync_channel::<Part>(helpers * PARTS_AHEAD);
    let queued = Mutex::new(queued);
    // Fresh memory for each part would cost the reader as much as the region's pages cost all.
    let spare = Mutex::new(Vec::new());
    let work_off = |(mut writer, mut arena): (RecordWriter<'a>, _)| {
        let next = || locked(&queued).recv();
        while let Ok(part) = next() {
            writer.write(&mut arena, &part)?;
            locked(&spare).push(part);
        }
        Ok::<_, WriteError>((writer, arena))
    };
    let help = || work_off((new_writer(), heap.arena()));
    thread::scope(|scope| {
        let crew = Crew::start(scope, helpers, &help);
        let mut writer = new_writer();
        let mut arena = heap.arena();
        // It is dropped on any return, which ends the crew.
        let queue = queue;
        while !cutter.has_ended {
            let unused = locked(&spare).pop().unwrap_or_default();
            if let Err(TrySendError::Full(part)) = queue.try_send(cutter.next_part(unused)?) {
                writer.write(&mut arena, &part)?;
                locked(&spare).push(part);
            }
        }
        drop(queue);
        let all = [work_off((writer, arena))].into_iter().chain(crew.join());
        let (writers, arenas): (_, Vec<_>) = all.collect::<Result<_, _>>()?;
        heap.take_back(arenas);
        Ok(writers)
    })
}

fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Cuts one space into parts, and sees to it that no id comes twice.
struct Cutter<'a, R> {
    frames: &'a mut FrameReader<R>,
    unseen: std::ops::Range<u32>,
    has_ended: bool,
}

impl<R: Read> Cutter<'_, R> {
    /// Some whole records, or none at the end. It takes the memory of an `unused` part in exchange.
    fn next_part(&mut self, unused: Part) -> Result<Part, WriteError> {
        while !self.has_ended && self.frames.taken() < PART_WORDS {
            match self.frames.word()? {
                END_OF_SPACE => {
                    self.has_ended = true;
                    let mut part = self.frames.cut(unused);
                    part.pop();
                    return Ok(part);
                }
                word => self.pass_record(&Opening::from_word(word))?,
            }
        }
        Ok(self.frames.cut(unused))
    }

    fn pass_record(&mut self, opening: &Opening) -> Result<(), WriteError> {
        if !self.unseen.contains(&opening.id.0) {
            return Err(malformed());
        }
        self.unseen.start = opening.id.0 + 1;
        self.frames.pass(usize::from(opening.name_length).div_ceil(8))?;
        let mut sets = opening.sets;
        while sets > 0 {
            let word = self.frames.word()?;
            self.frames.pass(leaf_shape(word)?.payload_words())?;
            sets -= u16::from(word & MORE_LEAVES == 0);
        }
        Ok(())
    }
}

#[inline]
fn leaf_shape(word: u64) -> Result<Shape, WriteError> {
    Shape::from_word(word).ok().filter(|shape| shape.height() == 0).ok_or_else(malformed)
}
