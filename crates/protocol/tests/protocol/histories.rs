//! Founding records on their way down the tree, and up (H1, H4, H5).

use inforce_protocol::cache::{Reload, Replica, Settings};
use inforce_protocol::node::OwnHistory;
use inforce_protocol::relay::Effect;
use inforce_protocol::{
    ASKS_WITHIN, CertificateId, FoundingRecord, FromRelay, MAX_CACHE_LEASE, Origin, Readiness,
    SignedRecord,
};

use crate::races::behind_one_relay;
use crate::waits::fleet;
use crate::world::{At, Message, World, log_of, ms, node, signed};

/// The origin of the world's log.
const OURS: Origin = Origin(7);

fn record(history: u64, replaces: &[Origin]) -> SignedRecord {
    signed(FoundingRecord { history: Origin(history), replaces: replaces.to_vec() })
}

/// A node that is starting takes the machine's place, with a disk that has this `record`.
fn replace_node(world: &mut World, number: usize, record: Option<SignedRecord>) {
    world.nodes[number].history = OwnHistory::default();
    world.nodes[number].history.adopt(record);
    world.nodes[number].grantor.set_serves_caches(false);
}

#[test]
fn one_starting_node_of_a_restore_or_of_another_cluster_stops_a_relay_and_its_caches() {
    for replaces in [&[OURS][..], &[]] {
        let (mut world, relay) = behind_one_relay(3, true, Settings::default());
        replace_node(&mut world, 2, Some(record(1 << 40, replaces)));
        world.run(ms(50));
        assert_eq!((world.check(0), world.caches[0].reload), (None, Some(Reload::Foreign)));
        replace_node(&mut world, 2, Some(record(OURS.0, &[])));
        world.run(ms(3_000));
        assert!(world.relays[relay].upstream.head().is_none(), "it has gone back");
    }
}

#[test]
fn a_cache_never_goes_back_to_a_history_that_was_replaced_even_with_other_seeds() {
    let mut world = fleet(1);
    world.caches[0].foundings.learn(record(8, &[OURS]));
    world.caches[0].foundings.move_away();
    let foundings = world.caches[0].foundings.clone();
    world.tell_cache(0, |replica, _| replica.heed(&foundings));
    assert_eq!(world.caches[0].reload, Some(Reload::Foreign));
}

#[test]
fn a_node_with_a_rehearsal_or_with_a_history_that_was_replaced_stops_nobody() {
    let mut world = fleet(3);
    (0..2).for_each(|number| world.nodes[number].history.adopt(Some(record(OURS.0, &[Origin(6)]))));
    world.run(ms(500));
    for disk in [None, Some(record(6, &[]))] {
        replace_node(&mut world, 2, disk);
        world.restart_relay(2);
        world.run(ms(3_000));
        assert!((0..3).all(|cache| world.check(cache).is_some()));
    }
}

#[test]
fn an_emptied_node_stops_the_history_that_a_record_which_it_holds_replaces_and_no_other() {
    for (replaced, reload) in [(Origin(6), None), (OURS, Some(Reload::Foreign))] {
        let (mut world, _) = behind_one_relay(3, true, Settings::default());
        replace_node(&mut world, 2, None);
        world.nodes[2].history.learn(record(8, &[replaced]));
        world.run(ms(500));
        assert_eq!(world.caches[0].reload, reload);
    }
}

#[test]
fn a_relay_heeds_a_carried_record_only_if_it_is_signed_and_replaces_its_history_and_passes_all_up()
{
    for (replaces, is_believed, stops) in
        [(&[OURS][..], false, false), (&[], true, false), (&[OURS], true, true)]
    {
        let (mut world, relay) = behind_one_relay(3, true, Settings::default());
        let upstream = &mut world.relays[relay].upstream;
        upstream.carried(record(8, replaces), is_believed);
        let carried = std::iter::from_fn(|| upstream.next_effect())
            .filter(|it| matches!(it, Effect::Carry(..)));
        let expected = (0..3).map(|number| Effect::Carry(node(number), vec![record(8, replaces)]));
        assert_eq!(Vec::from_iter(carried), Vec::from_iter(expected));
        world.run(ms(200));
        assert_eq!(world.caches[0].reload.is_some(), stops);
    }
}

