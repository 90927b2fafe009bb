//! A cache whose clock may stop: leases that arrive late, rounds and the allowance (K1, C10, C11, T9).

use std::time::Duration;

use inforce_protocol::cache::Settings;
use inforce_protocol::{
    ClockTrust, DEFAULT_LONGEST_LEASE, FromRelay, Grant, HOST_SKEW, Round, ToRelay, Want,
};

use crate::races::{behind_one_relay, deliver_held};
use crate::world::{At, HOP, Message, PROMPT, World, fixed, ms, roster};

const CACHE: At = At::Cache(0);

fn with_clock(clock: ClockTrust) -> Settings {
    Settings { clock, ..Settings::default() }
}

/// A check on `cache` calls for round `number`.
fn begin(world: &mut World, cache: usize, number: u64, nonce: u64) {
    world.tell_cache(cache, |replica, now| replica.begin_round(now, Round { number, nonce }, true));
}

/// How long a check on cache 0 waits for round `number`.
fn round_trip(world: &mut World, number: u64) -> Duration {
    let began = world.now;
    begin(world, 0, number, number);
    while world.caches[0].confirmed < number {
        world.run(HOP);
        assert!(world.now < began + ms(5_000), "round {number} is never confirmed");
    }
    world.now.since(began)
}

#[test]
fn a_lease_that_has_ended_before_it_is_usable_still_moves_the_deadline() {
    let (mut world, _) = behind_one_relay(3, true, Settings::default());
    world.hold(|_, to, _| to == CACHE);
    world.run(ms(900));
    let deadline = world.caches[0].deadline;
    let (from, to, grant) = world.held.remove(
        world
            .held
            .iter()
            .position(|it| {
                matches!(it.2, Message::FromRelay(FromRelay::Grant(Grant { lease: Some(_), .. })))
            })
            .unwrap(),
    );
    world.deliver(from, to, grant);
    let moved = world.caches[0].deadline;
    assert!(
        deadline < moved && moved < world.now,
        "{deadline:?} became {moved:?} at {:?}",
        world.now
    );
}

#[test]
fn a_steady_relay_confirms_a_round_at_once_and_any_other_after_one_round_trip_to_the_nodes() {
    for (trusts_clock, most) in [(true, 2 * HOP), (false, ms(20) + ms(3))] {
        let mut world = World::with(3, trusts_clock, DEFAULT_LONGEST_LEASE);
        let site = world.add_site(2, ms(20));
        world.add_cache(with_clock(ClockTrust::None), &site);
        world.settle();
        for number in 1..200 {
            let took = round_trip(&mut world, number);
            assert!(took <= most, "{took:?}");
            world.run(Duration::from_micros(13 * number));
        }
    }
}

#[test]
fn the_rounds_of_200_caches_share_their_relays_requests_to_the_nodes() {
    let mut world = World::with(3, false, DEFAULT_LONGEST_LEASE);
    (0..200).for_each(|_| _ = world.add_cache(with_clock(ClockTrust::None), &[]));
    world.settle_for(ms(500));
    let before = world.received[&At::Node(0)];
    let mut began = [(0, world.now); 200];
    let end = world.now + ms(100);
    while world.now < end {
        for (cache, (round, at)) in began.iter_mut().enumerate() {
            assert!(world.now.since(*at) < ms(1), "a round has taken 1 ms");
            if world.caches[cache].confirmed >= *round {
                *round += 1;
                *at = world.now;
                begin(&mut world, cache, *round, *round);
            }
        }
        world.run(HOP / 2);
    }
    let rounds: u64 = began.iter().map(|(round, _)| round).sum();
    let requests = world.received[&At::Node(0)] - before;
    assert!(requests * 15 < rounds, "{requests} requests for {rounds} rounds");
}

#[test]
fn no_round_waits_long_for_a_relay_or_a_node_that_has_died() {
    for (trusts_clock, lease) in
        [(true, None), (false, None), (true, Some(2_000)), (false, Some(2_000))]
    {
        for victim in 0..3 {
            let mut world = World::with(3, trusts_clock, DEFAULT_LONGEST_LEASE);
            let fixed = lease.and_then(|it| fixed(ms(it)).fixed);
            world.add_cache(Settings { fixed, ..with_clock(ClockTrust::None) }, &[]);
            world.settle();
            world.freeze_machine(victim);
            let longest = (1..2_000).map(|number| round_trip(&mut world, number)).max().unwrap();
            assert!(longest <= ms(30), "{longest:?}");
        }
    }
}

#[test]
fn replies_to_requests_from_before_a_round_do_not_confirm_it() {
    let (mut world, _) = behind_one_relay(3, true, with_clock(ClockTrust::None));
    world.hold(|_, to, _| to == CACHE);
    world.run(ms(200));
    world.hold(|from, _, _| from == CACHE);
    begin(&mut world, 0, 1, 1);
    assert!(deliver_held(&mut world, |_, to, _| to == CACHE) > 0);
    assert_eq!(world.caches[0].confirmed, 0);
}

#[test]
fn a_round_after_a_write_is_confirmed_only_once_the_write_is_applied() {
    for trusts_clock in [true, false] {
        let (mut world, _) = behind_one_relay(3, trusts_clock, with_clock(ClockTrust::None));
        world.hold(|_, to, it| to == CACHE && it.is_range());
        world.write();
        begin(&mut world, 0, 1, 1);
        world.run(ms(10));
        assert_eq!(world.caches[0].confirmed, 0);
        deliver_held(&mut world, |_, to, _| to == CACHE);
        assert_eq!(world.caches[0].confirmed, 1);
    }
}

