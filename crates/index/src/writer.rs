//! The one writer of a region, and the order in which it makes things visible.

use std::collections::VecDeque;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use inforce_protocol::{Incarnation, Origin, Position};

use crate::changes::Changes;
use crate::layout::state::State;
use crate::machine::MachineClock;
use crate::region::header::MAX_POSITION;
use crate::region::word::before_reporting;
use crate::region::{Region, os};
use crate::view::intact;
use crate::write::Store;
use crate::{Gate, Pinned, Reader, View, WriteError, snapshot};

/// A delta up to this size takes a millisecond or two.
const QUICK_DELTA_BYTES: usize = 8 << 10;

/// Writes a region that no other writer has written or ever will (C6).
pub struct Writer {
    pub(crate) region: Arc<Region>,
    store: Store,
    gate: Gate,
    reader: Reader,
    /// Where the region is to be installed, until it has been.
    place: Mutex<Option<PathBuf>>,
    position: Position,
    has_departures: bool,
    /// The positions that are or were pinned, oldest first and each once.
    pins: Mutex<VecDeque<Arc<Position>>>,
    phase: Phase,
    /// Whether it has been installed, or has handed out a reader.
    is_shared: AtomicBool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    New,
    Sound,
    /// A batch is under way or has failed, and left records that must never be published.
    Poisoned,
}

impl Writer {
    /// Starts an empty region at position zero, which refuses checks until its gate is opened.
    ///
    /// With a `place`, the region is a file that [`install`](Self::install) puts there. Without, it
    /// is memory that only this process and its forks can reach.
    pub fn create(
        place: Option<&Path>,
        origin: Origin,
        incarnation: Incarnation,
    ) -> Result<Self, WriteError> {
        Self::of(Region::create(Some(os::new_file(place)?), origin, incarnation)?, place)
    }

    /// Starts an empty region of up to 64 MiB in ordinary memory, on any system. No lease can rest
    /// on it: a fork copies it, and its readers go on answering once the writer is gone.
    pub fn in_process(origin: Origin) -> Result<Self, WriteError> {
        Self::of(Region::create(None, origin, Incarnation([0; 16]))?, None)
    }

    fn of(region: Region, place: Option<&Path>) -> Result<Self, WriteError> {
        let region = Arc::new(region);
        Ok(Self {
            store: Store::new(region.header()?),
            gate: Gate::new(Arc::clone(&region))?,
            reader: Reader::new(Arc::clone(&region))?,
            region,
            place: Mutex::new(place.map(Path::to_owned)),
            position: Position::ZERO,
            has_departures: false,
            pins: Mutex::default(),
            phase: Phase::New,
            is_shared: AtomicBool::new(false),
        })
    }

    /// Fills a new region from a snapshot of the state at `position`.
    ///
    /// It reads exactly the bytes that were written, so other data may follow them.
    pub fn load(&mut self, snapshot: impl Read, position: Position) -> Result<(), WriteError> {
        if self.phase != Phase::New {
            return Err(WriteError::NotNew);
        }
        self.publish(position, |store, region| snapshot::load(store, region, position, snapshot))
    }

    /// Applies an encoded [`Delta`](crate::Delta) whose range ends at `position` and starts no
    /// later than here.
    ///
    /// Workers see all of it or none, and all of it by the time this returns (C4).
    pub fn apply(&mut self, encoded: &[u8], position: Position) -> Result<(), WriteError> {
        self.advance(Changes::decode(encoded).ok_or(WriteError::BadDelta)?, position)
    }

    /// The same as [`apply`](Self::apply), for all the deltas that follow a snapshot, end to end.
    ///
    /// As long as the region has had no reader and has no pin, this works on all cores and leaves no
    /// garbage. If it fails, the region is of no more use.
    pub fn replay(&mut self, encoded: &[u8], position: Position) -> Result<(), WriteError> {
        if !self.is_unread() || position <= self.position {
            return self.apply(encoded, position);
        }
        self.publish(position, |store, region| store.replay(region, encoded, position))
    }

    /// Whether there is no pin, no reader, and no path that leads here.
    fn is_unread(&mut self) -> bool {
        self.oldest_pin().is_none() && !*self.is_shared.get_mut()
    }

    /// Whether [`apply`](Self::apply) will take only a moment over this delta.
    pub fn is_quick(&self, encoded: &[u8]) -> bool {
        encoded.len() <= QUICK_DELTA_BYTES
    }

