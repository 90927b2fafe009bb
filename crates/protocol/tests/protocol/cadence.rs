//! Among many relays, neither checks nor writes add to the messages that a node gets (P5).

use std::time::Duration;

use inforce_protocol::cache::Settings;
use inforce_protocol::{ClockTrust, DEFAULT_LONGEST_LEASE, FromNode, Round};

use crate::world::{At, HOP, Message, ONE, PROMPT, World, ms};

/// So many sites, at a round trip of 2 ms from 3 nodes, each with one relay and one cache.
fn sites(count: usize, trusts_clock: bool) -> World {
    let mut world = World::with(3, trusts_clock, DEFAULT_LONGEST_LEASE);
    let clock = if trusts_clock { ClockTrust::Steady } else { ClockTrust::None };
    for _ in 0..count {
        let site = world.add_site(1, ms(2));
        world.add_cache(Settings { clock, ..Settings::default() }, &site);
    }
    world.settle_for(ms(800));
    world
}

/// For 200 ms there is a write every 2 ms, and each cache begins a round as soon as its last is
/// confirmed. Returns a node's messages a second, the longest round and the longest write.
fn under_load(world: &mut World) -> (u64, Duration, Duration) {
    let before = world.received[&At::Node(0)];
    let mut rounds = vec![(0, world.now); world.caches.len()];
    let mut longest = Duration::ZERO;
    let mut writes = Vec::new();
    for step in 0..1_000 {
        for (cache, (number, began)) in rounds.iter_mut().enumerate() {
            longest = longest.max(world.now.since(*began));
            if world.caches[cache].confirmed >= *number {
                *number += 1;
                *began = world.now;
                let round = Round { number: *number, nonce: *number };
                world.tell_cache(cache, |replica, now| replica.begin_round(now, round, true));
            }
        }
        writes.extend((step % 10 == 0).then(|| world.commit(ONE)));
        world.run(2 * HOP);
    }
    let messages = (world.received[&At::Node(0)] - before) * 5;
    (messages, longest, writes.into_iter().map(|it| world.wait_for(it)).max().unwrap())
}

#[test]
fn a_node_gets_no_more_messages_from_150_relays_than_from_50_however_many_checks_wait() {
    for trusts_clock in [false, true] {
        for relays in [50, 150] {
            let cadence = Duration::from_micros(83) * relays;
            let (messages, round, write) = under_load(&mut sites(relays as usize, trusts_clock));
            assert!(messages < 14_000, "{messages} messages a second from {relays} relays");
            assert!(round <= cadence + ms(3), "a check has waited {round:?}");
            assert!(write <= cadence + ms(5), "a write has waited {write:?}");
        }
    }
}

#[test]
fn a_lone_write_does_not_wait_for_the_cadence() {
    for trusts_clock in [false, true] {
        let mut world = sites(100, trusts_clock);
        for gap in 40..50 {
            let wait = world.write();
            assert!(wait <= ms(2) + PROMPT, "{wait:?}");
            world.run(ms(gap));
        }
        assert_eq!(world.longest_lapse(0..100), Duration::ZERO);
    }
}

#[test]
fn the_cadence_crosses_a_link() {
    let mut world = sites(20, true);
    world.hold(|_, _, it| matches!(it, Message::FromNode(FromNode::Grant(_))));
    world.run(ms(20));
    let Some((.., Message::FromNode(FromNode::Grant(sent)))) = world.held.pop() else { panic!() };
    assert!(!sent.fleet.cadence.is_zero());
    let bytes = postcard::to_allocvec(&FromNode::Grant(sent).for_link()).unwrap();
    let FromNode::PacedGrant(grant, cadence) = postcard::from_bytes(&bytes).unwrap() else {
        panic!()
    };
    assert_eq!(grant.with_cadence(cadence), sent);
}
