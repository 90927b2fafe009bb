//! One run of a node: a model of the driver around the production grantor and collector.

use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use inforce_protocol::node::{Collector, Grantor, SURVEY_EVERY};
use inforce_protocol::policy::{DelayMeter, Probe};
use inforce_protocol::proof::PeerAnswer;
use inforce_protocol::{
    self as protocol, MAX_LEASE, Moment, NodeGrant, Position, SMALL_RANGE_BYTES, ToFeeder, Vouch,
};

use super::hearsay::{Hearsay, Image};
use crate::clock::{Clock, Time, ms};
use crate::env::Env;
use crate::event::{
    Event, Fetched, FromFeeder, NodeTimer, Proposal, RunId, ToNode, ToRelay, TrueRange, Wanted,
};
use crate::judge::{Lease, Verdict, require};
use crate::links::{Link, Window};
use crate::log::{Entry, HistoryId, Log, Snapshot};
use crate::party::{NodeId, Party, RelayAt, ServerId};
use crate::plan::Weather;
use crate::policy::at_random;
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
    /// The entry whose record of agents the grantor has (L8).
    recorded: Rc<Entry>,
    ledger: L,
    window: Window,
    /// The relays that it feeds, and whether with everything.
    followers: BTreeMap<RelayAt, (Link, bool)>,
    grantor: Grantor,
    collector: Collector,
    meter: DelayMeter,
    pub(super) hearsay: Hearsay,
    in_force: Position,
    vouch: Vouch,
    gossip_due: bool,
    wake_at: Option<Moment>,
    next_heartbeat: Time,
    next_exchange: Time,
    /// How many histories its own record replaces, once it has taken one from its state.
    adopted: Option<usize>,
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
            window: Window::new(applied.position()),
            followers: BTreeMap::new(),
            applied,
            recorded: Rc::default(),
            grantor: Grantor::new(clock.read(env.now), id.name()),
            collector: Collector::default(),
            meter: DelayMeter::new(clock.read(env.now)),
            hearsay: Hearsay::new(id, clock.read(env.now)),
            in_force: Position::ZERO,
            vouch: Vouch::default(),
            gossip_due: false,
            wake_at: None,

            next_heartbeat: env.now,
            next_exchange: env.now,
            adopted: None,

            unvouched: VecDeque::new(),
        };
        if env.judge.held_by(id, process.log(env).last()) > process.applied.position() {
            env.tally.count(Count::OldDisks);
        }
        if env.regime.has_random_policy() {
            process.grantor.overrule(at_random);
        }
        env.judge.holds.node_started(id);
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
    }

    pub(super) fn knows_of(&self, peer: NodeId) -> bool {
        self.applied.members.contains(&peer)
    }

    fn log<'a>(&self, env: &'a Env) -> &'a Log {
        &env.logs[self.applied.history.0]
    }

    pub(super) fn image(&self, taken: Moment) -> Option<Image> {
        let basis = self.grantor.basis()?;
        let membership = Arc::clone(&self.applied.head.membership);
        Some(Image { taken, basis, notes: self.hearsay.notes.clone(), membership })
    }

    pub(super) fn vouched(&self) -> Position {
        self.vouch.position()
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

    pub(super) fn lease(
        &mut self,
        env: &mut Env,
        from: RelayAt,
        link: Link,
        message: &protocol::ToNode,
    ) -> Verdict {
        let now = self.clock.read(env.now);
        let grant = self.grantor.hear(now, from.id(), from.site_name(), message);
        if let Some((lease, to)) = grant.and_then(|it| it.lease.zip(Some(it.incarnation))) {
            env.tally.count(Count::Leases);
            env.judge.check_grantor(self.id, self.applied.history, env.disks[self.id.0].knows);
            let floor = Rc::clone(self.applied.back_at(lease.floor.position));
            let expiry = self.clock.reaches(now + lease.length);
            env.judge.node_granted(env.now, self.id, to, Lease { floor, expiry });
        }
        let grant = grant.map(|it| it.with_cadence(env.cadence));
        reply(env, self.id, (from, link), message, grant);
        self.vouch(env)
    }

    pub(super) fn feed(&mut self, env: &mut Env, from: RelayAt, link: Link, message: ToFeeder) {
        let served = self.grantor.served();
        let mut send = |message| {
            env.tell_relay(Party::Node(self.id), from, ToRelay::Feed(self.id, link, message))
        };
        self.followers.remove(&from);
        match message {
            ToFeeder::Stop | ToFeeder::Load => {}
            ToFeeder::Start if served.is_some() => {
                send(FromFeeder::Start(Rc::clone(&self.applied)))
            }
            ToFeeder::Follow { origin, applied, all } if served == Some(origin) => {
                match self.window.after(applied.position) {
                    _ if !all => {}
                    Some(ranges) => ranges.cloned().map(FromFeeder::Range).for_each(send),
                    None => return send(FromFeeder::Compacted),
                }
                self.followers.insert(from, (link, all));
            }
            ToFeeder::Start | ToFeeder::Follow { .. } => send(FromFeeder::HungUp),
        }
    }

    pub(super) fn fetch(&self, env: &mut Env, from: RelayAt, server: ServerId, wanted: Wanted) {
        let fetched = match (wanted, self.grantor.served()) {
            (Wanted::Snapshot, Some(_)) => Fetched::Snapshot(Snapshot {
                entry: Rc::clone(&self.applied),
                bytes: self.ledger.snapshot(),
            }),
            (Wanted::RangesAfter(origin, position), Some(served)) if served == origin => {
                let ranges = self.window.after(position).map(|it| it.cloned().collect());
                ranges.map_or(Fetched::Compacted, Fetched::Ranges)
            }
            _ => return,
        };
        env.tell_relay(Party::Node(self.id), from, ToRelay::Fetched(server, fetched));
    }

    pub(super) fn hear_vouch(&mut self, env: &mut Env, from: NodeId, vouch: Vouch) -> Verdict {
        self.hearsay.hear_vouch(from, vouch.position());
        if !self.knows_of(from) || vouch.position() <= self.collector.vouched_by(&from.name()) {
            return Ok(());
        }
        self.collector.hear(from.name(), vouch);
        self.collect(env)
    }

    /// Returns whether the node is slower than the others.
    pub(super) fn echo(&mut self, env: &Env, probe: Probe) -> bool {
        self.meter.echo(self.clock.read(env.now), probe);
        self.meter.is_slow()
    }

    pub(super) fn answer_probe(
        &mut self,
        env: &mut Env,
        from: NodeId,
        probe: Probe,
        asked: Moment,
    ) {
        if self.applied.members.contains(&from) {
            self.meter.hear(self.clock.read(env.now), from.name(), probe);
            self.hearsay.notes.hear_ping(from.name(), asked);
            let floor = self.grantor.basis().map(|it| (it.origin, it.floor));
            let answer = PeerAnswer { asked, started: self.hearsay.started, floor };
            env.tell_node(Party::Node(self.id), from, ToNode::Echo(self.id, probe, answer));
        }
    }

    fn probe(&mut self, env: &mut Env) {
        let now = self.clock.read(env.now);
        let probe = self.meter.probe(now);

        for &peer in self.applied.members.iter().filter(|&&peer| peer != self.id) {
            env.tell_node(Party::Node(self.id), peer, ToNode::Probe(self.id, probe, now));
        }
        let due = self.clock.reaches(self.meter.next_probe());
        self.set_timer(env, due - env.now, NodeTimer::Probe);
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
            self.window = Window::new(self.applied.position());
            for (relay, (link, _)) in std::mem::take(&mut self.followers) {
                env.tell_relay(
                    Party::Node(self.id),
                    relay,
                    ToRelay::Feed(self.id, link, FromFeeder::HungUp),
                );
            }
            let lag = env.lag();
            self.set_timer(env, lag, NodeTimer::Learn(upto));
        } else if upto > from {
            self.apply(env, upto);
        }
        self.advance(env);
        self.collect(env)
    }

    fn apply(&mut self, env: &mut Env, upto: Position) {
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
        // Where ranges are slow to apply, some are taken for bursts.
        let is_burst = env.weather.lag > Weather::CALM.lag && env.dice.chance(0.1);
        let bytes = if is_burst { 8 * SMALL_RANGE_BYTES } else { range.delta.len() };
        self.grantor.fed(self.clock.read(env.now), upto, bytes);
        let range = TrueRange { range: range.into(), end };
        for (&relay, &(link, _)) in self.followers.iter().filter(|(_, (_, all))| *all || !is_burst)
        {
            let message = ToRelay::Feed(self.id, link, FromFeeder::Range(range.clone()));
            env.tell_relay(Party::Node(self.id), relay, message);
        }
        self.window.push(range, env.window);
    }

    fn advance(&mut self, env: &mut Env) {
        let now = self.clock.read(env.now);
        let position = self.applied.position();
        let earlier = std::mem::replace(&mut self.recorded, Rc::clone(&self.applied));
        for (&agent, stint) in self.applied.stints.iter() {
            if stint.is_on_record() != earlier.stint_of(agent).is_on_record() {
                self.grantor.note_record(agent, stint.is_on_record());
            }
        }
        self.grantor.advance(now, self.applied.head.history.clone());
        self.grantor.note_state(now, &self.applied.rosters, false);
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
            self.heed_disk(env);
        }
    }

    pub(super) fn heed_disk(&mut self, env: &Env) {
        self.grantor.set_serves_caches(env.disks[self.id.0].serves_caches());
    }

    /// H5: asks the members for their records.
    fn exchange_records(&mut self, env: &mut Env) {
        self.next_exchange = env.now + EXCHANGE_EVERY;
        let own = env.disks[self.id.0].own().or(Some(self.applied.head.history.origin()));
        for &peer in self.applied.members.iter().filter(|&&peer| peer != self.id) {
            env.tell_node(Party::Node(self.id), peer, ToNode::Show(self.id, own));
        }
    }

    fn vouch(&mut self, env: &mut Env) -> Verdict {
        let now = self.clock.read(env.now);
        let vouch = self.grantor.vouch(now);
        let news = self.grantor.holds_news().inspect(|news| env.judge.holds.hear(self.id, news));
        if env.judge.holds.is_on && (vouch.is_some() || news.is_some()) {
            let vouched = (self.id, vouch.unwrap_or(self.vouch).position());
            env.judge.holds.check(env.now, &env.logs[0], vouched, &mut env.tally)?;
        }
        if let Some(vouch) = vouch {
            env.note(format_args!("    {} vouches for {}", self.id, vouch.position()));
            env.tally.count(Count::Vouches);
            env.judge.vouched(env.now, &env.logs[self.applied.history.0], self.id, vouch)?;
            self.collector.hear(self.id.name(), vouch);
            self.collect(env)?;
            self.vouch = vouch;
            self.gossip_soon(env);
        }
        if let Some(due) = self.grantor.next_vouch_by_time(now)
            && self.wake_at.is_none_or(|planned| due < planned)
        {
            self.wake_at = Some(due);
            self.set_timer(env, self.clock.reaches(due).saturating_sub(env.now), NodeTimer::Vouch);
        }
        Ok(())
    }

    fn collect(&mut self, env: &mut Env) -> Verdict {
        let Entry { head, rosters, .. } = &*self.applied;
        self.in_force = self.collector.in_force(&head.history, rosters).position;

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
        let vouched = self.vouch.position();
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
                env.tell_node(Party::Node(self.id), peer, ToNode::Vouch(self.id, self.vouch));
            }
        }

        self.gossip_due = false;
    }

    fn set_timer(&self, env: &mut Env, delay: Duration, timer: NodeTimer) {
        env.after(delay, Event::Node(self.id, ToNode::Timer(self.run_id, timer)));
    }
}

/// Sends `node`'s answer, behind its founding records. A real link shows those once, and loses nothing.
pub(super) fn reply(
    env: &mut Env,
    node: NodeId,
    (to, link): (RelayAt, Link),
    asked: &protocol::ToNode,
    grant: Option<NodeGrant>,
) {
    if let (protocol::ToNode::Request(request), Some(grant)) = (asked, grant) {
        let shown = env.shown_by(node, request.origin);
        env.tell_relay(Party::Node(node), to, ToRelay::Grant(node, link, shown, grant));
    }
}
