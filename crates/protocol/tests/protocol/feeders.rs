//! Which node a cache follows, when the nodes differ in their delays.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use inforce_protocol::cache::{Effect, Reload, Replica};
use inforce_protocol::policy::{DelayMeter, Probe};
use inforce_protocol::{GRACE_PERIOD, Incarnation, LeaseLength, Mark, Moment, NodeName};

use crate::relayed::ms;
use crate::stage::{ROUND, Stage, node};

/// The stage, with a cache that ranks the nodes by this `seed` and has just asked them for leases.
fn new_cache(seed: u8) -> Stage {
    let mut stage = Stage::new();
    stage.grant();
    let head = stage.cache.head().clone();
    let lease = Some(LeaseLength::DEFAULT);
    stage.cache = Replica::new(stage.now, Moment::ZERO, Incarnation([seed; 16]), lease, head);
    (0..3).for_each(|it| stage.tell_cache(|cache, now| cache.connected(now, node(it))));
    stage
}

/// Runs for `span`, while these nodes say that they are `slow`. Returns each node that the cache turned to.
fn followed(stage: &mut Stage, span: Duration, slow: &[usize]) -> Vec<NodeName> {
    (0..3).for_each(|it| stage.nodes[it].set_slow(slow.contains(&it)));
    for _ in 0..span.as_millis() / 5 {
        stage.renew();
        stage.wait(ms(5));
    }
    let feeder = |effect| if let Effect::Follow(node, _) = effect { Some(node) } else { None };
    stage.effects.drain(..).filter_map(feeder).collect()
}

/// Caches that have settled on node 0.
fn subscribers() -> Vec<Stage> {
    let mut stages = Vec::from_iter((0..60).map(new_cache));
    stages.retain_mut(|it| followed(it, ms(500), &[]).last() == Some(&node(0)));
    assert!(stages.len() > 10);
    stages
}

#[test]
fn new_caches_never_try_a_slow_node_and_share_the_others_evenly() {
    let mut subscribers = BTreeMap::<_, u32>::new();
    for mut stage in (0..200).map(new_cache) {
        let followed = followed(&mut stage, ms(500), &[0]);
        assert!(!followed.contains(&node(0)));
        *subscribers.entry(stage.cache.feeder().unwrap()).or_default() += 1;
    }
    assert!(subscribers.values().all(|count| (80..=120).contains(count)), "{subscribers:?}");
}

#[test]
fn a_slow_feeder_is_left_at_once_and_gets_its_subscribers_back_gradually() {
    let mut stages = subscribers();
    for stage in &mut stages {
        assert_eq!(followed(stage, ROUND * 3, &[0]).len(), 1);
        // It hovers around the limit.
        for slow in [&[][..], &[0]].repeat(10) {
            assert_eq!(followed(stage, ms(1_000), slow), []);
        }
    }
    let all = stages.len();
    let mut back_within =
        |span| stages.iter_mut().map(|it| followed(it, span, &[]).len()).sum::<usize>();
    let early = back_within(ms(7_500));
    assert!((1..all).contains(&early), "{early} of {all}");
    assert_eq!(early + back_within(ms(3_000)), all);
}

#[test]
fn a_slow_node_is_tried_once_every_other_feed_has_failed() {
    let mut stage = new_cache(0);
    followed(&mut stage, ms(500), &[0]);
    (0..2).for_each(|_| stage.tell_cache(Replica::feed_lost));
    assert_eq!(stage.cache.feeder(), Some(node(0)));
}

#[test]
fn a_cache_that_is_too_far_behind_for_the_other_nodes_reloads_rather_than_follow_a_slow_one() {
    let mut stage = new_cache(0);
    followed(&mut stage, ms(500), &[0]);
    for _ in 0..2 {
        let feeder = stage.cache.feeder().unwrap();
        stage.tell_cache(|cache, now| cache.compacted(now, feeder));
    }
    assert_ne!(stage.cache.feeder(), Some(node(0)));
    assert!(stage.effects.iter().any(|it| matches!(it, Effect::Reload(Reload::Compacted))));
}

#[test]
fn a_feeder_that_becomes_slow_is_left_even_for_a_node_that_failed_a_moment_ago() {
    for mut stage in subscribers() {
        (0..3).for_each(|_| stage.tell_cache(Replica::feed_lost));
        assert_eq!(stage.cache.feeder(), Some(node(0)));
        followed(&mut stage, ROUND * 3, &[0]);
        assert_ne!(stage.cache.feeder(), Some(node(0)));
    }
}

