//! Keeps a new connection on the task that accepted it, until it asks for more than a probe.
//!
//! A client that gets no answer from `/healthz` takes the server for dead, and sends its writes
//! again. In a burst the runtime's queue holds thousands of tasks, so a probe must not join it.
//! A connection that sends more than probes do leaves too, since all new ones share this task.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_util::sync::CancellationToken;

const PROBE_PATH: &str = "/healthz";

/// What a connection may send in each [`PERIOD`] and stay: a handshake, and 10 probes a second.
const ALLOWED_BYTES: usize = 8 << 10;
const PERIOD: Duration = Duration::from_secs(3);

/// Where one connection is.
#[derive(Default)]
pub(crate) struct Lobby {
    must_leave: AtomicBool,
    left: CancellationToken,
}

/// A socket that is read no further in the lobby once it has used its allowance.
pub(crate) struct Metered<S> {
    socket: S,
    lobby: Arc<Lobby>,
    since: Instant,
    bytes: usize,
}

impl Lobby {
    /// Runs `connection` until it ends or must leave, and then gives it a task of its own.
    pub(crate) async fn host(
        self: Arc<Self>,
        connection: impl Future<Output = ()> + Send + 'static,
    ) {
        let mut connection = Box::pin(connection);
        let has_ended = poll_fn(|context| match connection.as_mut().poll(context) {
            Poll::Ready(()) => Poll::Ready(true),
            Poll::Pending if self.must_leave.load(Relaxed) => Poll::Ready(false),
            Poll::Pending => Poll::Pending,
        });
        if !has_ended.await {
            tokio::spawn(async move {
                self.left.cancel();
                connection.await;
            });
        }
    }

    /// Notes a request for `path`. The future is ready once its handler can neither hold up the
    /// accepting task nor, by a panic, end it.
    pub(crate) fn admit(&self, path: &str) -> impl Future<Output = ()> + use<> {
        let left = (path != PROBE_PATH && self.ask_to_leave()).then(|| self.left.clone());
        async move {
            if let Some(left) = left {
                left.cancelled().await;
            }
        }
    }

    pub(crate) fn meter<S>(self: &Arc<Self>, socket: S) -> Metered<S> {
        Metered { socket, lobby: Arc::clone(self), since: Instant::now(), bytes: 0 }
    }

    /// Returns whether the connection is still here.
    fn ask_to_leave(&self) -> bool {
        self.must_leave.store(true, Relaxed);
        !self.left.is_cancelled()
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Metered<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.bytes > ALLOWED_BYTES && self.lobby.ask_to_leave() {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        if self.since.elapsed() > PERIOD {
            self.since = Instant::now();
            self.bytes = 0;
        }
        let before = buffer.filled().len();
        let read = Pin::new(&mut self.socket).poll_read(context, buffer);
        self.bytes += buffer.filled().len() - before;
        read
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Metered<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, repeat};
    use tokio::sync::oneshot;

    use super::*;

    /// The socket never runs dry, and its connection never asks for anything.
    #[tokio::test]
    async fn a_connection_that_only_talks_is_read_on_a_task_of_its_own() {
        let lobby = Arc::<Lobby>::default();
        let mut socket = lobby.meter(repeat(0));
        let (report, reported) = oneshot::channel();
        let talk = async move {
            let mut bytes_in_lobby = 0;
            for _ in 0..1_000 {
                let bytes = socket.read(&mut [0; 1 << 10]).await.unwrap();
                // The test's own future is no task.
                bytes_in_lobby += if tokio::task::try_id().is_none() { bytes } else { 0 };
            }
            report.send(bytes_in_lobby).unwrap();
        };
        lobby.host(talk).await;
        assert!((ALLOWED_BYTES..2 * ALLOWED_BYTES).contains(&reported.await.unwrap()));
    }
}
