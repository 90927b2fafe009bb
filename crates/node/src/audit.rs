//! The node's part in the audit trail: noting when positions come into force, and mending its shelf.

mod lending;
mod sightings;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use inforce_audit::{Archive, SegmentMeta};
use inforce_link::{Dialer, Purpose};
use inforce_protocol::Position;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

pub(crate) use self::lending::lend;
pub use self::lending::restock;
pub(crate) use self::sightings::Lookout;
use crate::Node;

/// The shelf is looked over this often, or less if that would take a hundredth of the time.
const LOOK_EVERY: Duration = Duration::from_secs(2);
const RESTS_PER_LOOK: u32 = 100;

/// Reading every volume takes a tenth of a core, and begins again this long after it has ended.
const INSPECT_EVERY: Duration = Duration::from_secs(24 * 60 * 60);
const RESTS_PER_INSPECTION: u32 = 9;

/// The trail as this node has it.
pub(crate) struct Audit {
    pub(crate) archive: Archive,
    pub(crate) lookout: Arc<Lookout>,
    /// The volumes that it should have and does not.
    pub(crate) missing: AtomicU64,
}

impl Audit {
    pub(crate) fn new(archive: Archive) -> Self {
        Self { archive, lookout: Arc::default(), missing: AtomicU64::new(0) }
    }
}

impl Node {
    /// Looks for damage, newest volume first, once the trail has `caught_up`. Damage that nobody
    /// noticed would leave a volume with fewer good copies at each later loss of a disk.
    pub(crate) async fn inspect_shelf(self, caught_up: Position) {
        while let Ok(volumes) = self.audit.archive.through(caught_up).await.map(|it| it.sealed()) {
            for spine in volumes.into_iter().rev() {
                let (started, shelf) = (Instant::now(), self.audit.archive.store().clone());
                if let Err(error) = blocking(move || shelf.scrub(&spine)).await {
                    tracing::debug!(volume = spine.file_name(), %error, "cannot read an audit volume");
                }
                sleep(started.elapsed() * RESTS_PER_INSPECTION).await;
            }
            sleep(INSPECT_EVERY).await;
        }
    }

    /// Fetches the volumes that a snapshot skipped, or that the disk has lost or damaged.
    pub(crate) async fn mend_shelf(self, dialer: Dialer) {
        loop {
            let (started, trail) = (Instant::now(), self.audit.archive.latest());
            let looked = blocking(move || trail.missing()).await;
            let rest = LOOK_EVERY.max(started.elapsed() * RESTS_PER_LOOK);
            match looked {
                Ok(missing) => self.borrow_all(&dialer, missing).await,
                Err(error) => tracing::warn!(%error, "cannot list the audit volumes"),
            }
            sleep(rest).await;
        }
    }

    async fn borrow_all(&self, dialer: &Dialer, mut missing: Vec<SegmentMeta>) {
        self.audit.missing.store(missing.len() as u64, Ordering::Relaxed);
        if missing.is_empty() {
            return;
        }
        let membership = self.with_state(|state| state.head.membership.clone()).await;
        for peer in membership.nodes.iter().filter(|peer| peer.name != self.name) {
            let borrowing = async {
                self.borrow(&mut dialer.dial(peer, Purpose::Audit).await?, &mut missing).await
            };
            if let Err(error) = borrowing.await {
                tracing::debug!(peer = %peer.name, %error, "cannot fetch audit volumes");
            }
        }
    }
}

async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    spawn_blocking(work).await?
}
