//! The policy of one of a relay's threads, and all that its table sees of it: when each cache has a turn,
//! and what lease the turn brings.
//!
//! The relay sets the pace of the whole conversation. It sends a cache one message in a round, with the new
//! ranges and a lease, and the cache answers with one. The relay times each answer from when the turn was
//! due, and those delays are the only thing that it measures. Delays that last lengthen the round (see
//! [`pacer`](super::pacer)). Delays that come and go lengthen the leases, of all its caches alike (see
//! [`length`](super::length)). A cache that has not answered its last ranges is sent no more, so nothing
//! that is late causes more messages.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use super::beat::place;
use super::due::Due;
use super::length::{CROWDED_ROUND, Lengths, Recent, distance_of_cache, needed_by_cache};
use super::pacer::{FEW_CACHES, LONGEST_ROUND, Pacer};
use super::tuning::{HEARTBEAT, LATELY, LONGEST_WITH_TIME_HELD, REVIEW_EVERY};
use super::{rank, weighted_median};
use crate::{CacheName, ClockTrust, Fleet, Health, Incarnation, MAX_CACHE_LEASE, Moment, Position};

/// A server may keep writes waiting for one part in this many of the time. Beyond that it gets only the
/// common lease, whatever its distance or its `--lease`.
const HOLDS_UP_ONE_IN: u32 = 8;

/// What a thread's policy knows of its relay.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Outlook {
    pub(crate) fleet: Fleet,
    /// What the relay's operator allows any cache.
    pub(crate) longest_lease: Duration,
    /// The round trip to the nodes and the wait for it, if the relay makes one for every lease (T9).
    pub(crate) asks_nodes: Option<Duration>,
    /// The longest that the nodes have lately kept the relay waiting.
    pub(crate) nodes_delay: Duration,
    /// The end of the last burst in the log.
    pub(crate) bulk_upto: Position,
    /// How many caches share a typical one's machine, if the relay can tell.
    pub(crate) neighbours: Option<u32>,
}

/// A request for a lease.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Wish {
    pub(crate) length: Duration,
    pub(crate) least: Duration,
    pub(crate) health: Health,
    pub(crate) applied: Position,
    pub(crate) arrived: Moment,
}

/// The policy's answer to a [`Wish`].
#[derive(Clone, Copy, Debug)]
pub(crate) struct Offer {
    /// What the cache is allowed, and `status` shows.
    pub(crate) allowed: Duration,
    /// What to grant. That includes what the clocks call for, or is nothing if the cache is behind (P2).
    pub(crate) length: Duration,
}

/// A turn that is going out.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Turn {
    /// Whether it could not wait for its place.
    pub(crate) is_urgent: bool,
    /// How much of the log the cache has reported, and how much it will have been sent.
    pub(crate) applied: Position,
    pub(crate) upto: Position,
    pub(crate) has_ranges: bool,
    /// If it renews the lease: when the request arrived, and how long after this the next turn is due.
    pub(crate) renewal: Option<(Moment, Duration)>,
}

/// What the policy remembers of one link.
#[derive(Clone, Debug, Default)]
pub(crate) struct Follower {
    /// Stands for the name of its server.
    server: u64,
    /// The round trip between the two kernels, if that is known. Any that the programs time would take
    /// a queue that never empties for distance.
    pub(crate) line: Option<Duration>,
    /// What the cache has said of its distance.
    distance: Duration,
    /// When its next lease is due, if no range comes before.
    pub(crate) renew_at: Moment,
    turn_at: Moment,
    is_spare: bool,
    /// Whether its checks may need rounds (C10).
    has_rounds: bool,
    /// Since when its turn has been due.
    pub(crate) ready_at: Moment,
    /// When it was last sent ranges, and that turn's place in the timetable. A new subscription has none.
    fed: Option<(Moment, Moment)>,
    /// The ranges of this subscription that it has yet to report, by when they were sent.
    unreported: Awaited,
    /// The turns that it has yet to answer, by when the answer was due. They outlast the subscription,
    /// since the caches that wait longest are those that move away.
    unanswered: Awaited,
}

/// The oldest and the newest of some turns: how far each brings a cache, and a time.
#[derive(Clone, Copy, Debug, Default)]
struct Awaited(Option<[(Position, Moment); 2]>);

impl Awaited {
    fn add(&mut self, upto: Position, at: Moment) {
        self.0.get_or_insert([(upto, at); 2])[1] = (upto, at);
    }

