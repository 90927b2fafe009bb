//! P3: how long a lease is.
//!
//! A lease has to last until the next one arrives, and a write may have to wait for all of it. So each
//! holder measures how late its own renewals have lately been, and asks for enough to cover twice that.
//! The grantor adds what it knows of its own round, and keeps any one server from asking for much more
//! than the fleet needs.

use std::time::Duration;

use super::tuning::{
    DEFAULT_LONGEST_LEASE, HEARTBEAT, LONGEST_WITH_TIME_HELD, RELAY_RENEWS_EVERY, SHORTEST_LEASE,
};
use crate::time::with_usable;
use crate::{MAX_CACHE_LEASE, MAX_LEASE, Moment};

/// The most that a cache asks for by itself.
const LONGEST_ADAPTIVE: Duration = Duration::from_millis(1_500);

/// However long its lease, a cache has a turn this often, and so notices that its relay is silent.
const RAREST_TURN: Duration = Duration::from_millis(100);

/// A delay fades from memory in this time.
const DELAY_FADES_IN: Duration = Duration::from_secs(20);

/// A renewal that is later than this, beyond its distance, met an outage. Longer leases are no cure for those.
const OUTAGE: Duration = Duration::from_millis(100);

/// The quickest round trip is that of the last one or two such spells.
const DISTANCE_SPELL: Duration = Duration::from_secs(2);

/// The same for the longest lease. Every cache renews at least once in such a spell.
const LONGEST_SPELL: Duration = Duration::from_millis(500);

/// A relay tells the nodes of a move well within this.
const USUAL_SPELL: Duration = Duration::from_millis(150);

/// What a relay's lease leaves for a stall on its way to the nodes, until it has seen a longer one.
const RELAY_SLACK: Duration = Duration::from_millis(40);

/// A longer round means that machines are crowded, and that any of them may stall for several rounds.
const CROWDED_ROUND: Duration = Duration::from_millis(20);

/// A lease has so many times the crowded part of a round added, up to a limit.
const ROUNDS_OF_A_STALL: u32 = 3;
const MOST_FOR_A_STALL: Duration = Duration::from_millis(300);

/// The lowest or the highest of the values in the last one or two spells that had any.
#[derive(Clone, Copy, Debug, Default)]
struct Recent {
    values: [Option<Duration>; 2],
    since: Moment,
}

impl Recent {
    fn note(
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

    fn get(&self, pick: fn(Duration, Duration) -> Duration) -> Duration {
        self.values.into_iter().flatten().reduce(pick).unwrap_or_default()
    }
}

/// The longest lease that a table has lately had to grant.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Longest(Recent);

impl Longest {
    pub(crate) fn note(&mut self, now: Moment, length: Duration) {
        self.0.note(now, LONGEST_SPELL, length, Duration::max);
    }

    pub(crate) fn get(&self, now: Moment) -> Duration {
        if now < self.0.since + 2 * LONGEST_SPELL {
            self.0.get(Duration::max)
        } else {
            Duration::ZERO
        }
    }
}

/// What the fleet's median server asks for, once it has done so for a while. A server that moves is
/// counted at two relays for a moment, which in a small fleet makes it the median.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Usual(Recent);

impl Usual {
    pub(crate) fn settle(&mut self, now: Moment, median: Duration) -> Duration {
        self.0.note(now, USUAL_SPELL, median, Duration::min);
        self.0.get(Duration::min)
    }
}

/// The round trip to a grantor when nothing queues.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Distance(Recent);

impl Distance {
    pub(crate) fn observe(&mut self, now: Moment, round_trip: Duration) {
        self.0.note(now, DISTANCE_SPELL, round_trip, Duration::min);
    }

    pub(crate) fn get(&self) -> Duration {
        self.0.get(Duration::min)
    }
}

/// The longest that a renewal has lately been held up.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Lateness {
    peak: Duration,
    at: Moment,
}

impl Lateness {
    pub(crate) fn observe(&mut self, now: Moment, late_by: Duration, distance: Duration) {
        if late_by <= OUTAGE + distance && late_by > self.get(now) {
            *self = Self { peak: late_by, at: now };
        }
    }

    pub(crate) fn get(&self, now: Moment) -> Duration {
        let left = DELAY_FADES_IN.saturating_sub(now.since(self.at));
        self.peak.mul_f64(left.div_duration_f64(DELAY_FADES_IN))
    }
}

