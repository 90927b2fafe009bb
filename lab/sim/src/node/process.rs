//! One run of a node: a model of the driver around the production grantor and collector.

use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use inforce_protocol::node::{Collector, Grantor, SURVEY_EVERY};
use inforce_protocol::policy::{DelayMeter, Probe};
use inforce_protocol::{
    Gossip, Incarnation, LeaseReply, LeaseRequest, MAX_LEASE, Moment, Position, Report,
    SignedRecord, ToFeeder, ToGrantor,
};

use super::feed::Feed;
use crate::clock::{Clock, Time, ms};
use crate::env::Env;
use crate::event::{Event, NodeTimer, Proposal, RunId, ToNode, ToServer, TrueRange};
use crate::judge::{Lease, Verdict, require};
use crate::log::{Entry, HistoryId, Log, Snapshot};
use crate::party::{NodeId, Party, ServerId};
use crate::plan::Weather;
use crate::policy::SimPolicy;
use crate::store::Ledger;
use crate::tally::Count;

/// After this long a node repeats its vouch and looks for commits, in case either was missed.
const HEARTBEAT: Duration = ms(200);

const EXCHANGE_EVERY: Duration = ms(500);

/// A node this far behind a peer's snapshot may take that instead of the entries.
const FAR_BEHIND: u64 = 8;

pub(super) struct Process<L> {
    id: NodeId,
    run_id: RunId,
    clock: Clock,
    applied: Rc<Entry>,
    ledger: L,
    pub(super) feed: Feed,
    grantor: Grantor<SimPolicy>,
    collector: Collector,
    meter: DelayMeter,
    in_force: Position,
    /// What the other nodes are to be told next.
    news: Gossip,
    gossip_due: bool,
    wake_at: Option<Moment>,
    deliver_at: Option<Moment>,
    /// The feed counts as in a burst until this position is in force.
    burst_upto: Position,
    next_heartbeat: Time,
    next_exchange: Time,
    /// How many histories its own record replaces, once it has taken one from its state.
    adopted: Option<usize>,
    lease_links: BTreeMap<ServerId, Incarnation>,
    /// What it has applied and not yet vouched for, and when. Promise 5 is judged by this.
    unvouched: VecDeque<(Moment, Position)>,
}

impl<L: Ledger> Process<L> {
    /// Starts from any disk at all: empty, old or fresh.
    pub(super) fn start(
        env: &mut Env,
        history: HistoryId,
        id: NodeId,
        run_id: RunId,
        clock: Clock,
    ) -> Self {
        let log = &env.logs[history.0];
        let disk = log.snapshots.get(env.dice.within(0..log.snapshots.len() + 1));
        let applied = disk.map_or(log.at(Position::ZERO), |disk| &disk.entry).clone();
        let mut process = Self {
            id,
            run_id,
            clock,
            ledger: L::restore(disk.map(|disk| &*disk.bytes).or(log.backup.as_deref())),
            feed: Feed::new(env, id, clock, applied.position()),
            applied,
            grantor: Grantor::with_policy(clock.read(env.now), SimPolicy::new(env)),
            collector: Collector::default(),
            meter: DelayMeter::new(clock.read(env.now)),
            in_force: Position::ZERO,
            news: Gossip::default(),
            gossip_due: false,
            wake_at: None,
            deliver_at: None,
            burst_upto: Position::ZERO,
            next_heartbeat: env.now,
            next_exchange: env.now,
            adopted: None,
            lease_links: BTreeMap::new(),
            unvouched: VecDeque::new(),
        };
        if env.judge.held_by(id, process.log(env).last()) > process.applied.position() {
            env.tally.count(Count::OldDisks);
        }
        process.advance(env);
        process.set_timer(env, Duration::ZERO, NodeTimer::Vouch);
        process.set_timer(env, Duration::ZERO, NodeTimer::Probe);
        let survey = env.lag();
        let barrier = env.lag();
        process.set_timer(env, survey, NodeTimer::Survey);
        env.after(barrier, Event::Commit(history, Proposal::ReadIndex(id, run_id)));
        process
    }

