//! Large fleets, and relays whose messages pass through a bottleneck while the log grows without pause.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use inforce_protocol::cache::Settings;
use inforce_protocol::{ClockTrust, GRACE_PERIOD, Round};

use crate::world::{At, BURST, ONE, World, ms};

const fn micros(microseconds: u64) -> Duration {
    Duration::from_micros(microseconds)
}

/// A relay that takes this `cost` over each message to 400 caches, and has settled.
fn one_relay(cost: Duration) -> (World, usize) {
    one_relay_for(Settings::default(), cost)
}

fn one_relay_for(settings: Settings, cost: Duration) -> (World, usize) {
    let mut world = World::new(3);
    let relay = world.add_site(1, ms(0))[0];
    // Its caches have no other relay to turn to.
    world.hold(|from, to, _| matches!((from, to), (At::Relay(0..3), At::Cache(_))));
    world.relays[relay].cost.0 = cost;
    (0..400).for_each(|_| _ = world.add_cache(settings, &[relay]));
    world.run(ms(500));
    world.keep_writing(ms(2), ms(1_000));
    world.longest_lapse(0..400);
    (world, relay)
}

fn messages_to_caches(world: &World) -> u64 {
    world.received.range(At::Cache(0)..).map(|(_, count)| count).sum()
}

#[test]
fn caches_take_turns_so_that_no_queue_forms_and_a_lone_write_waits_for_none() {
    let (mut world, relay) = one_relay(micros(18));
    let before = messages_to_caches(&world);
    let wait = world.keep_writing(ms(1), ms(500));
    assert!(wait <= ms(13), "{wait:?}");
    assert!(world.relays[relay].busy_until[0].since(world.now) <= ms(3));
    // A range and a grant in each turn.
    assert!(messages_to_caches(&world) - before <= 2 * 400 * 52);
    assert_eq!(world.longest_lapse(0..400), Duration::ZERO);
}

#[test]
fn a_sudden_bottleneck_lengthens_the_round_and_the_leases_and_only_while_it_lasts() {
    let (mut world, relay) = one_relay(micros(18));
    world.relays[relay].cost.0 = micros(250);
    let round = micros(250) * 400;
    world.keep_writing(ms(2), ms(3_000));
    assert!(world.longest_lapse(0..400) < GRACE_PERIOD);
    let later = world.keep_writing(ms(2), ms(2_000));
    assert!(later < round * 2, "{later:?}");
    assert_eq!(world.longest_lapse(0..400), Duration::ZERO);

    world.relays[relay].cost.0 = micros(18);
    world.keep_writing(ms(2), ms(2_000));
    let after = world.keep_writing(ms(2), ms(500));
    assert!(after <= ms(13), "{after:?}");
}

#[test]
fn the_leases_of_a_crowd_outlast_a_stall_of_two_rounds() {
    let (mut world, relay) = one_relay(micros(18));
    world.relays[relay].cost.0 = micros(250);
    world.keep_writing(ms(2), ms(3_000));
    world.longest_lapse(0..400);
    world.freeze((0..400).map(At::Cache));
    world.run(2 * micros(250) * 400);
    (0..400).for_each(|cache| world.release_member(At::Cache(cache)));
    world.keep_writing(ms(2), ms(500));
    assert_eq!(world.longest_lapse(0..400), Duration::ZERO);
}

#[test]
fn a_write_waits_for_a_frozen_cache_of_a_crowd_little_longer_than_that_could_answer() {
    let (mut world, relay) = one_relay(micros(18));
    world.relays[relay].cost.0 = micros(250);
    world.keep_writing(ms(2), ms(3_000));
    // It answers one more turn, but is not heard.
    world.hold(|from, to, _| {
        from == At::Cache(0) || matches!((from, to), (At::Relay(0..3), At::Cache(_)))
    });
    let lease = world.caches[0].replica.lease();
    for _ in 0..lease.as_millis() / 4 {
        world.commit(ONE);
        world.run(ms(2));
    }
    world.write();
    let needless = world.now.since(world.caches[0].deadline);
    assert!(needless < lease / 6, "{needless:?} of {lease:?}");
}

