//! A bounded pool of connections, which evicts unauthenticated ones to admit new ones.
//!
//! A plain limit would let silent connections keep everybody out. Always evicting the oldest would
//! let a wave of honest ones evict each other. So each has a grace period, and after it is evicted
//! only if its place is needed.
//!
//! Newcomers wait for that in the kernel's queue, in order. So while the pool is full, an address
//! that has many places gets no more, or its connections would keep everybody else waiting there.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::sleep;

/// An honest client's first bytes come right behind its connection, however far away it is.
pub(crate) const FIRST_BYTES_GRACE: Duration = Duration::from_millis(50);

/// What one address may hold of a full pool: both links of each of a server's 8 private caches.
const PLACES_EACH: usize = 16;

/// How many places each address holds.
type Holders = Arc<Mutex<HashMap<IpAddr, usize>>>;

/// Places for connections.
#[derive(Debug)]
pub(crate) struct Pool {
    places: Arc<Semaphore>,
    holders: Holders,
    needed: Notify,
}

/// One connection's place, until it is dropped.
pub(crate) struct Place {
    holder: IpAddr,
    holders: Holders,
    _permit: OwnedSemaphorePermit,
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut holders = self.holders.lock();
        let held = holders.get_mut(&self.holder).expect("it holds this place");
        *held -= 1;
        if *held == 0 {
            holders.remove(&self.holder);
        }
    }
}

impl Pool {
    /// A pool of this many places.
    pub(crate) fn new(places: usize) -> Self {
        let places = Arc::new(Semaphore::new(places));
        Self { places, holders: Holders::default(), needed: Notify::new() }
    }

    /// Whether another place for this address would be at the expense of others.
    pub(crate) fn has_had_its_share(&self, address: IpAddr) -> bool {
        self.is_full() && self.holders.lock().get(&address).is_some_and(|&it| it >= PLACES_EACH)
    }

    /// A place for a connection that has been accepted. If none is free, another is evicted.
    pub(crate) async fn place(&self, holder: IpAddr) -> Place {
        if self.is_full() {
            self.needed.notify_one();
        }
        let permit = Arc::clone(&self.places).acquire_owned().await.expect("it is never closed");
        *self.holders.lock().entry(holder).or_default() += 1;
        Place { holder, holders: Arc::clone(&self.holders), _permit: permit }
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
