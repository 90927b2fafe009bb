//! Three nodes, or more, and one cache, between which nothing moves unless a script moves it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use inforce_protocol::cache::{Effect, Replica};
use inforce_protocol::node::{Collector, Grantor};
use inforce_protocol::{
    Author, CacheName, FoundingRecord, Foundings, Head, Health, Incarnation, LeaseLength,
    LeaseReply, LeaseRequest, MAX_LEASE, Mark, Membership, Moment, NodeAddress, NodeName, Position,
    Range, RequestId, Roster, Rosters, SignedRecord, ToGrantor,
};

pub(crate) const LEASE: Duration = LeaseLength::DEFAULT.get();
pub(crate) const ROUND: Duration = LEASE.checked_div(4).unwrap();

pub(crate) fn node(number: usize) -> NodeName {
    NodeName::from(number as u64)
}

pub(crate) fn roster(numbers: impl IntoIterator<Item = usize>) -> Roster {
    Roster(numbers.into_iter().map(node).collect())
}

pub(crate) fn server(name: &str) -> CacheName {
    name.parse().unwrap()
}

/// The heads of a log of `length` entries by one leader, from position zero on.
pub(crate) fn log_of(length: usize, run_id: u64) -> Vec<Head> {
    log_on(3, length, run_id)
}

/// The same for a roster of this `size`.
pub(crate) fn log_on(size: usize, length: usize, run_id: u64) -> Vec<Head> {
    let nodes = (0..size).map(|number| NodeAddress { name: node(number), address: String::new() });
    let membership = Arc::new(Membership {
        nodes: nodes.collect(),
        roster: roster(0..size),
        ..Membership::default()
    });
    let mut head = Head { membership, ..Head::default() };
    let mut log = vec![head.clone()];
    for _ in 0..length {
        head.history.append(Author::Leader { term: 1, run_id });
        log.push(head.clone());
    }
    log
}

pub(crate) fn request(incarnation: u8, applied: Mark, length: LeaseLength) -> LeaseRequest {
    let incarnation = Incarnation([incarnation; 16]);
    let health = Health::default();
    LeaseRequest { incarnation, id: RequestId::from(1), length, applied, health }
}

pub(crate) struct Stage<const NODES: usize = 3> {
    pub(crate) now: Moment,
    pub(crate) log: Vec<Head>,
    pub(crate) nodes: [Grantor; NODES],
    collector: Collector,
    committed: usize,
    pub(crate) cache: Replica,
    /// The cache's founding records, which outlive its incarnations.
    pub(crate) foundings: Foundings,
    deadline: Moment,
    /// The requests that the cache has sent, and that are still on their way.
    requests: Vec<(usize, LeaseRequest)>,
    /// All that the cache has done.
    pub(crate) effects: Vec<Effect>,
}

impl Stage {
    /// The nodes and the cache are at position 1, and the cache has just asked for leases.
    pub(crate) fn new() -> Self {
        Self::with_cache(log_of(1, 7).remove(1), LeaseLength::DEFAULT)
    }

    pub(crate) fn with_cache(head: Head, lease: LeaseLength) -> Self {
        Self::of_any_size(head, lease)
    }
}

impl<const NODES: usize> Stage<NODES> {
    pub(crate) fn of_any_size(head: Head, lease: LeaseLength) -> Self {
        let now = Moment::ZERO + MAX_LEASE;
        let record = FoundingRecord::of(&head);
        let mut stage = Self {
            foundings: Foundings::default(),
            now,
            log: log_on(NODES, 100, 7),
            nodes: [(); NODES].map(|()| Grantor::new(Moment::ZERO)),
            collector: Collector::default(),
            committed: 0,
            cache: Replica::new(now, Moment::ZERO, Incarnation([0; 16]), Some(lease), head),
            deadline: Moment::ZERO,
            requests: Vec::new(),
            effects: Vec::new(),
        };
        stage.foundings.learn(SignedRecord::unsigned(record));
        let read_index = stage.commit();
        for (number, grantor) in stage.nodes.iter_mut().enumerate() {
            grantor.confirm_read_index(read_index);
            stage.cache.connected(now, node(number));
        }
        stage.carry_out_effects();
        stage
    }

