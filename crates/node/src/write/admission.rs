//! Admission control for writes: bounds the changes that one node has in flight.
//!
//! A change holds its permit until it is in force, so when the fleet lags, the writers slow down
//! (back-pressure). That matters beyond memory: caches that fall 2 s behind have to refuse (N2).
//!
//! The log applies entries in order, so every revocation waits for all that is queued before it. A
//! caller with limited rights therefore has a quota too.

use std::sync::Arc;
use std::time::Duration;

use inforce_api::{MAX_CHANGES, MAX_REQUEST_BYTES};
use inforce_http::{Payer, Quotas};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

/// The changes that fit in a lane, with a small fleet. Two of the largest requests do not fill it.
const CAPACITY: usize = MAX_CHANGES * 5 / 2;

/// Every cache must be sent every change, so with this many caches a change weighs twice as much.
const CACHES_PER_DOUBLING: usize = 200;

/// A request costs about as much as this many changes, however few it holds.
const LEAST_WEIGHT: usize = 16;

/// A request weighs at least one change for each of these in its encoding.
const BYTES_PER_CHANGE: usize = MAX_REQUEST_BYTES / MAX_CHANGES;

/// Heavier requests share one lane whatever they do, or a suspension could smuggle an import in.
const SMALL_REQUEST: usize = 100;

/// How long a request may wait for a permit before it is refused.
const TIMEOUT: Duration = Duration::from_secs(5);

/// The changes that one caller with limited rights may have waiting for the log, in each lane.
const QUOTA: usize = 1_000;

/// What a request is for. Each purpose has a lane, and none waits behind another's backlog.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// A protective request that cannot wait even for a burst of revocations: a lock-out, or
    /// breaking the glass.
    Emergency,
    /// Any other protective request.
    Revocation,
    Ordinary,
}

/// What a request asks of admission control.
#[derive(Clone, Debug)]
pub(crate) struct Demand {
    pub(crate) purpose: Purpose,
    pub(crate) changes: usize,
    pub(crate) bytes: usize,
    /// The caller, if they have limited rights, and so a quota.
    pub(crate) limited: Option<Payer>,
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
}

/// Bounds the changes that are in flight.
#[derive(Default)]
pub(crate) struct Admission {
    emergencies: Lane,
    revocations: Lane,
    small: Lane,
    large: Lane,
}

struct Lane {
    quotas: Quotas,
    capacity: Arc<Semaphore>,
}

impl Default for Lane {
    fn default() -> Self {
        let capacity = Arc::new(Semaphore::new(CAPACITY));
        Self { quotas: Quotas::new(QUOTA), capacity }
    }
}

impl Admission {
    /// Waits in line for a permit to send a request to this many `caches`. A request that would not
    /// fit at all goes alone.
    pub(crate) async fn acquire(&self, demand: &Demand, caches: usize) -> Option<Permit> {
        let size = demand.changes.max(demand.bytes / BYTES_PER_CHANGE);
        let lane = match demand.purpose {
            _ if size > SMALL_REQUEST => &self.large,
            Purpose::Emergency => &self.emergencies,
            Purpose::Revocation => &self.revocations,
            Purpose::Ordinary => &self.small,
        };
        let share = if demand.is_open_ended { QUOTA } else { size.max(LEAST_WEIGHT) };
        let weight = (size + size * caches / CACHES_PER_DOUBLING).clamp(LEAST_WEIGHT, CAPACITY);
        let acquire = async {
            // The quota comes first, so that a caller's backlog takes no capacity from others.
            let quota = match &demand.limited {
                Some(caller) => Some(lane.quotas.acquire(caller.clone(), share).await),
                None => None,
            };
            let capacity = lane.capacity.clone().acquire_many_owned(weight as u32).await.ok()?;
            Some(Permit { capacity, quota })
        };
        timeout(TIMEOUT, acquire).await.ok()?
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn demand(purpose: Purpose, changes: usize) -> Demand {
        Demand { purpose, changes, bytes: 0, limited: None, is_open_ended: false }
    }

    async fn fill(admission: &Admission, demand: &Demand, caches: usize) -> Vec<Permit> {
        let mut admitted = Vec::new();
        while let Some(permit) = admission.acquire(demand, caches).await {
            admitted.push(permit);
        }
        admitted
    }

    #[tokio::test(start_paused = true)]
    async fn a_large_fleet_takes_fewer_bursts_at_once_and_small_writes_pass_them() {
        let admission = Admission::default();
        let bursts = async |caches| {
            let admitted = fill(&admission, &demand(Purpose::Ordinary, 20_000), caches).await;
            assert!(admission.acquire(&demand(Purpose::Ordinary, 1), caches).await.is_some());
            admitted.len()
        };
        assert_eq!(bursts(4).await, 30);
        assert_eq!(bursts(1_200).await, 4);
        assert!(admission.acquire(&demand(Purpose::Ordinary, MAX_CHANGES), 9_600).await.is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn nothing_else_takes_the_reserve_of_protective_requests() {
        let admission = Admission::default();
        let mut held = Vec::new();
        let long = Demand { bytes: MAX_REQUEST_BYTES, ..demand(Purpose::Emergency, 1) };
        let purposes = [Purpose::Ordinary, Purpose::Revocation, Purpose::Emergency];
        for demand in [long].into_iter().chain(purposes.map(|it| demand(it, SMALL_REQUEST))) {
            held.push(fill(&admission, &demand, 0).await);
        }
        assert_eq!(Vec::from_iter(held.iter().map(Vec::len)), [2, 6_250, 6_250, 6_250]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_client_that_has_used_its_quota_holds_up_only_itself() {
        let admission = Admission::default();
        let acquire = async |client: &str, is_open_ended| {
            let limited = Some(Payer::Caller(client.into()));
            let demand = Demand { limited, is_open_ended, ..demand(Purpose::Ordinary, 1) };
            admission.acquire(&demand, 0).await
        };
        let moving = acquire("maria", true).await.unwrap();
        assert!(acquire("maria", false).await.is_none());
        assert!(acquire("otto", true).await.is_some());
        drop(moving);
        assert!(acquire("maria", false).await.zip(acquire("maria", false).await).is_some());
    }
}
