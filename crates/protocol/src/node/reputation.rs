//! What repeated absences cost: a probation that grows with each, and is lived down slowly.

use std::time::Duration;

use crate::{LeaseLength, Moment};

/// How long it takes to live down an absence of a whole lease. One such absence costs nothing.
const ONE_ABSENCE: Duration = Duration::from_secs(16);

/// Nothing is remembered for longer. A third absence in quick succession gets a cache this far.
pub(super) const MOST_OWED: Duration = Duration::from_secs(40);

/// A server must answer within five seconds of the end of its fault. The rest is for round trips.
const BACK_WITHIN: Duration = Duration::from_millis(4_750);

/// A silence that writes had to wait for, or would have if the cache had held a lease.
#[derive(Clone, Copy, Debug)]
pub(super) struct Absence {
    /// When the cache was last seen to keep up.
    pub(super) began: Moment,
    pub(super) lasted: Duration,
    pub(super) lease: LeaseLength,
}

/// The absences that have yet to be lived down.
#[derive(Debug, Default)]
pub(super) struct Reputation {
    charged_at: Moment,
    lived_down_at: Moment,
}

impl Reputation {
    /// Adds an absence that is still going on or has just ended. Returns when its probation ends.
    pub(super) fn charge(
        &mut self,
        now: Moment,
        Absence { began, lasted, lease }: Absence,
    ) -> Moment {
        // Private caches that fall silent together delay the same writes, and so count once.
        let harm = now.since(began.max(self.charged_at)).min(lasted).min(lease.get());
        let added = ONE_ABSENCE.mul_f64(harm.div_duration_f64(lease.get()));
        *self =
            Self { charged_at: now, lived_down_at: now + (self.owed(now) + added).min(MOST_OWED) };
        // From its beginning, because a node cannot tell how long the way back from a fault took.
        began + self.probation(now, lease)
    }

    /// How long a probation it deserves `now`.
    pub(super) fn probation(&self, now: Moment, lease: LeaseLength) -> Duration {
        let excess = self.owed(now).saturating_sub(ONE_ABSENCE);
        longest_probation(lease).mul_f64(excess.div_duration_f64(MOST_OWED - ONE_ABSENCE))
    }

    pub(super) fn is_lived_down(&self, now: Moment) -> bool {
        self.owed(now).is_zero()
    }

    fn owed(&self, now: Moment) -> Duration {
        self.lived_down_at.since(now)
    }
}

/// A cache may be heard for a quarter of a lease into its fault, and take as long to ask again.
pub(super) fn longest_probation(lease: LeaseLength) -> Duration {
    BACK_WITHIN - lease.get() / 2
}
