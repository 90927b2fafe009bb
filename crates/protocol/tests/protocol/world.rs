//! Nodes, relays and caches in virtual time, joined by lines that a test can lengthen, hold and cut.
//!
//! Nothing is random, and nothing takes CPU time. Every deadline is held to promise 2 as it is published.

mod members;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use inforce_protocol::cache::{self, Replica};
use inforce_protocol::node::{Collector, Grantor, InForce, Lateness, OwnHistory};
use inforce_protocol::relay::{self, Table, Upstream};
use inforce_protocol::{
    Author, CacheName, CacheView, DEFAULT_LONGEST_LEASE, FoundingRecord, Foundings, FromFeeder,
    FromNode, FromRelay, Head, Incarnation, LeaseLength, MAX_LEASE, Membership, Moment,
    NodeAddress, NodeName, Position, Range, RelayId, Roster, Rosters, SignedRecord, ToFeeder,
    ToNode, ToRelay, WallTime,
};

/// One way, between any two members, unless a test says otherwise.
pub(crate) const HOP: Duration = Duration::from_micros(100);

/// A write that waits for nobody takes no longer: to the relay and the cache, and back.
pub(crate) const PROMPT: Duration = Duration::from_micros(400);

/// The delta of one revocation, and of 20,000.
pub(crate) const ONE: usize = 30;
pub(crate) const BURST: usize = 83_000;

pub(crate) const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

pub(crate) fn node(number: usize) -> NodeName {
    NodeName::from(number as u64)
}

pub(crate) fn roster(numbers: impl IntoIterator<Item = usize>) -> Roster {
    Roster(numbers.into_iter().map(node).collect())
}

pub(crate) fn server(number: usize) -> CacheName {
    format!("server-{number}").parse().unwrap()
}

pub(crate) fn fixed(length: Duration) -> cache::Settings {
    cache::Settings { fixed: Some(LeaseLength::clamped(length)), ..cache::Settings::default() }
}

/// The heads of a log of `length` entries by one leader on `nodes` nodes, from position zero on.
pub(crate) fn log_of(nodes: usize, length: usize, run_id: u64) -> Vec<Head> {
    let addresses =
        (0..nodes).map(|number| NodeAddress { name: node(number), address: String::new() });
    let membership = Membership {
        nodes: addresses.collect(),
        roster: roster(0..nodes),
        ..Membership::default()
    };
    let mut log = vec![Head { membership: Arc::new(membership), ..Head::default() }];
    for _ in 0..length {
        let mut head = log[log.len() - 1].clone();
        head.history.append(Author::Leader { term: 1, run_id });
        log.push(head);
    }
    log
}

pub(crate) fn signed(record: FoundingRecord) -> SignedRecord {
    SignedRecord { record, signature: "a node's".into() }
}

/// A member, by its number among those of its kind. The first relays run inside the nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum At {
    Node(usize),
    Relay(usize),
    Cache(usize),
}

#[derive(Clone, Debug)]
pub(crate) enum Message {
    ToNode(ToNode),
    FromNode(FromNode),
    ToFeeder(ToFeeder),
    FromFeeder(FromFeeder),
    ToRelay(ToRelay),
    FromRelay(FromRelay),
    Timer,
    Dialed,
    Applied,
}

impl Message {
    pub(crate) fn is_range(&self) -> bool {
        matches!(
            self,
            Self::FromFeeder(FromFeeder::Range(_)) | Self::FromRelay(FromRelay::Range(_))
        )
    }
}

/// Picks messages by their sender, their receiver and their content.
pub(crate) type Filter = Box<dyn Fn(At, At, &Message) -> bool>;

pub(crate) struct Node {
    pub(crate) grantor: Grantor,
    pub(crate) history: OwnHistory,
    pub(crate) is_stalled: bool,
    applied: usize,
    /// Whether each relay that it feeds wants everything.
    followers: BTreeMap<usize, bool>,
    shown: BTreeMap<usize, Vec<SignedRecord>>,
}

#[derive(Clone)]
pub(crate) struct Relay {
    pub(crate) id: RelayId,
    pub(crate) upstream: Upstream,
    pub(crate) table: Table,
    /// What its clocks have lost, and what its raw clock has lost besides.
    pub(crate) lost: Duration,
    pub(crate) slept: Duration,
    /// What its line takes over each message to a cache, and over each byte of a range.
    pub(crate) cost: (Duration, Duration),
    pub(crate) has_left: bool,
    /// When that line will have passed all messages, and all large ranges, which give way to the rest.
    pub(crate) busy_until: [Moment; 2],
    links: BTreeMap<usize, usize>,
    linked: Vec<usize>,
}

