//! One thread's caches: their reports, their leases and the table's vouch (T2 to T5, T9, T10).
//!
//! A table hears requests without a lock. It then syncs with the upstream half, in one step: it copies the
//! head and the backing, notes which round each new request needs, and hands over its vouch. After that
//! it gives the caches their turns, again without a lock. What it grants from its copy stays safe
//! however old that is, because the relay reports nothing beyond the vouch that the table handed over.

mod granting;

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use super::caches::{CacheRow, Caches};
use super::holds::Holders;
use super::link::{Asked, Last, Link, Queue, Subscription};
use super::turns::Turns;
use super::upstream::{News, Slot};
use super::{Clocks, Step, Upstream};
use crate::late::Lookout;
use crate::policy::Overrule;
use crate::policy::pace::{Outlook, Pace};
use crate::policy::tuning::{LEFT_FOR, RELAY_PROBES_EVERY};
use crate::timeline::Timeline;
use crate::{
    CacheName, CacheRequest, CacheView, FromRelay, Grant, LogPrefix, Moment, Readiness, ToRelay,
};

/// How often a table counts how far its servers have got, while a write waits for some of them (P1).
const COUNT_EVERY: Duration = Duration::from_millis(10);

/// Its digest is made this soon after caches have come or gone.
const DIGEST_SOON: Duration = Duration::from_millis(20);

const PRUNE_EVERY: Duration = Duration::from_secs(1);

/// The caches of one of a relay's threads. All links of one server must be given to the same table.
#[derive(Clone, Debug)]
pub struct Table {
    index: usize,
    trusts_clock: bool,
    /// As of the last sync.
    news: News,
    /// A certificate has been revoked since the caches were shown a node's fresh signature.
    doubts_signatures: bool,
    /// The head's log, or an empty one.
    history: LogPrefix,
    arrivals: Timeline,
    lookout: Lookout,
    caches: Caches,
    holders: Holders,
    turns: Turns,
    pace: Pace,
    overrule: Option<Overrule>,
    slot: Slot,
    /// Those that any of the relay's tables has lately heard.
    servers: u32,
    steps: VecDeque<Step>,
    /// Answers without a lease, each with its link and its time.
    answers: VecDeque<(usize, Moment, Grant)>,
    counted_at: Moment,
    digested_at: Moment,
    pruned_at: Moment,
    wake_at: Moment,
}

impl Table {
    /// The table of this number, which is below [`Settings::tables`](super::Settings::tables).
    pub fn new(index: usize) -> Self {
        Self {
            index,
            trusts_clock: false,
            news: News::default(),
            doubts_signatures: false,
            history: LogPrefix::default(),
            arrivals: Timeline::default(),
            lookout: Lookout::default(),
            caches: Caches::default(),
            holders: Holders::default(),
            turns: Turns::default(),
            pace: Pace::default(),
            overrule: None,
            slot: Slot::default(),
            servers: 0,
            steps: VecDeque::new(),
            answers: VecDeque::new(),
            counted_at: Moment::ZERO,
            digested_at: Moment::ZERO,
            pruned_at: Moment::ZERO,
            wake_at: Moment::ZERO,
        }
    }

    /// Lets `overrule` set the terms of every lease, within the rules.
    pub fn overrule(&mut self, overrule: Overrule) {
        self.overrule = Some(overrule);
    }

    /// The wall clock shows `unix`. It serves only to begin rounds together with other relays.
    pub fn set_wall_clock(&mut self, now: Clocks, unix: Duration) {
        self.pace.set_wall_clock(now.raw, unix);
    }

    /// Whoever proved to be `server` has opened a link. Keep the numbers of links small.
    pub fn open(&mut self, link: usize, server: CacheName) {
        self.close(link);
        self.turns.open(link, Link::new(server));
    }

    /// The server on this link has proved that it may have holds. What any other says of holds is ignored.
    pub fn permit_holds(&mut self, link: usize) {
        self.turns.link(link).into_iter().for_each(|link| link.may_hold = true);
    }

    /// The kernel has timed this `round_trip` on `link`.
    pub fn set_line(&mut self, link: usize, round_trip: Duration) {
        self.turns.link(link).into_iter().for_each(|link| link.follower.line = Some(round_trip));
    }

