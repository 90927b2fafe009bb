//! Keeps this node's copy of the audit trail whole: scrubs its segments for damage, and repairs
//! missing ones from peers or from a backup.

mod copy;
mod stamper;
mod transfer;

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use inforce_audit::{SegmentMeta, SharedTrail};
use inforce_link::{Dialer, Link, LinkError, Purpose};
use inforce_protocol::{NodeName, Position};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

pub(crate) use self::copy::{CopyReport, TrailCopy};
pub(crate) use self::stamper::Stamper;
pub(crate) use self::transfer::serve_segments;
pub use self::transfer::upload_segments;
use crate::shared_state::{SharedState, with_state};

/// How often to look for missing segments, or less often if that would take over 1% of the time.
const POLL_INTERVAL: Duration = Duration::from_secs(2);
const RESTS_PER_LOOK: u32 = 100;

/// A scrub reads every segment with 10% of a CPU, and begins again this long after it has ended.
const SCRUB_INTERVAL: Duration = Duration::from_secs(24 * 60 * 60);
const RESTS_PER_SCRUB: u32 = 9;

/// A restore waits for its segments, and the node has nothing else to do.
const UPLOADED_AT_ONCE: usize = 16;

/// The trail as this node has it.
pub(crate) struct Audit {
    pub(crate) trail: SharedTrail,
    /// The segments that this node should have and does not.
    pub(crate) missing: AtomicU64,
    pub(crate) copy: Arc<CopyReport>,
}

impl Audit {
    /// Looks for damage, newest segment first, once the trail has `caught_up`. Damage that nobody
    /// noticed would leave a segment with fewer good copies at each later loss of a disk.
    pub(crate) async fn scrub(self: Arc<Self>, caught_up: Position) {
        self.copy.note_read_index(caught_up);
        while let Ok(segments) = self.trail.through(caught_up).await.map(|it| it.sealed()) {
            for segment in segments.into_iter().rev() {
                let started = Instant::now();
                let store = self.trail.store().clone();
                if let Err(error) = blocking(move || store.scrub(&segment)).await
                    && error.kind() != io::ErrorKind::NotFound
                {
                    tracing::warn!(segment = segment.file_name(), %error, "cannot read an audit segment");
                }
                sleep(started.elapsed() * RESTS_PER_SCRUB).await;
            }
            sleep(SCRUB_INTERVAL).await;
        }
    }

    /// Fetches the segments that a snapshot skipped, or that the disk has lost or damaged.
    pub(crate) async fn repair(self: Arc<Self>, own: NodeName, state: SharedState, dialer: Dialer) {
        loop {
            let started = Instant::now();
            let trail = self.trail.latest();
            let position = trail.position();
            let looked = blocking(move || trail.missing()).await;
            let rest = started.elapsed() * RESTS_PER_LOOK;
            match looked {
                Ok(mut missing) => {
                    self.missing.store(missing.len() as u64, Ordering::Relaxed);
                    let mut copy = TrailCopy::Whole;
                    if !missing.is_empty() {
                        self.copy.note_attempt(&file_names(&missing));
                        copy =
                            self.fetch_from_peers(own, state.clone(), &dialer, &mut missing).await;
                    }
                    self.copy.note_look(position, copy, file_names(&missing));
                }
                Err(error) => tracing::warn!(%error, "cannot list the audit segments"),
            }
            self.copy.rest(rest).await;
        }
    }

    async fn fetch_from_peers(
        &self,
        own: NodeName,
        state: SharedState,
        dialer: &Dialer,
        missing: &mut Vec<SegmentMeta>,
    ) -> TrailCopy {
        let mut all_answered = true;
        let peers =
            with_state(state, |it| [&*it.head.membership.nodes, &it.dropped_learners].concat())
                .await;
        for peer in peers.iter().filter(|peer| peer.name != own) {
            let fetching = async {
                self.fetch(&mut dialer.dial(peer, Purpose::Audit).await?, missing, 1).await
            };
            if let Err(error) = fetching.await {
                tracing::debug!(peer = %peer.name, %error, "cannot fetch audit segments");
                all_answered = false;
            }
        }
        if missing.is_empty() || all_answered { TrailCopy::Whole } else { TrailCopy::Lacking }
    }

    /// The node's end of [`upload_segments`].
    pub(crate) async fn receive_upload(&self, mut link: Link) -> Result<(), LinkError> {
        let trail = self.trail.through(link.receive().await?).await?;
        let mut missing = blocking(move || trail.missing()).await?;
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        self.fetch(&mut link, &mut missing, cores.min(UPLOADED_AT_ONCE)).await?;
        link.send(&missing.len()).await
    }

    /// Takes from `missing` each segment that the other end has, newest first. It checks and stores so
    /// many `at_once`, each on a core.
    async fn fetch(
        &self,
        link: &mut Link,
        missing: &mut Vec<SegmentMeta>,
        at_once: usize,
    ) -> Result<(), LinkError> {
        let mut unasked = (0..missing.len()).rev();
        let mut accepting = VecDeque::new();
        loop {
            while accepting.len() < at_once
                && let Some(index) = unasked.next()
            {
                let segment = missing[index];
                let store = self.trail.store().clone();
                let file = transfer::download(link, segment).await?;
                accepting.push_back((index, spawn_blocking(move || store.accept(&segment, &file))));
            }
            // They end from the last to the first, so a removal moves none that is under way.
            let Some((index, accepted)) = accepting.pop_front() else { break };
            let segment = missing[index];
            match accepted.await.map_err(io::Error::from)? {
                // The other end has no good copy.
                Err(error) if error.kind() == io::ErrorKind::InvalidData => continue,
                stored => stored?,
            }
            tracing::info!(segment = segment.file_name(), "fetched an audit segment");
            missing.swap_remove(index);
            self.copy.note_progress();
            self.missing.store(missing.len() as u64, Ordering::Relaxed);
        }
        link.send(&None::<SegmentMeta>).await
    }
}

fn file_names(segments: &[SegmentMeta]) -> BTreeSet<String> {
    segments.iter().map(SegmentMeta::file_name).collect()
}

async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    spawn_blocking(work).await?
}
