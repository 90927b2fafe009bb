//! The races by which a tree of leases gives stale answers, each played out by hand.
//!
//! The world itself fails a test in which a cache could answer from before a write that is in force.

use std::time::Duration;

use inforce_protocol::cache::{Effect, Replica, Settings};
use inforce_protocol::{FromNode, FromRelay, MAX_LEASE, ToNode, ToRelay};

use crate::world::{At, HOP, Message, World, fixed, ms, roster};

const CACHE: At = At::Cache(0);

/// A cache with leases of 500 ms, which hears only the one relay of its site.
pub(crate) fn behind_one_relay(
    nodes: usize,
    trusts_clock: bool,
    settings: Settings,
) -> (World, usize) {
    let mut world = World::with(nodes, trusts_clock, MAX_LEASE);
    let relay = world.add_site(1, ms(1))[0];
    world.freeze((0..nodes).map(At::Relay));
    world.add_cache(Settings { fixed: fixed(ms(500)).fixed, ..settings }, &[relay]);
    world.settle_for(ms(1_000));
    (world, relay)
}

fn stage(trusts_clock: bool) -> (World, At) {
    let (world, relay) = behind_one_relay(3, trusts_clock, Settings::default());
    (world, At::Relay(relay))
}

/// Takes out of what is held all that `picks`, and delivers it.
pub(crate) fn deliver_held(world: &mut World, picks: impl Fn(At, At, &Message) -> bool) -> usize {
    let picked = Vec::from_iter(world.held.extract_if(.., |(from, to, it)| picks(*from, *to, it)));
    let count = picked.len();
    picked.into_iter().for_each(|(from, to, message)| world.deliver(from, to, message));
    count
}

fn is_grant(message: &Message) -> bool {
    matches!(
        message,
        Message::FromRelay(FromRelay::Grant(_)) | Message::FromNode(FromNode::Grant(_))
    )
}

#[test]
fn a_grant_is_of_no_use_until_the_cache_has_the_revocation() {
    for trusts_clock in [true, false] {
        let (mut world, _) = stage(trusts_clock);
        world.hold(|_, to, it| to == CACHE && it.is_range());
        world.write();
        world.run(ms(300));
        assert_eq!(world.check(0), None);
        deliver_held(&mut world, |_, to, _| to == CACHE);
        world.run(ms(150));
        assert_eq!(world.check(0), Some(world.in_force.position));
    }
}

#[test]
fn a_late_grant_has_run_out_by_the_time_it_arrives_on_either_level() {
    for trusts_clock in [true, false] {
        for is_to_cache in [true, false] {
            let (mut world, relay) = stage(trusts_clock);
            let deaf = if is_to_cache { CACHE } else { relay };
            world.hold(move |_, to, _| to == deaf);
            world.run(ms(100));
            world.write();
            assert!(deliver_held(&mut world, |_, to, it| to == deaf && is_grant(it)) > 0);
            world.run(ms(200));
            assert_eq!(world.check(0), None);
        }
    }
}

#[test]
fn a_gap_is_fetched_and_never_stepped_over() {
    let (mut world, _) = stage(true);
    world.hold(|_, to, it| to == CACHE && it.is_range());
    let lost = world.commit(1);
    world.run(ms(5));
    world.held.clear();
    let next = world.commit(1);
    world.run(ms(300));
    assert_eq!(deliver_held(&mut world, |_, to, _| to == CACHE), 1);
    assert_eq!(world.check(0), Some(lost.previous()));
    world.holds = None;
    world.run(ms(5));
    assert_eq!(world.check(0), Some(next));
}

#[test]
fn a_cache_says_that_it_has_left_only_once_it_refuses_for_good() {
    let (mut world, _) = stage(true);
    world.hold(|_, to, _| to == CACHE);
    world.run(ms(200));
    world.caches[0].replica.leave();
    let effects =
        Vec::from_iter(std::iter::from_fn(|| Replica::next_effect(&mut world.caches[0].replica)));
    assert!(
        matches!(effects[..], [Effect::Close, Effect::Tell(_, ToRelay::Left(_))]),
        "{effects:?}"
    );
    let deadline = world.caches[0].deadline;
    assert!(deliver_held(&mut world, |_, to, it| to == CACHE && is_grant(it)) > 0);
    assert_eq!(world.caches[0].deadline, deadline);
}

