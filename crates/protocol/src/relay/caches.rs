//! What a table knows of its caches besides their leases, and the sums that it makes of that. No answer
//! depends on it.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use super::replaced_agents::{self, AgentStatus};
use crate::book::{Book, Row};
use crate::policy::tuning::{LATELY, REMEMBER_SILENT};
use crate::policy::{rank, weighted_median};
use crate::timeline::Timeline;
use crate::{
    CacheName, CacheRequest, CacheView, GRACE_PERIOD, Headcount, Health, Incarnation, LogPrefix,
    Moment, Position, Seen, Standing,
};

/// The silent incarnations that are remembered for one server: 2 restarts of 64 private caches.
const SILENT_EACH: usize = 128;

/// A cache without a lease that was served this lately only has checks that wait.
const RENEWING: Duration = Duration::from_millis(250);

/// A cache that has been silent for this long is counted at its last home.
const GONE_AFTER: Duration = Duration::from_secs(30);

pub(super) type CacheRow = Row<(CacheName, Incarnation), Cache>;

/// One incarnation of a cache.
#[derive(Clone, Debug, Default)]
pub(super) struct Cache {
    /// Stands for its server's name, and is quicker to compare.
    server: u64,
    pub(super) heard_at: Moment,
    pub(super) left_at: Option<Moment>,
    /// The open links that speak for it.
    pub(super) links: u32,
    health: Health,
    is_home: bool,
    is_listed: bool,
    /// What it would get if the relay's own leases allowed.
    pub(super) lease: Duration,
    /// From its last grant until all its leases end. An earlier one may outlast the renewal (N1).
    leased_for: Duration,
    /// The floor of a grant that it has yet to reach, and when that was.
    pub(super) lacks: Option<(Position, Moment)>,
    /// When it last had a lease that it could use within the grace period.
    served_at: Moment,
    pub(super) agent_status: AgentStatus,
}

/// A table's part of its relay's [`Summary`](crate::Summary).
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Digest {
    pub(super) servers: u32,
    pub(super) caches: u32,
    pub(super) linked: u32,
    pub(super) usual_lease: Duration,
    pub(super) round: Duration,
    pub(super) needed_beat: Duration,
    pub(super) seen: Seen,
}

impl Cache {
    fn is_ours(&self) -> bool {
        self.is_home || self.health.is_registered
    }
}

impl CacheRow {
    pub(super) fn is_silent(&self, now: Moment) -> bool {
        now.since(self.about.heard_at) > LATELY
    }

    fn is_counted(&self) -> bool {
        self.about.is_home && self.about.agent_status != AgentStatus::Replaced
    }

    /// A cache that is gone cannot register again if its registrar restarts, so its last home takes over.
    fn is_registered(&self, now: Moment) -> bool {
        let Cache { heard_at, is_home, health, agent_status, .. } = self.about;
        let is_here = if now >= heard_at + GONE_AFTER { is_home } else { health.is_registered };
        is_here && agent_status != AgentStatus::Replaced
    }

    /// It has been granted a lease with this `floor`.
    pub(super) fn note_grant(&mut self, now: Moment, floor: Position) {
        self.about.leased_for = self.account.last_expiry().since(now);
        if self.account.reported() >= floor {
            self.about.served_at = now;
            self.about.lacks = None;
        } else {
            self.about.lacks.get_or_insert((floor, now));
        }
    }

    fn view(&self, now: Moment, log: &Timeline, round: Duration) -> CacheView {
        let Self { key: (name, incarnation), account, about } = self;
        let is_renewing = now < about.served_at + RENEWING + round;
        let could_answer_at = about.served_at + about.lease;
        let lease_left = account.last_expiry().since(now);
        CacheView {
            name: *name,
            incarnation: *incarnation,
            applied: account.applied(),
            standing: Standing::of(now, account, log, round, is_renewing),
            refusing: now >= could_answer_at + GRACE_PERIOD || about.served_at == Moment::ZERO,
            lease: about.lease.max(about.leased_for).max(lease_left),
            lease_left,
            silent_for: now.since(about.heard_at),
            clock: about.health.clock,
            is_home: about.is_home,
        }
    }
}

/// One table's caches.
#[derive(Clone, Debug, Default)]
pub(super) struct Caches {
    pub(super) book: Book<(CacheName, Incarnation), Cache>,
    /// The rows whose home this may be, or that may be registered here.
    homes: Vec<usize>,
    /// Whether caches have come, gone or moved since the last census, and since the last digest.
    pub(super) has_changed: [bool; 2],
    answering: u64,
    votes: Vec<(u64, Reverse<Position>)>,
}

impl Caches {
    pub(super) fn enter(&mut self, server: CacheName, incarnation: Incarnation) -> usize {
        let number = self.book.enter((server, incarnation));
        self.book[number].about.server = rank(Incarnation([0; 16]), server.as_str());
        self.has_changed = [true; 2];
        number
    }