#[test]
fn a_warned_cache_leaves_its_feeder_even_for_a_node_that_failed_a_moment_ago() {
    for mut stage in subscribers() {
        (0..3).for_each(|_| stage.tell_cache(Replica::feed_lost));
        assert_eq!(stage.cache.feeder(), Some(node(0)));
        for _ in 0..3 {
            stage.wait(ROUND);
            stage.tell_cache(Replica::tick);
            let mut replies = stage.grant();
            replies.iter_mut().for_each(|(_, reply)| reply.warning = true);
            stage.deliver(replies);
        }
        assert_ne!(stage.cache.feeder(), Some(node(0)));
    }
}

#[test]
fn no_warning_sends_a_cache_to_a_slow_node() {
    let mut stage = new_cache(0);
    followed(&mut stage, ms(500), &[0]);
    let mut feeders = BTreeSet::new();
    for _ in 0..40 {
        stage.wait(ROUND);
        stage.tell_cache(Replica::tick);
        let mut replies = stage.grant();
        replies.iter_mut().for_each(|(_, reply)| reply.warning = true);
        stage.deliver(replies);
        feeders.extend(stage.cache.feeder());
    }
    assert_eq!(Vec::from_iter(feeders), [node(1), node(2)]);
}

/// Seed 27975 of the simulation found this.
#[test]
fn nor_does_a_warning_that_comes_just_after_another_node_has_failed() {
    let mut stage = new_cache(0);
    followed(&mut stage, ms(500), &[0]);
    let failed = stage.cache.feeder();
    stage.tell_cache(Replica::feed_lost);
    for _ in 0..3 {
        stage.wait(ROUND);
        stage.tell_cache(Replica::tick);
        let mut replies = stage.grant();
        replies.iter_mut().for_each(|(_, reply)| reply.warning = true);
        stage.deliver(replies);
        assert_ne!(stage.cache.feeder(), Some(node(0)));
    }
    assert_eq!(stage.cache.feeder(), failed);
}

#[test]
fn a_new_cache_passes_over_a_node_that_is_slow_only_towards_it() {
    for mut stage in (0..20).map(new_cache) {
        let (far, near) = stage.grant().into_iter().partition(|&(number, _)| number == 0);
        stage.deliver(near);
        stage.wait(ms(40));
        stage.deliver(far);
        stage.tell_cache(Replica::tick);
        assert_ne!(stage.cache.feeder().unwrap(), node(0));
    }
}

#[test]
fn a_new_cache_passes_over_a_node_that_is_far_behind() {
    for mut stage in (0..20).map(new_cache) {
        let mut replies = stage.grant();
        for (_, reply) in replies.iter_mut().filter(|(number, _)| *number != 0) {
            reply.latest.position.0 += 100;
        }
        stage.deliver(replies);
        assert_ne!(stage.cache.feeder().unwrap(), node(0));
    }
}

#[test]
fn a_new_cache_passes_over_a_node_that_is_behind_its_own_snapshot() {
    for mut stage in (0..20).map(new_cache) {
        let mut replies = stage.grant();
        for (_, reply) in replies.iter_mut().filter(|(number, _)| *number == 0) {
            reply.latest = Mark::default();
        }
        stage.deliver(replies);
        assert_ne!(stage.cache.feeder().unwrap(), node(0));
    }
}

#[test]
fn a_better_ranked_node_that_is_back_waits_for_the_end_of_a_long_range() {
    for mut stage in subscribers() {
        followed(&mut stage, ROUND * 3, &[0]);
        stage.cache.part_arrived();
        assert_eq!(followed(&mut stage, ms(11_000), &[]), []);
        stage.commit();
        stage.feed(stage.range(1, 2));
        assert_eq!(followed(&mut stage, ROUND * 3, &[]), [node(0)]);
    }
}

