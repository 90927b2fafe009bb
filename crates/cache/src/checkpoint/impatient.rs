//! Using a disk that may hang, from a thread that can be left behind.
//!
//! The threads are not the runtime's, which waits for its own when it ends.

use std::fs::File;
use std::io::{self, Cursor, Read};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender, sync_channel};
use std::thread;
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::timeout;

const CHUNK_BYTES: usize = 128 << 10;
const CHUNKS_AHEAD: usize = 8;

fn hung() -> io::Error {
    io::Error::new(io::ErrorKind::TimedOut, "the disk does not answer")
}

/// The outcome of `work`, unless that takes longer than `patience`. It is then dropped when it comes.
pub(crate) async fn unless_hung<T: Send + 'static>(
    patience: Duration,
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let (done, outcome) = oneshot::channel();
    thread::Builder::new().spawn(move || drop(done.send(work()))).map_err(io::Error::other)?;
    timeout(patience, outcome).await.map_err(|_| hung())?.map_err(io::Error::other)?
}

/// A file whose reads fail once the disk has brought nothing for too long.
pub(super) struct ImpatientFile {
    chunks: Receiver<io::Result<Vec<u8>>>,
    unread: Cursor<Vec<u8>>,
    patience: Duration,
}

impl ImpatientFile {
    /// If the file cannot be opened, the first read says so. Without a thread it reads as empty.
    pub(super) fn open(path: PathBuf, patience: Duration) -> Self {
        let (sender, chunks) = sync_channel(CHUNKS_AHEAD);
        let read = move || read_ahead(&path, &sender).unwrap_or_else(|it| _ = sender.send(Err(it)));
        _ = thread::Builder::new().spawn(read);
        Self { chunks, unread: Cursor::default(), patience }
    }
}

impl Read for ImpatientFile {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.unread.position() == self.unread.get_ref().len() as u64 {
            self.unread = match self.chunks.recv_timeout(self.patience) {
                Ok(chunk) => Cursor::new(chunk?),
                Err(RecvTimeoutError::Disconnected) => return Ok(0),
                Err(RecvTimeoutError::Timeout) => return Err(hung()),
            };
        }
        self.unread.read(buffer)
    }
}

fn read_ahead(path: &Path, chunks: &SyncSender<io::Result<Vec<u8>>>) -> io::Result<()> {
    let file = File::open(path)?;
    loop {
        let mut chunk = Vec::with_capacity(CHUNK_BYTES);
        let count = (&file).take(CHUNK_BYTES as u64).read_to_end(&mut chunk)?;
        if count == 0 || chunks.send(Ok(chunk)).is_err() {
            return Ok(());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn work_that_hangs_is_left_behind() {
        let (_hang, hanging) = sync_channel::<()>(0);
        let work = move || hanging.recv().map_err(io::Error::other);
        let outcome = unless_hung(Duration::from_millis(10), work).await;
        assert_eq!(outcome.unwrap_err().kind(), io::ErrorKind::TimedOut);
    }
}
