//! Receives a snapshot's frames from a node, or from a peer cache, verified by the node's digests.
//!
//! Peers are untrusted: a peer's frame is used or relayed only if it matches a hash from a node.
//! After a peer's first error, the rest of the snapshot comes from the node.

use std::collections::VecDeque;
use std::time::Duration;

use inforce_link::{Dialer, Frame, Link, LinkError, Spooler};
use inforce_protocol::sharing::{Digests, Offer, PASSED_ON_WITHIN, Resume, Source};
use inforce_protocol::{FromFeeder, ToFeeder};
use tokio::time::{Instant, timeout, timeout_at};

use super::Failure;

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
    peer: Option<Peer>,
    /// The node's hashes of the frames that come next.
    digests: VecDeque<[u8; 32]>,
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
    #[error("it sent something else than the node's snapshot")]
    Different,
}

impl SnapshotStream {
    /// Asks the node for the whole snapshot.
    pub(super) async fn direct(mut node: Link) -> Result<Self, Failure> {
        node.send(&ToFeeder::Load).await?;
        Ok(Self { node, peer: None, digests: VecDeque::new(), received: 0, spooler: None })
    }

    /// Asks the node for a peer to load from, and offers to relay.
    pub(super) async fn shared(
        mut node: Link,
        dialer: &Dialer,
        offer: Offer,
        spooler: Spooler,
    ) -> Result<Self, Failure> {
        node.send(&offer).await?;
        let source: Option<Source> = receive_frame(&mut node).await?.decode()?;
        let source_name = source.as_ref().map_or("the node", |source| source.name.as_str());
        tracing::info!(source = source_name, "sharing a snapshot");
        let peer = source.map(|source| Peer::new(source, dialer.clone()));
        Ok(Self { node, peer, digests: VecDeque::new(), received: 0, spooler: Some(spooler) })
    }

    pub(super) async fn next(&mut self) -> Result<FromFeeder, Failure> {
        let frame = match self.next_from_peer().await? {
            Some(frame) => frame,
            None => receive_frame(&mut self.node).await?,
        };
        self.received += 1;
        self.spooler.iter_mut().for_each(|spooler| spooler.push(&frame));
        let message = frame.decode()?;
        if let Some(Peer { source: Source { name, .. }, .. }) = &self.peer {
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

    async fn next_from_peer(&mut self) -> Result<Option<Frame>, Failure> {
        let Some(peer) = &mut self.peer else { return Ok(None) };
        if self.digests.is_empty() {
            self.digests = receive_digests(&mut self.node).await?;
        }
        let digest = self.digests.pop_front().ok_or(Failure::NoSnapshot)?;
        match peer.receive(digest).await {
            Ok(frame) => return Ok(Some(frame)),
            Err(error) => {
                let Source { name, address, .. } = &peer.source;
                tracing::warn!(%name, %address, %error, "loading from the node, not this server");
            }
        }
        self.peer = None;
        self.node.send(&Resume { frames: self.received }).await?;
        while !receive_digests(&mut self.node).await?.is_empty() {}
        Ok(None)
    }
}

async fn receive_frame(node: &mut Link) -> Result<Frame, Failure> {
    Ok(timeout(NODE_TIMEOUT, node.receive_frame()).await.map_err(|_| Failure::NoSnapshot)??)
}

async fn receive_digests(node: &mut Link) -> Result<VecDeque<[u8; 32]>, Failure> {
    Ok(receive_frame(node).await?.decode::<Digests>()?.0.into())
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
