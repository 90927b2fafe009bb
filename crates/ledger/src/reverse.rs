//! The reverse index: who holds a resource, and who is in a group.
//!
//! No check needs these, so no write waits for them. They have a region of their own, which a
//! thread brings up to date a few thousand edges at a time, and a reader the rest of the way.

use std::io::{self, Read};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};

use inforce_index::{Delta, Edge, Lens, Lifetime, Pinned, WriteError, Writer};
use inforce_protocol::Position;
use parking_lot::Mutex;

use crate::region::new_region;

/// Enough to repay starting a thread, and few enough for a reader to apply in milliseconds.
const BACKLOG: usize = 4_096;

/// A backlog that takes less time to apply than a busy machine takes to run a new thread.
const SHORT_BACKLOG: usize = 256;

pub(crate) struct Reverse {
    /// The lock is never contended. It only lets a shared ledger be pinned.
    lagging: Mutex<Lagging>,
    /// The state, for as long as it stores edges that have ended and whose reverses have not.
    pub(crate) forward: Option<Pinned>,
    /// What its pins are read through.
    pub(crate) lens: Option<Arc<Lens>>,
}

#[derive(Default)]
struct Lagging {
    /// Forward edges that the region has not been told of, oldest first.
    backlog: Vec<(Edge, Lifetime)>,
    /// `None` while the thread in `working` owns it.
    writer: Option<Writer>,
    working: Option<JoinHandle<Result<Writer, WriteError>>>,
    /// All that a fork has.
    forked: Option<LaterPin>,
}

/// A pin of the reverse index, which a thread may still be bringing up to date.
pub(crate) enum LaterPin {
    Ready(Pinned),
    Coming(mpsc::Receiver<Pinned>),
}

impl LaterPin {
    pub(crate) fn is_ready(&self) -> bool {
        matches!(self, Self::Ready(_))
    }

    /// Unless it [is ready](Self::is_ready), this can be called only once.
    pub(crate) fn wait(&self) -> Pinned {
        match self {
            Self::Ready(pin) => pin.clone(),
            Self::Coming(pin) => pin.recv().expect("the node is out of memory"),
        }
    }
}

impl Reverse {
    pub(crate) fn new(writer: Writer) -> Self {
        Self::of(Lagging { writer: Some(writer), ..Lagging::default() })
    }

    fn of(lagging: Lagging) -> Self {
        Self { lagging: Mutex::new(lagging), forward: None, lens: None }
    }

    /// Waits for nothing, until it is pinned.
    pub(crate) fn fork(&self) -> Self {
        Self::of(Lagging { forked: Some(self.pin_later()), ..Lagging::default() })
    }

    pub(crate) fn load(snapshot: impl Read) -> Result<Self, WriteError> {
        let mut writer = new_region()?;
        writer.load(snapshot, Position(1))?;
        Ok(Self::new(writer))
    }

    /// Waits only if the thread has not finished the last backlog yet.
    pub(crate) fn follow(&mut self, delta: &Delta) -> Result<(), WriteError> {
        let this = self.lagging.get_mut();
        this.backlog.extend(delta.assignments());
        if this.backlog.len() >= BACKLOG {
            let writer = this.take_writer()?;
            let backlog = std::mem::take(&mut this.backlog);
            this.working = Some(spawn(move || apply(writer, backlog))?);
        }
        Ok(())
    }

    /// The reverse of every edge followed so far. Its ids are named by the forward index.
    pub(crate) fn pin(&self) -> Pinned {
        let mut this = self.lagging.lock();
        if let Some(forked) = &mut this.forked {
            let pinned = forked.wait();
            *forked = LaterPin::Ready(pinned.clone());
            return pinned.through(self.lens.clone());
        }
        let backlog = std::mem::take(&mut this.backlog);
        let writer = this.take_writer().and_then(|writer| apply(writer, backlog));
        let writer = this.writer.insert(writer.expect("the node is out of memory"));
        writer.pin().confirmed_by(self.forward.clone()).through(self.lens.clone())
    }

    /// The same pin, from a thread if the log would otherwise wait for a long backlog.
    pub(crate) fn pin_later(&self) -> LaterPin {
        let is_nearly_current = self.lagging.lock().is_nearly_current();
        if !is_nearly_current {
            let (pinned, pin) = mpsc::sync_channel(1);
            if self.pin_on_a_thread(pinned).is_ok() {
                return LaterPin::Coming(pin);
            }
        }
        LaterPin::Ready(self.pin())
    }

    fn pin_on_a_thread(&self, pinned: mpsc::SyncSender<Pinned>) -> io::Result<()> {
        let mut this = self.lagging.lock();
        // Shared, so that the state comes back if no thread can be started.
        let earlier = Arc::new(Mutex::new(std::mem::take(&mut *this)));
        let moved = earlier.clone();
        let forward = self.forward.clone();
        let thread = spawn(move || {
            let mut earlier = std::mem::take(&mut *moved.lock());
            let writer = apply(earlier.take_writer()?, earlier.backlog)?;
            _ = pinned.send(writer.pin().confirmed_by(forward));
            Ok(writer)
        });
        this.working = Some(thread.inspect_err(|_| *this = std::mem::take(&mut earlier.lock()))?);
        Ok(())
    }
}

impl Lagging {
    fn is_nearly_current(&self) -> bool {
        self.backlog.len() <= SHORT_BACKLOG
            && self.working.as_ref().is_none_or(JoinHandle::is_finished)
    }

    fn take_writer(&mut self) -> Result<Writer, WriteError> {
        match self.working.take() {
            Some(thread) => thread.join().unwrap_or(Err(WriteError::Poisoned)),
            None => self.writer.take().ok_or(WriteError::Poisoned),
        }
    }
}

fn spawn<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> io::Result<JoinHandle<T>> {
    thread::Builder::new().name("reverse".into()).spawn(work)
}

/// The region counts its own batches, since one may span many positions of the log.
fn apply(mut writer: Writer, backlog: Vec<(Edge, Lifetime)>) -> Result<Writer, WriteError> {
    let reversed = |(edge, lifetime): (Edge, _)| Some((edge.reversed()?, lifetime));
    let delta = Delta::from_iter(backlog.into_iter().filter_map(reversed));
    writer.apply(&delta.encode(), writer.position().next())?;
    Ok(writer)
}

#[cfg(test)]
mod tests {
    use inforce_index::{Id, Relation};

    use super::*;

    /// The next `pin` waits for that thread, so a replay went at the pace of the scheduler.
    #[test]
    fn only_a_long_backlog_gets_a_thread() {
        for edges in [SHORT_BACKLOG, SHORT_BACKLOG + 1] {
            let mut reverse = Reverse::new(new_region().unwrap());
            let mut delta = Delta::default();
            for member in 1..=edges as u32 {
                delta.set_edge(Edge::link(Relation::Groups, Id(member), Id(0)), true);
            }
            reverse.follow(&delta).unwrap();
            let pinned = reverse.pin_later().wait();
            assert_eq!(pinned.view().edges(Relation::Members, Id(0)).count(), edges);
            assert_eq!(reverse.lagging.get_mut().working.is_some(), edges > SHORT_BACKLOG);
        }
    }
}
