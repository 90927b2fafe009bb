//! The thresholds by which caches are judged, in time. journal/fencing.md has their measurements.

use std::time::Duration;

use crate::LeaseLength;

/// A threshold, as it stands for every cache with the default lease.
///
/// An operator who gives a distant server a longer lease wants it judged more leniently too, so
/// thresholds stretch in proportion to a lease that was chosen by hand.
#[derive(Clone, Copy, Debug)]
pub(super) struct Threshold(Duration);

/// By how much one cache's thresholds are stretched.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Scale(LeaseLength);

impl Scale {
    pub(crate) fn of(lease: LeaseLength) -> Self {
        Self(lease)
    }
}

impl Threshold {
    const fn micros(count: u64) -> Self {
        Self(Duration::from_micros(count))
    }

    pub(super) fn at(self, Scale(lease): Scale) -> Duration {
        let [nanos, lease, default] =
            [self.0, lease.get(), LeaseLength::DEFAULT.get()].map(|it| it.as_nanos() as u64);
        Duration::from_nanos(nanos * lease / default)
    }
}

/// In this time a cache renews with a majority of the nodes, and reviews its feeder once.
pub(super) const ROUND: Threshold = Threshold::micros(125_000);

/// A round, on a clock that runs as slow as C2 allows.
pub(super) const SLOW_ROUND: Threshold = Threshold::micros(142_857);

/// A cache that could ask no node for this long was paused, or cut off from all of them.
pub(super) const PAUSE: Threshold = Threshold::micros(187_500);

/// A cache may trail its peers by this much, beyond what their own speed allows for.
pub(super) const TOLERATED_LAG: Threshold = Threshold::micros(62_500);

/// A cache that trails the log by this much, and is not gaining, is stuck.
pub(super) const STUCK: Threshold = Threshold::micros(250_000);

/// A cache that is silent for this long is down. No fault is charged for more, since its lease
/// has run out by then and writes no longer wait.
pub(super) const OUTAGE: Threshold = Threshold::micros(500_000);

/// A cache that has been late for this long is warned, and tries another feeder.
pub(super) const WARN_AT: Threshold = Threshold::micros(125_000);

/// A cache that has been late for this long is suppressed.
pub(super) const SUPPRESS_AT: Threshold = Threshold::micros(750_000);

/// A cache may be heard for a round into its fault, and take a round to ask again after it.
pub(super) const UNSEEN_FAULT: Threshold = Threshold::micros(250_000);

/// A cache that was suppressed for lateness must keep up for this long. Two of these fit into
/// [`BACK_WITHIN`], in case its feeder fails at the end of the first.
pub(super) const LATENESS_SUPPRESSION: Duration = Duration::from_secs(2);

/// A server must answer within 5 s of the end of its fault. The other 250 ms are for round trips.
pub(super) const BACK_WITHIN: Duration = Duration::from_millis(4_750);

/// A node that has made no survey for this long was paused itself, and blames no cache.
pub(super) const NODE_STALL: Duration = Duration::from_millis(100);

const _: () = {
    let (round, outage) = (ROUND.0.as_micros(), OUTAGE.0.as_micros());
    assert!(round < SLOW_ROUND.0.as_micros(), "a slow clock stretches a round");
    assert!(SLOW_ROUND.0.as_micros() < PAUSE.0.as_micros(), "a round must not pass for a pause");
    assert!(outage < SUPPRESS_AT.0.as_micros(), "one outage is forgiven");
    assert!(WARN_AT.0.as_micros() < SUPPRESS_AT.0.as_micros(), "the warning comes first");
    assert!(2 * LATENESS_SUPPRESSION.as_millis() < BACK_WITHIN.as_millis());
};
