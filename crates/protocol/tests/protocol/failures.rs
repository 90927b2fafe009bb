//! What the failure or the restart of one relay or one node costs (P4, T5, T6).

mod sites;

use std::time::Duration;

use inforce_protocol::cache::{Reload, Settings};
use inforce_protocol::{DEFAULT_LONGEST_LEASE, FromFeeder, FromRelay};

use crate::waits::fleet;
use crate::world::{At, BURST, Message, PROMPT, World, fixed, ms};

/// What the nodes grant a near relay whose caches have the shortest lease.
const RELAY_LEASE: Duration = ms(105);

#[test]
fn a_relay_without_caches_costs_writes_nothing_even_when_it_dies() {
    let mut world = fleet(1);
    let idle = world.add_site(2, ms(150));
    world.settle();
    assert!(world.write() <= PROMPT);
    world.freeze_machine((world.home(0) + 1) % 3);
    world.freeze(idle.into_iter().map(At::Relay));
    assert!(world.keep_writing(ms(5), ms(500)) <= PROMPT);
}

#[test]
fn when_a_node_dies_with_its_relay_no_check_waits_and_writes_wait_once() {
    for (trusts_clock, phase) in
        [true, false].into_iter().flat_map(|it| (0..10).map(move |ms| (it, ms)))
    {
        let mut world = World::with(3, trusts_clock, DEFAULT_LONGEST_LEASE);
        world.add_caches(12, &[]);
        world.settle();
        world.run(ms(phase));
        let dead = world.home(0);
        world.freeze_machine(dead);
        assert!(world.keep_writing(ms(5), ms(300)) <= RELAY_LEASE);
        assert!(world.keep_writing(ms(5), ms(3_000)) <= PROMPT);
        assert_eq!((world.in_force.census.caches, world.in_force.census.fenced), (12, 0));
        world.release();
        assert!(world.keep_writing(ms(5), ms(6_000)) <= ms(12));
        assert!(world.keep_writing(ms(50), ms(14_000)) <= ms(12));
        assert_eq!(world.longest_lapse(0..12), Duration::ZERO);
        assert_eq!(world.home(0), dead, "it returns to its first choice");
    }
}

#[test]
fn a_relay_that_is_cut_off_from_the_nodes_loses_its_caches_before_any_lease_lapses() {
    for settings in [Settings::default(), fixed(ms(500))] {
        let mut world = World::new(3);
        let site = world.add_site(2, ms(1));
        world.add_cache(settings, &site);
        world.settle();
        let cut = At::Relay(world.home(0));
        world.hold(move |from, to, _| matches!(from, At::Node(_)) && to == cut);
        world.keep_writing(ms(10), ms(1_500));
        assert!(world.keep_writing(ms(10), ms(1_000)) <= ms(2));
        assert_eq!(world.longest_lapse([0]), Duration::ZERO);
    }
}

#[test]
fn a_planned_restart_of_a_relay_delays_no_write_and_no_check() {
    for settings in [Settings::default(), fixed(ms(500))] {
        let mut world = World::new(3);
        let site = world.add_site(2, ms(20));
        (0..10).for_each(|_| _ = world.add_cache(settings, &site));
        world.settle();
        for relay in site {
            world.tell_relay(relay, |upstream, now| upstream.leave(now));
            while !world.relays[relay].has_left {
                assert!(world.write() <= ms(21));
            }
            world.restart_relay(relay);
            assert!(world.keep_writing(ms(10), ms(6_000)) <= ms(21));
        }
        assert_eq!(world.longest_lapse(0..10), Duration::ZERO);
    }
}

#[test]
fn a_site_that_loses_all_its_relays_turns_to_the_nodes_and_refuses_nothing() {
    for relays in [1, 2] {
        let mut world = World::new(3);
        let site = world.add_site(relays, ms(85));
        world.add_caches(3, &site);
        world.add_caches(6, &[]);
        world.settle();
        assert!(world.caches[..3].iter().all(|it| it.replica.wants_nodes() == (relays == 1)));
        world.freeze(site.iter().copied().map(At::Relay));
        assert!(world.keep_writing(ms(10), ms(4_000)) <= ms(400));
        let lapse = world.longest_lapse(0..3);
        assert!(lapse < ms(200), "{lapse:?} with {relays}");
        world.release();
        world.run(ms(12_000));
        assert!((0..3).all(|cache| site.contains(&world.home(cache))));
        assert!(world.caches[..3].iter().all(|it| it.replica.wants_nodes() == (relays == 1)));
    }
}

#[test]
fn few_caches_of_a_large_site_dial_the_nodes_while_those_have_no_majority() {
    for distance in [ms(2), ms(85)] {
        let mut world = World::new(3);
        let site = world.add_site(2, distance);
        world.add_caches(200, &site);
        world.settle_for(ms(8_000));
        let most_dials = |world: &mut World, seconds| {
            let dials = |_| {
                world.dials.clear();
                world.run(ms(1_000));
                world.dials.iter().filter(|it| matches!(it.0.0, At::Cache(_))).map(|it| it.1).sum()
            };
            (0..seconds).map(dials).max().unwrap_or(0u64)
        };
        world.freeze([At::Node(0), At::Relay(0), At::Node(1), At::Relay(1)]);
        let during = most_dials(&mut world, 8);
        world.release();
        let after = most_dials(&mut world, 3);
        assert!((1..=32).contains(&during) && after <= 32, "{during}, {after} at {distance:?}");
        assert!((0..200).all(|cache| world.check(cache).is_some()));
    }
}

