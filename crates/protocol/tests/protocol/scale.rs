//! The fleet of the target, and one five times as large, while relays die and a site is cut off.

use std::time::Duration;

use inforce_protocol::{GRACE_PERIOD, Position};

use crate::world::{At, World, ms};

const SITES: usize = 50;

/// What a relay takes over each message to a cache.
const TURN: Duration = Duration::from_micros(18);

fn play(caches: usize) {
    let mut world = World::new(5);
    let each = caches / SITES;
    let mut relays = Vec::new();
    for site in 1..=SITES {
        let pair = world.add_site(2, ms(3 * site as u64));
        pair.iter().for_each(|&relay| world.relays[relay].cost.0 = TURN);
        world.add_caches(each, &pair);
        relays.extend(pair);
    }
    world.run(ms(1_500));
    world.keep_writing(ms(2), ms(1_000));
    world.longest_lapse(0..caches);
    watch(&mut world, "calm", caches);

    world.freeze(relays.iter().rev().step_by(20).map(|&relay| At::Relay(relay)));
    watch(&mut world, "5 relays die", caches);

    let last_pair = relays[relays.len() - 2];
    let is_inside = move |at| match at {
        At::Node(_) => false,
        At::Relay(relay) => relay >= last_pair,
        At::Cache(cache) => cache >= caches - each,
    };
    world.hold(move |from, to, _| is_inside(from) != is_inside(to));
    watch(&mut world, "the farthest site is cut off", caches - each);
    assert!((caches - each..caches).all(|cache| world.check(cache).is_none()));
}

/// Writes 500 times in a second, in which the first so many caches are `healthy`.
fn watch(world: &mut World, scene: &str, healthy: usize) {
    let first = world.head().history.position().0 + 1;
    let longest = world.keep_writing(ms(2), ms(1_000));
    let last = world.head().history.position().0;
    let mut waits = Vec::from_iter((first..=last).map(|it| world.wait_for(Position(it))));
    waits.sort();
    let [median, p99] = [50, 99].map(|percent| waits[waits.len() * percent / 100]);
    let lapse = world.longest_lapse(0..healthy);
    println!("{scene}: waits of {median:.0?}, {p99:.0?} and {longest:.0?}; a lapse of {lapse:.0?}");
    assert!(lapse < GRACE_PERIOD, "checks were refused");
}

/// How many dials the caches have made to the nodes.
fn dials_to_nodes(world: &World) -> u64 {
    let is_to_node = |ends: &(At, At)| matches!(ends, (At::Cache(_), At::Relay(0..5)));
    world.dials.iter().filter(|(ends, _)| is_to_node(ends)).map(|(_, count)| count).sum()
}

/// Runs for so many `seconds`, in none of which the caches may dial the nodes more than `most` times.
fn run_calmly(world: &mut World, scene: &str, seconds: u32, most: usize) {
    let dials = |_| {
        let before = dials_to_nodes(world);
        world.run(ms(1_000));
        dials_to_nodes(world) - before
    };
    let dials = Vec::from_iter((0..seconds).map(dials));
    println!("{scene}: dials in each second: {dials:?}");
    assert!(dials.iter().all(|&it| it <= most as u64), "a stampede when {scene}: {dials:?}");
}

/// In a stampede, each cache would dial 5 times at once.
fn stall_the_nodes_and_cut_off_the_relays(sites: usize) {
    let caches = 200 * sites;
    let mut world = World::new(5);
    for site in 1..=sites {
        let pair = world.add_site(2, ms((150 * site / sites) as u64));
        world.add_caches(200, &pair);
    }
    world.settle_for(ms(8_000));
    for seconds in [1, 3] {
        (0..3).for_each(|node| world.freeze_machine(node));
        run_calmly(&mut world, "most nodes stall", seconds, caches);
        world.release();
        run_calmly(&mut world, "they return", 2, caches);
        assert!((0..caches).all(|cache| world.check(cache).is_some()));
    }
    run_calmly(&mut world, "the links are replaced", 10, caches / 5);
    world.longest_lapse(0..caches);
    world.hold(|from, to, _| {
        matches!((from, to), (At::Relay(5..), At::Node(_)) | (At::Node(_), At::Relay(5..)))
    });
    run_calmly(&mut world, "all relays lose the nodes", 3, caches);
    let lapse = world.longest_lapse(0..caches);
    println!("a lapse of {lapse:.0?}");
    assert!(lapse < GRACE_PERIOD / 2, "{lapse:?}");
}

#[test]
fn large_sites_neither_stampede_the_nodes_nor_refuse_while_those_serve() {
    stall_the_nodes_and_cut_off_the_relays(2);
}

#[test]
#[ignore = "takes minutes: journal/runs/virtual-fleets.md has the command"]
fn ten_thousand_caches_neither_stampede_the_nodes_nor_refuse_while_those_serve() {
    stall_the_nodes_and_cut_off_the_relays(SITES);
}

#[test]
#[ignore = "takes minutes: journal/runs/virtual-fleets.md has the command"]
fn ten_thousand_caches_in_fifty_sites_refuse_only_where_they_are_cut_off() {
    play(10_000);
}

#[test]
#[ignore = "takes minutes: journal/runs/virtual-fleets.md has the command"]
fn fifty_thousand_caches_in_fifty_sites_refuse_only_where_they_are_cut_off() {
    play(50_000);
}
