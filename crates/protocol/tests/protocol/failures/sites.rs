//! What the failure of all its relays, or of its line, costs a site and those who wait for it.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use inforce_protocol::{DEFAULT_LONGEST_LEASE, FromRelay, GRACE_PERIOD, Round, Standing};

use crate::world::{At, Message, ONE, World, ms};

/// A site of 2 relays and 2 caches, at this round trip from the nodes.
fn site_at(round_trip_ms: u64, trusts_clock: bool) -> (World, Vec<usize>) {
    site_of(2, round_trip_ms, trusts_clock)
}

fn site_of(servers: usize, round_trip_ms: u64, trusts_clock: bool) -> (World, Vec<usize>) {
    let mut world = World::with(3, trusts_clock, DEFAULT_LONGEST_LEASE);
    let site = world.add_site(2, ms(round_trip_ms));
    world.add_caches(servers, &site);
    world.settle_for(ms(20_000));
    (world, site)
}

fn cut_relays_from_nodes(world: &mut World) {
    let nodes = world.nodes.len();
    world.hold(move |from, to, _| match (from, to) {
        (At::Relay(relay), At::Node(_)) | (At::Node(_), At::Relay(relay)) => relay >= nodes,
        _ => false,
    });
}

#[test]
fn a_distant_site_refuses_nothing_when_all_its_relays_fall_silent() {
    for trusts_clock in [true, false] {
        for round_trip in [85, 150, 200, 300] {
            let (mut world, site) = site_at(round_trip, trusts_clock);
            world.freeze(site.into_iter().map(At::Relay));
            world.keep_writing(ms(10), ms(5_000));
            let lapse = world.longest_lapse(0..2);
            assert!(lapse < ms(120 + 2 * round_trip), "{lapse:?} at {round_trip}, {trusts_clock}");
        }
    }
}

#[test]
fn a_site_of_any_size_refuses_nothing_when_its_relays_lose_the_nodes() {
    for trusts_clock in [true, false] {
        for (servers, round_trip) in [(2, 2), (2, 200), (48, 2), (48, 200), (200, 85)] {
            let (mut world, _) = site_of(servers, round_trip, trusts_clock);
            cut_relays_from_nodes(&mut world);
            world.keep_writing(ms(50), ms(6_000));
            let lapse = world.longest_lapse(0..servers);
            let case = format!("{servers} servers at {round_trip}, {trusts_clock}");
            // A large site first gives the nodes time, in case they are only slow.
            let most = ms(120 + 2 * round_trip).max(if servers > 16 { ms(450) } else { ms(0) });
            assert!(lapse < most, "{lapse:?} for {case}");
        }
    }
}

#[test]
#[should_panic(expected = "it is slower than a small site")]
fn known_issue_a_large_site_is_slow_to_leave_relays_that_have_lost_the_nodes() {
    for trusts_clock in [true, false] {
        for (servers, round_trip) in [(48, 2), (48, 200), (200, 85)] {
            let (mut world, _) = site_of(servers, round_trip, trusts_clock);
            cut_relays_from_nodes(&mut world);
            world.keep_writing(ms(50), ms(6_000));
            let lapse = world.longest_lapse(0..servers);
            assert!(lapse < ms(120 + 2 * round_trip), "it is slower than a small site: {lapse:?}");
        }
    }
}

#[test]
fn a_large_site_that_has_turned_to_the_nodes_outlives_one_of_those() {
    let (mut world, _) = site_of(100, 20, true);
    cut_relays_from_nodes(&mut world);
    world.run(ms(4_500));
    world.freeze_machine(0);
    world.run(ms(5_000));
    let lapse = world.longest_lapse(0..100);
    assert!(lapse < GRACE_PERIOD, "{lapse:?}");
}

#[test]
fn a_large_site_replaces_its_links_to_a_dead_node_before_it_needs_them() {
    let (mut world, _) = site_of(100, 20, true);
    world.freeze_machine(0);
    world.run(ms(29_000));
    freeze_relays(&mut world);
    world.run(ms(3_000));
    let lapse = world.longest_lapse(0..100);
    assert!(lapse < ms(160), "{lapse:?}");
}

/// The longest lapse in a large site whose relays lose the nodes 9 s after one of those has died.
fn lapse_soon_after_a_node_died() -> Duration {
    let (mut world, _) = site_of(100, 20, true);
    world.freeze_machine(0);
    world.run(ms(9_000));
    cut_relays_from_nodes(&mut world);
    world.run(ms(3_000));
    world.longest_lapse(0..100)
}

#[test]
fn a_large_site_refuses_nothing_if_its_relays_lose_the_nodes_soon_after_one_has_died() {
    let lapse = lapse_soon_after_a_node_died();
    assert!(lapse < GRACE_PERIOD, "{lapse:?}");
}

