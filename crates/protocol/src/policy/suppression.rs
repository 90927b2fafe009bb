//! The node's policy: a server is charged for the time that it holds writes up, and pays with its leases.
//!
//! Caches are charged for trailing their peers ([`progress`]), and for outages. A cache's own
//! [`penalty`] says when it is suppressed. The same charges go to its [`server`], whose account
//! passes to the caches that come after it, and limits their leases.

mod cache;
mod fleet;
mod penalty;
mod progress;
mod server;

use std::collections::BTreeMap;
use std::time::Duration;

use self::cache::{CacheAccount, Terms};
use self::fleet::Fleet;
use self::penalty::Outage;
use self::progress::FleetProgress;
use self::server::ServerAccount;
use super::tuning::{
    FLEET_LEASES_FREE, NODE_STALL, OUTAGE, RECONNECTED_WITHIN, SHORTEST_ADAPTIVE, STUCK, Scale,
    TOLERATED_LAG,
};
use super::{Cache, Decision, Policy};
use crate::node::{Record, SURVEY_EVERY};
use crate::{
    CacheName, GRACE_PERIOD, Health, LeaseLength, LeaseRequest, MAX_LEASE, Moment, Position,
    Renewal, Report, Withheld,
};

/// Opened by an incarnation's first request. Boxed to keep the lease table small, since a vouch scans it.
type Account = Option<Box<CacheAccount>>;

/// Grants every lease that is asked for, except to caches that would only delay writes.
#[derive(Debug, Default)]
pub struct Suppression {
    /// One entry for each server that owes something.
    servers: BTreeMap<CacheName, ServerAccount>,
    /// The operator's word that any server may need a lease of this length.
    trusted_lease: Duration,
    progress: FleetProgress,
    fleet: Fleet,
    surveyed_at: Moment,
    /// Until then the node was stalled or cut off itself, and what it missed counts against nobody.
    unfit_until: Moment,
}

impl Policy for Suppression {
    type Account = Account;

    fn decide(
        &mut self,
        now: Moment,
        server: CacheName,
        request: &LeaseRequest,
        Cache { record, account }: Cache<'_, Account>,
    ) -> Decision {
        let allowed = self.allowed_length(now, server, Duration::ZERO);
        let terms = Terms::of(request, allowed, self.fleet.adaptive_lease, self.trusted_lease);
        let account = account.get_or_insert_with(|| CacheAccount::new(now, server, terms).into());
        self.charge_past(now, request.health, account);
        account.terms = terms;

        let late_since =
            self.progress.late_since(now, self.fleet.position_of(record), terms.tolerated_lag());
        let allowed = self.allowed_length(now, server, now.since(late_since.unwrap_or(now)));
        let is_lagging = late_since.is_some() || self.is_stuck(now, record, terms.scale);
        let is_behind = is_lagging && !record.may_answer(now)
            || self.is_stall_too_long(now, record, account)
            || allowed < SHORTEST_ADAPTIVE;
        account.spells.note_request(now, is_behind);
        let length = if self.is_barred(now, account) {
            Err(Withheld::Suppressed)
        } else if is_behind || self.fleet.adapts && account.is_on_probation(now) {
            Err(Withheld::Behind)
        } else {
            account.has_had_lease = true;
            self.servers.entry(server).and_modify(|it| it.is_down = false);
            Ok(self.length(now, request, allowed, record))
        };
        let warning = account.penalty.needs_warning(now, terms.scale);
        let decision = Decision {
            length,
            sooner_if_behind: self.sooner_if_behind(now, request, record),
            warning,
        };
        self.end_before_overdue(now, request, record, decision)
    }

    fn on_entries(&mut self, now: Moment, position: Position) {
        self.progress.offered.raise(now, now, position);
    }

    fn on_applied(&mut self, now: Moment, position: Position) {
        self.progress.applied.raise(now, now, position);
    }

