//! The account of one incarnation: what it asks for, and its good and bad spells.

use std::ops::Range;
use std::time::Duration;

use super::penalty::{Outage, Penalty};
use crate::policy::length::BACKOFF_FACTOR;
use crate::policy::tuning::{OUTAGE, PROBATION_ONE_IN, SHORTEST_ADAPTIVE, Scale, TOLERATED_LAG};
use crate::{CacheName, LeaseRequest, Moment, Pause, Renewal};

/// What one node has seen of an incarnation that has asked it for a lease, and has not left.
#[derive(Debug)]
pub struct CacheAccount {
    pub(super) server: CacheName,
    opened_at: Moment,
    pub(super) terms: Terms,
    pub(super) penalty: Penalty,
    pub(super) spells: Spells,
    pub(super) has_had_lease: bool,
}

/// What a cache has last asked for, and how it is judged for that.
#[derive(Clone, Copy, Debug)]
pub(super) struct Terms {
    /// As much as it is allowed of the length that it asked for. An outage costs no more.
    pub(super) lease: Duration,
    pub(super) is_adaptive: bool,
    /// One lease, but no longer than its fleet's. Outages that have cost no more go unpunished.
    pub(super) free: Duration,
    pub(super) scale: Scale,
    /// By how much it may trail its peers for being far away.
    pub(super) distance: Duration,
}

#[derive(Debug, Default)]
pub(super) struct Spells {
    /// Since when none of its requests has found it behind.
    kept_up_since: Option<Moment>,
    /// When it was last on time, unless it is catching up after its start or an outage.
    on_time_at: Option<Moment>,
    /// From when it was last on time until it was last late.
    bad_spell: Option<Range<Moment>>,
}

impl CacheAccount {
    pub(super) fn new(opened_at: Moment, server: CacheName, terms: Terms) -> Self {
        let penalty = Penalty::default();
        let spells = Spells::default();
        Self { server, opened_at, terms, penalty, spells, has_had_lease: false }
    }

    /// A new cache takes over its server's penalty. Its predecessor may not be missed for a while yet.
    pub(super) fn is_new(&self, now: Moment) -> bool {
        now < self.opened_at + 2 * OUTAGE.at(self.terms.scale)
    }

    /// An incarnation that is gone as soon as it has come would only leave its lease behind.
    pub(super) fn is_on_probation(&self, now: Moment) -> bool {
        let probation = self.terms.lease / PROBATION_ONE_IN;
        !self.has_had_lease && self.spells.kept_up_since.is_none_or(|at| now < at + probation)
    }

    /// The time that it takes to catch up, after its start or an outage, is free.
    pub(super) fn is_catching_up(&self) -> bool {
        self.spells.on_time_at.is_none()
    }

    /// It is down. Returns the outage, but only once.
    pub(super) fn take_outage(&mut self, now: Moment) -> Option<Outage> {
        let began = self.spells.on_time_at.take()?;
        Some(Outage { began, lasted: now.since(began), terms: self.terms })
    }

    /// A `pause` that it tells of is an outage if it made the cache late.
    pub(super) fn as_outage(&self, now: Moment, pause: Pause) -> Option<Outage> {
        // The two clocks differ by a message's way, so neither end of the pause is relied on.
        let midst = now - pause.age + pause.lasted / 2;
        let spell = self.spells.bad_spell.as_ref().filter(|it| it.contains(&midst))?;
        Some(Outage { began: spell.start, lasted: pause.lasted, terms: self.terms })
    }
}

impl Terms {
    /// An adaptive cache is judged by the lease of its `fleet`, or it would earn leniency by being
    /// slow. A fixed lease earns leniency only as far as its length is `allowed`.
    ///
    /// Every write waits for a distant cache, and any can make itself seem so. Its distance is therefore
    /// believed only if the lease that it would need for it is one that the operator has `trusted`.
    pub(super) fn of(
        request: &LeaseRequest,
        allowed: Duration,
        fleet: Duration,
        trusted: Duration,
    ) -> Self {
        let distance = request.health.distance.unwrap_or_default().min(trusted / BACKOFF_FACTOR);
        let lease = request.length.get().min(allowed);
        if request.health.renewal == Renewal::Fixed {
            let scale = Scale::of(request.length).min(Scale::adaptive(allowed));
            Self { lease, is_adaptive: false, free: lease, scale, distance }
        } else {
            let free = lease.min(fleet.max(SHORTEST_ADAPTIVE));
            Self { lease, is_adaptive: true, free, scale: Scale::adaptive(fleet), distance }
        }
    }

    /// By how much it may trail its peers, beyond what their own speed allows for.
    pub(super) fn tolerated_lag(&self) -> Duration {
        TOLERATED_LAG.at(self.scale) + self.distance
    }
}

impl Spells {
    pub(super) fn note_report(&mut self, now: Moment, was_late: bool) {
        if was_late {
            self.bad_spell = self.on_time_at.map(|began| began..now);
        } else {
            self.on_time_at = Some(now);
        }
    }

    pub(super) fn note_request(&mut self, now: Moment, is_behind: bool) {
        self.kept_up_since = self.kept_up_since.or(Some(now)).filter(|_| !is_behind);
        self.on_time_at = self.on_time_at.or((!is_behind).then_some(now));
    }
}
