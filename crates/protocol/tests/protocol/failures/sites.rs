//! Failures that cost a site, or those who wait for it, more than they should. Each is an open bug.

use inforce_protocol::cache::Settings;
use inforce_protocol::{DEFAULT_LONGEST_LEASE, FromRelay, GRACE_PERIOD, Standing};

use crate::world::{At, Message, ONE, World, ms};

/// A site of 2 relays and 2 caches, at this round trip from the nodes.
fn site_at(round_trip_ms: u64, trusts_clock: bool) -> (World, Vec<usize>) {
    let mut world = World::with(3, trusts_clock, DEFAULT_LONGEST_LEASE);
    let site = world.add_site(2, ms(round_trip_ms));
    world.add_caches(2, &site);
    world.settle_for(ms(20_000));
    (world, site)
}

#[test]
#[should_panic(expected = "checks outwait the grace period")]
fn known_issue_a_distant_site_refuses_when_all_its_relays_fall_silent() {
    let (mut world, site) = site_at(200, false);
    world.freeze(site.into_iter().map(At::Relay));
    // This world keeps every link open, but a real cache dials the nodes only once it wants them.
    world.hold(|from, to, _| matches!((from, to), (At::Relay(0..3), At::Cache(0))));
    while !world.caches[0].replica.wants_nodes() {
        world.run(ms(1));
    }
    world.holds = None;
    (0..3).for_each(|relay| world.hang_up(relay, 0));
    world.run(ms(5_000));
    assert!(world.check(0).is_some());
    let lapse = world.longest_lapse([0]);
    assert!(lapse < GRACE_PERIOD, "checks outwait the grace period: {lapse:?}");
}

#[test]
#[should_panic(expected = "a new cache shuns the nodes")]
fn known_issue_a_new_cache_waits_for_relays_that_are_cut_off() {
    let (mut world, site) = site_at(20, true);
    world.hold(|from, to, _| {
        matches!((from, to), (At::Relay(3..), At::Node(_)) | (At::Node(_), At::Relay(3..)))
    });
    world.run(ms(7_000));
    assert!(world.check(0).is_some() && world.home(0) < 3);
    let new = world.add_cache(Settings::default(), &site);
    world.run(ms(2_500));
    assert!(world.check(new).is_some(), "a new cache shuns the nodes");
}

#[test]
#[should_panic(expected = "writes wait for the site again")]
fn known_issue_a_site_that_returns_delays_writes_for_one_more_lease() {
    let (mut world, _) = site_at(150, false);
    assert!(world.keep_writing(ms(10), ms(2_000)) < ms(200));
    let is_inside = |it| !matches!(it, At::Node(_) | At::Relay(0..3));
    world.hold(move |from, to, _| is_inside(from) != is_inside(to));
    world.keep_writing(ms(10), ms(5_000));
    // The old links still deliver what the site had sent, but it listens only to its new ones.
    world.held.retain(|(from, _, it)| is_inside(*from) || matches!(it, Message::Dialed));
    world.release();
    let wait = world.keep_writing(ms(10), ms(3_000));
    assert!(wait <= ms(375), "writes wait for the site again: {wait:?}");
}

/// A scoped relay says so when any of its stores is bound, since it then loads afresh.
#[test]
#[should_panic(expected = "it reloads although the nodes have the log")]
fn known_issue_a_cache_reloads_when_only_its_sites_relays_lack_the_log() {
    let (mut world, site) = site_at(2, true);
    for relay in site {
        world.deliver(At::Relay(relay), At::Cache(0), Message::FromRelay(FromRelay::Compacted));
    }
    assert_eq!(world.caches[0].reload, None, "it reloads although the nodes have the log");
}

#[test]
#[should_panic(expected = "a healthy relay is called lagging")]
fn known_issue_a_relay_is_called_lagging_when_its_servers_are_busy() {
    let (mut world, _) = site_at(2, true);
    world.caches.iter_mut().for_each(|it| it.apply_takes = ms(10));
    for _ in 0..1_000 {
        world.commit(ONE);
        world.run(ms(1));
        let is_blamed =
            world.nodes[0].grantor.relays(world.now).any(|it| it.standing == Standing::Delaying);
        assert!(!is_blamed, "a healthy relay is called lagging");
    }
}