/// T1, T9: it cannot know that no write has come into force meanwhile.
#[test]
fn a_relay_that_has_no_leases_confirms_nothing() {
    for trusts_clock in [true, false] {
        let (mut world, _) = behind_one_relay(3, trusts_clock, with_clock(ClockTrust::None));
        world.hold(|from, _, _| matches!(from, At::Node(0 | 1)));
        world.run(if trusts_clock { ms(700) } else { ms(2) });
        begin(&mut world, 0, 1, 1);
        world.run(ms(500));
        assert_eq!(world.caches[0].confirmed, 0);
    }
}

#[test]
fn a_reverted_cache_takes_no_reply_to_its_first_run() {
    let (mut world, _) = behind_one_relay(3, true, with_clock(ClockTrust::None));
    let image = world.caches[0].clone();
    world.hold(|_, to, _| to == CACHE);
    begin(&mut world, 0, 1, 11);
    world.run(ms(1));
    world.caches[0] = image;
    world.hold(|from, _, _| from == CACHE);
    begin(&mut world, 0, 1, 22);
    assert!(deliver_held(&mut world, |_, to, _| to == CACHE) > 0);
    assert_eq!(world.caches[0].confirmed, 0);
}

#[test]
fn a_hold_ends_the_confirmation() {
    let (mut world, _) = behind_one_relay(3, true, with_clock(ClockTrust::None));
    round_trip(&mut world, 1);
    world.describe(|it| it.held = true);
    world.run(ms(5));
    assert_eq!(world.caches[0].confirmed, 0);
}

#[test]
fn a_confirmation_for_a_cache_of_the_last_release_delays_no_write() {
    let (mut world, relay) = behind_one_relay(3, true, with_clock(ClockTrust::None));
    world.hold(|from, _, _| from == CACHE);
    world.run(ms(200));
    world.held.clear();
    begin(&mut world, 0, 1, 1);
    world.run(HOP);
    let (from, to, mut confirmation) = world.held.pop().unwrap();
    let Message::ToRelay(ToRelay::Request(request)) = &mut confirmation else { unreachable!() };
    request.want = Want::Confirmation;
    world.freeze([CACHE]);
    world.run(ms(400));
    assert_eq!(to, At::Relay(relay));
    world.deliver(from, to, confirmation);
    assert!(world.write() <= ms(1) + PROMPT);
}

#[test]
fn a_round_that_nobody_waits_for_costs_no_message_and_renewals_confirm_it() {
    let (mut world, _) = behind_one_relay(3, true, with_clock(ClockTrust::None));
    world.hold(|from, _, _| from == CACHE);
    world.tell_cache(0, |replica, now| {
        replica.begin_round(now, Round { number: 1, nonce: 1 }, false)
    });
    world.run(HOP);
    assert!(world.held.iter().all(|it| it.0 != CACHE));
    world.holds = None;
    world.run(ms(250));
    assert_eq!(world.caches[0].confirmed, 1);
}

#[test]
fn a_cache_that_was_reverted_to_before_it_left_answers_again() {
    let (mut world, _) = behind_one_relay(3, true, with_clock(ClockTrust::None));
    let image = world.caches[0].clone();
    world.tell_cache(0, |replica, _| replica.leave());
    world.run(ms(10));
    world.caches[0] = image;
    assert!(round_trip(&mut world, 1) < ms(1_000));
}

#[test]
fn a_renamed_cache_keeps_no_lease_and_takes_none_that_was_on_its_way() {
    let (mut world, _) = behind_one_relay(3, true, with_clock(ClockTrust::Host));
    world.hold(|_, to, _| to == CACHE);
    world.run(ms(150));
    let name = world.new_name();
    world.tell_cache(0, |replica, now| replica.rename(now, name));
    assert!(deliver_held(&mut world, |_, to, _| to == CACHE) > 0);
    assert_eq!(world.check(0), None);
    world.holds = None;
    world.run(ms(50));
    assert!(world.check(0).is_some());
}

#[test]
fn a_relay_waits_out_the_skew_between_hosts_too() {
    for trusts_clock in [true, false] {
        let mut world = World::with(3, trusts_clock, DEFAULT_LONGEST_LEASE);
        world.add_cache(with_clock(ClockTrust::Host), &[]);
        world.settle();
        assert!(world.keep_writing(ms(7), ms(1_000)) <= PROMPT);
        assert_eq!(world.longest_lapse([0]), Duration::ZERO);
        world.freeze([CACHE]);
        world.write();
        assert!(world.now >= world.caches[0].deadline + HOST_SKEW);
    }
}

#[test]
fn workers_are_told_of_a_roster_before_they_can_see_its_state() {
    let mut world = World::new(3);
    world.add_cache(Settings::default(), &[]);
    world.settle();
    world.caches[0].apply_takes = ms(100);
    let change = world.describe(|it| it.roster = roster([0, 1]));
    world.run(ms(50));
    let replica = &world.caches[0].replica;
    assert!(replica.head().history.position() < change, "it is being applied");
    assert_eq!(replica.provable().map(|it| it.history.position()), Some(change));
}
