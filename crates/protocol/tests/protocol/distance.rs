//! A cache that is far from the nodes, where each round trip uses up much of the grace period.

use std::time::Duration;

use inforce_protocol::cache::{Effect, Replica};
use inforce_protocol::node::Relay;
use inforce_protocol::policy::FeedLoad;
use inforce_protocol::{
    GRACE_PERIOD, Grant, Incarnation, LeaseLength, LeaseReply, LeaseRequest, Moment, Renewal,
    Report, ToFeeder, ToGrantor,
};

use crate::riding::ms;
use crate::stage::{Stage, node, request, server};

const STEP: Duration = ms(5);

/// TCP, TLS and the node's verdict.
const HANDSHAKE_ROUND_TRIPS: u32 = 3;

/// What is on its way to or from a node.
enum Message {
    Request(LeaseRequest),
    Reply(LeaseReply),
    /// The feed link is open, and replaces the last.
    Opened(ToFeeder),
    ToFeeder(ToFeeder),
    Grants(Vec<Grant>),
    Range(usize, usize),
}

struct Subscription {
    node: usize,
    sent: usize,
    relay: Option<Relay>,
}

/// The stage's nodes and cache, with leases that ride on the feed, and a delay on every link.
struct Line {
    stage: Stage,
    round_trip: Duration,
    /// Nothing arrives before this time, as if a lost packet were being sent again.
    stalled_until: Moment,
    /// Whether the fleet has other servers, which are beside the nodes.
    has_near_peers: bool,
    frozen: Option<usize>,
    /// Whether nothing reaches the cache.
    is_deaf: bool,
    committed: usize,
    under_way: Vec<(Moment, usize, Message)>,
    /// The node at the end of the cache's feed link.
    link: Option<usize>,
    subscription: Option<Subscription>,
    /// From when the cache has spare links.
    spares_from: Option<Moment>,
    follows: usize,
    deadline: Moment,
    /// When the cache last had a lease.
    answered: Moment,
}

impl Line {
    fn settled(lease: Option<LeaseLength>, round_trip: u64, has_near_peers: bool) -> Self {
        let mut stage = Stage::new();
        let head = stage.cache.head().clone();
        stage.cache = Replica::new(stage.now, Moment::ZERO, Incarnation([0; 16]), lease, head);
        (0..3).for_each(|it| stage.cache.connected(stage.now, node(it)));
        let mut line = Self {
            stage,
            round_trip: ms(round_trip),
            stalled_until: Moment::ZERO,
            has_near_peers,
            frozen: None,
            is_deaf: false,
            committed: 1,
            under_way: Vec::new(),
            link: None,
            subscription: None,
            spares_from: None,
            follows: 0,
            deadline: Moment::ZERO,
            answered: Moment::ZERO,
        };
        line.run(ms(20_000));
        line.follows = 0;
        line
    }

    fn write(&mut self) {
        self.committed = self.stage.commit().0 as usize;
    }

