//! Notices files that have gone bad on disk, while what is in memory can still replace them.
//!
//! A snapshot builds on the files of the last, so damage to them would last until a start found it. The
//! thread that writes a snapshot therefore verifies the last one first, and after damage the next is
//! written from memory. It does not call the snapshot lost, as a backup or a transfer does: that stops
//! the node if the bad file is one that memory cannot replace, and which may yet be dropped in time.
//!
//! A lone node has no peer to copy from. So it reads off the device all that its next start would, again
//! and again and once more before it stops, and mends whatever is bad (D13). Other nodes spare their disks that.

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::backlog::Backlog;
use crate::disk::{Disk, Snapshot, off_thread};

/// A verification is followed by a rest this many times as long, so it takes 1% of a core at most.
const REST_PER_WORK: u32 = 100;

/// A lone node rests at least this long.
const LEAST_REST: Duration = Duration::from_secs(10);

/// A stop waits so long for a disk that may hang, and for as long as a slow one takes for the files.
const LEAST_PATIENCE: Duration = Duration::from_secs(2);
const SLOWEST_BYTES_A_SECOND: u64 = 10 << 20;

/// Time enough for any snapshot that is small.
const CURE_PATIENCE: Duration = Duration::from_secs(60);
const CURE_POLL: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(crate) struct Scrub {
    rests_until: Mutex<Option<Instant>>,
    is_damaged: AtomicBool,
}

impl Scrub {
    /// Verifies the current snapshot, unless it is too soon for that. Blocks.
    pub(super) fn finds_damage(&self, disk: &Disk) -> bool {
        let began = Instant::now();
        if self.rests_until.lock().is_some_and(|end| began < end) {
            return false;
        }
        let verified = disk.snapshot().and_then(|it| it.map_or(Ok(()), |it| it.verify()));
        *self.rests_until.lock() = Some(Instant::now() + began.elapsed() * REST_PER_WORK);
        let Err(error) = verified else { return false };
        tracing::error!(%error, "this node's snapshot is unusable: taking a new one");
        self.is_damaged.store(true, Ordering::SeqCst);
        true
    }

    /// Runs for as long as the node does, and looks whenever that `is_alone`.
    pub(super) async fn keep_watch(
        &self,
        disk: &Disk,
        backlog: &Backlog,
        is_alone: impl Fn() -> bool,
    ) -> Infallible {
        let mut rest = LEAST_REST;
        loop {
            sleep(rest).await;
            let began = Instant::now();
            if is_alone() {
                // If that fails, the node is stopping.
                _ = disk.mend_log().await;
                mend_snapshot(disk).await;
                // One from when the node had peers has no spares.
                if !disk.contents().snapshot().is_alone() {
                    backlog.ask_for_snapshot();
                }
            }
            rest = LEAST_REST.max(began.elapsed() * REST_PER_WORK);
        }
    }

    /// Whether damage was found since the last call.
    pub(super) fn take_damage(&self) -> bool {
        self.is_damaged.swap(false, Ordering::SeqCst)
    }
}

/// Has a bad one replaced.
async fn mend_snapshot(disk: &Disk) {
    let disk = disk.clone();
    let verify = |snapshot: Snapshot| {
        snapshot.uncache();
        snapshot.verify()
    };
    off_thread(move || {
        if let Err(error) = disk.snapshot().and_then(|it| it.map_or(Ok(()), verify)) {
            disk.lose_snapshot(&error);
        }
    })
    .await;
}

/// Returns once the disk has files that were sound just now, or it has taken too long.
pub(crate) async fn before_stopping(disk: &Disk) {
    let logged = disk.contents().weight_from(0) as u64;
    let slowly = Duration::from_secs((disk.snapshot_size() + logged) / SLOWEST_BYTES_A_SECOND);
    _ = timeout(LEAST_PATIENCE + slowly, disk.mend_log()).await;
    _ = timeout(LEAST_PATIENCE + slowly, mend_snapshot(disk)).await;
    let cured = async {
        while disk.is_snapshot_lost() {
            sleep(CURE_POLL).await;
        }
    };
    _ = timeout(CURE_PATIENCE + slowly, cured).await;
}
