//! Which node a cache follows, when the nodes differ in their delays.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use inforce_protocol::cache::{Effect, Reload, Replica};
use inforce_protocol::policy::{DelayMeter, Probe};
use inforce_protocol::{Incarnation, LeaseLength, Mark, Moment, NodeName};

use crate::riding::ms;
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
