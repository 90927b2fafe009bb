//! What a node knows about one incarnation.

use std::time::Duration;

use super::absences::Absences;
use super::conduct::Conduct;
use super::pace::{PATIENCE_ONE_IN, Pace};
use super::presence::Presence;
use super::reputation::Absence;
use super::timeline::Timeline;
use crate::{
    CacheName, History, LeaseLength, LeaseRequest, MAX_LEASE, Mark, Moment, Pause, Position,
    Withheld,
};

/// A cache renews a few times in a lease. One that asks far more often gets no more.
const MAX_LEASES: usize = 32;

/// How long a silent cache is still listed, and counted as fenced out.
const REMEMBER_SILENT: Duration = Duration::from_secs(600);

/// A cache is named as delaying writes once one has waited this long for it.
const NOTICEABLE_DELAY: Duration = Duration::from_millis(100);

/// A cache that gets no replies has stopped asking within this many sevenths of a lease: a round, on
/// a clock that is as slow as C2 allows.
const DEAF_BUT_HEARD_SEVENTHS: u32 = 2;

/// N1: a lease as its grantor records it.
#[derive(Clone, Copy, Debug)]
struct Granted {
    floor: Position,
    expiry: Moment,
}

/// An incarnation that has been granted a lease or is on a server with absences, and has not left.
#[derive(Debug)]
struct Client {
    name: CacheName,
    length: LeaseLength,
    conduct: Conduct,
    /// It has had no lease and inherited no debt, so the time that it takes to catch up is free.
    newcomer: bool,
    presence: Presence,
}

impl Client {
    fn new(
        now: Moment,
        name: CacheName,
        length: LeaseLength,
        bequest: Option<Conduct>,
    ) -> Box<Self> {
        let (newcomer, conduct) = (bequest.is_none(), bequest.unwrap_or_default());
        Box::new(Self { name, length, conduct, newcomer, presence: Presence::new(now) })
    }

    fn on_time(&mut self, now: Moment) {
        self.presence.on_time(now);
        self.conduct.credit(now);
    }

    fn late(&mut self, now: Moment, since: Moment) {
        self.presence.late(now);
        if !self.newcomer {
            self.conduct.charge(now, since, self.length);
        }
    }
}

/// One incarnation's reports and leases.
#[derive(Debug, Default)]
pub(super) struct Record {
    /// Its furthest report, which may be ahead of this node.
    reported: Mark,
    /// How much of its reports matches this node's history (H1).
    applied: Position,
    /// When one report last went beyond another.
    advanced_at: Option<Moment>,
    leases: Vec<Granted>,
    left: bool,
    /// At its last request it could not answer.
    refusing: bool,
    heard_at: Moment,
    /// Boxed to keep the records small, since a vouch scans them all.
    client: Option<Box<Client>>,
}

/// One cache, as a node sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CacheView {
    /// The server that it runs on.
    pub name: CacheName,
    /// What it has reported.
    pub applied: Position,
    /// Whether it answers, and whether writes wait for it.
    pub standing: Standing,
    /// Whether it has said that it refuses checks in spite of this node's lease.
    pub refusing: bool,
    /// Until the last of this node's leases to it runs out.
    pub lease_left: Duration,
    /// Since anything was heard of it.
    pub silent_for: Duration,
}

/// Where a cache stands with one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// It holds a lease and keeps up.
    Current,
    /// It holds a lease and is late, so writes are waiting for it.
    Delaying,
    /// It has been delaying writes, and gets no lease until it has kept up for a while.
    FencedOut,
    /// It holds no lease.
    Lapsed,
}

impl Record {
    pub(super) fn applied(&self) -> Position {
        self.applied
    }

    pub(super) fn heard_at(&self) -> Moment {
        self.heard_at
    }

    /// Whether it has held a lease and not left, which is what makes it one of the fleet.
    pub(super) fn is_in_fleet(&self) -> bool {
        self.client.is_some()
    }

    pub(super) fn deserves_warning(&self, now: Moment) -> bool {
        self.client.as_ref().is_some_and(|it| it.conduct.deserves_warning(now, it.length))
    }

