//! P3: how long a lease is.
//!
//! A lease has to last until the next one arrives, and a write may have to wait for all of it. So it lasts
//! for one turn and some *slack*, and no holder can lengthen its own by being late. Each thread of a relay
//! measures how much slack its median server needs, and the nodes name the median of those needs. A thread
//! grants the lesser of the two. A machine that stalls more than most thus makes its own checks wait, and
//! not everybody's writes.
//!
//! That would be ruinous if most machines were short of CPU time: checks that wait, and caches that move,
//! take more of it. So a need also follows the queueing of the last two rounds, and a relay tells the nodes
//! at once when it rises. A crowded fleet has long leases before its rounds have had time to lengthen.

use std::time::Duration;

use super::pace::Outlook;
use super::tuning::{
    DEFAULT_LONGEST_LEASE, HEARTBEAT, LATELY, LONGEST_WITH_TIME_HELD, SHORTEST_LEASE,
};
use crate::time::with_usable;
use crate::{MAX_CACHE_LEASE, MAX_LEASE, Moment};

/// The slack of a calm fleet, and the most that a crowded one gets.
const LEAST_SLACK: Duration = HEARTBEAT;
const MOST_SLACK: Duration = Duration::from_millis(400);

/// Slack covers so many times the median server's worst delay, and so many times the queueing.
const TIMES_WORST: f64 = 1.5;
const TIMES_QUEUEING: u32 = 4;

/// No lease tries to outlast a longer stall. A check that has met one loses little by a round trip more.
const LONGEST_STALL: Duration = Duration::from_millis(40);

/// A longer round means that machines are crowded, and that any of them may stall for several rounds.
pub(super) const CROWDED_ROUND: Duration = Duration::from_millis(20);
const ROUNDS_OF_A_STALL: u32 = 3;

/// The lowest or the highest of the values in the last one or two spells that had any.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Recent {
    values: [Option<Duration>; 2],
    since: Moment,
}

impl Recent {
    pub(crate) fn note(
        &mut self,
        now: Moment,
        spell: Duration,
        value: Duration,
        pick: fn(Duration, Duration) -> Duration,
    ) {
        if now >= self.since + spell {
            self.values = [None, self.values[0]];
            self.since = now;
        }
        self.values[0] = Some(self.values[0].map_or(value, |best| pick(best, value)));
    }

    pub(crate) fn lowest(&self) -> Duration {
        self.values.into_iter().flatten().min().unwrap_or_default()
    }

    /// The lowest, if there have been two spells.
    pub(crate) fn lasting(&self) -> Duration {
        self.values[0].min(self.values[1]).unwrap_or_default()
    }

    /// Nothing, once a whole `spell` has had no value.
    pub(crate) fn highest(&self, now: Moment, spell: Duration) -> Duration {
        let highest = self.values.into_iter().flatten().max();
        highest.filter(|_| now < self.since + 2 * spell).unwrap_or_default()
    }
}

/// The round trip to a grantor when nothing queues.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Distance(Recent);

impl Distance {
    pub(crate) fn observe(&mut self, now: Moment, round_trip: Duration) {
        self.0.note(now, LATELY, round_trip, Duration::min);
    }

    pub(crate) fn get(&self) -> Duration {
        self.0.lowest()
    }
}

/// The shortest lease that lasts from one grant to the next, for a cache at this `distance`.
pub(crate) fn least_for_cache(distance: Duration) -> Duration {
    with_usable(distance.saturating_mul(2)).saturating_add(HEARTBEAT)
}

/// A little more than the distance of a cache that needs at `least` this much.
pub(super) fn distance_of_cache(least: Duration) -> Duration {
    least.min(MAX_LEASE).saturating_sub(HEARTBEAT) / 2
}

/// A vote on the fleet's usual lease, for a server that needs at `least` this much, and this `slack`.
pub(super) fn needed_by_cache(least: Duration, slack: Duration) -> Duration {
    least.saturating_add(HEARTBEAT / 2 + slack).min(MAX_CACHE_LEASE)
}

/// How often a relay that trusts its clock renews. A long lease gains little from frequent renewals, and
/// they leave some of the `cadence` for a lone write's report.
pub(crate) fn relay_renews_every(
    longest: Duration,
    distance: Duration,
    cadence: Duration,
) -> Duration {
    let for_length = (longest + 2 * distance) / 5;
    for_length.max(cadence * 3 / 2).clamp(HEARTBEAT, SHORTEST_LEASE)
}

/// What such a relay asks for, so as to grant the `longest` that its caches get until its next renewal has
/// come. If that is late it grants less, so its caches' slack is its own too. The second round trip is for
/// a packet that is lost.
pub(crate) fn asked_by_relay(longest: Duration, distance: Duration, every: Duration) -> Duration {
    with_usable(longest + every + 2 * distance).min(MAX_LEASE)
}

