//! One run of a relay: a model of the driver around the production upstream half and two tables.
//!
//! Each table stands for a thread. It is woken late, and may be paused while the rest goes on.

use std::rc::Rc;
use std::time::Duration;

use inforce_protocol::relay::{Effect, Settings, Step, Table, Upstream};
use inforce_protocol::{self as protocol, FromRelay, Grant, Incarnation, Position, SignedRecord};

use super::Machine;
use super::cpu::Pass;
use crate::clock::{Time, ms};
use crate::env::Env;
use crate::event::{
    Event, Fetched, FromFeeder, RelayTimer, ToNode, ToRelay, ToServer, TrueRange, Wanted,
};
use crate::judge::Knowledge;
use crate::links::{Dials, Link, REDIAL_BACKOFF, Window};
use crate::log::{Entry, HistoryId};
use crate::node::Shown;
use crate::party::{NodeId, Nodes, RelayAt, ServerId};
use crate::policy::at_random;
use crate::tally::Count;
use crate::trace;

const TABLES: usize = 2;

/// A table syncs far more often than there should be pauses.
const STEP_WEIGHT: f64 = 0.1;

const CARRY_EVERY: Duration = ms(1_000);

/// One thread.
#[derive(Clone)]
struct Thread {
    table: Table,
    /// What has arrived while it is paused, if it is.
    paused: Option<Vec<ToRelay>>,
    pass: Pass,
    /// Whether that pause is only the time that its last pass takes.
    is_busy: bool,
    /// The relay's head and knowledge when it last synced.
    head: Option<Rc<Entry>>,
    knows: Knowledge,
}

/// A server's newest link.
#[derive(Clone, Default)]
struct CacheLink {
    link: Link,
    history: Option<HistoryId>,
    shown: Rc<[SignedRecord]>,
}

#[derive(Clone)]
pub(super) struct Process {
    incarnation: Incarnation,
    pub(super) upstream: Upstream,
    threads: [Thread; TABLES],
    pub(super) dials: Dials<NodeId>,
    /// The records that each node showed last, and when it may next be carried any.
    shown_by: [(Option<Rc<[SignedRecord]>>, Time); NodeId::COUNT],
    caches: Vec<CacheLink>,
    head: Option<Rc<Entry>>,
    /// The true end of the range, or the head, that the upstream half was last given.
    incoming: Rc<Entry>,
    pub(super) followed: Option<HistoryId>,
    members: Nodes,
    window: Window,
    /// What its own node has shown it.
    own_node_knows: Knowledge,
    pub(super) attentive_since: Time,
    tick_at: Time,
    has_left: bool,
}

impl Process {
    pub(super) fn start(env: &mut Env, machine: &Machine) -> Self {
        let incarnation = Incarnation(u128::from(env.dice.word()).to_le_bytes());
        let own_node = if let RelayAt::Node(node) = machine.at { Some(node) } else { None };
        let settings = Settings {
            own_node: own_node.map(NodeId::name),
            trusts_clock: machine.trusts_clock,
            longest_lease: env.longest_lease,
            tables: TABLES,
        };
        let mut upstream = Upstream::new(machine.boot.read(env.now), incarnation, settings);
        let held = own_node.into_iter().flat_map(|node| env.disks[node.0].held.iter());
        held.for_each(|record| upstream.carried(record.clone(), true));
        let thread = |index| {
            let mut table = Table::new(index);
            if env.regime.has_random_policy() {
                table.overrule(at_random);
            }
            Thread {
                table,
                paused: None,
                pass: Pass::default(),
                is_busy: false,
                head: None,
                knows: Knowledge::default(),
            }
        };
        let threads = std::array::from_fn(thread);
        machine.set_timer(env, Duration::ZERO, RelayTimer::Tick);
        Self {
            incarnation,
            upstream,
            threads,
            dials: Dials::default(),
            shown_by: Default::default(),
            caches: vec![CacheLink::default(); env.servers.max(ServerId::FEW)],
            head: None,
            incoming: Rc::default(),
            followed: None,
            members: Nodes::new(),
            window: Window::default(),
            own_node_knows: Knowledge::default(),
            attentive_since: env.now,
            tick_at: env.now,
            has_left: false,
        }
    }

