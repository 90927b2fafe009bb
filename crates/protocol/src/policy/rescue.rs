//! When a cache stops waiting for its feed to bring a renewal, and asks the nodes directly.

use std::time::Duration;

use super::length::LeaseBackoff;
use super::tuning::QUIET_FEED;
use crate::{Moment, Position};

/// A cache asks directly once one part in this many of its lease is left.
const LEFT_ONE_IN: u32 = 5;

/// A first rescue that no majority has answered is repeated after this long. Any sooner,
/// and a whole fleet would add to the queue that it is waiting in.
const REPEAT_AFTER: Duration = Duration::from_millis(250);

/// The timer of one incarnation's rescues.
#[derive(Clone, Debug, Default)]
pub(crate) struct Rescues {
    /// Until then the feed is trusted to bring the next renewal.
    pub(crate) feed_trusted_until: Moment,
    /// The earliest time for another rescue.
    pub(crate) not_before: Moment,
    /// The position that the last rescue reported.
    reported: Position,
    /// When the feed was last given up on, until a majority has answered that rescue.
    unanswered: Option<Moment>,
}

impl Rescues {
    /// The feed has brought a majority's leases.
    pub(crate) fn trust_feed(&mut self, now: Moment, length: &LeaseBackoff) {
        self.feed_trusted_until = now + QUIET_FEED.at(length.scale());
    }

    /// A majority has answered a request that was `sent` then.
    pub(crate) fn answered(&mut self, sent: Moment) {
        self.unanswered.take_if(|at| *at <= sent);
    }

    /// When to ask, unless the `deadline` moves first. A cache that was refused for being behind
    /// asks again as soon as it has `caught_up` beyond its last rescue.
    pub(crate) fn due(
        &self,
        deadline: Moment,
        length: &LeaseBackoff,
        caught_up: Option<Position>,
    ) -> Moment {
        let urgent = deadline - length.in_use() / LEFT_ONE_IN;
        if caught_up > Some(self.reported) {
            return urgent;
        }
        let repeat = self.unanswered.map_or(Moment::ZERO, |at| at + REPEAT_AFTER);
        urgent.max(self.not_before).max(repeat)
    }

    /// The nodes are being asked. Returns whether the feed was trusted until now.
    pub(crate) fn begin(&mut self, now: Moment, length: &LeaseBackoff, applied: Position) -> bool {
        self.not_before = now + length.ask(now).get() / 2;
        self.reported = applied;
        let was_trusted = now < std::mem::take(&mut self.feed_trusted_until);
        self.unanswered = was_trusted.then_some(now);
        was_trusted
    }
}
