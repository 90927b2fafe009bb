//! What a cache or a server has cost the writers lately, and the suppression that it earns by that.
//!
//! There are two sums, because lateness may be a feeder's fault, and so must soon be forgiven,
//! whereas outages must add up over good spells that are longer than that.

use std::ops::Range;
use std::time::Duration;

use super::cache::Terms;
use crate::Moment;
use crate::policy::tuning::{
    BACK_WITHIN, CUTS_FREE, LATENESS_LEAK_ONE_IN, LATENESS_SUPPRESSION, OUTAGE_FACTOR, PERIOD,
    STALL_COST, SUPPRESS_AT, Scale, UNSEEN_FAULT, WARN_AT,
};

/// A crash, pause or silence that writes waited for, or would have if the cache had held a lease.
#[derive(Clone, Copy, Debug)]
pub(super) struct Outage {
    /// When the cache was last seen to keep up.
    pub(super) began: Moment,
    pub(super) lasted: Duration,
    pub(super) terms: Terms,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Penalty {
    /// A leaky bucket of the time spent late.
    lateness: Duration,
    late_at: Moment,
    /// The last spell of lateness in which the cache applied nothing, and how long writes waited in it.
    stall_began: Moment,
    stall: Duration,
    /// The cost of a run of outages, each of which began within [`BACK_WITHIN`] of the last.
    outages: Duration,
    /// What the last of them added to that, and what has been taken off for cuts.
    last_cost: Duration,
    pardoned: Duration,
    /// When the last of them began, and when it was charged.
    outage_began: Moment,
    outage_charged_at: Moment,
    /// The suppression that it earned.
    term: Duration,
    pub(super) suppressed_until: Moment,
}

impl Penalty {
    /// A cache that is still late `now` has held writes up `during` this time, or would have with a
    /// lease. No time is charged twice, so caches that are late together count once.
    pub(super) fn charge_lateness(&mut self, now: Moment, during: Range<Moment>, scale: Scale) {
        let good_spell = during.start.since(self.late_at);
        if good_spell >= LATENESS_SUPPRESSION {
            self.lateness = Duration::ZERO;
        }
        let lateness = self.lateness.saturating_sub(good_spell / LATENESS_LEAK_ONE_IN)
            + self.extend_stall(during, scale);
        self.lateness = lateness.min(SUPPRESS_AT.at(scale));
        self.late_at = now;
        if lateness >= SUPPRESS_AT.at(scale) {
            self.suppress_for_lateness(now);
        }
    }

    pub(super) fn suppress_for_lateness(&mut self, now: Moment) {
        self.suppressed_until = self.suppressed_until.max(now + LATENESS_SUPPRESSION);
    }

    /// Returns what to charge for the part of `during` that is new. However long one stall lasts, it
    /// costs no more than [`STALL_COST`], since the failure of a feeder is enough to cause it.
    fn extend_stall(&mut self, during: Range<Moment>, scale: Scale) -> Duration {
        if std::mem::replace(&mut self.stall_began, during.start) != during.start {
            self.stall = Duration::ZERO;
        }
        let added = during.end.since(during.start.max(self.late_at));
        let charge = added.min(STALL_COST.at(scale).saturating_sub(self.stall));
        self.stall += added;
        charge
    }

    /// Whether writes have waited long enough for a cache that has been late `since` then, in one stall.
    pub(super) fn is_stall_too_long(&self, since: Moment, scale: Scale) -> bool {
        self.stall_began >= since && self.stall >= SUPPRESS_AT.at(scale)
    }

    /// Suppresses in proportion to what the run of outages had cost before this one, beyond one
    /// lease. One that follows the last with no period in between is part of that one, since a cache
    /// whose feeder lags may have to reload several times.
    pub(super) fn charge_outage(&mut self, now: Moment, Outage { began, lasted, terms }: Outage) {
        let last = self.outage_charged_at;
        if began >= last {
            self.outage_charged_at = now;
        }
        if began < last + PERIOD.at(terms.scale) {
            return;
        }
        if !self.is_in_run(began) {
            self.outages = Duration::ZERO;
            self.pardoned = Duration::ZERO;
        }
        let longest = BACK_WITHIN - UNSEEN_FAULT.at(terms.scale);
        self.term = (self.outages.saturating_sub(terms.free) * OUTAGE_FACTOR).min(longest);
        self.last_cost = lasted.min(terms.lease);
        self.outages += self.last_cost;
        self.restart_term(began);
    }

    /// The cache has been cut off for a moment, which `began` then. If that was charged as an outage,
    /// it is not held against the next. The cache may be lying, so a run has only [`CUTS_FREE`] of this.
    pub(super) fn pardon_cut(&mut self, began: Moment) {
        if self.outage_charged_at >= began {
            let cost = std::mem::take(&mut self.last_cost).min(CUTS_FREE - self.pardoned);
            self.pardoned += cost;
            self.outages -= cost;
        }
    }

    /// The term counts from when an outage `began`, since a node cannot tell how long the way back took.
    pub(super) fn restart_term(&mut self, began: Moment) {
        self.outage_began = self.outage_began.max(began);
        self.suppressed_until = self.suppressed_until.max(began + self.term);
    }

    /// The last outage was the cache's own fault after all, so the suppression that it earned holds.
    pub(super) fn confirm_term(&mut self) {
        self.restart_term(self.outage_began);
    }

    /// Whether the last outage earned any suppression.
    pub(super) fn has_term(&self) -> bool {
        !self.term.is_zero()
    }

    /// No suppression may last until a later outage. It would refuse checks, and spare no write.
    pub(super) fn is_in_run(&self, began: Moment) -> bool {
        began < self.outage_began + BACK_WITHIN
    }

    /// Whether the cache has been late just now, and for long enough to try another feeder.
    pub(super) fn needs_warning(&self, now: Moment, scale: Scale) -> bool {
        self.lateness > WARN_AT.at(scale) && now.since(self.late_at) < WARN_AT.at(scale)
    }

    /// A run is kept for twice its longest gap, since an outage is found some time after it began.
    pub(super) fn is_forgiven(&self, now: Moment) -> bool {
        now.since(self.late_at) >= LATENESS_SUPPRESSION && !self.is_in_run(now - BACK_WITHIN)
    }
}
