//! Back-pressure: how many changes one node lets be on their way at once.
//!
//! A change takes up room until it is in force, so when the fleet lags it is the writers that slow
//! down. That matters beyond memory: caches that fall two seconds behind have to refuse (N2).

use std::time::Duration;

use inforce_api::MAX_CHANGES;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

/// The changes that fit, with a small fleet. Two of the largest requests leave room for more.
const ROOM: usize = MAX_CHANGES * 5 / 2;

/// Every cache must be sent every change, so with this many caches a change takes twice the room.
const CACHES_PER_DOUBLING: usize = 200;

/// A request costs about as much as this many changes, however few it holds.
const LEAST_WEIGHT: usize = 16;

/// Requests up to this size have room of their own, so that no dismissal queues behind an import.
const SMALL_REQUEST: usize = 100;

/// How long a request may wait for room before it is turned away.
const PATIENCE: Duration = Duration::from_secs(5);

/// Bounds the changes that are on their way.
pub(crate) struct Room {
    small: Semaphore,
    large: Semaphore,
}

impl Default for Room {
    fn default() -> Self {
        Self { small: Semaphore::new(ROOM), large: Semaphore::new(ROOM) }
    }
}

impl Room {
    /// Waits in line for room to send this many `changes` to this many `caches`. A request that
    /// would not fit at all goes alone.
    pub(crate) async fn take(&self, changes: usize, caches: usize) -> Option<SemaphorePermit<'_>> {
        let weight = (changes + changes * caches / CACHES_PER_DOUBLING).clamp(LEAST_WEIGHT, ROOM);
        let room = if changes <= SMALL_REQUEST { &self.small } else { &self.large };
        timeout(PATIENCE, room.acquire_many(weight as u32)).await.ok()?.ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_large_fleet_takes_fewer_bursts_at_once_and_small_writes_pass_them() {
        let room = Room::default();
        let bursts = async |caches| {
            let mut admitted = Vec::new();
            while let Some(burst) = room.take(20_000, caches).await {
                admitted.push(burst);
            }
            assert!(room.take(1, caches).await.is_some());
            admitted.len()
        };
        assert_eq!(bursts(4).await, 30);
        assert_eq!(bursts(1_200).await, 4);
        assert!(room.take(MAX_CHANGES, 9_600).await.is_some());
    }
}
