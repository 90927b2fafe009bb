//! The half of a relay that faces the nodes: its head, its leases and its reports (T3, T5, T6, T11, H1).
//!
//! It asks the nodes in rounds. A relay that trusts its clock begins one every few milliseconds, and
//! grants from the time that its leases have left. One that trusts no clock begins a round whenever caches
//! are waiting, so that all their requests share one request to each node. Among many relays, both
//! keep to the nodes' [cadence](crate::policy::cadence).

mod asking;
mod naming;
mod readiness;

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use super::backing::Backing;
use super::caches::Digest;
use super::histories::{Courier, Histories};
use super::holds::Roll;
use super::uplink::Uplink;
use super::{Effect, Settings};
use crate::holding::Requests;
use crate::policy::cadence::Spent;
use crate::policy::source::{Share, Sources};
use crate::policy::tuning::SHORTEST_LEASE;
use crate::proof::Basis;
use crate::roll_call::RollCall;
use crate::{
    Fleet, Head, Headcount, Incarnation, Listed, Misfit, Moment, NodeGrant, NodeName, Origin,
    Position, Range, Readiness, SignedRecord, ToFeeder, ToNode, Version,
};

/// A range of this size is a burst. It holds about 8,000 revocations.
const BULK_BYTES: usize = 32 << 10;

/// A relay that is to leave gives its caches this long to move, before it stops granting.
const HANDS_OVER_FOR: Duration = Duration::from_millis(250);

/// How often the links and the readiness are looked at, if nothing else happens.
const CHORES_EVERY: Duration = Duration::from_millis(50);

/// What the tables go by. They copy it when they sync.
#[derive(Clone, Debug, Default)]
pub(super) struct News {
    /// Counts the times that the relay has dropped its head, and with it all leases (T5).
    pub(super) epoch: u64,
    pub(super) head: Option<Head>,
    /// The end of the last range that described the nodes (T1, T4).
    pub(super) barrier: Position,
    /// The end of the last burst, and the bytes of all ranges so far.
    pub(super) bulk_upto: Position,
    pub(super) bytes: u64,
    pub(super) backing: Backing,
    pub(super) readiness: Readiness,
    pub(super) histories: Arc<Histories>,
    pub(super) fleet: Fleet,
    /// To a majority of the nodes, and the most that their answers have lately been late.
    pub(super) round_trip: Duration,
    pub(super) nodes_delay: Duration,
}

/// What one table said when it last synced.
#[derive(Clone, Debug, Default)]
pub(super) struct Slot {
    /// A table that has no caches to serve has no vouch. It grants nothing until it has synced again.
    pub(super) vouch: Option<Position>,
    pub(super) census: Headcount,
    /// P1: how far half of its servers have got, and how many it has.
    pub(super) vote: (Reverse<Position>, u32),
    pub(super) followers: u32,
    /// The longest lease that it has lately had to grant.
    pub(super) longest: Duration,
    /// The round that its requests need, and the round that those need which cannot wait.
    pub(super) wanted: u64,
    pub(super) urgent: u64,
    pub(super) digest: Digest,
    pub(super) is_woken: bool,
    /// Whether all its caches wait for their turns or owe reports, so that it has no use for more yet.
    pub(super) sleeps_through_ranges: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Life {
    Serving,
    HandingOver(Moment),
    /// It grants no more, and waits for the leases that it has granted.
    Stopped,
    Left,
}

/// The upstream half of one incarnation of a relay.
///
/// Tell it what happens, [`Self::tick`] it after each batch of events, and carry out each
/// [`Self::next_effect`]. `now` must come from a clock that keeps running while the machine is suspended.
#[derive(Clone, Debug)]
pub struct Upstream {
    pub(super) incarnation: Incarnation,
    pub(super) settings: Settings,
    pub(super) news: News,
    pub(super) slots: Vec<Slot>,
    pub(super) roll: Roll,
    pub(super) neighbours: Option<u32>,
    nodes: BTreeMap<NodeName, Uplink>,
    requests: Requests,
    /// When the present round began, and the length that its requests ask for.
    round_began: Option<(Moment, Duration)>,
    spent: Spent,
    reported: Position,
    sources: Sources,
    courier: Courier,
    roll_call: RollCall<NodeName>,
    life: Life,
    is_slow: bool,
    oldest_version: Option<Version>,
    /// What the last summary said that the nodes should hear of soon if it changes.
    summarized: (u32, u32, Option<Version>),
    /// The longest lease and beat that any table needed at the last summary.
    needed: (Duration, Duration),
    next_tick: Moment,
    effects: VecDeque<Effect>,
}

impl Upstream {
    /// T5: a new incarnation, without leases and without a head.
    pub fn new(now: Moment, incarnation: Incarnation, settings: Settings) -> Self {
        let histories = Arc::new(Histories::new(settings.own_node.is_some()));
        Self {
            incarnation,
            settings,
            news: News { histories, ..News::default() },
            slots: vec![Slot::default(); settings.tables],
            roll: Roll::default(),
            neighbours: None,
            nodes: BTreeMap::new(),
            requests: Requests::default(),
            round_began: None,
            spent: Spent::default(),
            reported: Position::ZERO,
            sources: Sources::new(incarnation, settings.own_node),
            courier: Courier::default(),
            roll_call: RollCall::new(now),
            life: Life::Serving,
            is_slow: false,
            oldest_version: None,
            summarized: Default::default(),
            needed: Default::default(),
            next_tick: now,
            effects: VecDeque::new(),
        }
    }

