//! Dialing a node that may be down, without a fleet of caches doing so in step.

use std::time::Duration;

use inforce_link::{Dialer, Link, LinkError, Purpose};
use inforce_protocol::{Backoff, NodeAddress};
use tokio::time::{sleep, timeout};

/// One node being down is no reason to wait before trying the next.
pub(crate) const FAILURES_BEFORE_BACKOFF: u32 = 2;

const BACKOFF: Backoff = Backoff::new(Duration::from_millis(10), Duration::from_millis(400));

/// A handshake begun during a partition may never finish, and a fresh one will once it has healed.
const DIAL_TIMEOUT: Duration = Duration::from_secs(2);

/// Dials after a backoff that grows with the number of `failures` in a row.
pub(crate) async fn dial(
    dialer: &Dialer,
    node: &NodeAddress,
    purpose: Purpose,
    failures: u32,
) -> Result<Link, LinkError> {
    if let Some(doublings) = failures.checked_sub(FAILURES_BEFORE_BACKOFF) {
        sleep(jittered(BACKOFF.delay(doublings))).await;
    }
    let dialing = timeout(jittered(DIAL_TIMEOUT), dialer.dial(node, purpose));
    dialing.await.unwrap_or(Err(LinkError::TimedOut))
}

fn jittered(span: Duration) -> Duration {
    span.mul_f64(rand::random_range(1.0..1.5))
}
