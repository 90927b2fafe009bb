//! Caches and relays that were away while a new cluster waited to be heard (H7).

use std::time::Duration;

use inforce_protocol::cache::{Reload, Settings};
use inforce_protocol::node::OwnHistory;
use inforce_protocol::{ClockTrust, FoundingRecord, Listed, NodeName, Origin, RelayId};

use crate::races::behind_one_relay;
use crate::world::{At, World, ms, node, signed};

const CACHE: At = At::Cache(0);

/// The third node stands for a spare.
fn listed(third: Listed) -> [(NodeName, Listed); 3] {
    [(node(0), Listed::Familiar), (node(1), Listed::Familiar), (node(2), third)]
}

fn start_cache(world: &mut World, settings: Settings, third: Listed) {
    world.add_cache(settings, &[]);
    world.caches[0].replica.list(listed(third).map(|(name, kind)| (RelayId::Node(name), kind)));
}

fn with_a_cache(settings: Settings, third: Listed) -> World {
    let mut world = World::new(3);
    start_cache(&mut world, settings, third);
    world.settle();
    world
}

/// The spare has a history that replaces the others', and its messages take until they are released.
fn restore_onto_the_spare(world: &mut World) {
    let record = FoundingRecord { history: Origin(8), replaces: vec![Origin(7)] };
    world.nodes[2].history = OwnHistory::default();
    world.nodes[2].history.adopt(Some(signed(record)));
    world.nodes[2].grantor.set_serves_caches(false);
    world.hold(|from, to, _| {
        matches!(from, At::Node(2) | At::Relay(2)) && !matches!(to, At::Node(2) | At::Relay(2))
    });
}

/// The old nodes answer at once, and the new one only after `delay`.
fn refuses_until_it_hears_the_spare(world: &mut World, delay: Duration) {
    let began = world.now;
    world.run(delay);
    assert!(world.caches[0].deadline <= began, "it has answered from the old history");
    world.release();
    world.run(ms(1_500));
    assert_eq!(world.caches[0].reload, Some(Reload::Foreign));
}

#[test]
fn a_cache_that_has_stalled_through_a_restore_hears_the_new_node_before_it_answers() {
    let mut world = with_a_cache(Settings::default(), Listed::Stranger);
    world.freeze([CACHE]);
    restore_onto_the_spare(&mut world);
    world.run(ms(14_000));
    world.release_member(CACHE);
    refuses_until_it_hears_the_spare(&mut world, ms(2_900));
}

#[test]
fn so_does_one_that_starts_late() {
    let mut world = World::new(3);
    restore_onto_the_spare(&mut world);
    start_cache(&mut world, Settings::default(), Listed::Stranger);
    refuses_until_it_hears_the_spare(&mut world, ms(2_900));
}

#[test]
fn its_workers_may_not_ask_the_old_nodes_meanwhile() {
    let mut world = with_a_cache(Settings::default(), Listed::Stranger);
    assert!(world.caches[0].replica.provable().is_some());
    world.freeze([CACHE]);
    restore_onto_the_spare(&mut world);
    world.run(ms(14_000));
    world.release_member(CACHE);
    world.run(ms(1_000));
    assert!(world.caches[0].replica.provable().is_none());
}

#[test]
fn so_does_one_that_is_starved_and_never_stalls_for_long() {
    let mut world = with_a_cache(Settings::default(), Listed::Stranger);
    restore_onto_the_spare(&mut world);
    for _ in 0..12 {
        world.freeze([CACHE]);
        world.run(ms(800));
        world.release_member(CACHE);
        world.run(ms(5));
    }
    refuses_until_it_hears_the_spare(&mut world, ms(2_000));
}

/// To the cache it looks as if the nodes' clocks had jumped.
#[test]
fn so_does_one_whose_clock_has_stopped() {
    let settings = Settings { clock: ClockTrust::None, ..Settings::default() };
    let mut world = with_a_cache(settings, Listed::Stranger);
    let set_clocks = |world: &mut World, unix_ms| {
        world.nodes.iter_mut().for_each(|node| node.grantor.set_wall_clock(world.now, unix_ms));
        world.run(ms(300));
    };
    set_clocks(&mut world, 1_800_000_000_000);
    restore_onto_the_spare(&mut world);
    set_clocks(&mut world, 1_800_000_014_000);
    refuses_until_it_hears_the_spare(&mut world, ms(2_500));
}

#[test]
fn so_does_a_relay_that_has_stalled_or_starts_late() {
    for (trusts_clock, restarts) in [(true, false), (true, true), (false, false), (false, true)] {
        let (mut world, relay) = behind_one_relay(3, trusts_clock, Settings::default());
        world.freeze([At::Relay(relay)]);
        restore_onto_the_spare(&mut world);
        world.run(ms(14_000));
        if restarts {
            world.restart_relay(relay);
        }
        world.relays[relay].upstream.list(listed(Listed::Stranger));
        world.release_member(At::Relay(relay));
        refuses_until_it_hears_the_spare(&mut world, ms(2_900));
    }
}

#[test]
fn an_address_that_stays_silent_costs_a_cache_that_was_away_a_bounded_wait_and_others_nothing() {
    for (third, stall, most) in [
        (Listed::Stranger, 2_900, 50),
        (Listed::Stranger, 4_000, 3_200),
        (Listed::Familiar, 4_000, 400),
    ] {
        let mut world = with_a_cache(Settings::default(), third);
        world.freeze_machine(2);
        world.run(ms(5_000));
        world.freeze([CACHE]);
        world.run(ms(stall));
        world.release_member(CACHE);
        world.run(ms(most));
        assert!(world.check(0).is_some(), "{third:?}, after a stall of {stall} ms");
    }
}

#[test]
fn nobody_waits_for_a_spare_that_turns_the_dial_away() {
    let mut world = World::new(3);
    world.freeze_machine(2);
    world.run(ms(1_000));
    start_cache(&mut world, Settings::default(), Listed::Stranger);
    world.tell_cache(0, |replica, now| replica.turned_away(RelayId::Node(node(2)), now));
    world.run(ms(20));
    assert!(world.check(0).is_some());
}