    fn on_report(&mut self, now: Moment, report: Report, cache: Cache<'_, Account>) {
        let Some(account) = cache.account else { return };
        let was_late = self.charge_lateness(now, cache.record, account);
        if let Report::Applied(..) = report {
            account.spells.note_report(now, was_late);
        } else {
            self.charge_leaving(now, cache.record, account);
            // Only catching up ends a stall, or a server could stall with one incarnation after another.
            if self.is_stall_too_long(now, cache.record, account) {
                self.servers.entry(account.server).or_default().penalty.suppress_for_lateness(now);
            }
            *cache.account = None;
        }
    }

    fn on_survey(&mut self, now: Moment, caches: &mut [Cache<'_, Account>]) {
        let members =
            caches.iter_mut().filter_map(|it| Some((it.record, it.account.as_deref_mut()?)));
        let mut members = Vec::from_iter(members);
        self.fleet = Fleet::of(now, &members);
        self.servers.retain(|_, it| !it.is_settled(now));
        let reached = self.fleet.reached;
        reached.into_iter().for_each(|reached| self.progress.observe(now, reached));
        if self.fleet.is_mostly_unheard {
            self.unfit_until = now + RECONNECTED_WITHIN;
        }
        if self.has_stalled(now) || reached.is_none() {
            self.unfit_until = self.unfit_until.max(now);
        } else {
            members.retain(|(record, _)| Some(self.fleet.position_of(record)) < reached);
            members.into_iter().for_each(|(record, it)| self.charge_straggler(now, record, it));
        }
        self.surveyed_at = now;
    }

    fn is_suppressed(&self, now: Moment, account: &Account) -> bool {
        account.as_ref().is_some_and(|it| self.is_barred(now, it))
    }
}

impl Suppression {
    /// The usual policy, except that no server's record ever costs it a lease of up to `length`.
    pub fn trusting(length: Option<LeaseLength>) -> Self {
        Self { trusted_lease: length.map_or(Duration::ZERO, LeaseLength::get), ..Self::default() }
    }

    /// Charges a cache for a pause that it tells of, and for the faults of its predecessors.
    fn charge_past(&mut self, now: Moment, told: Health, account: &mut CacheAccount) {
        let pause = told.pause.filter(|_| !self.has_stalled(now));
        if let Some(outage) = pause.and_then(|pause| account.as_outage(now, pause)) {
            self.charge_outage(now, outage, account);
        }
        if let Some(cut) = told.pause.filter(|it| it.was_cut && it.lasted < GRACE_PERIOD) {
            account.penalty.pardon_cut(now - cut.age);
            self.servers
                .entry(account.server)
                .and_modify(|it| it.penalty.pardon_cut(now - cut.age));
        }
        if let Some(server) = self.servers.get_mut(&account.server).filter(|_| account.is_new(now))
        {
            server.note_process(now - told.running_for, account.terms.scale);
            if pause.is_some() {
                server.note_pause();
            }
            account.penalty = server.penalty;
        }
    }

    /// Charges a cache that a survey has found behind its peers, whether it is heard or not.
    fn charge_straggler(&mut self, now: Moment, record: &Record, account: &mut CacheAccount) {
        let holds_lease = record.holds_lease(now);
        let is_liable = holds_lease || !account.is_catching_up();
        let scale = Scale::adaptive(self.fleet.asked.unwrap_or_default());
        if is_liable && self.charge_lateness(now, record, account) && holds_lease {
            let server = self.servers.entry(account.server).or_default();
            server.charge_wait(self.surveyed_at..now, scale);
        } else if holds_lease
            && self
                .progress
                .late_since(now, self.fleet.position_of(record), TOLERATED_LAG.at(scale))
                .is_some()
        {
            // Only its long lease keeps it from being late, and credit is what pays for that lease.
            self.servers.entry(account.server).or_default().spend_credit(self.surveyed_at..now);
        }
        if now.since(record.heard_at()) >= OUTAGE.at(account.terms.scale) + account.terms.distance {
            self.charge_silence(now, record, account);
        }
    }

