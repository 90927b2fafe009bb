//! One incarnation's penalty: a leaky bucket of the time that it has spent late.
//!
//! One outage, however long, fits into the bucket, so a server that was unlucky once answers again
//! as soon as it has caught up.

use std::time::Duration;

use super::flaps::{Flaps, Outage};
use crate::Moment;
use crate::policy::tuning::{LATENESS_SUPPRESSION, OUTAGE, SUPPRESS_AT, Scale, WARN_AT};

/// The bucket leaks 1 ms in this many, so a cache may be late for 3% of the time for ever.
const LEAK_ONE_IN: u32 = 32;

/// What is held against one incarnation, and until when it is suppressed for that.
#[derive(Debug, Default)]
pub(super) struct Penalty {
    lateness: Duration,
    charged_at: Moment,
    suppressed_until: Moment,
    /// Its short pauses. They are its own, or private caches would add up each other's.
    pauses: Flaps,
}

impl Penalty {
    /// Charges the cache for having been late from `since` until `now`.
    pub(super) fn charge(&mut self, now: Moment, since: Moment, scale: Scale) {
        let limit = SUPPRESS_AT.at(scale);
        let harm = now.since(since.max(self.charged_at)).min(OUTAGE.at(scale));
        self.lateness = (self.lateness(now) + harm).min(limit);
        self.charged_at = now;
        if self.lateness == limit {
            self.suppress_until(now + LATENESS_SUPPRESSION);
        }
    }

    /// The cache is on time `now`. If lateness outlasted its suppression, the next failure of a
    /// feeder, which makes any cache late for a moment, would suppress a healthy cache.
    pub(super) fn credit(&mut self, now: Moment) {
        if now.since(self.charged_at) >= LATENESS_SUPPRESSION {
            self.lateness = Duration::ZERO;
        }
    }

    /// The cache was late because it was paused, which no feeder can cause and no good spell clears.
    pub(super) fn charge_pause(&mut self, now: Moment, pause: Outage) {
        let until = self.pauses.charge(now, pause);
        self.suppress_until(until);
    }

    pub(super) fn suppress_until(&mut self, until: Moment) {
        self.suppressed_until = self.suppressed_until.max(until);
    }

    /// Whether the cache has been late just now, and for long enough to try another feeder.
    pub(super) fn needs_warning(&self, now: Moment, scale: Scale) -> bool {
        self.lateness > WARN_AT.at(scale) && now.since(self.charged_at) < WARN_AT.at(scale)
    }

    pub(super) fn is_suppressed(&self, now: Moment) -> bool {
        now < self.suppressed_until
    }

    pub(super) fn is_clean(&self, now: Moment) -> bool {
        self.lateness(now).is_zero() && !self.is_suppressed(now) && self.pauses.has_decayed(now)
    }

    /// The penalty of a successor that appears `now`, which is not charged for the time it took to load.
    pub(super) fn inherited(self, now: Moment) -> Self {
        Self { lateness: self.lateness(now), charged_at: now, ..self }
    }

    fn lateness(&self, now: Moment) -> Duration {
        self.lateness.saturating_sub(now.since(self.charged_at) / LEAK_ONE_IN)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::LeaseLength;

    fn scale() -> Scale {
        Scale::of(LeaseLength::DEFAULT)
    }

    fn at(ms: u64) -> Moment {
        Moment::ZERO + Duration::from_millis(ms)
    }

    #[test]
    fn one_long_outage_is_forgiven_and_a_second_is_not() {
        let mut penalty = Penalty::default();
        penalty.charge(at(60_000), at(1_000), scale());
        assert!(!penalty.is_suppressed(at(60_000)));

        penalty.charge(at(62_000), at(61_000), scale());
        assert!(penalty.is_suppressed(at(62_000)));
        assert!(!penalty.is_suppressed(at(62_000) + LATENESS_SUPPRESSION));
    }

    #[test]
    fn rare_hiccups_never_add_up_and_frequent_ones_keep_a_cache_out() {
        let (mut rare, mut frequent) = (Penalty::default(), Penalty::default());
        for second in 1..1_000 {
            let now = at(second * 1_000);
            rare.charge(now, at(second * 1_000 - 20), scale());
            frequent.charge(now, at(second * 1_000 - 150), scale());
            assert!(!rare.is_suppressed(now));
            assert!(second < 10 || frequent.is_suppressed(now + Duration::from_secs(1)));
        }
    }

    /// A cache is late for a moment when its feeder fails, through no fault of its own.
    #[test]
    fn a_feeder_that_fails_after_a_bad_spell_does_not_keep_a_cache_out_past_five_seconds() {
        const RECOVERED: u64 = 10_000;
        for failed in (RECOVERED..RECOVERED + 30_000).step_by(100) {
            let mut penalty = Penalty::default();
            for now in (RECOVERED - 1_000..=RECOVERED).step_by(125) {
                penalty.charge(at(now), at(RECOVERED - 1_000), scale());
            }
            assert!(penalty.is_suppressed(at(RECOVERED)));

            penalty.credit(at(failed));
            penalty.charge(at(failed + 400), at(failed), scale());
            let healthy = at((RECOVERED + 5_000).max(failed + 400));
            assert!(!penalty.is_suppressed(healthy), "the feeder failed at {failed} ms");
        }
    }
}
