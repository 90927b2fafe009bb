//! The path at which workers look for a region, and how one region succeeds another there (C6).

use std::fs::File;
use std::io;
use std::path::Path;

use inforce_protocol::Incarnation;

use super::clock::Clock;
use super::mapping::Access;
use super::{Region, os};
use crate::{OpenError, WriteError, gate};

/// Whether the writer of the region at `place` has died. A stalled writer still holds its lock.
pub fn is_abandoned(place: &Path) -> bool {
    os::open_any(place).is_ok_and(|file| os::is_locked(&file).is_ok_and(|locked| !locked))
}

/// Closes and frees the region that a dead writer left at `place`, and names that writer.
///
/// Once this returns an incarnation, no check answers under its leases any more, so its successor
/// may leave on its behalf (C5). That is only known if the header proves that this very file was
/// that writer's region in this boot: the original of a copy could still be answering somewhere.
///
/// # Errors
/// [`WriteError::Busy`] if the writer is alive.
pub fn close_abandoned(place: &Path) -> Result<Option<Incarnation>, WriteError> {
    let file = match File::options().read(true).write(true).open(place) {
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
    gate::shut(region.header()?);
    region.free();
    let same_boot = region.label.clock.boot == Clock::of_this_process()?.boot;
    Ok(same_boot.then_some(region.label.incarnation))
}
