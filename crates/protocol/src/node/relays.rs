//! What a node knows of its relays besides their leases, and the sums that it makes of that. No answer
//! depends on it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::book::{Book, Row};
use crate::policy::transit::Transit;
use crate::policy::tuning::{LATELY, RELAY_PROBES_EVERY, REMEMBER_SILENT};
use crate::policy::{beat, cadence, weighted_median};
use crate::timeline::Timeline;
use crate::{
    Census, Fleet, Headcount, Incarnation, LogPrefix, Moment, Position, RelayId, RelayView, Seen,
    SiteName, Standing, Summary,
};

/// A relay that has missed a probe is taken to have lost its caches to its neighbours.
const GONE_AFTER: Duration = RELAY_PROBES_EVERY.saturating_mul(2);

/// A cache that moves is at two homes for a moment. If that lasts this long, the old one cannot hear it.
const DESERTED_AFTER: Duration = Duration::from_millis(500);

/// By then, such a relay's own summary says whether it hears any cache.
const DESERTED_FOR: Duration = LATELY.saturating_add(Duration::from_secs(1));

pub(super) type Relays = Book<(RelayId, Incarnation), Relay>;
type RelayRow = Row<(RelayId, Incarnation), Relay>;

/// One incarnation of a relay.
#[derive(Clone, Debug, Default)]
pub(super) struct Relay {
    pub(super) site: Option<SiteName>,
    /// That of its last request (T11).
    pub(super) nonce: u64,
    pub(super) heard_at: Moment,
    pub(super) transit: Transit,
    pub(super) left_at: Option<Moment>,
    pub(super) is_linked: bool,
    /// Whether it last asked for more than an empty lease, and how long its leases last from then.
    pub(super) wants_lease: bool,
    pub(super) lease: Duration,
    pub(super) census: Headcount,
    /// Since when all its caches have been fenced, and seem to have other homes.
    bypassed_at: Option<Moment>,
    /// Whether it reaches this node and none of its caches, which other relays count instead.
    is_deserted: bool,
    pub(super) half_have: Position,
    pub(super) head: Position,
    pub(super) summary: Option<Summary>,
}

/// How many caches rely on a node, and how many of them reach it (R3).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LinkCount {
    /// The caches of the relays that it has heard lately.
    pub caches: u32,
    /// Those whose relay has a link to it. A cache that uses the nodes' own relays needs one too.
    pub linked: u32,
}

/// What the relays have said while the node served nobody (D3, D4, D8).
#[derive(Clone, Debug, Default)]
pub(super) struct TurnedAway {
    seen: Seen,
    /// A site's caches speak to all its relays, so the most that one has heard is their number.
    servers: BTreeMap<Option<SiteName>, u32>,
}

impl TurnedAway {
    pub(super) fn note(&mut self, relay: &Relay, seen: Seen) {
        let earlier = relay.summary.map_or(seen.answering, |it| it.seen.answering);
        let answering = seen.answering.saturating_sub(earlier);
        let servers = self.servers.entry(relay.site).or_default();
        *servers = seen.servers.max(*servers);
        let servers = self.servers.values().fold(0, |sum: u32, it| sum.saturating_add(*it));
        self.seen = Seen { servers, ..self.seen.and(Seen { answering, ..seen }) };
    }

    pub(super) fn seen(&self) -> Seen {
        self.seen
    }
}

impl RelayRow {
    fn is_present(&self, now: Moment) -> bool {
        let is_heard = self.about.is_linked && now.since(self.about.heard_at) < GONE_AFTER;
        self.about.left_at.is_none() && (is_heard || self.account.holds_lease(now))
    }

    fn view(&self, now: Moment, log: &Timeline) -> RelayView {
        let Self { key: (id, _), account, about } = self;
        let usual =
            about.summary.map_or(Duration::ZERO, |it| it.round.saturating_add(it.round_trip));
        let is_idle = !about.wants_lease && self.is_present(now);
        let usual = usual.min(LATELY);
        let standing = match Standing::of(now, account, log, usual, is_idle) {
            // Its report waits for its caches, each of which has a standing of its own.
            Standing::Delaying if about.head >= Standing::due(now, log, usual) => Standing::Current,
            standing => standing,
        };
        RelayView {
            id: *id,
            site: about.site,
            applied: account.applied(),
            standing,
            lease: about.lease,
            lease_left: account.last_expiry().since(now),
            silent_for: now.since(about.heard_at),
            is_linked: about.is_linked,
            summary: about.summary,
        }
    }
}

