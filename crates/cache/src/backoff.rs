//! Dialing a relay or a node that may be down, without a fleet of caches doing so in step.

use std::time::Duration;

use inforce_link::{Dialer, Link, LinkError, Purpose};
use inforce_protocol::{ASKS_WITHIN, Backoff};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::Upstream;

/// One node being down is no reason to wait before trying the next.
const FAILURES_BEFORE_BACKOFF: u32 = 2;

const LONGEST_PAUSE: Duration = Duration::from_millis(400);
const BACKOFF: Backoff = Backoff::new(Duration::from_millis(10), LONGEST_PAUSE);

/// A handshake begun during a partition may never finish, and a fresh one will once it has healed.
const DIAL_TIMEOUT: Duration = Duration::from_secs(2);

// H4: a dial to a silent machine, and the pause after it, each with the most jitter.
const _: () = assert!(
    (DIAL_TIMEOUT.as_millis() + LONGEST_PAUSE.as_millis()) * 3 / 2 <= ASKS_WITHIN.as_millis()
);

/// Enough for a handshake within a continent.
const HEDGE_AFTER: Duration = Duration::from_millis(250);

/// The nodes of the smallest cluster that survives a failure.
const PAUSES_IN_A_PASS: usize = 3;

/// Dials after a backoff that grows with the number of `failures` in a row.
pub async fn dial(
    dialer: &Dialer,
    to: &Upstream,
    purpose: Purpose,
    failures: u32,
) -> Result<Link, LinkError> {
    pause(failures).await;
    let dialing = timeout(jittered(DIAL_TIMEOUT), to.dial(dialer, purpose));
    dialing.await.unwrap_or(Err(LinkError::TimedOut))
}

/// Dials for a caller whom any node will do, so that a silent node holds up none of the others.
#[derive(Default)]
pub(crate) struct HedgedDials(JoinSet<Result<Link, LinkError>>);

impl HedgedDials {
    /// Dials at once, and waits for only [`HEDGE_AFTER`]. A dial that has not ended by then goes on,
    /// and a later call may return its link.
    pub(crate) async fn dial(
        &mut self,
        dialer: &Dialer,
        to: &Upstream,
        purpose: Purpose,
    ) -> Option<Result<Link, LinkError>> {
        let dialer = dialer.clone();
        let to = to.clone();
        self.0.spawn(async move { dial(&dialer, &to, purpose, 0).await });
        let deadline = Instant::now() + HEDGE_AFTER;
        let mut last = None;
        while !matches!(last, Some(Ok(_)))
            && let Ok(Some(ended)) = timeout_at(deadline, self.0.join_next()).await
        {
            last = ended.ok();
        }
        last
    }
}

/// Waits for a time that grows with the number of `failures` in a row.
pub async fn pause(failures: u32) {
    if failures >= FAILURES_BEFORE_BACKOFF {
        sleep(delay(failures)).await;
    }
}

/// The same between dials that go round so many `addresses`. A pass takes no longer for a longer
/// list, so dead addresses do not keep a cache from a live one, and yet no address is dialled more
/// often than a node of a small cluster.
pub(crate) async fn pause_in_a_pass(failures: u32, addresses: usize) {
    if failures >= FAILURES_BEFORE_BACKOFF {
        let share = PAUSES_IN_A_PASS as f64 / addresses.max(PAUSES_IN_A_PASS) as f64;
        sleep(delay(failures).mul_f64(share)).await;
    }
}

/// How long a [`pause`] is.
pub(crate) fn delay(failures: u32) -> Duration {
    let doublings = failures.checked_sub(FAILURES_BEFORE_BACKOFF);
    doublings.map_or(Duration::ZERO, |doublings| jittered(BACKOFF.delay(doublings)))
}

fn jittered(span: Duration) -> Duration {
    span.mul_f64(rand::random_range(1.0..1.5))
}

#[cfg(test)]
mod tests {
    use inforce_link::{Acceptor, Identity};
    use tokio::net::TcpListener;

    use super::*;
    use crate::test_authority::TestAuthority;

    #[tokio::test]
    async fn a_silent_node_holds_up_no_other_and_a_slow_one_is_not_given_up() {
        let authority = TestAuthority::new();
        let listen = async |name: &str| {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let node = format!("{name}={}", listener.local_addr().unwrap());
            (Upstream::from(node.parse::<inforce_protocol::NodeAddress>().unwrap()), listener)
        };
        let (slow, listener) = listen("slow").await;
        let (silent, _silence) = listen("silent").await;
        let acceptor = Acceptor::new(authority.issue(Identity::Node(slow.at.name)));
        let dialer =
            Dialer::new(authority.issue(Identity::Cache("web".parse().unwrap())), Vec::new());

        let mut dials = HedgedDials::default();
        assert!(dials.dial(&dialer, &slow, Purpose::Feed).await.is_none());
        let _link = acceptor.accept(listener.accept().await.unwrap().0).await.unwrap();
        let link = dials.dial(&dialer, &silent, Purpose::Feed).await.unwrap().unwrap();
        assert_eq!(link.peer_certificate().holder, Identity::Node(slow.at.name));
    }
}