/// A cache is behind and is warned for 30 s, while more of a range comes once in `rounds` rounds.
/// Returns how often it starts that range again.
fn restarts_of_a_range(rounds: u32, arrive: fn(&mut Replica)) -> usize {
    let mut stage = new_cache(0);
    followed(&mut stage, ms(500), &[]);
    stage.commit();
    for round in 0..240 {
        let is_follow = |it: &Effect| matches!(it, Effect::Follow(..));
        let before = stage.effects.iter().filter(|it| is_follow(it)).count();
        stage.wait(ROUND);
        stage.tell_cache(Replica::tick);
        let mut replies = stage.grant();
        replies.iter_mut().for_each(|(_, reply)| reply.warning = true);
        stage.deliver(replies);
        if round % rounds == 0 || stage.effects.iter().filter(|it| is_follow(it)).count() > before {
            arrive(&mut stage.cache);
        }
    }
    stage.effects.iter().filter(|it| matches!(it, Effect::Follow(..))).count()
}

#[test]
fn a_cache_on_a_slow_line_tries_each_other_feeder_once_and_then_lets_its_range_arrive() {
    assert_eq!(restarts_of_a_range(2, Replica::part_arrived), 2);
    assert_eq!(restarts_of_a_range(1, Replica::bytes_arrived), 2);
}

#[test]
fn a_range_with_long_pauses_arrives_in_the_end_and_one_that_has_stopped_is_still_given_up() {
    assert!(restarts_of_a_range(24, Replica::part_arrived) <= 3);
    assert!(restarts_of_a_range(u32::MAX, Replica::part_arrived) >= 7);
}

/// For 10 s each request takes `round_trip`, and a write waits that the feed does not bring. The
/// feeder may be `frozen`. Returns when the cache leaves it.
fn leaves_after(lease: Option<LeaseLength>, round_trip: u64, frozen: bool) -> Option<Duration> {
    let mut stage = new_cache(0);
    let head = stage.cache.head().clone();
    stage.cache = Replica::new(stage.now, Moment::ZERO, Incarnation([1; 16]), lease, head);
    (0..3).for_each(|it| stage.tell_cache(|cache, now| cache.connected(now, node(it))));
    followed(&mut stage, ms(500), &[]);
    let feeder = stage.cache.feeder();
    stage.commit();
    let mut under_way = Vec::new();
    for now in (0..10_000).step_by(5) {
        let replies = stage.grant().into_iter().filter(|it| !frozen || Some(node(it.0)) != feeder);
        under_way.extend(replies.map(|reply| (now + round_trip, reply)));
        stage.deliver(under_way.extract_if(.., |it| it.0 <= now).map(|it| it.1).collect());
        if !frozen && now % round_trip == 0 {
            stage.cache.bytes_arrived();
        }
        stage.tell_cache(Replica::tick);
        if stage.cache.feeder() != feeder {
            return Some(ms(now));
        }
        stage.wait(ms(5));
    }
    None
}

#[test]
fn a_distant_cache_leaves_a_frozen_feeder() {
    for lease in [None, Some(LeaseLength::DEFAULT)] {
        for round_trip in [160, 400, 600] {
            let left = leaves_after(lease, round_trip, true);
            assert!(left.is_some_and(|it| it < ms(1_000 + 7 * round_trip)), "{left:?}");
        }
    }
}

#[test]
fn a_cache_keeps_a_feeder_that_is_only_as_slow_as_the_other_nodes() {
    assert_eq!(leaves_after(Some(LeaseLength::DEFAULT), 800, false), None);
}

/// A cache with an adaptive lease is 400 ms from the nodes. After 20 s there is a write, and its
/// feeder may be `frozen` from then on. Returns the longest time for which it then has no lease.
fn longest_lapse_at_a_distance(frozen: bool) -> Duration {
    const ROUND_TRIP: u64 = 400;
    const WRITE_AT: u64 = 20_000;
    let mut stage = new_cache(0);
    let head = stage.cache.head().clone();
    stage.cache = Replica::new(stage.now, Moment::ZERO, Incarnation([1; 16]), None, head);
    (0..3).for_each(|it| stage.tell_cache(|cache, now| cache.connected(now, node(it))));
    let mut under_way = Vec::new();
    let mut silent = None;
    let mut range_at = None;
    let mut lapse = 0;
    let mut longest = 0;
    for now in (0..2 * WRITE_AT).step_by(5) {
        let feeder = stage.cache.feeder();
        if now == WRITE_AT {
            assert!(stage.check().is_some(), "it had no lease before the write");
            stage.commit();
            silent = feeder.filter(|_| frozen);
            range_at = (!frozen).then_some(now + ROUND_TRIP / 2);
        }
        let replies = stage.grant().into_iter().filter(|it| Some(node(it.0)) != silent);
        under_way.extend(replies.map(|reply| (now + ROUND_TRIP, reply)));
        stage.deliver(under_way.extract_if(.., |it| it.0 <= now).map(|it| it.1).collect());
        stage.tell_cache(Replica::tick);
        if range_at == Some(now) {
            stage.feed(stage.range(1, 2));
        }
        if silent.is_some() && stage.cache.feeder() != silent {
            // A round trip each for TCP, TLS and the subscription.
            range_at.get_or_insert(now + 3 * ROUND_TRIP);
        }
        lapse = if now > WRITE_AT && stage.check().is_none() { lapse + 5 } else { 0 };
        longest = longest.max(lapse);
        stage.wait(ms(5));
    }
    assert_eq!(stage.check().map(|it| it.0), Some(2), "it never answered again");
    ms(longest)
}

