//! Fits the server of caches to this node's leases, state and runtimes.

use std::io::{self, Write};
use std::num::NonZeroU32;
use std::sync::Arc;

use inforce_feed::{CacheServer, Feed, Incarnations, PinnedState, Snapshots};
use inforce_ledger::Pin;
use inforce_protocol::Head;

use crate::read::StateReader;
use crate::runtimes::Runtimes;

/// Serves servers that may each run `caches_each` caches.
pub(crate) fn new(
    reader: &StateReader,
    feed: Arc<Feed>,
    caches_each: NonZeroU32,
    runtimes: &Runtimes,
) -> Arc<CacheServer> {
    let state = reader.state.clone();
    let pin = move || {
        let (head, grants) = state.lock().pin();
        PinnedGrants { head, grants }
    };
    Arc::new(CacheServer {
        granting: Arc::clone(&reader.leases.granting),
        feed,
        snapshots: Snapshots::new(pin),
        incarnations: Incarnations::new(caches_each),
        lease_runtime: runtimes.leases.clone(),
        feed_runtime: runtimes.feeds.clone(),
    })
}

struct PinnedGrants {
    head: Head,
    grants: Pin,
}

impl PinnedState for PinnedGrants {
    fn head(&self) -> Head {
        self.head.clone()
    }

    fn write(self: Box<Self>, out: &mut dyn Write) -> io::Result<()> {
        self.grants.write_cache_snapshot(out)
    }
}
