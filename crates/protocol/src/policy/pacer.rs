//! How fast a relay's thread sends to its caches.
//!
//! A message costs a packet and a wake-up, whatever it holds. So caches take turns, one `gap` apart,
//! and each is sent all that there is when its turn comes. Turns that went unused in the last round may
//! be taken at once, so a lone write waits for none. As in delay-based congestion control, the gap widens
//! while there is a standing queue.

use std::time::Duration;

use crate::Moment;

/// The gap in a healthy fleet. It trades a write's wait against the fleet's CPU time.
const NARROWEST_GAP: Duration = Duration::from_micros(26);

/// Jitter looks just like queueing. This bound keeps it from costing a handful of caches much.
const WIDEST_GAP: Duration = Duration::from_millis(1);

/// No round is longer.
pub const LONGEST_ROUND: Duration = Duration::from_millis(250);

/// However thinly a large fleet is spread over relays, a round has this much for each of its caches,
/// up to a limit. A write waits for the slowest thread of all, so quicker ones only take its CPU time.
const FOR_EACH_IN_THE_FLEET: Duration = Duration::from_micros(5);
const MOST_FOR_THE_FLEET: Duration = Duration::from_millis(18);

/// Beyond this many caches, turns at that pace saturate a machine, so each further one adds more.
const CROWD: u32 = 600;
const FOR_EACH_BEYOND_A_CROWD: Duration = Duration::from_micros(20);

/// The turns of this much time may be taken at once besides one round's, so a small fleet never waits.
const CREDIT: Duration = Duration::from_millis(2);

/// A report is late if it has queued for one part in this many of a round, beyond the [`JITTER`].
const QUEUE_ONE_IN: u32 = 32;
const JITTER: Duration = Duration::from_millis(2);

/// This many late reports in a row mean a queue at the relay, and not at some crowded servers.
const STANDING_QUEUE: u32 = 16;

/// How much the reports of one round can change the gap. A relay that is kept full loses packets.
const WIDENING: f64 = 1.0 / 4.0;
const NARROWING: f64 = 1.0 / 8.0;

/// Reports that keep coming late for this long mean overload. After a stall they come all at once.
const OVERLOAD: Duration = Duration::from_millis(40);
const OVERLOAD_FACTOR: u32 = 4;

/// A round takes seconds to narrow again, so each such spell may widen it only this many times.
const WIDEST_STEP: u32 = 3;

/// The shortest round in a fleet of this many caches.
pub(crate) fn least_round(fleet: u32) -> Duration {
    let for_crowd = FOR_EACH_BEYOND_A_CROWD * fleet.saturating_sub(CROWD);
    (FOR_EACH_IN_THE_FLEET * fleet + for_crowd).min(MOST_FOR_THE_FLEET)
}

/// The timetable of one thread's messages.
#[derive(Clone, Debug, Default)]
pub(crate) struct Pacer {
    /// In seconds, since one step in a fleet of thousands is less than a nanosecond.
    gap: f64,
    /// How many reports in a row have been late, and since when.
    late: u32,
    late_since: Moment,
    next_turn: Moment,
    pub(crate) followers: u32,
    pub(crate) fleet: u32,
}

impl Pacer {
    /// The time in which every follower has one turn.
    pub(crate) fn round(&self) -> Duration {
        let gap = self.gap.clamp(NARROWEST_GAP.as_secs_f64(), WIDEST_GAP.as_secs_f64());
        let round = Duration::from_secs_f64(gap * f64::from(self.followers));
        round.clamp(least_round(self.fleet), LONGEST_ROUND)
    }

    /// The earliest turn that is free.
    pub(crate) fn next_turn(&self) -> Moment {
        self.next_turn
    }

    /// Takes that turn, which has come. Returns whether turns are scarce, so that this one had to wait.
    pub(crate) fn take_turn(&mut self, now: Moment) -> bool {
        let round = self.round();
        let turn = self.next_turn.max(now - round - CREDIT);
        self.next_turn = turn + round / self.followers.max(1);
        now.since(turn) < CREDIT
    }

    /// Notes that a follower's report has `queued` for this long.
    pub(crate) fn observe(&mut self, now: Moment, queued: Duration) {
        let followers = f64::from(self.followers.max(1));
        let mut round = self.round();
        let is_late = queued > JITTER + round / QUEUE_ONE_IN;
        self.late = if is_late { self.late.saturating_add(1) } else { 0 };
        let step = if self.late >= STANDING_QUEUE { WIDENING } else { -NARROWING };
        round = round.mul_f64(1.0 + step / followers);
        if self.late <= 1 {
            self.late_since = now;
        } else if now.since(self.late_since) > OVERLOAD {
            self.late_since = now;
            round = (queued.min(LONGEST_ROUND) * OVERLOAD_FACTOR).clamp(round, round * WIDEST_STEP);
        }
        self.gap = round.min(LONGEST_ROUND).as_secs_f64() / followers;
    }
}