    fn since(self) -> Option<Moment> {
        self.0.map(|[(_, at), _]| at)
    }

    /// Returns the time of the oldest, if a report of `applied` answers it. One of less has crossed it.
    fn answer(&mut self, applied: Position) -> Option<Moment> {
        let [(_, at), newest] = self.0.take_if(|[(upto, _), _]| *upto <= applied)?;
        self.0 = (newest.0 > applied).then_some([newest; 2]);
        Some(at)
    }
}

impl Follower {
    pub(crate) fn of(server: &CacheName) -> Self {
        Self { server: rank(Incarnation([0; 16]), server.as_str()), ..Self::default() }
    }
}

/// All the caches of one server have one vote.
#[derive(Clone, Copy, Debug, Default)]
struct Server {
    asked_at: Moment,
    /// Its `--lease`, and the least that its distance calls for.
    fixed: Option<Duration>,
    least: Duration,
    worst_delay: Recent,
    /// When it will have made up for keeping writes waiting.
    even_at: Moment,
}

/// One thread's policy.
#[derive(Clone, Debug, Default)]
pub(crate) struct Pace {
    outlook: Outlook,
    pacer: Pacer,
    due: Due,
    lengths: Lengths,
    servers: BTreeMap<u64, Server>,
    /// How many links owe an answer.
    unanswered: u32,
    reviewed_at: Moment,
    /// The lease that its median server would need, left to itself.
    needed_lease: Duration,
    /// The longest that it has lately had to grant.
    longest: Recent,
}

impl Pace {
    /// The wall clock shows `unix`.
    pub(crate) fn set_wall_clock(&mut self, now: Moment, unix: Duration) {
        self.pacer.beat.set_clock(now, unix);
    }

    /// Adapts the round and the leases of this `thread` of a `relay` to all that it has heard.
    pub(crate) fn follow(
        &mut self,
        now: Moment,
        outlook: Outlook,
        relay: Incarnation,
        thread: usize,
    ) {
        self.outlook = outlook;
        self.pacer.follow(&outlook, place(relay, thread));
        if now >= self.reviewed_at + REVIEW_EVERY {
            self.reviewed_at = now;
            self.review(now);
        }
        self.lengths.follow(&outlook, self.pacer.round());
    }

    fn review(&mut self, now: Moment) {
        self.servers.retain(|_, it| now < (it.asked_at + LATELY).max(it.even_at));
        let median = |of: &dyn Fn(&Server) -> Duration| {
            let mut votes = Vec::from_iter(self.servers.values().map(|it| (of(it), 1)));
            weighted_median(&mut votes).unwrap_or_default()
        };
        let worst = median(&|it| it.worst_delay.highest(now, LATELY / 2));
        let queueing = self.pacer.queueing();
        let slack = self.lengths.measure(worst, self.outlook.nodes_delay, queueing);
        self.needed_lease = median(&|it| it.fixed.unwrap_or(needed_by_cache(it.least, slack)));
    }

    /// How many caches take turns.
    pub(crate) fn followers(&self) -> u32 {
        self.pacer.followers
    }

    /// The cache on a link has begun a subscription, has ended one, or both.
    pub(crate) fn resubscribe(&mut self, follower: &mut Follower, had_one: bool, has_one: bool) {
        self.pacer.followers = self.pacer.followers + u32::from(has_one) - u32::from(had_one);
        follower.fed = None;
        follower.unreported = Awaited::default();
        if self.pacer.followers == 0 {
            self.longest = Recent::default();
        }
    }

    /// A link has closed, and with it any subscription.
    pub(crate) fn close(&mut self, mut follower: Follower, had_one: bool) {
        self.unanswered -= u32::from(follower.unanswered.since().is_some());
        self.resubscribe(&mut follower, had_one, false);
    }

    /// The time in which each cache has a turn.
    pub(crate) fn round(&self) -> Duration {
        self.pacer.round()
    }

    /// The least time from one of a cache's grants to the next.
    pub(crate) fn cycle(&self) -> Duration {
        self.lengths.cycle
    }

    /// The thread's votes on the fleet's [usual lease](Fleet::usual_lease) and [beat](Fleet::beat).
    pub(crate) fn needs(&self) -> (Duration, Duration) {
        (self.needed_lease, self.pacer.needed_beat(&self.outlook))
    }

