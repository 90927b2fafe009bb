//! What each server's name may cost the others: the time for which any of its caches is late while
//! it holds a lease, since writes wait just then.
//!
//! The other penalties judge faults, and partly on a cache's word. This one believes nothing, and
//! is the same however many incarnations the harm is spread over.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::policy::tuning::{
    CREDIT_ONE_IN, DELAY_AT_ONCE, DELAY_ONE_IN, LATENESS_SUPPRESSION, Scale,
};
use crate::{CacheName, MAX_LEASE, Moment};

/// One entry for each server that has delayed writes lately.
#[derive(Debug, Default)]
pub(super) struct Budgets(BTreeMap<CacheName, Budget>);

#[derive(Debug, Default)]
struct Budget {
    /// What is missing from the longest lease that the server may have.
    spent: LeakyBucket<CREDIT_ONE_IN>,
    /// When this overflows, all of the server's caches are suppressed.
    lately: LeakyBucket<DELAY_ONE_IN>,
    suppressed_until: Moment,
}

impl Budgets {
    /// `server` has delayed writes for this `long`, in a fleet that is judged at `scale`.
    pub(super) fn charge(&mut self, now: Moment, server: CacheName, long: Duration, scale: Scale) {
        let it = self.0.entry(server).or_default();
        it.spent.add(now, long, MAX_LEASE);
        if it.lately.add(now, long, DELAY_AT_ONCE.at(scale)) {
            it.suppressed_until = now + LATENESS_SUPPRESSION;
        }
    }

    /// The longest lease that `server` could afford to abandon.
    pub(super) fn credit(&self, now: Moment, server: CacheName) -> Duration {
        MAX_LEASE - self.0.get(&server).map_or(Duration::ZERO, |it| it.spent.level(now))
    }

    pub(super) fn is_suppressed(&self, now: Moment, server: CacheName) -> bool {
        self.0.get(&server).is_some_and(|it| now < it.suppressed_until)
    }

    /// `spent` is the last of a budget's parts to run out.
    pub(super) fn forget_repaid(&mut self, now: Moment) {
        self.0.retain(|_, it| !it.spent.level(now).is_zero());
    }
}

/// Leaks 1 ms in every `ONE_IN`.
#[derive(Debug, Default)]
struct LeakyBucket<const ONE_IN: u32> {
    empty_at: Moment,
}

impl<const ONE_IN: u32> LeakyBucket<ONE_IN> {
    /// Returns whether it has overflowed.
    fn add(&mut self, now: Moment, amount: Duration, capacity: Duration) -> bool {
        let level = self.level(now) + amount;
        self.empty_at = now + level.min(capacity) * ONE_IN;
        level > capacity
    }

    fn level(&self, now: Moment) -> Duration {
        self.empty_at.since(now) / ONE_IN
    }
}