fn large_site_with_its_relays_cut_off() -> World {
    let mut world = World::new(3);
    let site = world.add_site(2, ms(2));
    world.add_caches(48, &site);
    world.settle();
    world.hold(|from, to, _| {
        matches!((from, to), (At::Relay(3..), At::Node(_)) | (At::Node(_), At::Relay(3..)))
    });
    world
}

#[test]
fn a_large_site_whose_relays_alone_are_cut_off_moves_to_the_nodes_and_links_to_all() {
    let mut world = large_site_with_its_relays_cut_off();
    world.run(ms(21_000));
    assert!((0..48).all(|cache| world.check(cache).is_some() && world.home(cache) < 3));
    for cache in 0..48 {
        let home = world.relays[world.home(cache)].id;
        let replica = &mut world.caches[cache].replica;
        replica.disconnected(world.now, home);
        replica.tick(world.now);
        assert_eq!(replica.lifelines().count(), 2, "a cache that loses its node keeps the others");
    }
}

#[test]
fn a_site_that_returns_fetches_its_backlog_through_its_relays_and_not_once_for_each_cache() {
    let mut world = World::new(3);
    let site = world.add_site(2, ms(85));
    world.add_caches(4, &site);
    world.settle();
    let is_inside = |it| !matches!(it, At::Node(_) | At::Relay(0..3));
    world.hold(move |from, to, _| is_inside(from) != is_inside(to));
    let wait = world.keep_writing(ms(10), ms(10_000));
    assert!(wait <= ms(400), "{wait:?}");
    assert_eq!((world.in_force.census.caches, world.in_force.census.fenced), (0, 4));
    // The links that were made before the cut have been replaced.
    world.held.retain(|(.., it)| matches!(it, Message::Dialed));
    world.release();
    world.hold(|from, to, it| {
        matches!((from, to), (At::Relay(0..3), At::Cache(_))) && it.is_range()
    });
    world.run(ms(1_500));
    assert!((0..4).all(|cache| world.check(cache) == Some(world.in_force.position)));
    assert!(world.held.is_empty());
}

#[test]
fn a_relay_takes_the_log_from_the_others_when_its_own_node_lags() {
    let mut world = fleet(1);
    let home = world.home(0);
    world.nodes[home].is_stalled = true;
    assert!(world.write() <= ms(40));
    assert!(world.keep_writing(ms(5), ms(3_000)) <= PROMPT);
    assert_eq!((world.home(0), world.longest_lapse([0])), (home, Duration::ZERO));
}

#[test]
fn a_burst_crosses_to_a_relay_once_even_if_its_source_has_just_died() {
    for dead in 0..3 {
        let mut world = World::new(3);
        let site = world.add_site(1, ms(20));
        world.add_caches(1, &site);
        world.settle();
        world.freeze_machine(dead);
        let relay = At::Relay(site[0]);
        world.hold(move |_, to, it| to == relay && it.is_range());
        let burst = world.commit(BURST);
        while world.held.iter().all(|(_, to, it)| *to != relay || !it.is_range()) {
            world.run(ms(1));
        }
        assert_eq!(
            world.held.iter().filter(|(_, to, it)| *to == relay && it.is_range()).count(),
            1
        );
        world.release();
        assert!(world.wait_for(burst) <= ms(250));
        assert_eq!(world.longest_lapse([0]), Duration::ZERO);
    }
}

#[test]
fn a_cache_leaves_a_home_that_grants_and_sends_no_ranges() {
    let mut world = fleet(1);
    let home = At::Relay(world.home(0));
    world.hold(move |from, _, it| from == home && it.is_range());
    assert!(world.write() <= ms(700));
    assert_eq!(world.longest_lapse([0]), Duration::ZERO);
}

#[test]
fn a_cache_loads_again_only_once_no_relay_that_is_well_has_the_log_that_it_needs() {
    let mut world = fleet(1);
    world.freeze_machine((world.home(0) + 1) % 3);
    world.run(ms(2_000));
    for reload in [None, Some(Reload::Compacted)] {
        world.deliver(
            At::Relay(world.home(0)),
            At::Cache(0),
            Message::FromRelay(FromRelay::Compacted),
        );
        assert_eq!(world.caches[0].reload, reload);
    }
}

#[test]
fn a_relay_that_starts_again_from_a_new_head_never_reports_for_what_it_granted_before() {
    let mut world = World::new(3);
    let site = world.add_site(1, ms(1));
    world.add_cache(fixed(ms(500)), &site);
    world.settle();
    world.freeze([At::Cache(0)]);
    for node in 0..3 {
        world.deliver(
            At::Node(node),
            At::Relay(site[0]),
            Message::FromFeeder(FromFeeder::Compacted),
        );
    }
    assert!(world.relays[site[0]].upstream.head().is_none());
    world.run(ms(10));
    assert!(world.relays[site[0]].upstream.head().is_some());
    assert!(world.write() >= ms(400));
}

#[test]
fn a_stall_of_a_distant_sites_last_relay_keeps_its_caches_at_the_nodes_no_longer_than_it_lasts() {
    let mut world = World::new(3);
    let site = world.add_site(1, ms(85));
    world.add_caches(3, &site);
    world.add_caches(6, &[]);
    world.settle();
    world.freeze([At::Relay(site[0])]);
    world.run(ms(60));
    world.release();
    world.settle_for(ms(400));
    world.keep_writing(ms(10), ms(3_000));
    assert_eq!(world.longest_lapse(0..3), Duration::ZERO);
}