impl Relays {
    /// The relays that have been heard lately, with what they said.
    pub(super) fn summaries(&self, now: Moment) -> impl Iterator<Item = (&RelayRow, Summary)> {
        let present = self.rows().filter(move |row| row.is_present(now));
        present.filter_map(|row| Some((row, row.about.summary?)))
    }

    /// How much of `history` a relay has reported.
    pub(super) fn reported_by(
        &mut self,
        relay: &(RelayId, Incarnation),
        history: &LogPrefix,
    ) -> Position {
        let Some(number) = self.find(relay) else { return Position::ZERO };
        self[number].account.match_report(history);
        self[number].account.applied()
    }

    /// P1: how far each relay's servers have got, in a log that has this `end`. Its report alone would
    /// not do, since one lease holds that back.
    pub(super) fn votes(&self, now: Moment, end: Position) -> Vec<(Reverse<Position>, u32)> {
        let vote = |(row, summary): (&RelayRow, Summary)| {
            (Reverse(row.account.applied().max(row.about.half_have.min(end))), summary.servers)
        };
        self.summaries(now).map(vote).collect()
    }

    /// Unlike a relay's report, this waits for no minority of its servers.
    pub(super) fn half_have(&self, now: Moment) -> Position {
        let vote = |(row, it): (&RelayRow, Summary)| (Reverse(row.about.half_have), it.servers);
        let mut votes = Vec::from_iter(self.summaries(now).map(vote));
        weighted_median(&mut votes).unwrap_or_default().0
    }

    pub(super) fn fleet(&self, now: Moment) -> Fleet {
        let mut asked =
            Vec::from_iter(self.summaries(now).map(|(_, it)| (it.usual_lease, it.servers)));
        let mut beats =
            Vec::from_iter(self.summaries(now).map(|(_, it)| (it.needed_beat, it.servers)));
        let serving = beats.iter().filter(|&&(_, servers)| servers > 0).count() as u32;
        Fleet {
            cadence: cadence::of(serving),
            beat: beat::agreed(weighted_median(&mut beats).unwrap_or_default()),
            caches: self.summaries(now).fold(0, |sum, (_, it)| sum.saturating_add(it.caches)),
            usual_lease: weighted_median(&mut asked).unwrap_or_default(),
        }
    }

    /// `own` is the relay inside this node.
    pub(super) fn link_count(&self, now: Moment, own: RelayId) -> LinkCount {
        let [mut in_sites, mut in_nodes] = [LinkCount::default(); 2];
        let [mut at_own, mut at_any] = [0u32; 2];
        for (row, summary) in self.summaries(now) {
            let is_node = matches!(row.key.0, RelayId::Node(_));
            let LinkCount { caches, linked } = if is_node { &mut in_nodes } else { &mut in_sites };
            *caches = caches.saturating_add(summary.caches);
            *linked = linked.saturating_add(if row.about.is_linked { summary.caches } else { 0 });
            at_own = if row.key.0 == own { summary.linked } else { at_own };
            at_any = if is_node { at_any.max(summary.linked) } else { at_any };
        }
        LinkCount {
            // A cache that is between two homes is in neither's summary, but it keeps its links.
            caches: in_sites.caches.saturating_add(in_nodes.caches.max(at_any)),
            linked: in_sites.linked.saturating_add(in_nodes.linked.min(at_own)),
        }
    }

