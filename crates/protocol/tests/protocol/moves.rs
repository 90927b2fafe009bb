//! A cache that moves gives nothing up, and does not wait for its lease to run out first (P4).

use std::time::Duration;

use inforce_protocol::cache::{Effect, Settings};

use crate::world::{At, World, fixed, ms};

fn fleet_of(settings: Settings) -> World {
    let mut world = World::new(3);
    (0..4).for_each(|_| _ = world.add_cache(settings, &[]));
    world.settle();
    world
}

#[test]
fn a_return_to_a_relay_that_has_just_failed_again_makes_no_check_wait() {
    let mut world = fleet_of(Settings::default());
    let first = world.home(0);
    world.freeze_machine(first);
    world.run(ms(1_000));
    world.release();
    while world.home(0) != first {
        world.run(Duration::from_micros(50));
    }
    world.freeze_machine(first);
    world.keep_writing(ms(10), ms(1_000));
    assert_eq!(world.longest_lapse([0]), Duration::ZERO);
}

#[test]
fn a_long_lease_outlasts_a_dead_home_and_a_stall_of_a_quarter_of_it_at_any_time() {
    for stalls_after in (0..500).step_by(20) {
        let mut world = fleet_of(fixed(ms(500)));
        world.keep_writing(ms(10), ms(100));
        world.freeze_machine(world.home(0));
        world.run(ms(stalls_after));
        world.freeze([At::Cache(0)]);
        world.run(ms(125));
        world.release_member(At::Cache(0));
        world.run(ms(1_000));
        assert_eq!(world.longest_lapse([0]), Duration::ZERO, "after {stalls_after} ms");
    }
}

#[test]
fn a_home_that_keeps_back_what_the_other_servers_have_is_left_in_time() {
    for (settings, most) in [(Settings::default(), ms(100)), (fixed(ms(500)), Duration::ZERO)] {
        let mut world = fleet_of(settings);
        let home = At::Relay(world.home(0));
        world.hold(move |from, to, it| (from, to) == (home, At::Cache(0)) && it.is_range());
        world.keep_writing(ms(10), ms(1_000));
        let lapse = world.longest_lapse([0]);
        assert!(lapse <= most, "{lapse:?}");
    }
}

#[test]
fn a_deaf_server_that_is_alone_at_its_relay_costs_one_lease() {
    for (servers, lease) in (2..6).flat_map(|servers| [100, 500].map(|it| (servers, ms(it)))) {
        for (deaf, pause) in (0..servers).flat_map(|deaf| (0..8).map(move |it| (deaf, 40 * it))) {
            let mut world = World::with(3, false, lease);
            (0..servers).for_each(|_| _ = world.add_cache(fixed(lease), &[]));
            world.settle();
            world.hold(move |_, to, _| to == At::Cache(deaf));
            world.run(ms(pause));
            let wait = world.keep_writing(ms(25), ms(300));
            assert!(
                wait <= lease + ms(65),
                "a write has waited {wait:?}, for a lease of {lease:?}"
            );
        }
    }
}

/// How long after its last word to a relay the first cache may still answer.
fn answers_when_muted(world: &mut World, is_unbacked_for: Duration) -> Duration {
    let muted_at = world.now;
    world.hold(|from, _, _| from == At::Cache(0));
    world.run(is_unbacked_for);
    (0..3).for_each(|node| world.release_member(At::Node(node)));
    world.run(ms(2_000));
    world.caches[0].deadline.since(muted_at)
}

#[test]
fn a_fixed_lease_ends_in_time_on_a_muted_server_however_long_its_request_was_held() {
    for lease in [20, 100, 500].map(ms) {
        for (phase, outage) in (0..10).flat_map(|it| [0, 1_000].map(|outage| (it, ms(outage)))) {
            let mut world = fleet_of(fixed(lease));
            world.run(lease * (40 + phase) / 40);
            assert_eq!(world.longest_lapse(0..4), Duration::ZERO, "{lease:?} lapses when idle");
            if !outage.is_zero() {
                world.freeze((0..3).map(At::Node));
                world.run(lease * 3 / 2);
            }
            let answers_for = answers_when_muted(&mut world, outage);
            assert!(answers_for <= lease * 9 / 10, "{answers_for:?} of {lease:?}, {outage:?}");
        }
    }
}

