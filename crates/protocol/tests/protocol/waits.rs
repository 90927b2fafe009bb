//! What a write waits for, beside servers that are healthy, silent, slow or flapping (P1 to P3).

use std::time::Duration;

use inforce_protocol::cache::{Replica, Settings};
use inforce_protocol::{DEFAULT_LONGEST_LEASE, GRACE_PERIOD, MAX_LEASE, Standing};

use crate::world::{At, BURST, ONE, PROMPT, World, fixed, ms};

const SHORTEST: Duration = ms(25);

/// Three nodes, whose relays serve this many caches.
pub(crate) fn fleet(caches: usize) -> World {
    let mut world = World::new(3);
    world.add_caches(caches, &[]);
    world.settle();
    world
}

#[test]
fn a_lone_write_waits_for_no_timer_whenever_it_comes() {
    for trusts_clock in [true, false] {
        let mut world = World::with(3, trusts_clock, DEFAULT_LONGEST_LEASE);
        world.add_caches(8, &[]);
        world.settle();
        for pause in 0..300 {
            world.run(Duration::from_micros(600 + 37 * pause));
            assert!(world.write() <= PROMPT);
        }
        assert_eq!(world.longest_lapse(0..8), Duration::ZERO);
        assert_eq!((world.in_force.census.caches, world.in_force.census.fenced), (8, 0));
    }
}

#[test]
fn caches_spread_over_the_relays_by_themselves() {
    let world = fleet(300);
    for relay in 0..3 {
        let share = (0..300).filter(|&cache| world.home(cache) == relay).count();
        assert!((75..=125).contains(&share), "relay {relay} has {share}");
    }
}

#[test]
fn a_silent_cache_delays_one_write_by_25_ms_and_answers_again_as_soon_as_it_has_caught_up() {
    for phase in 0..10 {
        let mut world = fleet(4);
        world.run(ms(phase));
        world.freeze([At::Cache(0)]);
        let wait = world.write();
        assert!((ms(14)..=SHORTEST + ms(10) + PROMPT).contains(&wait), "{wait:?}");
        assert_eq!((world.in_force.census.caches, world.in_force.census.fenced), (3, 1));
        assert!(world.keep_writing(ms(5), ms(3_000)) <= PROMPT);
        assert_eq!(world.longest_lapse(1..4), Duration::ZERO);
        world.release();
        world.run(ms(12));
        assert_eq!(world.check(0), Some(world.in_force.position));
    }
}

#[test]
fn a_cache_that_falls_silent_in_a_stream_of_writes_costs_one_lease_and_no_round_more() {
    for phase in 0..10 {
        let mut world = fleet(600);
        world.keep_writing(ms(1), ms(100 + phase));
        let lease = world.caches[0].replica.lease();
        world.freeze([At::Cache(0)]);
        let wait = world.keep_writing(ms(1), ms(100));
        assert!(wait <= lease + PROMPT, "{wait:?} for a lease of {lease:?}");
    }
}

#[test]
fn a_cache_that_leaves_delays_nothing() {
    let mut world = fleet(2);
    world.tell_cache(0, |replica, _| replica.leave());
    assert!(world.write() <= PROMPT);
    assert_eq!((world.in_force.census.caches, world.in_force.census.fenced), (1, 0));
}

#[test]
fn a_fixed_lease_is_what_was_asked_for_and_status_names_whom_a_write_waits_for() {
    let mut world = World::new(3);
    (0..3).for_each(|_| _ = world.add_cache(fixed(ms(500)), &[]));
    world.settle();
    world.freeze([At::Cache(1)]);
    let position = world.commit(1);
    world.run(ms(100));
    let standings = Vec::from_iter(world.views().iter().map(|it| (it.standing, it.lease)));
    assert_eq!(
        standings,
        [Standing::Current, Standing::Delaying, Standing::Current].map(|it| (it, ms(500)))
    );
    let wait = world.wait_for(position);
    assert!((ms(350)..=ms(600) + PROMPT).contains(&wait), "{wait:?}");
}

