//! Shares out the last of the nodes' disks, so that whoever fills them is stopped before the nodes are.
//!
//! An allowance bounds only a rate, and the trail is kept for a year. Free space is no part of the
//! replicated state, so the leader keeps these accounts in its memory.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use inforce_protocol::Roster;
use parking_lot::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::Writer;
use super::scheduler::Lane;

const MEASURE_INTERVAL: Duration = Duration::from_millis(100);

/// Room for the log between two snapshots. The snapshots themselves grow with the state.
const WORKING_BYTES: u64 = 1_000_000_000;

/// A small disk is short only once no more than this fraction of it is free.
const SMALL_DISK_DIVISOR: u64 = 4;

/// Each administrator may log this fraction of what is left. It is small, since a request takes
/// room in the log and again in the trail.
const RATION_DIVISOR: u64 = 64;

/// What each administrator has logged in each lane since the disks ran short. What is left shrinks,
/// so with one account her earlier grants would use up the room for her lock-outs.
#[derive(Default)]
pub(crate) struct Rations(Mutex<BTreeMap<(Arc<str>, Lane), u64>>);

impl Rations {
    /// Charges `sender` for `bytes`, if their ration of what is `left` has room for them.
    fn take(&self, left: Option<u64>, sender: &Arc<str>, bytes: u64, lane: Lane) -> bool {
        let mut all = self.0.lock();
        let Some(left) = left else {
            all.clear();
            return true;
        };
        let taken = all.entry((sender.clone(), lane.min(Lane::Ordinary))).or_default();
        let fits = *taken + bytes <= left / RATION_DIVISOR;
        if fits {
            *taken += bytes;
        }
        fits
    }
}

impl Writer {
    /// Whether the disks have room for `bytes` more from `sender`. Root must be able to clean up.
    pub(super) fn take_ration(&self, sender: &Arc<str>, bytes: u64, lane: Lane) -> bool {
        !self.rights.get().administrators.contains(sender)
            || self.rations.take(self.last_room(), sender, bytes, lane)
    }

    fn last_room(&self) -> Option<u64> {
        let roster = &self.leases.membership().roster;
        let disks = roster.0.iter().filter_map(|node| match *node == self.name {
            true => Some(*self.peers.last_room.lock()),
            false => self.peers.service_of(node).map(|it| it.last_room),
        });
        room_of_majority(roster, disks.collect())
    }
}

/// What is left until too few of the running nodes have room, if their `disks` say that it is little.
fn room_of_majority(roster: &Roster, mut disks: Vec<Option<u64>>) -> Option<u64> {
    disks.sort_by_key(|it| std::cmp::Reverse(it.unwrap_or(u64::MAX)));
    disks.truncate(roster.majority());
    disks.pop()?
}

/// Lets the leader know when this node's disk is short.
pub(crate) async fn keep_measuring(writer: Arc<Writer>, directories: [PathBuf; 2]) {
    let mut before = None;
    loop {
        let size = writer.rights.get().size;
        let needed = WORKING_BYTES + size.bytes + size.directory_bytes;
        let directories = directories.clone();
        let measure = move || directories.iter().filter_map(|it| last_room(it, needed)).min();
        let Ok(room) = spawn_blocking(measure).await else { return };
        if let (None, Some(free_bytes)) = (before, room) {
            tracing::warn!(free_bytes, "this node's disk is nearly full");
        }
        if std::mem::replace(&mut before, room) != room {
            *writer.peers.last_room.lock() = room;
        }
        sleep(MEASURE_INTERVAL).await;
    }
}

/// The free bytes under `directory`, if they are fewer than `needed`.
fn last_room(directory: &Path, needed: u64) -> Option<u64> {
    let disk = rustix::fs::statvfs(directory).ok()?;
    let [free, total] = [disk.f_bavail, disk.f_blocks].map(|it| it.saturating_mul(disk.f_frsize));
    (free < needed.min(total / SMALL_DISK_DIVISOR)).then_some(free)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn whoever_fills_the_disks_is_stopped_while_others_can_still_write() {
        let rations = Rations::default();
        let [mallory, ana] = ["mallory", "ana"].map(Arc::from);
        let mut left = WORKING_BYTES;
        for lane in [Lane::Ordinary, Lane::Revocation] {
            let before = left;
            while rations.take(Some(left), &mallory, 1_000, lane) {
                left = left.checked_sub(4_000).expect("one writer has filled the disks");
            }
            assert!(left < before, "her grants have kept her from revoking");
        }
        assert!(left > WORKING_BYTES / 4 * 3);
        assert!(rations.take(Some(left / 100), &mallory, 1_000, Lane::LockOut));
        assert!(rations.take(Some(left), &ana, 1_000, Lane::Ordinary));
        assert!(!rations.take(Some(left), &ana, left, Lane::LockOut));

        assert!(rations.take(None, &mallory, 1_000, Lane::Ordinary));
        assert!(
            rations.take(Some(left), &mallory, 1_000, Lane::Ordinary),
            "an old shortage still counts"
        );
    }

    #[test]
    fn only_a_disk_that_the_majority_needs_counts() {
        let roster = Roster((1..=3).map(Into::into).collect());
        for (disks, expected) in [
            (vec![None, Some(1), None], None),
            (vec![Some(1), None, Some(2)], Some(2)),
            (vec![Some(1), Some(3), Some(2)], Some(2)),
            (vec![Some(1), None], Some(1)),
        ] {
            assert_eq!(room_of_majority(&roster, disks), expected);
        }
    }
}
