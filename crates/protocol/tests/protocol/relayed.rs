//! Leases that come with the feed: what they spare a write, and what they must not cost a check.

use std::time::Duration;

use inforce_protocol::cache::{Effect, Replica};
use inforce_protocol::node::Relay;
use inforce_protocol::policy::FeedLoad;
use inforce_protocol::{
    Incarnation, LeaseLength, LeaseRequest, Moment, Renewal, ToFeeder, ToGrantor, Withheld,
};

use crate::stage::{LEASE, Stage, node, request, server};

pub(crate) const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// The stage, with an adaptive cache and a feeder that relays for it.
pub(crate) struct RelayedStage {
    pub(crate) stage: Stage,
    relay: Relay,
    load: FeedLoad,
    /// Whether the feed link carries anything.
    flowing: bool,
    /// What the last relayed request asked for.
    length: Duration,
    direct_requests: usize,
    /// Those of them that say that the feed is late.
    rescues: usize,
}

impl RelayedStage {
    /// A cache that has been running for long enough to have settled.
    fn settled() -> Self {
        let mut stage = Stage::new();
        let now = stage.now;
        let head = stage.cache.head().clone();
        stage.grant();
        stage.cache = Replica::new(now, Moment::ZERO, Incarnation([0; 16]), None, head);
        (0..3).for_each(|it| stage.tell_cache(|cache, now| cache.connected(now, node(it))));
        let mut relayed = Self {
            stage,
            relay: Default::default(),
            load: Default::default(),
            flowing: true,
            length: LEASE,
            direct_requests: 0,
            rescues: 0,
        };
        relayed.run(ms(4_000));
        relayed.direct_requests = 0;
        relayed.rescues = 0;
        relayed
    }

    /// One for each millisecond between two heartbeats.
    pub(crate) fn at_every_phase() -> impl Iterator<Item = Self> {
        (0..20).map(|phase| {
            let mut relayed = Self::settled();
            relayed.run(ms(phase));
            relayed
        })
    }

    /// Runs for `span`, in which no check may be refused.
    fn run(&mut self, span: Duration) {
        for _ in 0..span.as_millis() {
            self.step();
            assert!(self.stage.check().is_some(), "refused at {:?}", self.stage.now);
        }
    }

    fn step(&mut self) {
        self.stage.wait(ms(1));
        let now = self.stage.now;
        if let Some(grants) = self.relay.deliver(now, self.load, false).filter(|_| self.flowing) {
            self.stage.tell_cache(|cache, now| cache.grants(now, &grants));
        }
        if now >= self.stage.cache.next_tick() {
            self.stage.tell_cache(Replica::tick);
        }
        for effect in std::mem::take(&mut self.stage.effects) {
            match effect {
                Effect::Report(ToFeeder::Renew(asked)) => {
                    let request = self.relay.request(now, asked, self.load);
                    self.put_to_all(request.unwrap());
                }
                Effect::Tell(_, ToGrantor::Request(asked)) => {
                    self.rescues += usize::from(asked.health.renewal == Renewal::Direct);
                }
                _ => {}
            }
        }
        let replies = self.stage.grant();
        self.direct_requests += replies.len();
        self.stage.deliver(replies);
        self.stage.nodes.iter_mut().for_each(|grantor| grantor.survey(now));
    }

    fn put_to_all(&mut self, request: LeaseRequest) {
        self.length = request.length.get();
        for (number, grantor) in self.stage.nodes.iter_mut().enumerate() {
            self.relay
                .answer(node(number), grantor.request(self.stage.now, server("ward"), request));
        }
    }
}

#[test]
fn a_healthy_cache_uses_the_direct_links_only_to_keep_them_open() {
    let mut relayed = RelayedStage::settled();
    relayed.run(ms(30_000));
    assert_eq!((relayed.length, relayed.direct_requests), (ms(100), 9));
}

#[test]
fn a_cache_that_falls_silent_delays_a_write_by_100_ms() {
    for RelayedStage { mut stage, .. } in RelayedStage::at_every_phase() {
        let write = stage.commit();
        assert!(stage.in_force() < write);
        stage.wait(ms(100));
        assert_eq!((stage.in_force(), stage.check()), (write, None));
    }
}

#[test]
fn a_feed_that_falls_silent_never_brings_the_deadline_within_19_ms() {
    for mut relayed in RelayedStage::at_every_phase() {
        relayed.flowing = false;
        for _ in 0..3_000 {
            relayed.step();
            assert!(relayed.stage.check_after(ms(19)).is_some());
        }
        assert!(relayed.direct_requests <= 3 * 24, "{} requests in 3 s", relayed.direct_requests);
    }
}

#[test]
fn a_long_lease_from_a_busy_feeder_does_not_outlast_the_feed() {
    let mut relayed = RelayedStage::settled();
    relayed.load = FeedLoad { round: ms(250), burst: true };
    relayed.run(ms(3_000));
    assert!(relayed.stage.check_after(ms(500)).is_some());
    relayed.flowing = false;
    relayed.run(ms(10_000));
    assert_eq!(relayed.stage.check_after(ms(500)), None);
}

#[test]
fn a_cache_never_turns_to_a_node_that_it_hears_only_through_its_feeder() {
    let mut relayed = RelayedStage::settled();
    let favourite = relayed.stage.cache.feeder().unwrap();
    relayed.stage.cache.disconnected(favourite);
    relayed.stage.tell_cache(Replica::feed_lost);
    for _ in 0..15_000 {
        relayed.run(ms(1));
        assert_ne!(relayed.stage.cache.feeder(), Some(favourite), "at {:?}", relayed.stage.now);
    }
}

