//! How long a lease is.
//!
//! A lease has to last until the next one arrives. The feeder knows how long that takes, because it
//! paces the renewals of all its subscribers, so **the feeder sets the length** ([`FeedLoad`]). That
//! gives every cache the same, from its first relayed lease on, and no cache's stall changes it.
//!
//! A cache asks for more only while its own renewal is slow, as TCP backs off after a timeout
//! ([`LeaseBackoff`]). That covers distance, and ends with the first renewal that is quick.

use std::time::Duration;

use super::tuning::{LONGEST_ADAPTIVE, SHORTEST_ADAPTIVE, Scale};
use crate::{LeaseLength, LeaseRequest, Moment, Renewal};

/// A grant waits one round for its turn, and has to last for another. A cache relies on two thirds
/// of a lease before it asks the nodes directly, and the rest is for jitter.
const ROUNDS: u32 = 4;

/// The same ahead of a burst, whose bytes hold up the grants behind them.
const ROUNDS_IN_A_BURST: u32 = 12;
const LEAST_IN_A_BURST: Duration = Duration::from_millis(500);

/// A request takes as long as the last one has, and its lease must last for as long again.
pub(super) const BACKOFF_FACTOR: u32 = 3;

/// How busy a feeder is.
#[derive(Clone, Copy, Debug, Default)]
pub struct FeedLoad {
    /// The time in which each of its subscribers has one turn.
    pub round: Duration,
    /// Whether a large range is about to go out, or is not yet in force.
    pub burst: bool,
}

impl FeedLoad {
    /// The length of its subscribers' leases.
    pub(crate) fn length(self) -> Duration {
        let needed = if self.burst {
            (self.round * ROUNDS_IN_A_BURST).max(LEAST_IN_A_BURST)
        } else {
            self.round * ROUNDS
        };
        needed.min(LONGEST_ADAPTIVE)
    }

    /// The request to put to the grantors in place of a cache's own. A fixed length stays as it is.
    pub fn lengthen(self, asked: LeaseRequest) -> LeaseRequest {
        let least =
            if asked.health.renewal == Renewal::Fixed { Duration::ZERO } else { self.length() };
        LeaseRequest { length: LeaseLength::clamped(asked.length.get().max(least)), ..asked }
    }
}

/// What an incarnation asks for, if it was given no fixed length.
#[derive(Clone, Debug, Default)]
pub(crate) struct LeaseBackoff {
    /// When the newest request that a majority has answered was sent.
    renewed: Option<Moment>,
    /// What that majority granted.
    granted: Duration,
    /// The round trip to most nodes, if the cache is distant.
    pub(crate) distance: Option<Duration>,
}

impl LeaseBackoff {
    /// What to ask for now: enough for renewals as slow as the last, but at most double. A distant
    /// cache knows what it needs, and would spend several round trips on doubling up to that.
    pub(crate) fn ask(&self, now: Moment) -> LeaseLength {
        let age = self.renewed.map_or(Duration::ZERO, |sent| now.since(sent));
        let needed = (age * BACKOFF_FACTOR).min(self.in_use() * 2);
        let needed = needed.max(self.distance.unwrap_or_default() * BACKOFF_FACTOR);
        LeaseLength::clamped(needed.clamp(SHORTEST_ADAPTIVE, LONGEST_ADAPTIVE))
    }

    /// Notes that a majority has answered a request that was `sent` then. An answer that withholds
    /// the lease counts too, since a longer lease is no cure for that.
    pub(crate) fn renewed(&mut self, sent: Moment, granted: Option<LeaseLength>) {
        if sent > self.renewed.unwrap_or_default() {
            self.renewed = Some(sent);
            self.granted = granted.map_or(Duration::ZERO, LeaseLength::get);
        }
    }

    /// The length of the leases that the cache holds, or is about to.
    pub(crate) fn in_use(&self) -> Duration {
        self.granted.max(SHORTEST_ADAPTIVE)
    }

    pub(crate) fn scale(&self) -> Scale {
        Scale::adaptive(self.granted)
    }
}
