//! Receives a snapshot's frames from a node, or from a peer cache, verified by the node's digests.
//!
//! Peers are untrusted: a peer's frame is used or relayed only if it matches a hash from a node.
//! After a peer's first error, the rest of the snapshot comes from the node.

use std::collections::VecDeque;
use std::pin::pin;
use std::time::Duration;

use inforce_link::{Dialer, Frame, Link, LinkError, Spooler};
use inforce_protocol::FromFeeder;
use inforce_protocol::sharing::{Digests, Fallback, PASSED_ON_WITHIN, SAMPLE_FRAMES, Source};
use tokio::time::{Instant, timeout, timeout_at};

use super::Failure;
use super::pace::Pace;

/// A node sends parts as it writes them, so one that is silent for this long has stalled.
const NODE_TIMEOUT: Duration = Duration::from_secs(5);

/// A stalled peer stalls every cache downstream. Caches further from the node wait longer, so only
/// the nearest fall back to the node, and those then feed the others.
const TIMEOUT_PER_HOP: Duration = Duration::from_secs(1);

/// Each frame earns back this much of the timeout (a token bucket): a peer must sustain 4 MB/s.
const CREDIT_PER_FRAME: Duration = Duration::from_millis(16);

/// The frames of one snapshot, in order.
pub(super) struct SnapshotStream {
    node: Link,
    peer: Option<(Peer, Pace)>,
    /// The node's hashes of the frames that come next.
    digests: VecDeque<[u8; 32]>,
    has_all_digests: bool,
    /// The frames of a sample that was given up on. They come before anything else from the node.
    unread: usize,
    received: usize,
    /// The frames so far, for the caches that load from this one.
    spooler: Option<Spooler>,
}

/// Why this cache fell back from a peer to the node.
#[derive(Debug, thiserror::Error)]
pub(super) enum PeerError {
    #[error(transparent)]
    Link(#[from] LinkError),
    #[error("it is too slow")]
    Slow,
    #[error("the node is quicker")]
    Outrun,
    #[error("it sent something else than the node's snapshot")]
    Different,
}

impl SnapshotStream {
    fn new(node: Link, peer: Option<(Peer, Pace)>, spooler: Option<Spooler>) -> Self {
        let digests = VecDeque::new();
        Self { node, peer, digests, has_all_digests: false, unread: 0, received: 0, spooler }
    }

    /// From a node that has been asked for the whole snapshot.
    pub(super) fn direct(node: Link) -> Self {
        Self::new(node, None, None)
    }

    /// From a node that has been sent an offer to relay, and names a peer to load from.
    pub(super) async fn shared(
        mut node: Link,
        dialer: &Dialer,
        spooler: Spooler,
    ) -> Result<Self, Failure> {
        let source: Option<Source> = receive_frame(&mut node).await?.decode()?;
        let source_name = source.as_ref().map_or("the node", |source| source.name.as_str());
        tracing::info!(source = source_name, "sharing a snapshot");
        let pace = source.as_ref().map(|source| Pace::new(source.hops));
        let peer = source.map(|source| Peer::new(source, dialer.clone()));
        Ok(Self::new(node, peer.zip(pace), Some(spooler)))
    }

    pub(super) async fn next(&mut self) -> Result<FromFeeder, Failure> {
        let frame = match self.next_from_peer().await? {
            Some(frame) => frame,
            None => receive_frame(&mut self.node).await?,
        };
        self.received += 1;
        self.spooler.iter_mut().for_each(|spooler| spooler.push(&frame));
        let message = frame.decode()?;
        if let Some((Peer { source: Source { name, .. }, .. }, _)) = &self.peer {
            match &message {
                FromFeeder::Snapshot(_) => tracing::info!(%name, "loading from another server"),
                FromFeeder::Part(part) if part.is_empty() => {
                    tracing::info!(%name, "all of the snapshot came from another server");
                }
                _ => {}
            }
        }
        Ok(message)
    }

    #[cfg(test)]
    pub(super) fn may_sample(&self) -> bool {
        self.peer.as_ref().is_some_and(|(_, pace)| pace.patience_left().is_some())
    }

