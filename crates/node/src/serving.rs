//! Starts what serves relays from this node's leases and state, and the relay inside the node.

use std::io::{self, Write};
use std::num::{NonZeroU32, NonZeroUsize};
use std::sync::Arc;
use std::thread::available_parallelism;
use std::time::Duration;

use inforce_feed::{Feed, Lender, PinnedState, RelayServer, Snapshots};
use inforce_index::machine::MachineClock;
use inforce_ledger::Pin;
use inforce_link::Dialer;
use inforce_protocol::{ClockSetting, Head};
use inforce_relay::{OwnNode, Relay};

use crate::leases::Leases;
use crate::runtimes::Runtimes;
use crate::shared_state::SharedState;

/// The log and the API need the other cores.
const MOST_RELAY_THREADS: usize = 8;

/// What the relay inside a node allows its caches.
#[derive(Clone, Copy)]
pub(crate) struct Terms {
    pub(crate) caches_per_server: NonZeroU32,
    pub(crate) longest_lease: Duration,
    pub(crate) clock: ClockSetting,
}

/// Call it before the log is applied, so that the relay misses no range.
pub(crate) fn start(
    leases: &Leases,
    state: SharedState,
    feed: Arc<Feed>,
    dialer: &Dialer,
    terms: Terms,
    runtimes: &Runtimes,
) -> io::Result<(Arc<RelayServer>, Arc<Relay>)> {
    let pin = move || {
        let (head, grants) = state.lock().pin();
        Some(PinnedGrants { head, grants })
    };
    let lender = Arc::new(Lender::new(Snapshots::new(pin), terms.caches_per_server));
    let granting = Arc::clone(&leases.granting);
    let threads = (available_parallelism().map_or(1, usize::from) / 2).min(MOST_RELAY_THREADS);
    let relay = Relay::start(inforce_relay::Config {
        dialer: dialer.clone(),
        nodes: Vec::new(),
        own_node: Some(OwnNode {
            name: leases.name,
            granting: granting.clone(),
            feed: feed.clone(),
        }),
        clock: MachineClock::of(terms.clock).trust(),
        longest_lease: terms.longest_lease,
        threads: NonZeroUsize::new(threads).unwrap_or(NonZeroUsize::MIN),
        lender: lender.clone(),
        runtimes: inforce_relay::Runtimes {
            leases: runtimes.vouches.clone(),
            feeds: runtimes.feeds.clone(),
        },
    })?;
    let server = RelayServer {
        credentials: dialer.credentials().clone(),
        granting,
        feed,
        lender,
        lease_runtime: runtimes.leases.clone(),
        feed_runtime: runtimes.feeds.clone(),
    };
    Ok((Arc::new(server), relay))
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
