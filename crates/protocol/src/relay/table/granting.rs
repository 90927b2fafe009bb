//! A table's turns: whose comes next, and the lease that it brings (T1, T2, T7, T9, T10).

use std::time::Duration;

use super::Table;
use crate::policy::Terms;
use crate::policy::pace::{Turn, Wish};
use crate::relay::link::{Asked, Last, Queue};
use crate::relay::{Clocks, Step};
use crate::{FromRelay, Grant, Lease, MAX_CACHE_LEASE, Moment, Position, RequestId, Want};

impl Table {
    /// The next thing to send. Call it after a sync, until there is none.
    pub fn next_step(&mut self, now: Clocks) -> Option<Step> {
        if let Some(step) = self.steps.pop_front() {
            return Some(step);
        }
        let is_first =
            self.answers.front().is_some_and(|it| self.pace.answers_first(now.raw, it.1));
        let turn = if is_first { None } else { self.next_turn(now) };
        turn.or_else(|| {
            let (link, _, grant) = self.answers.pop_front()?;
            Some(Step::Send(link, FromRelay::Grant(grant)))
        })
    }

    fn next_turn(&mut self, now: Clocks) -> Option<Step> {
        while let Some(link) = self.turns.pop_timer(now.raw) {
            self.schedule(now, link);
        }
        while let Some(link) = self.turns.pop(Queue::Urgent) {
            if let turn @ Some(_) = self.turn(now, link, true) {
                return turn;
            }
        }
        while self.pace.free_turn() <= now.raw {
            let link = self.turns.pop(Queue::Ready)?;
            if let turn @ Some(_) = self.turn(now, link, false) {
                return turn;
            }
        }
        None
    }

    /// T1 and T2: no floor is below the table's vouch, nor before the roster that backs it. What the
    /// nodes' floors demand is due here too.
    pub(super) fn least_floor(&self) -> Position {
        let backing = &self.news.backing;
        let demanded = if self.trusts_clock { backing.timed_floor } else { backing.round_floor };
        self.caches.book.vouched().max(self.news.barrier).max(demanded)
    }

    /// Sets the terms for a request that has arrived before `round` begins.
    pub(super) fn admit(
        &mut self,
        now: Clocks,
        index: usize,
        last: &Last,
        asked: &mut Asked,
        round: u64,
    ) {
        let mut terms = Terms { length: Duration::ZERO, floor: Position::ZERO };
        if let Want::Lease { length, least, .. } = asked.want
            && let Some(link) = self.turns.link(index)
        {
            let Asked { health, arrived, .. } = *asked;
            let wish = Wish { length, least, health, applied: last.applied, arrived };
            let offer = self.pace.offer(now.raw, &mut link.follower, wish);
            self.caches.book[last.row].about.lease = offer.allowed;
            terms.length = offer.length;
        }
        let terms =
            self.overrule.map_or(terms, |overrule| overrule(terms, asked.id.number ^ now.raw.0));
        asked.length = terms.length.min(MAX_CACHE_LEASE);
        asked.floor = terms.floor.min(self.history.position());
        asked.round = round;
        if !self.trusts_clock {
            // T10: every copy of the machine that knows the round's nonce must have this record.
            asked.floor = self.floor(now.raw, asked.floor);
            asked.length =
                self.caches.book.record(asked.arrived, last.row, asked.floor, asked.length);
        }
        self.slot.wanted = round;
        if asked.is_urgent() && now.boot >= self.news.backing.until {
            self.slot.urgent = round;
        }
    }

    /// Puts a link into the queues that it belongs in.
    pub(super) fn schedule(&mut self, now: Clocks, index: usize) {
        let backing = self.news.backing;
        let end = self.history.position();
        let Some(link) = self.turns.link(index) else { return };
        let synced = || link.asked.iter().filter(|it| it.round != Asked::UNSYNCED);
        let backed = || synced().filter(|it| backing.backs(now.boot, it.round));
        let is_unbacked = backed().count() < synced().count();
        let rests_until = self.pace.rests_until(now.raw, &link.follower, link.has_lapsed());
        let urgent_at = self.pace.urgent_at(&link.follower);
        let is_urgent = backed().any(Asked::is_urgent) && rests_until.max(urgent_at) <= now.raw;
        let due_at = |it: &Asked| if it.is_urgent() { urgent_at } else { link.follower.renew_at };
        let renewal_at =
            backed().map(due_at).min().filter(|_| !is_urgent).map(|at| at.max(rests_until));
        let lacking = link.subscription.as_ref().filter(|it| it.offered < end);
        let ranges_at =
            lacking.map(|_| self.pace.ranges_at(now.raw, &link.follower).max(rests_until));
        let is_fed = link.subscription.is_some() && ranges_at.is_none();
        let turn_at = renewal_at.into_iter().chain(ranges_at).min();
        let is_ready = turn_at.is_some_and(|at| at <= now.raw);
        if !link.is_in[Queue::Ready as usize] {
            link.follower.ready_at = now.raw;
        }
        let queues = [
            (Queue::Unbacked, is_unbacked),
            (Queue::Urgent, is_urgent),
            (Queue::Fed, is_fed),
            (Queue::Ready, is_ready),
        ];
        for (queue, _) in queues.into_iter().filter(|&(_, belongs)| belongs) {
            self.turns.push(queue, index);
        }
        if let Some(at) = turn_at.filter(|_| !is_ready) {
            self.turns.set_timer(index, at);
        }
    }

