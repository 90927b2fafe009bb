//! Queues in which one caller's backlog holds up only that caller.

use std::collections::HashMap;
use std::num::NonZero;
use std::sync::Arc;
use std::thread::available_parallelism;
use std::time::Duration;

use inforce_api::{Problem, ProblemKind};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::{Charge, Payer};

/// One job can take most of 1 s of CPU. More at once would take cores from the leases.
const AT_ONCE: usize = 2;

/// The most jobs of one caller in a lane that is sized by the cores.
const MOST_AT_ONCE: usize = 8;

/// A job that has run for this long is a slow one.
const QUICK: Duration = Duration::from_millis(10);

/// A semaphore for each caller.
pub struct Quotas {
    permits: usize,
    by_payer: Mutex<HashMap<Payer, Arc<Semaphore>>>,
}

impl Quotas {
    /// Each caller has this many `permits`.
    pub fn new(permits: usize) -> Self {
        Self { permits, by_payer: Mutex::default() }
    }

    /// Waits for this many of the permits of `payer`, or for all of them if that is fewer.
    pub async fn acquire(&self, payer: Payer, permits: usize) -> OwnedSemaphorePermit {
        let quota = {
            let mut quotas = self.by_payer.lock();
            quotas.retain(|_, quota| Arc::strong_count(quota) > 1);
            let whole = || Arc::new(Semaphore::new(self.permits));
            Arc::clone(quotas.entry(payer).or_insert_with(whole))
        };
        let permits = permits.min(self.permits) as u32;
        quota.acquire_many_owned(permits).await.expect("it is never closed")
    }
}

/// Places for jobs that run, of which one caller can take only some.
struct Lane {
    quotas: Quotas,
    threads: Arc<Semaphore>,
}

impl Lane {
    fn new(each: usize, in_all: usize) -> Self {
        Self { quotas: Quotas::new(each), threads: Arc::new(Semaphore::new(in_all)) }
    }

    async fn enter(&self, payer: Payer) -> [OwnedSemaphorePermit; 2] {
        let quota = self.quotas.acquire(payer, 1).await;
        [quota, Arc::clone(&self.threads).acquire_owned().await.expect("it is never closed")]
    }
}

/// Runs CPU-heavy jobs of one kind on blocking threads, and lets their callers take turns.
pub struct FairQueue {
    timeout: Duration,
    lane: Lane,
    slow_lane: Option<Arc<Lane>>,
}

impl FairQueue {
    /// A job that has waited for `timeout` is refused.
    pub fn new(timeout: Duration) -> Self {
        Self { timeout, lane: Lane::new(AT_ONCE, AT_ONCE), slow_lane: None }
    }

    /// The same for jobs of which most are quick, and none can be told to be beforehand. One that turns
    /// out slow goes on in a second lane as soon as that has room, and leaves its place to the next.
    pub fn with_slow_lane(timeout: Duration) -> Self {
        let cores = available_parallelism().map_or(1, NonZero::get);
        Self::with_lanes_of((cores / 2).clamp(AT_ONCE, MOST_AT_ONCE), timeout)
    }

    fn with_lanes_of(each: usize, timeout: Duration) -> Self {
        let lane = || Lane::new(each, 2 * each);
        Self { timeout, lane: lane(), slow_lane: Some(Arc::new(lane())) }
    }

    /// Runs `job` for the caller of the current request, to whom it can [charge](Charge::hold).
    pub async fn run<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Problem> {
        let charge = Charge::current();
        let payer = charge.as_ref().map(Charge::payer).unwrap_or_default();
        let busy = |_| Problem::new(ProblemKind::Overloaded, "too many such requests are waiting");
        let place = timeout(self.timeout, self.lane.enter(payer.clone())).await.map_err(busy)?;
        // The thread works on even if the client hangs up, so it is what holds the place.
        let place = Arc::new(Mutex::new(place));
        let held = Arc::downgrade(&place);
        let work = spawn_blocking(move || {
            let _place = place;
            if let Some(charge) = charge { charge.scope_job(job) } else { job() }
        });
        let mover = self.slow_lane.clone().map(|slow_lane| {
            tokio::spawn(async move {
                sleep(QUICK).await;
                let slow_place = slow_lane.enter(payer).await;
                held.upgrade().inspect(|place| *place.lock() = slow_place);
            })
        });
        let answer = work.await;
        mover.inspect(|mover| mover.abort());
        answer.map_err(|error| Problem::new(ProblemKind::Internal, error))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use tokio::sync::oneshot;

    use super::*;

    /// Starts a job that runs until the result is dropped, and whose client hangs up.
    async fn start_slow(queue: &FairQueue) -> mpsc::Sender<()> {
        let (end, ended) = mpsc::channel();
        let (start, started) = oneshot::channel();
        tokio::select! {
            _ = queue.run(move || (start.send(()), ended.recv())) => panic!("it got no place"),
            _ = started => end,
        }
    }

    #[tokio::test]
    async fn slow_jobs_leave_their_places_to_quick_ones_while_the_slow_lane_has_room() {
        let queue = FairQueue::with_lanes_of(2, Duration::from_secs(30));
        let mut slow = vec![start_slow(&queue).await, start_slow(&queue).await];
        assert_eq!(queue.run(|| 1).await, Ok(1));

        slow.extend([start_slow(&queue).await, start_slow(&queue).await]);
        timeout(10 * QUICK, queue.run(|| 2)).await.unwrap_err();
        slow.remove(0);
        assert_eq!(queue.run(|| 3).await, Ok(3));
    }
}