    /// The longest lease that the relay must be able to grant for this thread.
    pub(crate) fn longest(&self, now: Moment) -> Duration {
        self.longest.highest(now, LONGEST_ROUND * 2)
    }

    /// T5: the relay has dropped its log.
    pub(crate) fn start_over(&mut self) {
        self.due = Due::default();
    }

    /// The log has grown to `upto`, by this many `bytes` of changes.
    pub(crate) fn weigh(&mut self, now: Moment, upto: Position, bytes: u64) {
        self.due.weigh(now, upto, bytes);
    }

    /// Each vote is how far some servers have got, and how many they are.
    pub(crate) fn count(&mut self, votes: &mut [(Reverse<Position>, u32)]) {
        self.due.count(votes);
    }

    /// P1: what any lease is to demand now, which is no less than `least`.
    pub(crate) fn floor(&mut self, now: Moment, least: Position) -> Position {
        self.due.floor(now, least)
    }

    /// P1: whether a lease is also to demand the ranges that travel with it, to a cache that has `applied`
    /// so much. Behind a relay that asks the nodes each time, that would gain nothing: the lease has been on
    /// record from its request (T10).
    pub(crate) fn demands_ranges(&self, follower: &Follower, applied: Position) -> bool {
        let is_small = follower.fed.is_some() && applied >= self.outlook.bulk_upto;
        is_small && self.outlook.asks_nodes.is_none()
    }

    /// A cache has been `under_lease` for this long since it reported that it had `applied` so much.
    pub(crate) fn charge(
        &mut self,
        now: Moment,
        follower: &Follower,
        applied: Position,
        under_lease: Duration,
    ) {
        if self.due.is_behind(now, applied, self.lengths.common()) {
            let even_at = &mut self.servers.entry(follower.server).or_default().even_at;
            *even_at = (now.max(*even_at) + under_lease * HOLDS_UP_ONE_IN).min(now + 2 * LATELY);
        }
    }

    /// A cache reports that it has `applied` this much.
    pub(crate) fn hear(&mut self, now: Moment, follower: &mut Follower, applied: Position) {
        follower.unreported.answer(applied);
        if let Some(due) = follower.unanswered.answer(applied) {
            self.unanswered -= u32::from(follower.unanswered.since().is_none());
            self.pacer.note_delay(now, now.since(due));
            if let Some(server) = self.servers.get_mut(&follower.server) {
                server.worst_delay.note(now, LATELY / 2, now.since(due), Duration::max);
            }
        }
    }

    /// P2, P3: the lease that a cache is to get.
    pub(crate) fn offer(&mut self, now: Moment, follower: &mut Follower, wish: Wish) -> Offer {
        let fixed = wish.health.has_fixed_lease.then_some(wish.length.min(MAX_CACHE_LEASE));
        follower.is_spare = wish.health.is_spare;
        follower.has_rounds = wish.health.clock != ClockTrust::Steady;
        follower.distance = distance_of_cache(wish.least);
        let server = self.servers.entry(follower.server).or_default();
        if !wish.health.is_spare {
            *server = Server { asked_at: now, fixed, least: wish.least, ..*server };
        }
        let mut allowed = self.lengths.allowed(fixed, wish.least, server.even_at > now + LATELY);
        let tolerated = self.lengths.tolerated_lag(allowed, wish.least);
        let mut held = Duration::ZERO;
        if fixed.is_none() {
            allowed = allowed.max(self.due.least_lease(now));
            // T9: such a lease must also last for the time that its request is held.
            held = self.outlook.asks_nodes.map_or(held, |it| it + self.next_turn(allowed, false));
        }
        let needed = (allowed + held + wish.health.clock.allowance()).min(MAX_CACHE_LEASE);
        self.longest.note(now, LONGEST_ROUND * 2, needed, Duration::max);
        let is_behind = self.due.is_behind(wish.arrived, wish.applied, tolerated);
        Offer { allowed, length: if is_behind { Duration::ZERO } else { needed } }
    }

    /// How long after a lease of this `length` the next is due.
    pub(crate) fn next_turn(&self, length: Duration, is_fixed: bool) -> Duration {
        self.lengths.next_turn(length, is_fixed)
    }

    /// T7: how much of the time for which its request was `held` a cache will not count, in a lease of this
    /// `length`. No write need wait for that. A little stays, which shows the cache that the relay has a clock.
    pub(crate) fn uncounted(&self, length: Duration, held: Duration, health: Health) -> Duration {
        let limit = LONGEST_WITH_TIME_HELD + health.clock.allowance();
        let most =
            if health.has_fixed_lease { Duration::ZERO } else { self.cycle().min(length / 2) };
        (length + held).saturating_sub(limit).min(held - held / 64).min(most)
    }