#[test]
fn checks_that_need_rounds_without_pause_do_not_keep_a_crowded_relay_full() {
    let settings = Settings { clock: ClockTrust::None, ..Settings::default() };
    let (mut world, relay) = one_relay_for(settings, micros(18));
    world.relays[relay].cost.0 = micros(100);
    let mut rounds = [(0, world.now); 400];
    let mut longest = Duration::ZERO;
    let mut writes = Vec::new();
    for step in 0..2_000 {
        for (cache, (number, began)) in rounds.iter_mut().enumerate() {
            longest = longest.max(world.now.since(*began));
            if world.caches[cache].confirmed >= *number {
                *number += 1;
                *began = world.now;
                let round = Round { number: *number, nonce: *number };
                world.tell_cache(cache, |replica, now| replica.begin_round(now, round, true));
            }
        }
        writes.extend(Some(world.commit(ONE)).filter(|_| step >= 1_500));
        world.run(ms(2));
    }
    let wait = writes.into_iter().map(|it| world.wait_for(it)).max().unwrap();
    let sweep = micros(100) * 400;
    assert!(wait < 3 * sweep && longest < 4 * sweep, "writes wait {wait:?}, checks {longest:?}");
}

#[test]
fn frozen_caches_are_sent_little_and_do_not_slow_the_rest() {
    let (mut world, _) = one_relay(micros(18));
    world.freeze((200..400).map(At::Cache));
    world.keep_writing(ms(2), ms(200));
    let before = world.held.len();
    assert!(world.keep_writing(ms(2), ms(1_000)) <= ms(13));
    assert!(world.held.len() - before <= 200 * 5, "{}", world.held.len() - before);
}

/// A burst of 20,000 revocations is 800 MB in all, and each relay's line carries 80 MB/s.
#[test]
fn a_burst_to_9600_caches_on_a_slow_network_holds_a_write_for_well_under_2_s() {
    let mut world = World::new(5);
    for _ in 0..50 {
        let site = world.add_site(2, ms(1));
        world.add_caches(192, &site);
    }
    world.relays.iter_mut().for_each(|relay| relay.cost = (micros(35), Duration::from_nanos(13)));
    world.settle_for(ms(400));
    let burst = world.commit(BURST);
    let wait = world.wait_for(burst);
    assert!(wait <= ms(250), "{wait:?}");
    assert_eq!(world.in_force.census.caches, 9_600);
    assert_eq!(world.longest_lapse(0..9_600), Duration::ZERO);
}

/// The same behind the nodes' own relays, each of which has 160 MB to send.
#[test]
fn a_burst_that_takes_a_relay_2_s_holds_a_write_for_less() {
    let mut world = World::new(5);
    world.add_caches(960, &[]);
    world.relays.iter_mut().for_each(|relay| relay.cost.1 = Duration::from_nanos(125));
    world.settle_for(ms(400));
    let burst = world.commit(BURST);
    let wait = world.wait_for(burst);
    assert!(wait <= ms(1_900), "{wait:?}");
}

#[test]
fn a_nodes_work_does_not_grow_with_the_caches_behind_its_relays() {
    let messages = |caches: usize| {
        let mut world = World::new(5);
        for _ in 0..4 {
            let site = world.add_site(2, ms(1));
            world.add_caches(caches / 4, &site);
        }
        world.settle_for(ms(500));
        let before = world.received[&At::Node(0)];
        world.keep_writing(ms(10), ms(500));
        world.received[&At::Node(0)] - before
    };
    let few = messages(200);
    let many = messages(1_600);
    assert!(many <= few * 11 / 10, "{few} messages became {many}");
}

/// Caches that each have a machine, in so many `sites` of two relays.
fn apart(sites: usize, caches: usize) -> World {
    let mut world = World::new(3);
    for _ in 0..sites {
        let site = world.add_site(2, ms(0));
        world.add_caches(caches / sites, &site);
    }
    world.relays.iter_mut().for_each(|relay| relay.upstream.set_neighbours(Some(1)));
    world.settle_for(ms(800));
    world
}