    /// The link has ended. Its cache's leases stand, since its workers may still be reading (C5).
    pub fn close(&mut self, link: usize) {
        let Some(closed) = self.turns.close(link) else { return };
        self.pace.close(closed.follower, closed.subscription.is_some());
        if let Some(last) = closed.last {
            self.caches.book[last.row].about.links -= 1;
            self.caches.has_changed[1] = true;
        }
        self.answers.retain(|&(to, ..)| to != link);
        self.steps.retain(|step| match *step {
            Step::Turn { link: to, .. } | Step::Send(to, _) | Step::StopFeeding(to) => to != link,
        });
    }

    /// Takes a message that arrived on `link` before `now`.
    pub fn hear(&mut self, now: Clocks, link: usize, message: ToRelay) {
        let Some(&mut Link { server, may_hold, last, .. }) = self.turns.link(link) else { return };
        match message {
            ToRelay::Request(request) => self.request(now.raw, link, &request),
            ToRelay::Left(incarnation) => self.caches.leave(now.raw, server, incarnation),
            ToRelay::Holds(tally) if may_hold => self.holders.hear_tally(tally),
            ToRelay::Leftover(leftover) if may_hold => self.holders.hear_leftover(leftover),
            ToRelay::SessionsEnded if may_hold => {
                last.inspect(|it| self.holders.strike_off(&it.incarnation));
            }
            ToRelay::Holds(_) | ToRelay::Leftover(_) | ToRelay::SessionsEnded => {}
        }
        self.turns.push(Queue::Heard, link);
    }

    fn request(&mut self, now: Moment, index: usize, request: &CacheRequest) {
        let CacheRequest { incarnation, id, origin, applied, follow, .. } = *request;
        let Some(link) = self.turns.link(index) else { return };
        let known = link.last.filter(|last| last.incarnation == incarnation);
        // A link speaks for one incarnation, until that has left (Q5).
        if let Some(old) = link.last.filter(|_| known.is_none()) {
            let about = &mut self.caches.book[old.row].about;
            if about.left_at.is_none() {
                return;
            }
            about.links -= 1;
            // T10: those are on record under the old name.
            link.asked.clear();
        }
        let row =
            known.map_or_else(|| self.caches.enter(link.server, incarnation), |last| last.row);
        let entry = &mut self.caches.book[row];
        entry.about.links += u32::from(known.is_none());
        entry.about.left_at.take_if(|left_at| now >= *left_at + LEFT_FOR);
        if let Some(last) = known {
            let under_lease = now.min(entry.account.last_expiry()).since(last.arrived);
            self.pace.charge(now, &link.follower, last.applied, under_lease);
        }
        entry.account.report(applied, &self.history);
        self.pace.hear(now, &mut link.follower, applied.position);
        if known.is_some_and(|last| id < last.id) {
            return;
        }
        let applied = applied.position;
        link.last = Some(Last { row, incarnation, id, arrived: now, origin, applied, follow });
        if entry.about.left_at.is_none() {
            link.ask(now, request);
            self.caches.hear(now, row, request, follow.is_some() && !request.health.is_spare);
            if link.may_hold && origin == self.history.origin() {
                self.holders.hear(now, request, self.news.backing.is_partial);
            }
        }
    }

