//! Snapshots for caches that have no state. A wave of them shares one, sent while it is written.

mod snapshot;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::io::{self, BufWriter, Write};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use inforce_link::{Frame, Spooler};
use inforce_protocol::{FromFeeder, Head};
use parking_lot::Mutex;
use tokio::task::spawn_blocking;

pub(crate) use self::snapshot::Snapshot;
use crate::PART_BYTES;

/// Each is as large as the state, and one slow reader is enough to keep it. A least speed would
/// not do instead: in a large wave every reader is slow.
const MOST_KEPT: usize = 4;

/// A state that stays as it is while it is written out.
pub trait PinnedState {
    /// Describes it.
    fn head(&self) -> Head;

    /// Writes it as a cache loads it.
    fn write(self: Box<Self>, out: &mut dyn Write) -> io::Result<()>;
}

/// Makes snapshots when they are asked for.
pub struct Snapshots {
    pin: Arc<dyn Fn() -> Option<Box<dyn PinnedState>> + Send + Sync>,
    kept: Mutex<Kept>,
}

impl Snapshots {
    /// `pin` gives the latest state, if there is one. It is called on a thread that may block.
    pub fn new<S: PinnedState + 'static>(
        pin: impl Fn() -> Option<S> + Send + Sync + 'static,
    ) -> Self {
        Self { pin: Arc::new(move || Some(Box::new(pin()?))), kept: Mutex::default() }
    }

    /// A snapshot that others are loading, or else a new one.
    pub(crate) fn recent(&self) -> Arc<Snapshot> {
        self.kept.lock().recent_or(|frames| {
            let pin = Arc::clone(&self.pin);
            spawn_blocking(move || pin().map(|state| write(state, Parts(frames))));
        })
    }
}

/// The snapshots that anyone is loading, oldest first.
#[derive(Default)]
struct Kept(VecDeque<Weak<Snapshot>>);

impl Kept {
    fn recent_or(&mut self, fill: impl FnOnce(Spooler)) -> Arc<Snapshot> {
        self.0.retain(|snapshot| snapshot.strong_count() > 0);
        if let Some(latest) = self.0.back().and_then(Weak::upgrade).filter(|it| it.is_recent()) {
            return latest;
        }
        if self.0.len() == MOST_KEPT
            && let Some(oldest) = self.0.pop_front().and_then(|oldest| oldest.upgrade())
        {
            oldest.withdraw();
        }
        let frames = Spooler::default();
        let snapshot = Arc::new(Snapshot::new(frames.spool()));
        self.0.push_back(Arc::downgrade(&snapshot));
        fill(frames);
        snapshot
    }
}

fn write(state: Box<dyn PinnedState>, mut parts: Parts) -> io::Result<()> {
    parts.push(&FromFeeder::Snapshot(state.head()))?;
    let mut buffered = BufWriter::with_capacity(PART_BYTES, &mut parts);
    state.write(&mut buffered)?;
    buffered.into_inner().map_err(io::IntoInnerError::into_error)?;
    parts.push(&FromFeeder::Part(Bytes::new()))
}

/// Turns what is written into frames. Writing fails once nobody wants them any more.
struct Parts(Spooler);

impl Parts {
    fn push(&mut self, message: &FromFeeder) -> io::Result<()> {
        self.0.push(&Frame::encode(message));
        if self.0.is_wanted() { Ok(()) } else { Err(io::ErrorKind::BrokenPipe.into()) }
    }
}

impl Write for Parts {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let part = &bytes[..bytes.len().min(PART_BYTES)];
        if !part.is_empty() {
            self.push(&FromFeeder::Part(Bytes::copy_from_slice(part)))?;
        }
        Ok(part.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
