//! The stream that a process's holds share: one thread hears revocations, and another confirms them.

use std::collections::HashMap;
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;
use std::{io, process, thread};

use inforce_protocol::GRACE_PERIOD;

use super::socket::{Event, Events, Socket};
use super::{HoldError, Revocation};

/// The most holds that one `DELETE` may name.
const MAX_DELETED: usize = 1_000;

const CONFIRM_AGAIN_AFTER: Duration = Duration::from_millis(250);

type Callback = Box<dyn FnOnce(Revocation) + Send>;

pub(super) struct Stream {
    pub(super) id: String,
    pub(super) socket: Socket,
    /// A forked child has neither thread, and must not speak for its parent's sessions.
    owner: u32,
    connection: UnixStream,
    tags: AtomicU64,
    callbacks: Arc<Callbacks>,
    ended: Sender<Ended>,
}

enum Ended {
    Hold(String),
    /// It is dropped once the agent has heard of all before it, or has failed to.
    Flush(#[expect(dead_code, reason = "its end is the signal")] Sender<()>),
}

/// Those that are open, by tag, with their callbacks unless they have been told to end.
type Sessions = HashMap<u64, Option<Callback>>;

/// Until the stream ends. No callback is run or dropped under the lock, since it may own a hold.
struct Callbacks(Mutex<Option<Sessions>>);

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
        self.callbacks.lock().as_mut()?.insert(tag, Some(callback));
        Some(tag)
    }

    pub(super) fn release(&self, tag: u64, hold: Option<String>) {
        if self.owner != process::id() {
            return;
        }
        self.callbacks.remove(tag);
        if let Some(hold) = hold {
            _ = self.ended.send(Ended::Hold(hold));
        }
    }

    pub(super) fn flush(&self) {
        let (flush, flushed) = mpsc::channel();
        if self.owner == process::id() && self.ended.send(Ended::Flush(flush)).is_ok() {
            _ = flushed.recv();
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
    fn lock(&self) -> MutexGuard<'_, Option<Sessions>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn remove(&self, tag: u64) -> Option<Callback> {
        self.lock().as_mut()?.remove(&tag)?
    }

    /// Returns whether the session is open.
    fn revoke(&self, tag: u64, revocation: Revocation) -> bool {
        let session = self.lock().as_mut().and_then(|it| it.get_mut(&tag).map(Option::take));
        session.map(|callback| call(callback, revocation)).is_some()
    }

    /// Returns whether any session is open.
    fn revoke_all(&self) -> bool {
        let tags = Vec::from_iter(self.lock().iter().flat_map(|it| it.keys().copied()));
        tags.iter().for_each(|&tag| _ = self.revoke(tag, silence()));
        !tags.is_empty()
    }
}

/// A stream that breaks, or is silent for the grace period, takes all its sessions with it. A silent one
/// stays open for as long as any of them does, since to hang up would tell the agent that they have ended.
fn listen(mut events: Events, callbacks: &Callbacks, ended: &Sender<Ended>) {
    loop {
        match events.next() {
            Ok(Event::Revoked { hold, tag, position, reason }) => {
                if !callbacks.revoke(tag, Revocation { reason, position: Some(position) }) {
                    _ = ended.send(Ended::Hold(hold));
                }
            }
            Ok(_) => {}
            Err(error) if error.kind() == io::ErrorKind::WouldBlock && callbacks.revoke_all() => {}
            Err(_) => break,
        }
    }
    let remaining = callbacks.lock().take().unwrap_or_default();
    _ = events.connection().shutdown(Shutdown::Both);
    remaining.into_values().for_each(|callback| call(callback, silence()));
}

fn silence() -> Revocation {
    Revocation { reason: "not_current".into(), position: None }
}

/// One session's panic must not leave the others open.
fn call(callback: Option<Callback>, revocation: Revocation) {
    _ = catch_unwind(AssertUnwindSafe(|| callback.map(|it| it(revocation))));
}

/// A session counts as open until an agent has heard of its end, so that is repeated until one has (L9).
fn confirm(socket: &Socket, ended: &Receiver<Ended>) {
    let mut unheard = Vec::new();
    loop {
        let first = if unheard.is_empty() { ended.recv().ok() } else { pause(ended) };
        if first.is_none() && unheard.is_empty() {
            return;
        }
        let batch = Vec::from_iter(first.into_iter().chain(ended.try_iter()));
        let hold = |it: &Ended| if let Ended::Hold(hold) = it { Some(hold.clone()) } else { None };
        unheard.extend(batch.iter().filter_map(hold));
        let is_heard = |holds: &&[String]| !socket.delete(holds).is_err_and(|it| it.is_retryable());
        let heard: usize = unheard.chunks(MAX_DELETED).take_while(is_heard).map(<[_]>::len).sum();
        unheard.drain(..heard);
    }
}

/// Waits until it is time to try again, or another session has ended.
fn pause(ended: &Receiver<Ended>) -> Option<Ended> {
    let next = ended.recv_timeout(CONFIRM_AGAIN_AFTER);
    if next.as_ref().is_err_and(|&it| it == RecvTimeoutError::Disconnected) {
        thread::sleep(CONFIRM_AGAIN_AFTER);
    }
    next.ok()
}
