//! The clock by which a cache tells that an expiry is overdue (C8).

use std::ops::RangeInclusive;
use std::time::Duration;

use inforce_protocol::Moment;
use inforce_protocol::cache::Settings;

use crate::races::{behind_one_relay, deliver_held};
use crate::world::{At, World, ms, roster};

const NOON: u64 = 1_800_000_000_000;
const CACHE: At = At::Cache(0);
const SLOW: Duration = ms(750);

/// The clock is never late. Each level may round it up by 3 ms, and add a trip or an eighth of a turn.
const ON_TIME: RangeInclusive<i64> = 0..=20;

/// The nodes' wall clocks show these times from the moment that is returned.
fn world_at(clocks: [u64; 3], trusts_clock: bool) -> (World, At, Moment) {
    let (mut world, relay) = behind_one_relay(3, trusts_clock, Settings::default());
    let began = world.now;
    world
        .nodes
        .iter_mut()
        .zip(clocks)
        .for_each(|(node, at)| node.grantor.set_wall_clock(began, at));
    world.run(ms(400));
    (world, At::Relay(relay), began)
}

/// By how many milliseconds the cache's clock is ahead of one that showed noon when the test `began`.
fn early_by(world: &World, began: Moment) -> i64 {
    world.caches[0].overdue.unix_ms(world.now) as i64
        - (NOON + world.now.since(began).as_millis() as u64) as i64
}

#[test]
fn the_clock_runs_on_with_no_news() {
    for trusts_clock in [true, false] {
        let (mut world, _, began) = world_at([NOON; 3], trusts_clock);
        world.hold(|_, to, _| to == CACHE);
        world.run(SLOW);
        assert!(ON_TIME.contains(&early_by(&world, began)), "{}", early_by(&world, began));
    }
}

#[test]
fn one_wrong_clock_is_outvoted_even_by_a_node_that_has_gone() {
    for wrong in [NOON - 3_000, NOON + 3_000] {
        let (mut world, _, began) = world_at([NOON, wrong, NOON], true);
        world.freeze([At::Node(2)]);
        world.run(ms(5_000));
        assert!(ON_TIME.contains(&early_by(&world, began)));
    }
}

#[test]
fn a_slow_request_or_reply_on_either_level_makes_the_clock_neither_early_nor_late() {
    for case in 0..4 {
        let (mut world, relay, began) = world_at([NOON; 3], true);
        let slow = move |from, to| match case {
            0 => from == CACHE,
            1 => to == CACHE,
            2 => from == relay && to != CACHE,
            _ => to == relay && from != CACHE,
        };
        world.hold(move |from, to, _| slow(from, to));
        world.run(SLOW);
        let old = world.held.len();
        world.run(SLOW);
        // Only the oldest, so that no quicker one puts the clock right.
        let stale = world.held[..old]
            .iter()
            .filter(|it| {
                slow(it.0, it.1) && ![it.0, it.1].iter().any(|it| matches!(it, At::Relay(0..3)))
            })
            .take(3)
            .cloned();
        for (from, to, message) in Vec::from_iter(stale) {
            world.deliver(from, to, message);
        }
        world.run(ms(5));
        assert!(
            ON_TIME.contains(&early_by(&world, began)),
            "{} in case {case}",
            early_by(&world, began)
        );
    }
}

/// The same holds if it is the cache's own clock that drifts.
#[test]
fn a_cache_whose_every_round_trip_is_slow_still_follows_the_clocks() {
    for step in [-60_000i64, 60_000] {
        let (mut world, _, began) = world_at([NOON; 3], true);
        world.distances.insert(CACHE, SLOW * 3 / 5);
        let stepped = (NOON + world.now.since(began).as_millis() as u64).strict_add_signed(step);
        world.nodes.iter_mut().for_each(|node| node.grantor.set_wall_clock(world.now, stepped));
        world.run(ms(4_000));
        assert!(
            (-460..=920).contains(&(early_by(&world, began) - step)),
            "{}",
            early_by(&world, began)
        );
    }
}

#[test]
fn a_reply_that_is_overtaken_does_not_set_the_clock_back() {
    let (mut world, _, began) = world_at([NOON - 5_000; 3], true);
    world.hold(|_, to, _| to == CACHE);
    world.run(ms(150));
    let overtaken = std::mem::take(&mut world.held);
    world.holds = None;
    let noon = NOON + world.now.since(began).as_millis() as u64;
    world.nodes.iter_mut().for_each(|node| node.grantor.set_wall_clock(world.now, noon));
    world.run(ms(500));
    world.held = overtaken;
    assert!(deliver_held(&mut world, |_, to, _| to == CACHE) > 0);
    assert!(ON_TIME.contains(&early_by(&world, began)));
}

#[test]
fn a_relay_that_was_paused_with_its_clocks_passes_on_the_time_that_the_nodes_have_now() {
    let (mut world, relay, began) = world_at([NOON; 3], false);
    let At::Relay(number) = relay else { unreachable!() };
    world.freeze([relay]);
    world.run(ms(1_500));
    world.relays[number].lost = ms(1_500);
    world.release_member(relay);
    while world.check(0).is_none() {
        world.run(ms(1));
    }
    assert!(early_by(&world, began) >= 0);
}

/// The replies are under way for longer than the pause lasted, so they do not contradict the old reading.
#[test]
fn nor_is_its_time_late_if_the_replies_after_the_pause_are_slow() {
    let (mut world, relay, began) = world_at([NOON; 3], false);
    let At::Relay(number) = relay else { unreachable!() };
    world.freeze([relay]);
    world.run(ms(500));
    world.relays[number].lost = ms(500);
    world.hold(move |from, to, _| matches!(from, At::Node(_)) && to == relay);
    world.release_member(relay);
    world.run(ms(10));
    world.hold(move |from, to, _| {
        matches!((from, to), (At::Node(_), _) | (_, At::Node(_))) && (to == relay || from == relay)
    });
    world.run(ms(900));
    let replies = Vec::from_iter(world.held.extract_if(.., |(_, to, _)| *to == relay));
    replies.into_iter().for_each(|(from, to, message)| world.deliver(from, to, message));
    world.run(ms(5));
    assert!(early_by(&world, began) >= 0, "{} ms", early_by(&world, began));
}

/// A check may have read the deadline that the old roster gave.
#[test]
fn the_clock_outlasts_a_roster_whose_majority_has_not_been_heard() {
    let (mut world, _, began) = world_at([NOON; 3], true);
    world.describe(|it| it.roster = roster([0, 3, 4]));
    world.run(ms(1_000));
    assert_eq!(world.check(0), None);
    assert!(ON_TIME.contains(&early_by(&world, began)));
}