#[test]
#[should_panic(expected = "checks wait for long")]
fn known_issue_a_large_site_is_slow_to_replace_its_links_to_a_dead_node() {
    let lapse = lapse_soon_after_a_node_died();
    assert!(lapse < ms(160), "checks wait for long: {lapse:?}");
}

/// How many messages the nodes' relays are sent by the site's caches in `span`, and how often those move.
fn load_on_nodes(
    world: &mut World,
    span: Duration,
    mut each_10_ms: impl FnMut(&mut World, u128),
) -> [u64; 2] {
    let sent = Rc::new(Cell::new(0));
    let counted = Rc::clone(&sent);
    world.hold(move |from, to, _| {
        counted
            .set(counted.get() + u64::from(matches!((from, to), (At::Cache(_), At::Relay(0..3)))));
        false
    });
    let homes = |world: &World| Vec::from_iter(world.caches.iter().map(|it| it.replica.home()));
    let mut moves = 0;
    for step in 0..span.as_millis() / 10 {
        let before = homes(world);
        each_10_ms(world, step);
        world.run(ms(10));
        moves += before.iter().zip(homes(world)).filter(|(was, is)| *was != is).count() as u64;
    }
    [sent.get(), moves]
}

#[test]
fn a_large_site_stays_put_and_spares_the_nodes_while_those_keep_stalling() {
    let (mut world, _) = site_of(200, 2, true);
    let [calm, _] = load_on_nodes(&mut world, ms(5_000), |_, _| ());
    assert!(calm <= 5 * 40, "{calm} messages in 5 s");
    let [sent, moves] = load_on_nodes(&mut world, ms(5_000), |world, step| match step % 25 {
        0 => (0..3).for_each(|node| world.freeze_machine(node)),
        20 => (0..3)
            .flat_map(|it| [At::Node(it), At::Relay(it)])
            .for_each(|it| world.release_member(it)),
        _ => {}
    });
    assert!(sent <= 5 * 40 && moves <= 5 * 200, "{sent} messages and {moves} moves in 5 s");
    assert!(world.longest_lapse(0..200) < GRACE_PERIOD / 2);
}

/// The relays lose the nodes, and the answers of so many of those take 80 ms longer than they did.
#[test]
fn a_large_site_turns_only_to_a_node_that_answers_promptly() {
    for slow in [1, 3] {
        let (mut world, _) = site_of(48, 2, true);
        world.distances.extend((0..slow).map(|relay| (At::Relay(relay), ms(41))));
        cut_relays_from_nodes(&mut world);
        world.run(ms(900));
        let moved = (0..48).filter(|&cache| world.home(cache) < 3);
        let homes = Vec::from_iter(moved.map(|cache| world.home(cache)));
        assert_eq!(homes.len(), if slow == 3 { 0 } else { 48 });
        assert!(!homes.contains(&0));
    }
}

fn freeze_relays(world: &mut World) {
    world.freeze((world.nodes.len()..world.relays.len()).map(At::Relay));
}

/// Relays that trust no clock `fail` just after a grant, as a check begins that needs a confirmation.
fn confirm_as_relays_fail(round_trip_ms: u64, fail: fn(&mut World)) {
    let (mut world, _) = site_at(round_trip_ms, false);
    let deadline = world.caches[0].deadline;
    while world.caches[0].deadline == deadline {
        world.run(ms(1));
    }
    fail(&mut world);
    let round = Round { number: 1, nonce: 1 };
    world.tell_cache(0, |replica, now| replica.begin_round(now, round, true));
    world.run(GRACE_PERIOD);
    assert_eq!(world.caches[0].confirmed, 1, "checks outwait the grace period at {round_trip_ms}");
}

#[test]
fn a_node_confirms_the_round_that_a_distant_sites_relays_leave_unanswered() {
    confirm_as_relays_fail(300, freeze_relays);
    confirm_as_relays_fail(300, cut_relays_from_nodes);
}

#[test]
fn a_very_distant_site_without_clocks_refuses_nothing_when_its_relays_fall_silent() {
    for round_trip in [400, 500, 600, 700] {
        confirm_as_relays_fail(round_trip, freeze_relays);
    }
}

#[test]
fn nor_when_they_lose_the_nodes() {
    for round_trip in [400, 500, 600, 700] {
        confirm_as_relays_fail(round_trip, cut_relays_from_nodes);
    }
}

#[test]
fn a_very_distant_site_without_clocks_takes_no_log_from_the_nodes_while_its_relays_serve() {
    let (mut world, _) = site_at(500, false);
    world.hold(|from, to, it| {
        matches!((from, to), (At::Relay(0..3), At::Cache(_))) && it.is_range()
    });
    world.keep_writing(ms(10), ms(10_000));
    assert_eq!(world.held.len(), 0);
}

