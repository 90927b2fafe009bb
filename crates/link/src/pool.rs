//! A bounded pool of connections, which evicts unauthenticated ones to admit new ones.
//!
//! A plain limit would let silent connections keep everybody out. Always evicting the oldest would
//! let a wave of honest ones evict each other. So each has a grace period, and after it is evicted
//! only if its place is needed.
//!
//! Newcomers wait for that in the kernel's queue, in order, so no stranger may keep a place in a
//! crowded pool. There a connection goes beyond its hello only if that proves it a member's. And
//! the time that it has waited in the queue counts towards its grace for saying hello.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::sleep;

use crate::Identity;

/// An honest client's first bytes come right behind its connection, however far away it is.
const FIRST_BYTES_GRACE: Duration = Duration::from_millis(50);

/// One turn of the runtime, in which the bytes that have come already are read.
const LEAST_GRACE: Duration = Duration::from_millis(1);

/// What one name may take of a crowded pool: both links of each of a server's 8 private caches.
const PLACES_EACH: usize = 16;

/// What is left of the grace of a connection that was made this long ago.
pub(crate) fn first_bytes_grace(age: Duration) -> Duration {
    FIRST_BYTES_GRACE.saturating_sub(age).max(LEAST_GRACE)
}

/// How many places each member has claimed.
type Holders = Arc<Mutex<HashMap<Identity, usize>>>;

/// Places for connections.
#[derive(Debug)]
pub(crate) struct Pool {
    places: Arc<Semaphore>,
    /// The last quarter of the places, which is for members.
    reserved: usize,
    holders: Holders,
    needed: Notify,
}

/// One connection's place, until it is dropped.
pub(crate) struct Place {
    holder: Option<Identity>,
    holders: Holders,
    _permit: OwnedSemaphorePermit,
}

impl Place {
    /// Counts the place as `member`'s, unless they have had their share. Nodes have no limit.
    pub(crate) fn claim(&mut self, member: Identity) -> bool {
        let mut holders = self.holders.lock();
        let held = holders.entry(member.clone()).or_default();
        if *held >= PLACES_EACH && !matches!(member, Identity::Node(_)) {
            return false;
        }
        *held += 1;
        self.holder = Some(member);
        true
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let Some(holder) = &self.holder else { return };
        let mut holders = self.holders.lock();
        let held = holders.get_mut(holder).expect("it holds this place");
        *held -= 1;
        if *held == 0 {
            holders.remove(holder);
        }
    }
}

impl Pool {
    /// A pool of this many places.
    pub(crate) fn new(places: usize) -> Self {
        let reserved = places.div_ceil(4);
        let places = Arc::new(Semaphore::new(places));
        Self { places, reserved, holders: Holders::default(), needed: Notify::new() }
    }

    /// Whether some of the places that are reserved for members are taken.
    pub(crate) fn is_crowded(&self) -> bool {
        self.places.available_permits() < self.reserved
    }

    /// A place for a connection that has been accepted. If none is free, another is evicted.
    pub(crate) async fn place(&self) -> Place {
        if self.is_full() {
            self.needed.notify_one();
        }
        let permit = Arc::clone(&self.places).acquire_owned().await.expect("it is never closed");
        Place { holder: None, holders: Arc::clone(&self.holders), _permit: permit }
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
