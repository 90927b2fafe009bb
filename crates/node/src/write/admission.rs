//! Admission control for writes: bounds the changes that one node has in flight.
//!
//! A change holds its permit until it is in force, so when the fleet lags, the writers slow down
//! (back-pressure). That matters beyond memory: caches that fall 2 s behind have to refuse (N2).

use std::time::Duration;

use inforce_api::MAX_CHANGES;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

/// The changes that fit, with a small fleet. Two of the largest requests do not fill it.
const CAPACITY: usize = MAX_CHANGES * 5 / 2;

/// Every cache must be sent every change, so with this many caches a change weighs twice as much.
const CACHES_PER_DOUBLING: usize = 200;

/// A request costs about as much as this many changes, however few it holds.
const LEAST_WEIGHT: usize = 16;

/// Requests up to this size have their own permits, so that no dismissal queues behind an import.
const SMALL_REQUEST: usize = 100;

/// How long a request may wait for a permit before it is refused.
const TIMEOUT: Duration = Duration::from_secs(5);

/// Bounds the changes that are in flight.
pub(crate) struct Admission {
    small: Semaphore,
    large: Semaphore,
}

impl Default for Admission {
    fn default() -> Self {
        Self { small: Semaphore::new(CAPACITY), large: Semaphore::new(CAPACITY) }
    }
}

impl Admission {
    /// Waits in line for a permit to send this many `changes` to this many `caches`. A request that
    /// would not fit at all goes alone.
    pub(crate) async fn acquire(
        &self,
        changes: usize,
        caches: usize,
    ) -> Option<SemaphorePermit<'_>> {
        let weight =
            (changes + changes * caches / CACHES_PER_DOUBLING).clamp(LEAST_WEIGHT, CAPACITY);
        let pool = if changes <= SMALL_REQUEST { &self.small } else { &self.large };
        timeout(TIMEOUT, pool.acquire_many(weight as u32)).await.ok()?.ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_large_fleet_takes_fewer_bursts_at_once_and_small_writes_pass_them() {
        let admission = Admission::default();
        let bursts = async |caches| {
            let mut admitted = Vec::new();
            while let Some(burst) = admission.acquire(20_000, caches).await {
                admitted.push(burst);
            }
            assert!(admission.acquire(1, caches).await.is_some());
            admitted.len()
        };
        assert_eq!(bursts(4).await, 30);
        assert_eq!(bursts(1_200).await, 4);
        assert!(admission.acquire(MAX_CHANGES, 9_600).await.is_some());
    }
}
