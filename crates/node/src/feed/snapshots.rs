//! Snapshots for caches that have no state. A wave of them shares one, sent while it is written.

use std::io::{self, BufWriter, Write};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use inforce_link::{Frame, Link, LinkError};
use inforce_protocol::FromFeeder;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::{spawn_blocking, yield_now};
use tokio::time::timeout;

use super::PART_BYTES;
use crate::machine::SharedState;

/// A snapshot is given to later comers for this long. After that they would have too much log to
/// catch up on.
const SHARED_FOR: Duration = Duration::from_secs(20);

/// A cache that takes nothing for this long must not keep a snapshot in memory.
const STALLED: Duration = Duration::from_secs(10);

/// One snapshot, which lives for as long as it is being sent to anyone.
struct Snapshot {
    begun: Instant,
    /// The frames so far. The channel closes after the last.
    frames: watch::Receiver<Vec<Frame>>,
}

/// Makes snapshots when they are asked for.
pub(crate) struct Snapshots {
    state: SharedState,
    latest: Mutex<Weak<Snapshot>>,
}

impl Snapshots {
    pub(crate) fn new(state: SharedState) -> Self {
        Self { state, latest: Mutex::default() }
    }

    /// Sends a recent snapshot.
    pub(crate) async fn send(&self, mut link: Link) -> Result<(), LinkError> {
        let snapshot = self.recent();
        let mut frames = snapshot.frames.clone();
        let mut sent = 0;
        while let Ok(frame) =
            frames.wait_for(|all| all.len() > sent).await.map(|all| all[sent].clone())
        {
            timeout(STALLED, link.send_frame(&frame)).await.map_err(|_| LinkError::TimedOut)??;
            sent += 1;
            // Handshakes share these threads.
            yield_now().await;
        }
        Ok(())
    }

    fn recent(&self) -> Arc<Snapshot> {
        let mut latest = self.latest.lock();
        latest.upgrade().filter(|snapshot| snapshot.begun.elapsed() < SHARED_FOR).unwrap_or_else(
            || {
                let (sink, frames) = watch::channel(Vec::new());
                let state = self.state.clone();
                spawn_blocking(move || write(&state, Parts(sink)));
                let snapshot = Arc::new(Snapshot { begun: Instant::now(), frames });
                *latest = Arc::downgrade(&snapshot);
                snapshot
            },
        )
    }
}

fn write(state: &SharedState, mut parts: Parts) -> io::Result<()> {
    let (head, grants) = state.lock().pin();
    parts.push(&FromFeeder::Snapshot(head))?;
    let mut buffered = BufWriter::with_capacity(PART_BYTES, &mut parts);
    grants.write_cache_snapshot(&mut buffered)?;
    buffered
        .into_inner()
        .map_err(io::IntoInnerError::into_error)?
        .push(&FromFeeder::Part(Bytes::new()))
}

/// Turns what is written into frames. Writing fails once nobody wants them any more.
struct Parts(watch::Sender<Vec<Frame>>);

impl Parts {
    fn push(&mut self, message: &FromFeeder) -> io::Result<()> {
        let frame = Frame::encode(message);
        self.0.send_modify(|frames| frames.push(frame));
        if self.0.is_closed() { Err(io::ErrorKind::BrokenPipe.into()) } else { Ok(()) }
    }
}

impl Write for Parts {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let part = &bytes[..bytes.len().min(PART_BYTES)];
        if !part.is_empty() {
            self.push(&FromFeeder::Part(Bytes::copy_from_slice(part)))?;
        }
        Ok(part.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
