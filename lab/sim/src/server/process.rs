//! One incarnation of a cache: a model of the driver around the production replica.

use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use inforce_protocol::cache::{Effect, Reload, Replica};
use inforce_protocol::{Incarnation, Moment, Position, ToFeeder, ToGrantor};

use super::Host;
use super::region::Region;
use super::rounds::Rounds;
use crate::clock::{Time, ms};
use crate::env::Env;
use crate::event::{CacheTimer, Event, ToNode, ToServer, TrueRange};
use crate::judge::{self, Knowledge, Verdict, Violation, require};
use crate::log::{Entry, Snapshot};
use crate::network::Lane;
use crate::node::Shown;
use crate::party::{NodeId, Nodes, Party};
use crate::store::Index;
use crate::tally::Count;
use crate::trace;

const REDIAL_BACKOFF: Duration = ms(200);

/// Leaving and changing roster are rare, so a pause in the midst of either is made likelier.
const RARE_STEP_WEIGHT: f64 = 15.0;

/// How a process ends, other than by a crash.
pub(super) enum Ending {
    Exit,
    Reload,
}

#[derive(Clone)]
pub(super) struct Process<I> {
    incarnation: Incarnation,
    replica: Replica,
    rounds: Rounds,
    index: I,
    region: Rc<Region>,
    /// The state before the region's. A deadline that was on its way may rest on that one (R2).
    earlier: Rc<Entry>,
    /// The nodes that have a lease link, or one on the way.
    dialed: Nodes,
    dialing: Nodes,
    feeder: Option<NodeId>,
    inbox: VecDeque<TrueRange>,
    /// The true end of the range that the replica was last given.
    incoming: Rc<Entry>,
    /// Whether the replica has been given a range that it has not yet seen published.
    busy: bool,
    applying: Option<(Bytes, Position)>,
    leaving: bool,
    /// The name that it has given up, until it has carried out the effects of that.
    old_name: Option<Incarnation>,
    /// What it has heard of histories. That counts against it once it has carried out its effects.
    heard: Knowledge,
    /// When the round timer is set for.
    tick_at: Time,
}

impl<I: Index> Process<I> {
    pub(super) fn start(
        env: &mut Env,
        host: &mut Host,
        from: &Snapshot,
    ) -> Result<Self, Violation> {
        let incarnation = new_incarnation(env, host);
        let entry = &from.entry;
        let now = host.clock.read(env.now);
        let mut process = Self {
            replica: Replica::new(now, host.started, incarnation, host.lease, entry.head.clone())
                .after_pause(host.last_pause.clone())
                .with_clock(host.trust),
            incarnation,
            rounds: Rounds::default(),
            index: I::load(&from.bytes, entry.position()),
            region: Rc::new(Region::new(incarnation, Rc::clone(entry), host.knows)),
            earlier: Rc::clone(entry),
            dialed: Nodes::new(),
            dialing: Nodes::new(),
            feeder: None,
            inbox: VecDeque::new(),
            incoming: Rc::clone(entry),
            busy: false,
            applying: None,
            leaving: false,
            old_name: None,
            heard: host.knows,
            tick_at: env.now,
        };
        process.check_state(env, host, entry)?;
        host.regions.retain(|region| now < region.deadline());
        host.regions.push(Rc::clone(&process.region));
        process.watch_host(env, host);
        process.dial_members(env, host);
        host.set_timer(env, Duration::ZERO, CacheTimer::Round);
        Ok(process)
    }

    /// The machine has been put back to an image, whose timers have long since rung.
    pub(super) fn set_timers_again(&mut self, env: &mut Env, host: &Host) {
        env.newest.insert(host.id, self.incarnation);
        self.tick_at = env.now;
        // Its feeder has sent what it no longer has, which no real link survives for long.
        if let Some(feeder) = self.feeder {
            let delay = env.outage();
            env.after(delay, Event::Server(host.id, ToServer::FeedLinkClosed(feeder)));
        }
        let applying =
            if self.applying.is_some() { CacheTimer::Publish } else { CacheTimer::Published };
        let timers = [
            Some(CacheTimer::Round),
            self.busy.then_some(applying),
            self.leaving.then_some(CacheTimer::Exit),
        ];
        let dials = self.dialing.iter().copied().map(CacheTimer::Dialed);
        timers
            .into_iter()
            .flatten()
            .chain(dials)
            .for_each(|it| host.set_timer(env, Duration::ZERO, it));
    }

