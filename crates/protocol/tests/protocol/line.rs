//! The stage's nodes and cache, at the two ends of a line that has a length, and may fail.

use std::time::Duration;

use inforce_protocol::cache::{Effect, Replica};
use inforce_protocol::node::{Grantor, Relay};
use inforce_protocol::policy::{FeedLoad, Suppression};
use inforce_protocol::{
    Incarnation, LeaseLength, LeaseReply, LeaseRequest, Moment, NodeReply, Position, Renewal,
    Report, ToFeeder, ToGrantor,
};

use crate::relayed::ms;
use crate::stage::{Stage, log_on, node, request, server};

pub(crate) const STEP: Duration = ms(5);

/// TCP, TLS and the node's verdict.
const HANDSHAKE_ROUND_TRIPS: u32 = 3;

/// What is on its way to or from a node.
enum Message {
    Request(LeaseRequest),
    Reply(LeaseReply),
    /// The feed link is open, and replaces the last.
    Opened(ToFeeder),
    ToFeeder(ToFeeder),
    Grants(Vec<NodeReply>),
    Range(usize, usize),
}

pub(crate) struct Subscription {
    node: usize,
    sent: usize,
    relay: Option<Relay>,
}

/// The stage's nodes and cache, with leases that come with the feed, and a delay on every link.
pub(crate) struct Line<const NODES: usize = 3> {
    pub(crate) stage: Stage<NODES>,
    pub(crate) round_trip: Duration,
    /// A node that is only 20 ms away, whatever the line's length.
    pub(crate) near: Option<usize>,
    /// Nothing arrives before this time, as if a lost packet were being sent again.
    pub(crate) stalled_until: Moment,
    /// Whether the fleet has other servers, which are beside the nodes.
    has_near_peers: bool,
    pub(crate) frozen: Vec<usize>,
    pub(crate) load: FeedLoad,
    /// Whether nothing reaches the cache.
    pub(crate) is_deaf: bool,
    committed: usize,
    under_way: Vec<(Moment, usize, Message)>,
    /// The node at the end of the cache's feed link.
    pub(crate) link: Option<usize>,
    pub(crate) subscription: Option<Subscription>,
    /// From when the cache has a spare link to each node.
    spares_from: [Option<Moment>; NODES],
    pub(crate) follows: usize,
    /// How many direct requests each node has been sent.
    pub(crate) requests: [usize; NODES],
    deadline: Moment,
    /// When the cache last had a lease.
    answered: Moment,
}

impl Line {
    pub(crate) fn settled(
        lease: Option<LeaseLength>,
        round_trip: u64,
        has_near_peers: bool,
    ) -> Self {
        Self::of_any_size(lease, round_trip, has_near_peers)
    }
}

impl<const NODES: usize> Line<NODES> {
    pub(crate) fn of_any_size(
        lease: Option<LeaseLength>,
        round_trip: u64,
        has_near_peers: bool,
    ) -> Self {
        let mut line = Self::new(lease, round_trip, has_near_peers);
        line.run(ms(20_000));
        line.follows = 0;
        line
    }

    /// The cache has only just started.
    pub(crate) fn new(lease: Option<LeaseLength>, round_trip: u64, has_near_peers: bool) -> Self {
        let mut stage = Stage::of_any_size(log_on(NODES, 1, 7).remove(1), LeaseLength::DEFAULT);
        let head = stage.cache.head().clone();
        stage.cache = Replica::new(stage.now, Moment::ZERO, Incarnation([0; 16]), lease, head);
        (0..NODES).for_each(|it| stage.cache.connected(stage.now, node(it)));
        Self {
            answered: stage.now,
            stage,
            round_trip: ms(round_trip),
            near: None,
            stalled_until: Moment::ZERO,
            has_near_peers,
            frozen: Vec::new(),
            load: FeedLoad::default(),
            is_deaf: false,
            committed: 1,
            under_way: Vec::new(),
            link: None,
            subscription: None,
            spares_from: [None; NODES],
            follows: 0,
            requests: [0; NODES],
            deadline: Moment::ZERO,
        }
    }

    /// The nodes start again with `--trusted-lease 2s`.
    pub(crate) fn trusted(mut self) -> Self {
        let now = self.stage.now;
        for grantor in &mut self.stage.nodes {
            *grantor = Grantor::with_policy(now, Suppression::trusting(Some(LeaseLength::MAX)));
            grantor.advance(now, self.stage.log[self.committed].history.clone());
            grantor.confirm_read_index(Position(1));
        }
        self.run(ms(5_000));
        self
    }

    pub(crate) fn write(&mut self) {
        self.committed = self.stage.commit().0 as usize;
    }

    /// Returns the longest time for which the cache has had no lease.
    pub(crate) fn run(&mut self, span: Duration) -> Duration {
        let mut longest = Duration::ZERO;
        for _ in 0..span.as_millis() / STEP.as_millis() {
            self.step();
            // A lease that has ended by the time that it arrives answers no check.
            if self.stage.now < self.deadline {
                self.answered = self.stage.now;
            }
            longest = longest.max(self.stage.now.since(self.answered));
        }
        longest
    }

    fn step(&mut self) {
        self.stage.wait(STEP);
        let now = self.stage.now;
        let has_come = |it: &mut (Moment, _, _)| it.0.max(self.stalled_until) <= now;
        for (_, number, message) in Vec::from_iter(self.under_way.extract_if(.., has_come)) {
            self.receive(number, message);
            self.carry_out_effects();
        }
        self.feed();
        self.serve_the_fleet();
        if now >= self.stage.cache.next_tick() {
            self.stage.cache.tick(now);
        }
        self.carry_out_effects();
        let cache = &self.stage.cache;
        for (number, from) in self.spares_from.iter_mut().enumerate() {
            let opened = from.unwrap_or(now + self.round_trip * HANDSHAKE_ROUND_TRIPS);
            *from = (cache.is_distant() && cache.feeder() != Some(node(number))).then_some(opened);
        }
    }

