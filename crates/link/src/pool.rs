//! A bounded pool of connections, which evicts unauthenticated ones to admit new ones.
//!
//! A plain limit would let silent connections keep everybody out. Always evicting the oldest would
//! let a wave of honest ones evict each other. So each has a grace period, and after it is evicted
//! only if its place is needed.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::sleep;

/// An honest client's first bytes come right behind its connection, however far away it is.
pub(crate) const FIRST_BYTES_GRACE: Duration = Duration::from_millis(50);

/// Places for connections.
#[derive(Debug)]
pub(crate) struct Pool {
    places: Arc<Semaphore>,
    needed: Notify,
}

impl Pool {
    /// A pool of this many places.
    pub(crate) fn new(places: usize) -> Self {
        Self { places: Arc::new(Semaphore::new(places)), needed: Notify::new() }
    }

    /// A place for a connection that has been accepted. If none is free, another is evicted.
    pub(crate) async fn place(&self) -> OwnedSemaphorePermit {
        if self.is_full() {
            self.needed.notify_one();
        }
        Arc::clone(&self.places).acquire_owned().await.expect("the semaphore is never closed")
    }

    /// Whether every place is taken.
    fn is_full(&self) -> bool {
        self.places.available_permits() == 0
    }

    /// The outcome of `step`, unless that takes longer than `grace` and the place is needed.
    pub(crate) async fn unless_evicted<T>(
        &self,
        grace: Duration,
        step: impl Future<Output = T>,
    ) -> Option<T> {
        let evicted = async {
            sleep(grace).await;
            // The newcomer who asked may have found a place since.
            while {
                self.needed.notified().await;
                !self.is_full()
            } {}
        };
        tokio::select! {
            biased;
            outcome = step => Some(outcome),
            () = evicted => None,
        }
    }
}
