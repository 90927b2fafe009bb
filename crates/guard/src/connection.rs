//! One connection of a client, with its link to the application and the hold of its present request.
//!
//! The three end in a fixed order: both sockets are closed, and only then is the hold dropped, which is what
//! tells the revoking write that the session has ended. A reply that is streamed is its connection's last,
//! and its hold stays until the client has closed, and so has taken what the kernel had buffered.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io::{self, Cursor};
use std::pin::{Pin, pin};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{Either, select};
use hyper::server::conn::http1::Builder;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use inforce_worker::Hold;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, copy, sink, split};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::body::READ_AHEAD_BYTES;
use crate::door::KNOWN_WITHIN;
use crate::permit::Permit;
use crate::rejection::Rejection;
use crate::side::Side;
use crate::upstream::Link;
use crate::{Guard, exchange};

const MAX_HEAD_BYTES: usize = 64 << 10;
const MAX_HEADERS: usize = 100;

/// For the next request's head. Longer than a front proxy keeps an idle connection.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

/// How long a peer has to close its side. To close first, with input unread, could destroy the reply.
const LINGER: Duration = Duration::from_secs(2);
const LINGER_IF_HELD: Duration = Duration::from_secs(60);

const REVOKED_WITHIN: Duration = Duration::from_secs(1);

/// A tunnel's buffer grows from this while its reads fill it, since each read costs a check.
const TUNNEL_BUFFER_BYTES: usize = 2 << 10;

const FULL: &[u8] = b"HTTP/1.1 503 Service Unavailable\r\n\
    Retry-After: 1\r\nConnection: close\r\nContent-Length: 0\r\n\r\n";

/// What a connection shares with its requests, which come one at a time.
pub(crate) struct Connection {
    pub(crate) guard: Arc<Guard>,
    /// Cancelling it resets both sides.
    pub(crate) cut: CancellationToken,
    /// The tasks that own a socket to the application.
    pub(crate) links: TaskTracker,
    pub(crate) link: Mutex<Option<Link>>,
    /// Set once the application has agreed to a WebSocket.
    pub(crate) upgraded: OnceLock<Arc<Permit>>,
    /// Whether it has shown the front proxy's secret, if there is one.
    pub(crate) is_known: AtomicBool,
    /// Whether it carries a stream of events, which a drain would wait for in vain.
    pub(crate) is_endless: AtomicBool,
    held: Mutex<Option<Arc<Held>>>,
}

struct Held {
    permit: Arc<Permit>,
    /// One for each of its claims, as far as they have been taken.
    holds: Mutex<Vec<Hold>>,
    revoked: CancellationToken,
}

pub(crate) async fn serve(guard: Arc<Guard>, client: Side) {
    let connection = Arc::new(Connection {
        is_known: (!guard.door.has_secret()).into(),
        is_endless: false.into(),
        guard,
        cut: client.cut.clone(),
        links: TaskTracker::new(),
        link: Mutex::default(),
        upgraded: OnceLock::new(),
        held: Mutex::default(),
    });
    connection.cut.run_until_cancelled(connection.converse(client)).await;
    connection.link.lock().take();
    connection.links.close();
    connection.links.wait().await;
    let held = connection.held.lock().take();
    // A check can see a write before the agent has revoked its holds, and a release would then go uncounted.
    if let Some(held) = held.filter(|it| it.permit.was_denied() && !it.holds.lock().is_empty()) {
        _ = timeout(REVOKED_WITHIN, held.revoked.cancelled()).await;
    }
}

pub(crate) async fn turn_away(mut client: Side) {
    if client.write_all(FULL).await.is_ok() {
        linger(&mut client, LINGER).await;
    }
}

impl Connection {
    /// From now on a revocation of `permit` cuts this connection, and waits for that.
    pub(crate) async fn hold(&self, permit: &Arc<Permit>) -> Result<(), Rejection> {
        if self.is_held() {
            return Ok(());
        }
        let revoked = CancellationToken::new();
        let held = Arc::new(Held { permit: Arc::clone(permit), holds: Mutex::default(), revoked });
        *self.held.lock() = Some(Arc::clone(&held));
        let unless_released = Arc::downgrade(&held);
        let cut = self.cut.clone();
        let on_revoked = move |why| {
            // After a release the connection may be serving somebody else.
            if let Some(held) = unless_released.upgrade() {
                held.permit.end(why);
                cut.cancel();
                held.revoked.cancel();
            }
        };
        permit.hold(on_revoked, move |hold| held.holds.lock().push(hold)).await
    }

    pub(crate) fn is_held(&self) -> bool {
        self.held.lock().is_some()
    }

