//! Snapshots for caches that have no state. A wave of them shares one, sent while it is written.

use std::io::{self, BufWriter, Write};
use std::net::SocketAddr;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use inforce_link::{Frame, Link, LinkError, Spool, Spooler};
use inforce_protocol::sharing::{Digests, Offer, PASSED_ON_WITHIN, Resume, SHARED_FOR, Tree};
use inforce_protocol::{CacheName, FromFeeder};
use parking_lot::Mutex;
use tokio::task::spawn_blocking;

use super::PART_BYTES;
use crate::machine::SharedState;

/// A cache that loads from another can fall back on this node for so long.
const STANDING_BY: Duration = PASSED_ON_WITHIN.saturating_add(Duration::from_secs(15));

/// Every cache of a wave is sent every digest, so they do not go singly.
const DIGESTS_A_FRAME: usize = 64;

/// One snapshot, which lives for as long as anyone is loading it.
struct Snapshot {
    begun: Instant,
    frames: Spool,
    digests: Spool,
    sharers: Mutex<Tree>,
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
        snapshot.frames.send(&mut link, 0).await
    }

    /// Sends a recent snapshot, or says which cache will and what exactly that one must send.
    pub(crate) async fn share(
        &self,
        name: CacheName,
        offer: Offer,
        mut link: Link,
    ) -> Result<(), LinkError> {
        let address = SocketAddr::new(link.peer_ip()?, offer.port).to_string();
        let snapshot = self.recent();
        let source = snapshot.sharers.lock().join(name, address, offer.ticket);
        link.send(&source).await?;
        let mut resume = Resume { frames: 0 };
        if source.is_some() {
            snapshot.digests.send(&mut link, 0).await?;
            resume = link.receive_within(STANDING_BY).await?;
        }
        snapshot.frames.send(&mut link, resume.frames).await
    }

    fn recent(&self) -> Arc<Snapshot> {
        let mut latest = self.latest.lock();
        latest.upgrade().filter(|snapshot| snapshot.begun.elapsed() < SHARED_FOR).unwrap_or_else(
            || {
                let (state, parts) = (self.state.clone(), Parts::default());
                let snapshot = Arc::new(Snapshot {
                    begun: Instant::now(),
                    frames: parts.frames.spool(),
                    digests: parts.digests.spool(),
                    sharers: Mutex::default(),
                });
                spawn_blocking(move || write(&state, parts));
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
    buffered.into_inner().map_err(io::IntoInnerError::into_error)?.finish()
}

/// Turns what is written into frames. Writing fails once nobody wants them any more.
#[derive(Default)]
struct Parts {
    frames: Spooler,
    digests: Spooler,
    unsent: Digests,
}

impl Parts {
    fn push(&mut self, message: &FromFeeder) -> io::Result<()> {
        if self.unsent.0.len() == DIGESTS_A_FRAME {
            self.digests.push(&Frame::encode(&std::mem::take(&mut self.unsent)));
        }
        let frame = Frame::encode(message);
        self.unsent.0.push(frame.digest());
        self.frames.push(&frame);
        if self.frames.is_wanted() { Ok(()) } else { Err(io::ErrorKind::BrokenPipe.into()) }
    }

    fn finish(&mut self) -> io::Result<()> {
        self.push(&FromFeeder::Part(Bytes::new()))?;
        self.digests.push(&Frame::encode(&self.unsent));
        self.digests.push(&Frame::encode(&Digests::default()));
        Ok(())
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
