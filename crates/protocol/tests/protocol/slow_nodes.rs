//! How a node finds that it is slower than the others, and what its relay's caches then do.

use std::collections::BTreeSet;
use std::time::Duration;

use inforce_protocol::Moment;
use inforce_protocol::policy::{DelayMeter, Probe};

use crate::waits::fleet;
use crate::world::{At, ms, node};

#[test]
fn a_slow_nodes_relay_is_left_at_once_and_used_only_once_no_other_answers() {
    let mut world = fleet(30);
    world.tell_relay(0, |upstream, _| upstream.set_slow(true));
    world.add_caches(30, &[]);
    world.run(ms(20));
    assert!((0..60).all(|cache| world.home(cache) != 0));
    world.freeze([1, 2].map(At::Relay));
    world.run(ms(500));
    assert!((0..30).all(|cache| world.home(cache) == 0 && world.check(cache).is_some()));
    assert!(world.longest_lapse(0..30) < Duration::from_millis(100));
}

#[test]
fn late_grants_from_the_other_nodes_send_no_cache_to_a_slow_one() {
    let mut world = fleet(30);
    world.tell_relay(0, |upstream, _| upstream.set_slow(true));
    world.run(ms(2_000));
    for late in [1, 2] {
        world.freeze([At::Relay(late)]);
        for step in 0..500 {
            world.run(ms(1));
            assert!((0..30).all(|cache| world.home(cache) != 0), "after {step} ms");
            if step == 30 {
                world.release();
            }
        }
    }
}

#[test]
fn a_cache_that_has_stalled_reads_what_has_come_before_it_gives_up_on_its_home() {
    let mut world = fleet(1);
    let home = world.home(0);
    world.freeze([At::Cache(0)]);
    world.run(ms(300));
    world.tell_cache(0, |_, _| ());
    assert_eq!(world.home(0), home);
    world.release();
    world.run(ms(50));
    assert!(world.home(0) == home && world.check(0).is_some());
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

#[test]
fn a_relay_says_ever_less_to_a_node_that_is_late_and_loses_no_time_once_it_answers() {
    let mut world = fleet(0);
    let site = world.add_site(2, ms(2));
    world.add_caches(20, &site);
    world.run(ms(1_500));
    let usual = world.keep_writing(ms(2), ms(300));
    let relay = At::Relay(site[0]);
    world.hold(move |from, to, _| (from, to) == (relay, At::Node(2)));
    world.keep_writing(ms(2), ms(200));
    let said = world.held.len();
    assert!((3..=15).contains(&said), "{said} messages in 200 ms");
    world.release();
    world.run(ms(10));
    world.freeze([At::Node(0)]);
    assert!(world.keep_writing(ms(2), ms(100)) <= usual + ms(5));
}
