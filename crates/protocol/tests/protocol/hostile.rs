//! One write after another, and a server that does what harm it can.

use std::time::Duration;

use inforce_protocol::cache::Settings;
use inforce_protocol::{DEFAULT_LONGEST_LEASE, MAX_LEASE, ToRelay, Want};

use crate::waits::fleet;
use crate::world::{At, Message, PROMPT, World, fixed, ms};

/// A change falls due at the next count, and a relay hears of that with its next renewal.
const FALLS_DUE: Duration = ms(45);

#[test]
fn a_server_that_abandons_long_leases_gets_only_the_longest_that_the_fleet_allows() {
    let mut world = fleet(4);
    for _ in 0..5 {
        let rogue = world.add_cache_on(99, fixed(MAX_LEASE), &[]);
        world.run(ms(500));
        world.freeze([At::Cache(rogue)]);
        let wait = world.write();
        assert!(wait <= DEFAULT_LONGEST_LEASE * 5 / 4 + PROMPT, "{wait:?}");
    }
}

#[test]
fn a_server_that_sits_on_every_write_soon_costs_each_only_the_usual_lease() {
    let mut world = fleet(12);
    let rogue = world.add_cache(fixed(DEFAULT_LONGEST_LEASE), &[]);
    world.settle();
    let mut sit_on_a_write = |_| {
        world.freeze([At::Cache(rogue)]);
        let wait = world.write();
        world.run(ms(90).saturating_sub(wait));
        world.release();
        world.run(ms(12));
        assert!(world.check(rogue).is_some(), "it is never kept out");
        wait
    };
    let waits = Vec::from_iter((0..100).map(&mut sit_on_a_write));
    assert!(waits[0] > ms(70) && waits[20..].iter().all(|&wait| wait <= ms(36)), "{waits:?}");
    world.keep_writing(ms(10), ms(2_500));
    assert!(world.caches[rogue].replica.lease() > ms(90));
}

#[test]
fn a_length_that_the_operator_allows_is_never_shortened() {
    let mut world = World::with(3, true, ms(1_000));
    world.add_caches(4, &[]);
    let patient = world.add_cache(fixed(ms(1_000)), &[]);
    world.settle();
    assert!(world.caches[patient].replica.lease() >= ms(930));
}

#[test]
fn one_servers_many_lagging_caches_have_one_vote_and_do_not_set_the_fleets_pace() {
    let mut world = fleet(9);
    for _ in 0..64 {
        let rogue = world.add_cache_on(99, fixed(MAX_LEASE), &[]);
        world.caches[rogue].apply_takes = ms(1_500);
    }
    world.settle();
    let wait = world.keep_writing(ms(10), ms(1_000));
    assert!(wait <= DEFAULT_LONGEST_LEASE + FALLS_DUE, "{wait:?}");
    assert!(world.keep_writing(ms(10), ms(4_000)) <= PROMPT);
    assert_eq!(world.longest_lapse(0..9), Duration::ZERO);
}

#[test]
fn nor_do_its_many_quick_caches_hurry_the_others() {
    let mut world = fleet(30);
    (0..64).for_each(|_| _ = world.add_cache_on(99, Settings::default(), &[]));
    world.settle();
    world.caches[..30].iter_mut().for_each(|cache| cache.apply_takes = ms(200));
    world.keep_writing(ms(10), ms(2_000));
    assert_eq!(world.longest_lapse(0..30), Duration::ZERO);
}

#[test]
fn incarnations_that_take_a_lease_and_vanish_do_not_pile_up() {
    let mut world = fleet(1);
    for _ in 0..600 {
        let rogue = world.add_cache_on(99, Settings::default(), &[]);
        world.run(ms(5));
        world.freeze([At::Cache(rogue)]);
        (0..3).for_each(|relay| world.hang_up(relay, rogue));
    }
    world.run(ms(4_000));
    assert!(world.views().len() <= 1 + 3 * 128, "{}", world.views().len());
    assert!(world.write() <= PROMPT);
}

/// It says what it likes about itself with each request, and asks as often as it is answered.
#[test]
fn no_lie_holds_a_write_for_much_more_than_the_longest_lease() {
    let lengths = [Duration::ZERO, ms(99), MAX_LEASE, Duration::MAX];
    let lies = lengths.into_iter().flat_map(|length| lengths.map(|least| (length, least)));
    for ((length, least), lag) in lies.flat_map(|lie| [20, 90, 400].map(|lag| (lie, lag))) {
        let mut world = fleet(5);
        world.caches[0].apply_takes = ms(lag);
        world.hold(|from, _, _| from == At::Cache(0));
        let first = world.commit(1);
        for step in 0..1_000 {
            for (from, to, message) in std::mem::take(&mut world.held) {
                let Message::ToRelay(ToRelay::Request(mut request)) = message else { continue };
                request.want = Want::Lease { length, least, at_once: true };
                request.follow = request.follow.or(Some(0));
                world.deliver(from, to, Message::ToRelay(ToRelay::Request(request)));
            }
            if step % 10 == 0 {
                world.commit(1);
            }
            world.run(ms(1));
        }
        let positions = (first.0..first.0 + 80).map(inforce_protocol::Position);
        let wait = positions.map(|position| world.wait_for(position)).max().unwrap();
        assert!(
            wait <= DEFAULT_LONGEST_LEASE + FALLS_DUE,
            "{wait:?} for {length:?}, {least:?} and {lag} ms"
        );
        assert_eq!(world.longest_lapse(1..5), Duration::ZERO);
    }
}