    /// Returns whether the cache is late. One that has no lease is charged as if it had, or it would
    /// be let in again while it is still unwell.
    fn charge_lateness(
        &mut self,
        now: Moment,
        record: &Record,
        account: &mut CacheAccount,
    ) -> bool {
        let scale = account.terms.scale;
        let late_since = self.progress.late_since(
            now,
            self.fleet.position_of(record),
            account.terms.tolerated_lag(),
        );
        if let Some(since) = late_since.filter(|_| now >= self.unfit_until) {
            // However long a silence lasts, it costs one lease.
            let lease_ends = record.heard_at().max(since) + account.terms.lease;
            let until = if account.is_catching_up() { since } else { lease_ends.min(now) };
            let during = since.max(self.unfit_until)..until;
            account.penalty.charge_lateness(now, during.clone(), scale);
            let server = self.servers.entry(account.server).or_default();
            server.penalty.charge_lateness(now, during, scale);
        }
        late_since.is_some()
    }

    /// Charges a silent cache for an outage, once, if its peers have gone on without it.
    fn charge_silence(&mut self, now: Moment, record: &Record, account: &mut CacheAccount) {
        if self.progress.behind_peers(now, self.fleet.position_of(record))
            > account.terms.tolerated_lag()
            && let Some(outage) = account.take_outage(now)
        {
            self.charge_outage(now, outage, account);
        }
    }

    /// A cache that is behind as it leaves has usually died, and its successor speaks for it. But it
    /// may only be reloading behind a feeder that lags. So the suppression that this outage earns
    /// begins only if the successor turns out to be a new process, or tells of a pause.
    fn charge_leaving(&mut self, now: Moment, record: &Record, account: &mut CacheAccount) {
        let before = self.servers.get(&account.server).map(|it| it.penalty.suppressed_until);
        self.charge_silence(now, record, account);
        if let Some(server) = self.servers.get_mut(&account.server) {
            server.penalty.suppressed_until = before.unwrap_or_default();
        }
    }

    fn charge_outage(&mut self, now: Moment, outage: Outage, account: &mut CacheAccount) {
        if outage.began > self.unfit_until {
            account.penalty.charge_outage(now, outage);
            let server = self.servers.entry(account.server).or_default();
            server.penalty.charge_outage(now, outage);
            server.is_down = true;
        }
    }

    fn is_barred(&self, now: Moment, account: &CacheAccount) -> bool {
        let server = self.servers.get(&account.server);
        now < account.penalty.suppressed_until || server.is_some_and(|it| now < it.overflowed_until)
    }

    fn has_stalled(&self, now: Moment) -> bool {
        now.since(self.surveyed_at) > NODE_STALL
    }

    /// One stall earns no suppression, but the cache gets no more leases until it has caught up.
    fn is_stall_too_long(&self, now: Moment, record: &Record, account: &CacheAccount) -> bool {
        let since = self.progress.late_since(
            now,
            self.fleet.position_of(record),
            account.terms.tolerated_lag(),
        );
        since.is_some_and(|since| account.penalty.is_stall_too_long(since, account.terms.scale))
    }

    /// Whether a cache, which may have no peers to be late for, trails the log and is not gaining on
    /// it. One that is gaining is let in, so that writers slow down for a slow fleet.
    fn is_stuck(&self, now: Moment, record: &Record, scale: Scale) -> bool {
        let gaining = record.advanced_at().is_some_and(|at| now.since(at) < OUTAGE.at(scale));
        !gaining && self.progress.behind_log(now, self.fleet.position_of(record)) >= STUCK.at(scale)
    }

    /// A lease far longer than the fleet's is given on credit, which delaying writes uses up. Without
    /// credit, a cache that has been `late_for` a while cannot prolong a write's wait by renewing.
    fn allowed_length(&self, now: Moment, server: CacheName, late_for: Duration) -> Duration {
        let usual = self.fleet.asked.unwrap_or(MAX_LEASE).max(SHORTEST_ADAPTIVE);
        let credit = self.servers.get(&server).map_or(MAX_LEASE, |it| it.credit(now));
        (usual * FLEET_LEASES_FREE).saturating_sub(late_for).max(credit).max(self.trusted_lease)
    }

