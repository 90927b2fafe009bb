//! The node's policy: a cache that keeps delaying writes is suppressed, and gets no lease for a while.
//!
//! A cache that has trailed its peers for 750 ms in all is suppressed until it has kept up for 2 s
//! ([`lateness`]). A server that crashes, pauses or falls silent repeatedly is suppressed for longer
//! each time, up to 4.5 s from the start of its last fault ([`flaps`]). One fault alone is free.
//! Whatever the cause, the delay is also charged to the server's name ([`budgets`]).
//! A node that has been cut off charges only that, until its links are back ([`contact`]).

mod budgets;
mod contact;
mod flaps;
mod lateness;
mod servers;
mod spells;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use self::budgets::Budgets;
use self::contact::{Contact, Heard};
use self::flaps::Outage;
use self::lateness::Penalty;
use self::servers::ServerPenalties;
use self::spells::Spells;
use super::congestion::Congestion;
use super::fleet::{Fleet, Leaseholder};
use super::progress::FleetProgress;
use super::tuning::{
    FLEET_LEASES_FREE, NODE_STALL, OUTAGE, PROBATION_ONE_IN, SHORTEST_ADAPTIVE, STUCK, Scale,
    TOLERATED_LAG,
};
use super::{Cache, Decision, FleetLag, Policy};
use crate::node::{Record, SURVEY_EVERY};
use crate::{
    CacheName, LeaseLength, LeaseRequest, MAX_LEASE, Moment, Position, Renewal, Report, Withheld,
};

/// Grants every lease that is asked for, except to caches that would only delay writes.
#[derive(Debug, Default)]
pub struct Suppression {
    progress: FleetProgress,
    servers: ServerPenalties,
    budgets: Budgets,
    /// The operator's word that any server may need a lease of this length.
    trusted_lease: Duration,
    /// The penalties of incarnations that have left. Each passes to the next incarnation on its
    /// server, or a cache so slow that it has to reload would start afresh each time.
    left_behind: BTreeMap<CacheName, Penalty>,
    surveyed_at: Moment,
    contact: Contact,
    fleet: Fleet,
    congestion: Congestion,
}

/// What is held against one incarnation.
#[derive(Debug, Default)]
pub struct Account {
    /// Since when it has asked for its first lease without falling behind.
    kept_up_since: Option<Moment>,
    /// Boxed to keep the lease table small, since a vouch scans it.
    watched: Option<Box<Watched>>,
}

/// An incarnation that has had a lease or has a penalty to answer for, and has not left.
#[derive(Debug)]
struct Watched {
    server: CacheName,
    scale: Scale,
    /// The length that it asked for when it was last granted a lease, or zero.
    asked: Duration,
    adaptive: bool,
    penalty: Penalty,
    /// It has had no lease and inherited no penalty, so the time that it takes to catch up is free.
    newcomer: bool,
    spells: Spells,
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
        let allowed = self.allowed_length(now, server);
        let scale = Scale::of_request(request, self.fleet.adaptive_lease, allowed);
        self.charge_past_faults(now, server, request, scale, account);
        let is_behind = !record.may_answer(now) && self.would_only_delay(now, scale, record);
        account.kept_up_since = account.kept_up_since.or(Some(now)).filter(|_| !is_behind);
        let length = if self.is_suppressed(now, account) || self.budgets.is_suppressed(now, server)
        {
            Err(Withheld::Suppressed)
        } else if is_behind || self.fleet.adapts && account.is_on_probation(now, request.length) {
            Err(Withheld::Behind)
        } else {
            let watched = account.watch(now, server, scale);
            (watched.scale, watched.asked, watched.newcomer) = (scale, request.length.get(), false);
            watched.adaptive = request.condition.renewal != Renewal::Fixed;
            self.servers.readmit(server, watched.spells.present_since());
            self.congestion.note_request(now, server, request);
            Ok(self.length(now, request, allowed, record))
        };
        let warning =
            account.watched.as_ref().is_some_and(|it| it.penalty.needs_warning(now, it.scale));
        Decision { length, warning }
    }

    fn on_entries(&mut self, now: Moment, position: Position) {
        self.progress.offer(now, position);
    }

    fn on_applied(&mut self, now: Moment, position: Position) {
        self.progress.apply(now, position);
    }

    fn on_report(&mut self, now: Moment, report: Report, cache: Cache<'_, Account>) {
        let Some(watched) = &mut cache.account.watched else { return };
        match report {
            Report::Applied(..) if !self.contact.is_sound(now) => watched.penalty.credit(now),
            Report::Applied(_, mark) => {
                let late_since = |applied| self.progress.late_since(now, applied, watched.scale);
                let was_late = late_since(cache.record.applied());
                // After an outage, the record says only what this node has missed. Without a lease
                // the cache delays no write, so its word that it has caught up will do.
                let is_back = watched.spells.is_settled() && !cache.record.holds_lease(now);
                if !(is_back && was_late.is_some() && late_since(mark.position).is_none()) {
                    watched.judge(now, was_late);
                }
            }
            // A cache that is behind as it leaves has usually died, and its successor speaks for it.
            Report::Left(_) => {
                self.charge_silence(now, cache.record, watched);
                let left = cache.account.watched.take().filter(|it| !it.penalty.is_clean(now));
                self.left_behind.extend(left.map(|it| (it.server, it.penalty)));
            }
        }
    }

    fn on_survey(&mut self, now: Moment, caches: &mut [Cache<'_, Account>]) {
        self.left_behind.retain(|_, penalty| !penalty.is_clean(now));
        self.servers.forget_decayed(now);
        self.contact.survey(now, caches.iter().filter_map(heard));
        self.find_silent(now, caches);
        self.budgets.forget_repaid(now);
        self.charge_delays(now, caches);
        let leaseholders: Vec<_> =
            leaseholders(now, caches).map(|(record, it)| it.as_leaseholder(record)).collect();
        (self.surveyed_at, self.fleet) = (now, Fleet::of(&leaseholders));
        let lag = self.fleet.reached.map(|reached| self.progress.observe(now, reached));
        self.congestion.survey(now, lag);
    }

    fn is_suppressed(&self, now: Moment, account: &Account) -> bool {
        account.watched.as_ref().is_some_and(|it| {
            it.penalty.is_suppressed(now) || self.budgets.is_suppressed(now, it.server)
        })
    }
}