#[test]
fn a_large_fleet_has_a_short_beat_unless_its_caches_share_machines() {
    let mut world = apart(6, 1_200);
    let wait = world.keep_writing(ms(2), ms(200));
    assert!(wait <= ms(6), "{wait:?}");
    world.relays.iter_mut().for_each(|relay| relay.upstream.set_neighbours(Some(200)));
    world.run(ms(500));
    let before = messages_to_caches(&world);
    world.keep_writing(ms(2), ms(280));
    // A range and a grant in each of about 20 turns.
    assert!(messages_to_caches(&world) - before <= 2 * 1_200 * 23);
}

/// That is one in each cadence, and a few summaries.
#[test]
fn each_of_a_hundred_relays_sends_a_node_under_130_messages_a_second() {
    let mut world = apart(50, 600);
    let before = world.received[&At::Node(0)];
    world.keep_writing(ms(2), ms(300));
    let each = (world.received[&At::Node(0)] - before) / 30;
    assert!(each < 130, "{each}");
}

/// Writes begin just as the lines of all three relays come to take this `cost` over each message, so no
/// move can help.
fn overload_every_relay(cost: Duration) {
    let mut world = World::new(3);
    world.add_caches(600, &[]);
    world.settle_for(ms(500));
    world.relays.iter_mut().for_each(|relay| relay.cost.0 = cost);
    world.keep_writing(ms(10), ms(3_000));
    let lapse = world.longest_lapse(0..600);
    assert!(lapse < GRACE_PERIOD, "checks were refused, in a lapse of {lapse:?}");
}

#[test]
fn caches_whose_relays_are_all_overloaded_stop_moving_and_refuse_nothing() {
    overload_every_relay(micros(150));
}

#[test]
fn a_sudden_tenfold_overload_of_every_relay_refuses_nothing() {
    overload_every_relay(micros(500));
}

/// Its caches have had no other relay, and its rounds and leases have become long enough for them all.
#[test]
fn a_relay_with_long_rounds_sheds_its_caches_to_one_with_short_ones() {
    let mut world = World::new(3);
    let site = world.add_site(2, ms(0));
    let other = At::Relay(site[1]);
    let is_node = |it| matches!(it, At::Relay(0..3));
    world.hold(move |from, to, _| matches!(to, At::Cache(_)) && (from == other || is_node(from)));
    world.add_caches(100, &site);
    world.relays[site[0]].cost.0 = micros(500);
    world.keep_writing(ms(10), ms(4_000));
    world.release();
    world.keep_writing(ms(10), ms(3_000));
    let wait = world.keep_writing(ms(10), ms(10_000));
    assert!(wait < ms(40), "{wait:?}");
}

/// How many messages the caches of [`one_relay`] send in 2 s of writes.
fn messages_from_caches(world: &mut World) -> u64 {
    let sent = Rc::new(Cell::new(0));
    let counted = Rc::clone(&sent);
    world.hold(move |from, to, _| {
        counted.set(counted.get() + u64::from(matches!((from, to), (At::Cache(_), At::Relay(3)))));
        matches!((from, to), (At::Relay(0..3), At::Cache(_)))
    });
    for _ in 0..100 {
        world.commit(ONE);
        world.run(ms(20));
    }
    sent.get()
}

/// The queue is where neither end can time it, as it is for a thread that waits for a core.
#[test]
fn a_queue_that_never_empties_does_not_raise_a_crowds_rate_of_messages() {
    let (mut world, relay) = one_relay(micros(18));
    world.relays[relay].cost.0 = micros(250);
    world.keep_writing(ms(2), ms(3_000));
    let usual = messages_from_caches(&mut world);
    world.distances.extend((0..400).map(|cache| (At::Cache(cache), ms(100))));
    let late = [(); 4].map(|()| messages_from_caches(&mut world));
    assert!(late.iter().all(|&it| it <= usual * 5 / 4), "{usual} messages became {late:?}");
}