    /// Puts the region where workers look for it, unless it is there already or has no place.
    ///
    /// Workers move to it when the region that they have refuses. Close that one before reporting
    /// anything that it lacks (C6).
    pub fn install(&self) -> Result<(), WriteError> {
        self.refuse_if_forked()?;
        self.is_shared.store(true, Relaxed);
        let mut place = self.place.lock().unwrap_or_else(PoisonError::into_inner);
        if let (Some(place), Some(file)) = (&*place, self.region.mapping.file()) {
            os::install(file, place)?;
        }
        *place = None;
        Ok(())
    }

    /// The last position that was published.
    pub fn position(&self) -> Position {
        self.position
    }

    /// The size of the region.
    pub fn bytes(&self) -> u64 {
        self.store.heap.words() as u64 * 8
    }

    /// Reads the state at the last position that was published.
    pub fn view(&self) -> View<'_> {
        let state = intact(State::at(&self.region, self.position));
        View::new(state, self.store.id_limits(), self.has_departures)
    }

    /// Keeps the present state readable from any thread. It copies nothing.
    pub fn pin(&self) -> Pinned {
        let mut pins = self.pins.lock().unwrap_or_else(PoisonError::into_inner);
        let shared = pins.pop_back_if(|pin| **pin == self.position);
        let position = shared.unwrap_or_else(|| Arc::new(self.position));
        pins.push_back(Arc::clone(&position));
        let region = Arc::clone(&self.region);
        let id_limits = self.store.id_limits();
        let has_departures = self.has_departures;
        let shortcuts = Arc::default();
        let footprint = self.store.footprint();
        Pinned {
            region,
            position,
            id_limits,
            shortcuts,
            has_departures,
            forward: None,
            footprint,
            tracker: None,
            lens: None,
        }
    }

    /// Whether any pin keeps memory from being reused.
    pub fn is_pinned(&self) -> bool {
        let pins = self.pins.lock().unwrap_or_else(PoisonError::into_inner);
        pins.iter().any(|pin| Arc::strong_count(pin) > 1)
    }

    /// Leaves what a batch replaces alone for this long, within a bound on its size, so that a call
    /// which takes less is not overtaken. Without it, only the number of batches counts.
    pub fn give_readers_time(&mut self, time: Duration) {
        self.store.time_for_readers = time;
    }

    /// Says which clock checks go by, which is otherwise steady. Call it before anybody reads.
    pub fn set_clock(&mut self, clock: &MachineClock) {
        intact(self.region.header()).publish_trust(clock.trust());
        self.reader.host = clock.host();
    }

    /// The handle that sets this region's deadline.
    pub fn gate(&self) -> Gate {
        self.gate.clone()
    }

    /// A reader of this region, for checks within this process.
    pub fn reader(&self) -> Reader {
        self.is_shared.store(true, Relaxed);
        self.reader.clone()
    }

    fn advance(&mut self, mut changes: Changes, position: Position) -> Result<(), WriteError> {
        if position < self.position {
            return Err(WriteError::Backwards { published: self.position, asked: position });
        }
        if position == self.position {
            return Ok(());
        }
        let oldest_needed = self.oldest_pin().unwrap_or(self.position);
        self.publish(position, |store, region| {
            store.reclaim(region, oldest_needed)?;
            store.apply(region, &mut changes, position)
        })
    }

    /// Writes a batch where no reader looks yet, and then shows it to all of them at once.
    fn publish(
        &mut self,
        position: Position,
        write: impl FnOnce(&mut Store, &Region) -> Result<(), WriteError>,
    ) -> Result<(), WriteError> {
        self.refuse_if_forked()?;
        if position > MAX_POSITION {
            return Err(WriteError::TooLarge);
        }
        if std::mem::replace(&mut self.phase, Phase::Poisoned) == Phase::Poisoned {
            return Err(WriteError::Poisoned);
        }
        write(&mut self.store, &self.region)?;
        self.region.header()?.publish_position(position);
        before_reporting();
        self.position = position;
        self.has_departures = State::at(&self.region, position)?.has_departures();
        self.phase = Phase::Sound;
        Ok(())
    }

    /// Looks no further than that pin: while a node replays its log, thousands wait behind it.
    fn oldest_pin(&mut self) -> Option<Position> {
        let pins = self.pins.get_mut().unwrap_or_else(PoisonError::into_inner);
        // Unlike a look at the count, `get_mut` orders a dropped pin's reads before our reuse.
        while pins.pop_front_if(|pin| Arc::get_mut(pin).is_some()).is_some() {}
        pins.front().map(|pin| **pin)
    }

    fn refuse_if_forked(&self) -> Result<(), WriteError> {
        if self.gate.is_forked() { Err(WriteError::Forked) } else { Ok(()) }
    }
}
