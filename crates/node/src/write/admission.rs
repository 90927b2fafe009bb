//! Admission control for writes: bounds the changes that one node has in flight.
//!
//! A change holds its permit until it is in force, so when the fleet lags, the writers slow down
//! (back-pressure). That matters beyond memory: caches that fall 2 s behind have to refuse (N2).
//! Small writes would hardly ever run out of permits, so the [`Throttle`] slows those.
//!
//! The log applies entries in order, so every revocation waits for all that is queued before it. A
//! client with limited rights therefore has a quota too.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use inforce_api::{MAX_CHANGES, Name};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use super::throttle::{Slot, Throttle};
use crate::feed::Feed;
use crate::leases::Leases;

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

/// The changes that one client with limited rights may have waiting for the log.
const QUOTA: usize = 1_000;

/// What a request takes of its client's quota.
#[derive(Clone, Debug)]
pub(crate) struct Charge {
    pub(crate) client: Name,
    /// Whether its work depends on the state, and so can be great however short the request is.
    /// Such a request takes the whole quota.
    pub(crate) is_open_ended: bool,
}

/// Leave to propose one request.
pub(crate) struct Permit {
    /// To hold until the request is in force.
    pub(crate) capacity: OwnedSemaphorePermit,
    /// To hold until the log has applied the request.
    pub(crate) quota: Option<OwnedSemaphorePermit>,
    /// Likewise.
    pub(crate) slot: Option<Slot>,
}

/// Bounds the changes that are in flight.
pub(crate) struct Admission {
    small: Arc<Semaphore>,
    large: Arc<Semaphore>,
    quotas: Mutex<HashMap<Name, Arc<Semaphore>>>,
    throttle: Arc<Throttle>,
}

impl Default for Admission {
    fn default() -> Self {
        let pool = || Arc::new(Semaphore::new(CAPACITY));
        Self { small: pool(), large: pool(), quotas: Mutex::default(), throttle: Arc::default() }
    }
}

impl Admission {
    /// Admission control whose throttle follows the fleet, on `lane`.
    pub(crate) fn start(lane: &Handle, leases: &Leases, feed: Arc<Feed>) -> Self {
        let admission = Self::default();
        lane.spawn(Arc::clone(&admission.throttle).follow(leases.watch_fleet_lag(), feed));
        admission
    }

    /// Waits in line for a permit to send this many `changes` to this many `caches`. A request that
    /// would not fit at all goes alone.
    pub(crate) async fn acquire(
        &self,
        changes: usize,
        caches: usize,
        charge: Option<&Charge>,
        is_urgent: bool,
    ) -> Option<Permit> {
        let weight =
            (changes + changes * caches / CACHES_PER_DOUBLING).clamp(LEAST_WEIGHT, CAPACITY);
        let pool = if changes <= SMALL_REQUEST { &self.small } else { &self.large };
        let acquire = async {
            // The quota comes first, so that a client's backlog takes no capacity from others.
            let quota = match charge {
                Some(charge) => Some(self.acquire_quota(changes, charge).await?),
                None => None,
            };
            let capacity = pool.clone().acquire_many_owned(weight as u32).await.ok()?;
            let slot = self.throttle.enter(changes, is_urgent).await;
            Some(Permit { capacity, quota, slot })
        };
        timeout(TIMEOUT, acquire).await.ok()?
    }

    async fn acquire_quota(&self, changes: usize, charge: &Charge) -> Option<OwnedSemaphorePermit> {
        let weight = if charge.is_open_ended { QUOTA } else { changes.clamp(LEAST_WEIGHT, QUOTA) };
        let quota = {
            let mut quotas = self.quotas.lock();
            quotas.retain(|_, quota| Arc::strong_count(quota) > 1);
            let whole = || Arc::new(Semaphore::new(QUOTA));
            quotas.entry(charge.client.clone()).or_insert_with(whole).clone()
        };
        quota.acquire_many_owned(weight as u32).await.ok()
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
            while let Some(burst) = admission.acquire(20_000, caches, None, false).await {
                admitted.push(burst);
            }
            assert!(admission.acquire(1, caches, None, false).await.is_some());
            admitted.len()
        };
        assert_eq!(bursts(4).await, 30);
        assert_eq!(bursts(1_200).await, 4);
        assert!(admission.acquire(MAX_CHANGES, 9_600, None, false).await.is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn a_client_that_has_used_its_quota_holds_up_only_itself() {
        let admission = Admission::default();
        let acquire = async |client: &str, is_open_ended| {
            let charge = Charge { client: client.parse().unwrap(), is_open_ended };
            admission.acquire(1, 0, Some(&charge), false).await
        };
        let moving = acquire("maria", true).await.unwrap();
        assert!(acquire("maria", false).await.is_none());
        assert!(acquire("otto", true).await.is_some());
        drop(moving);
        assert!(acquire("maria", false).await.zip(acquire("maria", false).await).is_some());
    }
}
