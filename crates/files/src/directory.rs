//! Making, syncing and locking a directory.

use std::fs::{DirBuilder, File, TryLockError};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::time::{Duration, Instant};

const PRIVATE: u32 = 0o700;

/// A process that was killed a moment ago holds its locks until the kernel has freed its memory.
const LOCK_TIMEOUT: Duration = Duration::from_secs(3);
const LOCK_POLL: Duration = Duration::from_millis(5);

/// Makes a private directory and its missing parents, durably. One that exists keeps its mode,
/// since an operator may have named a directory that has other uses.
pub fn create_dir(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let missing = path.ancestors().take_while(|directory| !directory.exists()).count();
    DirBuilder::new().recursive(true).mode(PRIVATE).create(&path)?;
    path.ancestors().skip(1).take(missing).try_for_each(sync_dir)
}

/// Makes the names in a directory durable.
pub fn sync_dir(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

/// Becomes the one owner of a directory, which is made if need be, until the result is closed. The
/// lock is on the directory itself, so it works on a read-only disk and leaves no file to delete.
///
/// # Errors
/// [`io::ErrorKind::WouldBlock`] if the directory has another owner.
pub fn lock_dir(path: &Path) -> io::Result<File> {
    create_dir(path)?;
    let directory = File::open(path)?;
    let deadline = Instant::now() + LOCK_TIMEOUT;
    loop {
        match directory.try_lock() {
            Ok(()) => return Ok(directory),
            Err(TryLockError::Error(error)) => return Err(error),
            Err(TryLockError::WouldBlock) if Instant::now() >= deadline => {
                let message = format!("another process is using {}", path.display());
                return Err(io::Error::new(io::ErrorKind::WouldBlock, message));
            }
            Err(TryLockError::WouldBlock) => std::thread::sleep(LOCK_POLL),
        }
    }
}
