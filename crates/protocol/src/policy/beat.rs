//! The beat by which all relays time their rounds, in a stream of writes.
//!
//! A write waits for the last cache of the fleet, so quicker rounds elsewhere only take CPU time. Each
//! relay says how long a round it needs, the nodes name the median, and rounds begin when the wall
//! clock shows a multiple of that. In a long round, the median write then waits for only half of it.
//! A wall clock that is wrong loses that gain, and nothing else.
//!
//! Caches that share a machine and wake at once would take every core from the applications. So each
//! thread begins at its own [`place`] within the fleet's [`spread`].

use std::time::Duration;

use super::LONGEST_ROUND;
use super::pace::Outlook;
use crate::{Incarnation, Moment};

/// Two clocks are never read at quite the same time, and the beats must not move with each reading.
const READING_ERROR_NS: u64 = 100_000;

/// At this pace, 1,200 agents leave a third of 32 cores idle. Larger fleets have more machines.
const SPREAD_FOR_EACH: Duration = Duration::from_micros(12);
const WIDEST_SPREAD: Duration = Duration::from_millis(14);

/// An agent that has its machine to itself takes 2% of a core at this beat. With so many neighbours it has
/// the widest.
const SPREAD_ALONE: Duration = Duration::from_millis(5);
const FULL_MACHINE: u32 = 128;

/// The time within which all threads begin a round. No beat is shorter. It follows the caches that share a
/// machine, of which there are no more than the fleet has.
pub(super) fn spread(outlook: &Outlook) -> Duration {
    let neighbours = outlook.neighbours.map_or(FULL_MACHINE, |it| it.min(FULL_MACHINE));
    let for_machine = SPREAD_ALONE + (WIDEST_SPREAD - SPREAD_ALONE) * neighbours / FULL_MACHINE;
    for_machine.min(SPREAD_FOR_EACH * outlook.fleet.caches)
}

/// The share of the spread by which a `relay`'s `thread` begins late. However many of its threads have
/// caches, their places are about evenly apart.
pub(crate) fn place(relay: Incarnation, thread: usize) -> f64 {
    f64::from((thread as u8).reverse_bits().wrapping_add(relay.0[0])) / 256.0
}

/// The fleet's beat if the median relay `needs` this much. It has 4 significant bits of milliseconds, so
/// that nodes which have heard slightly different things mostly agree.
pub(crate) fn agreed(needs: Duration) -> Duration {
    let ms = needs.min(LONGEST_ROUND).as_millis() as u64;
    let dropped = ms.max(1).ilog2().saturating_sub(3);
    Duration::from_millis(ms >> dropped << dropped)
}

/// The beats, on one relay's raw clock.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Beat {
    /// From one to the next. With none, every moment is a beat.
    pub(crate) period: Duration,
    /// How far the wall clock is ahead, in nanoseconds.
    wall_ahead: u64,
    /// How long after the fleet's beats this thread has its own.
    pub(crate) offset: Duration,
}

impl Beat {
    /// The wall clock shows `unix` at about the moment `now`.
    pub(crate) fn set_clock(&mut self, now: Moment, unix: Duration) {
        let ahead = (unix.as_nanos() as u64).wrapping_sub(now.0);
        if ahead.abs_diff(self.wall_ahead) > READING_ERROR_NS {
            self.wall_ahead = ahead;
        }
    }

    /// The last beat at or before `moment`.
    pub(crate) fn last(&self, moment: Moment) -> Moment {
        let wall =
            moment.0.wrapping_add(self.wall_ahead).wrapping_sub(self.offset.as_nanos() as u64);
        moment - Duration::from_nanos(wall.checked_rem(self.period.as_nanos() as u64).unwrap_or(0))
    }

    /// The beat after that one. A later `moment` gives a few nanoseconds more, so that caches keep
    /// their order from round to round, and none goes much longer than a beat without a lease.
    pub(crate) fn next(&self, moment: Moment) -> Moment {
        let last = self.last(moment);
        last + self.period + Duration::from_nanos((moment.0 - last.0) >> 14)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn relays_that_booted_at_different_times_beat_together() {
        for uptime in [MS * 1_003, MS * 86_400_007] {
            let now = Moment::ZERO + uptime;
            let mut beat = Beat { period: MS * 10, ..Beat::default() };
            beat.set_clock(now, Duration::from_millis(1_800_000_000_004));
            assert_eq!(beat.next(now).since(now).as_micros(), 6_000);
            assert!(beat.next(now) < beat.next(now + MS / 40));
            assert_eq!(beat.next(now + MS * 6), now + MS * 16);
        }
    }

    #[test]
    fn a_relays_threads_begin_their_rounds_evenly_apart() {
        let now = Moment::ZERO + MS * 1_200;
        let begins = |thread| {
            let offset = (MS * 12).mul_f64(place(Incarnation([160; 16]), thread));
            Beat { period: MS * 12, offset, ..Beat::default() }.next(now).since(now).as_micros()
        };
        assert_eq!([0, 1, 2, 3].map(begins), [7_500, 1_500, 10_500, 4_500]);
    }

    #[test]
    fn needs_that_are_close_give_one_beat_and_a_tiny_one_gives_none() {
        assert_eq!(agreed(MS * 9 / 10), Duration::ZERO);
        assert_eq!(agreed(MS * 10), MS * 10);
        assert_eq!([agreed(MS * 40), agreed(MS * 43)], [MS * 40; 2]);
        assert!(agreed(Duration::MAX) <= LONGEST_ROUND);
    }
}
