//! What the nodes have said of holds, and the writes that wait for those that they took away (L6).

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::time::Duration;

use inforce_audit::TrailInput;
use inforce_feed::clock;
use inforce_protocol::node::{CLOSING_FOR, Closed};
use inforce_protocol::{AgentId, Blame, CacheName, Leftover, NodeHolds, Position};
use inforce_scim::Id;
use inforce_state::OnRecord;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until, timeout_at};

use super::Leases;
use super::latest_writes::{Cause, LatestWrites};

/// From a write's commit. With the wait for its receipt, that stays within promise 5's 2 s.
pub(crate) const HOLDS_TIMEOUT: Duration = Duration::from_millis(1_700);

/// A later vouch may bring another majority, and no write without holds is to pay for announcing that.
const VOUCH_POLL: Duration = Duration::from_millis(10);

/// What writes and the log know of holds. In a fleet without any, writes take no lock for that.
#[derive(Default)]
pub(super) struct HoldSignals {
    /// Whether any node has ever known of a cache with holds.
    are_known: AtomicBool,
    /// Whether this one knows of a cache that has some, or may have missed one.
    may_have_holders: AtomicBool,
    /// As far as this node has applied the log.
    on_record: Mutex<OnRecord>,
    latest: Mutex<LatestWrites>,
    news: Notify,
}

impl HoldSignals {
    pub(super) fn note(&self, news: &NodeHolds, is_own: bool) {
        let has_revoked = !news.sums.is_empty() || !news.leftovers.is_empty();
        if news.has_holders || has_revoked || !news.unheard.is_empty() || !news.missing.is_empty() {
            self.are_known.store(true, Release);
        }
        if is_own {
            self.may_have_holders.store(news.has_holders || news.is_unsure(), Relaxed);
        }
        self.news.notify_waiters();
    }
}

impl Leases {
    /// Whether a cache may have holds, and so needs each entry's delta apart (L3).
    pub(crate) fn may_have_holders(&self) -> bool {
        self.cluster.holds.may_have_holders.load(Relaxed)
    }

    /// L8: call it before [`Self::advance`], with the record at the new position.
    pub(crate) fn follow_record(&self, record: &OnRecord) {
        let earlier = std::mem::replace(&mut *self.cluster.holds.on_record.lock(), record.clone());
        let changes = record.changes_since(&earlier);
        if !changes.is_empty() {
            self.cluster.holds.are_known.store(true, Release);
            self.granting.update(|grantor, _| {
                changes.into_iter().for_each(|(agent, is_on)| grantor.note_record(agent, is_on));
            });
        }
    }

    pub(crate) fn on_record(&self) -> OnRecord {
        self.cluster.holds.on_record.lock().clone()
    }

    /// L8: the agents on record that this node has not heard of lately.
    pub(crate) fn missing(&self) -> Vec<(CacheName, AgentId)> {
        let missing = self.granting.update(|grantor, now| grantor.missing(now).clone());
        self.on_record().agents().filter(|(_, agent)| missing.contains(agent)).collect()
    }

    /// Call it before [`Self::advance`], with the `events` up to the new position.
    pub(crate) fn note_writes(&self, events: &[TrailInput]) {
        if self.cluster.holds.are_known.load(Acquire) {
            self.cluster.holds.latest.lock().note(Instant::now().into_std(), events);
        }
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
        let unheard = closed.unheard.max(closed.is_unsure.into());
        let missing = closed.missing.saturating_sub(unheard - closed.unheard);
        Some(Closed { unheard, missing, ..closed })
    }

    /// L6: the latest entries up to `position` that changed a fact for this `resource` of a provider's.
    /// Its request has no key to tell a resend by, and may take several entries.
    pub(crate) fn provisions_upto(&self, resource: Id, position: Position) -> Vec<Position> {
        let now = Instant::now().into_std();
        self.cluster.holds.latest.lock().provisions_upto(now, resource, position)
    }

    /// L7: the sessions that entries before `position` have taken away, and that still have time to close.
    pub(crate) fn closing_before(&self, position: Position) -> Vec<(Cause, u32)> {
        if !self.cluster.holds.are_known.load(Acquire) {
            return Vec::new();
        }
        let closing = self.cluster.tally.lock().closing_before(position);
        let latest = self.cluster.holds.latest.lock();
        let cause = |Blame { after, upto }| match after.next() == upto {
            true => latest.cause_at(upto),
            false => Cause::Unknown,
        };
        closing.into_iter().map(|(blame, sessions)| (cause(blame), sessions)).collect()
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