#[derive(Clone)]
pub(crate) struct Cache {
    pub(crate) replica: Replica,
    pub(crate) foundings: Foundings,
    pub(crate) server: usize,
    pub(crate) apply_takes: Duration,
    pub(crate) may_hold: bool,
    pub(crate) deadline: Moment,
    pub(crate) confirmed: u64,
    pub(crate) overdue: WallTime,
    pub(crate) reload: Option<cache::Reload>,
    /// The longest that a check has had to wait, since the last [`World::longest_lapse`].
    lapse: Duration,
    site: Vec<usize>,
    /// The nodes that it has dialed, and not hung up on.
    nodes: BTreeSet<usize>,
}

pub(crate) struct World {
    pub(crate) now: Moment,
    pub(crate) log: Vec<Head>,
    pub(crate) nodes: Vec<Node>,
    pub(crate) relays: Vec<Relay>,
    pub(crate) caches: Vec<Cache>,
    pub(crate) in_force: InForce,
    /// One way, from each of these to any member that is not as far out.
    pub(crate) distances: BTreeMap<At, Duration>,
    /// They do nothing, and what comes for them waits.
    frozen: BTreeSet<At>,
    /// Messages that this picks are held, until the test releases or drops them.
    pub(crate) holds: Option<Filter>,
    pub(crate) held: Vec<(At, At, Message)>,
    /// How many messages each member has been sent.
    pub(crate) received: BTreeMap<At, u64>,
    /// How often each member has dialed each other.
    pub(crate) dials: BTreeMap<(At, At), u64>,
    /// What the first node knows of who was late, and how many messages have told it.
    pub(crate) lateness: Lateness,
    pub(crate) messages_with_names: u64,
    /// Whether a stale answer fails the test.
    pub(crate) is_judged: bool,
    settings: relay::Settings,
    rosters: Rosters,
    collector: Collector,
    /// When each position was committed and when it came into force, and the size of its delta.
    committed: Vec<(Moment, usize)>,
    acknowledged: Vec<Moment>,
    agenda: BTreeMap<(Moment, u64), (At, At, Message)>,
    timers: BTreeMap<At, Moment>,
    /// Counts events, and so also makes names and nonces.
    serial: u64,
}

impl World {
    /// Nodes that have applied position 1, and vouch. Their relays trust their clocks.
    pub(crate) fn new(nodes: usize) -> Self {
        Self::with(nodes, true, DEFAULT_LONGEST_LEASE)
    }

    pub(crate) fn with(nodes: usize, trusts_clock: bool, longest_lease: Duration) -> Self {
        let log = log_of(nodes, 1, 7);
        let mut rosters = Rosters::default();
        rosters.change(Position(1), roster(0..nodes));
        let now = Moment::ZERO + ms(10_000);
        let mut world = Self {
            now,
            log,
            nodes: Vec::new(),
            relays: Vec::new(),
            caches: Vec::new(),
            in_force: InForce::default(),
            distances: BTreeMap::new(),
            frozen: BTreeSet::new(),
            holds: None,
            held: Vec::new(),
            received: BTreeMap::new(),
            dials: BTreeMap::new(),
            lateness: Lateness::default(),
            messages_with_names: 0,
            is_judged: true,
            settings: relay::Settings { own_node: None, trusts_clock, longest_lease, tables: 1 },
            rosters,
            collector: Collector::default(),
            committed: vec![(now, 0); 2],
            acknowledged: vec![Moment::ZERO],
            agenda: BTreeMap::new(),
            timers: BTreeMap::new(),
            serial: 0,
        };
        for number in 0..nodes {
            let mut grantor = Grantor::new(now - MAX_LEASE, node(number));
            grantor.advance(now, world.log[1].history.clone());
            grantor.confirm_read_index(Position(1));
            let mut history = OwnHistory::default();
            history.adopt(Some(signed(FoundingRecord::of(&world.log[1]))));

            world.nodes.push(Node {
                grantor,
                history,
                is_stalled: false,
                applied: 1,
                followers: BTreeMap::new(),
                shown: BTreeMap::new(),
            });
            world.wake(At::Node(number), now);
        }
        (0..nodes).for_each(|number| _ = world.start_relay(RelayId::Node(node(number))));
        world.run(ms(10));
        world
    }

    /// Adds `count` relays apart from the nodes, at this round trip from them.
    pub(crate) fn add_site(&mut self, count: usize, round_trip: Duration) -> Vec<usize> {
        let add = |_| {
            self.distances.insert(At::Relay(self.relays.len()), round_trip / 2);
            self.start_relay(RelayId::Apart(
                format!("relay-{}", self.relays.len()).parse().unwrap(),
            ))
        };
        (0..count).map(add).collect()
    }

