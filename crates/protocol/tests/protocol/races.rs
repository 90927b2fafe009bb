//! The races by which a lease protocol gives stale answers, each played out by hand.

use std::sync::Arc;

use inforce_protocol::cache::{Effect, Reload, Replica};
use inforce_protocol::node::Window;
use inforce_protocol::{Membership, Moment, Position, Range, ToFeeder, ToGrantor};

use crate::stage::{LEASE, ROUND, Stage, node, roster};

/// The request is slow. A revocation is acknowledged without the cache, which holds no lease, and
/// only then is the lease granted.
#[test]
fn the_late_grant_is_of_no_use_until_the_cache_has_the_revocation() {
    let mut stage = Stage::new();
    let revocation = stage.commit();
    assert_eq!(stage.in_force(), revocation);

    let replies = stage.grant();
    assert!(replies.iter().all(|(_, reply)| reply.floor.is_ok()));
    stage.deliver(replies);
    assert_eq!(stage.check(), None);

    stage.feed(stage.range(1, 2));
    assert_eq!(stage.check(), Some(revocation));
}

/// The reply is slow. The lease is granted in time, is waited out, and only then arrives.
#[test]
fn the_late_grant_has_run_out_by_the_time_it_arrives() {
    let mut stage = Stage::new();
    let replies = stage.grant();
    let revocation = stage.commit();
    assert!(stage.in_force() < revocation, "the cache may have its leases");

    stage.wait(LEASE);
    assert_eq!(stage.in_force(), revocation);
    stage.deliver(replies);
    assert_eq!(stage.check(), None);
}

/// A revocation is acknowledged after the cache's snapshot was taken, and before it follows a node.
#[test]
fn the_snapshot_subscribe_gap_is_fetched() {
    let mut stage = Stage::new();
    let revocation = stage.commit();
    let mut window = Window::new(Position(1), usize::MAX);
    window.push(revocation, stage.range(1, 2), 0);
    assert_eq!(stage.in_force(), revocation);

    stage.renew();
    assert_eq!(stage.check(), None);
    let missed = window.after(followed_from(&stage)[0]).unwrap();
    missed.for_each(|(_, range)| stage.feed(range.clone()));
    assert_eq!(stage.check(), Some(revocation));
}

/// The same, from a feeder that sends only what is new to it.
#[test]
fn the_snapshot_subscribe_gap_is_never_stepped_over() {
    let mut stage = Stage::new();
    let _revocation = stage.commit();
    let later = stage.commit();
    assert_eq!(stage.in_force(), later);
    stage.renew();

    stage.feed(stage.range(2, 3));
    assert_eq!(stage.check(), None);
    assert_eq!(followed_from(&stage), [Position(1); 2], "it asks another node for the gap");

    (0..3).for_each(|it| stage.tell_cache(|cache, now| cache.compacted(now, node(it))));
    assert_eq!(stage.effects.last(), Some(&Effect::Reload(Reload::Compacted)));
}

/// The second lease has the revocation for its floor, and the first still lets the cache answer.
#[test]
fn a_renewal_does_not_end_the_lease_before_it() {
    let mut stage = Stage::new();
    stage.renew();
    let revocation = stage.commit();
    while stage.in_force() < revocation {
        stage.wait(ROUND);
        stage.renew();
    }
    assert_eq!(stage.check(), None);
}

#[test]
fn a_cache_says_that_it_has_left_only_once_it_refuses_for_good() {
    let mut stage = Stage::new();
    stage.renew();
    stage.wait(ROUND);
    stage.tell_cache(Replica::tick);
    let late_replies = stage.grant();

    stage.effects.clear();
    stage.tell_cache(|cache, _| cache.leave());
    assert!(matches!(stage.effects[..2], [Effect::Close, Effect::Tell(_, ToGrantor::Left(_))]));
    stage.deliver(late_replies);
    assert_eq!(stage.check(), None);
}

/// R2: its report lets the old roster vouch, after which the new one need not wait for it.
#[test]
fn a_new_roster_is_reported_only_after_the_old_one_s_deadline_is_gone() {
    let mut stage = Stage::new();
    stage.renew();
    let strangers = Membership { roster: roster(3..6), ..Membership::default() };

    stage.effects.clear();
    stage.feed(Range { membership: Some(Arc::new(strangers)), ..stage.range(1, 2) });
    assert!(matches!(
        stage.effects[..],
        [Effect::Apply { .. }, Effect::SetDeadline(Moment::ZERO), .., Effect::Report(_)]
    ));
}

/// The position after which the cache asked for the log, each time that it did.
fn followed_from(stage: &Stage) -> Vec<Position> {
    let asked = |effect: &Effect| match effect {
        Effect::Follow(_, ToFeeder::Follow { applied, .. }) => Some(applied.position),
        _ => None,
    };
    stage.effects.iter().filter_map(asked).collect()
}
