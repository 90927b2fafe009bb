//! What the nodes know of a cache that has holds (L1 to L7).

use std::time::Duration;

use inforce_protocol::cache::{Closing, Replica, Settings};
use inforce_protocol::node::{CLOSING_FOR, Closed, Closings, Grantor};
use inforce_protocol::{
    AgentId, Blame, ClockTrust, DEFAULT_LONGEST_LEASE, GRACE_PERIOD, HOLDS_CURRENT_FOR,
    HOLDS_END_WITHIN, HoldCount, Incarnation, MAX_LEASE, Moment, Position, Rosters, Token,
};

use crate::world::{At, Message, World, fixed, ms, node, roster};

/// A world whose one cache may have holds, under the longest lease.
fn with_cache(mut world: World, site: &[usize]) -> World {
    let cache = world.add_cache(fixed(MAX_LEASE), site);
    world.caches[cache].may_hold = true;
    world.settle();
    world
}

/// Has the cache ask for cover, as it does while a hold waits, and gives the cover's end.
fn seek_cover(world: &mut World) -> Moment {
    world.tell_cache(0, |replica, now| replica.declare_holds(now, true));
    for _ in 0..20 {
        world.run(ms(15));
        world.tell_cache(0, |replica, _| replica.hurry());
    }
    world.caches[0].replica.holds_covered_until()
}

fn three_nodes() -> Rosters {
    let mut rosters = Rosters::default();
    rosters.change(Position(1), roster(0..3));
    rosters
}

/// Hears all that the nodes say.
#[derive(Default)]
struct Receipts(Closings);

impl Receipts {
    /// That of a new write, for which these `nodes` have vouched.
    fn next(&mut self, world: &mut World, nodes: &[usize]) -> Closed {
        world.write();
        self.last(world, nodes)
    }

    /// The same for the last write.
    fn last(&mut self, world: &mut World, nodes: &[usize]) -> Closed {
        world.run(ms(20));
        for (number, member) in world.nodes.iter_mut().enumerate() {
            member.grantor.holds_news().inspect(|it| self.0.hear(world.now, node(number), it));
        }
        let history = &world.head().history;
        let write = Token { origin: history.origin(), position: history.position() };
        let vouchers = roster(nodes.iter().copied());
        let vouched =
            |it: &_| if vouchers.0.contains(it) { write.position } else { Position::ZERO };
        self.0.of(world.now, write, &three_nodes(), vouched).unwrap()
    }
}

fn restart(world: &mut World, number: usize, is_blank: bool) {
    let history = world.head().history.clone();
    let mut grantor = Grantor::new(world.now, node(number));
    grantor.confirm_read_index(history.position());
    grantor.advance(world.now, history);
    grantor.note_state(world.now, &three_nodes(), is_blank);
    world.nodes[number].grantor = grantor;
}

#[test]
fn a_relay_covers_no_hold_until_the_nodes_know_of_its_cache() {
    let mut world = World::new(3);
    let site = world.add_site(1, Duration::ZERO);
    let mut world = with_cache(world, &site);
    let relay = At::Relay(site[0]);
    world.hold(move |from, to, _| from == relay && matches!(to, At::Node(1 | 2)));
    assert_eq!(seek_cover(&mut world), Moment::ZERO);
    assert!(world.check(0).is_some() && world.home(0) == site[0]);

    world.release();
    assert!(seek_cover(&mut world) > world.now);
}

#[test]
fn a_tally_that_was_lost_with_its_link_is_repeated_to_the_same_relay() {
    let mut world = with_cache(World::new(1), &[]);
    seek_cover(&mut world);
    let blame = Blame { upto: Position(1), after: Position::ZERO };
    world.hold(|from, _, _| from == At::Cache(0));
    for step in [Closing::Begun, Closing::Overdue] {
        world.tell_cache(0, |replica, now| replica.count_hold(now, blame, step));
    }
    world.run(ms(1));
    assert!(!std::mem::take(&mut world.held).is_empty());
    world.release();

    world.hang_up(0, 0);
    let relay = world.relays[0].id;
    world.tell_cache(0, |replica, now| replica.disconnected(now, relay));
    world.deliver(At::Relay(0), At::Cache(0), Message::Dialed);
    world.write();
    let sums = world.nodes[0].grantor.holds_news().unwrap().sums;
    assert_eq!(sums, [(blame, HoldCount { unconfirmed: 1, ..HoldCount::default() })]);
}

#[test]
fn nodes_that_have_restarted_are_unsure_until_a_silent_caches_holds_have_ended() {
    let mut world = World::new(3);
    let site = world.add_site(1, Duration::ZERO);
    let mut world = with_cache(world, &site);
    let open_until = seek_cover(&mut world) + GRACE_PERIOD;
    world.freeze([At::Relay(site[0]), At::Cache(0)]);
    (0..3).for_each(|number| restart(&mut world, number, false));

    let mut receipts = Receipts::default();
    let receipt = receipts.next(&mut world, &[0, 1, 2]);
    assert!(world.now < open_until);
    assert_ne!(receipt, Closed::default());
    world.run(HOLDS_END_WITHIN);
    assert_eq!(receipts.next(&mut world, &[0, 1, 2]), Closed::default());
}

#[test]
fn neither_a_new_cluster_is_unsure_nor_a_majority_without_the_node_that_has_restarted() {
    let mut world = World::new(3);
    let mut receipts = Receipts::default();
    (0..3).for_each(|number| restart(&mut world, number, true));
    assert!(!receipts.next(&mut world, &[0, 1]).is_unsure);

    restart(&mut world, 0, false);
    world.run(MAX_LEASE);
    assert!(receipts.next(&mut world, &[0, 1]).is_unsure);
    assert!(!receipts.next(&mut world, &[0, 1, 2]).is_unsure);
}