    pub(super) fn set_clock(&mut self, clock: Clock) {
        self.clock = clock;
        self.feed.clock = clock;
    }

    pub(super) fn knows_of(&self, peer: NodeId) -> bool {
        self.applied.members.contains(&peer)
    }

    fn log<'a>(&self, env: &'a Env) -> &'a Log {
        &env.logs[self.applied.history.0]
    }

    pub(super) fn in_force(&self) -> Position {
        self.in_force
    }

    pub(super) fn is_vouching(&self, now: Time) -> bool {
        self.grantor.is_vouching(self.clock.read(now))
    }

    pub(super) fn timer(&mut self, env: &mut Env, timer: NodeTimer) -> Verdict {
        match timer {
            NodeTimer::Learn(upto) => self.learn(env, upto)?,
            NodeTimer::ReadIndex(position) => {
                self.grantor.confirm_read_index(position);
                self.note_own_history(env);
            }
            NodeTimer::Vouch => self.wake_at = None,
            NodeTimer::Deliver => {
                self.deliver_at.take_if(|at| *at <= self.clock.read(env.now));
                self.feed.serve(env);
            }
            NodeTimer::Gossip => self.spread_news(env),
            // No vouch follows, so that polling cannot hide a wake-up that was never asked for.
            NodeTimer::Survey => return self.survey(env),
            NodeTimer::Probe => {
                self.probe(env);
                return Ok(());
            }
        }
        self.vouch(env)
    }

    pub(super) fn lease(&mut self, env: &mut Env, from: ServerId, message: ToGrantor) -> Verdict {
        match message {
            ToGrantor::Request(request) => {
                if env.newest[&from] == request.incarnation {
                    self.lease_links.insert(from, request.incarnation);
                }
                let reply = self.grant(env, from, self.feed.load().lengthen(request));
                env.tell_server(
                    self.id,
                    from,
                    ToServer::Reply(self.id, env.disks[self.id.0].show(), reply),
                );
            }
            ToGrantor::Confirm(incarnation, id) => {
                let reply = self.grantor.confirm(self.clock.read(env.now), incarnation, id);
                if reply.floor.is_ok() {
                    env.judge.check_grantor(
                        self.id,
                        self.applied.history,
                        env.disks[self.id.0].knows,
                    );
                }
                env.tell_server(
                    self.id,
                    from,
                    ToServer::Reply(self.id, env.disks[self.id.0].show(), reply),
                );
            }
            ToGrantor::Left(incarnation) => self.report(env, Report::Left(incarnation)),
        }
        self.vouch(env)
    }

    pub(super) fn subscriber(
        &mut self,
        env: &mut Env,
        from: ServerId,
        incarnation: Incarnation,
        message: ToFeeder,
    ) -> Verdict {
        let served = self.grantor.served();
        match message {
            ToFeeder::Load if served.is_none() => env.show_records(self.id, Party::Server(from)),
            _ if served.is_none() => env.refuse_feed(self.id, from),
            ToFeeder::Follow { origin, .. } if served != Some(origin) => {
                env.refuse_feed(self.id, from)
            }
            ToFeeder::StandBy => {}
            ToFeeder::Load => {
                self.feed.unfollow(from);
                let entry = Rc::clone(&self.applied);
                let snapshot = Snapshot { entry, bytes: self.ledger.snapshot() };
                env.tell_server(
                    self.id,
                    from,
                    ToServer::Snapshot(self.id, env.disks[self.id.0].show(), snapshot),
                );
            }
            ToFeeder::Follow { incarnation, applied, relayed, .. } => {
                self.report(env, Report::Applied(incarnation, applied));
                self.feed.follow(env, (from, incarnation), applied.position, relayed);
            }
            // A real incarnation has a connection of its own, and cannot be fed on another's.
            _ if self.feed.serves_predecessor(env, from, incarnation) => {
                self.feed.unfollow(from);
                env.refuse_feed(self.id, from);
            }
            ToFeeder::Applied(mark) => {
                self.report(env, Report::Applied(incarnation, mark));
                self.feed.report(env, from, mark.position);
            }
            ToFeeder::Renew(asked) => {
                match self.feed.request(self.clock.read(env.now), asked) {
                    Some(request) => self.relay(env, from, request),
                    None => self.report(env, Report::Applied(incarnation, asked.applied)),
                }
                self.feed.report(env, from, asked.applied.position);
            }
        }
        self.vouch(env)
    }

    pub(super) fn gossip(&mut self, env: &mut Env, from: NodeId, gossip: Gossip) -> Verdict {
        if !self.applied.members.contains(&from) {
            return Ok(());
        }
        let now = self.clock.read(env.now);
        gossip.reports.into_iter().for_each(|report| self.grantor.report(now, report));
        if !gossip.requests.is_empty() {
            let grant = |(server, request)| self.grant(env, ServerId::of(server), request);
            let replies = gossip.requests.into_iter().map(grant).collect();
            env.tell_node(Party::Node(self.id), from, ToNode::Answers(self.id, replies));
        }
        if gossip.vouch.position() > self.collector.vouched_by(&from.name()) {
            self.collector.hear(from.name(), gossip.vouch);
            self.collect(env)?;
        }
        self.vouch(env)
    }

    pub(super) fn echo(&mut self, env: &Env, probe: Probe) {
        self.meter.echo(self.clock.read(env.now), probe);
    }

    pub(super) fn answer_probe(&mut self, env: &mut Env, from: NodeId, probe: Probe) {
        if self.applied.members.contains(&from) {
            self.meter.hear(self.clock.read(env.now), from.name(), probe);
            env.tell_node(Party::Node(self.id), from, ToNode::Echo(probe));
        }
    }

    fn probe(&mut self, env: &mut Env) {
        let probe = self.meter.probe(self.clock.read(env.now));
        self.grantor.set_slow(self.meter.is_slow());
        for &peer in self.applied.members.iter().filter(|&&peer| peer != self.id) {
            env.tell_node(Party::Node(self.id), peer, ToNode::Probe(self.id, probe));
        }
        let due = self.clock.reaches(self.meter.next_probe());
        self.set_timer(env, due - env.now, NodeTimer::Probe);
    }

    fn grant(&mut self, env: &mut Env, to: ServerId, request: LeaseRequest) -> LeaseReply {
        let now = self.clock.read(env.now);
        let reply = self.grantor.request(now, to.name(), request);
        if let Ok(floor) = reply.floor {
            env.tally.count(Count::Leases);
            env.judge.check_grantor(self.id, self.applied.history, env.disks[self.id.0].knows);
            let first = (floor, reply.floor_rises_after.unwrap_or(reply.length));
            let second = reply.floor_rises_after.map(|_| (reply.latest, reply.length));
            for (floor, length) in [first].into_iter().chain(second) {
                let floor = Rc::clone(self.log(env).at(floor.position));
                let expiry = self.clock.reaches(now + length.get());
                let lease = Lease { node: self.id, floor, expiry };
                env.judge.granted(env.now, request.incarnation, lease);
            }
        }
        reply
    }

    /// Answers a request that came on a feed link, and passes it on to the other nodes.
    fn relay(&mut self, env: &mut Env, from: ServerId, request: LeaseRequest) {
        env.tally.count(Count::RequestsRelayed);
        let reply = self.grant(env, from, request);
        self.feed.answer(self.id, reply);
        self.news.requests.push((from.name(), request));
        self.gossip_soon(env);
    }

    /// Where ranges are slow to apply, some are taken for bursts, ahead of which leases lengthen.
    fn vary_load(&mut self, env: &mut Env, upto: Position) {
        let is_slow = env.weather.lag > Weather::CALM.lag;
        if self.feed.is_relaying() && is_slow && env.dice.chance(0.1) {
            self.burst_upto = upto;
            self.feed.burst = true;
            for (server, request) in self.feed.repeat(self.clock.read(env.now)) {
                env.tally.count(Count::RequestsRepeatedAheadOfABurst);
                self.relay(env, server, request);
            }
        }
    }

    fn report(&mut self, env: &mut Env, report: Report) {
        self.grantor.report(self.clock.read(env.now), report);
        self.news.reports.push(report);
        self.gossip_soon(env);
    }

    /// Applies the log up to `upto` as one range, or takes a peer's snapshot instead.
    fn learn(&mut self, env: &mut Env, upto: Position) -> Verdict {
        let from = self.applied.position();
        let far_ahead = |it: &&Snapshot| it.entry.position().0 > from.0 + FAR_BEHIND;
        if let Some(snapshot) = self.log(env).snapshots.last().filter(far_ahead).cloned()
            && env.dice.chance(0.5)
        {
            env.tally.count(Count::SnapshotsInstalled);
            self.applied = snapshot.entry;
            self.ledger = L::restore(Some(&snapshot.bytes));
            self.feed.restart(env, self.applied.position());
            let lag = env.lag();
            self.set_timer(env, lag, NodeTimer::Learn(upto));
        } else if upto > from {
            self.apply(env, upto);
        }
        self.advance(env);
        self.collect(env)
    }

    fn apply(&mut self, env: &mut Env, upto: Position) {
        self.vary_load(env, upto);
        let positions = (self.applied.position().0 + 1..=upto.0).map(Position);
        let log = self.log(env);
        let delta = self.ledger.apply(positions.map(|at| (at, log.at(at).command.as_deref())));
        let end = Rc::clone(self.log(env).at(upto));
        let range = end.head.range_since(&self.applied.head, delta);
        self.applied = Rc::clone(&end);
        if env.dice.chance(0.03) {
            env.logs[end.history.0]
                .snapshots
                .push(Snapshot { entry: Rc::clone(&end), bytes: self.ledger.save() });
        }
        self.feed.push(env, TrueRange { range, end });
    }

    fn advance(&mut self, env: &mut Env) {
        let now = self.clock.read(env.now);
        let position = self.applied.position();
        self.grantor.advance(now, self.applied.head.history.clone());
        self.unvouched.push_back((now, position));
        env.judge.applied(self.id, &self.applied);
        self.note_own_history(env);
    }

    /// A node that grants has caught up, so it knows what its history replaces.
    fn note_own_history(&mut self, env: &mut Env) {
        let replaced = Some(self.applied.head.membership.replaced.len());
        if self.grantor.is_granting() && std::mem::replace(&mut self.adopted, replaced) != replaced
        {
            env.adopt(self.id, &self.applied);
            self.grantor.set_serves_caches(env.disks[self.id.0].serves_caches());
        }
    }

    pub(super) fn learn_records(&mut self, env: &mut Env, records: &[SignedRecord]) {
        env.disks[self.id.0].learn(records);
        self.grantor.set_serves_caches(env.disks[self.id.0].serves_caches());
    }

    /// H5: asks the members for their records. It also repeats its own to the caches, where a real
    /// node sends each change once, on a link that loses nothing.
    fn exchange_records(&mut self, env: &mut Env) {
        self.next_exchange = env.now + EXCHANGE_EVERY;
        for &peer in self.applied.members.iter().filter(|&&peer| peer != self.id) {
            env.tell_node(Party::Node(self.id), peer, ToNode::Show(self.id));
        }
        for (&server, incarnation) in &self.lease_links {
            if env.newest[&server] == *incarnation {
                env.show_records(self.id, Party::Server(server));
            }
        }
    }

    fn vouch(&mut self, env: &mut Env) -> Verdict {
        let now = self.clock.read(env.now);
        if let Some(vouch) = self.grantor.vouch(now) {
            env.note(format_args!("    {} vouches for {}", self.id, vouch.position()));
            env.tally.count(Count::Vouches);
            env.judge.vouched(env.now, &env.logs[self.applied.history.0], self.id, vouch)?;
            self.collector.hear(self.id.name(), vouch);
            self.collect(env)?;
            self.news.vouch = vouch;
            self.gossip_soon(env);
        }
        if let Some(due) = self.grantor.next_vouch_by_time(now)
            && self.wake_at.is_none_or(|planned| due < planned)
        {
            self.wake_at = Some(due);
            self.set_timer(env, self.clock.reaches(due) - env.now, NodeTimer::Vouch);
        }
        if let Some(due) = self.feed.wake_at.map(|due| due.max(now))
            && self.deliver_at.is_none_or(|planned| due < planned)
        {
            self.deliver_at = Some(due);
            let delay = self.clock.reaches(due).saturating_sub(env.now);
            self.set_timer(env, delay, NodeTimer::Deliver);
        }
        Ok(())
    }

    fn collect(&mut self, env: &mut Env) -> Verdict {
        let Entry { head, rosters, .. } = &*self.applied;
        self.in_force = self.collector.in_force(&head.history, rosters).position;
        self.feed.burst = self.in_force < self.burst_upto;
        env.judge.acknowledge(env.now, &env.logs[self.applied.history.0], self.in_force)
    }

    fn survey(&mut self, env: &mut Env) -> Verdict {
        let now = self.clock.read(env.now);
        self.grantor.survey(now);
        self.set_timer(env, SURVEY_EVERY, NodeTimer::Survey);
        if env.now >= self.next_heartbeat {
            self.next_heartbeat = env.now + HEARTBEAT;
            self.heartbeat(env);
        }
        if env.logs.len() > 1 && env.now >= self.next_exchange {
            self.exchange_records(env);
        }
        self.check_bound(now)
    }

    fn heartbeat(&mut self, env: &mut Env) {
        self.spread_news(env);
        let last = self.log(env).last();
        if last.members.contains(&self.id) && last.position() > self.applied.position() {
            let upto = last.position();
            let lag = env.lag();
            self.set_timer(env, lag, NodeTimer::Learn(upto));
        }
        if self.applied.rosters.unsettled().is_some_and(|change| change <= self.in_force) {
            let entry = Rc::clone(self.log(env).at(self.in_force));
            let lag = env.lag();
            env.after(lag, Event::Commit(entry.history, Proposal::Settle(entry)));
        }
    }

    /// Promise 5: whatever the caches do, it vouches within `MAX_LEASE` of applying an entry.
    fn check_bound(&mut self, now: Moment) -> Verdict {
        let vouched = self.news.vouch.position();
        while self.unvouched.pop_front_if(|(_, position)| *position <= vouched).is_some() {}
        // After a pause, the wake-up that it asked for may be next in line.
        let about_to_wake = self.wake_at.is_some_and(|due| due <= now);
        if let Some(&(applied_at, position)) = self.unvouched.front().filter(|_| !about_to_wake) {
            let waited = now.since(applied_at);
            require!(
                waited <= MAX_LEASE,
                Overdue,
                "{} applied {position} {waited:?} ago, and has vouched only for {vouched}",
                self.id
            );
        }
        Ok(())
    }

    fn gossip_soon(&mut self, env: &mut Env) {
        if !std::mem::replace(&mut self.gossip_due, true) {
            let delay = env.latency();
            self.set_timer(env, delay, NodeTimer::Gossip);
        }
    }

    fn spread_news(&mut self, env: &mut Env) {
        for peer in NodeId::all().filter(|&peer| peer != self.id) {
            // Another history's nodes listen too, if they have a member at this address.
            let listens = |log: &Log| {
                let members = &log.last().members;
                members.contains(&peer)
                    && (log.id == self.applied.history || members.contains(&self.id))
            };
            if self.knows_of(peer) || env.logs.iter().any(listens) {
                env.tell_node(
                    Party::Node(self.id),
                    peer,
                    ToNode::Gossip(self.id, self.news.clone()),
                );
            }
        }
        self.news.reports.clear();
        self.news.requests.clear();
        self.gossip_due = false;
    }

    fn set_timer(&self, env: &mut Env, delay: Duration, timer: NodeTimer) {
        env.after(delay, Event::Node(self.id, ToNode::Timer(self.run_id, timer)));
    }
}