    pub(super) fn feeder(&self) -> Option<NodeId> {
        self.feeder
    }

    /// The nodes that it keeps links to.
    pub(super) fn linked(&self) -> &Nodes {
        &self.dialed
    }

    pub(super) fn last_pause(&self) -> Option<std::ops::Range<Moment>> {
        self.replica.last_pause()
    }

    pub(super) fn handle(
        &mut self,
        env: &mut Env,
        host: &mut Host,
        event: ToServer,
    ) -> Result<Option<Ending>, Violation> {
        let now = host.clock.read(env.now);
        match event {
            ToServer::Timer(_, CacheTimer::Exit) => return Ok(Some(Ending::Exit)),
            ToServer::Timer(_, CacheTimer::Publish) => {
                return self.publish(env, host).map(|()| None);
            }
            ToServer::Timer(_, timer) => self.timer(env, host, now, timer),
            ToServer::Reply(from, ..) | ToServer::Records(from, _)
                if host.seeds.is_some() && !self.dialed.contains(&from) => {}
            ToServer::Records(from, shown) => self.hear_records(env, host, from, &shown),
            ToServer::Reply(from, shown, reply) => {
                self.hear_records(env, host, from, &shown);
                self.replica.lease_reply(now, from.name(), reply);
            }
            ToServer::LeaseLinkClosed(node) => {
                self.replica.disconnected(node.name());
                self.dial(env, host, node, REDIAL_BACKOFF);
            }
            ToServer::Grants(from, grants) if self.feeder == Some(from) => {
                self.replica.grants(now, &grants);
            }
            ToServer::Range(from, range) if self.feeder == Some(from) => {
                self.inbox.push_back(range)
            }
            ToServer::Range(from, _) | ToServer::Grants(from, _) => {
                host.tell(env, from, ToNode::FeedLinkClosed(host.id))
            }
            ToServer::Compacted(from) if self.feeder == Some(from) => {
                self.replica.compacted(now, from.name());
            }
            ToServer::FeedLinkClosed(from) if self.feeder == Some(from) => {
                self.replica.feed_lost(now);
            }
            _ => {}
        }
        if self.next_tick(env, host) < self.tick_at {
            self.set_round_timer(env, host);
        }
        self.watch_host(env, host);
        self.rounds.advance(env, host, &self.region, &mut self.replica);
        let ending = self.work(env, host)?;
        if ending.is_some() || env.now >= host.paused_until && !self.leaving {
            host.knows.add(self.heard);
            self.region.knows.set(host.knows);
        }
        Ok(ending)
    }

    /// C11: after a break in the host's clock, it goes on under a new name.
    fn watch_host(&mut self, env: &mut Env, host: &Host) {
        // The real driver carries out every effect before it looks again. This one may be paused first.
        if self.old_name.is_none() && self.rounds.has_break(env, host, &self.region) {
            self.incarnation = new_incarnation(env, host);
            self.old_name = Some(self.replica.rename(host.clock.read(env.now), self.incarnation));
        }
    }

    fn hear_records(&mut self, env: &mut Env, host: &mut Host, from: NodeId, shown: &Shown) {
        self.heard.add(shown.knows);
        host.hear_records(env, from, &shown.records);
        self.replica.heed(&host.foundings);
    }

    fn next_tick(&self, env: &Env, host: &Host) -> Time {
        host.clock.reaches(self.replica.next_tick()).max(env.now + ms(1))
    }

    fn set_round_timer(&mut self, env: &mut Env, host: &Host) {
        self.tick_at = self.next_tick(env, host);
        host.set_timer(env, self.tick_at - env.now, CacheTimer::Round);
    }

    fn timer(&mut self, env: &mut Env, host: &Host, now: Moment, timer: CacheTimer) {
        match timer {
            CacheTimer::Round if !self.leaving && env.now >= self.tick_at => {
                self.dial_members(env, host);
                self.replica.tick(now);
                self.set_round_timer(env, host);
            }
            CacheTimer::Dialed(node) => self.dialed(env, host, now, node),
            CacheTimer::Published => {
                self.busy = false;
                self.replica.published();
            }
            CacheTimer::Bell => self.rounds.is_awaited = true,
            CacheTimer::Stop => {
                env.tally.count(Count::CachesLeft);
                self.leaving = true;
                self.replica.leave();
                // It lingers, so that replies still on their way find it.
                let linger = env.outage();
                host.set_timer(env, linger, CacheTimer::Exit);
            }
            _ => {}
        }
    }

