//! The path at which workers look for a region, and how one region succeeds another there (C6).

use std::ffi::OsString;
use std::fs::{self, File, Permissions, TryLockError};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use inforce_protocol::Incarnation;
use rustix::fs::{AtFlags, CWD, MemfdFlags, Mode, OFlags, linkat, memfd_create};

use super::Region;
use super::clock::Clock;
use super::mapping::Access;
use crate::{OpenError, WriteError, gate};

/// The agent writes, and the workers in its group read.
const MODE: u32 = 0o640;

/// A new file, locked until it is closed. It has no name yet, so a writer that dies leaves nothing
/// behind.
pub(crate) fn new_file(place: Option<&Path>) -> io::Result<File> {
    let Some(place) = place else {
        return Ok(memfd_create("inforce", MemfdFlags::CLOEXEC)?.into());
    };
    let folder = place.parent().filter(|folder| !folder.as_os_str().is_empty());
    let folder = folder.unwrap_or(Path::new("."));
    fs::create_dir_all(folder)?;
    let flags = OFlags::TMPFILE | OFlags::RDWR | OFlags::CLOEXEC;
    let file = File::from(rustix::fs::open(folder, flags, Mode::empty())?);
    file.set_permissions(Permissions::from_mode(MODE))?;
    file.lock()?;
    Ok(file)
}

/// Gives a file from [`new_file`] its name, in one step that replaces any file of that name.
pub(crate) fn install(file: &File, place: &Path) -> io::Result<()> {
    // A link cannot replace a file and a rename cannot name a nameless one, so it takes both.
    let mut staged = OsString::from(place);
    staged.push(".new");
    fs::remove_file(&staged).ok();
    let nameless = format!("/proc/self/fd/{}", file.as_raw_fd());
    linkat(CWD, nameless, CWD, &staged, AtFlags::SYMLINK_FOLLOW)?;
    fs::rename(staged, place)
}

/// Whether the writer of the region at `place` has died. A stalled writer still holds its lock.
pub fn is_abandoned(place: &Path) -> bool {
    let file = rustix::fs::open(place, OFlags::CLOEXEC | OFlags::NONBLOCK, Mode::empty());
    file.is_ok_and(|file| File::from(file).try_lock_shared().is_ok())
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
    // A shared lock conflicts with a live writer's, but not with another caller's.
    file.try_lock_shared().map_err(|error| match error {
        TryLockError::WouldBlock => WriteError::Busy,
        TryLockError::Error(error) => WriteError::Io(error),
    })?;
    let region = match Region::open(file, Access::Write) {
        Ok(region) => region,
        Err(OpenError::Io(kind)) => return Err(WriteError::Io(kind.into())),
        Err(OpenError::NotARegion | OpenError::Format { .. } | OpenError::Copy) => return Ok(None),
    };
    gate::shut(region.header()?);
    region.free();
    let same_boot = region.label.clock.boot == Clock::of_this_process()?.boot;
    Ok(same_boot.then_some(region.label.incarnation))
}
