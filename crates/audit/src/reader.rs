//! The trail at one position, to be read on a thread that may block.

use std::io;
use std::time::{Duration, Instant};

use inforce_api::{Problem, ProblemKind, Verification};
use inforce_protocol::Position;

use crate::filter::Probe;
use crate::volume::{Spine, Volume};
use crate::{Shelf, Trail};

/// A reply ends after this long, and says where to go on, so that none holds a thread for long.
pub(crate) const TIME_PER_REPLY: Duration = Duration::from_secs(1);

/// The trail at one position.
pub struct Reader {
    pub(crate) trail: Trail,
    shelf: Shelf,
}

/// Why a question has no answer. An answer never leaves out what could not be read.
#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    /// This node lacks a volume, for now.
    #[error("cannot read the audit volume {0}: {1}")]
    Volume(String, io::Error),
    /// It was never sealed, or has been trimmed.
    #[error("the audit trail has no such volume")]
    NoSuchVolume,
    /// The question reaches back past the retention.
    #[error("the audit trail has been trimmed up to position {0}")]
    Trimmed(Position),
    /// The state of that time could not be rebuilt.
    #[error(transparent)]
    Ledger(#[from] inforce_ledger::Error),
}

impl From<ReadError> for Problem {
    fn from(error: ReadError) -> Self {
        let kind = match error {
            ReadError::Volume(..) => ProblemKind::Unavailable,
            ReadError::NoSuchVolume => ProblemKind::NotFound,
            ReadError::Trimmed(_) => ProblemKind::Gone,
            ReadError::Ledger(_) => ProblemKind::Internal,
        };
        Self::new(kind, error)
    }
}

impl Reader {
    pub(crate) fn new(trail: Trail, shelf: Shelf) -> Self {
        Self { trail, shelf }
    }

    /// See [`Trail::unsighted`].
    pub fn unsighted(&self) -> Option<Position> {
        self.trail.unsighted()
    }

    /// Everything up to here has been recorded.
    pub fn position(&self) -> Position {
        self.trail.position
    }

    /// The sealed volumes that this node should have, and does not.
    pub fn missing(&self) -> io::Result<Vec<Spine>> {
        self.shelf.missing(&self.trail.sealed)
    }

    /// The sealed volumes, oldest first.
    pub fn sealed(&self) -> Vec<Spine> {
        self.trail.sealed.iter().copied().collect()
    }

    /// The file of the sealed volume with this name, once it has been checked.
    pub fn file(&self, name: &str) -> Result<Vec<u8>, ReadError> {
        let spine = self.trail.sealed.iter().rfind(|spine| spine.file_name() == name);
        let file = self.shelf.copy(spine.ok_or(ReadError::NoSuchVolume)?);
        file.map_err(|error| ReadError::Volume(name.to_owned(), error))
    }

    /// Reads the volumes from `after` to `through`, and recomputes the chain.
    pub fn verify(&self, after: Position, through: Position) -> Result<Verification, ReadError> {
        let trimmed = self.trail.trimmed();
        if through < trimmed.position {
            return Err(ReadError::Trimmed(trimmed.position));
        }
        let (mut entries, mut last, mut faults) = (0, trimmed, Vec::new());
        let (started, mut next) = (Instant::now(), None);
        for spine in self.spines(after, through) {
            if started.elapsed() > TIME_PER_REPLY {
                next = Some(spine.after.position);
                break;
            }
            match self.read(spine, Shelf::get_verified) {
                Ok(volume) => {
                    let records = volume.between(after, through);
                    entries += records.len() as u64;
                    last = records.last().map_or(spine.after, |record| record.link);
                }
                Err(fault) => faults.push(fault.to_string()),
            }
        }
        let (trimmed_through, position) = (trimmed.position, last.position);
        Ok(Verification { entries, trimmed_through, position, hash: last.hex(), faults, next })
    }

    /// The volumes, the open one too, that have records in `(after, through]`.
    pub(crate) fn spines(
        &self,
        after: Position,
        through: Position,
    ) -> impl DoubleEndedIterator<Item = &Spine> {
        let sealed = &self.trail.sealed;
        let (Ok(first) | Err(first)) = sealed.binary_search_by_key(&after, |it| it.last.position);
        let spines =
            (first..sealed.len()).map(|index| &sealed[index]).chain([&self.trail.open.spine]);
        spines.filter(move |it| after.max(it.after.position) < through.min(it.last.position))
    }

    pub(crate) fn volume(&self, spine: &Spine) -> Result<Volume, ReadError> {
        self.read(spine, Shelf::get)
    }

    /// Tells, for a name, whether the volume may mention it. The open one has no file, so it may.
    pub(crate) fn filter(&self, spine: &Spine) -> impl Fn(Probe) -> bool {
        self.shelf.filter(spine)
    }

    fn read(
        &self,
        spine: &Spine,
        get: fn(&Shelf, &Spine) -> io::Result<Volume>,
    ) -> Result<Volume, ReadError> {
        if *spine == self.trail.open.spine {
            return Ok(self.trail.open.clone());
        }
        get(&self.shelf, spine).map_err(|error| ReadError::Volume(spine.file_name(), error))
    }
}
