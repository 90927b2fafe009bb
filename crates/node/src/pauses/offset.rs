//! How far another clock is ahead of this machine's. A pause makes that leap.

use std::time::Duration;

use inforce_protocol::Moment;

/// A shorter leap counts as noise. No sender gives up on a request so soon.
pub(super) const SHORTEST_PAUSE: Duration = Duration::from_millis(200);

/// Two clocks may drift apart by this share of the time between two readings. More drift than that
/// passes for a pause only after a long silence, and then costs a few retries.
const DRIFT_ONE_IN: u32 = 100;

/// A pause that this machine's clock has not counted.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Hidden {
    pub(super) after: Moment,
    /// It was at least this long.
    pub(super) length: Duration,
}

/// The other clock showed `nanos` at some time between two moments of this machine's.
#[derive(Clone, Copy)]
pub(super) struct Sample {
    pub(super) asked: Moment,
    pub(super) answered: Moment,
    pub(super) nanos: u64,
    /// By how much `nanos` may have been rounded down.
    pub(super) resolution: Duration,
}

impl Sample {
    fn least_offset(self) -> i128 {
        i128::from(self.nanos) - i128::from(self.answered.0)
    }

    fn most_offset(self) -> i128 {
        i128::from(self.nanos) + self.resolution.as_nanos() as i128 - i128::from(self.asked.0)
    }
}

/// How far the offset has leapt since the last sample.
pub(super) struct Leap {
    pub(super) at_least: Duration,
    pub(super) at_most: Duration,
}

/// The tightest upper bound on the offset that the samples so far have given.
#[derive(Debug)]
pub(super) struct Offset {
    at_most: i128,
    as_of: Moment,
}

impl Offset {
    pub(super) fn of(sample: Sample) -> Self {
        Self { at_most: sample.most_offset(), as_of: sample.answered }
    }

    pub(super) fn observe(&mut self, sample: Sample) -> Leap {
        let drift = (sample.answered - self.as_of) / DRIFT_ONE_IN;
        let before = self.at_most + drift.as_nanos() as i128;
        let beyond =
            |it: i128| Duration::from_nanos((it - before).clamp(0, u64::MAX.into()) as u64);
        self.at_most = before.min(sample.most_offset()).max(sample.least_offset());
        self.as_of = sample.answered;
        Leap { at_least: beyond(sample.least_offset()), at_most: beyond(sample.most_offset()) }
    }
}