    /// Carries out effects, and hands over waiting ranges, until it is done or paused.
    fn work(&mut self, env: &mut Env, host: &mut Host) -> Result<Option<Ending>, Violation> {
        loop {
            let Some(effect) = self.replica.next_effect() else {
                if let Some(old) = self.old_name.take() {
                    for &node in &self.dialed {
                        host.tell(env, node, ToNode::Lease(host.id, ToGrantor::Left(old)));
                    }
                }
                let Some(next) = self.inbox.pop_front_if(|_| !self.busy) else { return Ok(None) };
                self.offer(env, host, next);
                continue;
            };
            env.note(format_args!("    {} {}", host.id, trace::effect(&effect, host.clock)));
            if let Some(ending) = self.perform(env, host, effect)? {
                return Ok(Some(ending));
            }
            let rare = self.leaving || self.earlier.roster != self.region.state().roster;
            if env.dice.chance(env.weather.pausing * if rare { RARE_STEP_WEIGHT } else { 1.0 }) {
                env.tally.count(Count::PausesBetweenEffects);
                let pause = env.outage();
                host.paused_until = env.now + pause;
                host.set_timer(env, pause, CacheTimer::Resume);
                return Ok(None);
            }
        }
    }

    /// Hands the replica a range, joined with those that wait behind it.
    fn offer(&mut self, env: &mut Env, host: &Host, TrueRange { mut range, mut end }: TrueRange) {
        while let Some(next) = self.inbox.pop_front_if(|next| range.join(&next.range)) {
            env.tally.count(Count::RangesJoined);
            end = next.end;
        }
        let position = self.region.state().position();
        let overlaps = range.span.after < position && position < range.span.upto;
        env.tally.add(Count::OverlappingRanges, overlaps.into());
        self.incoming = end;
        self.replica.range(host.clock.read(env.now), range);
    }

    fn perform(
        &mut self,
        env: &mut Env,
        host: &Host,
        effect: Effect,
    ) -> Result<Option<Ending>, Violation> {
        match effect {
            Effect::Apply { delta, position } => {
                self.busy = true;
                self.applying = Some((delta, position));
                let (slow_until, slowness) = host.slow;
                let takes = if env.now < slow_until { slowness } else { env.lag() };
                host.set_timer(env, takes, CacheTimer::Publish);
            }
            Effect::SetDeadline(deadline) => self.set_deadline(env, host, deadline)?,
            Effect::SetConfirmed(round) => self.rounds.confirm(env, host, &self.region, round)?,
            Effect::Explain(_) | Effect::SetOverdue(_) => {}
            Effect::Close => self.region.set_deadline(Moment::ZERO),
            Effect::Tell(node, message) => {
                host.tell(env, NodeId::of(node), ToNode::Lease(host.id, message));
            }
            Effect::Redial(node) => self.dial(env, host, NodeId::of(node), Duration::ZERO),
            Effect::Follow(node, first) => {
                self.feeder = Some(NodeId::of(node));
                self.inbox.clear();
                self.tell_feeder(env, host, first);
            }
            Effect::Report(report) => {
                // A renewal may leave while the next range is being published, and reports the last.
                let state = self.region.state();
                let is_earlier = matches!(
                    report,
                    ToFeeder::Renew(it) if it.applied.position == self.earlier.position()
                );
                self.check_roster(env, host, if is_earlier { &self.earlier } else { &state })?;
                self.tell_feeder(env, host, report);
            }
            Effect::Reload(why) => {
                env.tally.count(match why {
                    Reload::Compacted | Reload::Reverted => Count::ReloadsAfterCompaction,
                    Reload::Foreign => Count::ReloadsAfterRestore,
                });
                return Ok(Some(Ending::Reload));
            }
        }
        Ok(None)
    }

    fn set_deadline(&self, env: &Env, host: &Host, deadline: Moment) -> Verdict {
        self.region.set_deadline(deadline);
        if host.was_reverted {
            return Ok(());
        }
        let until = host.clock.unstopped().reaches(deadline);
        let state = self.region.state();
        let backs = |state| self.is_backed(env, state, until);
        require!(
            until <= env.now || backs(&state) || backs(&self.earlier),
            Unproven,
            "{} will answer from {} until {until:?}, and no majority's leases allow that",
            host.id,
            state.position()
        );
        // K1: a check that began before the deadline may still be waiting, even if that has passed.
        judge::fresh(host.id, &state, env.judge.acknowledged_before(state.history, until))
    }

