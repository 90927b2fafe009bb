//! A feeder's part in leases that come with the feed (N5).
//!
//! The cache answers each delivery of grants with a new request. The feeder puts that request to
//! every node, and keeps their answers for the next delivery, which goes with a range if it can.

use std::time::Duration;

use crate::policy::FeedLoad;
use crate::policy::tuning::SHORTEST_ADAPTIVE;
use crate::{LeaseReply, LeaseRequest, Moment, NodeName, NodeReply};

/// Deliveries that a cache may have yet to answer. Beyond these, its requests are only reports, so
/// that no cache can flood the nodes through its feeder.
const MAX_CREDIT: u8 = 4;

/// With this many deliveries unanswered, the cache is slow or the way to it is congested, and empty
/// deliveries are spaced by [`REPROMPT`].
const WINDOW: u8 = 2;
const REPROMPT: Duration = Duration::from_millis(250);

/// A cache renews at least this often in a lease of the feeder's length. A lease that the cache has
/// lengthened is not renewed less often, or the cache would take that for delay and go on lengthening it.
const LEAST_RENEWALS: u32 = 5;

/// However often ranges go out, a cache renews at most this often in the lease that it asks for.
const MOST_RENEWALS: u32 = 20;
const LEAST_SPACING: Duration = Duration::from_millis(10);

/// The lease traffic of one feed link.
#[derive(Debug, Default)]
pub struct Relay {
    /// Each node's latest answer since the last delivery.
    grants: Vec<NodeReply>,
    /// The cache's last request, and when it came.
    last: Option<(Moment, LeaseRequest)>,
    delivered_at: Moment,
    /// The shortest lease in the last delivery that had any, or the feeder's length if that is less.
    delivered: Duration,
    prompted_at: Moment,
    credit: u8,
}

impl Relay {
    /// The cache asks. Returns what to put to every node, this one included.
    pub fn request(
        &mut self,
        now: Moment,
        request: LeaseRequest,
        load: FeedLoad,
    ) -> Option<LeaseRequest> {
        self.credit = self.credit.checked_sub(1)?;
        self.last = Some((now, request));
        self.repeat(now, load)
    }

    /// The last request again, at the length that `load` calls for, unless the cache has fallen silent.
    ///
    /// This gets a long lease to the cache ahead of a large range, without a round trip to the
    /// cache. It is safe because any message may be repeated, and a reply states its own length.
    pub fn repeat(&self, now: Moment, load: FeedLoad) -> Option<LeaseRequest> {
        let (came, mut request) = self.last?;
        let age = now.since(came);
        request.health.unheard_for = request.health.unheard_for.saturating_add(age);
        (age <= 2 * self.heartbeat().max(load.round)).then(|| load.lengthen(request))
    }

    /// The node that proved to be `node` has answered. The cache takes the feeder's word for that.
    pub fn answer(&mut self, node: NodeName, reply: LeaseReply) {
        self.grants.retain(|earlier| earlier.node != node);
        self.grants.push(NodeReply { node, reply });
    }

    /// When to [`deliver`](Self::deliver) if no range goes out before.
    pub fn next_heartbeat(&self) -> Moment {
        self.delivered_at + self.heartbeat()
    }

    /// The answers to send, if they are due: ahead of a range that is going out, or as a heartbeat.
    /// Send them even if there are none, since they prompt the next request.
    pub fn deliver(
        &mut self,
        now: Moment,
        load: FeedLoad,
        with_range: bool,
    ) -> Option<Vec<NodeReply>> {
        let spaced = now.since(self.delivered_at) >= self.least_spacing();
        if !(with_range && (spaced || load.burst)) && now < self.next_heartbeat() {
            return None;
        }
        self.delivered_at = now;
        if self.grants.is_empty() && self.credit >= WINDOW && now < self.prompted_at + REPROMPT {
            return None;
        }
        self.prompted_at = now;
        self.credit = (self.credit + 1).min(MAX_CREDIT);
        let shortest = self.grants.iter().map(|it| it.reply.length.get()).min();
        self.delivered = shortest.unwrap_or(self.delivered).min(load.length());
        let room = Vec::with_capacity(self.grants.len());
        Some(std::mem::replace(&mut self.grants, room))
    }

    /// How long grants wait for a range before they go alone.
    fn heartbeat(&self) -> Duration {
        (self.delivered.max(SHORTEST_ADAPTIVE) / LEAST_RENEWALS).max(self.least_spacing())
    }

    fn least_spacing(&self) -> Duration {
        let asked = self.last.map_or(Duration::ZERO, |(_, request)| request.length.get());
        (asked / MOST_RENEWALS).max(LEAST_SPACING)
    }
}