    /// The machine has been put back to an image, whose timers have long since rung.
    pub(super) fn set_timers_again(&mut self, env: &mut Env, machine: &Machine) {
        self.tick_at = env.now;
        let threads = (0..TABLES).flat_map(|it| [RelayTimer::Resume(it), RelayTimer::Wake(it)]);
        let timers =
            threads.chain([RelayTimer::Tick]).chain(self.dials.under_way().map(RelayTimer::Dialed));
        timers.for_each(|timer| machine.set_timer(env, Duration::ZERO, timer));
        for (node, link) in self.dials.links() {
            let delay = env.outage();
            env.after(delay, Event::Relay(machine.at, ToRelay::NodeLinkClosed(node, link)));
        }
        for (server, cache) in
            self.caches.iter().enumerate().filter(|(_, it)| it.link != Link::default())
        {
            let delay = env.outage();
            env.after(
                delay,
                Event::Server(ServerId(server), ToServer::LinkClosed(machine.at, cache.link)),
            );
        }
    }

    /// Returns whether the relay has left.
    pub(super) fn handle(
        &mut self,
        env: &mut Env,
        machine: &Machine,
        knows: &mut Knowledge,
        seeds: Option<&Nodes>,
        event: ToRelay,
    ) -> bool {
        let now = machine.boot.read(env.now);
        match event {
            ToRelay::Timer(_, RelayTimer::Tick) if env.now >= self.tick_at => {
                self.tick_at = Time::MAX;
                self.dial_nodes(env, machine, seeds);
                for index in 0..TABLES {
                    if self.threads[index].table.next_wake() <= Some(machine.raw.read(env.now)) {
                        self.run_thread(env, machine, *knows, index);
                    }
                }
            }
            ToRelay::Timer(_, RelayTimer::Tick) => return false,
            ToRelay::Timer(_, timer) => self.timer(env, machine, *knows, timer),
            ToRelay::Grant(from, link, shown, grant) if self.dials.link(from) == Some(link) => {
                knows.add(shown.knows);
                self.hear_records(env, machine, from, shown);
                self.upstream.grant(now, from.name(), grant);
            }
            ToRelay::Feed(from, link, message) if self.dials.link(from) == Some(link) => {
                self.hear_feed(env, machine, from, message);
            }
            ToRelay::NodeLinkClosed(from, link) if self.dials.link(from) == Some(link) => {
                self.dial(env, machine, from, REDIAL_BACKOFF);
            }
            ToRelay::Cache(server, ..) | ToRelay::Left(server, _) => {
                let index = server.0 % TABLES;
                self.hear_cache(env, machine, index, event);
                self.run_thread(env, machine, *knows, index);
            }
            ToRelay::Load(server) => {
                let shown = self.shown_to_loader();
                env.tell_server(machine.at, server, ToServer::Records(machine.at, shown));
                self.fetch(env, machine, server, Wanted::Snapshot);
            }
            ToRelay::Fetched(server, fetched) => self.pass_on(env, machine, server, fetched),
            ToRelay::Records(records) => {
                records
                    .iter()
                    .for_each(|it| self.upstream.carried(it.clone(), !it.signature.is_empty()));
            }
            ToRelay::Start
            | ToRelay::Time(..)
            | ToRelay::Grant(..)
            | ToRelay::Feed(..)
            | ToRelay::NodeLinkClosed(..) => {}
        }
        self.run_upstream(env, machine);
        let tables = self
            .threads
            .iter()
            .filter(|it| it.paused.is_none())
            .filter_map(|it| it.table.next_wake());
        let due = tables
            .map(|at| machine.raw.reaches(at))
            .fold(machine.boot.reaches(self.upstream.next_tick()), Time::min);
        if due < self.tick_at {
            self.tick_at = due.max(env.now + ms(1) / 10).min(self.tick_at);
            machine.set_timer(env, self.tick_at.saturating_sub(env.now), RelayTimer::Tick);
        }
        self.has_left
    }