    /// Takes in all that a request says of its cache, except the report.
    pub(super) fn hear(
        &mut self,
        now: Moment,
        number: usize,
        request: &CacheRequest,
        is_home: bool,
    ) {
        let about = &mut self.book[number].about;
        let has_moved =
            (about.is_home, about.health.is_registered) != (is_home, request.health.is_registered);
        if has_moved || about.agent_status == AgentStatus::Replaced {
            self.has_changed = [true; 2];
        }
        about.heard_at = now;
        about.health = request.health;
        about.is_home = is_home;
        about.agent_status.hear(now, &request.health);
        if let Some((_, granted_at)) = about.lacks.take_if(|it| it.0 <= request.applied.position) {
            about.served_at = if now < granted_at + GRACE_PERIOD { now } else { about.served_at };
        }
        self.answering += u64::from(!request.health.refusing);
        if about.is_ours() && !std::mem::replace(&mut about.is_listed, true) {
            self.homes.push(number);
        }
    }

    /// C5: its workers will never answer again, so its leases no longer matter.
    pub(super) fn leave(&mut self, now: Moment, server: CacheName, incarnation: Incarnation) {
        let Some(number) = self.book.find(&(server, incarnation)) else { return };
        let Row { account, about, .. } = &mut self.book[number];
        account.leave();
        about.left_at = Some(now);
        about.is_home = false;
        about.health.is_registered = false;
        about.agent_status = AgentStatus::NoAgent;
        self.has_changed = [true; 2];
    }

    pub(super) fn census(
        &mut self,
        now: Moment,
        history: &LogPrefix,
        position: Position,
    ) -> Headcount {
        let mut census = Headcount::default();
        for &number in &self.homes {
            let row = &mut self.book[number];
            row.account.match_report(history);
            census.registered += u32::from(row.is_registered(now));
            census.at_home += u32::from(row.is_counted());
            census.fenced += u32::from(row.is_counted() && row.account.applied() < position);
        }
        census
    }

    /// P1: how far half of the servers have got that were heard lately, and how many those are. A server's
    /// caches have one vote between them.
    pub(super) fn vote(&mut self, now: Moment) -> (Reverse<Position>, u32) {
        let rows = self.homes.iter().map(|&number| &self.book[number]);
        let voters = rows.filter(|row| row.about.is_home && !row.is_silent(now));
        self.votes.clear();
        self.votes.extend(voters.map(|row| (row.about.server, Reverse(row.account.applied()))));
        self.votes.sort_unstable();
        let servers = self.votes.chunk_by(|a, b| a.0 == b.0);
        let mut votes = Vec::from_iter(servers.map(|caches| (caches[caches.len() / 2].1, 1)));
        (weighted_median(&mut votes).unwrap_or_default(), votes.len() as u32)
    }

    pub(super) fn digest(&self, now: Moment) -> Digest {
        let mut digest = Digest::default();
        let [mut last_heard, mut last_home] = [None; 2];
        let heard =
            self.book.rows().filter(|row| row.about.left_at.is_none() && !row.is_silent(now));
        for Row { account, about, .. } in heard {
            let is_new = last_heard.replace(about.server) != Some(about.server);
            let seen = Seen {
                servers: 1,
                answering: 0,
                lowest: account.reported(),
                highest: account.reported(),
                term: about.health.term,
                generation: about.health.generation.unwrap_or_default(),
            };
            let servers = digest.seen.servers + u32::from(is_new);
            digest.seen = Seen { servers, ..digest.seen.and(seen) };
            digest.linked += u32::from(about.links > 0 && about.health.uses_nodes);
            digest.caches += u32::from(about.is_home);
            if about.is_home && last_home.replace(about.server) != Some(about.server) {
                digest.servers += 1;
            }
        }
        digest.seen.answering = self.answering;
        digest
    }

    pub(super) fn views<'a>(
        &'a self,
        now: Moment,
        log: &'a Timeline,
        round: Duration,
    ) -> impl Iterator<Item = CacheView> + 'a {
        let is_listed = move |row: &&CacheRow| {
            row.is_counted() || row.about.left_at.is_none() && row.account.holds_lease(now)
        };
        self.book.rows().filter(is_listed).map(move |row| row.view(now, log, round))
    }

    /// Forgets what no longer matters. A server that keeps restarting must not pile rows up.
    pub(super) fn prune(&mut self, now: Moment) {
        replaced_agents::mark_replaced(now, &mut Vec::from_iter(self.book.rows_mut()));
        let silent = self.book.rows().filter(|row| row.is_silent(now));
        let mut silent =
            Vec::from_iter(silent.map(|it| (it.key.0, Reverse(it.about.heard_at), it.key.1)));
        silent.sort_unstable();
        let excess = silent.chunk_by(|a, b| a.0 == b.0).flat_map(|it| it.iter().skip(SILENT_EACH));
        let excess =
            BTreeSet::from_iter(excess.map(|&(server, _, incarnation)| (server, incarnation)));
        self.book.forget(now, |row| {
            let is_long_gone = now.since(row.about.heard_at) > REMEMBER_SILENT;
            let is_unwanted = !(row.is_counted() || row.is_registered(now))
                || is_long_gone
                || excess.contains(&row.key);
            row.about.links == 0 && row.is_silent(now) && is_unwanted
        });
        let keys =
            Vec::from_iter(self.book.rows().filter(|it| it.about.is_ours()).map(|it| it.key));
        self.homes = keys.iter().filter_map(|key| self.book.find(key)).collect();
        self.book.rows_mut().for_each(|row| row.about.is_listed = row.about.is_ours());
        self.has_changed[0] = true;
    }
}
