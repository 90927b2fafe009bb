//! Flap damping, as routers do it: each outage adds to a penalty that decays, and the higher the
//! penalty, the longer the suppression.

use std::time::Duration;

use crate::Moment;
use crate::policy::tuning::{BACK_WITHIN, OUTAGE, Scale, UNSEEN_FAULT};

/// The penalty for one whole outage, as the time that it takes to decay. This much suppresses nobody.
const PER_OUTAGE: Duration = Duration::from_secs(16);

/// The highest penalty. A third outage in quick succession reaches it.
pub(super) const MAX_PENALTY: Duration = Duration::from_secs(40);

/// A crash, pause or silence that writes waited for, or would have if the cache had held a lease.
#[derive(Clone, Copy, Debug)]
pub(super) struct Outage {
    /// When the cache was last seen to keep up.
    pub(super) began: Moment,
    pub(super) lasted: Duration,
    pub(super) scale: Scale,
}

/// The penalty for recent outages.
#[derive(Debug, Default)]
pub(super) struct Flaps {
    charged_at: Moment,
    decayed_at: Moment,
}

impl Flaps {
    /// Adds an outage that is still going on or has just ended. Returns when the suppression ends.
    pub(super) fn charge(
        &mut self,
        now: Moment,
        Outage { began, lasted, scale }: Outage,
    ) -> Moment {
        // Private caches that fall silent together delay the same writes, and so count once.
        let harm = now.since(began.max(self.charged_at)).min(lasted).min(OUTAGE.at(scale));
        let added = PER_OUTAGE.mul_f64(harm.div_duration_f64(OUTAGE.at(scale)));
        let penalty = (self.penalty(now) + added).min(MAX_PENALTY);
        *self = Self { charged_at: now, decayed_at: now + penalty };
        // From the outage's beginning, because a node cannot tell how long the way back from it took.
        began + self.suppression(now, scale)
    }

    /// How long a suppression the penalty earns `now`.
    pub(super) fn suppression(&self, now: Moment, scale: Scale) -> Duration {
        let excess = self.penalty(now).saturating_sub(PER_OUTAGE);
        longest_suppression(scale).mul_f64(excess.div_duration_f64(MAX_PENALTY - PER_OUTAGE))
    }

    pub(super) fn has_decayed(&self, now: Moment) -> bool {
        self.penalty(now).is_zero()
    }

    fn penalty(&self, now: Moment) -> Duration {
        self.decayed_at.since(now)
    }
}

pub(super) fn longest_suppression(scale: Scale) -> Duration {
    BACK_WITHIN - UNSEEN_FAULT.at(scale)
}