#[test]
fn a_distant_cache_that_renews_directly_refuses_nothing_when_its_feeder_freezes() {
    assert!(longest_lapse_at_a_distance(false) < GRACE_PERIOD, "it refused with a sound feeder");
    let lapse = longest_lapse_at_a_distance(true);
    assert!(lapse < GRACE_PERIOD, "its lapse outlasted the grace period: {lapse:?}");
}

/// Five nodes probe each other for 10 s. In a given millisecond, a node takes `delay_ms` over all
/// that it sends, or does not run at all. Returns the nodes that ever found themselves slow.
fn ever_slow(delay_ms: impl Fn(usize, u64) -> Option<u64>) -> Vec<usize> {
    let mut meters = [(); 5].map(|()| DelayMeter::new(Moment::ZERO));
    let mut under_way = Vec::new();
    let mut slow = BTreeSet::new();
    for tick in 0..10_000 {
        let now = Moment::ZERO + ms(tick);
        let running = (0..5).filter_map(|number| Some((number, delay_ms(number, tick)?)));
        for (number, delay) in running {
            let meter = &mut meters[number];
            let send =
                |to, probe, is_echo| Sent { at: tick + delay, from: number, to, probe, is_echo };
            let has_come = |it: &mut Sent| it.to == number && it.at <= tick;
            for Sent { from, probe, is_echo, .. } in
                Vec::from_iter(under_way.extract_if(.., has_come))
            {
                if is_echo {
                    meter.echo(now, probe);
                } else {
                    meter.hear(now, node(from), probe);
                    under_way.push(send(from, probe, true));
                }
            }
            if now >= meter.next_probe() {
                let probe = meter.probe(now);
                under_way
                    .extend((0..5).filter(|&to| to != number).map(|to| send(to, probe, false)));
                slow.extend(meter.is_slow().then_some(number));
            }
        }
    }
    Vec::from_iter(slow)
}

struct Sent {
    at: u64,
    from: usize,
    to: usize,
    probe: Probe,
    is_echo: bool,
}

#[test]
fn a_node_that_is_delayed_or_starved_finds_itself_slow() {
    assert_eq!(ever_slow(|node, now| Some(if node == 0 { 30 + now % 41 } else { 2 })), [0]);
    assert_eq!(ever_slow(|node, now| (node != 0 || now % 55 < 5).then_some(1)), [0]);
    assert_eq!(ever_slow(|node, _| Some(if node < 2 { 500 } else { 1 })), [0, 1]);
}

#[test]
fn no_node_is_slow_for_one_stall_or_for_noise() {
    assert!(
        ever_slow(|node, now| (node != 0 || !(1_000..7_000).contains(&now)).then_some(1))
            .is_empty()
    );
    assert!(
        ever_slow(|node, now| Some(if now / 1_000 % 5 == node as u64 { 16 } else { 8 })).is_empty()
    );
}

#[test]
fn no_node_is_slow_when_most_are_overloaded_however_suddenly() {
    for delay in [20, 50, 300] {
        for quick in 0..2 {
            let is_overloaded = |node, now| node >= quick && (3_000..6_000).contains(&now);
            let slow =
                ever_slow(|node, now| Some(if is_overloaded(node, now) { delay } else { 1 }));
            assert!(slow.is_empty(), "{slow:?} at {delay} ms, with {quick} quick");
        }
    }
}