    /// Every node applies one more entry.
    pub(crate) fn commit(&mut self) -> Position {
        self.commit_on(&Vec::from_iter(0..NODES))
    }

    pub(crate) fn commit_on(&mut self, nodes: &[usize]) -> Position {
        self.committed += 1;
        let history = &self.log[self.committed].history;
        nodes.iter().for_each(|&number| self.nodes[number].advance(self.now, history.clone()));
        history.position()
    }

    /// Collects the nodes' vouches.
    pub(crate) fn in_force(&mut self) -> Position {
        for (number, grantor) in self.nodes.iter_mut().enumerate() {
            grantor
                .vouch(self.now)
                .into_iter()
                .for_each(|it| self.collector.hear(node(number), it));
        }
        let mut rosters = Rosters::default();
        rosters.change(Position(1), roster(0..NODES));
        self.collector.in_force(&self.log[self.committed].history, &rosters).position
    }

    /// Time passes, while the cache does nothing.
    pub(crate) fn wait(&mut self, span: Duration) {
        self.now = self.now + span;
    }

    /// The cache's requests reach the nodes. Their replies are the script's to deliver.
    pub(crate) fn grant(&mut self) -> Vec<(usize, LeaseReply)> {
        let answer = |(number, request): (usize, _)| {
            (number, self.nodes[number].request(self.now, server("ward"), request))
        };
        self.requests.drain(..).map(answer).collect()
    }

    /// A node shows the cache a founding record.
    pub(crate) fn show(&mut self, record: FoundingRecord) {
        self.foundings.learn(SignedRecord::unsigned(record));
        self.cache.heed(&self.foundings);
        self.carry_out_effects();
    }

    /// As on a real link, a node that serves a history shows its record first. That replaces nothing.
    pub(crate) fn deliver(&mut self, replies: Vec<(usize, LeaseReply)>) {
        for (number, reply) in replies {
            if reply.floor != Err(inforce_protocol::Withheld::Starting) {
                self.show(FoundingRecord { history: reply.origin, replaces: Vec::new() });
            }
            self.tell_cache(|cache, now| cache.lease_reply(now, node(number), reply));
        }
    }

    /// A round of the cache's begins, and its requests are answered at once.
    pub(crate) fn renew(&mut self) {
        self.tell_cache(Replica::tick);
        while !self.requests.is_empty() {
            let replies = self.grant();
            self.deliver(replies);
        }
    }

    pub(crate) fn range(&self, after: usize, upto: usize) -> Range {
        self.log[upto].range_since(&self.log[after], Bytes::new())
    }

    pub(crate) fn feed(&mut self, range: Range) {
        self.tell_cache(|cache, now| cache.range(now, range));
    }

    pub(crate) fn tell_cache(&mut self, tell: impl FnOnce(&mut Replica, Moment)) {
        tell(&mut self.cache, self.now);
        self.carry_out_effects();
    }

    /// The position that a check is answered from, or `None` if it is refused.
    pub(crate) fn check(&self) -> Option<Position> {
        self.check_after(Duration::ZERO)
    }

    /// The same, if nothing happens for `span`.
    pub(crate) fn check_after(&self, span: Duration) -> Option<Position> {
        (self.now + span < self.deadline).then(|| self.cache.head().history.position())
    }

    fn carry_out_effects(&mut self) {
        while let Some(effect) = self.cache.next_effect() {
            match effect {
                Effect::Apply { .. } => self.cache.published(),
                Effect::SetDeadline(deadline) => self.deadline = deadline,
                Effect::Close => self.deadline = Moment::ZERO,
                Effect::Tell(name, ToGrantor::Request(request)) => {
                    self.requests
                        .extend((0..NODES).find(|&it| node(it) == name).zip(Some(request)));
                }
                _ => {}
            }
            self.effects.push(effect);
        }
    }
}
