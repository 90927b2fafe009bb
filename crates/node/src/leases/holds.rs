//! What the nodes have said of holds, and the writes that wait for those that they took away (L6).

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::time::Duration;

use inforce_feed::clock;
use inforce_protocol::node::{CLOSING_FOR, Closed};
use inforce_protocol::{Leftover, NodeHolds, Position};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until, timeout_at};

use super::Leases;

/// From a write's commit. With the wait for its receipt, that stays within promise 5's 2 s.
pub(crate) const HOLDS_TIMEOUT: Duration = Duration::from_millis(1_700);

/// A later vouch may bring another majority, and no write without holds is to pay for announcing that.
const VOUCH_POLL: Duration = Duration::from_millis(10);

/// Lets writes and the log know of holds without taking a lock.
#[derive(Default)]
pub(super) struct HoldSignals {
    /// Whether any node has ever known of a cache with holds.
    are_known: AtomicBool,
    /// Whether this one knows of a cache that has some.
    has_holders: AtomicBool,
    news: Notify,
}

impl HoldSignals {
    pub(super) fn note(&self, news: &NodeHolds, is_own: bool) {
        let has_revoked = !news.sums.is_empty() || !news.leftovers.is_empty();
        if news.has_holders || has_revoked || !news.unheard.is_empty() {
            self.are_known.store(true, Release);
        }
        if is_own {
            self.has_holders.store(news.has_holders, Relaxed);
        }
        self.news.notify_waiters();
    }
}

impl Leases {
    /// Whether some cache has holds, and so needs each entry's delta apart (L3).
    pub(crate) fn has_holders(&self) -> bool {
        self.cluster.holds.has_holders.load(Relaxed)
    }

    /// What became of the holds that `position` took away, once none is closing or at the `deadline`.
    /// The position must be in force. A node that hears no majority by then cannot tell.
    ///
    /// If the nodes are unsure, a server counts as unheard, unless none is known to have had holds.
    pub(crate) async fn await_holds(
        &self,
        position: Position,
        deadline: Instant,
    ) -> Option<Closed> {
        if !self.cluster.holds.are_known.load(Acquire) {
            let closed = self.cluster.tally.lock().closed_by(position);
            return closed.or(Some(Closed { is_unsure: true, ..Closed::default() }));
        }
        let closed = Box::pin(self.await_closing(position, deadline)).await?;
        Some(Closed { unheard: closed.unheard.max(closed.is_unsure.into()), ..closed })
    }

    /// Waits likewise for the holds that any earlier position took away.
    pub(crate) async fn await_earlier_holds(&self, position: Position, deadline: Instant) {
        if self.cluster.holds.are_known.load(Acquire) {
            let open = self.cluster.tally.lock().open_before(position);
            for earlier in open {
                Box::pin(self.await_closing(earlier, deadline)).await;
            }
        }
    }

    /// L7: the sessions that should have ended before `position`, and may not have.
    pub(crate) fn left_over(&self, position: Position) -> Vec<Leftover> {
        match self.cluster.holds.are_known.load(Acquire) {
            true => self.cluster.tally.lock().closings.left_over(clock::now(), position),
            false => Vec::new(),
        }
    }

    /// A server whose scope has just changed has left, and so is unheard (O2).
    /// This gives its sessions all the time that any can have.
    pub(crate) async fn await_rescoped_holds(&self, deadline: Instant) {
        let has_scopes = !self.cluster.membership.borrow().scopes.is_empty();
        if has_scopes {
            Box::pin(sleep_until(deadline.min(Instant::now() + CLOSING_FOR))).await;
        }
    }

    async fn await_closing(&self, position: Position, deadline: Instant) -> Option<Closed> {
        // The node that is unsure may only have been among the first to vouch.
        let sure_by = Instant::now() + VOUCH_POLL;
        loop {
            let news = self.cluster.holds.news.notified();
            let closed = self.cluster.tally.lock().closed_by(position);
            let now = Instant::now();
            let is_final = |it: Closed| !it.is_closing && (!it.is_unsure || now >= sure_by);
            if closed.is_some_and(is_final) || now >= deadline {
                return closed;
            }
            _ = timeout_at(deadline.min(now + VOUCH_POLL), news).await;
        }
    }
}