    fn timer(&mut self, env: &mut Env, machine: &Machine, knows: Knowledge, timer: RelayTimer) {
        let now = machine.boot.read(env.now);
        match timer {
            RelayTimer::Dialed(node) => {
                match self.dials.finish(env, machine.at.party(), node, RelayAt::Node(node)) {
                    Some(true) => {
                        self.upstream.connected(now, node.name());
                        self.upstream.feed_opened(now, node.name());
                    }
                    Some(false) => self.dial(env, machine, node, REDIAL_BACKOFF),
                    None => {}
                }
            }
            RelayTimer::FeedDialed(node) if self.dials.link(node).is_some() => {
                self.upstream.feed_opened(now, node.name())
            }
            RelayTimer::Wake(index) => self.run_thread(env, machine, knows, index),
            RelayTimer::Resume(index) => {
                let Some(arrived) = self.threads[index].paused.take() else { return };
                if !std::mem::take(&mut self.threads[index].is_busy) {
                    // It was paused after a sync, and goes on from there.
                    self.give_turns(env, machine, index);
                }
                arrived.into_iter().for_each(|event| self.hear_cache(env, machine, index, event));
                self.run_thread(env, machine, knows, index);
            }
            RelayTimer::Stop => self.upstream.leave(now),
            RelayTimer::Tick | RelayTimer::FeedDialed(_) => {}
        }
    }

    fn hear_records(&mut self, env: &mut Env, machine: &Machine, from: NodeId, shown: Shown) {
        if machine.at == RelayAt::Node(from) {
            self.own_node_knows = shown.knows;
        }
        // A real relay tries again if a node does not take what it carries.
        let (last, next_carry) = &mut self.shown_by[from.0];
        let is_due = env.logs.len() > 1 && env.now >= *next_carry;
        if last.replace(Rc::clone(&shown.records)).is_none_or(|last| last != shown.records)
            || is_due
        {
            self.upstream.records(from.name(), shown.records.to_vec());
            self.shown_by[from.0].1 = self.shown_by[from.0].1.max(env.now + CARRY_EVERY);
        }
    }

    fn hear_feed(&mut self, env: &mut Env, machine: &Machine, from: NodeId, message: FromFeeder) {
        let now = machine.boot.read(env.now);
        match message {
            FromFeeder::Start(entry) => {
                self.upstream.start(now, from.name(), entry.head.clone());
                self.incoming = entry;
            }
            FromFeeder::Range(TrueRange { range, end }) => {
                self.upstream.range(now, from.name(), Rc::unwrap_or_clone(range));
                self.incoming = end;
            }
            FromFeeder::Compacted => self.upstream.compacted(now, from.name()),
            FromFeeder::HungUp => {
                self.upstream.feed_closed(from.name());
                machine.set_timer(env, REDIAL_BACKOFF, RelayTimer::FeedDialed(from));
            }
        }
    }

    fn hear_cache(&mut self, env: &Env, machine: &Machine, index: usize, event: ToRelay) {
        let Thread { table, paused, pass, .. } = &mut self.threads[index];
        let now = machine.clocks(env.now);
        match (paused, event) {
            (Some(arrived), event) => arrived.push(event),
            (None, ToRelay::Cache(server, link, message)) if link >= self.caches[server.0].link => {
                let cache = &mut self.caches[server.0];
                if link > cache.link {
                    *cache = CacheLink { link, ..CacheLink::default() };
                    table.open(server.0, server.name());
                    table.permit_holds(server.0);
                }
                if let protocol::ToRelay::Request(request) = message {
                    cache.history = env.history_of(Some(request.origin));
                }
                pass.read(server, env.cost);
                table.hear(now, server.0, message);
            }
            (None, ToRelay::Left(server, incarnation)) => {
                let passing_link = self.caches.len();
                table.open(passing_link, server.name());
                table.hear(now, passing_link, protocol::ToRelay::Left(incarnation));
                table.close(passing_link);
            }
            _ => {}
        }
    }

    fn run_thread(&mut self, env: &mut Env, machine: &Machine, knows: Knowledge, index: usize) {
        let thread = &mut self.threads[index];
        if thread.paused.is_some() {
            return;
        }
        thread.table.sync(machine.clocks(env.now), &mut self.upstream);
        thread.head = self.head.clone();
        thread.knows = knows;
        self.run_upstream(env, machine);
        if env.dice.chance(env.weather.pausing * STEP_WEIGHT) {
            env.tally.count(Count::PausesOfOneThreadOfARelay);
            let pause = env.outage();
            self.threads[index].paused = Some(Vec::new());
            self.attentive_since = self.attentive_since.max(env.now + pause);
            return machine.set_timer(env, pause, RelayTimer::Resume(index));
        }
        self.give_turns(env, machine, index);
        let thread = &mut self.threads[index];
        env.tally.add(Count::PassesThatARelayCouldNotFinish, thread.pass.is_full().into());
        let spent = std::mem::take(&mut thread.pass).spent(env.cost);
        if !spent.is_zero() {
            thread.paused = Some(Vec::new());
            thread.is_busy = true;
            machine.set_timer(env, spent, RelayTimer::Resume(index));
        }
    }