/// T1.
#[test]
fn a_relay_grants_nothing_beyond_what_a_majority_has_granted_it() {
    for trusts_clock in [true, false] {
        let (mut world, relay) = stage(trusts_clock);
        world.hold(move |from, to, _| {
            [(At::Node(0), relay), (At::Node(1), relay)]
                .iter()
                .any(|&(a, b)| (from, to) == (a, b) || (from, to) == (b, a))
        });
        world.nodes[2].is_stalled = true;
        world.write();
        world.run(ms(1_000));
        assert_eq!(world.check(0), None);
    }
}

/// T1: the nodes' floors have moved on, and the relay has the write while its cache has not.
#[test]
fn a_relay_passes_on_the_floor_of_the_leases_that_it_grants_from() {
    for trusts_clock in [true, false] {
        let (mut world, relay) = stage(trusts_clock);
        world.hold(move |_, to, it| to == CACHE && it.is_range() || to == relay && it.is_range());
        world.write();
        world.run(ms(600));
        deliver_held(&mut world, |_, to, _| to == relay);
        world.run(ms(600));
        assert_eq!(world.check(0), None);
    }
}

/// N2: the write came into force while the relay had no lease.
#[test]
fn a_relay_that_comes_back_gets_the_floor_that_the_nodes_have_vouched_for() {
    let (mut world, relay) = behind_one_relay(3, true, Settings::default());
    world.freeze([At::Relay(relay)]);
    world.write();
    world.hold(|_, _, it| it.is_range());
    world.release_member(At::Relay(relay));
    for _ in 0..500 {
        world.run(ms(1));
        assert_eq!(world.check(0), None);
    }
}

/// T2.
#[test]
fn a_cache_that_arrives_late_gets_the_floor_that_the_relay_has_reported() {
    let (mut world, relay) = behind_one_relay(3, true, Settings::default());
    let late = world.add_cache(fixed(ms(500)), &[relay]);
    world.freeze([At::Cache(late)]);
    world.hold(move |from, to, it| {
        to == At::Cache(late) && it.is_range() || matches!(from, At::Node(_)) && is_grant(it)
    });
    world.write();
    world.release_member(At::Cache(late));
    world.run(ms(20));
    assert!(world.caches[late].replica.home().is_some());
    assert_eq!(world.check(late), None);
}

/// T4. The relay and the cache have the change, and then hear nothing more. The new nodes never granted.
#[test]
fn no_report_carries_a_lease_across_a_change_of_roster() {
    for trusts_clock in [true, false] {
        let (mut world, relay) = behind_one_relay(6, trusts_clock, Settings::default());
        let change = world.describe(|it| it.roster = roster(0..3));
        world.wait_for(change);
        world.hold(move |from, to, _| {
            [from, to].contains(&At::Relay(relay))
                && [from, to].iter().any(|it| matches!(it, At::Node(3..)))
        });
        world.run(ms(3_000));
        let change = world.describe(|it| it.roster = roster(3..6));
        world.wait_for(change);
        assert_eq!(world.caches[0].replica.head().history.position(), change);
        world.freeze([CACHE]);
        world.write();
        world.run(ms(1_000));
        assert_eq!(world.check(0), None);
    }
}

/// T5.
#[test]
fn a_relay_that_restarts_does_not_release_its_predecessors_leases() {
    for trusts_clock in [true, false] {
        let (mut world, relay) = behind_one_relay(3, trusts_clock, Settings::default());
        world.hold(|_, to, _| to == CACHE);
        world.restart_relay(relay);
        world.run(ms(20));
        assert!(world.write() >= ms(300));
    }
}

