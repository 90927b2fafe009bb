//! Streams long replies (exports, backups, audit segments) from a blocking thread, with back-pressure.

use std::io::{self, Write};
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes};
use inforce_api::{Problem, ProblemKind};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc};

/// Each download takes a thread, and a pin or a file in memory.
const AT_ONCE: usize = 4;

const CHUNKS_AHEAD: usize = 4;

/// A client that takes no chunk for this long is cut off.
const TIMEOUT: Duration = Duration::from_secs(30);

/// The downloads of one kind that are in progress.
pub(super) struct Downloads(Arc<Semaphore>);

impl Downloads {
    pub(super) fn new() -> Self {
        Self(Arc::new(Semaphore::new(AT_ONCE)))
    }

    /// A body of whatever `write` writes. It is cut off if that fails.
    pub(super) fn start(
        &self,
        write: impl FnOnce(&mut Pipe) -> io::Result<()> + Send + 'static,
    ) -> Result<Body, Problem> {
        let busy = |_| Problem::new(ProblemKind::Overloaded, "too many downloads are in progress");
        let permit = self.0.clone().try_acquire_owned().map_err(busy)?;
        let (chunks, receiver) = mpsc::channel(CHUNKS_AHEAD);
        tokio::task::spawn_blocking(move || {
            let (mut pipe, _permit) = (Pipe(chunks), permit);
            write(&mut pipe).and_then(|()| pipe.send(Chunk::End))
        });
        Ok(body(receiver))
    }
}

/// The end is said aloud, so that a download that was given up never looks like a whole file.
enum Chunk {
    Bytes(Bytes),
    End,
}

fn body(chunks: mpsc::Receiver<Chunk>) -> Body {
    Body::from_stream(futures_util::stream::try_unfold(chunks, async |mut chunks| {
        match chunks.recv().await {
            Some(Chunk::Bytes(bytes)) => Ok(Some((bytes, chunks))),
            Some(Chunk::End) => Ok(None),
            None => Err(io::Error::from(io::ErrorKind::TimedOut)),
        }
    }))
}

pub(super) struct Pipe(mpsc::Sender<Chunk>);

impl Pipe {
    fn send(&self, chunk: Chunk) -> io::Result<()> {
        let sent = Handle::current().block_on(self.0.send_timeout(chunk, TIMEOUT));
        sent.map_err(|_| io::ErrorKind::BrokenPipe.into())
    }
}

impl Write for Pipe {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.send(Chunk::Bytes(Bytes::copy_from_slice(bytes))).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