impl Suppression {
    /// The usual policy, except that no server's record ever costs it a lease of up to `length`.
    pub fn trusting(length: Option<LeaseLength>) -> Self {
        Self { trusted_lease: length.map_or(Duration::ZERO, LeaseLength::get), ..Self::default() }
    }

    /// How far the fleet trailed the log at the last survey, not counting its slowest quarter.
    pub fn fleet_lag(&self) -> FleetLag {
        self.congestion.fleet_lag()
    }

    /// Charges a cache for a pause that it reports, and for the faults of its predecessors.
    fn charge_past_faults(
        &mut self,
        now: Moment,
        server: CacheName,
        request: &LeaseRequest,
        scale: Scale,
        account: &mut Account,
    ) {
        if let Some(watched) = &mut account.watched {
            let pause = request.condition.pause.filter(|_| self.may_judge(now));
            if let Some(pause) = pause
                && let Some(began) = watched.spells.take_pause(now, pause)
            {
                let outage = Outage { began, lasted: pause.lasted, scale: watched.scale };
                watched.penalty.charge_pause(now, outage);
            }
        } else if let Some(penalty) = self.left_behind.remove(&server) {
            let watched = account.watch(now, server, scale);
            (watched.penalty, watched.newcomer) = (penalty.inherited(now), false);
        }
        let present_since = account.watched.as_ref().map_or(now, |it| it.spells.present_since());
        let started = now - request.condition.running_for;
        // Watched even if the suppression is over, since it may crash before it gets a lease.
        if let Some(until) = self.servers.suppression(now, server, present_since, started, scale) {
            account.watch(now, server, scale).penalty.suppress_until(until);
        }
    }

    /// Whether a cache is behind its peers, or, since it may have none yet, behind the log and not
    /// gaining on it. A cache that is gaining is let in, so that writers slow down for a slow fleet.
    fn would_only_delay(&self, now: Moment, scale: Scale, record: &Record) -> bool {
        let gaining = record.advanced_at().is_some_and(|at| now.since(at) < OUTAGE.at(scale));
        let trails_log = self.progress.behind_log(now, record.applied()) >= STUCK.at(scale);
        trails_log && !gaining || self.progress.late_since(now, record.applied(), scale).is_some()
    }

    /// A lease far longer than the fleet's is given on credit, which delaying writes uses up.
    fn allowed_length(&self, now: Moment, server: CacheName) -> Duration {
        let usual = self.fleet.asked.unwrap_or(MAX_LEASE).max(SHORTEST_ADAPTIVE);
        self.budgets.credit(now, server).max(usual * FLEET_LEASES_FREE).max(self.trusted_lease)
    }

    /// What was asked for, or more in a congested fleet, less what would harm a write or the cache itself.
    fn length(
        &self,
        now: Moment,
        request: &LeaseRequest,
        allowed: Duration,
        record: &Record,
    ) -> LeaseLength {
        // A cache that has gone deaf is still heard, and is granted leases that never reach it. So
        // that a write waits for one lease only, these count from when the cache fell behind.
        // The cache's clock may be an eighth slow.
        let unheard_for = request.condition.unheard_for.min(MAX_LEASE) * 8 / 7;
        let deaf_for = self.progress.behind_peers(now, record.applied()).min(unheard_for);
        let mut length = request.length.get().min(allowed);
        if request.condition.renewal == Renewal::Direct {
            length = length.max(self.fleet_lag().rescue_length(request.length.get()));
        }
        length = length.saturating_sub(deaf_for);
        if request.condition.renewal != Renewal::Fixed {
            // N2 would lift a longer lease's floor above the cache, which could then not use it.
            let usable = self.progress.until_overdue(now, record.applied());
            length = length.min(usable.saturating_sub(SURVEY_EVERY).max(SHORTEST_ADAPTIVE));
        }
        LeaseLength::clamped(length)
    }

