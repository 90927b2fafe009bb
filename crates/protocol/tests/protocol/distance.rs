//! Servers and sites that are far from the nodes, where each round trip uses up much of the grace period.

use std::time::Duration;

use inforce_protocol::{DEFAULT_LONGEST_LEASE, GRACE_PERIOD, MAX_LEASE};

use crate::world::{At, ONE, PROMPT, World, ms};

/// Cache 0 is this `round_trip` from five nodes and their relays, beside which there are `near` others.
fn one_far(round_trip: u64, near: usize, longest_lease: Duration) -> World {
    let mut world = World::with(5, true, longest_lease);
    world.distances.insert(At::Cache(0), ms(round_trip) / 2);
    world.add_caches(1 + near, &[]);
    world.settle_for(ms(10_000));
    world
}

/// The longest that a check of cache 0 waits, if its home freezes at any moment, with so many `others`.
fn lapse_after_a_freeze(build: impl Fn() -> World, others: usize) -> Duration {
    let cases =
        (0..4).flat_map(|phase| (0..if others > 0 { 4 } else { 1 }).map(move |next| (phase, next)));
    let lapse = |(phase, next): (u64, usize)| {
        let mut world = build();
        world.keep_writing(ms(25), ms(1_000 + 25 * phase));
        let home = world.home(0);
        world.freeze_machine(home);
        (0..others).for_each(|_| world.freeze_machine((home + 1 + next) % 5));
        world.keep_writing(ms(25), ms(6_000));
        world.longest_lapse([0])
    };
    cases.map(lapse).max().unwrap()
}

#[test]
fn a_distant_cache_among_near_ones_refuses_nothing_and_soon_delays_no_write() {
    for round_trip in [85, 100, 200, 400, 800] {
        let mut world = one_far(round_trip, 8, DEFAULT_LONGEST_LEASE);
        assert!(world.keep_writing(ms(10), ms(2_000)) <= ms(90));
        assert!(world.keep_writing(ms(10), ms(4_000)) <= PROMPT);
        let lapse = world.longest_lapse([0]);
        assert!(lapse <= ms(round_trip + 60), "{lapse:?} at {round_trip} ms");
        assert!(world.views().iter().all(|it| !it.refusing));
    }
}

#[test]
fn nor_does_it_refuse_when_its_relay_freezes() {
    for round_trip in [100, 200, 250, 400, 600, 800] {
        let lapse = lapse_after_a_freeze(|| one_far(round_trip, 8, DEFAULT_LONGEST_LEASE), 0);
        assert!(lapse < GRACE_PERIOD, "{lapse:?} at {round_trip} ms");
    }
}

#[test]
fn nor_when_any_second_node_freezes_too() {
    let lapse = lapse_after_a_freeze(|| one_far(800, 8, DEFAULT_LONGEST_LEASE), 1);
    assert!(lapse < GRACE_PERIOD, "{lapse:?}");
}

#[test]
fn its_checks_need_not_wait_if_the_operator_lets_every_write_wait_for_it() {
    let mut world = one_far(200, 8, MAX_LEASE);
    let wait = world.keep_writing(ms(10), ms(4_000));
    assert!((ms(200)..=ms(215)).contains(&wait), "{wait:?}");
    assert_eq!(world.longest_lapse([0]), Duration::ZERO);
}

#[test]
fn a_fleet_that_is_all_distant_gets_leases_to_match_and_keeps_its_homes() {
    for round_trip in [100, 400, 1_000] {
        let mut world = one_far(round_trip, 0, DEFAULT_LONGEST_LEASE);
        let home = world.home(0);
        world.run(ms(5_000));
        assert!(world.keep_writing(ms(25), ms(5_000)) <= ms(round_trip + 260));
        assert_eq!(
            (world.home(0), world.longest_lapse([0])),
            (home, Duration::ZERO),
            "at {round_trip} ms"
        );
    }
}

#[test]
fn a_cache_at_1_s_refuses_nothing_when_its_relay_freezes() {
    let lapse = lapse_after_a_freeze(|| one_far(1_000, 0, DEFAULT_LONGEST_LEASE), 0);
    assert!(lapse < GRACE_PERIOD, "{lapse:?}");
}

#[test]
fn a_cache_at_500_ms_refuses_nothing_when_a_second_node_freezes_too() {
    let lapse = lapse_after_a_freeze(|| one_far(500, 0, DEFAULT_LONGEST_LEASE), 1);
    assert!(lapse < GRACE_PERIOD, "{lapse:?}");
}

#[test]
fn in_a_distant_site_no_check_waits_whichever_relay_and_nodes_freeze() {
    for round_trip in [20, 85, 150, 500, 1_000] {
        let mut world = World::new(5);
        let site = world.add_site(2, ms(round_trip));
        world.add_caches(2, &site);
        world.add_caches(8, &[]);
        world.settle_for(ms(15_000));
        assert!(world.keep_writing(ms(10), ms(2_000)) <= ms(round_trip) + PROMPT);
        [world.home(0), 0, 1].into_iter().for_each(|relay| world.freeze_machine(relay));
        let wait = world.keep_writing(ms(10), ms(4_000));
        assert!(
            wait <= ms(if round_trip <= 150 { 600 } else { 2_000 }),
            "{wait:?} at {round_trip} ms"
        );
        assert_eq!(world.longest_lapse(0..2), Duration::ZERO, "at {round_trip} ms");
    }
}

#[test]
fn a_silent_server_in_a_distant_site_costs_a_write_only_its_own_short_lease() {
    let mut world = World::new(3);
    let site = world.add_site(2, ms(150));
    world.add_caches(4, &site);
    world.settle();
    let position = world.commit(1);
    world.run(ms(74));
    world.freeze([At::Cache(0)]);
    assert!(world.wait_for(position) <= ms(150 + 35));
}

#[test]
fn a_stall_of_the_sites_line_makes_no_check_wait() {
    let mut world = World::new(3);
    let site = world.add_site(2, ms(150));
    world.add_caches(4, &site);
    world.settle();
    world.hold(|from, to, _| matches!(from, At::Node(_)) || matches!(to, At::Node(_)));
    world.run(ms(80));
    world.release();
    world.run(ms(1_000));
    assert_eq!(world.longest_lapse(0..4), Duration::ZERO);
}

#[test]
fn a_cache_prefers_a_near_relay_to_its_first_choice() {
    let mut world = World::new(3);
    world.distances.extend([At::Node(0), At::Relay(0)].map(|it| (it, ms(10))));
    world.add_caches(30, &[]);
    world.settle();
    assert!((0..30).all(|cache| world.home(cache) != 0));
}

#[test]
fn a_slow_cache_delays_no_write_behind_a_distant_relay_that_trusts_no_clock() {
    let mut world = World::with(3, false, DEFAULT_LONGEST_LEASE);
    let site = world.add_site(2, ms(150));
    world.add_caches(5, &site);
    world.settle();
    world.caches[0].apply_takes = ms(300);
    for _ in 0..150 {
        world.commit(ONE);
        world.run(ms(20));
    }
    let wait = world.keep_writing(ms(20), ms(4_000));
    assert!(wait <= ms(170), "{wait:?}");
    let lapse = world.longest_lapse([0]);
    assert!(lapse < GRACE_PERIOD, "{lapse:?}");
}
