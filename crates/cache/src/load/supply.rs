//! Where a snapshot's frames come from: a node, or another cache that is held to the node's digests.
//!
//! A cache is trusted with nothing but its own server. So no frame of another is used or passed on
//! unless a node has given its hash, and at the first doubt the node is asked for the rest.

use std::collections::VecDeque;
use std::time::Duration;

use inforce_link::{Dialer, Frame, Link, LinkError, Spooler};
use inforce_protocol::sharing::{Digests, Offer, PASSED_ON_WITHIN, Resume, Source};
use inforce_protocol::{FromFeeder, ToFeeder};
use tokio::time::{Instant, timeout, timeout_at};

use super::Failure;

/// A node sends parts as it writes them, so one that is silent for this long has stalled.
const STALLED: Duration = Duration::from_secs(5);

/// A stall is felt by every cache below it. Those further from the node wait longer, so that only
/// the nearest turn to the node, and then supply the others.
const TIMEOUT_PER_HOP: Duration = Duration::from_secs(1);

/// What each frame gives back of that timeout: a source must keep up 4 MB a second.
const CREDIT_PER_FRAME: Duration = Duration::from_millis(16);

/// One snapshot on its way.
pub(super) struct Supply {
    node: Link,
    peer: Option<Peer>,
    /// From the node, for the frames that come next.
    digests: VecDeque<[u8; 32]>,
    received: usize,
    /// For the caches that load from this one.
    kept: Option<Spooler>,
}

/// Why another cache was given up.
#[derive(Debug, thiserror::Error)]
pub(super) enum Doubt {
    #[error(transparent)]
    Link(#[from] LinkError),
    #[error("it is too slow")]
    Slow,
    #[error("it sent something else than the node's snapshot")]
    Different,
}

impl Supply {
    /// Asks the node for all of it.
    pub(super) async fn direct(mut node: Link) -> Result<Self, Failure> {
        node.send(&ToFeeder::Load).await?;
        Ok(Self { node, peer: None, digests: VecDeque::new(), received: 0, kept: None })
    }

    /// Asks the node for a source, and offers to be one.
    pub(super) async fn shared(
        mut node: Link,
        dialer: &Dialer,
        offer: Offer,
        kept: Spooler,
    ) -> Result<Self, Failure> {
        node.send(&offer).await?;
        let source: Option<Source> = hear(&mut node).await?.decode()?;
        let source_name = source.as_ref().map_or("the node", |source| source.name.as_str());
        tracing::info!(source = source_name, "sharing a snapshot");
        let peer = source.map(|source| Peer::new(source, dialer.clone()));
        Ok(Self { node, peer, digests: VecDeque::new(), received: 0, kept: Some(kept) })
    }

    pub(super) async fn next(&mut self) -> Result<FromFeeder, Failure> {
        let frame = match self.next_from_peer().await? {
            Some(frame) => frame,
            None => hear(&mut self.node).await?,
        };
        self.received += 1;
        self.kept.iter_mut().for_each(|kept| kept.push(&frame));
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
            self.digests = hear_digests(&mut self.node).await?;
        }
        let digest = self.digests.pop_front().ok_or(Failure::NoSnapshot)?;
        match peer.receive(digest).await {
            Ok(frame) => return Ok(Some(frame)),
            Err(doubt) => {
                let Source { name, address, .. } = &peer.source;
                tracing::warn!(%name, %address, %doubt, "loading from the node, not this server");
            }
        }
        self.peer = None;
        self.node.send(&Resume { frames: self.received }).await?;
        while !hear_digests(&mut self.node).await?.is_empty() {}
        Ok(None)
    }
}

async fn hear(node: &mut Link) -> Result<Frame, Failure> {
    Ok(timeout(STALLED, node.receive_frame()).await.map_err(|_| Failure::NoSnapshot)??)
}

async fn hear_digests(node: &mut Link) -> Result<VecDeque<[u8; 32]>, Failure> {
    Ok(hear(node).await?.decode::<Digests>()?.0.into())
}

/// The cache that this one loads from.
pub(super) struct Peer {
    source: Source,
    dialer: Dialer,
    link: Option<Link>,
    /// How much of its timeout this cache has used up.
    waited: Duration,
    given_up_at: Instant,
}

impl Peer {
    pub(super) fn new(source: Source, dialer: Dialer) -> Self {
        let given_up_at = Instant::now() + PASSED_ON_WITHIN;
        Self { source, dialer, link: None, waited: Duration::ZERO, given_up_at }
    }

    /// The next frame, if it has this digest and comes in time.
    pub(super) async fn receive(&mut self, digest: [u8; 32]) -> Result<Frame, Doubt> {
        let left = (TIMEOUT_PER_HOP * (self.source.hops + 1)).saturating_sub(self.waited);
        let began = Instant::now();
        let deadline = self.given_up_at.min(began + left);
        let frame = timeout_at(deadline, self.receive_any()).await.map_err(|_| Doubt::Slow)??;
        self.waited = (self.waited + began.elapsed()).saturating_sub(CREDIT_PER_FRAME);
        if frame.digest() == digest { Ok(frame) } else { Err(Doubt::Different) }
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
