//! Fencing out a cache that is slow or flaps, so that it cannot delay write after write.
//!
//! Time spent late is a debt, forgiven slowly, and wholly once the cache has kept up for a
//! probation. One outage, however long, is within the limit, so a server that was unlucky once
//! answers again as soon as it has caught up. This is only policy: withholding a lease is always safe.

use std::time::Duration;

use super::reputation::{Absence, Reputation};
use crate::{LeaseLength, Moment};

/// How long a cache over its limit must keep up before it is given leases again. A server that
/// flaps with shorter good spells stays out. One that has recovered is back within five seconds,
/// even if its feeder fails at the end of one probation and it has to serve another.
const PROBATION: Duration = Duration::from_secs(2);

/// A cache may be late for one part in this many of its time, for ever.
const FORGIVEN_ONE_IN: u32 = 32;

/// A cache is warned once it owes this fraction of a lease, a sixth of its limit.
const WARNING_ONE_IN: u32 = 4;

/// One cache's record of lateness.
#[derive(Debug, Default)]
pub(super) struct Conduct {
    debt: Duration,
    charged_at: Moment,
    fenced_until: Moment,
    /// Its short pauses. They are its own, or private caches would add up each other's.
    pauses: Reputation,
}

impl Conduct {
    /// Charges the cache for having been late from `since` until `now`.
    pub(super) fn charge(&mut self, now: Moment, since: Moment, lease: LeaseLength) {
        let limit = lease.get() * 3 / 2;
        // A silent cache delays writes only until its lease runs out.
        let harm = now.since(since.max(self.charged_at)).min(lease.get());
        self.debt = (self.owed(now) + harm).min(limit);
        self.charged_at = now;
        if self.debt == limit {
            self.fence_out_until(now + PROBATION);
        }
    }

    /// The cache is on time `now`. A debt that outlasted a probation would let the next failure of
    /// its feeder, which makes any cache late for a moment, fence out a healthy one.
    pub(super) fn credit(&mut self, now: Moment) {
        if now.since(self.charged_at) >= PROBATION {
            self.debt = Duration::ZERO;
        }
    }

    /// It was late because it was paused, which no feeder can cause and no good spell clears.
    pub(super) fn charge_pause(&mut self, now: Moment, pause: Absence) {
        let probation_ends = self.pauses.charge(now, pause);
        self.fence_out_until(probation_ends);
    }

    /// It serves a probation that its server has earned.
    pub(super) fn fence_out_until(&mut self, until: Moment) {
        self.fenced_until = self.fenced_until.max(until);
    }

    /// Whether it has been late just now, and for long enough that it should do something.
    pub(super) fn deserves_warning(&self, now: Moment, lease: LeaseLength) -> bool {
        let a_while = lease.get() / WARNING_ONE_IN;
        self.debt > a_while && now.since(self.charged_at) < a_while
    }

    pub(super) fn is_fenced_out(&self, now: Moment) -> bool {
        now < self.fenced_until
    }

    pub(super) fn is_clean(&self, now: Moment) -> bool {
        self.owed(now).is_zero() && !self.is_fenced_out(now) && self.pauses.is_lived_down(now)
    }

    /// The record of a successor that appears `now`. It is not charged for the time it took to load.
    pub(super) fn inherited(self, now: Moment) -> Self {
        Self { debt: self.owed(now), charged_at: now, ..self }
    }

    fn owed(&self, now: Moment) -> Duration {
        self.debt.saturating_sub(now.since(self.charged_at) / FORGIVEN_ONE_IN)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Moment {
        Moment::ZERO + Duration::from_millis(ms)
    }

    #[test]
    fn one_long_outage_is_forgiven_and_a_second_is_not() {
        let mut conduct = Conduct::default();
        conduct.charge(at(60_000), at(1_000), LeaseLength::DEFAULT);
        assert!(!conduct.is_fenced_out(at(60_000)));

        conduct.charge(at(62_000), at(61_000), LeaseLength::DEFAULT);
        assert!(conduct.is_fenced_out(at(62_000)));
        assert!(!conduct.is_fenced_out(at(62_000) + PROBATION));
    }

    #[test]
    fn rare_hiccups_never_add_up_and_frequent_ones_keep_a_cache_out() {
        let (mut rare, mut frequent) = (Conduct::default(), Conduct::default());
        for second in 1..1_000 {
            let now = at(second * 1_000);
            rare.charge(now, at(second * 1_000 - 20), LeaseLength::DEFAULT);
            frequent.charge(now, at(second * 1_000 - 150), LeaseLength::DEFAULT);
            assert!(!rare.is_fenced_out(now));
            assert!(second < 10 || frequent.is_fenced_out(now + Duration::from_secs(1)));
        }
    }

    /// A cache is late for a moment when its feeder fails, through no fault of its own.
    #[test]
    fn a_feeder_that_fails_after_a_bad_spell_does_not_keep_a_cache_out_past_five_seconds() {
        const RECOVERED: u64 = 10_000;
        for failed in (RECOVERED..RECOVERED + 30_000).step_by(100) {
            let mut conduct = Conduct::default();
            for now in (RECOVERED - 1_000..=RECOVERED).step_by(125) {
                conduct.charge(at(now), at(RECOVERED - 1_000), LeaseLength::DEFAULT);
            }
            assert!(conduct.is_fenced_out(at(RECOVERED)));

            conduct.credit(at(failed));
            conduct.charge(at(failed + 400), at(failed), LeaseLength::DEFAULT);
            let healthy = at((RECOVERED + 5_000).max(failed + 400));
            assert!(!conduct.is_fenced_out(healthy), "the feeder failed at {failed} ms");
        }
    }
}