/// The shortest lease that lasts from one grant to the next, for a cache at this `distance`.
pub(crate) fn least_for_cache(distance: Duration) -> Duration {
    with_usable(distance.saturating_mul(2)).saturating_add(HEARTBEAT)
}

/// A little more than the distance of a cache that needs at `least` this much.
pub(crate) fn distance_of_cache(least: Duration) -> Duration {
    least.min(MAX_LEASE).saturating_sub(HEARTBEAT) / 2
}

/// What a cache asks for.
pub(crate) fn asked_by_cache(distance: Duration, lateness: Duration) -> Duration {
    let needed = least_for_cache(distance).saturating_add(HEARTBEAT / 2 + 2 * lateness);
    needed.clamp(SHORTEST_LEASE, LONGEST_ADAPTIVE)
}

/// What a relay that trusts its clock asks for, so as to grant the `longest` that its caches do until
/// its next renewal has come. The second round trip is for a packet that is lost. A long one covers a
/// stall too, since writes wait out all of a dead relay's lease.
pub(crate) fn asked_by_relay(
    longest: Duration,
    distance: Duration,
    lateness: Duration,
) -> Duration {
    let slack = (RELAY_SLACK + distance.min(RELAY_SLACK)).max(distance).max(2 * lateness);
    with_usable(longest + RELAY_RENEWS_EVERY + distance + slack).min(MAX_LEASE)
}

/// What a relay goes by when it gives a cache's lease its length.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Limits {
    /// What the relay's operator allows any cache.
    pub(crate) longest: Duration,
    /// What the fleet's median server asks for.
    pub(crate) usual: Duration,
    /// The least time from one of a cache's grants to the next.
    pub(crate) cycle: Duration,
    /// The time in which each cache has a turn. Unlike the cycle, it owes nothing to distance.
    pub(crate) round: Duration,
}

impl Limits {
    /// A cache for which even the longest lease would be too short gets the shortest. Its checks wait for
    /// a round trip either way, and so at least the writes need not.
    pub(crate) fn length(&self, asked: Duration, least: Duration, is_fixed: bool) -> Duration {
        let longest = self.longest.max(self.usual.saturating_mul(2)).max(4 * self.cycle);
        let length = if least > longest && !is_fixed { SHORTEST_LEASE } else { asked.min(longest) };
        let for_cycle = if is_fixed { Duration::ZERO } else { self.for_cycle() };
        length.max(for_cycle).min(MAX_CACHE_LEASE)
    }

    /// The length that most servers need.
    pub(crate) fn ordinary(&self) -> Duration {
        self.usual.max(SHORTEST_LEASE).max(self.for_cycle())
    }

    /// The least that lasts from turn to turn. In a crowd it must outlast a stall too, since caches without
    /// a lease ask more often and move, and that work would prolong the stall.
    fn for_cycle(&self) -> Duration {
        let crowding = self.round.saturating_sub(CROWDED_ROUND);
        let length = self.cycle * 5 / 2 + (crowding * ROUNDS_OF_A_STALL).min(MOST_FOR_A_STALL);
        // T7: a long lease must also last for the cycle that its request is held.
        if length + self.cycle > LONGEST_WITH_TIME_HELD { length + self.cycle } else { length }
    }

    /// What is left of `length` for a server that [keeps writes waiting](super::hold_ups). An operator who
    /// has allowed longer leases has chosen such waits.
    pub(crate) fn curtailed(&self, length: Duration) -> Duration {
        if self.longest > DEFAULT_LONGEST_LEASE { length } else { length.min(self.ordinary()) }
    }

    /// P2: how far a cache may trail what is due, and still get leases of this `length`. A lease that an
    /// operator has made long is no reason for every write to wait long. Nor is a relay's way to the nodes,
    /// since ranges and reports do not take it.
    pub(crate) fn tolerated_lag(&self, length: Duration, least: Duration) -> Duration {
        let for_turns = Self { cycle: self.round, ..*self }.for_cycle().max(4 * self.round);
        length.min(DEFAULT_LONGEST_LEASE.max(least).max(for_turns))
    }

    /// How long after a lease of this `length` the next is due. A fixed one has to last for two turns,
    /// since its request was held for one, and so they come twice as often.
    pub(crate) fn next_turn(&self, length: Duration, is_fixed: bool) -> Duration {
        let turns = if is_fixed { 2 } else { 1 };
        ((length / 4).max(HEARTBEAT) / turns).min(RAREST_TURN).max(self.cycle)
    }
}