#[test]
fn a_site_refuses_nothing_if_any_minority_of_nodes_fails_together_with_its_relays() {
    for (nodes, servers, round_trip, trusts_clock) in [
        (3, 100, 20, true),
        (5, 100, 20, true),
        (3, 24, 150, false),
        (5, 24, 85, false),
        (5, 24, 150, true),
    ] {
        for fail in [cut_relays_from_nodes, freeze_relays] {
            for earlier in [0, 2_500] {
                let mut world = World::with(nodes, trusts_clock, DEFAULT_LONGEST_LEASE);
                let site = world.add_site(2, ms(round_trip));
                world.add_caches(servers, &site);
                world.settle_for(ms(16_000));
                (0..nodes / 2).for_each(|node| world.freeze_machine(node));
                world.run(ms(earlier));
                fail(&mut world);
                world.run(ms(3_000));
                let lapse = world.longest_lapse(0..servers);
                let case = format!("{nodes} nodes, {servers} servers at {round_trip}, {earlier}");
                assert!(lapse < GRACE_PERIOD, "{lapse:?} for {case}");
            }
        }
    }
}

#[test]
fn a_new_cache_turns_to_the_nodes_at_once_if_its_relays_are_cut_off() {
    for servers in [2, 100] {
        let (mut world, site) = site_of(servers, 20, true);
        cut_relays_from_nodes(&mut world);
        world.run(ms(7_000));
        world.add_caches(8, &site);
        world.run(ms(600));
        let new = &world.caches[servers..];
        assert!(new.iter().all(|it| it.deadline + ms(50) > world.now), "beside {servers} servers");
    }
}

#[test]
fn no_write_waits_for_the_requests_that_a_site_had_sent_before_it_was_cut_off() {
    for (trusts_clock, is_written_meanwhile) in [(false, true), (false, false), (true, true)] {
        let (mut world, _) = site_at(150, trusts_clock);
        assert!(world.keep_writing(ms(10), ms(2_000)) < ms(200));
        let is_inside = |it| !matches!(it, At::Node(_) | At::Relay(0..3));
        world.hold(move |from, to, _| is_inside(from) != is_inside(to));
        match is_written_meanwhile {
            true => _ = world.keep_writing(ms(10), ms(5_000)),
            false => world.run(ms(5_000)),
        }
        // The old links still deliver what the site had sent, but it listens only to its new ones.
        world.held.retain(|(from, _, it)| is_inside(*from) || matches!(it, Message::Dialed));
        world.release();
        let wait = world.keep_writing(ms(10), ms(3_000));
        assert!(wait < ms(200), "{wait:?}, {trusts_clock}, {is_written_meanwhile}");
    }
}

/// Whether a cache reloads for an entry that its site's relays do not send it, with this `excuse`.
fn reloads_after(excuse: &FromRelay, nodes_lack_it: bool, round_trip_ms: u64) -> bool {
    let (mut world, _) = site_at(round_trip_ms, true);
    world.hold(move |from, to, it| {
        to == At::Cache(0) && it.is_range() && (nodes_lack_it || !matches!(from, At::Relay(0..3)))
    });
    let position = world.commit(ONE);
    for _ in 0..GRACE_PERIOD.as_millis() {
        world.run(ms(1));
        for (from, to, _) in std::mem::take(&mut world.held) {
            let said = if matches!(from, At::Relay(0..3)) { &FromRelay::Compacted } else { excuse };
            world.deliver(from, to, Message::FromRelay(said.clone()));
        }
    }
    let cache = &world.caches[0];
    assert!(cache.reload.is_some() || cache.replica.head().history.position() == position);
    cache.reload.is_some()
}

#[test]
fn a_cache_takes_from_a_node_the_log_that_only_its_sites_relays_have_skipped() {
    for round_trip in [2, 85, 200] {
        assert!(!reloads_after(&FromRelay::Skipped, false, round_trip), "at {round_trip}");
        assert!(reloads_after(&FromRelay::Skipped, true, round_trip), "at {round_trip}");
        assert!(reloads_after(&FromRelay::Compacted, false, round_trip), "at {round_trip}");
    }
}

#[test]
fn a_relay_is_called_lagging_only_when_it_is_behind_itself() {
    let (mut world, _) = site_at(2, true);
    world.caches.iter_mut().for_each(|it| it.apply_takes = ms(10));
    for _ in 0..1_000 {
        world.commit(ONE);
        world.run(ms(1));
        let is_blamed =
            world.nodes[0].grantor.relays(world.now).any(|it| it.standing == Standing::Delaying);
        assert!(!is_blamed, "a healthy relay is called lagging");
    }
    world.freeze((0..world.relays.len()).map(At::Relay));
    let is_blamed = (0..1_000).any(|_| {
        world.commit(ONE);
        world.run(ms(1));
        world.nodes[0].grantor.relays(world.now).any(|it| it.standing == Standing::Delaying)
    });
    assert!(is_blamed, "writes wait for frozen relays, and none is called lagging");
}
