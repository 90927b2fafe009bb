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