    /// The next thing to do.
    pub fn next_effect(&mut self) -> Option<Effect> {
        self.effects.pop_front()
    }

    /// When [`Self::tick`] is due, unless something happens before.
    pub fn next_tick(&self) -> Moment {
        self.next_tick
    }

    /// How far it has followed the log. Without a head, it must give no cache a snapshot.
    pub fn head(&self) -> Option<&Head> {
        self.news.head.as_ref()
    }

    /// How well it could serve at the last tick.
    pub fn readiness(&self, _now: Moment) -> Readiness {
        self.news.readiness
    }

    /// T1, T2: what it may state to a worker for a whole majority. Publish that after each tick, before
    /// the effects are carried out, since those may report beyond the last floor (Q6a).
    pub fn basis(&self) -> Option<Basis> {
        let News { head, backing, barrier, .. } = &self.news;
        let history = &head.as_ref().filter(|_| !backing.is_partial)?.history;
        let floor = history.mark_from(self.reported.max(*barrier).max(backing.timed_floor));
        let origin = history.origin();
        let clock = backing.clock;
        let until = backing.until;
        (until != Moment::ZERO).then_some(Basis { origin, floor, clock, until })
    }

    /// Whether it has a link to any node.
    pub fn reaches_a_node(&self) -> bool {
        self.nodes.values().any(|it| it.is_connected)
    }

    /// The founding records for a cache of the `asker`'s history, or of none.
    pub fn shown_to(&self, asker: Option<Origin>) -> Vec<SignedRecord> {
        self.news.histories.shown_to(asker)
    }

    /// Says whether its node is [slower than the others](crate::policy::DelayMeter).
    pub fn set_slow(&mut self, is_slow: bool) {
        self.is_slow = is_slow;
    }

    /// Says how many caches share a typical one's machine, if that can be told. The fewer they are, the
    /// more often they may have turns.
    pub fn set_neighbours(&mut self, neighbours: Option<u32>) {
        self.neighbours = neighbours;
    }

    /// V1: the oldest version that the links of its caches speak.
    pub fn set_oldest_version(&mut self, version: Option<Version>) {
        self.oldest_version = version;
    }

    /// H7: names the nodes that a roll call is to hear from. Call it before the first tick.
    pub fn list(&mut self, listed: impl IntoIterator<Item = (NodeName, Listed)>) {
        self.roll_call.list(listed);
    }

    /// H7: a dial that `began` then has shown that `node` is not at its address.
    pub fn turned_away(&mut self, node: NodeName, began: Moment) {
        self.roll_call.turned_away(node, began);
    }

    /// A lease link has opened to the node that proved to be `node`.
    pub fn connected(&mut self, now: Moment, node: NodeName) {
        self.roll.connected(now, node);
        self.nodes.entry(node).or_default().set_connected(true);
    }

    /// The lease link to `node` has closed. Its leases stand.
    pub fn disconnected(&mut self, node: NodeName) {
        self.roll.disconnected(node);
        self.nodes.entry(node).or_default().set_connected(false);
        self.sources.note(node, None);
    }

    /// A feed link to `node` has opened.
    pub fn feed_opened(&mut self, _now: Moment, node: NodeName) {
        self.sources.set_open(node, true);
    }

    /// The feed link to `node` has closed.
    pub fn feed_closed(&mut self, node: NodeName) {
        self.sources.set_open(node, false);
    }

