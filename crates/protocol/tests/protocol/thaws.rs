//! A cache with a fixed lease that is frozen until a write has waited it out, and then wakes.

use std::time::Duration;

use inforce_protocol::cache::Replica;
use inforce_protocol::{Incarnation, LeaseLength, Position, Report, Withheld};

use crate::relayed::ms;
use crate::stage::{Stage, log_of, node, request, server};

const LEASE: Duration = ms(1_000);
const FROZEN: Incarnation = Incarnation([2; 16]);

/// A millisecond passes, in which another cache of the same server keeps up with `position`.
fn step(stage: &mut Stage, position: Position) {
    stage.wait(ms(1));
    let mark = stage.log[position.0 as usize].history.mark();
    for grantor in &mut stage.nodes {
        grantor.request(stage.now, server("ward"), request(1, mark, LeaseLength::clamped(LEASE)));
        grantor.survey(stage.now);
    }
}

/// The caches come when the nodes have been `idle`. One applies a write, and sleeps through the next.
fn frozen(idle: Duration) -> Stage {
    let lease = LeaseLength::clamped(LEASE);
    let mut stage = Stage::with_cache(log_of(1, 7).remove(1), lease);
    stage.renew();
    stage.nodes.iter_mut().for_each(|it| it.report(stage.now, Report::Left(Incarnation([0; 16]))));
    stage.wait(idle);
    let head = stage.cache.head().clone();
    stage.cache = Replica::new(stage.now, stage.now, FROZEN, Some(lease), head);
    (0..3).for_each(|it| stage.tell_cache(|cache, now| cache.connected(now, node(it))));
    stage.renew();
    (0..10).for_each(|_| step(&mut stage, Position(1)));
    let applied = stage.commit();
    stage.feed(stage.range(1, 2));
    let report = Report::Applied(FROZEN, stage.cache.head().history.mark());
    stage.nodes.iter_mut().for_each(|it| it.report(stage.now, report));
    (0..9).for_each(|_| step(&mut stage, applied));
    let missed = stage.commit();
    while stage.in_force() < missed {
        step(&mut stage, missed);
    }
    stage
}

/// The cache asks before it has read its feed. Gives the lengths of the leases that it gets.
fn thaw(stage: &mut Stage) -> Vec<Result<Duration, Withheld>> {
    stage.tell_cache(Replica::tick);
    let replies = stage.grant();
    let lengths = replies.iter().map(|(_, it)| it.floor.map(|_| it.length.get())).collect();
    stage.deliver(replies);
    lengths
}

#[test]
fn it_gets_no_lease_while_it_is_late() {
    assert_eq!(thaw(&mut frozen(Duration::ZERO)), [Err(Withheld::Behind); 3]);
}

/// Nodes that waited 2 s for their first caches take the fleet for slow, and find nobody late for a
/// while. They give the cache a lease, less the time for which it has been behind and heard nothing.
#[test]
fn in_a_new_fleet_it_answers_under_a_short_lease_and_is_fenced_once_more_but_is_never_stale() {
    let mut stage = frozen(ms(2_000));
    assert_eq!(thaw(&mut stage), [Ok(ms(20)); 3]);
    assert_eq!(stage.check(), None);
    stage.feed(stage.range(2, 3));
    assert_eq!(stage.check(), Some(Position(3)));

    stage.wait(ms(19));
    let next = stage.commit();
    step(&mut stage, next);
    assert_eq!(stage.in_force(), next, "the write does not wait for the cache");
    assert_eq!(stage.check(), None);

    stage.feed(stage.range(3, 4));
    for _ in 0..2 {
        stage.renew();
        stage.wait(ms(13));
    }
    assert_eq!(stage.check_after(LEASE / 2), Some(next));
}