    fn send(&mut self, number: usize, message: Message) {
        let round_trip = if self.near == Some(number) { ms(20) } else { self.round_trip };
        self.under_way.push((self.stage.now + round_trip / 2, number, message));
    }

    fn receive(&mut self, number: usize, message: Message) {
        let now = self.stage.now;
        let is_linked = self.link == Some(number);
        match message {
            Message::Reply(_) | Message::Grants(_) | Message::Range(..) | Message::Opened(_)
                if self.is_deaf => {}
            Message::Reply(reply) => self.stage.cache.lease_reply(now, node(number), reply),
            Message::Grants(grants) if is_linked => self.stage.cache.grants(now, &grants),
            Message::Range(after, upto) if is_linked => {
                let range = self.stage.range(after, upto);
                self.stage.cache.range(now, range);
            }
            Message::Grants(_) | Message::Range(..) => {}
            _ if self.frozen.contains(&number) => {}
            Message::Request(asked) => {
                let reply = self.stage.nodes[number].request(now, server("ward"), asked);
                self.send(number, Message::Reply(reply));
            }
            Message::Opened(first) => self.open(number, first),
            Message::ToFeeder(message) => self.hear(number, message),
        }
    }

    fn open(&mut self, number: usize, first: ToFeeder) {
        self.link = Some(number);
        self.send(number, Message::ToFeeder(first));
    }

    fn hear(&mut self, number: usize, message: ToFeeder) {
        let now = self.stage.now;
        let applied = match message {
            ToFeeder::Follow { applied, relayed, .. } => {
                let sent = applied.position.0 as usize;
                let relay = relayed.then(Relay::default);
                self.subscription = Some(Subscription { node: number, sent, relay });
                applied
            }
            ToFeeder::Renew(asked) => {
                self.relay(asked);
                asked.applied
            }
            ToFeeder::Applied(applied) => applied,
            other => panic!("{other:?} on a feed link"),
        };
        for grantor in &mut self.stage.nodes {
            grantor.report(now, Report::Applied(Incarnation([0; 16]), applied));
        }
    }

    fn relay(&mut self, asked: LeaseRequest) {
        let now = self.stage.now;
        let Some(Subscription { relay: Some(relay), .. }) = &mut self.subscription else { return };
        let Some(asked) = relay.request(now, asked, self.load) else { return };
        for number in (0..NODES).filter(|it| !self.frozen.contains(it)) {
            let reply = self.stage.nodes[number].request(now, server("ward"), asked);
            relay.answer(node(number), reply);
        }
    }

    fn feed(&mut self) {
        let is_running = |it: &&mut Subscription| !self.frozen.contains(&it.node);
        let Some(it) = self.subscription.as_mut().filter(is_running) else { return };
        let number = it.node;
        let after = std::mem::replace(&mut it.sent, self.committed);
        let has_range = after < self.committed;
        let deliver = |it: &mut Relay| it.deliver(self.stage.now, self.load, has_range);
        if let Some(grants) = it.relay.as_mut().and_then(deliver) {
            self.send(number, Message::Grants(grants));
        }
        if has_range {
            self.send(number, Message::Range(after, self.committed));
        }
    }

    fn serve_the_fleet(&mut self) {
        let now = self.stage.now;
        let applied = self.stage.log[self.committed].history.mark();
        for grantor in &mut self.stage.nodes {
            for peer in (1..5).filter(|_| self.has_near_peers) {
                let mut asked = request(peer, applied, LeaseLength::clamped(ms(100)));
                asked.health.renewal = Renewal::Relayed;
                grantor.request(now, server(&format!("server-{peer}")), asked);
            }
            grantor.survey(now);
        }
        self.stage.in_force();
    }

    fn carry_out_effects(&mut self) {
        let now = self.stage.now;
        let number = |name| (0..NODES).find(|&it| node(it) == name).unwrap();
        while let Some(effect) = self.stage.cache.next_effect() {
            match effect {
                Effect::Apply { .. } => self.stage.cache.published(),
                Effect::SetDeadline(deadline) => self.deadline = deadline,
                Effect::Tell(name, ToGrantor::Request(asked)) => {
                    self.requests[number(name)] += 1;
                    self.send(number(name), Message::Request(asked));
                }
                Effect::Follow(name, first) => self.follow(now, number(name), first),
                Effect::Report(report) => {
                    self.link.into_iter().for_each(|it| self.send(it, Message::ToFeeder(report)));
                }
                _ => {}
            }
        }
    }

    /// A spare link is used even if its node has frozen since. Each is used once, and dialed again.
    fn follow(&mut self, now: Moment, number: usize, first: ToFeeder) {
        self.follows += 1;
        let opened = now + self.round_trip * HANDSHAKE_ROUND_TRIPS;
        if self.spares_from[number].take().is_some_and(|from| from <= now) {
            self.open(number, first);
        } else {
            self.under_way.push((opened, number, Message::Opened(first)));
        }
    }

    /// The feeder freezes, and there is a write after `pause`. Returns the longest lapse.
    pub(crate) fn lose_feeder(&mut self, pause: Duration) -> Duration {
        self.frozen.extend(self.link);
        let before = self.run(pause);
        self.write();
        let after = self.run(ms(18_000));
        assert_eq!(
            self.stage.cache.head().history.position().0,
            self.committed as u64,
            "it never caught up"
        );
        before.max(after)
    }
}
