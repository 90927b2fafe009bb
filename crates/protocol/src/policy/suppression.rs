//! The node's policy: flap damping on a stable identity, which is a server's name and a slot.
//!
//! A cache that has trailed its peers for 750 ms in all is suppressed until it has kept up for 2 s.
//! A crash or a pause adds 4 to 10 s to a penalty, which falls by 1 s each second. A cache is also
//! suppressed while that penalty is above 16 s, but never past 4.5 s from the start of its last fault.

mod penalty;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use self::penalty::Penalty;
use super::progress::FleetProgress;
use super::tuning::{NODE_STALL, OUTAGE, SLOW_ROUND, STUCK, Scale, TOLERATED_LAG, UNSEEN_FAULT};
use super::{Cache, Decision, Policy};
use crate::node::Record;
use crate::{CacheName, LeaseLength, LeaseRequest, Moment, Pause, Position, Report, Withheld};

/// A slot whose cache has not asked for this long is forgotten, once its penalty has decayed.
const REMEMBER_SLOT: Duration = Duration::from_secs(40);

/// A server's name and a slot on that server. Both outlive a crash.
type Identity = (CacheName, u16);

/// Grants every lease that is asked for, except to caches that would only delay writes.
#[derive(Debug, Default)]
pub struct Suppression {
    progress: FleetProgress,
    slots: BTreeMap<Identity, Slot>,
    surveyed_at: Moment,
    /// When this node was last paused or cut off itself. It blames no cache for that time.
    stalled_at: Moment,
}

#[derive(Debug, Default)]
struct Slot {
    penalty: Penalty,
    /// When its cache last asked for a lease, unless that cache has left.
    asked_at: Option<Moment>,
}

/// An incarnation that has asked for a lease. Boxed, since a vouch scans the lease table.
#[derive(Debug, Default)]
pub struct Account(Option<Box<Tenant>>);

#[derive(Debug)]
struct Tenant {
    identity: Identity,
    scale: Scale,
    /// Until its first lease a cache delays no write, so catching up is free.
    leased: bool,
    on_time_at: Moment,
    /// When it was last late, less any time for which this node was stalled.
    last_late: Range<Moment>,
    /// A pause is reported several times, and charged once.
    judged_until: Moment,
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
        let (identity, scale) = ((server, request.condition.slot), Scale::of(request.length));
        let slot = self.slots.entry(identity).or_default();
        let (started, outage) = (now - request.condition.running_for, OUTAGE.at(scale));
        // A new process whose predecessor never left follows a crash. A reload is in an old process.
        if slot.asked_at.replace(now).is_some_and(|at| account.0.is_none() && at <= started) {
            slot.penalty.charge_fault(started - outage, outage, scale);
        }
        let tenant = account.0.get_or_insert_with(|| Box::new(Tenant::new(now, identity, scale)));
        if let Some(pause) = request.condition.pause {
            tenant.charge_pause(now, pause, &mut slot.penalty);
        }
        if self.progress.late_since(now, record.applied(), scale).is_none() {
            slot.penalty.credit(now);
        }
        let warning = slot.penalty.needs_warning(now, scale);
        let length = if slot.penalty.is_suppressed(now) {
            Err(Withheld::Suppressed)
        } else if !record.may_answer(now) && self.would_only_delay(now, scale, record) {
            Err(Withheld::Behind)
        } else {
            (tenant.scale, tenant.leased) = (scale, true);
            Ok(self.length(now, request, record))
        };
        Decision { length, warning }
    }

    fn on_entries(&mut self, now: Moment, position: Position) {
        self.progress.offer(now, position);
    }

    fn on_report(&mut self, now: Moment, report: Report, cache: Cache<'_, Account>) {
        let Some(tenant) = &mut cache.account.0 else { return };
        let scale = tenant.scale;
        if let Some(since) = self.progress.late_since(now, cache.record.applied(), scale) {
            let penalty = &mut self.slots.entry(tenant.identity).or_default().penalty;
            if tenant.leased || !penalty.lateness(now).is_zero() {
                penalty.charge_lateness(now, since.max(tenant.last_late.end), scale);
            }
            let stalled = now.since(self.surveyed_at) > NODE_STALL;
            let excused = if stalled { now } else { self.stalled_at + UNSEEN_FAULT.at(scale) };
            tenant.last_late = since.max(excused)..now;
        } else {
            tenant.on_time_at = now;
        }
        if let Report::Left(_) = report {
            let slot = self.slots.entry(tenant.identity).or_default();
            // A successor that has already asked was charged for the crash then.
            let is_current = slot.asked_at.take_if(|at| *at <= cache.record.heard_at()).is_some();
            // A cache that is late as it leaves has usually died, and its successor speaks for it.
            let (began, late) = (tenant.on_time_at, &tenant.last_late);
            let was_late =
                late.end == now && now.since(late.start.max(began)) > TOLERATED_LAG.at(scale);
            if is_current && was_late && tenant.judged_until <= began {
                slot.penalty.charge_fault(began, now.since(began), scale);
            }
            cache.account.0 = None;
        }
    }

    fn on_survey(&mut self, now: Moment, caches: &mut [Cache<'_, Account>]) {
        let is_recent = |at| now.since(at) < REMEMBER_SLOT;
        self.slots.retain(|_, it| it.asked_at.is_some_and(is_recent) || !it.penalty.is_clean(now));
        let leaseholders = caches.iter().filter(|cache| cache.record.holds_lease(now));
        let mut reported: Vec<_> = leaseholders.map(|cache| cache.record.applied()).collect();
        if now.since(self.surveyed_at) > NODE_STALL || reported.is_empty() {
            self.stalled_at = now;
        }
        self.surveyed_at = now;
        self.progress.observe(now, &mut reported);
    }

    fn is_suppressed(&self, now: Moment, account: &Account) -> bool {
        let slot = account.0.as_ref().and_then(|tenant| self.slots.get(&tenant.identity));
        slot.is_some_and(|slot| slot.penalty.is_suppressed(now))
    }
}

