//! The one file of events that all tasks and threads of a process write to.

use std::{io, path::Path, sync::Arc};

use inforce_checker::{history::Event, record::Recorder};
use parking_lot::Mutex;

/// Keeps its first error until [`EventLog::finish`], since a record with a hole must not be judged.
#[derive(Clone)]
pub(crate) struct EventLog(Arc<Mutex<io::Result<Recorder<Event>>>>);

impl EventLog {
    pub(crate) fn create(records: &Path) -> io::Result<Self> {
        std::fs::create_dir_all(records)?;
        Ok(Self(Arc::new(Mutex::new(Ok(Recorder::of_events(records, "administrator")?)))))
    }

    pub(crate) fn record(&self, event: &Event) {
        let mut state = self.0.lock();
        if let Ok(Err(error)) = state.as_mut().map(|recorder| recorder.record(event)) {
            *state = Err(error);
        }
    }

    /// Closes the file. Later events are dropped.
    pub(crate) fn finish(&self) -> io::Result<()> {
        std::mem::replace(&mut *self.0.lock(), Err(io::ErrorKind::BrokenPipe.into()))?.flush()
    }
}
