//! How long to wait between two ranges.
//!
//! A range costs every follower a wake-up, whatever it holds, so ranges sent too often leave the
//! fleet no time for checks or leases. What is too often depends on the fleet, the machines and the
//! network, so it is measured: a follower reports later than it could by however long it had to
//! queue behind the others, and the pause is a multiple of that.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use inforce_protocol::Position;

/// The pause, as a multiple of the time that the median follower queues.
const PAUSE_FACTOR: u32 = 10;

/// The pause stays within these, for each follower, whatever is measured.
const LEAST_PAUSE_EACH: Duration = Duration::from_micros(10);
const MOST_PAUSE_EACH: Duration = Duration::from_micros(500);

/// A cache takes a feed that is quiet for much longer than this to be broken.
const LONGEST_PAUSE: Duration = Duration::from_millis(250);

/// One range moves the estimate by at most about one part in this many, so a burst barely does.
const INERTIA: u64 = 8;

/// A running estimate of how long the median follower queues for a range.
#[derive(Debug, Default)]
pub(super) struct Pacing {
    queueing_ns: AtomicU64,
}

impl Pacing {
    /// The least time from one range to the next.
    pub(super) fn pause(&self, followers: usize) -> Duration {
        let queueing = Duration::from_nanos(self.queueing_ns.load(Ordering::Relaxed));
        let followers = followers as u32;
        let pause = (queueing * PAUSE_FACTOR)
            .clamp(LEAST_PAUSE_EACH * followers, MOST_PAUSE_EACH * followers);
        pause.min(LONGEST_PAUSE)
    }

    /// Steps the estimate towards a sample, by the same amount however far away that is. It
    /// therefore settles on the median, and a frozen follower counts for no more than any other.
    pub(super) fn observe(&self, queued: Duration, followers: usize) {
        let estimate = self.queueing_ns.load(Ordering::Relaxed);
        let step = estimate / (INERTIA * followers.max(1) as u64) + 100;
        let longer = queued > Duration::from_nanos(estimate);
        // A step that is lost to another thread's does no harm.
        self.queueing_ns.store(
            if longer { estimate + step } else { estimate.saturating_sub(step) },
            Ordering::Relaxed,
        );
    }
}

/// Times one follower's reports, one range at a time.
#[derive(Debug, Default)]
pub(super) struct Stopwatch {
    timing: Option<(Position, Instant)>,
    /// The quickest report so far, which is taken to be the network's part of every report.
    quickest: Option<Duration>,
}

impl Stopwatch {
    /// The range up to `upto`, which was cut at `cut_at`, is being sent.
    pub(super) fn start(&mut self, upto: Position, cut_at: Instant) {
        self.timing.get_or_insert((upto, cut_at));
    }

    /// How long the follower queued, if `applied` completes the range that was being timed.
    pub(super) fn stop(&mut self, applied: Position) -> Option<Duration> {
        let (_, cut_at) = self.timing.take_if(|(upto, _)| *upto <= applied)?;
        let took = cut_at.elapsed();
        let quickest = self.quickest.map_or(took, |quickest| quickest.min(took));
        self.quickest = Some(quickest);
        Some(took - quickest)
    }
}