    /// When a cache may next have a turn out of order. Checks that need rounds would ask for those without
    /// pause, and keep a crowded machine full however long its rounds were. From twice the crowded round on,
    /// the next regular turn comes first.
    pub(crate) fn urgent_at(&self, follower: &Follower) -> Moment {
        let round = if follower.has_rounds { self.round() } else { Duration::ZERO };
        follower.turn_at + (2 * round.saturating_sub(CROWDED_ROUND)).min(round * 5 / 4)
    }

    /// When a cache may be sent more ranges, which is once in a beat, and only once it has reported the
    /// last. One that is too far away for that must merely not be late. Even a cache that seems stuck is sent
    /// some now and then, since the last may have been lost.
    pub(crate) fn ranges_at(&self, now: Moment, follower: &Follower) -> Moment {
        let Some((sent_at, place)) = follower.fed else { return Moment::ZERO };
        let is_far = follower.distance > self.round().max(HEARTBEAT / 10);
        let is_late = |sent| !is_far || now.since(sent) > follower.distance + self.cycle() / 2;
        if follower.unreported.since().is_some_and(is_late) {
            return sent_at + LONGEST_ROUND;
        }
        // The beats move whenever their period changes. That must not bring two turns close together, nor
        // part the ranges from a renewal.
        let on_beat = self.pacer.beat.next(place).max(place + self.pacer.beat.period * 3 / 4);
        if follower.renew_at > sent_at { on_beat.min(follower.renew_at) } else { on_beat }
    }

    /// Whether most answers are outstanding, so that a late one says little of its cache.
    fn is_crowd(&self) -> bool {
        2 * self.unanswered > self.followers().max(FEW_CACHES)
    }

    /// Until when a cache gets no turn, however it asks. While most answers are outstanding, one that is
    /// late has to wait for its place, and for a long round if it `has_lapsed`. What it was sent is probably
    /// still in a queue, which more would only lengthen.
    pub(crate) fn rests_until(&self, now: Moment, follower: &Follower, has_lapsed: bool) -> Moment {
        match self.is_crowd()
            && follower.unanswered.since().is_some_and(|due| now > due + HEARTBEAT)
        {
            true if has_lapsed => {
                follower.turn_at + LONGEST_ROUND * (1 + u32::from(follower.is_spare))
            }
            true => follower.renew_at,
            false => Moment::ZERO,
        }
    }

    /// Whether the answer to a question that was `asked` then may go before the turns. In a crowd it waits
    /// for those, up to a long round: they end the lapses that make caches ask.
    pub(crate) fn answers_first(&self, now: Moment, asked: Moment) -> bool {
        !self.lengths.is_crowded() || now >= asked + LONGEST_ROUND
    }

    /// The earliest turn that is free.
    pub(crate) fn free_turn(&self) -> Moment {
        self.pacer.free_turn()
    }

    /// Notes a `turn`, and starts timing its answer.
    pub(crate) fn take_turn(&mut self, now: Moment, follower: &mut Follower, turn: Turn) {
        let last_place = follower.fed.map_or(Moment::ZERO, |(_, place)| place);
        let place = (!turn.is_urgent).then(|| self.pacer.take_turn(now, last_place));
        let mut due = place.map_or(now, |place| place.max(follower.ready_at));
        if let Some((asked_at, next_turn)) = turn.renewal {
            // A thread that runs late learns late that a turn is due, but the lease has been running out.
            if self.outlook.asks_nodes.is_none() {
                due = due.min(follower.renew_at.max(asked_at));
            }
            follower.renew_at = now + next_turn;
        }
        follower.turn_at = now;
        // The bytes of a burst say nothing of queues.
        if (turn.has_ranges || turn.renewal.is_some()) && turn.applied >= self.outlook.bulk_upto {
            let answer_due = due + follower.line.unwrap_or(follower.distance);
            self.unanswered += u32::from(follower.unanswered.since().is_none());
            follower.unanswered.add(turn.upto, answer_due);
        }
        if turn.has_ranges {
            follower.fed = Some((now, place.unwrap_or(last_place)));
            follower.unreported.add(turn.upto, now);
        }
    }
}
