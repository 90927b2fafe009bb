//! A concurrency limit for CPU-heavy requests, each of which runs on a blocking thread.

use std::sync::Arc;
use std::time::Duration;

use inforce_api::{Problem, ProblemKind};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

/// A long list or a search can take most of 1 s of CPU.
const AT_ONCE: usize = 2;

/// A request that has waited this long for a permit is refused.
const TIMEOUT: Duration = Duration::from_secs(10);

/// The queue for one kind of request.
pub(super) struct ConcurrencyLimit(Arc<Semaphore>);

impl ConcurrencyLimit {
    pub(super) fn new() -> Self {
        Self(Arc::new(Semaphore::new(AT_ONCE)))
    }

    pub(super) async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Problem> {
        let busy = |_| Problem::new(ProblemKind::Overloaded, "too many such requests are waiting");
        let permit = timeout(TIMEOUT, self.0.clone().acquire_owned()).await.map_err(busy)?;
        // The thread keeps the permit, since it works on even if the client hangs up.
        let answer = spawn_blocking(move || (work(), permit).0).await;
        answer.map_err(|error| Problem::new(ProblemKind::Internal, error))
    }
}