#[test]
fn a_lapse_that_checks_wait_out_is_not_shown_as_refusing_and_a_lasting_one_is() {
    let mut world = fleet(2);
    world.freeze([At::Cache(0)]);
    world.run(GRACE_PERIOD / 2);
    assert_eq!((world.views()[0].standing, world.views()[0].refusing), (Standing::Lapsed, false));
    world.run(GRACE_PERIOD);
    assert!(world.views()[0].refusing && !world.views()[1].refusing);
}

/// Freezes the first so many caches for this `span`, and returns the longest that their checks then wait.
fn stall(world: &mut World, caches: usize, span: Duration) -> Duration {
    world.freeze((0..caches).map(At::Cache));
    world.run(span);
    world.release();
    world.run(ms(503));
    world.longest_lapse(0..caches)
}

#[test]
fn a_server_that_stalls_keeps_the_shortest_lease_and_only_its_own_checks_wait() {
    let mut world = fleet(9);
    for _ in 0..10 {
        assert!(stall(&mut world, 1, ms(30)) <= ms(30));
        assert!(world.caches.iter().all(|it| it.replica.lease() == SHORTEST));
    }
    assert_eq!(world.longest_lapse(1..9), Duration::ZERO);
}

#[test]
fn a_relay_that_stalls_lengthens_no_lease_and_its_death_costs_a_write_under_50_ms() {
    for phase in 0..10 {
        let mut world = World::new(3);
        let sites = [0; 3].map(|_| world.add_site(1, ms(0)));
        sites.iter().for_each(|site| world.add_caches(3, site));
        // The caches have no other relay to turn to.
        world.hold(|from, to, _| matches!((from, to), (At::Relay(0..3), At::Cache(_))));
        world.settle();
        let stalling = At::Relay(sites[0][0]);
        for _ in 0..5 {
            world.freeze([stalling]);
            world.run(ms(50));
            world.release_member(stalling);
            world.keep_writing(ms(2), ms(100 + 2 * phase));
        }
        world.freeze([stalling]);
        let wait = world.keep_writing(ms(2), ms(100));
        assert!(wait < ms(50), "{wait:?}");
    }
}

#[test]
fn leases_follow_the_delays_of_most_servers_and_then_forget_them() {
    let mut world = fleet(9);
    assert!(stall(&mut world, 9, ms(30)) > Duration::ZERO);
    let lapses = (0..10).filter(|_| !stall(&mut world, 9, ms(30)).is_zero()).count();
    assert_eq!(lapses, 0);
    let lease = |world: &World| Replica::lease(&world.caches[0].replica);
    assert!((ms(40)..=ms(80)).contains(&lease(&world)), "{:?}", lease(&world));
    world.run(ms(2_000));
    assert_eq!(lease(&world), SHORTEST);
    // No lease would have covered this one.
    stall(&mut world, 9, ms(3_000));
    world.run(ms(2_000));
    assert_eq!(lease(&world), SHORTEST);
}

#[test]
fn however_a_server_flaps_no_write_waits_for_more_than_one_short_lease() {
    for (pause, good) in [(20, 20), (60, 100), (90, 300), (200, 50), (450, 3_000), (3_000, 500)] {
        let mut world = fleet(4);
        for _ in 0..6 {
            world.freeze([At::Cache(0)]);
            let position = world.commit(1);
            world.run(ms(pause));
            world.release();
            let wait = world.wait_for(position).max(world.keep_writing(ms(10), ms(good)));
            let most = if pause > 150 { SHORTEST + ms(10) } else { DEFAULT_LONGEST_LEASE };
            assert!(wait <= most + PROMPT, "{wait:?} for pauses of {pause} ms");
            assert!(world.check(0).is_some(), "it is kept out after a pause of {pause} ms");
        }
        assert_eq!(world.longest_lapse(1..4), Duration::ZERO);
    }
}