    pub(super) fn holds_lease(&self, now: Moment) -> bool {
        self.unexpired(now).next().is_some()
    }

    pub(super) fn report(&mut self, now: Moment, mark: Mark, history: &History, pace: &Pace) {
        if let Some(client) = &mut self.client {
            match pace.late_since(now, self.applied, client.length) {
                Some(since) => client.late(now, since),
                None => client.on_time(now),
            }
        }
        if mark.position > self.reported.position {
            self.advanced_at = (self.reported != Mark::default()).then_some(now);
            self.reported = mark;
        }
        self.applied = self.applied.max(history.shared_with(mark));
        self.heard_at = now;
    }

    /// Whether it has been silent for a whole lease, well into which this node has `last_heard` others.
    /// Less proves nothing: a cache that renews in turn may pass a node over for most of a lease.
    pub(super) fn is_missed(&self, now: Moment, last_heard: Moment) -> bool {
        self.client.as_ref().is_some_and(|client| {
            let lease = client.length.get();
            now.since(self.heard_at) >= lease && last_heard.since(self.heard_at) > lease / 2
        })
    }

    /// Its present silence, if writes have had to wait for it. Each silence is an absence only once.
    pub(super) fn take_absence(
        &mut self,
        now: Moment,
        pace: &Pace,
    ) -> Option<(CacheName, Absence)> {
        let client = self.client.as_mut()?;
        if pace.behind_for(now, self.applied) <= client.length.get() / PATIENCE_ONE_IN {
            return None;
        }
        let began = client.presence.judge_silence(now)?;
        Some((client.name, Absence { began, lasted: now.since(began), lease: client.length }))
    }

    /// Charges it for a pause that it has owned up to, if that made it late.
    pub(super) fn hear_of(&mut self, now: Moment, pause: Pause) {
        if let Some(client) = &mut self.client
            && let Some(began) = client.presence.judge_pause(now, pause)
        {
            let absence = Absence { began, lasted: pause.lasted, lease: client.length };
            client.conduct.charge_pause(now, absence);
        }
    }

    /// Every cache refuses before its first lease, so that says nothing.
    pub(super) fn hear_refusing(&mut self, refusing: bool) {
        self.refusing = refusing && !self.leases.is_empty();
    }

    /// When it appeared, or was last found absent.
    pub(super) fn present_since(&self, now: Moment) -> Moment {
        self.client.as_ref().map_or(now, |it| it.presence.since())
    }

    /// Its present silence is not to be held against it.
    pub(super) fn excuse_silence(&mut self) {
        self.client.iter_mut().for_each(|client| client.presence.excuse());
    }

    /// Credits the part of an earlier report that this node has since caught up with.
    pub(super) fn match_report(&mut self, history: &History) {
        if self.reported.position > self.applied {
            self.applied = self.applied.max(history.shared_with(self.reported));
        }
    }

    /// Returns its server and its conduct, unless that is clean.
    pub(super) fn leave(&mut self, now: Moment) -> Option<(CacheName, Conduct)> {
        self.left = true;
        self.leases.clear();
        self.heard_at = now;
        let client = self.client.take().filter(|client| !client.conduct.is_clean(now))?;
        Some((client.name, client.conduct))
    }

    /// A newcomer takes over the conduct that a predecessor left behind, if one did.
    pub(super) fn inherit(
        &mut self,
        now: Moment,
        name: CacheName,
        length: LeaseLength,
        bequest: impl FnOnce() -> Option<Conduct>,
    ) {
        if self.client.is_none() && !self.left {
            self.client = bequest().map(|conduct| Client::new(now, name, length, Some(conduct)));
        }
    }

    /// Fences it out for as much of its server's probation as falls to it. Even if none does,
    /// it is watched from now on, since it may crash before it has earned a lease.
    pub(super) fn serve_probation(
        &mut self,
        now: Moment,
        name: CacheName,
        request: &LeaseRequest,
        absences: &Absences,
    ) {
        if let Some(ends) = absences.probation_ends(now, self.present_since(now), name, request)
            && !self.left
        {
            self.enrol(now, name, request.length).conduct.fence_out_until(ends);
        }
    }