    /// Effects from before a change of name rest on the old name's leases.
    fn is_backed(&self, env: &Env, state: &Entry, until: Time) -> bool {
        self.old_name.iter().chain([&self.incarnation]).any(|&it| env.judge.backs(it, state, until))
    }

    /// R2: by the time of a report, the deadline rests on the roster of the state that it reports.
    fn check_roster(&self, env: &Env, host: &Host, state: &Entry) -> Verdict {
        let until = host.clock.unstopped().reaches(self.region.deadline());
        require!(
            until <= env.now || host.was_reverted || self.is_backed(env, state, until),
            Unproven,
            "{} reports {} with a deadline that rests on an earlier roster",
            host.id,
            state.position()
        );
        Ok(())
    }

    fn publish(&mut self, env: &mut Env, host: &mut Host) -> Verdict {
        let (delta, position) = self.applying.take().expect("a range is being applied");
        let before = self.region.state();
        let after = Rc::clone(&self.incoming);
        require!(
            position == after.position() && position > before.position(),
            NotAPrefix,
            "{} goes from {} to {position}, by a range that ends at {}",
            host.id,
            before.position(),
            after.position()
        );
        self.index.apply(&delta, position);
        self.check_state(env, host, &after)?;
        self.region.publish(Rc::clone(&after));
        self.earlier = before;
        if env.dice.chance(0.03) {
            host.checkpoints.push(Snapshot { entry: after, bytes: self.index.checkpoint() });
        }
        host.set_timer(env, Duration::ZERO, CacheTimer::Published);
        Ok(())
    }

    /// Promise 3: the copy gives exactly the answers that the log gives up to `entry`.
    fn check_state(&self, env: &mut Env, host: &Host, entry: &Entry) -> Verdict {
        env.tally.count(Count::StatesCompared);
        let wrong = self.index.answers() ^ entry.answers;
        require!(
            wrong == 0,
            NotAPrefix,
            "at {}, {} has the wrong answer to question {}",
            entry.position(),
            host.id,
            wrong.trailing_zeros()
        );
        Ok(())
    }

    fn tell_feeder(&self, env: &mut Env, host: &Host, message: ToFeeder) {
        if let Some(feeder) = self.feeder {
            host.tell(env, feeder, ToNode::Feed(host.id, self.incarnation, message));
        }
    }

    /// Dials the nodes that its state names, and those that its operator does.
    fn dial_members(&mut self, env: &mut Env, host: &Host) {
        let state = self.region.state();
        let last = Rc::clone(env.log().last());
        if let Some(seeds) = &host.seeds {
            let is_dropped = |node: &NodeId| !seeds.contains(node) && !state.members.contains(node);
            for node in self.dialed.extract_if(.., is_dropped) {
                self.replica.disconnected(node.name());
            }
        }
        for &node in state.members.union(host.seeds.as_ref().unwrap_or(&last.roster)) {
            if self.dialed.insert(node) {
                self.dial(env, host, node, Duration::ZERO);
            }
        }
    }

    fn dial(&mut self, env: &mut Env, host: &Host, node: NodeId, backoff: Duration) {
        if self.dialing.insert(node) {
            let handshake = env.latency();
            host.set_timer(env, backoff + handshake, CacheTimer::Dialed(node));
        }
    }

    /// A handshake needs both directions.
    fn dialed(&mut self, env: &mut Env, host: &Host, now: Moment, node: NodeId) {
        self.dialing.remove(&node);
        if host.seeds.is_some() && !self.dialed.contains(&node) {
            return;
        }
        let here = Party::Server(host.id);
        let there = Party::Node(node);
        let mut is_cut = |from, to| env.network.wire(from, to, Lane::Control).is_cut(env.now);
        if is_cut(here, there) || is_cut(there, here) {
            self.dial(env, host, node, REDIAL_BACKOFF);
        } else {
            self.replica.connected(now, node.name());
        }
    }
}

fn new_incarnation(env: &mut Env, host: &Host) -> Incarnation {
    // The first byte lets a trace say whose incarnation it is.
    let name = u128::from(env.dice.word()) << 8 | host.id.0 as u128;
    let incarnation = Incarnation(name.to_le_bytes());
    env.newest.insert(host.id, incarnation);
    incarnation
}