    fn give_turns(&mut self, env: &mut Env, machine: &Machine, index: usize) {
        while !self.threads[index].pass.is_full()
            && let Some(step) = self.threads[index].table.next_step(machine.clocks(env.now))
        {
            self.threads[index].pass.step(env.cost);
            match step {
                Step::Turn { link, ranges, grant } => {
                    ranges
                        .into_iter()
                        .for_each(|it| self.send_ranges(env, machine, ServerId(link), it));
                    grant
                        .into_iter()
                        .for_each(|it| self.send_grant(env, machine, ServerId(link), it));
                }
                Step::Send(link, FromRelay::Grant(grant)) => {
                    self.send_grant(env, machine, ServerId(link), grant)
                }
                // A real link shows them once, and loses nothing. Here they go with each grant.
                Step::Send(link, FromRelay::Records(shown)) => {
                    self.caches[link].shown = shown.into()
                }
                Step::Send(..) | Step::StopFeeding(_) => {}
            }
        }
    }

    fn send_ranges(
        &self,
        env: &mut Env,
        machine: &Machine,
        to: ServerId,
        (after, upto): (Position, Position),
    ) {
        let Some(head) = &self.head else { return };
        let Some(ranges) = self.window.after(after) else {
            return self.fetch(
                env,
                machine,
                to,
                Wanted::RangesAfter(head.head.history.origin(), after),
            );
        };
        let cache = &self.caches[to.0];
        for range in
            ranges.filter(|it| it.range.span.after < upto && Some(it.end.history) == cache.history)
        {
            self.send(env, machine, to, ToServer::Range(machine.at, cache.link, range.clone()));
        }
    }

    fn send_grant(&self, env: &mut Env, machine: &Machine, to: ServerId, grant: Grant) {
        let Thread { head, knows, .. } = &self.threads[to.0 % TABLES];
        if let Some((lease, head)) = grant.lease.zip(head.as_ref()) {
            let kind = if machine.trusts_clock {
                Count::LeasesFromRelays
            } else {
                Count::LeasesFromRelaysThatTrustNoClock
            };
            env.tally.count(if lease.length <= grant.held { Count::EmptyLeases } else { kind });
            env.judge.check_relay(machine.at, head.history, *knows);
            let floor = head.back_at(lease.floor.position);
            env.judge.relay_granted(env.now, self.incarnation, grant.incarnation, floor);
        }
        if let (Some(lease), Some(head), RelayAt::Node(node)) = (grant.partial, head, machine.at) {
            env.tally.count(Count::PartialLeases);
            env.judge.check_relay(machine.at, head.history, *knows);
            let floor = head.back_at(lease.floor.position);
            let relay = (node, self.incarnation);
            env.judge.relay_granted_alone(env.now, relay, grant.incarnation, floor);
        }
        let cache = &self.caches[to.0];
        let mut offered = cache.history.map(|it| knows.against(it)).unwrap_or_default();
        if let Some(head) = head.as_ref().filter(|it| !env.logs[it.history.0].is_rehearsal) {
            offered.add(Knowledge::of(head.history, [].into_iter()));
        }
        let shown = Shown { records: Rc::clone(&cache.shown), knows: offered };
        self.send(env, machine, to, ToServer::Grant(machine.at, cache.link, shown, grant));
    }

    fn send(&self, env: &mut Env, machine: &Machine, to: ServerId, message: ToServer) {
        let spent = self.threads[to.0 % TABLES].pass.spent(env.cost);
        env.tell_server_after(spent, machine.at, to, message);
    }

    fn shown_to_loader(&self) -> Shown {
        Shown { records: self.upstream.shown_to(None).into(), knows: self.own_node_knows }
    }

    /// Asks a node for what a server lacks and the relay has not got.
    fn fetch(&self, env: &mut Env, machine: &Machine, server: ServerId, wanted: Wanted) {
        let Some(head) = &self.head else { return };
        // A real relay goes on to the next node if one is of another history.
        let linked = self.dials.links().map(|(node, _)| node);
        let nodes = Vec::from_iter(linked.filter(|node| head.members.contains(node)));
        if !nodes.is_empty() {
            let node = env.dice.pick(&nodes);
            env.tell_node(machine.at.party(), node, ToNode::Fetch(machine.at, server, wanted));
        }
    }

