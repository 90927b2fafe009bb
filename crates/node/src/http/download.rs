//! Streams long replies (exports and backups) from a blocking thread, with back-pressure.

use std::io::{self, Write};
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes};
use futures_util::{TryStreamExt, future, stream};
use inforce_api::Problem;
use inforce_http::Charge;
use inforce_rights::Need;
use tokio::runtime::Handle;
use tokio::sync::mpsc;

use super::Api;
use super::auth::Caller;

/// What a download is charged for its thread, and for what its pinned view keeps from being freed.
/// One caller has room for 4.
const DOWNLOAD_BYTES: usize = 80 << 20;

const CHUNKS_AHEAD: usize = 4;

/// A client that takes no chunk for this long is cut off.
const TIMEOUT: Duration = Duration::from_secs(30);

/// A download that has been paid for.
pub(super) struct Download {
    api: Arc<Api>,
    caller: Caller,
    needs: &'static [Need],
}

impl Download {
    /// A download that lasts for as long as `caller` meets `needs`.
    pub(super) fn new(
        api: &Arc<Api>,
        caller: Caller,
        needs: &'static [Need],
    ) -> Result<Self, Problem> {
        let download = Self { api: api.clone(), caller, needs };
        download.judge()?;
        Charge::hold(DOWNLOAD_BYTES).map(|()| download)
    }

    /// A body of whatever `write` writes. It is cut off if that fails.
    pub(super) fn start(
        self,
        write: impl FnOnce(&mut Pipe) -> io::Result<()> + Send + 'static,
    ) -> Body {
        let (chunks, receiver) = mpsc::channel(CHUNKS_AHEAD);
        let mut pipe = Pipe { chunks, _charge: Charge::current() };
        tokio::task::spawn_blocking(move || write(&mut pipe).and_then(|()| pipe.send(Chunk::End)));
        let chunks = stream::try_unfold(receiver, async |mut chunks| match chunks.recv().await {
            Some(Chunk::Bytes(bytes)) => Ok(Some((bytes, chunks))),
            Some(Chunk::End) => Ok(None),
            None => Err(super::problems::unavailable("the download was given up")),
        });
        Body::from_stream(chunks.and_then(move |bytes| future::ready(self.judge().map(|()| bytes))))
    }

    fn judge(&self) -> Result<(), Problem> {
        let judge = |&need| self.api.judge(&self.caller, need).map(drop);
        Ok(self.needs.iter().try_for_each(judge)?)
    }
}

/// The end is said aloud, so that a download that was given up never looks like a whole file.
enum Chunk {
    Bytes(Bytes),
    End,
}

pub(super) struct Pipe {
    chunks: mpsc::Sender<Chunk>,
    _charge: Option<Charge>,
}

impl Pipe {
    fn send(&self, chunk: Chunk) -> io::Result<()> {
        let sent = Handle::current().block_on(self.chunks.send_timeout(chunk, TIMEOUT));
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