    /// Exchanges news with the upstream half, which must then be ticked.
    pub fn sync(&mut self, now: Clocks, upstream: &mut Upstream) {
        self.trusts_clock = upstream.settings.trusts_clock;
        let outlook = Outlook {
            fleet: upstream.news.fleet,
            longest_lease: upstream.settings.longest_lease,
            asks_nodes: (!self.trusts_clock)
                .then_some(upstream.news.round_trip + upstream.news.fleet.cadence),
            nodes_delay: upstream.news.nodes_delay,
            bulk_upto: upstream.news.bulk_upto,
            neighbours: upstream.neighbours,
        };
        self.pace.follow(now.raw, outlook, upstream.incarnation, self.index);
        self.take_news(now, &upstream.news);
        // A table that had no vouch must have one before it records anything (T2).
        self.caches.book.vouch(now.raw, &self.history);
        self.pace.floor(now.raw, self.least_floor());
        let round = upstream.next_round();
        while let Some(link) = self.turns.pop(Queue::Heard) {
            self.attend(now, link, round);
        }
        self.fill_slot(now.raw);
        let describe = |row: &CacheRow| (row.key.0, self.slot.digest.round);
        upstream.note_late(&self.lookout.look(
            now.raw,
            &self.caches.book,
            &self.arrivals,
            describe,
        ));
        self.holders.sync(now.raw, self.slot.vouch, round, &mut upstream.roll);
        let is_waited_for = self.caches.book.vouched() < self.history.position();
        let is_counting = is_waited_for && now.raw >= self.counted_at + COUNT_EVERY;
        if is_counting {
            self.counted_at = now.raw;
            self.slot.vote = self.caches.vote(now.raw);
        } else if !is_waited_for {
            self.slot.vote = (Reverse(self.history.position()), self.slot.digest.servers);
        }
        self.slot.sleeps_through_ranges = is_waited_for && self.turns.len(Queue::Fed) == 0;
        upstream.slots[self.index] = self.slot.clone();
        self.servers = upstream.slots.iter().map(|slot| slot.digest.seen.servers).sum();
        if is_counting {
            self.pace.count(&mut Vec::from_iter(upstream.slots.iter().map(|slot| slot.vote)));
        }
    }

    /// When to sync next, by the raw clock, unless something happens before.
    pub fn next_wake(&self) -> Option<Moment> {
        let turn = (self.turns.len(Queue::Ready) > 0).then(|| self.pace.free_turn());
        Some(turn.into_iter().chain(self.turns.next_timer()).fold(self.wake_at, Moment::min))
    }

    /// Every cache whose home this is or lately was, unless it has left, has been replaced or is long gone.
    pub fn caches(&self, now: Clocks) -> impl Iterator<Item = CacheView> {
        self.caches.views(now.raw, &self.arrivals, self.pace.cycle())
    }

    fn take_news(&mut self, now: Clocks, news: &News) {
        if news.epoch != self.news.epoch {
            self.start_over(news.epoch);
        }
        let last = std::mem::replace(&mut self.news, news.clone());
        // Each node that reconnects brings its own signature, which is of no use to a cache that has one.
        if !Arc::ptr_eq(&last.histories, &news.histories)
            && (!last.histories.says_the_same(&news.histories)
                || std::mem::take(&mut self.doubts_signatures))
        {
            self.turns.disturb_all(|link| link.shown_for = None);
        }
        if last.readiness.differs_much(news.readiness) {
            self.turns.disturb_all(|link| link.is_owed_news = true);
        }
        let revoked = |news: &'_ News| news.head.as_ref().map(|it| it.membership.revoked.clone());
        if last.barrier != news.barrier {
            // T4: the roster may have changed anywhere between the two heads.
            self.caches.book.limit_all(self.history.position());
            if revoked(&last).unwrap_or_default() != revoked(news).unwrap_or_default() {
                self.doubts_signatures = true;
                self.turns.disturb_all(|link| {
                    link.knows_revoked = false;
                    link.shown_for = None;
                });
            }
        }
        if let Some(head) =
            news.head.as_ref().filter(|it| it.history.position() > self.history.position())
        {
            self.history = head.history.clone();
            self.arrivals.raise(now.raw, now.raw, self.history.position());
            // A table without a vouch has slept through ranges that are long since due.
            let bytes = if self.slot.vouch.is_some() { news.bytes - last.bytes } else { 0 };
            self.pace.weigh(now.raw, self.history.position(), bytes);
            self.look_again(now, Queue::Fed);
        }
        if last.backing != news.backing {
            self.look_again(now, Queue::Unbacked);
        }
    }

    /// T5: the relay has dropped its head. The nodes wait out its old leases, and so those of its caches.
    fn start_over(&mut self, epoch: u64) {
        self.news = News { epoch, readiness: self.news.readiness, ..News::default() };
        self.history = LogPrefix::default();
        self.arrivals = Timeline::default();
        self.pace.start_over();
        self.caches.book.clear_accounts();
        self.slot = Slot { digest: self.slot.digest, ..Slot::default() };
        self.turns.disturb_all(|link| {
            link.asked.clear();
            link.is_owed_news = true;
            link.last.iter_mut().for_each(|last| last.follow = None);
        });
    }

