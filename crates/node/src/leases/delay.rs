//! Measures this node's delay, and hands the leadership over if that makes it a slow node.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use inforce_feed::clock;
use inforce_log::Log;
use inforce_relay::Relay;
use tokio::time::{Instant, sleep, timeout};

use super::Leases;

const POLL: Duration = Duration::from_millis(100);

/// A node must have been slow for this long, since a change of leader holds writes up too.
const PATIENCE: Duration = Duration::from_secs(2);

/// If it is the leading that makes a node slow, the leadership must not keep going round.
const HAND_OVER_EVERY: Duration = Duration::from_secs(60);

/// Run this on the feeds' threads, so that a backlog there counts as delay.
pub(crate) async fn probe_peers(leases: Arc<Leases>, relay: Arc<Relay>) -> Infallible {
    loop {
        let due = leases.meter.lock().next_probe();
        sleep(due.since(clock::now())).await;
        let probe = leases.meter.lock().probe(clock::now());
        leases.cluster.outbox.probe(probe);
        let slow = leases.meter.lock().is_slow();
        if leases.slow.swap(slow, Ordering::Relaxed) != slow {
            relay.set_slow(slow);
            tracing::info!(slow, delay = ?leases.delay(), "compared with the other nodes");
        }
    }
}

/// Every commit waits for the leader, whereas a slow follower is outvoted.
pub(crate) async fn step_down_when_slow(log: Log, leases: Arc<Leases>) -> Infallible {
    let step_down = || async {
        let outcome = log.step_down().await;
        tracing::warn!(delay = ?leases.delay(), ?outcome, "too slow to lead, so handing over");
        outcome.is_ok()
    };
    relieve(|| leases.is_slow(), || log.status().holds_term(), || log.barrier(), step_down).await
}

/// `step_down` says whether it has handed over.
async fn relieve<C: Future, S: Future<Output = bool>>(
    is_slow: impl Fn() -> bool,
    leads: impl Fn() -> bool,
    commit: impl Fn() -> C,
    step_down: impl Fn() -> S,
) -> Infallible {
    let mut quick_at = Instant::now();
    let mut stays_until = Instant::now();
    loop {
        sleep(POLL).await;
        if !is_slow() {
            quick_at = Instant::now();
            continue;
        }
        let is_due = if !leads() {
            false
        } else if Instant::now() < stays_until {
            // A leader that can commit nothing must not stay, however lately it has handed over.
            timeout(PATIENCE, commit()).await.is_err() && is_slow()
        } else {
            quick_at.elapsed() >= PATIENCE
        };
        if is_due {
            if step_down().await {
                stays_until = Instant::now() + HAND_OVER_EVERY;
            }
            sleep(PATIENCE).await;
            quick_at = Instant::now();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    /// The seconds of its first 70 at which a node steps down, if it is always slow and leads again
    /// at once.
    async fn hand_overs(commit_time: Duration) -> Vec<u64> {
        let began = Instant::now();
        let times = RefCell::new(Vec::new());
        let step_down = || async {
            times.borrow_mut().push(began.elapsed().as_secs());
            true
        };
        let relieving = relieve(|| true, || true, || sleep(commit_time), step_down);
        timeout(Duration::from_secs(70), relieving).await.unwrap_err();
        times.take()
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_leader_hands_over_once_a_minute_unless_it_can_commit_nothing() {
        assert_eq!(hand_overs(Duration::from_millis(200)).await, [2, 62]);
        assert_eq!(hand_overs(Duration::from_secs(5)).await[..2], [2, 6]);
    }
}