    fn pass_on(&self, env: &mut Env, machine: &Machine, to: ServerId, fetched: Fetched) {
        let at = machine.at;
        let cache = &self.caches[to.0];
        let history = self.head.as_ref().map(|head| head.history);
        match fetched {
            Fetched::Snapshot(snapshot) if history == Some(snapshot.entry.history) => {
                env.tell_server(at, to, ToServer::Snapshot(at, self.shown_to_loader(), snapshot));
            }
            Fetched::Snapshot(_) => {}
            Fetched::Ranges(ranges) => {
                for range in ranges.into_iter().filter(|it| Some(it.end.history) == cache.history) {
                    env.tell_server(at, to, ToServer::Range(at, cache.link, range));
                }
            }
            Fetched::Compacted => env.tell_server(at, to, ToServer::Compacted(at, cache.link)),
        }
    }

    fn run_upstream(&mut self, env: &mut Env, machine: &Machine) {
        self.upstream.tick(machine.boot.read(env.now), || env.dice.word());
        let at = machine.at;
        let here = machine.at.party();
        while let Some(effect) = self.upstream.next_effect() {
            if env.traced
                && !matches!(effect, Effect::Tell(..) | Effect::Feed(..) | Effect::Wake(_))
            {
                env.note(format_args!("    {at} {}", trace::relay_effect(&effect)));
            }
            match effect {
                Effect::Tell(node, message) => {
                    self.tell(env, at, NodeId::of(node), |link| ToNode::Lease(at, link, message))
                }
                Effect::Feed(node, message) => {
                    self.tell(env, at, NodeId::of(node), |link| ToNode::Feed(at, link, message))
                }
                Effect::Carry(node, records) => {
                    self.tell(env, at, NodeId::of(node), |_| ToNode::Records(here, records.into()));
                }
                Effect::Redial(node) => self.dial(env, machine, NodeId::of(node), Duration::ZERO),
                Effect::Members(_) => self.members = self.incoming.members.clone(),
                Effect::Restart(start) => {
                    env.tally.add(Count::HeadsDroppedByRelays, start.is_none().into());
                    self.head = start.map(|_| Rc::clone(&self.incoming));
                    self.followed = self.head.as_ref().map(|head| head.history).or(self.followed);
                    self.window = Window::new(start.unwrap_or_default());
                }
                Effect::Keep(range) => {
                    self.head = Some(Rc::clone(&self.incoming));
                    self.window.push(
                        TrueRange { range: range.into(), end: Rc::clone(&self.incoming) },
                        env.window,
                    );
                }
                Effect::Wake(index) => {
                    let delay = env.lag() / 8;
                    machine.set_timer(env, delay, RelayTimer::Wake(index));
                }
                Effect::Left => {
                    env.tally.count(Count::RelaysLeft);
                    self.has_left = true;
                }
            }
        }
    }

    fn tell(&self, env: &mut Env, at: RelayAt, node: NodeId, message: impl FnOnce(Link) -> ToNode) {
        if let Some(link) = self.dials.link(node) {
            env.tell_node(at.party(), node, message(link));
        }
    }

    /// Dials the nodes that its head names, and those that its operator does.
    fn dial_nodes(&mut self, env: &mut Env, machine: &Machine, seeds: Option<&Nodes>) {
        let wanted = || self.members.union(seeds.unwrap_or(&env.log().last().roster)).copied();
        if wanted().eq(self.dials.wanted()) {
            return;
        }
        let (new, dropped) = self.dials.keep(&Vec::from_iter(wanted()));
        dropped
            .into_iter()
            .chain(new)
            .for_each(|node| self.dial(env, machine, node, Duration::ZERO));
    }

    /// Drops both links to `node`, and makes new ones if they are wanted.
    fn dial(&mut self, env: &mut Env, machine: &Machine, node: NodeId, backoff: Duration) {
        self.upstream.disconnected(node.name());
        self.upstream.feed_closed(node.name());
        self.shown_by[node.0].0 = None;
        if let Some(handshake) =
            self.dials.begin(env, machine.at.party(), node, RelayAt::Node(node))
        {
            machine.set_timer(env, backoff + handshake, RelayTimer::Dialed(node));
        }
    }
}
