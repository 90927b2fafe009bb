//! The servers that asked for a lease while this node was starting, and when they have caught up.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use inforce_log::CachesSeen;
use inforce_protocol::{CacheName, LeaseRequest, Position};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::Leases;

/// How long after a node has begun to grant leases it keeps large requests waiting for caches that
/// are behind. Promise 18 gives those 5 s in all.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(2);
const CATCH_UP_POLL: Duration = Duration::from_millis(20);

/// The servers that asked for a lease while this node was starting, and the most that one had applied.
#[derive(Default)]
pub(super) struct TurnedAway(Mutex<(BTreeSet<CacheName>, CachesSeen)>);

impl TurnedAway {
    pub(super) fn note(&self, server: CacheName, request: &LeaseRequest) {
        let (servers, seen) = &mut *self.0.lock();
        servers.insert(server);
        seen.answering += u64::from(!request.health.refusing);
        seen.count = servers.len();
        seen.highest = seen.highest.max(request.applied.position);
        seen.term = seen.term.max(request.health.term);
        let generation = request.health.generation.unwrap_or_default().0;
        seen.generation = seen.generation.max(generation);
    }
}

impl Leases {
    /// What the servers that this node turned away have said of themselves.
    pub(crate) fn caches_seen(&self) -> CachesSeen {
        self.upstream.turned_away.0.lock().1
    }

    /// Notes when the servers that this node turned away have applied its `read_index`, or have had
    /// their time.
    pub(crate) async fn follow_catching_up(&self, read_index: Position) {
        while !self.is_granting() {
            sleep(CATCH_UP_POLL).await;
        }
        let began = Instant::now();
        let mut behind = self.upstream.turned_away.0.lock().0.clone();
        while !behind.is_empty() && began.elapsed() < CATCH_UP_TIMEOUT {
            sleep(CATCH_UP_POLL).await;
            for cache in self.caches().iter().filter(|cache| cache.applied >= read_index) {
                behind.remove(&cache.name);
            }
        }
        self.have_caught_up.send_replace(true);
    }

    /// Returns once they have.
    pub(crate) async fn await_caches(&self) {
        _ = self.have_caught_up.subscribe().wait_for(|have| *have).await;
    }
}
