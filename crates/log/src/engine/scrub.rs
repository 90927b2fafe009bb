//! Notices a snapshot that has gone bad on disk, while the state in memory can still replace it.
//!
//! A snapshot builds on the files of the last, so damage to them would last until a start found it. The
//! thread that writes a snapshot therefore verifies the last one first, and after damage the next is
//! written from memory. It does not call the snapshot lost, as a backup or a transfer does: that stops
//! the node if the bad file is one that memory cannot replace, and which may yet be dropped in time.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use parking_lot::Mutex;

use crate::disk::Disk;

/// A verification is followed by a rest this many times as long, so it takes 1% of a core at most.
const REST_PER_WORK: u32 = 100;

#[derive(Default)]
pub(super) struct Scrub {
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

    /// Whether damage was found since the last call.
    pub(super) fn take_damage(&self) -> bool {
        self.is_damaged.swap(false, Ordering::SeqCst)
    }
}