/// Promise 4. A distant server asks for a long lease, and a near one for the shortest.
#[test]
fn an_adaptive_lease_ends_in_time_on_a_muted_server_however_long_its_request_was_held() {
    for distance in [0, 100].map(ms) {
        for (phase, outage) in (0..10).flat_map(|it| [0, 1_000].map(|outage| (it, ms(outage)))) {
            let mut world = World::with(3, true, ms(500));
            world.distances.insert(At::Cache(0), distance / 2);
            world.add_caches(1, &[]);
            world.settle_for(ms(6_000 + 7 * phase));
            let lease = world.caches[0].replica.lease();
            if !outage.is_zero() {
                world.freeze((0..3).map(At::Node));
                world.run(ms(700));
            }
            let answers_for = answers_when_muted(&mut world, outage);
            assert!(answers_for <= lease.max(ms(110)), "{answers_for:?} of {lease:?}, {outage:?}");
        }
    }
}

#[test]
fn a_small_site_turns_to_near_nodes_at_once_when_its_only_relay_freezes() {
    let mut world = World::new(3);
    let site = world.add_site(1, Duration::ZERO);
    world.add_caches(4, &site);
    world.settle();
    world.freeze([At::Relay(site[0])]);
    world.run(ms(1_000));
    assert_eq!(world.longest_lapse(0..4), Duration::ZERO);
}

#[test]
fn a_site_whose_relays_all_freeze_turns_to_the_nodes_before_a_long_lease_has_ended() {
    for (settings, most) in [(Settings::default(), ms(120)), (fixed(ms(500)), Duration::ZERO)] {
        for phase in (0..100).step_by(10) {
            let mut world = World::with(3, true, ms(500));
            let site = world.add_site(2, Duration::ZERO);
            (0..4).for_each(|_| _ = world.add_cache(settings, &site));
            world.settle_for(ms(6_000 + phase));
            world.freeze(site.into_iter().map(At::Relay));
            world.run(ms(1_000));
            let lapse = world.longest_lapse(0..4);
            assert!(lapse <= most, "{lapse:?}");
        }
    }
}

#[test]
fn a_cache_whose_home_freezes_moves_at_once_to_a_relay_that_has_just_thawed() {
    for frozen_ms in (1_000..3_000).step_by(250) {
        let mut world = fleet_of(Settings::default());
        let home = world.home(0);
        world.freeze((0..3).filter(|&relay| relay != home).map(At::Relay));
        world.run(ms(frozen_ms));
        world.release();
        world.run(ms(300));
        world.freeze_machine(home);
        world.run(ms(2_000));
        assert_eq!(world.longest_lapse([0]), Duration::ZERO, "after {frozen_ms} ms");
    }
}

#[test]
fn no_cache_returns_to_a_relay_for_as_long_as_that_keeps_stalling() {
    let mut world = fleet_of(Settings::default());
    let flaky = world.home(0);
    for spell in 0..200 {
        world.freeze([At::Relay(flaky)]);
        world.run(ms(90));
        world.release();
        world.run(ms(80));
        assert!((0..4).all(|cache| world.home(cache) != flaky), "after {spell} stalls");
    }
    world.run(ms(80_000));
    assert_eq!(world.home(0), flaky);
}

/// The cache shares a starved machine with one of its site's relays, and reaches the other only slowly.
#[test]
fn nor_because_that_relay_is_a_few_milliseconds_nearer() {
    let mut world = World::new(3);
    let site = [0, 8].map(|round_trip| world.add_site(1, ms(round_trip))[0]);
    world.add_caches(4, &site);
    world.settle();
    for spell in 0..50 {
        world.freeze([At::Relay(site[0])]);
        world.run(ms(90));
        world.release();
        world.run(ms(200));
        assert!((0..4).all(|cache| world.home(cache) == site[1]), "after {spell} stalls");
    }
}

#[test]
fn a_cache_is_in_haste_for_2_s_after_a_stall_of_its_own_and_not_after_its_relays() {
    let mut world = fleet_of(Settings::default());
    for (stalled, is_hasty) in [(At::Relay(world.home(0)), false), (At::Cache(0), true)] {
        world.freeze([stalled]);
        world.run(ms(50));
        world.release();
        world.run(ms(1_900));
        assert_eq!(world.caches[0].replica.is_hasty(world.now), is_hasty);
        world.run(ms(200));
        assert!(!world.caches[0].replica.is_hasty(world.now));
    }
}

#[test]
fn a_cache_without_links_dials_10_times_a_second_until_its_grace_period_ends() {
    let mut world = fleet_of(Settings::default());
    let replica = &mut world.caches[0].replica;
    world.relays.iter().for_each(|relay| replica.disconnected(world.now, relay.id));
    let dials = (0..3_000).filter(|&elapsed| {
        replica.tick(world.now + ms(elapsed));
        Vec::from_iter(std::iter::from_fn(|| replica.next_effect())).contains(&Effect::DialAtOnce)
    });
    assert_eq!(Vec::from_iter(dials), Vec::from_iter((0..=1_000).step_by(100)));
}