    /// Finds the relays that have lost their caches to others. Reports have no names, so this goes by the
    /// numbers, and overlooks a relay that has lost only some.
    pub(super) fn find_deserted(&mut self, now: Moment) {
        let serves_none =
            |it: &Relay| it.census.at_home > 0 && it.census.fenced == it.census.at_home;
        if !self.rows().any(|it| {
            serves_none(&it.about) || it.about.bypassed_at.is_some() || it.about.is_deserted
        }) {
            return;
        }
        let mut sites = BTreeMap::<_, Headcount>::new();
        for Row { about, .. } in self.rows().filter(|row| row.is_present(now)) {
            let site = sites.entry(about.site).or_default();
            *site = [*site, about.census].into_iter().sum();
        }
        for Row { about, .. } in self.rows_mut() {
            let site = sites.get(&about.site).copied().unwrap_or_default();
            let may_be = serves_none(about) && site.at_home > site.fenced;
            let is_bypassed = site.at_home.saturating_sub(site.registered) >= about.census.at_home;
            let since = about.bypassed_at.or(is_bypassed.then_some(now));
            // Once its caches have registered anew, the numbers no longer show that they have moved.
            about.bypassed_at = since.filter(|&at| {
                may_be && (is_bypassed || about.is_deserted && now < at + DESERTED_FOR)
            });
            let hears_none = about.summary.is_some_and(|it| it.seen.servers == 0);
            about.is_deserted = may_be
                && (hears_none || about.bypassed_at.is_some_and(|at| now >= at + DESERTED_AFTER));
        }
    }

    /// The caches of a relay that has gone count as fenced only if its site has no other to take them.
    pub(super) fn census(&self, now: Moment, position: Position) -> Census {
        let has_relay = |site| self.rows().any(|it| it.about.site == site && it.is_present(now));
        let has_reported = |row: &RelayRow| {
            row.is_present(now) && !row.about.is_deserted && row.account.applied() >= position
        };
        let of = |row: &RelayRow| {
            let count = row.about.census;
            if has_reported(row) {
                count
            } else if row.about.is_deserted {
                Headcount::default()
            } else if row.is_present(now) || !has_relay(row.about.site) {
                Headcount { fenced: count.at_home, ..count }
            } else {
                Headcount::default()
            }
        };
        let rows = || self.rows().filter(|row| row.about.left_at.is_none());
        let all: Headcount = rows().map(of).sum();
        let fenced = all.fenced.min(all.registered);
        let caches = all.registered - fenced;
        let has_just_failed = |row: &RelayRow| {
            row.about.is_deserted
                || row.about.wants_lease
                    && !has_reported(row)
                    && now.since(row.about.heard_at) < LATELY
        };
        if !rows().any(has_just_failed) {
            return Census { caches, fenced };
        }
        // Its caches have moved, and have yet to register anew. So only their homes know of them.
        let at_homes: Headcount = rows().filter(|row| has_reported(row)).map(of).sum();
        let caches = caches.max(at_homes.at_home.saturating_sub(at_homes.fenced));
        let unaccounted = all.registered.saturating_sub(caches);
        Census { caches, fenced: unaccounted.max(at_homes.fenced).min(fenced) }
    }

    /// The incarnation of each relay that was heard last, unless it has left.
    pub(super) fn views(&self, now: Moment, log: &Timeline) -> Vec<RelayView> {
        let listed = self.rows().filter(|row| row.about.left_at.is_none());
        let mut views = Vec::from_iter(listed.map(|row| row.view(now, log)));
        views.sort_by_key(|it| (it.id, it.silent_for));
        views.dedup_by(|earlier, kept| {
            let is_same = earlier.id == kept.id;
            if is_same && earlier.standing == Standing::Delaying {
                *kept = RelayView { is_linked: kept.is_linked, summary: kept.summary, ..*earlier };
            }
            is_same
        });
        views
    }

    /// Forgets those that have left, have been replaced or are long gone.
    pub(super) fn prune(&mut self, now: Moment) {
        let is_heard = |row: &RelayRow| now.since(row.about.heard_at) < LATELY;
        let heard = BTreeSet::from_iter(self.rows().filter(|it| is_heard(it)).map(|it| it.key.0));
        self.forget(now, |row| {
            let is_over = row.about.left_at.is_some() || heard.contains(&row.key.0);
            !is_heard(row) && is_over || now.since(row.about.heard_at) > REMEMBER_SILENT
        });
    }
}
