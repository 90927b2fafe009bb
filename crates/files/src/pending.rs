//! The file operations of this process that have not returned yet, so that a hung one can be named.

use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::thread::{self, ThreadId};
use std::time::{Duration, Instant};

/// Runs `operation`, which works on `path`, where [`overdue`] can see it.
pub fn timed<T>(path: &Path, operation: impl FnOnce() -> T) -> T {
    let thread = thread::current().id();
    pending().push(Operation { thread, path: path.to_owned(), began: Instant::now() });
    let outcome = operation();
    pending().retain(|it| it.thread != thread);
    outcome
}

/// A path under `directory` on which an operation has been running for over `timeout`.
pub fn overdue(directory: &Path, timeout: Duration) -> Option<PathBuf> {
    let pending = pending();
    let mut late = pending.iter().filter(|it| it.began.elapsed() > timeout);
    late.find(|it| it.path.starts_with(directory)).map(|it| it.path.clone())
}

struct Operation {
    thread: ThreadId,
    path: PathBuf,
    began: Instant,
}

/// One for each thread at most.
fn pending() -> MutexGuard<'static, Vec<Operation>> {
    static PENDING: Mutex<Vec<Operation>> = Mutex::new(Vec::new());
    PENDING.lock().unwrap_or_else(PoisonError::into_inner)
}
