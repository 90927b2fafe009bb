//! The account of a server's certified name. It outlives a crash, and is the same however many
//! incarnations the harm is spread over.

use std::ops::Range;
use std::time::Duration;

use super::penalty::Penalty;
use crate::policy::tuning::{
    CREDIT_ONE_IN, DELAY_AT_ONCE, DELAY_ONE_IN, LATENESS_SUPPRESSION, OUTAGE, Scale,
};
use crate::{MAX_LEASE, Moment, Rate, TokenBucket};

#[derive(Debug, Default)]
pub(super) struct ServerAccount {
    /// For all its caches together. It passes to each new one, and binds no older sibling.
    pub(super) penalty: Penalty,
    /// None of its caches has had a lease since its last outage.
    pub(super) is_down: bool,
    /// When writes last waited for it.
    waited_at: Moment,
    /// When it last spent credit.
    spent_at: Moment,
    /// What is missing from the longest lease that it may have.
    spent: LeakyBucket<CREDIT_ONE_IN>,
    /// When this overflows, all of its caches are suppressed.
    lately: LeakyBucket<DELAY_ONE_IN>,
    pub(super) overflowed_until: Moment,
}

impl ServerAccount {
    /// Writes have waited for it `during` this time, in a fleet that is judged at `scale`.
    pub(super) fn charge_wait(&mut self, during: Range<Moment>, scale: Scale) {
        let now = during.end;
        let span = now.since(during.start.max(self.waited_at));
        self.waited_at = now;
        self.spend_credit(during);
        if self.lately.add(now, span, DELAY_AT_ONCE.at(scale)) {
            self.overflowed_until = now + LATENESS_SUPPRESSION;
        }
    }

    /// Writes have waited for it `during` this time, for longer than its fleet's lease would allow.
    pub(super) fn spend_credit(&mut self, during: Range<Moment>) {
        let now = during.end;
        self.spent.add(now, now.since(during.start.max(self.spent_at)), MAX_LEASE);
        self.spent_at = now;
    }

    /// A process may die unseen, before it has caught up. So while the server is down, each one that
    /// has `started` is taken to follow another outage. That only renews a suppression: before one is
    /// earned, it would make crashes seem closer together than they are.
    pub(super) fn note_process(&mut self, started: Moment, scale: Scale) {
        let began = started - OUTAGE.at(scale);
        if self.is_down && self.penalty.has_term() && self.penalty.is_in_run(began) {
            self.penalty.restart_term(began);
        }
    }

    /// A new cache tells of a pause, so its predecessor was not merely behind a feeder that lagged.
    pub(super) fn note_pause(&mut self) {
        if self.is_down {
            self.penalty.confirm_term();
        }
    }

    /// The longest lease that the server could afford to abandon.
    pub(super) fn credit(&self, now: Moment) -> Duration {
        MAX_LEASE - self.spent.level(now)
    }

    /// `spent` leaks more slowly than `lately`.
    pub(super) fn is_settled(&self, now: Moment) -> bool {
        self.spent.level(now).is_zero() && self.penalty.is_forgiven(now)
    }
}

/// Leaks 1 ms in every `ONE_IN`. Its level is what a bucket of nanoseconds lacks.
#[derive(Debug)]
struct LeakyBucket<const ONE_IN: u32>(TokenBucket<Moment>);

impl<const ONE_IN: u32> Default for LeakyBucket<ONE_IN> {
    fn default() -> Self {
        let every = Duration::from_nanos(ONE_IN.into());
        Self(TokenBucket::full(Moment::ZERO, Rate { every, burst: u32::MAX }))
    }
}

impl<const ONE_IN: u32> LeakyBucket<ONE_IN> {
    /// Returns whether it has overflowed.
    fn add(&mut self, now: Moment, amount: Duration, capacity: Duration) -> bool {
        let level = self.level(now) + amount;
        *self = Self::default();
        self.0.book(now, level.min(capacity).as_nanos() as u64);
        level > capacity
    }

    fn level(&self, now: Moment) -> Duration {
        Duration::from_nanos(self.0.missing(now))
    }
}
