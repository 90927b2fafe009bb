//! Nodes that are cut off from each other, while the servers reach them all (T12).

use std::time::Duration;

use inforce_protocol::cache::Settings;
use inforce_protocol::{
    ClockTrust, DEFAULT_LONGEST_LEASE, HOLDS_CURRENT_FOR, Moment, Readiness, Round,
};

use crate::world::{At, Message, ONE, Relay, World, fixed, ms, roster};

fn machine(nodes: usize, member: At) -> Option<usize> {
    match member {
        At::Node(node) | At::Relay(node) if node < nodes => Some(node),
        _ => None,
    }
}

/// No node's machine hears another's, and no message passes that `is_lost` picks.
fn split(world: &mut World, is_lost: impl Fn(At, At, &Message) -> bool + 'static) {
    let nodes = world.nodes.len();
    world.hold(move |from, to, it| {
        machine(nodes, from).zip(machine(nodes, to)).is_some_and(|(a, b)| a != b)
            || is_lost(from, to, it)
    });
}

fn one_cache(nodes: usize, trusts_clock: bool, settings: Settings) -> World {
    let mut world = World::with(nodes, trusts_clock, DEFAULT_LONGEST_LEASE);
    world.add_cache(settings, &[]);
    world.settle();
    world
}

#[test]
fn servers_answer_through_a_split_and_its_end() {
    for (nodes, trusts_clock) in [(3, true), (3, false), (5, true), (5, false)] {
        for (settings, most) in [(Settings::default(), ms(200)), (fixed(ms(500)), Duration::ZERO)] {
            for span in [90, 700, 3_017] {
                let mut world = one_cache(nodes, trusts_clock, settings);
                world.run(ms(span % 100));
                split(&mut world, |_, _, _| false);
                world.run(ms(span));
                world.release();
                world.keep_writing(ms(10), ms(1_000));
                let lapse = world.longest_lapse([0]);
                assert!(lapse <= most, "{lapse:?}: {nodes} nodes, {trusts_clock}, {span} ms");
                assert!(world.write() <= ms(1));
                assert_eq!((world.in_force.census.caches, world.in_force.census.fenced), (1, 0));
            }
        }
    }
}

#[test]
fn no_check_waits_once_the_split_is_known() {
    let mut world = World::new(3);
    let site = world.add_site(2, ms(1));
    world.add_caches(1, &site);
    world.add_caches(30, &[]);
    world.settle();
    split(&mut world, |_, _, _| false);
    world.run(ms(300));
    world.longest_lapse(1..31);
    world.run(ms(10_000));
    assert_eq!(world.longest_lapse(0..31), Duration::ZERO);
}

#[test]
fn a_round_is_confirmed_by_a_majority_of_the_relays_and_by_no_fewer() {
    for trusts_clock in [true, false] {
        let settings = Settings { clock: ClockTrust::None, ..Settings::default() };
        let mut world = one_cache(5, trusts_clock, settings);
        for (number, unheard) in [(1, 2), (2, 3)] {
            split(&mut world, move |from, to, _| {
                to == At::Cache(0) && machine(unheard, from).is_some()
            });
            world.run(ms(1_000));
            let round = Round { number, nonce: number };
            world.tell_cache(0, |replica, now| replica.begin_round(now, round, true));
            world.run(ms(2));
            assert_eq!(world.caches[0].confirmed, 1);
            assert_eq!(world.check(0).is_some(), unheard == 2);
        }
    }
}

#[test]
fn a_relay_that_goes_by_its_own_node_does_not_speak_for_a_majority() {
    let mut world = one_cache(3, true, fixed(ms(500)));
    let speaks = |world: &World| world.relays.iter().any(|it| it.upstream.basis().is_some());
    assert!(speaks(&world));
    split(&mut world, |_, _, _| false);
    world.run(ms(1_500));
    let is_partial = |it: &&Relay| it.upstream.readiness(Moment::ZERO) == Readiness::Alone;
    let alone = Vec::from_iter(world.relays.iter().filter(is_partial));
    assert!(!alone.is_empty() && alone.iter().all(|it| it.upstream.basis().is_none()));
}

/// The world's log goes on without links. It holds every deadline to promise 2.
#[test]
fn a_write_waits_out_the_partial_leases_of_a_silent_cache() {
    for trusts_clock in [true, false] {
        let mut world = one_cache(3, trusts_clock, fixed(ms(500)));
        split(&mut world, |_, _, _| false);
        world.run(ms(1_500));
        assert!(world.check(0).is_some());
        world.freeze([At::Cache(0)]);
        assert!(world.write() >= ms(300));
    }
}

#[test]
fn a_partial_lease_counts_only_from_its_floor_on() {
    let mut world = one_cache(3, true, Settings::default());
    split(&mut world, |_, to, it| to == At::Cache(0) && it.is_range());
    world.run(ms(500));
    assert!(world.check(0).is_some());
    let position = world.commit(ONE);
    world.wait_for(position);
    world.run(ms(500));
    assert_eq!(world.check(0), None);
}

#[test]
fn only_the_nodes_of_the_roster_count() {
    let mut world = one_cache(5, true, Settings::default());
    let change = world.describe(|it| it.roster = roster(0..3));
    world.wait_for(change);
    split(&mut world, |from, to, _| to == At::Cache(0) && machine(2, from).is_some());
    world.run(ms(1_500));
    assert_eq!(world.check(0), None);
}

fn one_holder(nodes: usize, trusts_clock: bool, settings: Settings) -> World {
    let mut world = World::with(nodes, trusts_clock, DEFAULT_LONGEST_LEASE);
    world.add_cache(settings, &[]);
    world.caches[0].may_hold = true;
    world.settle();
    world.tell_cache(0, |replica, now| replica.declare_holds(now, true));
    world.run(ms(1_000));
    world
}

/// Whether the cache can say throughout the next `span` that its holds stand.
fn holds_stand_for(world: &mut World, span: Duration) -> bool {
    (0..span.as_millis() / 10).all(|_| {
        world.run(ms(10));
        world.now < world.caches[0].replica.holds_covered_until() + HOLDS_CURRENT_FOR
    })
}

#[test]
fn holds_stand_through_a_split_and_its_end() {
    for (nodes, trusts_clock) in [(3, true), (3, false), (5, true), (5, false)] {
        for settings in [Settings::default(), fixed(ms(500))] {
            let mut world = one_holder(nodes, trusts_clock, settings);
            split(&mut world, |_, _, _| false);
            assert!(holds_stand_for(&mut world, ms(3_000)), "{nodes} nodes, {trusts_clock}");
            world.release();
            assert!(holds_stand_for(&mut world, ms(3_000)), "{nodes} nodes, {trusts_clock}");
        }
    }
}

#[test]
fn a_minority_of_split_nodes_covers_no_hold() {
    let mut world = one_holder(3, true, Settings::default());
    split(&mut world, |from, to, _| to == At::Cache(0) && machine(2, from).is_some());
    world.run(ms(1_500));
    assert!(!holds_stand_for(&mut world, ms(10)));
}