    /// Adds a cache on a server of its own, beside the relays of `site` or else beside the nodes.
    pub(crate) fn add_cache(&mut self, settings: cache::Settings, site: &[usize]) -> usize {
        self.add_cache_on(self.caches.len(), settings, site)
    }

    pub(crate) fn add_caches(&mut self, count: usize, site: &[usize]) {
        (0..count).for_each(|_| _ = self.add_cache(cache::Settings::default(), site));
    }

    pub(crate) fn add_cache_on(
        &mut self,
        server: usize,
        settings: cache::Settings,
        site: &[usize],
    ) -> usize {
        let number = self.caches.len();
        let settings = cache::Settings { site_relays: site.len(), ..settings };
        let replica = Replica::new(self.now, self.new_name(), settings, self.head().clone());
        self.caches.push(Cache {
            replica,
            foundings: Foundings::default(),
            server,
            apply_takes: Duration::ZERO,
            may_hold: false,
            deadline: Moment::ZERO,
            confirmed: 0,
            overdue: WallTime::default(),
            reload: None,
            lapse: Duration::ZERO,
            site: site.to_vec(),
            nodes: BTreeSet::new(),
        });
        let distance =
            site.first().and_then(|relay| self.distances.get(&At::Relay(*relay))).copied();
        self.distances.extend(distance.map(|it| (At::Cache(number), it)));
        site.iter().for_each(|&relay| self.dial(At::Cache(number), At::Relay(relay)));
        self.wake(At::Cache(number), self.now);
        number
    }

    pub(crate) fn new_name(&mut self) -> Incarnation {
        self.serial += 1;
        Incarnation(u128::from(self.serial).to_le_bytes())
    }

    pub(crate) fn head(&self) -> &Head {
        &self.log[self.log.len() - 1]
    }

    /// The number of the cache's home.
    pub(crate) fn home(&self, cache: usize) -> usize {
        let home = self.caches[cache].replica.home().expect("the cache has a home");
        self.relays.iter().position(|relay| relay.id == home).unwrap()
    }

    /// What a check that began now would be answered from at once.
    pub(crate) fn check(&self, cache: usize) -> Option<Position> {
        let cache = &self.caches[cache];
        (self.now < cache.deadline).then(|| cache.replica.head().history.position())
    }

    /// Every cache, as `status` would list it.
    pub(crate) fn views(&self) -> Vec<CacheView> {
        let of = |number: usize| {
            self.relays[number].table.caches(self.clocks(number)).map(|it| (it, ()))
        };
        let merged = CacheView::merge((0..self.relays.len()).flat_map(of).collect());
        merged.into_iter().map(|(view, ())| view).collect()
    }

    /// The longest that a check on any of `caches` has had to wait, since this was last asked of them.
    pub(crate) fn longest_lapse(&mut self, caches: impl IntoIterator<Item = usize>) -> Duration {
        let of = |cache: usize| {
            let cache = &mut self.caches[cache];
            std::mem::take(&mut cache.lapse).max(self.now.since(cache.deadline))
        };
        caches.into_iter().map(of).max().unwrap_or_default()
    }

    /// Runs until every cache has found its home and the length of its leases.
    pub(crate) fn settle(&mut self) {
        self.settle_for(ms(6_000));
    }

    pub(crate) fn settle_for(&mut self, span: Duration) {
        self.run(span);
        self.longest_lapse(0..self.caches.len());
    }

    /// Commits an entry whose delta has this many `bytes`.
    pub(crate) fn commit(&mut self, bytes: usize) -> Position {
        self.commit_with(bytes, None)
    }

    /// Commits an entry that describes the nodes as `change` leaves them.
    pub(crate) fn describe(&mut self, change: impl FnOnce(&mut Membership)) -> Position {
        let mut membership = Membership::clone(&self.head().membership);
        change(&mut membership);
        self.commit_with(0, Some(membership))
    }

    fn commit_with(&mut self, bytes: usize, membership: Option<Membership>) -> Position {
        let mut head = self.head().clone();
        head.history.append(Author::Leader { term: 1, run_id: 7 });
        head.membership = membership.map_or(head.membership, Arc::new);
        self.rosters.change(head.history.position(), head.membership.roster.clone());
        self.log.push(head);
        self.committed.push((self.now, bytes));
        (0..self.nodes.len()).for_each(|number| self.wake(At::Node(number), self.now));
        self.head().history.position()
    }

    /// Commits one change, and returns how long it takes to come into force.
    pub(crate) fn write(&mut self) -> Duration {
        let position = self.commit(ONE);
        self.wait_for(position)
    }

