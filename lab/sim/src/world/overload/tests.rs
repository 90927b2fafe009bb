//! What the policy does when relays or hosts are late, in simulated time.

use super::*;
use crate::plan::{Regime, Scene};
use crate::store::Bits;

/// So many caches behind the relays of 3 nodes, on a calm network, with 500 writes a second.
fn settled(servers: usize, cost: Duration) -> World<Bits> {
    let mut dice = Dice::new(1);
    let plan = Plan {
        nodes: 3,
        leases: vec![None; servers],
        homes: vec![None; servers],
        sites: Vec::new(),
        nodes_trust_clocks: true,
        window: usize::MAX,
        weather: Weather { write_gap: WRITE_GAP, ..Weather::CALM },
        ..Plan::draw(Scene::Overload, Regime::Adaptive, &mut dice)
    };
    let mut world = World::new(&plan, dice, false);
    world.env.cost = cost;
    world.servers.iter_mut().for_each(|server| server.host.checks_wait = true);
    world.begin();
    world.run_for(ms(5_000)).unwrap();
    world
}

fn refusals(world: &World<Bits>) -> u64 {
    world.servers.iter().map(|server| server.host.refusals.get()).sum()
}

fn messages_from_caches(world: &mut World<Bits>, span: Duration) -> u64 {
    let before = world.env.requests;
    world.run_for(span).unwrap();
    world.env.requests - before
}

/// How far ahead each server's deadline gets within 200 ms, in milliseconds.
fn leases(world: &mut World<Bits>) -> Vec<u64> {
    let mut leases = vec![0; world.servers.len()];
    let note = |world: &World<Bits>| {
        for (server, lease) in world.servers.iter().zip(&mut leases) {
            while server.host.has_lease_at(world.env.now + ms(*lease)) {
                *lease += 1;
            }
        }
        false
    };
    world.run_until(ms(200), note).unwrap();
    leases
}

/// For 4 s, every relay of a full crowd takes so many `times` as long over everything.
fn slow_down_suddenly(times: u32) {
    let mut world = settled(ServerId::MAX_COUNT, USUAL_COST);
    let before = refusals(&world);
    world.env.cost = USUAL_COST * times;
    world.run_for(ms(4_000)).unwrap();
    let refused = refusals(&world) - before;
    assert!(refused == 0, "healthy caches refused {refused} checks");
}

#[test]
fn writes_wait_for_relays_that_are_short_of_cpu_time() {
    let wait = |it: &World<Bits>| it.wait_beyond(it.env.judge.acknowledged.position());
    for (times, is_slow) in [(1, false), (30, true)] {
        let mut world = settled(ServerId::MAX_COUNT, times * USUAL_COST);
        assert_eq!(world.run_until(ms(500), |it| wait(it) > ms(100)).unwrap(), is_slow);
    }
}

#[test]
fn a_crowd_whose_relays_are_suddenly_30_times_slower_refuses_nothing() {
    slow_down_suddenly(30);
}

/// The relays' 6 threads could still give each cache a turn every 200 ms, a tenth of the longest lease.
#[test]
fn a_crowd_whose_relays_are_suddenly_100_times_slower_refuses_nothing() {
    slow_down_suddenly(100);
}

/// The relays are busy, and so have slowed the caches' turns. Then all of them stall.
#[test]
fn late_answers_do_not_raise_the_caches_rate_of_messages() {
    const STALL: Duration = ms(800);
    let mut world = settled(ServerId::MAX_COUNT, 30 * USUAL_COST);
    world.writing = false;
    world.run_for(ms(500)).unwrap();
    let usual = messages_from_caches(&mut world, STALL);
    world.nodes.iter_mut().for_each(|node| node.paused_until = world.env.now + STALL);
    let late = messages_from_caches(&mut world, STALL);
    // A quarter more is for the edges of the two spans.
    assert!(late <= usual * 5 / 4, "{usual} messages became {late} while their answers were late");
}

/// Every write would wait for a longer lease, when the server next fails.
#[test]
fn a_server_that_stalls_does_not_lengthen_its_own_lease() {
    let mut world = settled(9, USUAL_COST);
    for _ in 0..5 {
        world.servers[0].host.paused_until = world.env.now + ms(50);
        world.run_for(ms(500)).unwrap();
    }
    let leases = leases(&mut world);
    let longest_other = *leases[1..].iter().max().unwrap();
    // The servers' clocks differ by up to a quarter.
    assert!(leases[0] <= longest_other * 4 / 3, "s0 has lengthened its own lease: {leases:?} ms");
}