    /// `node` has answered a request.
    pub fn grant(&mut self, now: Moment, node: NodeName, grant: NodeGrant) {
        if grant.incarnation != self.incarnation {
            return;
        }
        self.roll_call.answered(node, Moment(grant.id.number));
        let uplink = self.nodes.entry(node).or_default();
        uplink.answered(now, grant.id);
        let origin = self.news.head.as_ref().map(|head| head.history.origin());
        let is_followed =
            origin.map_or(self.news.histories.allows(grant.origin), |it| it == grant.origin);
        let lease = grant.lease.filter(|_| is_followed);
        self.sources.note(node, lease.map(|lease| lease.floor.position.max(grant.fed)));
        let Some(head) = self.news.head.as_ref().filter(|_| lease.is_some()) else { return };
        // H1: the nodes have lost entries that the relay has.
        if head.history.contradicts(grant.latest) {
            return self.drop_head();
        }
        if let Some(sent) = self.requests.sent_at(grant.id) {
            uplink.receive(now, sent, &grant, self.settings.trusts_clock);
            uplink.note_log(&head.history);
            // A node that hears no other's relay knows only a part of the fleet.
            if !self.news.backing.is_partial {
                self.news.fleet = grant.with_cadence(grant.fleet.cadence.min(SHORTEST_LEASE)).fleet;
            }
            self.update_backing(now);
        }
    }

    /// H1: `node` has shown its founding records.
    pub fn records(&mut self, node: NodeName, shown: Vec<SignedRecord>) {
        let is_own = self.settings.own_node == Some(node);
        self.change_histories(|histories| histories.hear(&shown, is_own));
        self.courier.note_shown(node, shown);
        self.carry();
    }

    /// H5: a cache has carried a record here. It `is_believed` if a node has signed it.
    pub fn carried(&mut self, signed: SignedRecord, is_believed: bool) {
        if is_believed {
            self.change_histories(|histories| histories.believe(signed));
        } else {
            self.courier.note_unbelieved(signed);
        }
        self.carry();
    }

    /// `node` has said where its ranges end.
    pub fn start(&mut self, _now: Moment, node: NodeName, head: Head) {
        let is_wanted =
            self.news.head.is_none() && self.settings.own_node.is_none_or(|it| it == node);
        if !is_wanted || !self.change_histories(|histories| histories.admit(&head)) {
            return;
        }
        self.effects.push_back(Effect::Members(Arc::clone(&head.membership)));
        self.effects.push_back(Effect::Restart(Some(head.history.position())));
        self.news.barrier = head.history.position();
        self.news.head = Some(head);
        self.sources.start_over();
        self.round_began = None;
        self.wake(|_| true);
    }

    /// Some of a range has arrived from `node`, but not yet all.
    pub fn bytes_arrived(&mut self, _now: Moment, node: NodeName) {
        self.sources.bytes_arrived(node);
    }

    /// C1: takes a range that continues the log. Most are copies, and a gap is its source's to fill.
    pub fn range(&mut self, now: Moment, node: NodeName, mut range: Range) {
        let Some(last) = &self.news.head else { return };
        let head = match last.after(&range) {
            Ok(head) => head,
            Err(Misfit::Duplicate) => return,
            Err(Misfit::Gap) => return self.sources.note(node, Some(range.span.upto)),
            Err(Misfit::Foreign | Misfit::Rescoped) => return self.drop_head(),
        };
        range.trim(last.history.position());
        if let Some(membership) = &range.membership {
            self.news.barrier = range.span.upto;
            self.effects.push_back(Effect::Members(Arc::clone(membership)));
        }
        if range.delta.len() > BULK_BYTES {
            self.news.bulk_upto = range.span.upto;
        }
        self.news.bytes += range.delta.len() as u64;
        let is_described = range.membership.is_some();
        self.effects.push_back(Effect::Keep(range));
        self.nodes.values_mut().for_each(|uplink| uplink.note_log(&head.history));
        self.news.head = Some(head);
        self.sources.advanced();
        self.update_backing(now);
        self.wake(|slot| is_described || slot.vouch.is_some() && !slot.sleeps_through_ranges);
    }

    /// `node` no longer has the log that the relay needs. If none has, the relay starts again.
    pub fn compacted(&mut self, _now: Moment, node: NodeName) {
        if self.news.head.is_some() {
            self.sources.compacted(node);
        }
    }

    /// T6: sends its caches elsewhere, outwaits their leases, and then tells the nodes.
    pub fn leave(&mut self, now: Moment) {
        if self.life == Life::Serving {
            self.life = Life::HandingOver(now);
        }
    }

