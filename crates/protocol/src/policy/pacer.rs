//! How fast a relay's thread sends to its caches.
//!
//! A message costs a packet and a wake-up, whatever it holds. So caches take turns, one [`GAP`] apart, and
//! each is sent all that there is when its turn comes. Turns that went unused in the last round may be
//! taken at once, so a lone write waits for none.
//!
//! In a stream of writes each round begins on the fleet's [`Beat`]. Caches that share cores or a line
//! then queue for those, which shows how much room there is. The pacer asks for a beat that leaves
//! time for all else that they do.

use std::time::Duration;

use super::beat::{Beat, spread};
use super::length::Recent;
use super::pace::Outlook;
use super::tuning::{HEARTBEAT, REVIEW_EVERY};
use crate::Moment;

/// It trades a write's wait against the fleet's CPU time.
const GAP: Duration = Duration::from_micros(26);

/// Jitter looks just like queueing. So a round has no more than this added for each cache, beyond a few
/// in the fleet that can overload nothing.
const MOST_ADDED_EACH: Duration = Duration::from_millis(1);
pub(super) const FEW_CACHES: u32 = 32;

/// No round is longer.
pub const LONGEST_ROUND: Duration = Duration::from_millis(250);

/// The last report of a round is about twice as late as the median one, and a beat allows this many times.
const FOR_QUEUEING: f64 = 2.5;

/// A long beat empties the queue that called for it. If it then fell at once, the overload would return.
const KEPT_IN_A_SECOND: f64 = 1.0 / 16.0;

/// Each change of the beat disturbs a round. So it falls only if less than this share of the queue is left.
const WORTH_A_CHANGE: f64 = 0.7;

/// The turns of this much time may be taken at once besides one round's, so a small fleet never waits.
const CREDIT: Duration = Duration::from_millis(2);

/// The timetable of one thread's messages.
#[derive(Clone, Debug, Default)]
pub(super) struct Pacer {
    /// The delays of the present spell, when it began, and the median of the last.
    delays: Vec<Duration>,
    spell_began: Moment,
    queueing: Duration,
    recent: Recent,
    /// It rises once several spells agree, and falls gradually.
    standing_queue: Duration,
    free_turn: Moment,
    pub(super) followers: u32,
    pub(super) beat: Beat,
}

impl Pacer {
    /// The time from one of a follower's turns to the next.
    pub(super) fn round(&self) -> Duration {
        self.sweep().max(self.beat.period)
    }

    /// The time from the first turn of a round to the last. A turn that would only wait in a queue had
    /// better be filled later.
    fn sweep(&self) -> Duration {
        self.quickest_sweep() + self.widening()
    }

    fn quickest_sweep(&self) -> Duration {
        (GAP * self.followers).min(LONGEST_ROUND)
    }

    fn widening(&self) -> Duration {
        self.standing_queue.min(self.beat.period.saturating_sub(self.quickest_sweep()) / 2)
    }

    /// How late the median answer has been in the last two rounds or so.
    pub(super) fn queueing(&self) -> Duration {
        self.queueing
    }

    /// The beat that would suit this thread.
    pub(super) fn needed_beat(&self, outlook: &Outlook) -> Duration {
        self.beat_for(outlook, outlook.fleet.caches.saturating_sub(FEW_CACHES))
    }

    /// The same, if the queue is put down to no more than so many `caches`.
    fn beat_for(&self, outlook: &Outlook, caches: u32) -> Duration {
        let queue = self.standing_queue;
        // A round ends with a rest, for the log and the applications.
        let added = queue.mul_f64(FOR_QUEUEING) + (2 * queue).min(HEARTBEAT * 7 / 10);
        // Without any queue, a thread had better begin its next round at once than wait for a beat.
        let for_turns = self.quickest_sweep().max(spread(outlook)) * 3 / 4;
        (for_turns + added.min(MOST_ADDED_EACH * caches)).max(spread(outlook)).min(LONGEST_ROUND)
    }

    /// Keeps the fleet's beat, or only every nth of them if it needs n times as long. If its turns take
    /// longer than a beat, each round follows the last at once.
    pub(super) fn follow(&mut self, outlook: &Outlook, place: f64) {
        let beat = outlook.fleet.beat.min(LONGEST_ROUND);
        self.beat.offset = spread(outlook).mul_f64(place);
        let unit = beat.max(MOST_ADDED_EACH);
        let needed = self.needed_beat(outlook).min(self.beat_for(outlook, self.followers));
        let period = (unit * needed.div_duration_f64(unit) as u32).max(beat);
        self.beat.period = if period > self.quickest_sweep() { period } else { Duration::ZERO };
    }

    /// The earliest turn that is free.
    pub(super) fn free_turn(&self) -> Moment {
        self.free_turn
    }

    /// Takes that turn, which has come, for a follower whose last with ranges had its place at `fed_at`.
    /// Returns its own place, which is in the past if the turn had gone unused.
    pub(super) fn take_turn(&mut self, now: Moment, fed_at: Moment) -> Moment {
        let sweep = self.sweep();
        let beat = self.beat.last(now);
        let is_on_beat = !self.beat.period.is_zero() && fed_at >= beat - self.beat.period;
        let turn = self.free_turn.max(if is_on_beat { beat } else { now - sweep } - CREDIT);
        self.free_turn = turn + sweep / self.followers.max(1);
        if is_on_beat { turn.max(beat) } else { turn }
    }

    /// Notes that a turn was answered this much later than if nothing had queued, here or at the cache. A
    /// stall makes one answer of each follower late, and a spell has over two, so its median is not moved.
    pub(super) fn note_delay(&mut self, now: Moment, delay: Duration) {
        self.delays.push(delay.min(LONGEST_ROUND));
        let lasted = now.since(self.spell_began);
        let rounds = self.delays.len() as f64 / f64::from(self.followers.max(1));
        if lasted >= REVIEW_EVERY && rounds > 2.0 || lasted >= LONGEST_ROUND && rounds > 0.5 {
            let middle = self.delays.len() / 2;
            self.queueing = *self.delays.select_nth_unstable(middle).1;
            // Once the queue no longer empties within a round, the median waits for all of it, and not half.
            let queue = self.queueing + self.widening() / 2;
            let half = queue.min(queue.max(self.round()) / 2);
            self.recent.note(now, 3 * REVIEW_EVERY, half, Duration::min);
            let kept = self.standing_queue.min(self.beat.period.div_f64(FOR_QUEUEING));
            let kept = kept.mul_f64(KEPT_IN_A_SECOND.powf(lasted.as_secs_f64()));
            let lasting = self.recent.lasting();
            if !(self.standing_queue.mul_f64(WORTH_A_CHANGE)..=self.standing_queue)
                .contains(&lasting)
            {
                self.standing_queue = lasting.max(kept);
            }
            self.delays.clear();
            self.spell_began = now;
        }
    }
}