    /// Returns the longest time for which the cache has had no lease.
    fn run(&mut self, span: Duration) -> Duration {
        let mut longest = Duration::ZERO;
        for _ in 0..span.as_millis() / STEP.as_millis() {
            self.step();
            self.answered = self.answered.max(self.deadline.min(self.stage.now));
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
        let opened = self.spares_from.unwrap_or(now + self.round_trip * HANDSHAKE_ROUND_TRIPS);
        self.spares_from = self.stage.cache.is_distant().then_some(opened);
    }

    fn send(&mut self, number: usize, message: Message) {
        self.under_way.push((self.stage.now + self.round_trip / 2, number, message));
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
            _ if self.frozen == Some(number) => {}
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
        let Some(asked) = relay.request(now, asked, FeedLoad::default()) else { return };
        for number in (0..3).filter(|&it| self.frozen != Some(it)) {
            let reply = self.stage.nodes[number].request(now, server("ward"), asked);
            relay.answer(node(number), reply);
        }
    }

    fn feed(&mut self) {
        let is_running = |it: &&mut Subscription| self.frozen != Some(it.node);
        let Some(it) = self.subscription.as_mut().filter(is_running) else { return };
        let number = it.node;
        let after = std::mem::replace(&mut it.sent, self.committed);
        let has_range = after < self.committed;
        let deliver = |it: &mut Relay| it.deliver(self.stage.now, FeedLoad::default(), has_range);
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
        let number = |name| (0..3).find(|&it| node(it) == name).unwrap();
        while let Some(effect) = self.stage.cache.next_effect() {
            match effect {
                Effect::Apply { .. } => self.stage.cache.published(),
                Effect::SetDeadline(deadline) => self.deadline = deadline,
                Effect::Tell(name, ToGrantor::Request(asked)) => {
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
        if self.spares_from.is_some_and(|from| from <= now) && self.link != Some(number) {
            self.spares_from = Some(opened);
            self.open(number, first);
        } else {
            self.under_way.push((opened, number, Message::Opened(first)));
        }
    }

    /// The feeder freezes, and there is a write after `pause`. Returns the longest lapse.
    fn lose_feeder(&mut self, pause: Duration) -> Duration {
        self.frozen = self.link;
        let before = self.run(pause);
        self.write();
        let after = self.run(ms(18_000));
        assert_eq!(self.stage.cache.head().history.position().0, 2, "it never caught up");
        before.max(after)
    }
}

/// The longest lapse that the loss of its feeder causes, at several phases and with several pauses.
fn worst_lapse(lease: Option<LeaseLength>, round_trip: u64) -> Duration {
    let cases = [(0, 0), (130, 0), (260, 0), (390, 0), (0, 300), (0, 1_000)];
    let lapses = cases.map(|(phase, pause)| {
        let mut line = Line::settled(lease, round_trip, false);
        line.run(ms(phase));
        line.lose_feeder(ms(pause))
    });
    lapses.into_iter().max().unwrap()
}

#[test]
fn a_distant_cache_refuses_nothing_when_its_feeder_freezes() {
    let adaptive = [20, 60, 90, 100, 160, 400, 600, 700].map(|it| (None, it));
    let fixed = [(500, 160), (1_000, 400), (2_000, 700)];
    let fixed = fixed.map(|(lease, it)| (Some(LeaseLength::clamped(ms(lease))), it));
    for (lease, round_trip) in adaptive.into_iter().chain(fixed) {
        let lapse = worst_lapse(lease, round_trip);
        assert!(lapse < GRACE_PERIOD, "{lapse:?} at {round_trip} ms, with {lease:?}");
    }
}

#[test]
#[should_panic(expected = "its lapse outlasted the grace period")]
fn known_issue_a_cache_at_800_ms_refuses_when_its_feeder_freezes() {
    let lapse = worst_lapse(None, 800);
    assert!(lapse < GRACE_PERIOD, "its lapse outlasted the grace period: {lapse:?}");
}

#[test]
fn a_distant_cache_keeps_a_sound_feeder_and_its_lease_whether_there_are_writes_or_none() {
    for lease in [None, Some(LeaseLength::MAX)] {
        for (round_trip, gap) in [(160, 50), (400, 50), (400, 1_000), (700, 50), (700, 1_000)] {
            let mut line = Line::settled(lease, round_trip, false);
            let mut longest = line.run(ms(15_000));
            for _ in 0..(5_000 / gap).min(90) {
                line.write();
                longest = longest.max(line.run(ms(gap)));
            }
            assert_eq!((line.follows, longest), (0, ms(0)), "{round_trip} ms, {gap} ms, {lease:?}");
        }
    }
}

/// Grants queue behind the range, so nothing else comes on the feed meanwhile.
#[test]
fn a_distant_cache_keeps_a_feeder_whose_range_comes_in_flights_a_round_trip_apart() {
    for round_trip in [400, 600, 700] {
        let mut line = Line::settled(None, round_trip, false);
        let subscription = line.subscription.take();
        line.run(ms(round_trip / 2));
        for _ in 0..6 {
            line.stage.cache.bytes_arrived();
            line.run(ms(round_trip));
        }
        assert!(subscription.is_some() && line.follows == 0, "it left at {round_trip} ms");
    }
}

#[test]
fn a_cache_that_always_has_requests_under_way_finds_a_feeder_before_the_first_write() {
    assert!(Line::settled(None, 700, false).link.is_some());
    assert!(Line::settled(Some(LeaseLength::clamped(ms(1_000))), 400, false).link.is_some());
}

#[test]
fn a_minute_of_slow_replies_does_not_pass_for_distance_and_a_longer_route_does_in_the_end() {
    let mut line = Line::settled(None, 10, false);
    line.round_trip = ms(400);
    line.run(ms(60_000));
    assert!(!line.stage.cache.is_distant());
    line.run(ms(60_000));
    assert!(line.stage.cache.is_distant());
}

/// It holds up a write for one failure of its feeder, and is suppressed for that.
#[test]
#[should_panic(expected = "its lapse outlasted the grace period")]
fn known_issue_a_distant_cache_among_near_ones_is_suppressed_when_its_feeder_freezes() {
    let lapse = Line::settled(None, 400, true).lose_feeder(Duration::ZERO);
    assert!(lapse < GRACE_PERIOD, "its lapse outlasted the grace period: {lapse:?}");
}

/// An adaptive cache that holds 100 ms asks for 200 ms when its feed is late. A write that the nodes
/// apply after the cut waits no longer for a cache without peers than for one with them.
#[test]
fn a_deaf_cache_delays_a_write_by_the_lease_that_it_was_granted_whenever_the_write_comes() {
    let leases = [(None, 200), (Some(100), 100), (Some(500), 500), (Some(2_000), 2_000)];
    for ((fixed, granted), has_peers) in leases.into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        for (phase, pause) in
            [0, 15, 40, 65].into_iter().flat_map(|it| [(it, 0), (it, 30), (it, 90)])
        {
            let lease = fixed.map(|it| LeaseLength::clamped(ms(it)));
            let mut line = Line::settled(lease, 10, has_peers);
            line.run(ms(phase));
            line.is_deaf = true;
            line.run(ms(pause));
            line.write();
            line.run(ms(granted) + 2 * STEP);
            let case = format!("{lease:?}, peers: {has_peers}, phase {phase}, pause {pause}");
            assert_eq!(line.stage.in_force().0, 2, "{case}");
        }
    }
}

/// The longest lapse of a near cache whose links stall this many times, 1 s apart. Each stall is a
/// packet that is lost twice, for which TCP waits 210 ms and then 420 ms.
fn lapse_after_stalls(stalls: usize) -> Duration {
    let mut line = Line::settled(None, 10, true);
    let mut longest = Duration::ZERO;
    for _ in 0..stalls {
        line.stalled_until = line.stage.now + ms(630);
        line.write();
        longest = longest.max(line.run(ms(1_000)));
    }
    longest.max(line.run(ms(10_000)))
}

#[test]
#[should_panic(expected = "a few lost packets made it refuse")]
fn known_issue_a_server_that_meets_a_few_tcp_timeouts_is_suppressed() {
    assert!(lapse_after_stalls(2) < GRACE_PERIOD, "it was suppressed too soon");
    let lapse = lapse_after_stalls(3);
    assert!(lapse < GRACE_PERIOD, "a few lost packets made it refuse: {lapse:?}");
}
