//! Answers that keep a core busy take turns, each on a thread that may block.

use std::sync::Arc;
use std::time::Duration;

use inforce_api::{Problem, ProblemKind};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

/// A long list or a search takes a core for a good part of a second.
const AT_ONCE: usize = 2;

/// A request that has waited this long for its turn is turned away.
const PATIENCE: Duration = Duration::from_secs(10);

/// The queue for one kind of request.
pub(super) struct Turns(Arc<Semaphore>);

impl Turns {
    pub(super) fn new() -> Self {
        Self(Arc::new(Semaphore::new(AT_ONCE)))
    }

    pub(super) async fn take<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Problem> {
        let busy = |_| Problem::new(ProblemKind::Overloaded, "too many such requests are waiting");
        let turn = timeout(PATIENCE, self.0.clone().acquire_owned()).await.map_err(busy)?;
        // The thread keeps the turn, since it works on even if the client hangs up.
        let answer = spawn_blocking(move || (work(), turn).0).await;
        answer.map_err(|error| Problem::new(ProblemKind::Internal, error))
    }
}
