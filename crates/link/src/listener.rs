//! Accepts links, within limits that stop anonymous peers or one member from starving the rest.
//!
//! A handshake between nodes must not queue behind a whole fleet's. The first message of TLS names
//! the link's purpose, so the two kinds are sorted before any cryptography is done. Whoever lies
//! about that gets no link, and can only slow the nodes' handshakes as a shared queue would.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use inforce_protocol::SignedRecord;
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::handshake::{HANDSHAKE_GRACE, Hello, Shown};
use crate::pool::Place;
use crate::reloader::RECHECK_INTERVAL;
use crate::{Acceptor, Credentials, FileBudget, Identity, Link, LinkError, Purpose};

/// Accepting fails when the machine is out of files. Links that end meanwhile free some.
const ACCEPT_BACKOFF: Duration = Duration::from_millis(50);

/// A whole fleet dials at once when a node or a relay comes back.
const BACKLOG: u32 = 4096;

/// Links that may wait to be served. Beyond these, their handshakes keep their places.
const QUEUE: usize = 256;

/// The most that a listener holds at once.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Connections that have not authenticated yet.
    pub handshakes: usize,
    /// Links in all.
    pub links: usize,
    /// Links of one purpose, under one certificate's name.
    pub links_each: usize,
}

impl Limits {
    /// What this process's files allow. A cache holds one link of each purpose at most.
    pub fn of_this_process(caches_per_server: NonZeroU32) -> Self {
        let FileBudget { handshakes, links, .. } = FileBudget::of_this_process();
        tracing::info!(links, "the limit on open files leaves room for this many links");
        Self { handshakes, links, links_each: caches_per_server.get() as usize }
    }
}

/// A link that a peer has dialed, once its handshake is done.
#[derive(Debug)]
pub struct Arrival {
    /// Who has dialed.
    pub peer: Identity,
    /// What for.
    pub purpose: Purpose,
    /// The link itself.
    pub link: Link,
}

/// Accepts links until it is dropped.
#[derive(Debug)]
pub struct Listener {
    arrivals: mpsc::Receiver<Arrival>,
    shown: Shown,
    _tasks: [AbortOnDropHandle<Infallible>; 2],
}

impl Listener {
    /// A socket to [`start`](Self::start) with, on the current runtime.
    pub fn bind(address: SocketAddr) -> io::Result<TcpListener> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(BACKLOG)
    }

    /// Starts accepting on the current runtime, where it also shakes hands with nodes. Every other
    /// handshake is left to the runtime for the `crowd`.
    pub fn start(
        socket: TcpListener,
        credentials: Credentials,
        limits: Limits,
        crowd: Handle,
    ) -> Self {
        let (arrived, arrivals) = mpsc::channel(QUEUE);
        let acceptor = Acceptor::with_limits(credentials.clone(), limits);
        let shown = acceptor.shown.clone();
        let reception = Arc::new(Reception { acceptor, crowd, arrived });
        let tasks = [tokio::spawn(reception.accept(socket)), tokio::spawn(refresh(credentials))];
        Self { arrivals, shown, _tasks: tasks.map(AbortOnDropHandle::new) }
    }

    /// H1: shows these founding `records` to each member that it refuses. Only the first call counts.
    pub fn show_records(&self, records: impl Fn() -> Vec<SignedRecord> + Send + Sync + 'static) {
        self.shown.0.get_or_init(|| Box::new(records));
    }

    /// The next link, who has opened it and what for. Cancel-safe.
    pub async fn next(&mut self) -> Arrival {
        self.arrivals.recv().await.expect("the task that accepts never ends")
    }
}

/// What sorts the connections that come in, and shakes hands with them.
struct Reception {
    acceptor: Acceptor,
    crowd: Handle,
    arrived: mpsc::Sender<Arrival>,
}

impl Reception {
    async fn accept(self: Arc<Self>, listener: TcpListener) -> Infallible {
        loop {
            match listener.accept().await {
                Ok((socket, from)) => {
                    let place = self.acceptor.handshakes.place().await;
                    tokio::spawn(Arc::clone(&self).sort(socket, from, place));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a link");
                    sleep(ACCEPT_BACKOFF).await;
                }
            }
        }
    }

    fn may_keep(&self, place: &mut Place, hello: &Hello) -> bool {
        !self.acceptor.handshakes.is_crowded()
            || self.acceptor.member_behind(hello).is_some_and(|member| place.claim(member))
    }

    async fn sort(self: Arc<Self>, socket: TcpStream, from: SocketAddr, mut place: Place) {
        match self.acceptor.hear(socket).await {
            Ok(hello) if !self.may_keep(&mut place, &hello) => {
                tracing::debug!(%from, "the remaining places for handshakes are for other members");
            }
            Ok(hello) if hello.is_urgent() => self.answer(Caller { hello, from, place }).await,
            Ok(hello) => self.queue(Caller { hello, from, place }).await,
            Err(error) => tracing::debug!(%from, %error, "a handshake failed"),
        }
    }

    /// The caller stays here until the crowd's runtime gets to it. So it can be evicted however busy
    /// that is, and a full pool keeps no node waiting in the kernel's backlog for long.
    async fn queue(self: Arc<Self>, caller: Caller) {
        let waiting = Arc::new(Mutex::new(Some(caller)));
        let (taken, until_taken) = oneshot::channel::<Infallible>();
        let queued = Arc::downgrade(&waiting);
        let reception = Arc::clone(&self);
        self.crowd.spawn(async move {
            let Some(caller) = queued.upgrade().and_then(|it| it.lock().take()) else { return };
            drop(taken);
            reception.answer(caller).await;
        });
        self.acceptor.handshakes.unless_evicted(HANDSHAKE_GRACE, until_taken).await;
    }

    async fn answer(&self, Caller { hello, from, place }: Caller) {
        match self.acceptor.answer(hello).await {
            Ok(arrival) => drop(self.arrived.send(arrival).await),
            // A member of 0.1 logs only the first failure after a link has ended, which is not this.
            Err(error @ LinkError::WireVersion) => {
                tracing::warn!(from = %from.ip(), %error, "turned away a member of another release");
            }
            Err(error) => tracing::debug!(%from, %error, "a handshake failed"),
        }
        drop(place);
    }
}

/// A connection that has said hello.
struct Caller {
    hello: Box<Hello>,
    from: SocketAddr,
    place: Place,
}

/// A new revocation list must end idle links too, and those never look at the files.
async fn refresh(credentials: Credentials) -> Infallible {
    loop {
        sleep(RECHECK_INTERVAL / 2).await;
        credentials.refresh();
    }
}