/// T6.
#[test]
fn a_relay_leaves_only_once_its_leases_have_ended_and_grants_none_meanwhile() {
    for trusts_clock in [true, false] {
        let (mut world, relay) = behind_one_relay(3, trusts_clock, Settings::default());
        world.hold(|_, to, it| to == CACHE && it.is_range());
        world.tell_relay(relay, |upstream, now| upstream.leave(now));
        while !world.relays[relay].has_left {
            world.run(ms(1));
        }
        assert_eq!(world.check(0), None);
        assert!(world.write() <= ms(1));
    }
}

/// T6: the cache has not heard that the relay is leaving.
#[test]
fn a_cache_that_goes_on_asking_does_not_keep_a_relay_from_leaving() {
    let (mut world, relay) = behind_one_relay(3, true, Settings::default());
    world.tell_relay(relay, |upstream, now| upstream.leave(now));
    world.hold(|_, to, _| to == CACHE);
    for _ in 0..100 {
        for (_, _, message) in &mut world.held {
            if let Message::FromRelay(FromRelay::Grant(grant)) = message {
                grant.readiness = inforce_protocol::Readiness::Ready;
            }
        }
        deliver_held(&mut world, |_, to, _| to == CACHE);
        world.run(ms(50));
    }
    assert!(world.relays[relay].has_left);
}

/// The raw clock stops while the machine sleeps, and the other does not.
#[test]
fn a_relay_that_has_slept_grants_nothing_from_the_leases_that_it_had() {
    let (mut world, relay) = behind_one_relay(3, true, Settings::default());
    let began = world.now;
    world.freeze([At::Relay(relay)]);
    world.write();
    world.relays[relay].slept = world.now.since(began);
    world.hold(|from, _, _| matches!(from, At::Node(_)));
    world.release_member(At::Relay(relay));
    world.run(ms(300));
    assert_eq!(world.check(0), None);
}

/// T9.
#[test]
fn a_relay_that_was_paused_with_its_clocks_grants_nothing_until_the_nodes_have_answered() {
    let (mut world, relay) = behind_one_relay(3, false, Settings::default());
    let began = world.now;
    world.freeze([At::Relay(relay)]);
    world.write();
    world.run(ms(100));
    world.relays[relay].lost = world.now.since(began);
    world.hold(|from, _, _| matches!(from, At::Node(_)));
    world.release_member(At::Relay(relay));
    world.run(ms(300));
    assert_eq!(world.check(0), None);
}

/// T9: the time for which it holds a request is within the nodes' length, and not beside it.
#[test]
fn a_relay_without_a_clock_adds_nothing_to_what_the_nodes_granted() {
    let (mut world, relay) = behind_one_relay(3, false, Settings::default());
    world.hold(move |_, to, it| to == At::Relay(relay) && is_grant(it));
    world.run(ms(130));
    world.hold(move |from, to, _| {
        [from, to].contains(&At::Relay(relay)) && ![from, to].contains(&CACHE) || from == CACHE
    });
    world.run(ms(300));
    assert!(deliver_held(&mut world, |_, to, it| to == At::Relay(relay) && is_grant(it)) > 0);
    world.run(ms(1));
    assert!(world.check(0).is_some());
    world.write();
}

/// Puts the relay back to its `image`, without its noticing.
fn revert(
    world: &mut World,
    relay: usize,
    image: &crate::world::Relay,
    taken: inforce_protocol::Moment,
) {
    world.relays[relay] = image.clone();
    world.relays[relay].lost = world.now.since(taken);
}