/// H4. The cache is cut off as well, so only its lease can stop it.
#[test]
fn a_relay_that_old_nodes_feed_redials_a_silent_node_in_time_for_a_new_cluster() {
    let (mut world, relay) = behind_one_relay(3, true, Settings::default());
    let began = world.now;
    world.hold(|from, _, it| from == At::Node(2) && !matches!(it, Message::Dialed));
    let dials = |world: &World| world.dials[&(At::Relay(relay), At::Node(2))];
    while dials(&world) == 1 {
        world.run(ms(10));
    }
    assert!(world.now.since(began) <= ASKS_WITHIN);
    world.hold(|_, to, _| to == At::Cache(0));
    replace_node(&mut world, 2, Some(record(8, &[OURS])));
    world.run(ms(300) + MAX_CACHE_LEASE);
    assert_eq!(world.relays[relay].upstream.readiness(world.now), Readiness::Starting);
    assert_eq!(world.check(0), None);
}

/// H4.
#[test]
fn a_cache_that_its_home_serves_well_redials_a_silent_relay_in_that_time_too() {
    let mut world = fleet(1);
    let began = world.now;
    let silent = At::Relay((world.home(0) + 1) % 3);
    world.hold(move |from, to, _| (from, to) == (silent, At::Cache(0)));
    while world.dials[&(At::Cache(0), silent)] == 1 {
        world.run(ms(10));
        assert!(world.now.since(began) <= ASKS_WITHIN);
    }
}

#[test]
fn a_cache_whose_entries_the_nodes_have_lost_loads_again() {
    let mut world = fleet(0);
    let mut head = log_of(3, 1, OURS.0).pop().unwrap();
    head.history.append(inforce_protocol::Author::Leader { term: 2, run_id: 9 });
    let cache = world.add_cache(Settings::default(), &[]);
    world.caches[cache].replica =
        Replica::new(world.now, world.new_name(), Settings::default(), head);
    world.commit(1);
    world.run(ms(10));
    assert_eq!(world.caches[cache].reload, Some(Reload::Foreign));
}

#[test]
fn nodes_that_serve_no_cache_back_no_lease_and_learn_what_the_caches_know() {
    let mut world = fleet(2);
    let position = world.commit(1);
    world.run(ms(10));
    world.nodes.iter_mut().for_each(|node| node.grantor.set_serves_caches(false));
    world.run(ms(2_000));
    assert!((0..2).all(|cache| world.check(cache).is_none()));
    let seen = world.nodes[0].grantor.seen();
    assert_eq!((seen.servers, seen.highest, seen.term), (2, position, 1));
    world.run(ms(2_000));
    assert_eq!(world.nodes[0].grantor.seen().answering, seen.answering);
}

/// Each node signs for itself, and shows its records whenever a relay reconnects.
#[test]
fn caches_are_shown_another_nodes_signature_only_around_a_revocation() {
    let (mut world, relay) = behind_one_relay(3, true, Settings::default());
    let showings = |world: &mut World, signer: &'static str| {
        let shown = SignedRecord { signature: signer.into(), ..record(OURS.0, &[]) };
        world.hold(|_, _, it| matches!(it, Message::FromRelay(FromRelay::Records(_))));
        world.tell_relay(relay, |upstream, _| upstream.records(node(1), vec![shown]));
        world.run(ms(200));
        let count = world.held.iter().filter(|it| it.0 == At::Relay(relay)).count();
        world.release();
        world.run(ms(200));
        count
    };
    assert_eq!(showings(&mut world, "a second node's"), 0);
    world.describe(|membership| membership.revoked = [CertificateId([1; 16])].into());
    world.run(ms(200));
    assert_eq!(showings(&mut world, "a third node's"), 1);
    assert_eq!(showings(&mut world, "a second node's"), 0);
}