#[test]
fn one_stall_at_most_doubles_one_lease() {
    let mut relayed = RelayedStage::settled();
    relayed.stage.wait(ms(1_000));
    relayed.step();
    assert_eq!(relayed.stage.check_after(ms(200)), None);
    relayed.run(ms(100));
    assert_eq!(relayed.length, ms(100));
}

#[test]
fn stalls_that_keep_coming_cost_a_check_one_round_trip_each_and_lengthen_no_lease() {
    let mut relayed = RelayedStage::settled();
    for stall in 0..20 {
        relayed.stage.wait(ms(200));
        relayed.step();
        relayed.run(ms(200));
        assert_eq!(relayed.length, ms(100), "stall {stall}");
    }
}

#[test]
fn a_feeder_gives_every_lease_four_of_its_rounds() {
    let mut relayed = RelayedStage::settled();
    for round in (30..=250).step_by(10) {
        relayed.load.round = ms(round);
        relayed.run(ms(500));
        assert_eq!(relayed.length, ms(round * 4));
    }
}

#[test]
fn a_long_lease_reaches_the_cache_ahead_of_a_burst_without_a_new_request() {
    for mut relayed in RelayedStage::at_every_phase() {
        relayed.load.burst = true;
        let now = relayed.stage.now;
        relayed.put_to_all(relayed.relay.repeat(now, relayed.load).unwrap());
        let grants = relayed.relay.deliver(now, relayed.load, true).unwrap();
        relayed.stage.tell_cache(|cache, now| cache.grants(now, &grants));
        assert!(relayed.stage.check_after(ms(400)).is_some());
    }
}

#[test]
fn the_request_of_a_cache_that_has_fallen_silent_is_not_repeated() {
    let RelayedStage { stage, relay, load, .. } = RelayedStage::settled();
    assert_eq!(relay.repeat(stage.now + ms(61), FeedLoad { burst: true, ..load }), None);
}

#[test]
fn a_cache_that_was_paused_during_a_write_answers_as_soon_as_it_has_caught_up() {
    let mut relayed = RelayedStage::settled();
    let write = relayed.stage.commit();
    relayed.stage.wait(ms(700));
    assert_eq!(relayed.stage.in_force(), write);
    relayed.step();
    assert_eq!(relayed.stage.check(), None);

    relayed.stage.feed(relayed.stage.range(1, 2));
    relayed.step();
    assert_eq!(relayed.stage.check(), Some(write));
}

#[test]
fn a_cache_cannot_flood_the_nodes_through_its_feeder() {
    let RelayedStage { stage, mut relay, load, .. } = RelayedStage::settled();
    let asked = request(0, stage.cache.head().history.mark(), LeaseLength::DEFAULT);
    (1..100).for_each(|second| drop(relay.deliver(stage.now + ms(1_000) * second, load, true)));
    assert_eq!((0..100).filter_map(|_| relay.request(stage.now, asked, load)).count(), 4);
}

#[test]
fn the_time_that_a_node_takes_over_a_heavy_batch_shortens_no_lease() {
    let mut stage = Stage::new();
    let mut asked = request(1, stage.log[1].history.mark(), LeaseLength::clamped(ms(500)));
    asked.health.renewal = Renewal::Relayed;
    let mut renew_after = |stage: &mut Stage, span| {
        stage.wait(span);
        asked.id.number += 1;
        stage.nodes[0].request(stage.now, server("ward"), asked)
    };
    renew_after(&mut stage, ms(0));
    stage.nodes[0].expect(stage.now, stage.log[2].history.position());
    (0..4).for_each(|_| assert!(renew_after(&mut stage, ms(250)).floor.is_ok()));
    stage.commit();

    // Each lease is as long as N2 allows with a floor that the cache has applied.
    for expected in [500, 500, 500, 500, 500, 490, 240] {
        let reply = renew_after(&mut stage, ms(250));
        assert_eq!(reply.length.get(), ms(expected));
        assert_eq!(reply.floor, Ok(stage.log[1].history.mark()));
    }
}

#[test]
fn a_keepalive_does_not_pass_for_a_rescue() {
    let mut relayed = RelayedStage::settled();
    relayed.run(ms(10_000));
    assert_eq!((relayed.direct_requests, relayed.rescues), (3, 0));
    relayed.flowing = false;
    relayed.run(ms(100));
    assert!(relayed.rescues >= 2);
}

#[test]
fn a_slow_cache_earns_no_leniency_by_asking_for_long_leases() {
    let mut stage = Stage::new();
    let ask = |stage: &mut Stage, cache, applied: usize, length| {
        let mut asked =
            request(cache, stage.log[applied].history.mark(), LeaseLength::clamped(length));
        asked.health.renewal = Renewal::Relayed;
        stage.nodes[0].request(stage.now, server(&format!("server-{cache}")), asked).floor
    };
    ask(&mut stage, 0, 1, ms(1_500)).unwrap();
    // It takes 150 ms over each write, which its 7 peers apply at once.
    let suppressed = (1..20).any(|applied| {
        stage.commit();
        (1..8).for_each(|peer| assert!(ask(&mut stage, peer, applied + 1, ms(200)).is_ok()));
        stage.nodes[0].survey(stage.now);
        stage.wait(ms(150));
        ask(&mut stage, 0, applied + 1, ms(1_500)) == Err(Withheld::Suppressed)
    });
    assert!(suppressed);
}
