//! The socket to a client or to the application.

use std::io;
use std::os::fd::AsFd;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use rustix::net::sockopt::set_socket_linger;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpStream, UnixStream};
use tokio_rustls::server::TlsStream;
use tokio_util::either::Either;
use tokio_util::sync::CancellationToken;

pub(crate) type Socket = Either<TcpStream, UnixStream>;
pub(crate) type Stream = Either<Socket, Box<TlsStream<Socket>>>;

/// If it is dropped after its connection was cut, it is reset. The kernel then discards what it still
/// has for a slow reader, and the peer cannot take half a body for a whole one.
pub(crate) struct Side {
    stream: Stream,
    pub(crate) cut: CancellationToken,
    is_application: bool,
}

impl Side {
    pub(crate) fn client(stream: Stream, cut: CancellationToken) -> Self {
        Self { stream, cut, is_application: false }
    }

    /// An application may answer an upload at once, and close. Its answer must still be read, so a write to
    /// it never fails, and only a read tells of its end.
    pub(crate) fn application(socket: Socket, cut: CancellationToken) -> Self {
        Self { stream: Either::Left(socket), cut, is_application: true }
    }
}

impl Drop for Side {
    fn drop(&mut self) {
        let socket = match &self.stream {
            Either::Left(socket) => socket,
            Either::Right(encrypted) => encrypted.get_ref().0,
        };
        if let Either::Left(stream) = socket
            && self.cut.is_cancelled()
        {
            _ = set_socket_linger(stream.as_fd(), Some(Duration::ZERO));
        }
    }
}

impl AsyncRead for Side {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl AsyncWrite for Side {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        match Pin::new(&mut self.stream).poll_write(context, bytes) {
            Poll::Ready(Err(_)) if self.is_application => Poll::Ready(Ok(bytes.len())),
            written => written,
        }
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    async fn an_application_that_has_answered_and_closed_fails_no_write() {
        let (ours, mut theirs) = UnixStream::pair().unwrap();
        theirs.write_all(b"too large").await.unwrap();
        drop(theirs);
        let mut side = Side::application(Either::Right(ours), CancellationToken::new());
        side.write_all(b"more of the upload").await.unwrap();
        let mut answer = String::new();
        side.read_to_string(&mut answer).await.unwrap();
        assert_eq!(answer, "too large");
    }
}