/// What one of a relay's threads goes by when it gives a cache's lease its length.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Lengths {
    /// What the relay's operator allows any cache.
    longest: Duration,
    /// What the fleet's median server needs.
    usual: Duration,
    /// The least time from one of a cache's grants to the next.
    pub(super) cycle: Duration,
    /// The time in which each cache has a turn. Unlike the cycle, it owes nothing to distance.
    round: Duration,
    /// The slack that the thread's own median server needs.
    measured: Duration,
}

impl Lengths {
    pub(super) fn follow(&mut self, outlook: &Outlook, round: Duration) {
        self.longest = outlook.longest_lease;
        self.usual = outlook.fleet.usual_lease;
        self.round = round;
        self.cycle = round.max(outlook.asks_nodes.unwrap_or_default());
    }

    /// Returns the slack that the median server's `worst` delay, that of the `nodes` and the present
    /// `queueing` call for. Late nodes make every server's checks wait, so more of their delay counts.
    pub(super) fn measure(
        &mut self,
        worst: Duration,
        nodes: Duration,
        queueing: Duration,
    ) -> Duration {
        let worst = worst.min(LONGEST_STALL).max(nodes.min(DEFAULT_LONGEST_LEASE));
        let for_worst = worst.mul_f64(TIMES_WORST);
        self.measured = for_worst.max(queueing * TIMES_QUEUEING).clamp(LEAST_SLACK, MOST_SLACK);
        self.measured
    }

    /// Whether the thread needs more slack than any stall of a server calls for.
    pub(super) fn is_crowded(&self) -> bool {
        self.measured > DEFAULT_LONGEST_LEASE
    }

    /// The lease of a cache beside its relay.
    pub(super) fn common(&self) -> Duration {
        self.lasting(Duration::ZERO)
    }

    fn for_crowd(&self) -> Duration {
        self.round.saturating_sub(CROWDED_ROUND) * ROUNDS_OF_A_STALL
    }

    /// The lease that lasts from turn to turn, with `more` for distance.
    fn lasting(&self, more: Duration) -> Duration {
        let cycle = self.cycle;
        let fleets = self.usual.saturating_sub(needed_by_cache(HEARTBEAT, Duration::ZERO));
        let slack = self.measured.min(fleets).max(self.for_crowd()).clamp(LEAST_SLACK, MOST_SLACK);
        // A cache may count on only a part of the time for which its request was held, as of the rest.
        let turn = cycle.max(HEARTBEAT);
        let length = (with_usable(2 * turn + slack) - turn).saturating_add(more);
        // T7: of a long lease it counts none of that time.
        let held = if length.saturating_add(cycle) > LONGEST_WITH_TIME_HELD {
            cycle
        } else {
            Duration::ZERO
        };
        length.saturating_add(held).clamp(SHORTEST_LEASE, MAX_CACHE_LEASE)
    }

    /// The lease of a cache whose distance calls for at `least` so much, unless its length is `fixed`.
    ///
    /// One that is too far away for the longest gets the common lease: its checks wait for a round trip
    /// either way, and so at least the writes need not. So does one that `holds_up` writes, unless the
    /// operator has allowed longer leases and so chosen such waits.
    pub(super) fn allowed(
        &self,
        fixed: Option<Duration>,
        least: Duration,
        holds_up: bool,
    ) -> Duration {
        let longest = self.longest.max(self.usual.saturating_mul(2)).max(4 * self.cycle);
        let allowed = match fixed {
            Some(length) => length.min(longest),
            None if least > longest => self.common(),
            None => {
                let needed = self.lasting(least.saturating_sub(HEARTBEAT));
                needed.min(longest.max(self.common()))
            }
        };
        let is_curtailed = holds_up && self.longest <= DEFAULT_LONGEST_LEASE;
        if is_curtailed { allowed.min(self.common().max(self.usual)) } else { allowed }
    }

    /// P2: how far a cache may trail what is due, and still get leases of this `length`. A lease that an
    /// operator has made long is no reason for every write to wait long. Nor is a relay's way to the nodes,
    /// since ranges and reports do not take it.
    pub(super) fn tolerated_lag(&self, length: Duration, least: Duration) -> Duration {
        let for_turns = 4 * self.round + self.for_crowd();
        length.min(DEFAULT_LONGEST_LEASE.max(least).max(for_turns))
    }

    /// How long after a lease of this `length` the next is due, so that a cache soon notices a silent
    /// relay. A fixed one has to last for two turns, since its request was held for one, and so they come
    /// twice as often.
    pub(super) fn next_turn(&self, length: Duration, is_fixed: bool) -> Duration {
        let turns = if is_fixed { 2 } else { 1 };
        ((length / 4).max(HEARTBEAT) / turns).min(DEFAULT_LONGEST_LEASE).max(self.cycle)
    }
}