    /// A turn that is `out_of_order` brings only what cannot wait, and the ranges that its floor demands.
    fn turn(&mut self, now: Clocks, index: usize, out_of_order: bool) -> Option<Step> {
        let backing = self.news.backing;
        let end = self.history.position();
        let link = self.turns.link(index)?;
        let last = link.last?;
        let is_backed =
            |it: &Asked| it.round != Asked::UNSYNCED && backing.backs(now.boot, it.round);
        let lacking = link.subscription.as_ref().filter(|it| it.offered < end);
        let rests_until = self.pace.rests_until(now.raw, &link.follower, link.has_lapsed());
        let is_free = lacking.is_some()
            && self.pace.ranges_at(now.raw, &link.follower).max(rests_until) <= now.raw;
        let offered = lacking.map(|it| it.offered);
        let is_due = out_of_order || is_free || link.follower.renew_at.max(rests_until) <= now.raw;
        let asked =
            link.take_asked(|it| is_due && is_backed(it) && (it.is_urgent() || !out_of_order));
        // A cache that is sent no more ranges may have fallen silent, and writes are waiting for it.
        let is_stuck = self.trusts_clock && offered.is_some() && !is_free;
        let asked = asked.map(|it| if is_stuck { it.without_unused_time(now.raw) } else { it });
        let is_demanded =
            is_free && !out_of_order && self.pace.demands_ranges(&link.follower, last.applied);
        let asked = asked.map(|it| if is_demanded { Asked { floor: end, ..it } } else { it });
        let is_served = self.caches.book[last.row].about.left_at.is_none();
        let grant = asked.filter(|_| is_served).map(|asked| self.grant(now, &last, &asked));
        let floor = grant.and_then(|it| it.lease).map(|lease| lease.floor.position);
        let is_sent = |&after: &Position| if out_of_order { Some(after) < floor } else { is_free };
        let ranges = offered.filter(is_sent).map(|after| (after, end));
        let has_turn = grant.is_some() || ranges.is_some();
        let link = self.turns.link(index)?;
        if has_turn {
            let renewal = asked.filter(Asked::is_renewal).zip(grant);
            let turn = Turn {
                is_urgent: out_of_order,
                applied: last.applied,
                upto: offered.filter(|_| ranges.is_none()).unwrap_or(end),
                has_ranges: ranges.is_some(),
                renewal: renewal.map(|(asked, grant)| (asked.arrived, grant.next_turn)),
            };
            self.pace.take_turn(now.raw, &mut link.follower, turn);
        }
        if let Some(subscription) = link.subscription.as_mut().filter(|_| ranges.is_some()) {
            subscription.offered = end;
        }
        self.schedule(now, index);
        has_turn.then_some(Step::Turn { link: index, ranges, grant })
    }

    /// Answers a request that is backed. A lease is on record before the reply exists (T2).
    fn grant(&mut self, now: Clocks, last: &Last, asked: &Asked) -> Grant {
        let backing = self.news.backing;
        let mut floor = self.floor(now.raw, asked.floor);
        let is_timed = now.boot < backing.until;
        let mut added = Duration::ZERO;
        let (length, from_now) = if is_timed {
            // T1, and then T7.
            let most = asked.length.min(backing.until.since(now.boot));
            let held = now.raw.since(asked.arrived);
            let uncounted = self.pace.uncounted(most, held, asked.health);
            let from_now = self.caches.book.record(now.raw, last.row, floor, most - uncounted);
            added = held - uncounted;
            (held + from_now, (from_now + uncounted).saturating_sub(asked.health.clock.allowance()))
        } else {
            assert!(
                asked.round <= backing.round,
                "T9: the nodes were asked after the request arrived"
            );
            floor = floor.max(backing.round_floor);
            let recorded = if self.trusts_clock { Duration::ZERO } else { asked.length };
            let length = recorded.min(backing.length);
            (length, length.min(self.caches.book[last.row].about.lease))
        };
        if !(backing.is_partial && asked.health.refusing) {
            self.caches.book[last.row].note_grant(now.raw, floor);
        }
        let next_turn = self.pace.next_turn(from_now, asked.health.has_fixed_lease);
        let next_turn = if asked.is_renewal() { next_turn } else { Duration::ZERO };
        let lease = Lease { floor: self.history.mark_from(floor), length };
        let reply = Grant { added, ..self.reply(now, last, asked.id, asked.arrived) };
        let round = if is_timed { backing.timed_round } else { backing.round };
        let covers_holds = asked.health.has_holds
            && self.holders.cover(&last.incarnation, round, now.raw + length);
        if backing.is_partial {
            return Grant { partial: Some(lease), covers_holds, next_turn, ..reply };
        }
        Grant { lease: Some(lease), covers_holds, next_turn, ..reply }
    }

    /// The floor that the policy wants, or the `least` if that is higher.
    fn floor(&mut self, now: Moment, least: Position) -> Position {
        let floor = self.pace.floor(now, self.least_floor()).max(least);
        assert!(
            floor <= self.history.position(),
            "T1: a floor is within the log that the relay has"
        );
        floor
    }

    /// An answer without a lease.
    pub(super) fn reply(&self, now: Clocks, last: &Last, id: RequestId, arrived: Moment) -> Grant {
        let held = now.raw.since(arrived);
        Grant {
            incarnation: last.incarnation,
            id,
            lease: None,
            added: Duration::ZERO,
            covers_holds: false,
            partial: None,
            readiness: self.news.readiness,
            servers: self.servers,
            origin: self.history.origin(),
            latest: self.history.mark(),
            held,
            next_turn: Duration::ZERO,
            cycle: if self.slot.vouch.is_some() { self.pace.cycle() } else { self.news.round_trip },
            // C8: the other clock may run 10% slow, and the time must not be late.
            unix_ms: self.news.backing.clock.unix_ms(now.boot - crate::time::usable(held)),
        }
    }
}
