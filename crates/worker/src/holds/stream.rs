//! The stream that a process's holds share: one thread hears revocations, and another confirms them.

use std::collections::HashMap;
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::{io, iter, process, thread};

use inforce_protocol::GRACE_PERIOD;

use super::socket::{Event, Events, Socket};
use super::{HoldError, Revocation};

/// The most holds that one `DELETE` may name.
const MAX_DELETED: usize = 1_000;

type Callback = Box<dyn FnOnce(Revocation) + Send>;

pub(super) struct Stream {
    pub(super) id: String,
    pub(super) socket: Socket,
    /// A forked child has neither thread, and must not speak for its parent's sessions.
    owner: u32,
    connection: UnixStream,
    tags: AtomicU64,
    callbacks: Arc<Callbacks>,
    ended: Sender<String>,
}

/// By tag, until the stream ends. No callback is run or dropped under the lock, since it may own a hold.
struct Callbacks(Mutex<Option<HashMap<u64, Callback>>>);

impl Stream {
    pub(super) fn open(socket: &Socket) -> Result<Self, HoldError> {
        let started = match socket.post("/v1/holds/streams", "")? {
            (Event::Opened { stream }, events) => Self::start(socket.clone(), stream, events),
            _ => Err(io::ErrorKind::InvalidData.into()),
        };
        started.map_err(|error| socket.unreachable(error))
    }

    fn start(socket: Socket, id: String, events: Events) -> io::Result<Self> {
        let connection = events.connection().try_clone()?;
        connection.set_read_timeout(Some(GRACE_PERIOD))?;
        let callbacks = Arc::new(Callbacks(Mutex::new(Some(HashMap::new()))));
        let (ended, to_confirm) = mpsc::channel();
        let stream = Self {
            id,
            socket: socket.clone(),
            owner: process::id(),
            connection,
            tags: AtomicU64::new(0),
            callbacks: Arc::clone(&callbacks),
            ended: ended.clone(),
        };
        let named = |name: &str| thread::Builder::new().name(name.into());
        named("inforce-holds").spawn(move || listen(events, &callbacks, &ended))?;
        named("inforce-confirm").spawn(move || confirm(&socket, &to_confirm))?;
        Ok(stream)
    }

    pub(super) fn is_open(&self) -> bool {
        self.owner == process::id() && self.callbacks.lock().is_some()
    }

    /// Gives the tag that calls `callback`, unless the stream has ended.
    pub(super) fn file(&self, callback: Callback) -> Option<u64> {
        let tag = self.tags.fetch_add(1, Ordering::Relaxed);
        self.callbacks.lock().as_mut()?.insert(tag, callback);
        Some(tag)
    }

    pub(super) fn release(&self, tag: u64, hold: Option<String>) {
        if self.owner != process::id() {
            return;
        }
        self.callbacks.take(tag);
        if let Some(hold) = hold {
            _ = self.ended.send(hold);
        }
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        if self.owner == process::id() {
            _ = self.connection.shutdown(Shutdown::Both);
        }
    }
}

impl Callbacks {
    fn lock(&self) -> MutexGuard<'_, Option<HashMap<u64, Callback>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn take(&self, tag: u64) -> Option<Callback> {
        self.lock().as_mut()?.remove(&tag)
    }
}

/// A stream that breaks, or is silent for the grace period, takes all its sessions with it.
fn listen(mut events: Events, callbacks: &Callbacks, ended: &Sender<String>) {
    while let Ok(event) = events.next() {
        let Event::Revoked { hold, tag, position, reason } = event else { continue };
        match callbacks.take(tag) {
            Some(callback) => call(callback, Revocation { reason, position: Some(position) }),
            None => _ = ended.send(hold),
        }
    }
    let remaining = callbacks.lock().take().unwrap_or_default();
    _ = events.connection().shutdown(Shutdown::Both);
    for callback in remaining.into_values() {
        call(callback, Revocation { reason: "not_current".into(), position: None });
    }
}

/// One session's panic must not leave the others open.
fn call(callback: Callback, revocation: Revocation) {
    _ = catch_unwind(AssertUnwindSafe(|| callback(revocation)));
}

/// A confirmation that is lost errs on the safe side: its hold counts as unconfirmed.
fn confirm(socket: &Socket, ended: &Receiver<String>) {
    for first in ended {
        let holds = Vec::from_iter(iter::once(first).chain(ended.try_iter()).take(MAX_DELETED));
        _ = socket.delete(&holds);
    }
}