#[test]
fn the_nodes_are_unsure_until_the_holds_under_an_earlier_roster_have_ended() {
    let mut world = with_cache(World::new(3), &[]);
    let mut receipts = Receipts::default();
    let mut is_unsure_after = |rosters: &Rosters, span| {
        world.nodes.iter_mut().for_each(|it| it.grantor.note_state(world.now, rosters, false));
        world.run(span);
        receipts.next(&mut world, &[0, 1, 2]).is_unsure
    };
    let mut rosters = three_nodes();
    assert!(!is_unsure_after(&rosters, Duration::ZERO));
    rosters.change(Position(2), roster(0..4));
    assert!(is_unsure_after(&rosters, 2 * HOLDS_END_WITHIN));
    rosters.settle(Position(2));
    assert!(is_unsure_after(&rosters, HOLDS_END_WITHIN - ms(100)));
    assert!(!is_unsure_after(&rosters, ms(100)));
}

#[test]
fn a_write_waits_for_a_fenced_cache_that_is_still_checking_its_holds() {
    for falls_silent in [false, true] {
        let mut world = with_cache(World::new(3), &[]);
        seek_cover(&mut world);
        let mut receipts = Receipts::default();
        let after = world.head().history.position();
        let blame = Blame { upto: after.next(), after };
        let count = |world: &mut World, steps: &[Closing]| {
            world.tell_cache(0, |it, now| {
                steps.iter().for_each(|&step| it.count_hold(now, blame, step))
            });
        };
        world.hold(|_, to, it| to == At::Cache(0) && it.is_range());
        count(&mut world, &[Closing::Checking]);
        let receipt = receipts.next(&mut world, &[0, 1]);
        assert!(receipt.unheard == 1 && receipt.is_closing, "{receipt:?}");

        if falls_silent {
            world.run(CLOSING_FOR);
        } else {
            count(&mut world, &[Closing::Checked, Closing::Begun]);
            assert!(receipts.last(&mut world, &[0, 1]).is_closing);
            count(&mut world, &[Closing::Confirmed]);
        }
        let Closed { closed, is_closing, .. } = receipts.last(&mut world, &[0, 1]);
        assert_eq!((closed, is_closing), ((!falls_silent).into(), false));
    }
}

#[test]
fn the_holds_of_a_distant_cache_stand_although_each_lease_ends_before_it_arrives() {
    for round_trip in [300, 400, 500] {
        let mut world = World::with(3, true, DEFAULT_LONGEST_LEASE);
        world.distances.insert(At::Cache(0), ms(round_trip) / 2);
        world.add_caches(3, &[]);
        world.caches[0].may_hold = true;
        world.settle_for(ms(10_000));
        seek_cover(&mut world);
        world.run(ms(2_000));
        for _ in 0..200 {
            world.run(ms(10));
            let covered_until = world.caches[0].replica.holds_covered_until();
            assert!(world.now < covered_until + HOLDS_CURRENT_FOR, "at {round_trip} ms");
        }
    }
}

#[test]
fn a_cache_that_has_left_is_unheard_unless_all_its_sessions_had_ended() {
    for is_idle in [true, false] {
        let mut world = with_cache(World::new(3), &[]);
        seek_cover(&mut world);
        world.tell_cache(0, |replica, _| {
            replica.note_holds_idle(is_idle);
            replica.leave();
        });
        assert_eq!(Receipts::default().next(&mut world, &[0, 1, 2]).unheard, u32::from(!is_idle));
    }
}

/// Adds the `nth` state that one agent has loaded. It trusts no clock, and has holds.
fn load(world: &mut World, site: &[usize], nth: u16) -> usize {
    let settings = Settings { clock: ClockTrust::None, site_relays: site.len(), ..fixed(ms(100)) };
    let cache = world.add_cache_on(0, settings, site);
    let name = Incarnation::first(AgentId(7), nth, 1);
    world.caches[cache].replica = Replica::new(world.now, name, settings, world.head().clone());
    world.caches[cache].may_hold = true;
    world.tell_cache(cache, |replica, now| replica.declare_holds(now, true));
    cache
}

#[test]
fn a_cache_that_takes_a_new_name_is_heard_under_it_wherever_it_goes_and_is_counted_once() {
    for moves in [false, true] {
        let mut world = World::new(3);
        let site = world.add_site(2, Duration::ZERO);
        load(&mut world, &site, 0);
        world.settle();
        world.tell_cache(0, |replica, now| replica.regain_witnesses(now, replica.next_name(2)));
        if moves {
            world.freeze([At::Relay(world.home(0))]);
        }
        world.run(ms(300));
        let mut receipts = Receipts::default();
        assert_eq!(receipts.next(&mut world, &[0, 1, 2]), Closed::default(), "moves: {moves}");
        world.freeze([At::Cache(0)]);
        assert_eq!(receipts.next(&mut world, &[0, 1, 2]).unheard, 1, "moves: {moves}");
    }
}

#[test]
fn a_cache_that_has_loaded_afresh_does_not_speak_for_its_agents_last_one() {
    let mut world = World::new(3);
    load(&mut world, &[], 0);
    world.settle();
    world.tell_cache(0, |replica, _| replica.leave());
    let next = load(&mut world, &[], 1);
    world.run(ms(500));
    assert!(world.caches[next].replica.holds_covered_until() > world.now);
    assert_eq!(Receipts::default().next(&mut world, &[0, 1, 2]).unheard, 1);
}
