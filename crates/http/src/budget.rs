//! One budget for each caller: whatever a client makes the server hold is charged to somebody.
//!
//! The server charges every connection, request, body and reply itself, around the router, so no
//! route can forget to. [`memory`] says who may hold how many bytes, and [`places`] whose
//! connection makes way for a new one. Neither does any I/O.

mod charge;
mod memory;
mod places;
mod tenure;

use std::sync::{Arc, Weak};
use std::time::Duration;

use axum::http::HeaderMap;
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;

pub use self::charge::Charge;
pub(crate) use self::charge::WeakCharge;
use self::memory::Memory;
use self::places::Places;
pub use self::tenure::Tenure;
use crate::Peer;

/// The time that a new connection has to finish its handshake and its first request's headers.
const FIRST_REQUEST_TIMEOUT: Duration = Duration::from_secs(15);

/// Longer than most clients keep an idle connection, so that they are the ones to close it.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

/// How often a new connection looks for a place while none can be freed.
const PLACE_POLL: Duration = Duration::from_millis(5);

/// Whose budget something is charged to.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub enum Payer {
    /// Everybody without a token that is good now. They share one small budget.
    #[default]
    Stranger,
    /// The caller of this name, whichever token they use.
    Caller(Arc<str>),
    /// A caller who is known only by their connection, since others have the same token.
    Connection(ConnectionId),
    /// Such a caller whose process is known, however many connections that has.
    Process(i32),
    /// A caller who runs the service. Operators have a pool of their own, which no other can use up.
    Operator(Arc<str>),
}

/// How much clients may make a server hold, and how to tell them apart.
pub struct Budget {
    pool_bytes: usize,
    payer: Box<FindPayer>,
}

type FindPayer = dyn Fn(&HeaderMap, &Peer) -> Payer + Send + Sync;

impl Budget {
    /// Callers share `pool_bytes`, operators as much again, and strangers a sixteenth of that.
    ///
    /// `payer` must not wait. If it cannot tell yet, it names a stranger, and the route that finds
    /// out more calls [`Charge::transfer`].
    pub fn new(
        pool_bytes: usize,
        payer: impl Fn(&HeaderMap, &Peer) -> Payer + Send + Sync + 'static,
    ) -> Self {
        Self { pool_bytes, payer: Box::new(payer) }
    }

    pub(crate) fn payer(&self, headers: &HeaderMap, peer: &Peer) -> Payer {
        (self.payer)(headers, peer)
    }
}

/// Connections are numbered in order of arrival.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(u64);

/// What one server's clients hold.
pub(crate) struct Accounts {
    books: Mutex<Books>,
    /// An evicted connection has its file until its task has noticed.
    files: Arc<Semaphore>,
}

struct Books {
    memory: Memory,
    places: Places,
    evictions: HashMap<ConnectionId, CancellationToken>,
}

/// An open connection. It keeps its place until it is evicted, or [closed](Self::close).
pub(crate) struct Connection {
    accounts: Arc<Accounts>,
    pub(crate) id: ConnectionId,
    pub(crate) evicted: CancellationToken,
    /// The charge for its HTTP/2 receive window, while any request could fill that.
    pub(crate) window: Mutex<WeakCharge>,
}

impl Accounts {
    pub(crate) fn new(budget: &Budget, max_connections: usize) -> Arc<Self> {
        let books = Books {
            memory: Memory::new(budget.pool_bytes),
            places: Places::new(max_connections),
            evictions: HashMap::default(),
        };
        let files = Arc::new(Semaphore::new(max_connections));
        Arc::new(Self { books: Mutex::new(books), files })
    }

    /// Finds a place for a connection that has been accepted, and leave to keep its file open.
    pub(crate) async fn open(self: &Arc<Self>) -> (Arc<Connection>, OwnedSemaphorePermit) {
        while !self.books.lock().make_room() {
            sleep(PLACE_POLL).await;
        }
        let file = Arc::clone(&self.files).acquire_owned().await.expect("it is never closed");
        let evicted = CancellationToken::new();
        let mut books = self.books.lock();
        let id = books.places.open(Instant::now());
        books.evictions.insert(id, evicted.clone());
        let window = Mutex::new(Weak::new());
        (Arc::new(Connection { accounts: Arc::clone(self), id, evicted, window }), file)
    }
}

impl Books {
    fn make_room(&mut self) -> bool {
        if self.places.is_full()
            && let Some(victim) = self.places.victim(Instant::now())
        {
            self.evict(victim);
        }
        !self.places.is_full()
    }

    fn evict(&mut self, id: ConnectionId) {
        self.places.close(id);
        self.memory.forget(id);
        self.evictions.remove(&id).inspect(|evicted| evicted.cancel());
    }
}

impl Connection {
    pub(crate) fn close(&self) {
        self.accounts.books.lock().evict(self.id);
    }

    /// Returns once the connection has been of no use for too long. Only whole requests and the
    /// progress of replies count as use, against slowloris attacks.
    pub(crate) async fn idle(&self) {
        sleep(FIRST_REQUEST_TIMEOUT).await;
        loop {
            let last_use = self.accounts.books.lock().places.last_use(self.id, Instant::now());
            match last_use.map(|last_use| last_use + IDLE_TIMEOUT) {
                Some(due) if due > Instant::now() => sleep_until(due).await,
                _ => return,
            }
        }
    }

    /// Notes that a request of `payer` is being handled, until the result is dropped.
    pub(crate) fn handle(self: &Arc<Self>, payer: &Payer) -> Handling {
        let places = &mut self.accounts.books.lock().places;
        places.assign(self.id, payer);
        places.note_use(self.id, 1, Instant::now());
        Handling(Arc::clone(self))
    }

    /// Notes that the client has been given part of a reply.
    pub(crate) fn touch(&self) {
        self.accounts.books.lock().places.note_use(self.id, 0, Instant::now());
    }
}

/// A request that is being handled.
pub(crate) struct Handling(Arc<Connection>);

impl Drop for Handling {
    fn drop(&mut self) {
        self.0.accounts.books.lock().places.note_use(self.0.id, -1, Instant::now());
    }
}