    fn look_again(&mut self, now: Clocks, queue: Queue) {
        for _ in 0..self.turns.len(queue) {
            if let Some(link) = self.turns.pop(queue) {
                self.schedule(now, link);
            }
        }
    }

    /// Sees to a link that has spoken, or for which there is news. `round` has yet to begin.
    fn attend(&mut self, now: Clocks, index: usize, round: u64) {
        let Some(link) = self.turns.link(index) else { return };
        let Some(last) = link.last else { return };
        if link.shown_for.replace(last.origin) != Some(last.origin) {
            let shown = self.news.histories.shown_to(Some(last.origin));
            self.steps.push_back(Step::Send(index, FromRelay::Records(shown)));
        }
        let head = self.news.head.as_ref().filter(|it| it.history.origin() == last.origin);
        if let Some(head) = head.filter(|_| !std::mem::replace(&mut link.knows_revoked, true)) {
            let revoked = &head.membership.revoked;
            let message = (!revoked.is_empty()).then(|| FromRelay::Revoked(revoked.clone()));
            self.steps.extend(message.map(|message| Step::Send(index, message)));
        }
        let is_open = head.is_some() && self.news.readiness != Readiness::Starting;
        let has_left = self.caches.book[last.row].about.left_at.is_some();
        let follow = last.follow.filter(|_| is_open && !has_left);
        if follow.is_none() {
            link.is_owed_news |= !link.asked.is_empty() && !has_left;
            link.asked.clear();
        }
        if follow != link.subscription.as_ref().map(|it| it.number) {
            let offered = last.applied;
            let new = follow.map(|number| Subscription { number, offered });
            let had_one = std::mem::replace(&mut link.subscription, new).is_some();
            self.pace.resubscribe(&mut link.follower, had_one, follow.is_some());
            if had_one {
                self.steps.push_back(Step::StopFeeding(index));
            }
        }
        let mut asked = std::mem::take(&mut link.asked);
        if std::mem::take(&mut link.is_owed_news) {
            let grant = self.reply(now, &last, last.id, last.arrived);
            self.answers.push_back((index, now.raw, grant));
        }
        for request in asked.iter_mut().rev().take_while(|it| it.round == Asked::UNSYNCED) {
            self.admit(now, index, &last, request, round);
        }
        self.turns.link(index).into_iter().for_each(|link| link.asked = std::mem::take(&mut asked));
        self.schedule(now, index);
    }

    fn fill_slot(&mut self, now: Moment) {
        if now >= self.pruned_at + PRUNE_EVERY {
            self.pruned_at = now;
            self.caches.prune(now);
        }
        let digest_every =
            |caches: &Caches| if caches.has_changed[1] { DIGEST_SOON } else { RELAY_PROBES_EVERY };
        if now >= self.digested_at + digest_every(&self.caches) {
            self.digested_at = now;
            self.caches.has_changed[1] = false;
            self.slot.digest = self.caches.digest(now);
        }
        self.slot.digest.round = self.pace.round();
        (self.slot.digest.usual_lease, self.slot.digest.needed_beat) = self.pace.needs();
        let vouched = self.caches.book.vouch(now, &self.history);
        let is_serving = self.pace.followers() > 0 || self.caches.book.has_leases(now);
        let vouch = is_serving.then_some(vouched);
        if std::mem::take(&mut self.caches.has_changed[0]) || vouch != self.slot.vouch {
            // Without a vouch, no cache of its own is being fed.
            let position = vouch.unwrap_or(self.history.position().next());
            self.slot.census = self.caches.census(now, &self.history, position);
        }
        if !is_serving {
            // The relay may report whatever comes, so nothing may be granted before the next sync.
            self.news.backing = Default::default();
        }
        self.slot.vouch = vouch;
        self.slot.followers = self.pace.followers();
        self.slot.longest = self.pace.longest(now);
        let is_waited_for = vouched < self.history.position();
        let is_draining = is_serving && self.pace.followers() == 0;
        let soon = (is_waited_for || is_draining).then(|| now + COUNT_EVERY);
        let expiry = self.caches.book.next_vouch_by_time(now).filter(|_| is_waited_for);
        let digest = self.digested_at + digest_every(&self.caches);
        self.wake_at = soon.into_iter().chain(expiry).fold(digest, Moment::min);
    }
}
