//! The decision log: JSON lines in size-rotated private files, written without blocking.
//!
//! A caller appends its line to a buffer in memory, and a thread of the log's own writes the
//! buffers out. A line that finds no room, or that the disk rejects, is dropped and counted.

mod line;
#[cfg_attr(not(unix), path = "not_unix.rs")]
mod rotation;
mod sink;
#[cfg(test)]
mod tests;

use std::path::PathBuf;
use std::sync::{Arc, Weak};

use arc_swap::{ArcSwapOption, Guard};

pub use crate::line::Line;
use crate::rotation::{FILE_BYTES, Files};
use crate::sink::{Sink, flush_in_time};

/// Every sink that was started, for [`flush_all`]. A mutex could be inherited locked by a fork.
static SINKS: ArcSwapOption<Vec<Weak<Sink>>> = ArcSwapOption::const_empty();

/// One stream of lines. It serves every thread, keeps working after a fork, and flushes when dropped.
pub struct DecisionLog {
    directory: PathBuf,
    stream: &'static str,
    /// Started by a process's first line, since neither a thread nor a file's lock suits a fork.
    sink: ArcSwapOption<Sink>,
}

impl DecisionLog {
    /// A log whose files are `STREAM-N.jsonl` in `directory`. Nothing is made before the first line.
    pub fn new(directory: impl Into<PathBuf>, stream: &'static str) -> Self {
        let directory = directory.into();
        // The process may change its directory later.
        let directory = std::path::absolute(&directory).unwrap_or(directory);
        Self { directory, stream, sink: ArcSwapOption::empty() }
    }

    /// Adds a line with the time, the server, `event` and whatever `fields` adds. It never waits.
    pub fn record(&self, event: &str, fields: impl FnOnce(&mut Line)) {
        self.with_sink(|sink| sink.record(event, fields));
    }

    /// Counts as dropped a line that the caller chose not to record.
    pub fn skip(&self) {
        self.with_sink(|sink| sink.count_dropped(1));
    }

    /// How many lines this process has dropped.
    pub fn dropped(&self) -> u64 {
        self.sink.load().as_ref().filter(|sink| sink.is_ours()).map_or(0, |sink| sink.dropped())
    }

    #[inline]
    fn with_sink(&self, act: impl FnOnce(&Sink)) {
        match &*self.sink.load() {
            Some(sink) if sink.is_ours() => act(sink),
            stale => self.start(stale).as_deref().map_or((), act),
        }
    }

    /// Fails only if the kernel has no page to spare, and then the next line tries again.
    #[cold]
    fn start(&self, stale: &Option<Arc<Sink>>) -> Option<Arc<Sink>> {
        let files = Files::new(self.directory.clone(), self.stream, FILE_BYTES);
        let sink = Arc::new(Sink::new(files).ok()?);
        let replaced = Guard::into_inner(self.sink.compare_and_swap(stale, Some(sink.clone())));
        if replaced.as_ref().map(Arc::as_ptr) != stale.as_ref().map(Arc::as_ptr) {
            // Another thread got there first.
            return replaced;
        }
        abandon(replaced);
        sink.spawn_writer();
        SINKS.rcu(|all| {
            let live = all.iter().flat_map(|all| all.iter()).filter(|it| it.strong_count() > 0);
            Some(Arc::new(live.cloned().chain([Arc::downgrade(&sink)]).collect()))
        });
        Some(sink)
    }
}

impl Drop for DecisionLog {
    fn drop(&mut self) {
        match self.sink.swap(None) {
            Some(sink) if sink.is_ours() => flush_in_time(&[sink]),
            inherited => abandon(inherited),
        }
    }
}

/// The parent writes those lines itself, and one of its threads may have been in the middle of one.
fn abandon(inherited: Option<Arc<Sink>>) {
    std::mem::forget(inherited);
}

/// Writes out every log of this process, for a program that exits without dropping its handles.
/// Like a drop, it waits at most 3 s for the disk.
pub fn flush_all() {
    let all = SINKS.load_full().unwrap_or_default();
    flush_in_time(&Vec::from_iter(all.iter().filter_map(Weak::upgrade).filter(|it| it.is_ours())));
}
