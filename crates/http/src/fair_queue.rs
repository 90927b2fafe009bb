//! Queues in which one caller's backlog holds up only that caller.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use inforce_api::{Problem, ProblemKind};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::{Charge, Payer};

/// One job can take most of 1 s of CPU. More at once would take cores from the leases.
const AT_ONCE: usize = 2;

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

/// Runs CPU-heavy jobs of one kind on blocking threads, and lets their callers take turns.
pub struct FairQueue {
    timeout: Duration,
    quotas: Quotas,
    threads: Arc<Semaphore>,
}

impl FairQueue {
    /// A job that has waited for `timeout` is refused.
    pub fn new(timeout: Duration) -> Self {
        Self { timeout, quotas: Quotas::new(AT_ONCE), threads: Arc::new(Semaphore::new(AT_ONCE)) }
    }

    /// Runs `job` for the caller of the current request, to whom it can [charge](Charge::hold).
    pub async fn run<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Problem> {
        let charge = Charge::current();
        let payer = charge.as_ref().map(Charge::payer).unwrap_or_default();
        let turn = async {
            (self.quotas.acquire(payer, 1).await, Arc::clone(&self.threads).acquire_owned().await)
        };
        let busy = |_| Problem::new(ProblemKind::Overloaded, "too many such requests are waiting");
        let turn = timeout(self.timeout, turn).await.map_err(busy)?;
        // The thread works on even if the client hangs up.
        let work = move || {
            let _turn = turn;
            if let Some(charge) = charge { charge.scope_job(job) } else { job() }
        };
        let answer = spawn_blocking(work).await;
        answer.map_err(|error| Problem::new(ProblemKind::Internal, error))
    }
}
