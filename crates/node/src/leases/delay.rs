//! Measures this node's delay, and hands the leadership over if that makes it a slow node.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use inforce_log::Log;
use tokio::time::{Instant, sleep};

use super::Leases;
use crate::clock;

const POLL: Duration = Duration::from_millis(100);

/// A node must have been slow for this long, since a change of leader holds writes up too.
const PATIENCE: Duration = Duration::from_secs(2);

/// If it is the leading that makes a node slow, the leadership must not keep going round.
const HAND_OVER_EVERY: Duration = Duration::from_secs(60);

/// Run this on the feeds' threads, so that a backlog there counts as delay.
pub(super) async fn probe_peers(leases: Arc<Leases>) -> Infallible {
    loop {
        let due = leases.meter.lock().next_probe();
        sleep(due.since(clock::now())).await;
        let probe = leases.meter.lock().probe(clock::now());
        leases.outbox.probe(probe);
        let slow = leases.meter.lock().is_slow();
        leases.grantor.lock().set_slow(slow);
        if leases.slow.swap(slow, Ordering::Relaxed) != slow {
            tracing::info!(slow, delay = ?leases.delay(), "compared with the other nodes");
        }
    }
}

/// Every commit waits for the leader, whereas a slow follower is outvoted.
pub(crate) async fn step_down_when_slow(log: Log, leases: Arc<Leases>) -> Infallible {
    let mut quick_at = Instant::now();
    loop {
        sleep(POLL).await;
        if !leases.is_slow() {
            quick_at = Instant::now();
        } else if quick_at.elapsed() >= PATIENCE && log.status().holds_term() {
            let outcome = log.step_down().await;
            tracing::warn!(delay = ?leases.delay(), ?outcome, "too slow to lead, so handing over");
            sleep(if outcome.is_ok() { HAND_OVER_EVERY } else { PATIENCE }).await;
            quick_at = Instant::now();
        }
    }
}
