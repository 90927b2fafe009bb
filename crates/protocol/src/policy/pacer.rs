//! How fast a relay's thread sends to its caches.
//!
//! A message costs a packet and a wake-up, whatever it holds. So caches take turns, one `gap` apart,
//! and each is sent all that there is when its turn comes. Turns that went unused in the last round may
//! be taken at once, so a lone write waits for none. As in delay-based congestion control, the gap widens
//! while there is a standing queue.
//!
//! In a stream of writes each round begins on the fleet's [`Beat`]. Caches that share cores or a line
//! then queue for those, which shows how much room there is. The pacer asks for a beat that leaves
//! time for all else that they do.

use std::time::Duration;

use super::beat::{Beat, spread};
use super::tuning::HEARTBEAT;
use crate::{Fleet, Moment};

/// The gap in a healthy fleet. It trades a write's wait against the fleet's CPU time.
const NARROWEST_GAP: Duration = Duration::from_micros(26);

/// Jitter looks just like queueing. This bound keeps it from costing a handful of caches much.
const WIDEST_GAP: Duration = Duration::from_millis(1);

/// Beats are whole milliseconds.
const SHORTEST_BEAT: Duration = Duration::from_millis(1);

/// No round is longer.
pub const LONGEST_ROUND: Duration = Duration::from_millis(250);

/// The last report of a round is about twice as late as the median one, and a beat allows this many
/// times. It also has a rest as long as that queue, up to a limit, for the log and the applications.
const FOR_QUEUEING: f64 = 2.5;
const LONGEST_REST: Duration = Duration::from_millis(7);

/// The median delay is taken over this long, and from no more reports than these.
const SPELL: Duration = Duration::from_millis(200);
const MOST_DELAYS: usize = 4_096;

/// A long beat empties the queue that called for it. If it then fell at once, the overload would return.
const KEPT_IN_A_SPELL: f64 = 3.0 / 4.0;

/// Jitter looks like such a queue too. So a beat has no more than this added for each cache of the fleet,
/// beyond a few that can overload nothing.
const MOST_ADDED_EACH: Duration = Duration::from_micros(250);
const FEW_CACHES: u32 = 32;

/// The turns of this much time may be taken at once besides one round's, so a small fleet never waits.
const CREDIT: Duration = Duration::from_millis(2);

/// A report is late if it has queued for one part in this many of a round, beyond the [`JITTER`] and
/// what a beat explains.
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

/// A turn that has been taken.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Taken {
    /// Its place in the timetable. That of a turn which had gone unused is in the past.
    pub(crate) at: Moment,
    /// Whether turns are scarce, so that it had to wait.
    pub(crate) is_paced: bool,
}

/// The timetable of one thread's messages.
#[derive(Clone, Debug, Default)]
pub(crate) struct Pacer {
    /// In seconds, since one step in a fleet of thousands is less than a nanosecond.
    gap: f64,
    /// How many reports in a row have been late, and since when.
    late: u32,
    late_since: Moment,
    /// The delays of the present spell, when it began, and the median of the last.
    delays: Vec<Duration>,
    spell_began: Moment,
    last_delay: Duration,
    /// It rises once two spells agree, and falls gradually.
    usual_delay: Duration,
    next_turn: Moment,
    pub(crate) followers: u32,
    pub(crate) beat: Beat,
}

impl Pacer {
    /// The time from one of a follower's turns to the next.
    pub(crate) fn round(&self) -> Duration {
        self.sweep().max(self.beat.period)
    }

    /// The time from the first turn of a round to the last.
    fn sweep(&self) -> Duration {
        let gap = self.gap.clamp(NARROWEST_GAP.as_secs_f64(), WIDEST_GAP.as_secs_f64());
        Duration::from_secs_f64(gap * f64::from(self.followers)).min(LONGEST_ROUND)
    }

    /// The beat that would suit this thread, in a `fleet` of so many caches.
    pub(crate) fn needed_beat(&self, fleet: u32) -> Duration {
        let delay = self.usual_delay;
        let added = delay.mul_f64(FOR_QUEUEING) + (2 * delay).min(LONGEST_REST);
        // Without any queue, a thread had better begin its next round at once than wait for a beat.
        let for_turns = self.sweep().max(spread(fleet)) * 3 / 4;
        let most_added = MOST_ADDED_EACH * fleet.saturating_sub(FEW_CACHES);
        (for_turns + added.min(most_added)).max(spread(fleet))
    }

    /// Keeps the `fleet`'s beat, or only every nth of them if it needs n times as long.
    pub(crate) fn follow(&mut self, fleet: Fleet, place: f64) {
        self.beat.offset = spread(fleet.caches).mul_f64(place);
        let unit = fleet.beat.clamp(SHORTEST_BEAT, LONGEST_ROUND);
        let beats = self.needed_beat(fleet.caches).min(LONGEST_ROUND).div_duration_f64(unit);
        self.beat.period = (unit * beats as u32).max(fleet.beat.min(unit));
    }

    /// The earliest turn that is free.
    pub(crate) fn next_turn(&self) -> Moment {
        self.next_turn
    }

    /// Takes that turn, which has come, for a follower whose last with ranges was at `fed_at`.
    pub(crate) fn take_turn(&mut self, now: Moment, fed_at: Moment) -> Taken {
        let sweep = self.sweep();
        let beat = self.beat.last(now);
        let is_on_beat = !self.beat.period.is_zero() && fed_at >= beat - self.beat.period;
        let turn = self.next_turn.max(if is_on_beat { beat } else { now - sweep } - CREDIT);
        self.next_turn = turn + sweep / self.followers.max(1);
        match is_on_beat {
            true => Taken { at: turn.max(beat), is_paced: true },
            false => Taken { at: turn, is_paced: now.since(turn) < CREDIT },
        }
    }

    /// Notes that a turn was answered this much later than if nothing had queued, here or at the cache.
    pub(crate) fn note_delay(&mut self, now: Moment, delay: Duration) {
        if self.delays.len() < MOST_DELAYS {
            self.delays.push(delay.min(LONGEST_ROUND));
        }
        if now >= self.spell_began + SPELL.max(self.beat.period) {
            let middle = self.delays.len() / 2;
            let median = *self.delays.select_nth_unstable(middle).1;
            let lasting = median.min(std::mem::replace(&mut self.last_delay, median));
            let kept = self.usual_delay.min(self.beat.period.div_f64(FOR_QUEUEING));
            self.usual_delay = lasting.max(kept.mul_f64(KEPT_IN_A_SPELL));
            self.delays.clear();
            self.spell_began = now;
        }
    }

    /// Notes that a follower's report has `queued` for this long.
    pub(crate) fn observe(&mut self, now: Moment, queued: Duration) {
        let followers = f64::from(self.followers.max(1));
        let mut sweep = self.sweep();
        let is_late = queued > JITTER + sweep / QUEUE_ONE_IN + self.beat.period.min(HEARTBEAT);
        self.late = if is_late { self.late.saturating_add(1) } else { 0 };
        let step = if self.late >= STANDING_QUEUE { WIDENING } else { -NARROWING };
        sweep = sweep.mul_f64(1.0 + step / followers);
        if self.late <= 1 {
            self.late_since = now;
        } else if now.since(self.late_since) > OVERLOAD {
            self.late_since = now;
            sweep = (queued.min(LONGEST_ROUND) * OVERLOAD_FACTOR).clamp(sweep, sweep * WIDEST_STEP);
        }
        self.gap = sweep.min(LONGEST_ROUND).as_secs_f64() / followers;
    }
}