    /// What was asked for, less what would harm a write or the cache itself.
    fn length(
        &self,
        now: Moment,
        request: &LeaseRequest,
        allowed: Duration,
        record: &Record,
    ) -> LeaseLength {
        // A cache that has gone deaf is still heard, and is granted leases that never reach it. So
        // that a write waits for one lease only, these count from when the cache fell behind.
        let deaf_for = self
            .progress
            .behind_peers(now, self.fleet.position_of(record))
            .min(unheard_for(request));
        // Promise 5 is in terms of a server's last lease, so no earlier one may outlast that.
        let is_fixed = request.health.renewal == Renewal::Fixed;
        let left = if is_fixed { Duration::ZERO } else { record.last_expiry().since(now) };
        let left = left.saturating_sub(request.health.clock.allowance());
        LeaseLength::clamped(request.length.get().max(left).min(allowed).saturating_sub(deaf_for))
    }

    /// N2 would lift a longer lease's floor above the cache, which could then not use it. A near cache
    /// just asks again when it has caught up. A distant one has no time for that, and gets the rest of
    /// its lease now, with a floor that rises.
    fn end_before_overdue(
        &self,
        now: Moment,
        request: &LeaseRequest,
        record: &Record,
        mut decision: Decision,
    ) -> Decision {
        if let Ok(length) = &mut decision.length
            && request.health.renewal != Renewal::Fixed
        {
            let usable = self.progress.until_overdue(now, self.fleet.position_of(record));
            let usable = usable.saturating_sub(request.health.clock.allowance());
            let usable = usable.saturating_sub(SURVEY_EVERY).max(SHORTEST_ADAPTIVE);
            let excess = length.get().saturating_sub(usable);
            if request.health.distance.is_some() {
                decision.sooner_if_behind += excess;
            } else {
                *length = LeaseLength::clamped(length.get() - excess);
            }
        }
        decision
    }

    /// A deaf cache may have no peers that are ahead, so its lease also counts from when it fell behind
    /// this node. But so does every healthy cache, with each write. This part of the lease is therefore
    /// not taken away, but only kept from a cache that does not get the write.
    fn sooner_if_behind(&self, now: Moment, request: &LeaseRequest, record: &Record) -> Duration {
        let deaf_for = self
            .progress
            .behind_node(now, self.fleet.position_of(record))
            .min(unheard_for(request));
        deaf_for.saturating_sub(self.progress.behind_peers(now, self.fleet.position_of(record)))
    }
}

/// For how long the cache has heard no node. Its clock may be an eighth slow.
fn unheard_for(request: &LeaseRequest) -> Duration {
    request.health.unheard_for.min(MAX_LEASE) * 8 / 7
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::policy::tuning::CREDIT_ONE_IN;

    #[test]
    fn a_server_takes_one_entry_however_often_it_fails_and_none_once_it_has_stopped() {
        let mut policy = Suppression::default();
        let mut now = Moment::ZERO + MAX_LEASE;
        let server = "ward".parse().unwrap();
        let lease = LeaseLength::DEFAULT.get();
        let scale = Scale::of(LeaseLength::DEFAULT);
        let terms =
            Terms { lease, is_adaptive: false, free: lease, scale, distance: Duration::ZERO };
        for _ in 0..1_000 {
            let outage = Outage { began: now, lasted: lease, terms };
            now = now + lease;
            policy.charge_outage(now, outage, &mut CacheAccount::new(now, server, terms));
            policy.servers.get_mut(&server).unwrap().charge_wait(outage.began..now, scale);
            policy.on_survey(now, &mut []);
        }
        assert_eq!(policy.servers.len(), 1);
        policy.on_survey(now + MAX_LEASE * CREDIT_ONE_IN, &mut []);
        assert!(policy.servers.is_empty());
    }
}
