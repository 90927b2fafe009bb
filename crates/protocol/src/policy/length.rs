//! How long a lease a cache asks for, and when it stops relying on its feed for renewals.
//!
//! Like TCP's retransmission timeout, the length follows what is measured: it is twice the age that
//! the cache's lease has lately reached before a renewal replaced it.

use std::time::Duration;

use super::tuning::{
    LENGTH_DECAY, LONGEST_ADAPTIVE, QUIET_FEED, RESCUE_AGAIN, RESCUE_ONE_IN, SAFETY_FACTOR,
    SHORTEST_ADAPTIVE, Scale,
};
use crate::{LeaseLength, Moment, Position};

/// The lease length of one incarnation that was given no fixed one.
#[derive(Debug)]
pub(crate) struct AdaptiveLength {
    /// The length that recent renewals call for. It rises at once and decays slowly.
    estimate: Duration,
    estimated_at: Moment,
    /// The most that the estimate may be, and until when. One stall delays several renewals.
    ceiling: (Duration, Moment),
    /// When the newest request that a majority has answered was sent.
    renewed: Option<Moment>,
    /// What a majority last granted, which is more than was asked for if the nodes are busy.
    granted: Duration,
    /// Until then the feed is trusted to bring the next renewal.
    riding_until: Moment,
    /// The earliest time for the next rescue, and the position that the last one reported.
    last_rescue: (Moment, Position),
    /// When the feed was last given up on, until a majority has answered that rescue.
    unanswered_rescue: Option<Moment>,
}

impl AdaptiveLength {
    /// Starts long, since a cache knows nothing yet of the load that it has started into.
    pub(crate) fn new(now: Moment) -> Self {
        Self {
            estimate: LeaseLength::DEFAULT.get(),
            estimated_at: now,
            ceiling: Default::default(),
            renewed: None,
            granted: Duration::ZERO,
            riding_until: Moment::ZERO,
            last_rescue: (now, Position::ZERO),
            unanswered_rescue: None,
        }
    }

    /// What to ask for through the feeder.
    pub(crate) fn relayed(&self, now: Moment) -> LeaseLength {
        LeaseLength::clamped(self.allowing_for(now))
    }

    /// What to ask the nodes for directly. The feed may be late for the very load that it warned of.
    /// A little less than was last granted, or a cache whose feed brings no grants would keep that for ever.
    pub(crate) fn direct(&self, now: Moment) -> LeaseLength {
        LeaseLength::clamped(self.allowing_for(now).max(self.granted * 15 / 16))
    }

    pub(crate) fn scale(&self) -> Scale {
        Scale::adaptive(self.in_use())
    }

    /// Notes that a majority has answered a request that was `sent` then. An answer that withholds
    /// the lease counts too, since a longer lease is no cure for that.
    pub(crate) fn renewed(&mut self, now: Moment, sent: Moment, granted: Option<LeaseLength>) {
        if sent <= self.renewed.unwrap_or_default() {
            return;
        }
        let decay = now.since(self.estimated_at).div_duration_f64(LENGTH_DECAY).min(0.5);
        let decayed = self.estimate.mul_f64(1.0 - decay).max(SHORTEST_ADAPTIVE);
        if now >= self.ceiling.1 {
            self.ceiling = (self.in_use() * 2, now + self.in_use());
        }
        self.estimate = decayed.max(self.needed(now).min(self.ceiling.0));
        self.estimated_at = now;
        self.renewed = Some(sent);
        self.unanswered_rescue.take_if(|at| *at <= sent);
        self.granted = granted.map_or(Duration::ZERO, LeaseLength::get);
    }

    /// The feed has brought a majority's leases.
    pub(crate) fn ride(&mut self, now: Moment) {
        self.riding_until = now + QUIET_FEED.at(self.scale());
    }

    pub(crate) fn riding_until(&self) -> Moment {
        self.riding_until
    }

    /// When to ask the nodes directly, unless the `deadline` moves first. A cache that was refused
    /// for being behind asks again as soon as it has `caught_up` beyond its last rescue.
    pub(crate) fn rescue_at(&self, deadline: Moment, caught_up: Option<Position>) -> Moment {
        let (not_before, reported) = self.last_rescue;
        let not_before =
            self.unanswered_rescue.map_or(not_before, |at| not_before.max(at + RESCUE_AGAIN));
        let urgent = deadline - self.in_use() / RESCUE_ONE_IN;
        if caught_up > Some(reported) { urgent } else { urgent.max(not_before) }
    }

    /// The nodes are being asked directly. Returns whether the feed was trusted until now.
    pub(crate) fn rescue(&mut self, now: Moment, applied: Position) -> bool {
        self.last_rescue = (now + self.direct(now).get() / 2, applied);
        let was_riding = now < std::mem::take(&mut self.riding_until);
        self.unanswered_rescue = was_riding.then_some(now);
        was_riding
    }

    /// The earliest time for another rescue.
    pub(crate) fn next_rescue(&self) -> Moment {
        self.last_rescue.0
    }

    fn in_use(&self) -> Duration {
        self.estimate.max(self.granted)
    }

    /// A renewal that is overdue counts at once, before it has arrived.
    fn allowing_for(&self, now: Moment) -> Duration {
        self.estimate.max(self.needed(now))
    }

    /// What the present lease's age calls for. One delay at most doubles the length, since a single
    /// long stall says little about the next second.
    fn needed(&self, now: Moment) -> Duration {
        let age = self.renewed.map_or(Duration::ZERO, |sent| now.since(sent));
        let needed = (age * SAFETY_FACTOR).min(self.in_use() * 2).min(LONGEST_ADAPTIVE);
        // A lease that the nodes have lengthened is also renewed less often, which is no delay.
        if needed > self.granted { needed } else { Duration::ZERO }
    }
}
