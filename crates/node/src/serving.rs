//! Starts what serves relays from this node's leases and state, and the relay inside the node.

use std::io::{self, Write};
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::Path;
use std::sync::Arc;
use std::thread::available_parallelism;
use std::time::Duration;

use inforce_feed::{Batcher, Feed, Lender, PinnedState, RelayServer, Snapshots};
use inforce_index::machine::MachineClock;
use inforce_ledger::Pin;
use inforce_link::Dialer;
use inforce_protocol::{ClockSetting, Head, ServerScope};
use inforce_relay::{OwnNode, Relay};

use crate::leases::{Leases, probe_peers};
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

/// What takes the links of relays, and of caches.
pub(crate) struct Served {
    pub(crate) relays: Arc<RelayServer>,
    pub(crate) relay: Arc<Relay>,
}

/// Both have the log from the batcher, which keeps its last ranges in the directory `data`.
pub(crate) fn start(
    data: &Path,
    leases: &Arc<Leases>,
    state: &SharedState,
    dialer: &Dialer,
    terms: Terms,
    runtimes: &Runtimes,
) -> io::Result<(Served, Batcher)> {
    let (feed, batcher) = Feed::start(data, leases.granting.clone())?;
    let state = Arc::clone(state);
    let pin = move || {
        let (head, grants) = state.lock().pin();
        Some(PinnedGrants { head, grants })
    };
    let lender = Arc::new(Lender::new(Snapshots::new(pin), terms.caches_per_server));
    let granting = Arc::clone(&leases.granting);
    let threads = (available_parallelism().map_or(1, usize::from) / 2).min(MOST_RELAY_THREADS);
    let stating = Arc::clone(leases);
    let relay = Relay::start(inforce_relay::Config {
        dialer: dialer.clone(),
        nodes: Vec::new(),
        own_node: Some(OwnNode {
            name: leases.name,
            granting: granting.clone(),
            feed: feed.clone(),
            state: Arc::new(move || stating.statement()),
        }),
        clock: MachineClock::of(terms.clock).trust(),
        longest_lease: terms.longest_lease,
        threads: NonZeroUsize::new(threads).unwrap_or(NonZeroUsize::MIN),
        lender: lender.clone(),
        runtimes: inforce_relay::Runtimes {
            leases: runtimes.leases.clone(),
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
    runtimes.feeds.spawn(probe_peers(leases.clone(), relay.clone()));
    Ok((Served { relays: Arc::new(server), relay }, batcher))
}

struct PinnedGrants {
    head: Head,
    grants: Pin,
}

impl PinnedState for PinnedGrants {
    fn head(&self) -> Head {
        self.head.clone()
    }

    fn write(self: Box<Self>, scope: Option<&ServerScope>, out: &mut dyn Write) -> io::Result<()> {
        self.grants.write_snapshot_for(scope, out)
    }
}
