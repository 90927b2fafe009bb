//! What the relay remembers, and the steps that its rules allow.

use super::{Fault, Lease, Mutant, Relays, Request, State, Step, Take};

/// The relay's memory, which a restart loses and a revert puts back. Its times are by its own clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Relay {
    incarnation: u8,
    reported: u8,
    has_left: bool,
    /// For how long it has held the cache's request.
    held: Option<u8>,
    asked: Option<Asked>,
    /// What is left of the cache's lease.
    record: Option<Lease>,
}

/// Its latest request to the nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Asked {
    request: Request,
    age: u8,
    follows_cache: bool,
}

impl Relay {
    pub(super) fn tick(&mut self, longest: u8) {
        for age in self.held.iter_mut().chain(self.asked.as_mut().map(|it| &mut it.age)) {
            *age = (*age + 1).min(longest);
        }
        let shorter = self.record.map(|it| Lease { ticks: it.ticks - 1, ..it });
        self.record = shorter.filter(|it| it.ticks > 0);
    }

    pub(super) fn forget_ages(&mut self) {
        self.held = None;
        self.asked = self.asked.map(|it| Asked { age: 0, follows_cache: false, ..it });
    }

    fn remember(&mut self, lease: Lease) {
        if lease.ticks > 0 {
            let Lease { floor, ticks } = self.record.unwrap_or(lease);
            self.record =
                Some(Lease { floor: floor.min(lease.floor), ticks: ticks.max(lease.ticks) });
        }
    }
}

impl Relays {
    pub(super) fn relay_steps(&self, state: &State, take: Take) {
        self.fault_steps(state, take);
        let relay = state.relay;
        if relay.has_left && !self.is(Mutant::GrantsAfterLeaving) {
            return;
        }
        if state.cache.reply.is_none() {
            take(Step::RelayAsks, &|it| self.ask(it));
            match relay.held {
                Some(held) => self.grant_steps(state, held, take),
                None if state.cache.request_age.is_none() => {}
                None => take(Step::RelayHearsCache, &|it| it.relay.held = Some(0)),
            }
        }
        if state.check.is_some() {
            return;
        }
        for position in (relay.reported + 1..=self.last()).filter(|&it| self.may_report(state, it))
        {
            take(Step::RelayReports(position), &|it| {
                it.relay.reported = position;
                self.credit(it, position);
            });
        }
        if relay.record.is_none() || self.is(Mutant::LeavesAtOnce) {
            take(Step::RelayLeaves, &|it| {
                it.relay.has_left = true;
                self.credit(it, self.last());
            });
        }
    }

    fn fault_steps(&self, state: &State, take: Take) {
        match (self.fault.filter(|_| !state.has_failed), state.snapshot) {
            (None, _) => {}
            (Some(Fault::Restart), _) => take(Step::RelayRestarts, &|it| {
                let incarnation = u8::from(!self.is(Mutant::KeepsIncarnation));
                it.relay = Relay { incarnation, ..Relay::default() };
                it.has_failed = true;
            }),
            (Some(Fault::Revert), None) => {
                take(Step::SnapshotIsTaken, &|it| it.snapshot = Some(it.relay));
            }
            (Some(Fault::Revert), Some(relay)) => take(Step::RelayIsReverted, &|it| {
                *it = State { relay, snapshot: None, has_failed: true, ..*it };
            }),
        }
    }

    fn trusts_clock(&self) -> bool {
        !self.relay_pauses || self.is(Mutant::RelayTrustsClock)
    }

    /// T11.
    fn reports_name_nonces(&self) -> bool {
        self.relay_pauses && !self.is(Mutant::CreditsIncarnation)
    }

    /// T10.
    fn records_before_asking(&self) -> bool {
        !self.trusts_clock() && !self.is(Mutant::RecordsAtReply)
    }

    fn ask(&self, state: &mut State) {
        let Some(unused) = state.requests.iter().position(Option::is_none) else { return };
        let relay = &mut state.relay;
        // Only a relay that has failed can gain by a second request.
        if unused > usize::from(state.has_failed) {
            return;
        }
        let number = relay.asked.map_or(0, |it| it.request.nonce + 1);
        let nonce = if self.is(Mutant::NumbersRequests) { number } else { unused as u8 };
        let account = if self.reports_name_nonces() { nonce } else { relay.incarnation };
        let request = Request { nonce, account };
        let follows_cache = relay.held.is_some();
        if follows_cache && self.records_before_asking() {
            relay.remember(Lease { floor: relay.reported, ticks: self.longest });
        }
        relay.asked = Some(Asked { request, age: 0, follows_cache });
        state.requests[unused] = Some(request);
    }

    fn credit(&self, state: &mut State, position: u8) {
        let named = state.relay.asked.map(|it| it.request.nonce);
        let account =
            if self.reports_name_nonces() { named } else { Some(state.relay.incarnation) };
        if let Some(credit) = account.map(|it| &mut state.credit[usize::from(it)]) {
            *credit = position.max(*credit);
        }
    }

    /// T3 and T4.
    fn may_report(&self, state: &State, position: u8) -> bool {
        let Some(lease) = state.relay.record.filter(|it| it.floor < position) else { return true };
        let is_reported = state.cache.position >= position || self.cache_pauses;
        let crosses = (lease.floor + 1..=position).any(|it| self.changes_roster(it));
        (is_reported || self.is(Mutant::ReportsAlone))
            && (!crosses || self.is(Mutant::ReportCrossesRoster))
    }

    /// T2 and T7.
    fn grant_steps(&self, state: &State, held: u8, take: Take) {
        let lowest = if self.is(Mutant::FloorBelowReport) { 0 } else { state.relay.reported };
        let added = if self.trusts_clock() || self.is(Mutant::AddsTimeHeld) { held } else { 0 };
        for floor in lowest..=self.last() {
            let Some(most) = self.longest_grant(state, floor) else { continue };
            for lease in (0..=most).map(|ticks| Lease { floor, ticks }) {
                take(Step::RelayGrants(lease), &|it| {
                    if !self.records_before_asking() {
                        it.relay.remember(lease);
                    }
                    it.cache.reply = Some(Lease { floor, ticks: lease.ticks + added });
                    if self.is(Mutant::CountsFromReply) {
                        it.cache.request_age = Some(0);
                    }
                });
            }
        }
    }

    /// T1 and T9: the longest lease with `floor` that it may grant, if it may grant even an empty one.
    fn longest_grant(&self, state: &State, floor: u8) -> Option<u8> {
        let Asked { request, age, follows_cache } = state.relay.asked?;
        let usable = |&node: &usize| {
            let (answered, lease) = state.nodes[node].reply?;
            let is_met = lease.floor <= floor || self.is(Mutant::IgnoresFloors);
            if answered.nonce != request.nonce || !is_met {
                return None;
            }
            if !self.trusts_clock() {
                return (follows_cache || self.is(Mutant::UsesEarlierRequest))
                    .then_some(lease.ticks);
            }
            let left = lease.ticks.saturating_sub(age);
            (left > 0 || self.is(Mutant::GrantsWhileLapsed)).then_some(left)
        };
        let roster =
            self.roster(if self.is(Mutant::CountsNewestRoster) { self.last() } else { floor });
        let mut lengths = Vec::from_iter(roster.iter().map(usable));
        lengths.sort_unstable_by(|a, b| b.cmp(a));
        let held = lengths[if self.is(Mutant::NeedsOneNode) { 0 } else { roster.len() / 2 }]?;
        Some(if self.is(Mutant::OutlastsItsLeases) { self.longest } else { held })
    }
}
