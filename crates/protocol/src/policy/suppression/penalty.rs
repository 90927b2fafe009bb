//! What is held against one slot: two leaky buckets, since they must forget at different speeds.
//!
//! Lateness may be a feeder's fault, so 2 good seconds clear it. A crash or a pause is the cache's
//! own, and is remembered for about 20 s.

use std::time::Duration;

use crate::Moment;
use crate::policy::tuning::{
    BACK_WITHIN, LATENESS_SUPPRESSION, OUTAGE, SUPPRESS_AT, Scale, UNSEEN_FAULT, WARN_AT,
};

/// Lateness leaks 1 ms in this many, so a cache may be late for 3% of the time for ever.
const LEAK_ONE_IN: u32 = 32;

/// The penalty for any fault that writes waited for, as the time that it takes to decay.
const PER_FAULT: Duration = Duration::from_secs(4);

/// What a fault adds to that if it lasts for a whole outage. A shorter one adds its share.
const PER_OUTAGE: Duration = Duration::from_secs(6);

/// A slot is suppressed while its penalty for faults is above this.
const FAULTS_TOLERATED: Duration = Duration::from_secs(16);

#[derive(Debug, Default)]
pub(super) struct Penalty {
    lateness: Duration,
    late_at: Moment,
    faults_decayed_at: Moment,
    suppressed_until: Moment,
}

impl Penalty {
    /// Charges for having been late from `since` until `now`. One outage, however long, is forgiven.
    pub(super) fn charge_lateness(&mut self, now: Moment, since: Moment, scale: Scale) {
        let limit = SUPPRESS_AT.at(scale);
        let harm = now.since(since.max(self.late_at)).min(OUTAGE.at(scale));
        self.lateness = (self.lateness(now) + harm).min(limit);
        self.late_at = now;
        if self.lateness == limit {
            self.suppressed_until = self.suppressed_until.max(now + LATENESS_SUPPRESSION);
        }
    }

    /// The cache is on time `now`. If lateness outlasted its suppression, the next failure of a
    /// feeder, which makes any cache late for a moment, would suppress a healthy cache.
    pub(super) fn credit(&mut self, now: Moment) {
        if now.since(self.late_at) >= LATENESS_SUPPRESSION {
            self.lateness = Duration::ZERO;
        }
    }

    /// Charges for a crash or a pause. The penalty decays from when the fault `began`, because a
    /// node cannot tell how long the way back took, and the cap keeps the promised 5 s.
    pub(super) fn charge_fault(&mut self, began: Moment, lasted: Duration, scale: Scale) {
        let share = lasted.div_duration_f64(OUTAGE.at(scale)).min(1.0);
        let penalty = self.faults_decayed_at.since(began) + PER_FAULT + PER_OUTAGE.mul_f64(share);
        let penalty = penalty.min(FAULTS_TOLERATED + BACK_WITHIN - UNSEEN_FAULT.at(scale));
        self.faults_decayed_at = self.faults_decayed_at.max(began + penalty);
        self.suppressed_until = self.suppressed_until.max(began + penalty - FAULTS_TOLERATED);
    }

    /// Whether the cache has been late just now, and for long enough to try another feeder.
    pub(super) fn needs_warning(&self, now: Moment, scale: Scale) -> bool {
        self.lateness > WARN_AT.at(scale) && now.since(self.late_at) < WARN_AT.at(scale)
    }

    pub(super) fn is_suppressed(&self, now: Moment) -> bool {
        now < self.suppressed_until
    }

    pub(super) fn is_clean(&self, now: Moment) -> bool {
        self.lateness(now).is_zero() && now >= self.faults_decayed_at.max(self.suppressed_until)
    }

    pub(super) fn lateness(&self, now: Moment) -> Duration {
        self.lateness.saturating_sub(now.since(self.late_at) / LEAK_ONE_IN)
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
        penalty.charge_lateness(at(60_000), at(1_000), scale());
        assert!(!penalty.is_suppressed(at(60_000)));

        penalty.charge_lateness(at(62_000), at(61_000), scale());
        assert!(penalty.is_suppressed(at(62_000)));
        assert!(!penalty.is_suppressed(at(62_000) + LATENESS_SUPPRESSION));
    }

    #[test]
    fn rare_hiccups_never_add_up_and_frequent_ones_keep_a_cache_out() {
        let (mut rare, mut frequent) = (Penalty::default(), Penalty::default());
        for second in 1..1_000 {
            let now = at(second * 1_000);
            rare.charge_lateness(now, at(second * 1_000 - 20), scale());
            frequent.charge_lateness(now, at(second * 1_000 - 150), scale());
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
                penalty.charge_lateness(at(now), at(RECOVERED - 1_000), scale());
            }
            assert!(penalty.is_suppressed(at(RECOVERED)));

            penalty.credit(at(failed));
            penalty.charge_lateness(at(failed + 400), at(failed), scale());
            let healthy = at((RECOVERED + 5_000).max(failed + 400));
            assert!(!penalty.is_suppressed(healthy), "the feeder failed at {failed} ms");
        }
    }
}
