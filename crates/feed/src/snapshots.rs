//! Snapshots for caches that have no state. A wave of them shares one, sent while it is written.
//!
//! Each scope has its own, so caches are only ever sent to load from peers of the same scope.

mod snapshot;
#[cfg(test)]
mod tests;

use std::collections::{HashMap, VecDeque};
use std::io::{self, BufWriter, Write};
use std::sync::{Arc, OnceLock, Weak};

use bytes::Bytes;
use inforce_link::{Frame, Spooler};
use inforce_protocol::{Allotment, FromFeeder, Head, Scopes, ServerScope};
use parking_lot::Mutex;
use tokio::task::spawn_blocking;

pub(crate) use self::snapshot::Snapshot;
use crate::PART_BYTES;

/// Each is as large as the state, and one slow reader is enough to keep it. A least speed would
/// not do instead: in a large wave every reader is slow.
const MOST_KEPT: usize = 4;

/// The scopes of a snapshot's state, which whoever pins that sets, or else lets go of.
type PinnedScopes = Arc<OnceLock<Arc<Scopes>>>;

/// A state that stays as it is while it is written out.
pub trait PinnedState {
    /// Describes it.
    fn head(&self) -> Head;

    /// Writes it as a cache loads it that has this `scope`, or none.
    fn write(self: Box<Self>, scope: Option<&ServerScope>, out: &mut dyn Write) -> io::Result<()>;
}

/// Makes snapshots when they are asked for.
pub struct Snapshots {
    pin: Arc<dyn Fn() -> Option<Box<dyn PinnedState>> + Send + Sync>,
    /// By the digest of their scope, and by whether they are for relays, whose heads say more.
    kept: Mutex<HashMap<(Option<u64>, bool), Kept>>,
}

impl Snapshots {
    /// `pin` gives the latest state, if there is one. It is called on a thread that may block.
    pub fn new<S: PinnedState + 'static>(
        pin: impl Fn() -> Option<S> + Send + Sync + 'static,
    ) -> Self {
        Self { pin: Arc::new(move || Some(Box::new(pin()?))), kept: Mutex::default() }
    }

    /// A snapshot that others are loading, or else a new one.
    pub(crate) fn recent(&self, allotment: &Allotment) -> Arc<Snapshot> {
        let mut all = self.kept.lock();
        all.retain(|_, kept| kept.0.iter().any(|snapshot| snapshot.strong_count() > 0));
        let kept = all.entry((allotment.digest(), allotment.member.is_relay())).or_default();
        kept.recent_or(allotment, |frames, scopes| {
            let pin = Arc::clone(&self.pin);
            let allotment = allotment.clone();
            spawn_blocking(move || {
                let state = pin().filter(|it| it.head().membership.scopes.confirm(&allotment))?;
                scopes.get_or_init(|| state.head().membership.scopes.clone());
                Some(write(state, &allotment, Parts(frames)))
            });
        })
    }
}

/// The snapshots that anyone is loading, oldest first.
#[derive(Default)]
struct Kept(VecDeque<Weak<Snapshot>>);

impl Kept {
    fn recent_or(
        &mut self,
        allotment: &Allotment,
        fill: impl FnOnce(Spooler, PinnedScopes),
    ) -> Arc<Snapshot> {
        self.0.retain(|snapshot| snapshot.strong_count() > 0);
        if let Some(latest) = self
            .0
            .back()
            .and_then(Weak::upgrade)
            .filter(|it| it.is_recent() && it.may_suit(allotment))
        {
            return latest;
        }
        if self.0.len() == MOST_KEPT
            && let Some(oldest) = self.0.pop_front().and_then(|oldest| oldest.upgrade())
        {
            oldest.withdraw();
        }
        let frames = Spooler::default();
        let scopes = PinnedScopes::default();
        let snapshot = Arc::new(Snapshot::new(frames.spool(), Arc::clone(&scopes)));
        self.0.push_back(Arc::downgrade(&snapshot));
        fill(frames, scopes);
        snapshot
    }
}

fn write(state: Box<dyn PinnedState>, allotment: &Allotment, mut parts: Parts) -> io::Result<()> {
    parts.push(&FromFeeder::Snapshot(state.head().narrowed(allotment)))?;
    let mut buffered = BufWriter::with_capacity(PART_BYTES, &mut parts);
    state.write(allotment.scope.as_deref(), &mut buffered)?;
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
