//! How long to wait between two ranges.
//!
//! A range costs every subscriber a wake-up, whatever it holds, so ranges sent too often leave the
//! fleet no time for checks or leases. What is too often depends on the fleet, the machines and the
//! network, so it is measured: a subscriber reports later than it has at its quickest by however long
//! it had to queue, and the interval is a multiple of that.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use inforce_protocol::Position;

/// The queueing that counts is that of the subscriber at this fraction of the way from the quickest
/// to the slowest. Frozen subscribers then count for nothing.
const QUANTILE_ONE_IN: u64 = 4;

/// The interval, as a multiple of that queueing.
const INTERVAL_FACTOR: u32 = 5;

/// The interval stays within these, for each subscriber, whatever is measured. Jitter looks just like
/// queueing, and the upper bound keeps it from costing a handful of caches much.
const LEAST_INTERVAL_EACH: Duration = Duration::from_micros(15);
const MOST_INTERVAL_EACH: Duration = Duration::from_micros(500);

/// Where it starts. Too long an interval costs the first writes some time; too short a one can swamp a
/// large fleet before the estimate has caught up.
const FIRST_INTERVAL_EACH: Duration = Duration::from_micros(100);

/// A cache takes a feed that is quiet for much longer than this to be broken.
pub(super) const LONGEST_INTERVAL: Duration = Duration::from_millis(250);

/// One range raises the estimate by at most about one part in this many, so a burst barely does.
const INERTIA: u64 = 8;

/// A link's first reports only establish how quick it can be. Counted as samples they would say
/// "no queueing", most of all when an overloaded fleet keeps changing feeders.
const WARM_UP_REPORTS: u32 = 8;

/// A running estimate of the interval that each subscriber adds. It is kept by the subscriber so that the
/// interval is right at once when subscribers arrive, as they do when another node fails.
///
/// Every subscriber updates it, without a lock. A step that is lost to another's does no harm.
#[derive(Debug)]
pub(super) struct Pacing {
    picoseconds_each: AtomicU64,
}

impl Default for Pacing {
    fn default() -> Self {
        Self { picoseconds_each: picoseconds(FIRST_INTERVAL_EACH).into() }
    }
}

impl Pacing {
    /// The least time from one range to the next.
    pub(super) fn interval(&self, subscribers: usize) -> Duration {
        let each = self.picoseconds_each.load(Relaxed).max(picoseconds(LEAST_INTERVAL_EACH));
        Duration::from_nanos(each * subscribers as u64 / 1_000).min(LONGEST_INTERVAL)
    }

    /// Notes that a subscriber has `queued` this long for a range.
    ///
    /// The estimate steps towards the sample, by an amount that does not depend on how far away
    /// that is, and so settles where the steps up and down cancel: on the quantile.
    pub(super) fn observe(&self, queued: Duration, subscribers: usize) {
        let estimate = self.picoseconds_each.load(Relaxed);
        let step = estimate / (INERTIA * subscribers.max(1) as u64) + 1;
        let next = if (queued * INTERVAL_FACTOR).min(LONGEST_INTERVAL) > self.interval(subscribers)
        {
            (estimate + step).min(picoseconds(MOST_INTERVAL_EACH))
        } else {
            // It may sink below the least interval, so that a few slow subscribers do not lift that.
            (estimate - step * (QUANTILE_ONE_IN - 1)).max(picoseconds(LEAST_INTERVAL_EACH) / 2)
        };
        self.picoseconds_each.store(next, Relaxed);
    }
}

/// A step in a fleet of thousands is less than a nanosecond.
fn picoseconds(span: Duration) -> u64 {
    span.as_nanos() as u64 * 1_000
}

/// Times one subscriber's reports, one range at a time.
#[derive(Debug, Default)]
pub(super) struct Stopwatch {
    timing: Option<(Position, Instant)>,
    /// Taken to be the network's part of every report.
    quickest: Option<Duration>,
    reports: u32,
}

impl Stopwatch {
    /// The range up to `upto`, which was cut at `cut_at`, is being sent.
    pub(super) fn start(&mut self, upto: Position, cut_at: Instant) {
        self.timing.get_or_insert((upto, cut_at));
    }

    /// How long the subscriber queued, if a report of `applied` at `now` tells.
    pub(super) fn stop(&mut self, applied: Position, now: Instant) -> Option<Duration> {
        let (_, cut_at) = self.timing.take_if(|(upto, _)| *upto <= applied)?;
        let took = now - cut_at;
        let quickest = self.quickest.map_or(took, |quickest| quickest.min(took));
        (self.quickest, self.reports) = (Some(quickest), self.reports.saturating_add(1));
        (self.reports > WARM_UP_REPORTS).then_some(took - quickest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    /// The interval after a hundred ranges to 400 subscribers, each of which has `queued` this long.
    fn settle(pacing: &Pacing, queued: impl Fn(u32) -> Duration) -> Duration {
        let subscribers = (0..400).map(|nth| nth * 7 % 400).cycle().take(40_000);
        subscribers.for_each(|subscriber| pacing.observe(queued(subscriber), 400));
        pacing.interval(400)
    }

    #[test]
    fn the_interval_follows_the_queue_up_and_down() {
        let pacing = Pacing::default();
        for queue in [ms(12), ms(22), ms(6)] {
            let expected = queue / QUANTILE_ONE_IN as u32 * INTERVAL_FACTOR;
            assert!(settle(&pacing, |nth| queue * nth / 400).abs_diff(expected) < expected / 8);
        }
    }

    #[test]
    fn frozen_subscribers_do_not_slow_the_rest() {
        let queued = |nth| if nth < 200 { ms(0) } else { ms(3_000) };
        assert_eq!(settle(&Pacing::default(), queued), LEAST_INTERVAL_EACH * 400);
    }

    #[test]
    fn distance_is_not_queueing_and_a_new_link_says_nothing() {
        let (mut stopwatch, cut_at) = (Stopwatch::default(), Instant::now());
        let mut report_after = |took| {
            stopwatch.start(Position(1), cut_at);
            stopwatch.stop(Position(1), cut_at + took)
        };
        assert!((0..WARM_UP_REPORTS).all(|_| report_after(ms(30)).is_none()));
        assert_eq!(report_after(ms(32)), Some(ms(2)));
    }
}