/// T10: the image has the nodes' replies, and the relay grants from them only after it was taken.
#[test]
fn a_reverted_relay_has_a_record_of_every_lease_that_its_nonces_back() {
    let (mut world, relay) = behind_one_relay(3, false, Settings::default());
    let here = At::Relay(relay);
    // The cache's earlier leases run out, and it asks once more.
    world.hold(|from, _, _| from == CACHE);
    world.run(ms(700));
    world.tell_cache(0, |replica, _| replica.hurry());
    world.run(HOP);
    world.hold(move |from, to, it| from == CACHE || to == here && is_grant(it));
    deliver_held(&mut world, |from, to, _| (from, to) == (CACHE, here));
    world.run(ms(6));
    let image = world.relays[relay].clone();
    let taken = world.now;
    world.hold(move |from, to, _| from == CACHE || from == here && to != CACHE);
    deliver_held(&mut world, |_, to, it| to == here && is_grant(it));
    world.run(ms(15));
    assert!(world.check(0).is_some());
    revert(&mut world, relay, &image, taken);
    world.held.clear();
    world.hold(move |from, to, it| [from, to].contains(&CACHE) || to == here && is_grant(it));
    assert!(world.write() >= ms(100));
}

/// T10: the run that is undone began rounds with the same numbers.
#[test]
fn a_reverted_relay_takes_no_reply_to_a_round_that_it_has_forgotten() {
    let (mut world, relay) = behind_one_relay(3, false, Settings::default());
    let here = At::Relay(relay);
    let image = world.relays[relay].clone();
    let taken = world.now;
    world.hold(move |_, to, it| to == here && is_grant(it));
    world.run(ms(300));
    let replies = std::mem::take(&mut world.held);
    world.hold(move |from, to, _| [from, to].contains(&here));
    world.write();
    world.run(ms(600));
    revert(&mut world, relay, &image, taken);
    world.hold(move |from, to, _| to == here && from != CACHE);
    for _ in 0..300 {
        world.run(ms(1));
        replies.iter().for_each(|(from, to, it)| world.deliver(*from, *to, it.clone()));
        assert_eq!(world.check(0), None);
    }
}

/// T11: in the run that is undone it grants, and in the other it reports.
#[test]
fn a_reverted_relay_releases_no_lease_that_it_knows_nothing_of() {
    let (mut world, relay) = behind_one_relay(3, false, Settings::default());
    world.hold(|from, _, _| from == CACHE);
    world.run(ms(700));
    let image = world.relays[relay].clone();
    let taken = world.now;
    world.holds = None;
    deliver_held(&mut world, |from, _, _| from == CACHE);
    world.run(ms(150));
    assert!(world.check(0).is_some());
    world.freeze([CACHE]);
    world.run(ms(2));
    revert(&mut world, relay, &image, taken);
    assert!(world.write() >= ms(100));
}

/// T11: in the run that is undone it reports a write which the nodes have yet to apply.
#[test]
fn a_reverted_relay_is_not_credited_with_what_it_has_forgotten() {
    let (mut world, relay) = behind_one_relay(3, false, Settings::default());
    let here = At::Relay(relay);
    let images = (world.relays[relay].clone(), world.now);
    (1..3).for_each(|node| world.nodes[node].is_stalled = true);
    world.hold(|_, to, it| {
        to == CACHE && it.is_range() || matches!(it, Message::ToNode(ToNode::Summary(_)))
    });
    let write = world.commit(1);
    world.run(MAX_LEASE + ms(200));
    assert_eq!(world.nodes[1].grantor.relays(world.now).count(), 4);
    revert(&mut world, relay, &images.0, images.1);
    world.held.clear();
    world.hold(move |from, to, it| it.is_range() || [from, to] == [At::Node(0), here]);
    world.run(ms(1_200));
    assert_eq!(world.check(0), Some(write.previous()));
    (1..3).for_each(|node| world.nodes[node].is_stalled = false);
    world.commit(1);
    assert!(world.wait_for(write) > Duration::ZERO);
}

/// H2. Nodes give out no such state, so no cluster shows this.
#[test]
fn nobody_answers_from_a_held_state_whatever_leases_there_are() {
    let (mut world, _) = stage(true);
    world.describe(|it| it.held = true);
    world.run(ms(5));
    assert_eq!(world.check(0), None);
    world.describe(|it| it.held = false);
    world.run(ms(1_000));
    assert_eq!(world.check(0), Some(world.head().history.position()));
}
