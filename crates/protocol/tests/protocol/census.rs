//! Which caches a write's reply counts as fenced, as caches fall silent and others arrive.

use std::collections::{BTreeMap, BTreeSet};

use inforce_protocol::ToNode;
use inforce_protocol::cache::Settings;

use crate::waits::fleet;
use crate::world::{At, Message, ONE, World, ms};

#[derive(Clone, Copy)]
struct Cache {
    number: u8,
    server: &'static str,
    is_agent: bool,
}

fn agent(number: u8, server: &'static str) -> Cache {
    Cache { number, server, is_agent: true }
}

fn private(number: u8, server: &'static str) -> Cache {
    Cache { number, server, is_agent: false }
}

/// In each phase the caches that it lists keep up for 5 s. Returns how many are fenced in the end.
fn fenced_after(phases: &[&[Cache]]) -> u32 {
    let mut world = World::new(3);
    let mut started = BTreeMap::new();
    for caches in phases {
        world.freeze((0..world.caches.len()).map(At::Cache));
        world.run(ms(100));
        for cache in *caches {
            let server = cache.server.bytes().map(usize::from).sum();
            let settings = Settings { is_agent: cache.is_agent, ..Settings::default() };
            let number = *started
                .entry(cache.number)
                .or_insert_with(|| world.add_cache_on(server, settings, &[]));
            world.release_member(At::Cache(number));
        }
        world.keep_writing(ms(100), ms(5_000));
    }
    let census = world.in_force.census;
    assert_eq!(world.views().len() as u32, census.caches + census.fenced, "`status` agrees");
    census.fenced
}

#[test]
fn an_agent_that_its_server_has_replaced_is_not_counted() {
    let [first, second, third] = [1, 2, 3].map(|number| agent(number, "web"));
    assert_eq!(fenced_after(&[&[first], &[]]), 1);
    assert_eq!(fenced_after(&[&[first], &[second]]), 0);
    assert_eq!(fenced_after(&[&[first], &[second], &[third]]), 0);
    assert_eq!(fenced_after(&[&[first], &[second], &[]]), 1);
}

#[test]
fn only_an_agent_of_the_same_name_replaces_an_agent() {
    assert_eq!(fenced_after(&[&[agent(1, "web-1")], &[agent(2, "web-2")]]), 1);
    assert_eq!(fenced_after(&[&[agent(1, "web")], &[private(2, "web")]]), 1);
}

#[test]
fn a_private_cache_is_counted_whoever_arrives_beside_it() {
    assert_eq!(fenced_after(&[&[private(1, "web")], &[private(2, "web"), agent(3, "web")]]), 1);
}

#[test]
fn machines_that_share_a_name_are_counted_one_by_one() {
    let [first, second, third] = [1, 2, 3].map(|number| agent(number, "web"));
    assert_eq!(fenced_after(&[&[first], &[first, second], &[second]]), 1);
    assert_eq!(fenced_after(&[&[first, second], &[third]]), 1);
    // The first had only been cut off.
    assert_eq!(fenced_after(&[&[first], &[second], &[first, second], &[second]]), 1);
}

/// R3.
#[test]
fn a_node_counts_the_caches_that_could_not_turn_to_its_relay() {
    let mut world = fleet(4);
    let site = world.add_site(2, ms(20));
    world.add_caches(3, &site);
    world.settle();
    let counts = |world: &World| {
        [0, 1]
            .map(|node| world.nodes[node].grantor.link_count(world.now))
            .map(|it| (it.linked, it.caches))
    };
    assert_eq!(counts(&world), [(7, 7); 2]);
    world.hold(|from, to, _| {
        [from, to].contains(&At::Cache(0)) && [from, to].contains(&At::Relay(1))
    });
    world.run(ms(5_000));
    assert_eq!(counts(&world), [(7, 7), (6, 7)]);
}

/// R3. The cache's old home says that it has gone before its new one says that it has come.
#[test]
fn a_cache_that_is_between_two_homes_still_counts() {
    let mut world = fleet(4);
    let old = world.home(0);
    let [new, unreached] = [(old + 1) % 3, (old + 2) % 3];
    let is_of =
        |ends: [At; 2], relay| ends.contains(&At::Cache(0)) && ends.contains(&At::Relay(relay));
    world.hold(move |from, to, _| is_of([from, to], unreached));
    world.run(ms(5_000));
    let is_held = move |from, to, message: &Message| {
        let is_summary = matches!(message, Message::ToNode(ToNode::Summary(_)));
        is_of([from, to], unreached) || (is_summary && from == At::Relay(new))
    };
    world.hold(move |from, to, message| is_held(from, to, message) || is_of([from, to], old));
    world.run(ms(500));
    assert_eq!(world.home(0), new);
    world.hold(is_held);
    for _ in 0..500 {
        world.run(ms(10));
        let count = world.nodes[unreached].grantor.link_count(world.now);
        assert!(count.linked < count.caches, "{count:?}");
    }
}

/// Each count of `[caches, fenced]` that writes to 9 caches get, in the 4 s after the home of the first
/// has had a `fault`.
fn counts_after(fault: impl FnOnce(&mut World, usize)) -> Vec<[u32; 2]> {
    let mut world = fleet(9);
    let home = world.home(0);
    fault(&mut world, home);
    let first = world.commit(ONE);
    let mut counts = BTreeSet::new();
    for _ in 0..800 {
        world.commit(ONE);
        world.run(ms(5));
        let census = world.in_force.census;
        counts.extend((world.in_force.position >= first).then_some([census.caches, census.fenced]));
    }
    Vec::from_iter(counts)
}

#[test]
fn every_write_counts_the_caches_of_a_frozen_relay_at_their_new_homes() {
    assert_eq!(counts_after(World::freeze_machine), [[9, 0]]);
}

#[test]
fn a_frozen_relay_hides_no_frozen_cache_of_another() {
    let counts = counts_after(|world, relay| {
        let other = (0..9).find(|&cache| world.home(cache) != relay);
        world.freeze(other.map(At::Cache));
        world.freeze_machine(relay);
    });
    assert_eq!(counts, [[8, 1]]);
}

#[test]
#[should_panic(expected = "a write miscounts")]
fn known_issue_a_cache_that_fails_with_its_relay_is_soon_not_counted() {
    let counts = counts_after(|world, relay| {
        world.freeze([At::Cache(0)]);
        world.freeze_machine(relay);
    });
    assert_eq!(counts, [[8, 1]], "a write miscounts");
}

#[test]
#[should_panic(expected = "a write miscounts")]
fn known_issue_a_relay_that_has_lost_only_its_caches_first_counts_them_as_fenced() {
    assert_eq!(counts_after(cut_from_its_caches), [[9, 0]], "a write miscounts");
}

fn cut_from_its_caches(world: &mut World, relay: usize) {
    world.hold(move |from, to, _| match (from, to) {
        (At::Cache(_), other) | (other, At::Cache(_)) => other == At::Relay(relay),
        _ => false,
    });
}

#[test]
fn the_caches_of_a_relay_that_has_lost_only_them_are_counted_once() {
    let counts = counts_after(cut_from_its_caches);
    assert!(counts.iter().all(|[caches, fenced]| caches + fenced == 9), "{counts:?}");
    for quiet in [1_000, 4_000] {
        let counts = counts_after(|world, relay| {
            cut_from_its_caches(world, relay);
            world.keep_writing(ms(quiet / 10), ms(quiet));
        });
        assert_eq!(counts, [[9, 0]]);
    }
}