    /// How long `position` has taken to come into force, once it has.
    pub(crate) fn wait_for(&mut self, position: Position) -> Duration {
        let limit = self.now + 3 * MAX_LEASE;
        while self.in_force.position < position {
            assert!(self.step(limit), "{position} never came into force");
        }
        self.acknowledged[position.0 as usize].since(self.committed[position.0 as usize].0)
    }

    /// Commits a change `every` so often for `span`, and returns the longest wait.
    pub(crate) fn keep_writing(&mut self, every: Duration, span: Duration) -> Duration {
        let first = self.head().history.position().0 + 1;
        for _ in 0..span.div_duration_f64(every) as usize {
            self.commit(ONE);
            self.run(every);
        }
        let positions = (first..=self.head().history.position().0).map(Position);
        positions.map(|position| self.wait_for(position)).max().unwrap_or_default()
    }

    pub(crate) fn run(&mut self, span: Duration) {
        let end = self.now + span;
        while self.step(end) {}
        self.now = end;
    }

    pub(crate) fn freeze(&mut self, members: impl IntoIterator<Item = At>) {
        self.frozen.extend(members);
    }

    /// Freezes a node with the relay inside it, or a relay apart.
    pub(crate) fn freeze_machine(&mut self, relay: usize) {
        self.freeze(
            [At::Relay(relay)]
                .into_iter()
                .chain((relay < self.nodes.len()).then_some(At::Node(relay))),
        );
    }

    pub(crate) fn hold(&mut self, filter: impl Fn(At, At, &Message) -> bool + 'static) {
        self.holds = Some(Box::new(filter));
    }

    /// Thaws one member, and delivers what has been held for it unless the filter picks that too.
    pub(crate) fn release_member(&mut self, member: At) {
        self.frozen.remove(&member);
        for (from, to, message) in Vec::from_iter(self.held.extract_if(.., |it| it.1 == member)) {
            self.schedule(self.now, from, to, message);
        }
        self.timers.remove(&member);
        self.wake(member, self.now);
    }

    /// Thaws every member, opens every line, and delivers what has been held.
    pub(crate) fn release(&mut self) {
        self.holds = None;
        let thawed = std::mem::take(&mut self.frozen);
        for (from, to, message) in std::mem::take(&mut self.held) {
            self.schedule(self.now, from, to, message);
        }
        for member in thawed {
            self.timers.remove(&member);
            self.wake(member, self.now);
        }
    }

    fn range(&self, upto: usize) -> Range {
        let delta = Bytes::from_static(&[0; 100 * BURST]).slice(..self.committed[upto].1);
        self.log[upto].range_since(&self.log[upto - 1], delta)
    }

    fn one_way(&self, from: At, to: At) -> Duration {
        let [from_out, to_out] =
            [from, to].map(|it| self.distances.get(&it).copied().unwrap_or_default());
        let is_one_process = matches!((from, to), (At::Node(a), At::Relay(b)) | (At::Relay(a), At::Node(b)) if a == b);
        if is_one_process { Duration::ZERO } else { from_out.abs_diff(to_out).max(HOP) }
    }

    fn send(&mut self, from: At, to: At, message: Message) {
        self.schedule(self.now + self.one_way(from, to), from, to, message);
    }

    /// A handshake takes two round trips.
    fn dial(&mut self, from: At, to: At) {
        *self.dials.entry((from, to)).or_default() += 1;
        self.schedule(self.now + 4 * self.one_way(from, to), to, from, Message::Dialed);
    }

    fn wake(&mut self, member: At, at: Moment) {
        if self.timers.get(&member).is_none_or(|&set| at < set) {
            self.timers.insert(member, at);
            self.schedule(at, member, member, Message::Timer);
        }
    }

    fn schedule(&mut self, at: Moment, from: At, to: At, message: Message) {
        self.serial += 1;
        self.agenda.insert((at, self.serial), (from, to, message));
    }

    /// Takes the next step, unless that is after `limit`.
    fn step(&mut self, limit: Moment) -> bool {
        let Some(next) = self.agenda.first_entry().filter(|it| it.key().0 <= limit) else {
            return false;
        };
        let ((at, _), (from, to, message)) = next.remove_entry();
        self.now = self.now.max(at);
        let is_picked =
            from != to && self.holds.as_ref().is_some_and(|picks| picks(from, to, &message));
        let is_unanswered = matches!(message, Message::Dialed) && self.frozen.contains(&from);
        match message {
            Message::Timer if self.frozen.contains(&to) || self.timers.get(&to) != Some(&at) => {}
            Message::Timer => {
                self.timers.remove(&to);
                self.deliver(from, to, message);
            }
            _ if is_picked || is_unanswered || self.frozen.contains(&to) => {
                self.held.push((from, to, message))
            }
            _ => {
                *self.received.entry(to).or_default() += 1;
                self.deliver(from, to, message);
            }
        }
        true
    }
}