impl Suppression {
    /// Whether a cache is behind its peers, or, since it may have none yet, behind the log and not
    /// gaining on it. A cache that is gaining is let in, so that writers slow down for a slow fleet.
    fn would_only_delay(&self, now: Moment, scale: Scale, record: &Record) -> bool {
        let gaining = record.advanced_at().is_some_and(|at| now.since(at) < OUTAGE.at(scale));
        let trails_log = self.progress.behind_log(now, record.applied()) >= STUCK.at(scale);
        trails_log && !gaining || self.progress.late_since(now, record.applied(), scale).is_some()
    }

    /// A cache that has gone deaf is still heard for a round, and is granted leases that never reach
    /// it. So that a write waits for one lease and no more, these count from when it fell behind.
    fn length(&self, now: Moment, request: &LeaseRequest, record: &Record) -> LeaseLength {
        let behind = self.progress.behind_peers(now, record.applied());
        let deaf_for = behind.min(SLOW_ROUND.at(Scale::of(request.length)));
        LeaseLength::clamped(request.length.get().saturating_sub(deaf_for))
    }
}

impl Tenant {
    fn new(now: Moment, identity: Identity, scale: Scale) -> Self {
        let (on_time_at, last_late, judged_until) = (now, now..now, now);
        Self { identity, scale, leased: false, on_time_at, last_late, judged_until }
    }

    /// Charges for a reported `pause`, once, if the cache was late during it.
    fn charge_pause(&mut self, now: Moment, pause: Pause, penalty: &mut Penalty) {
        let (began, late) = (now - pause.age, &self.last_late);
        let ended = began + pause.lasted;
        // The two clocks differ by a message's way, so a pause is recognised by its middle.
        let is_new = self.judged_until < began + pause.lasted / 2;
        if is_new && late.start.max(began) < late.end.min(ended) {
            self.judged_until = ended;
            penalty.charge_fault(began, pause.lasted, self.scale);
        }
    }
}