#[test]
fn a_slow_server_soon_delays_no_write_and_its_own_checks_wait_instead() {
    for settings in [Settings::default(), fixed(ms(500))] {
        let mut world = World::new(3);
        (0..4).for_each(|_| _ = world.add_cache(settings, &[]));
        world.settle();
        world.caches[0].apply_takes = ms(200);
        let lease = settings.fixed.map_or(SHORTEST, |it| it.get());
        assert!(world.keep_writing(ms(10), ms(1_000)) <= lease + ms(60));
        assert!(world.keep_writing(ms(10), ms(3_000)) <= PROMPT);
        assert!(world.longest_lapse([0]) < GRACE_PERIOD);
        assert_eq!(world.longest_lapse(1..4), Duration::ZERO);
        assert!(world.views().iter().all(|it| !it.refusing));
    }
}

#[test]
fn when_every_server_is_slow_the_writes_wait_and_no_check_does() {
    let mut world = fleet(6);
    world.caches.iter_mut().for_each(|cache| cache.apply_takes = ms(200));
    assert!(world.keep_writing(ms(10), ms(3_000)) >= ms(200));
    assert_eq!(world.longest_lapse(0..6), Duration::ZERO);
}

#[test]
fn a_server_that_is_the_slowest_through_a_burst_has_the_time_that_its_size_calls_for() {
    let mut world = fleet(6);
    world.caches[0].apply_takes = ms(600);
    let burst = world.commit(BURST);
    assert!(world.wait_for(burst) >= ms(600));
    assert_eq!(world.longest_lapse(0..6), Duration::ZERO);
}

#[test]
fn a_lone_server_that_renews_and_never_applies_delays_a_write_by_2_s_at_most() {
    let mut world = fleet(1);
    world.caches[0].apply_takes = ms(60_000);
    let wait = world.write();
    assert!((ms(1_500)..=MAX_LEASE).contains(&wait), "{wait:?}");
}

#[test]
fn a_cache_that_is_heard_and_hears_nothing_delays_writes_by_one_lease() {
    for peers in [0, 3] {
        let mut world = fleet(1 + peers);
        world.hold(|_, to, _| to == At::Cache(0));
        let wait = world.keep_writing(ms(10), ms(4_000));
        assert!(wait <= SHORTEST + ms(60), "{wait:?} beside {peers} others");
    }
}

#[test]
fn a_stall_in_the_midst_of_the_largest_range_makes_no_check_wait_for_the_rest() {
    for trusts_clock in [true, false] {
        let mut world = World::with(3, trusts_clock, DEFAULT_LONGEST_LEASE);
        world.add_caches(1, &[]);
        world.settle();
        world.caches[0].apply_takes = ms(1_200);
        let largest = world.commit(100 * BURST);
        world.run(ms(100));
        world.freeze([At::Cache(0)]);
        world.run(ms(200));
        world.release();
        world.wait_for(largest);
        assert_eq!(world.longest_lapse([0]), Duration::ZERO);
        world.caches[0].apply_takes = Duration::ZERO;
        world.run(ms(600));
        assert!(world.caches[0].replica.lease() < ms(200), "only its stall still counts");
    }
}

#[test]
fn a_cache_that_falls_silent_amid_a_range_costs_no_more_than_its_fixed_lease() {
    for phase in 0..20 {
        let mut world = World::new(3);
        // Alone at its relay, it is the last to be told what is due.
        let site = world.add_site(2, ms(1));
        world.add_cache(fixed(ms(1_000)), &site);
        (0..2).for_each(|_| _ = world.add_cache(fixed(ms(1_000)), &[]));
        world.settle();
        world.run(ms(7 * phase));
        world.caches[0].apply_takes = ms(5);
        world.commit(ONE);
        world.run(ms(1));
        world.freeze([At::Cache(0)]);
        let wait = world.keep_writing(ms(1), ms(200));
        assert!(wait <= ms(1_001) + PROMPT, "{wait:?} in phase {phase}");
    }
}
