//! How long to wait between two ranges.
//!
//! A range costs every follower a wake-up, whatever it holds, so ranges sent too often leave the
//! fleet no time for checks or leases. What is too often depends on the fleet, the machines and the
//! network, so it is measured: a follower reports later than the quickest one ever did by however
//! long it had to queue, and the pause is a multiple of that.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// The queueing that counts is that of the follower at this fraction of the way from the quickest
/// to the slowest. Frozen followers then count for nothing, and nor do those at a distant site.
const QUANTILE_ONE_IN: u64 = 4;

/// The pause, as a multiple of that queueing.
const PAUSE_FACTOR: u32 = 8;

/// The pause stays within these, for each follower, whatever is measured.
const LEAST_PAUSE_EACH: Duration = Duration::from_micros(15);
const MOST_PAUSE_EACH: Duration = Duration::from_micros(500);

/// A cache takes a feed that is quiet for much longer than this to be broken.
const LONGEST_PAUSE: Duration = Duration::from_millis(250);

/// One range raises the estimate by at most about one part in this many, so a burst barely does.
const INERTIA: u64 = 8;

/// A running estimate of how long followers queue for a range.
///
/// Every follower updates it, without a lock. A step that is lost to another's does no harm.
#[derive(Debug)]
pub(super) struct Pacing {
    /// Taken to be the network's part of every report.
    quickest_ns: AtomicU64,
    queueing_ns: AtomicU64,
}

impl Default for Pacing {
    /// It starts slow. Too long a pause costs a second of longer waits; too short a one can
    /// swamp a large fleet before the estimate has caught up.
    fn default() -> Self {
        let queueing = LONGEST_PAUSE / PAUSE_FACTOR;
        Self { quickest_ns: u64::MAX.into(), queueing_ns: (queueing.as_nanos() as u64).into() }
    }
}

impl Pacing {
    /// The least time from one range to the next.
    pub(super) fn pause(&self, followers: usize) -> Duration {
        let queueing = Duration::from_nanos(self.queueing_ns.load(Relaxed));
        let followers = followers as u32;
        (queueing * PAUSE_FACTOR)
            .clamp(LEAST_PAUSE_EACH * followers, MOST_PAUSE_EACH * followers)
            .min(LONGEST_PAUSE)
    }

    /// Notes that a follower reported a range this long after it was cut.
    ///
    /// The estimate steps towards the sample, by an amount that does not depend on how far away
    /// that is, and so settles where the steps up and down cancel: on the quantile.
    pub(super) fn observe(&self, took: Duration, followers: usize) {
        let took = took.as_nanos() as u64;
        let queued = took.saturating_sub(self.quickest_ns.fetch_min(took, Relaxed));
        let estimate = self.queueing_ns.load(Relaxed);
        let step = estimate / (INERTIA * followers.max(1) as u64) + 1;
        let next = if queued > estimate {
            (estimate + step).min((LONGEST_PAUSE / PAUSE_FACTOR).as_nanos() as u64)
        } else {
            estimate
                .saturating_sub(step * (QUANTILE_ONE_IN - 1))
                .max(LEAST_PAUSE_EACH.as_nanos() as u64)
        };
        self.queueing_ns.store(next, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    /// The pause after a hundred ranges to 400 followers, each of which takes `took` to report.
    fn settle(pacing: &Pacing, took: impl Fn(u64) -> Duration) -> Duration {
        (0..400)
            .cycle()
            .take(40_000)
            .for_each(|follower| pacing.observe(took(follower * 7 % 400), 400));
        pacing.pause(400)
    }

    #[test]
    fn the_pause_follows_queueing_and_not_distance() {
        let queue_of = |length: Duration| move |nth| ms(30) + length * nth as u32 / 400;
        let pacing = Pacing::default();
        for length in [ms(8), ms(40), ms(4)] {
            let expected = length / QUANTILE_ONE_IN as u32 * PAUSE_FACTOR;
            assert!(settle(&pacing, queue_of(length)).abs_diff(expected) < expected / 8);
        }
    }

    #[test]
    fn frozen_followers_do_not_slow_the_rest() {
        let took = |nth| if nth < 200 { ms(1) } else { ms(3_000) };
        assert_eq!(settle(&Pacing::default(), took), LEAST_PAUSE_EACH * 400);
    }
}
