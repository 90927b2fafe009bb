//! The file operations of this process that have not returned yet, so that a hung one can be named.

use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::thread::{self, ThreadId};
use std::time::{Duration, Instant};

/// Runs `operation`, which works on `path`, where [`overdue`] can see it.
pub fn timed<T>(path: &Path, operation: impl FnOnce() -> T) -> T {
    let thread = thread::current().id();
    pending().push((thread, path.to_owned(), Instant::now()));
    let outcome = operation();
    pending().retain(|(owner, ..)| *owner != thread);
    outcome
}

/// A path under `directory` on which an operation has been running for over `timeout`.
pub fn overdue(directory: &Path, timeout: Duration) -> Option<PathBuf> {
    let pending = pending();
    let mut late = pending.iter().filter(|(.., since)| since.elapsed() > timeout);
    late.find(|(_, path, _)| path.starts_with(directory)).map(|(_, path, _)| path.clone())
}

/// One for each thread at most.
fn pending() -> MutexGuard<'static, Vec<(ThreadId, PathBuf, Instant)>> {
    static PENDING: Mutex<Vec<(ThreadId, PathBuf, Instant)>> = Mutex::new(Vec::new());
    PENDING.lock().unwrap_or_else(PoisonError::into_inner)
}
