//! One snapshot, and how a cache gets it: from this process, or from another cache under its digests.

use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use inforce_link::{Frame, Link, LinkError, Spool, Spooler};
use inforce_protocol::sharing::{
    Digests, Fallback, MOST_SAMPLES, Offer, PASSED_ON_WITHIN, SAMPLE_FRAMES, SHARED_FOR, Tree,
};
use inforce_protocol::{Allotment, CacheName};
use parking_lot::Mutex;
use tokio::task::yield_now;
use tokio::time::{Instant, sleep_until, timeout};
use tokio_util::sync::CancellationToken;

use super::PinnedScopes;
use crate::{Download, Shares};

/// A cache that loads from another can fall back on this node for so long.
pub(super) const STANDING_BY: Duration = PASSED_ON_WITHIN.saturating_add(Duration::from_secs(15));

/// A cache that was sent the last frame has hung up by then, or is in trouble.
const HANGING_UP: Duration = Duration::from_secs(5);

/// Every cache of a wave is sent every digest, so they do not go singly.
const DIGESTS_A_FRAME: usize = 64;

/// It lives for as long as anyone is loading it.
pub(crate) struct Snapshot {
    begun: Instant,
    frames: Spool,
    scopes: PinnedScopes,
    /// Begun when the first cache is sent to another.
    digests: OnceLock<Spool>,
    sharers: Mutex<Tree>,
    withdrawn: CancellationToken,
    lingers: OnceLock<()>,
}

impl Snapshot {
    pub(super) fn new(frames: Spool, scopes: PinnedScopes) -> Self {
        Self {
            begun: Instant::now(),
            frames,
            scopes,
            digests: OnceLock::new(),
            sharers: Mutex::default(),
            withdrawn: CancellationToken::new(),
            lingers: OnceLock::new(),
        }
    }

    pub(super) fn is_recent(&self) -> bool {
        self.begun.elapsed() < SHARED_FOR
    }

    /// O2: whether its state has this `allotment`, or has yet to be pinned.
    pub(super) fn may_suit(&self, allotment: &Allotment) -> bool {
        let is_being_pinned = Arc::strong_count(&self.scopes) > 1;
        self.scopes.get().map_or(is_being_pinned, |scopes| scopes.confirm(allotment))
    }

    /// The same, once that is known.
    pub(crate) async fn turns_out_to_suit(&self, allotment: &Allotment) -> bool {
        self.frames.frame(0).await.is_some() && self.may_suit(allotment)
    }

    /// Returns once it is no longer given to newcomers. Only the first caller waits for that.
    pub(crate) async fn linger(&self) {
        if self.lingers.set(()).is_ok() {
            sleep_until(self.begun + SHARED_FOR).await;
        }
    }

    /// Hangs up on whoever is still loading it.
    pub(super) fn withdraw(&self) {
        self.withdrawn.cancel();
    }

    /// Sends all of it.
    pub(crate) async fn send(
        &self,
        mut link: Link,
        begin: impl FnOnce() -> Download,
    ) -> Result<(), LinkError> {
        self.until_withdrawn(self.send_rest(&mut link, 0, begin)).await
    }

    async fn send_rest(
        &self,
        link: &mut Link,
        skipped: usize,
        begin: impl FnOnce() -> Download,
    ) -> Result<(), LinkError> {
        link.limit_unsent(Shares::UNSENT_BYTES)?;
        let download = begin();
        self.frames
            .send_in_turn(link, skipped, |link, bytes| {
                download.wait(bytes, || link.under_way().bytes)
            })
            .await
    }

    /// Sends it, or says which cache will and what exactly that one must send.
    pub(crate) async fn share(
        &self,
        name: CacheName,
        offer: Offer,
        mut link: Link,
        begin: impl FnOnce() -> Download,
    ) -> Result<(), LinkError> {
        let address = SocketAddr::new(link.peer_ip()?, offer.port).to_string();
        let source = self.sharers.lock().join(name, address, offer.ticket);
        self.until_withdrawn(async {
            link.send(&source).await?;
            let mut skipped = 0;
            if source.is_some() {
                let standing_by = timeout(STANDING_BY, self.stand_by(&mut link));
                skipped = standing_by.await.map_err(|_| LinkError::TimedOut)??;
            }
            self.send_rest(&mut link, skipped, begin).await?;
            // While frames are on their way the cache is still loading, and others can join it.
            link.receive_within(HANGING_UP).await
        })
        .await
    }

    /// Returns how many frames the cache has, once it asks for the rest. It reads digests and samples
    /// only as it needs them, so a full link is no sign that it has stalled.
    async fn stand_by(&self, link: &mut Link) -> Result<usize, LinkError> {
        let digests = self.digests.get_or_init(|| {
            let digests = Spooler::default();
            let spool = digests.spool();
            tokio::spawn(hash(self.frames.clone(), digests));
            spool
        });
        let mut next = 0;
        while let Some(frame) = digests.frame(next).await {
            link.send_frame(&frame).await?;
            next += 1;
        }
        let mut samples = 0;
        loop {
            match link.receive().await? {
                Fallback::Resume { frames } => return Ok(frames),
                Fallback::Sample if samples < MOST_SAMPLES => self.send_sample(link).await?,
                Fallback::Sample => return Err(LinkError::OverLimit),
            }
            samples += 1;
        }
    }

    async fn send_sample(&self, link: &mut Link) -> Result<(), LinkError> {
        for place in 0..SAMPLE_FRAMES {
            let Some(frame) = self.frames.frame(place).await else { break };
            link.send_frame(&frame).await?;
        }
        Ok(())
    }

    async fn until_withdrawn(
        &self,
        sending: impl Future<Output = Result<(), LinkError>>,
    ) -> Result<(), LinkError> {
        self.withdrawn.run_until_cancelled(sending).await.unwrap_or(Err(LinkError::TimedOut))
    }
}

async fn hash(frames: Spool, mut digests: Spooler) {
    let mut next = 0;
    while digests.is_wanted() {
        let mut batch = Vec::new();
        while batch.len() < DIGESTS_A_FRAME
            && let Some(frame) = frames.frame(next).await
        {
            batch.push(frame.digest());
            next += 1;
            // Handshakes share these threads.
            yield_now().await;
        }
        let is_last = batch.is_empty();
        digests.push(&Frame::encode(&Digests(batch)));
        if is_last {
            break;
        }
    }
}