    /// A node that has itself been paused or cut off blames nobody.
    fn may_judge(&self, now: Moment) -> bool {
        now.since(self.surveyed_at) <= NODE_STALL && self.fleet.reached.is_some()
    }

    /// Charges the time since the last survey to each server that writes are waiting for.
    fn charge_delays(&mut self, now: Moment, caches: &[Cache<'_, Account>]) {
        if !self.may_judge(now) {
            return;
        }
        let late = leaseholders(now, caches).filter(|(record, it)| {
            self.progress.late_since(now, record.applied(), it.scale).is_some()
        });
        let scale = Scale::adaptive(self.fleet.asked.unwrap_or_default());
        for server in late.map(|(_, it)| it.server).collect::<BTreeSet<_>>() {
            self.budgets.charge(now, server, now.since(self.surveyed_at), scale);
        }
    }

    /// Charges each cache that has been silent for an outage, well into which others were heard.
    /// Less proves nothing: a cache that renews in turn may pass a node over for most of that.
    fn find_silent(&mut self, now: Moment, caches: &mut [Cache<'_, Account>]) {
        let may_judge = self.may_judge(now) && self.contact.is_sound(now);
        let last_heard = caches.iter().map(|cache| cache.record.heard_at()).max().unwrap_or(now);
        for Cache { record, account } in caches {
            let Some(watched) = &mut account.watched else { continue };
            let (heard_at, outage) = (record.heard_at(), OUTAGE.at(watched.scale));
            if !may_judge {
                watched.spells.excuse();
            } else if now.since(heard_at) >= outage
                && last_heard.since(heard_at) > outage / 2
                && let Some(silence) = self.charge_silence(now, record, watched)
            {
                // Whether a pause passes for a silence depends on the scale, which shrinks as the
                // server's credit does. So a silence counts among the cache's pauses as well.
                watched.penalty.charge_pause(now, silence);
            }
        }
    }

    /// Charges a cache's server for the present silence, once, if writes have had to wait for it.
    /// Returns what was charged.
    fn charge_silence(
        &mut self,
        now: Moment,
        record: &Record,
        watched: &mut Watched,
    ) -> Option<Outage> {
        let scale = watched.scale;
        if self.progress.behind_peers(now, record.applied()) <= TOLERATED_LAG.at(scale) {
            return None;
        }
        let began = watched.spells.take_silence(now)?;
        let outage = Outage { began, lasted: now.since(began), scale };
        self.servers.charge(now, watched.server, outage);
        Some(outage)
    }
}

fn heard<'a>(cache: &'a Cache<'_, Account>) -> Option<Heard<'a>> {
    let watched = cache.account.watched.as_deref()?;
    Some(Heard { server: &watched.server, at: cache.record.heard_at(), scale: watched.scale })
}

fn leaseholders<'a>(
    now: Moment,
    caches: &'a [Cache<'_, Account>],
) -> impl Iterator<Item = (&'a Record, &'a Watched)> {
    let holding = caches.iter().filter(move |it| it.record.holds_lease(now));
    holding.filter_map(|it| Some((it.record, it.account.watched.as_deref()?)))
}

impl Account {
    /// An incarnation that is gone as soon as it has come would only leave its lease behind.
    fn is_on_probation(&self, now: Moment, asked: LeaseLength) -> bool {
        let has_had_lease = self.watched.as_ref().is_some_and(|it| !it.asked.is_zero());
        let probation = asked.get() / PROBATION_ONE_IN;
        !has_had_lease && self.kept_up_since.is_none_or(|at| now.since(at) < probation)
    }

    fn watch(&mut self, now: Moment, server: CacheName, scale: Scale) -> &mut Watched {
        self.watched.get_or_insert_with(|| {
            let (penalty, spells) = (Penalty::default(), Spells::new(now));
            let (asked, adaptive) = (Duration::ZERO, false);
            Box::new(Watched { server, scale, asked, adaptive, penalty, newcomer: true, spells })
        })
    }
}

impl Watched {
    fn as_leaseholder(&self, record: &Record) -> Leaseholder<'_> {
        let adaptive = self.adaptive.then(|| record.length());
        Leaseholder { server: &self.server, applied: record.applied(), asked: self.asked, adaptive }
    }

    /// The cache has been heard from, and was on time unless it has been `late_since`.
    fn judge(&mut self, now: Moment, late_since: Option<Moment>) {
        let Some(since) = late_since else {
            self.spells.on_time(now);
            return self.penalty.credit(now);
        };
        self.spells.late(now);
        if !self.newcomer {
            self.penalty.charge(now, since, self.scale);
        }
    }
}