    pub(crate) fn release(&self) {
        self.held.lock().take();
    }

    async fn converse(self: &Arc<Self>, client: Side) {
        // Its own, since each poll of a token takes that token's lock.
        let stop = self.guard.drain.has_lingered.child_token();
        // Boxed, so that a WebSocket does not keep the memory of its handshake.
        let Some((mut client, early)) = Box::pin(self.speak_http(client, &stop)).await else {
            return;
        };
        let link = self.link.lock().take();
        match (self.upgraded.get(), link) {
            (Some(permit), Some(link)) => {
                // It must outlive the cut, or its sockets would be closed in good order.
                let mut tunnel = pin!(self.tunnel(permit, client, early, link));
                tokio::select! {
                    biased;
                    _ = &mut tunnel => {}
                    () = stop.cancelled() => self.cut.cancel(),
                }
            }
            (_, link) => {
                drop(link);
                linger(&mut client, if self.is_held() { LINGER_IF_HELD } else { LINGER }).await;
            }
        }
    }

    /// Gives the client back after its last request, with what came behind that, unless it has been cut.
    async fn speak_http(
        self: &Arc<Self>,
        client: Side,
        stop: &CancellationToken,
    ) -> Option<(Side, Vec<u8>)> {
        let service = service_fn(|request| {
            exchange::answer(Arc::clone(self), request).map(Ok::<_, Infallible>).boxed()
        });
        let mut http = Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(IDLE_TIMEOUT)
            .max_buf_size(MAX_HEAD_BYTES)
            .max_headers(MAX_HEADERS)
            .preserve_header_case(true)
            .serve_connection(TokioIo::new(client), service);
        let mut stopped = pin!(stop.cancelled().fuse());
        let mut probation = pin!(sleep(KNOWN_WITHIN));
        let served = poll_fn(|context| {
            if !self.is_known.load(Relaxed) && probation.as_mut().poll(context).is_ready() {
                self.cut.cancel();
            }
            if stopped.as_mut().poll(context).is_ready() {
                match self.is_endless.load(Relaxed) {
                    true => self.cut.cancel(),
                    false => Pin::new(&mut http).graceful_shutdown(),
                }
            }
            http.poll_without_shutdown(context)
        });
        let served = served.await;
        if let Some(error) = served.as_ref().err().filter(|it| it.is_parse()) {
            tracing::warn!(%error, "a request is not valid HTTP, and has not been passed on");
        }
        if served.is_err() && self.is_held() {
            self.cut.cancel();
            return None;
        }
        let parts = http.into_parts();
        Some((parts.io.into_inner(), parts.read_buf.to_vec()))
    }

    /// Passes a WebSocket's bytes both ways. `early` is what came behind the client's request.
    async fn tunnel(
        &self,
        permit: &Arc<Permit>,
        client: Side,
        early: Vec<u8>,
        link: Link,
    ) -> io::Result<()> {
        let (application, eager) = link.into_socket().await?;
        let (from_client, to_client) = split(client);
        let (from_application, to_application) = split(application);
        let from_client = Cursor::new(early).chain(from_client);
        let from_application = Cursor::new(eager).chain(from_application);
        let up = pin!(self.pass(permit, from_client, to_application));
        let down = pin!(self.pass(permit, from_application, to_client));
        let other = match select(up, down).await {
            Either::Left(((), down)) => down.left_future(),
            Either::Right(((), up)) => up.right_future(),
        };
        Ok(timeout(LINGER_IF_HELD, other).await?)
    }

    async fn pass(
        &self,
        permit: &Arc<Permit>,
        mut from: impl AsyncRead + Unpin,
        mut to: impl AsyncWrite + Unpin,
    ) {
        let mut buffer = Vec::with_capacity(TUNNEL_BUFFER_BYTES);
        let passed = async {
            while from.read_buf(&mut buffer).await? > 0 {
                permit.confirm().await.map_err(io::Error::other)?;
                to.write_all(&buffer).await?;
                to.flush().await?;
                let wanted = (4 * buffer.len()).clamp(TUNNEL_BUFFER_BYTES, READ_AHEAD_BYTES);
                buffer.clear();
                buffer.shrink_to(4 * wanted);
                buffer.reserve_exact(wanted);
            }
            _ = to.shutdown().await;
            io::Result::Ok(())
        };
        if passed.await.is_err() {
            self.cut.cancel();
        }
    }
}

async fn linger(client: &mut Side, time: Duration) {
    if client.shutdown().await.is_ok() {
        _ = timeout(time, copy(client, &mut sink())).await;
    }
}
