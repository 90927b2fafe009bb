//! The path at which workers look for a region, and how one region succeeds another there (C6).

use std::fs::File;
use std::io;
use std::path::Path;
use std::time::Duration;

use inforce_protocol::{Incarnation, Moment, Reason};

use super::clock::Clock;
use super::mapping::Access;
use super::{FileId, Region, os};
use crate::{OpenError, WriteError, boottime, gate};

/// How long after a region's lapse its checks wait for a successor that is starting.
///
/// Two steps of a restart take longer the larger the state is: freeing the old region, and reading the
/// checkpoint. Neither needs another machine, so their time is not counted. The agent that does them
/// keeps moving the lapse forward, which only says how long to wait and lets no check be answered.
pub const RESTART_WAIT: Duration = Duration::from_secs(5);

/// The longest that one check waits for a restart, with those steps.
pub const LONGEST_RESTART: Duration = Duration::from_secs(60);

/// Whether the writer of the region at `place` has died, and nobody is taking over. A stalled writer
/// still holds its lock.
pub fn is_abandoned(place: &Path) -> bool {
    let is_unlocked = |file: File| -> io::Result<bool> {
        // A successor lets go of the lock only once it has replaced the file.
        Ok(!os::is_locked(&file)? && FileId::of(&file)? == os::file_id(&place.metadata()?))
    };
    os::open_region(place, Access::Read).and_then(is_unlocked).unwrap_or(false)
}

/// A closed region at a place where another is about to be installed.
pub struct Predecessor {
    region: Region,
    is_of_this_boot: bool,
}

impl Predecessor {
    /// Its writer, under whose leases no check answers any more, so that a successor may leave on
    /// its behalf (C5). That is only known if the header proves that this very file was that
    /// writer's region in this boot: the original of a copy could still be answering somewhere.
    pub fn incarnation(&self) -> Option<Incarnation> {
        self.is_of_this_boot.then_some(self.region.label.incarnation)
    }

    /// Since when its checks count as waiting, or zero if they do not wait. It is moved forward while
    /// they are to go on, so it is no evidence of when the region last had a lease.
    pub fn lapse(&self) -> Moment {
        let header = self.region.header().ok().filter(|_| self.is_of_this_boot);
        header.map_or(Moment::ZERO, |header| gate::lapse_by(header, boottime()))
    }

    /// Has its checks wait this much `longer`.
    pub fn prolong(&self, longer: Duration) {
        _ = self.region.header().map(|header| gate::prolong(header, longer));
    }

    /// Tells its checks that the cache is starting, until this is dropped or the process dies.
    pub fn announce_successor(&self) {
        let is_locked = self.region.mapping.file().is_some_and(|file| os::lock(file).is_ok());
        if let Some(header) = self.region.header().ok().filter(|_| is_locked) {
            header.reason().set(Reason::Starting as u64);
        }
    }
}

/// Wakes the checks that wait, so that they look for the next region.
impl Drop for Predecessor {
    fn drop(&mut self) {
        if let Ok(header) = self.region.header() {
            gate::shut(header, self.lapse());
        }
    }
}

/// Closes and frees the region that a writer has left at `place`, if there is one.
///
/// # Errors
/// [`WriteError::Busy`] if the writer is alive.
pub fn close_abandoned(place: &Path) -> Result<Option<Predecessor>, WriteError> {
    let file = match os::open_region(place, Access::Write) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        opened => opened?,
    };
    if os::is_locked(&file)? {
        return Err(WriteError::Busy);
    }
    let region = match Region::open(file, Access::Write) {
        Ok(region) => region,
        Err(OpenError::Io(kind)) => return Err(WriteError::Io(kind.into())),
        Err(_) => return Ok(None),
    };
    let is_of_this_boot = region.label.clock.boot == Clock::of_this_process()?.boot;
    let closed = Predecessor { region, is_of_this_boot };
    gate::shut(closed.region.header()?, closed.lapse());
    closed.region.free(|| ());
    Ok(Some(closed))
}