    /// Whether it may have another lease.
    pub(super) fn admit(
        &self,
        now: Moment,
        length: LeaseLength,
        pace: &Pace,
    ) -> Result<(), Withheld> {
        let held = self.unexpired(now).count();
        let answering = self.unexpired(now).any(|lease| lease.floor <= self.applied);
        let fenced_out = self.client.as_ref().is_some_and(|it| it.conduct.is_fenced_out(now));
        if self.left {
            Err(Withheld::Left)
        } else if fenced_out || held >= MAX_LEASES {
            Err(Withheld::FencedOut)
        } else if !answering && self.would_only_delay(now, length, pace) {
            Err(Withheld::Behind)
        } else {
            Ok(())
        }
    }

    /// A cache that has gone deaf is still heard for a moment, and is granted leases that never reach
    /// it. So that a write waits for one lease and no more, these count from when it fell behind.
    pub(super) fn shortening(&self, now: Moment, length: LeaseLength, pace: &Pace) -> Duration {
        pace.behind_for(now, self.applied).min(length.get() * DEAF_BUT_HEARD_SEVENTHS / 7)
    }

    /// N1: a renewal is recorded beside the unexpired leases, which may have lower floors.
    pub(super) fn grant(
        &mut self,
        now: Moment,
        name: CacheName,
        floor: Position,
        length: LeaseLength,
        shortened_by: Duration,
    ) {
        self.leases.retain(|lease| now < lease.expiry);
        self.leases.push(Granted { floor, expiry: now + (length.get() - shortened_by) });
        let client = self.enrol(now, name, length);
        (client.length, client.newcomer) = (length, false);
    }

    /// N3: the lowest position that it might still answer from under a lease of this node.
    pub(super) fn may_answer_from(&self, now: Moment) -> Option<Position> {
        let floor = self.unexpired(now).map(|lease| lease.floor).min()?;
        Some(floor.max(self.applied))
    }

    pub(super) fn next_expiry(&self, now: Moment) -> Option<Moment> {
        self.unexpired(now).map(|lease| lease.expiry).min()
    }

    /// Every lease has run out by then, and a report could no longer shorten a write's wait.
    pub(super) fn can_be_forgotten(&self, now: Moment) -> bool {
        now.since(self.heard_at) > if self.is_in_fleet() { REMEMBER_SILENT } else { MAX_LEASE }
    }

    /// `log` is the node's own progress. The fleet's pace will not do: when a whole rack stalls
    /// nobody is late by it, and that is just when an operator wants to know who writes wait for.
    pub(super) fn view(&self, now: Moment, log: &Timeline) -> Option<CacheView> {
        let client = self.client.as_ref()?;
        let late = self.applied < log.ago(now, NOTICEABLE_DELAY);
        let standing = match (self.holds_lease(now), late) {
            (true, true) => Standing::Delaying,
            _ if client.conduct.is_fenced_out(now) => Standing::FencedOut,
            (true, false) => Standing::Current,
            (false, _) => Standing::Lapsed,
        };
        let lease_left =
            self.leases.iter().map(|lease| lease.expiry.since(now)).max().unwrap_or_default();
        let silent_for = now.since(self.heard_at);
        Some(CacheView {
            name: client.name,
            applied: self.applied,
            standing,
            refusing: self.refusing,
            lease_left,
            silent_for,
        })
    }

    fn enrol(&mut self, now: Moment, name: CacheName, length: LeaseLength) -> &mut Client {
        self.client.get_or_insert_with(|| Client::new(now, name, length, None))
    }

    /// Whether it is behind its peers, or, since it may have none yet, behind the log and not
    /// gaining on it. One that is gaining is let in, so that writers slow down for a slow fleet.
    fn would_only_delay(&self, now: Moment, length: LeaseLength, pace: &Pace) -> bool {
        let gaining = self.advanced_at.is_some_and(|at| now.since(at) < length.get());
        let stuck = !gaining && self.applied < pace.offered_ago(now, length.get() / 2);
        stuck || pace.late_since(now, self.applied, length).is_some()
    }

    fn unexpired(&self, now: Moment) -> impl Iterator<Item = &Granted> {
        self.leases.iter().filter(move |lease| now < lease.expiry)
    }
}
