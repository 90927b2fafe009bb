//! The leases that one incarnation holds, and the deadline that they give (C2, C3, C8, C10).
//!
//! A lease counts from when its request was sent, and is usable once the published state contains its
//! floor. The deadline is the latest end of a usable lease, from whichever relay. A cache needs no roster:
//! the relay has counted the nodes (T1).
//!
//! A cache whose clock may stop also counts rounds. Each request carries the round in which it was made,
//! and a round is confirmed by a usable lease of that round or a later one. That was asked for after any
//! check that saw an earlier round began, so its floor includes whatever had been acknowledged by then.

use std::collections::VecDeque;

use super::Effect;
use super::partials::Partials;
use crate::holding::{GrantorsClock, Held, Requests, Unusable};
use crate::time::usable;
use crate::witness::{Panel, Warrant};
use crate::{ClockTrust, Grant, Head, Moment, Reason, WallTime};

/// Which checks may be answered.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Cover {
    /// Those that began before this moment, even if it has passed (K1).
    pub(super) until: Moment,
    /// Those that began before this round (C10).
    pub(super) round: u64,
}

impl Cover {
    pub(super) fn of(Held { lease, sent, round }: Held, trust: ClockTrust) -> Self {
        // C11: the relay waits for longer than a cache counts that goes by its host's clock.
        let until = sent + usable(lease.length) - usable(trust.allowance());
        Self { until, round }
    }

    fn at_most(self, other: Self) -> Self {
        Self { until: self.until.min(other.until), round: self.round.min(other.round) }
    }

    /// Returns whether `other` has added anything.
    pub(super) fn extend(&mut self, other: Self) -> bool {
        let adds = other.until > self.until || other.round > self.round;
        *self = Self { until: self.until.max(other.until), round: self.round.max(other.round) };
        adds
    }
}

/// One incarnation's requests and leases, and what it has published of them.
#[derive(Clone, Debug, Default)]
pub(super) struct LeaseHolder {
    pub(super) requests: Requests,
    pub(super) partials: Partials,
    pub(super) panel: Panel,
    /// H7: while this is set, it publishes no later deadline or round.
    pub(super) is_withheld: bool,
    unusable: Unusable,
    cover: Cover,
    clock: GrantorsClock,
    published: Cover,
    overdue: WallTime,
    reason: Option<Reason>,
}

impl LeaseHolder {
    /// The last one published.
    pub(super) fn deadline(&self) -> Moment {
        self.published.until
    }

    /// The last one published.
    pub(super) fn confirmed(&self) -> u64 {
        self.published.round
    }

    /// The nodes' wall clock, as the last lease has shown it.
    pub(super) fn wall_clock(&self) -> WallTime {
        self.clock.time
    }

    /// Q2: the leases behind the published deadline, by the witnesses' clocks. H7 withholds them all,
    /// since after a pause the deadline that it holds on to has not passed.
    pub(super) fn warrant(&self) -> Warrant {
        if self.is_withheld { Warrant::default() } else { self.panel.warrant(self.published.until) }
    }

    /// Forgets every lease, and those that are on their way.
    pub(super) fn drop_leases(&mut self) {
        self.retire_leases();
        self.cover = Cover::default();
    }

    /// Q5: the same, but the deadline and the round stand that have been published. Where no clock is
    /// trusted the one proves nothing (K5), and the other rests on a floor and not on a name.
    pub(super) fn retire_leases(&mut self) {
        self.requests.disown();
        self.partials = Partials::default();
        self.unusable = Unusable::default();
        self.cover = self.published;
        self.panel.start_afresh();
    }

    /// C2: a lease counts from the moment that its own request was `sent`, since the relay's clock may
    /// have started at any time after that.
    pub(super) fn receive(&mut self, now: Moment, sent: Moment, grant: &Grant, is_steady: bool) {
        let Some(lease) = grant.lease else { return };
        self.unusable.add(now, Held { lease, sent, round: grant.id.round.number });
        self.clock.read(grant.id, now - grant.held, grant.unix_ms, is_steady);
        self.panel.read_wall_clock(sent, grant.unix_ms);
    }

    /// T12: takes in what the partial leases come to at `head`.
    pub(super) fn count_partials(&mut self, head: &Head, trust: ClockTrust) {
        let Some((cover, clock)) = self.partials.count(head, trust) else { return };
        self.panel.count_deadline(cover.until);
        if self.cover.extend(cover) {
            self.clock.follow(clock);
        }
    }

    /// C3: publishes until when the state at `head` may be answered from. C10: the same for the round.
    pub(super) fn publish(
        &mut self,
        head: &Head,
        trust: ClockTrust,
        is_behind: bool,
        effects: &mut VecDeque<Effect>,
    ) {
        self.count_partials(head, trust);
        if std::mem::replace(&mut self.overdue, self.clock.time) != self.overdue {
            effects.push_back(Effect::SetOverdue(self.overdue));
        }
        for held in self.unusable.take_usable(&head.history) {
            let cover = Cover::of(held, trust);
            self.cover.extend(cover);
            self.panel.count_lease(held.sent, cover.until.since(held.sent));
        }
        let cover = if head.membership.held { Cover::default() } else { self.cover };
        let cover = if self.is_withheld { cover.at_most(self.published) } else { cover };
        let last = std::mem::replace(&mut self.published, cover);
        if cover.until != last.until {
            effects.push_back(Effect::SetDeadline(cover.until));
        }
        if cover.round != last.round {
            effects.push_back(Effect::SetConfirmed(cover.round));
        }
        let reason = if head.membership.held {
            Reason::Held
        } else if is_behind
            || self.is_withheld && self.cover.until > cover.until
            || !self.unusable.is_empty()
        {
            Reason::CatchingUp
        } else {
            Reason::NoMajority
        };
        if self.reason.replace(reason) != Some(reason) {
            effects.push_back(Effect::Explain(reason));
        }
    }
}