    async fn next_from_peer(&mut self) -> Result<Option<Frame>, Failure> {
        let Some((mut peer, mut pace)) = self.peer.take() else { return Ok(None) };
        if self.digests.is_empty() {
            self.receive_digests().await?;
        }
        match self.await_peer(&mut peer, &mut pace).await? {
            Ok(frame) => {
                self.digests.pop_front();
                self.peer = Some((peer, pace));
                return Ok(Some(frame));
            }
            Err(error) => {
                let Source { name, address, .. } = &peer.source;
                tracing::warn!(%name, %address, %error, "loading from the node, not this server");
            }
        }
        drop(peer);
        self.node.send(&Fallback::Resume { frames: self.received }).await?;
        self.read_backlog().await?;
        Ok(None)
    }

    /// The peer's next frame. The outer error is the node's.
    async fn await_peer(
        &mut self,
        peer: &mut Peer,
        pace: &mut Pace,
    ) -> Result<Result<Frame, PeerError>, Failure> {
        let digest = *self.digests.front().ok_or(Failure::NoSnapshot)?;
        let began = Instant::now();
        let mut receiving = pin!(peer.receive(digest));
        let received = loop {
            let Some(patience) = pace.patience_left() else { break receiving.await };
            if let Ok(received) = timeout_at(began + patience, &mut receiving).await {
                break received;
            }
            match self.is_node_within(pace.begin_sample(began.elapsed())).await {
                Ok(true) => break Err(PeerError::Outrun),
                Ok(false) => {}
                // A node that has failed is no quicker, and the source may yet finish without it.
                Err(_) => pace.end_samples(),
            }
        };
        pace.note_frame(began.elapsed());
        Ok(received)
    }

    /// Whether the node sends a sample in less than this time for `each` frame.
    async fn is_node_within(&mut self, each: Duration) -> Result<bool, Failure> {
        self.read_backlog().await?;
        self.unread = SAMPLE_FRAMES.min(self.received + self.digests.len());
        let deadline = Instant::now() + each * self.unread as u32;
        self.node.send(&Fallback::Sample).await?;
        let Ok(read) = timeout_at(deadline, self.read_backlog()).await else { return Ok(false) };
        read.map(|()| Instant::now() < deadline)
    }

    /// Reads all that the node has yet to send for earlier messages. Cancel-safe.
    async fn read_backlog(&mut self) -> Result<(), Failure> {
        while !self.has_all_digests {
            self.receive_digests().await?;
        }
        while self.unread > 0 {
            receive_frame(&mut self.node).await?;
            self.unread -= 1;
        }
        Ok(())
    }

    async fn receive_digests(&mut self) -> Result<(), Failure> {
        if !self.has_all_digests {
            let Digests(digests) = receive_frame(&mut self.node).await?.decode()?;
            self.has_all_digests = digests.is_empty();
            self.digests.extend(digests);
        }
        Ok(())
    }
}

pub(super) async fn receive_frame(node: &mut Link) -> Result<Frame, Failure> {
    Ok(timeout(NODE_TIMEOUT, node.receive_frame()).await.map_err(|_| Failure::NoSnapshot)??)
}

/// The cache that this one loads from.
pub(super) struct Peer {
    source: Source,
    dialer: Dialer,
    link: Option<Link>,
    /// How much of the timeout the peer has used up.
    waited: Duration,
    deadline: Instant,
}

impl Peer {
    pub(super) fn new(source: Source, dialer: Dialer) -> Self {
        let deadline = Instant::now() + PASSED_ON_WITHIN;
        Self { source, dialer, link: None, waited: Duration::ZERO, deadline }
    }

    /// The next frame, if it has this digest and comes in time.
    pub(super) async fn receive(&mut self, digest: [u8; 32]) -> Result<Frame, PeerError> {
        let left = (TIMEOUT_PER_HOP * (self.source.hops + 1)).saturating_sub(self.waited);
        let began = Instant::now();
        let until = self.deadline.min(began + left);
        let frame = timeout_at(until, self.receive_any()).await.map_err(|_| PeerError::Slow)??;
        self.waited = (self.waited + began.elapsed()).saturating_sub(CREDIT_PER_FRAME);
        if frame.digest() == digest { Ok(frame) } else { Err(PeerError::Different) }
    }

    async fn receive_any(&mut self) -> Result<Frame, LinkError> {
        let link = match &mut self.link {
            Some(link) => link,
            unopened => {
                let mut link = self.dialer.dial_source(&self.source).await?;
                link.send(&self.source.ticket).await?;
                unopened.insert(link)
            }
        };
        link.receive_frame().await
    }
}