    /// Does all that is due. `fresh_nonce` must give what no snapshot of the machine would repeat.
    pub fn tick(&mut self, now: Moment, fresh_nonce: impl FnOnce() -> u64) {
        if self.roll_call.tick(now, self.next_tick) {
            self.update_backing(now);
        }
        self.next_tick = now + CHORES_EVERY;
        self.go_on_leaving(now);
        if self.life == Life::Left {
            return;
        }
        for (&node, uplink) in self.nodes.iter_mut().filter(|(_, uplink)| uplink.is_dead(now)) {
            uplink.set_connected(false);
            self.sources.note(node, None);
            self.effects.push_back(Effect::Redial(node));
        }
        self.follow_the_log(now);
        self.next_tick = self.sources.next_review().into_iter().fold(self.next_tick, Moment::min);
        // T3: no table's lease lets a cache answer from before that table's vouch.
        if let Some(head) = &self.news.head {
            let vouches = self.slots.iter().filter_map(|slot| slot.vouch);
            self.reported = self.reported.max(vouches.fold(head.history.position(), Position::min));
        }
        self.update_readiness(now);
        self.roll.tell(now, self.incarnation, &mut self.effects);
        self.ask_and_report(now, fresh_nonce);
        self.summarize(now);
    }

    /// The round that has yet to begin.
    pub(super) fn next_round(&self) -> u64 {
        self.requests.round().number + 1
    }

    fn follow_the_log(&mut self, now: Moment) {
        if self.head().is_some_and(|head| self.sources.are_all_compacted(head.history.position())) {
            self.drop_head();
        }
        let Self { sources, news, effects, .. } = self;
        let history = news.head.as_ref().map(|head| &head.history);
        sources.review(now, history.map(|it| it.position()), news.round_trip, |node, share| {
            let message = match (history, share) {
                (_, Share::Nothing) | (None, Share::Small) => ToFeeder::Stop,
                (None, Share::All) => ToFeeder::Start,
                (Some(it), _) => ToFeeder::Follow {
                    origin: it.origin(),
                    applied: it.mark(),
                    all: share == Share::All,
                },
            };
            effects.push_back(Effect::Feed(node, message));
        });
    }

    fn go_on_leaving(&mut self, now: Moment) {
        if let Life::HandingOver(since) = self.life
            && (now >= since + HANDS_OVER_FOR || self.slots.iter().all(|slot| slot.followers == 0))
        {
            self.life = Life::Stopped;
            self.news.readiness = Readiness::Starting;
            self.update_backing(now);
            self.wake(|_| true);
        }
        if self.life == Life::Stopped && self.slots.iter().all(|slot| slot.vouch.is_none()) {
            self.life = Life::Left;
            for (&node, uplink) in self.nodes.iter().filter(|(_, it)| it.is_connected) {
                let left = uplink.last.map(|id| ToNode::Left(self.incarnation, id.round.nonce));
                self.effects.extend(left.map(|left| Effect::Tell(node, left)));
            }
            self.effects.push_back(Effect::Left);
        }
    }

    /// T5: goes on as after a start, except that it keeps its name and its founding records. The nodes
    /// wait out the leases that it had, since no later request follows those (T11).
    fn drop_head(&mut self) {
        let News { epoch, histories, fleet, round_trip, .. } = std::mem::take(&mut self.news);
        self.news = News { epoch: epoch + 1, histories, fleet, round_trip, ..News::default() };
        self.nodes.values_mut().for_each(Uplink::disown);
        self.requests.disown();
        self.round_began = None;
        self.roll.fall_out_of_step(self.reported);
        self.reported = Position::ZERO;
        self.sources.start_over();
        for slot in &mut self.slots {
            *slot = Slot { digest: slot.digest, is_woken: slot.is_woken, ..Slot::default() };
        }
        self.effects.push_back(Effect::Restart(None));
        self.wake(|_| true);
    }

    fn change_histories<T>(&mut self, change: impl FnOnce(&mut Histories) -> T) -> T {
        let mut histories = Histories::clone(&self.news.histories);
        let outcome = change(&mut histories);
        if histories != *self.news.histories {
            self.news.histories = Arc::new(histories);
            self.wake(|_| true);
        }
        if self.head().is_some_and(|head| !self.news.histories.allows(head.history.origin())) {
            self.drop_head();
        }
        outcome
    }

    /// The caches of a relay inside a node carry their records to that node themselves.
    fn carry(&mut self) {
        if self.settings.own_node.is_none() {
            let errands = self.courier.errands(&self.news.histories).into_iter();
            self.effects.extend(errands.map(|(node, records)| Effect::Carry(node, records)));
        }
    }

    fn wake(&mut self, has_news: impl Fn(&Slot) -> bool) {
        for (index, slot) in self.slots.iter_mut().enumerate() {
            if has_news(slot) && !std::mem::replace(&mut slot.is_woken, true) {
                self.effects.push_back(Effect::Wake(index));
            }
        }
    }
}
