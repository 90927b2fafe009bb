//! Decides when a write should leave its node early, and go to the next under the same key.
//!
//! A late reply alone says nothing, since the whole fleet may be slow, and sending every late write
//! twice would then double the load. So the client asks whether the node is alive at all.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use reqwest::Url;
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep, timeout};

/// A larger request costs too much to send again on a suspicion.
pub(super) const MAX_HEDGED_BYTES: usize = 64 << 10;

const PROBE_AFTER: Duration = Duration::from_millis(100);
const PROBE_TIMEOUT: Duration = Duration::from_millis(150);

/// Shared by all of a client's writes, so that there is one probe at a time.
pub(super) struct Hedging {
    /// With connections of its own, on which no probe queues behind writes.
    http: reqwest::Client,
    next_probe: Mutex<Instant>,
    replies: AtomicU64,
    /// The last value of the client's `preferred` whose node was found silent.
    silent: watch::Sender<Option<usize>>,
}

impl Hedging {
    pub(super) fn new(http: reqwest::Client) -> Self {
        let (replies, silent) = Default::default();
        Self { http, next_probe: Instant::now().into(), replies, silent }
    }

    /// A node that replies to some writes is alive, however busy.
    pub(super) fn note_reply(&self) {
        self.replies.fetch_add(1, Relaxed);
    }

    /// Returns once `node`, modulo the number of `nodes`, is silent while the next is not. If both
    /// are, then the fault is more likely the client's or its network's.
    pub(super) async fn until_silent(&self, nodes: &[Url], node: usize) {
        let url = |node: usize| &nodes[node % nodes.len()];
        let probing = async {
            loop {
                let replies = self.replies.load(Relaxed);
                let is_quiet = || self.replies.load(Relaxed) == replies;
                sleep(PROBE_AFTER).await;
                let Ok(mut next_probe) = self.next_probe.try_lock() else { continue };
                if Instant::now() < *next_probe || !is_quiet() {
                    continue;
                }
                *next_probe = Instant::now() + PROBE_AFTER;
                if !self.is_alive(url(node)).await
                    && self.is_alive(url(node + 1)).await
                    && is_quiet()
                {
                    return self.silent.send_modify(|silent| *silent = Some(node).max(*silent));
                }
            }
        };
        let mut silent = self.silent.subscribe();
        tokio::select! {
            () = probing => {}
            _ = silent.wait_for(|&silent| silent == Some(node)) => {}
        }
    }

    async fn is_alive(&self, node: &Url) -> bool {
        let mut url = node.clone();
        url.set_path("/healthz");
        matches!(timeout(PROBE_TIMEOUT, self.http.get(url).send()).await, Ok(Ok(_)))
    }
}
