//! A cluster is restored on a node that a cache knows as a learner (H1).

use std::sync::Arc;

use inforce_protocol::cache::{Effect, Reload, Replica};
use inforce_protocol::{Incarnation, LeaseReply, Membership};

use crate::stage::{Stage, log_of, node, roster};

/// The cache has heard every node serve its history. Node 2's reply is returned as it would be
/// after a restore.
fn with_leases() -> (Stage, LeaseReply) {
    let mut stage = Stage::new();
    let replies = stage.grant();
    stage.deliver(replies.clone());
    let other = log_of(2, 8).remove(2).history;
    let (_, reply) = replies[2];
    (stage, LeaseReply { origin: other.origin(), latest: other.mark(), ..reply })
}

/// The next entry leaves nodes 0 and 1 as the roster, and node 2 as a learner or as no member.
fn describe(stage: &mut Stage, is_learner: bool) {
    let position = stage.commit().0 as usize;
    let mut membership = Membership::clone(&stage.log[0].membership);
    membership.roster = roster(0..2);
    membership.nodes.retain(|it| is_learner || it.name != node(2));
    stage.log[position].membership = Arc::new(membership);
    stage.feed(stage.range(position - 1, position));
    assert_eq!(stage.cache.head().membership.is_learner(node(2)), is_learner);
}

fn reloads_for(mut stage: Stage, reply: LeaseReply) -> bool {
    stage.deliver(vec![(2, reply)]);
    stage.effects.contains(&Effect::Reload(Reload::Foreign))
}

#[test]
fn a_cache_follows_a_restore_to_a_learner_that_has_served_its_history() {
    let (mut stage, restored) = with_leases();
    describe(&mut stage, true);
    assert!(reloads_for(stage, restored));
}

/// Its disk may have been used for a rehearsal in between.
#[test]
fn a_node_that_has_left_and_come_back_takes_no_cache_to_another_history() {
    let (mut stage, rehearsed) = with_leases();
    describe(&mut stage, false);
    describe(&mut stage, true);
    assert!(!reloads_for(stage, rehearsed));
}

#[test]
#[should_panic(expected = "the cache ignores the restored node")]
fn known_issue_a_cache_ignores_a_restore_to_a_learner_that_it_has_never_heard() {
    let (mut stage, restored) = with_leases();
    describe(&mut stage, true);
    let head = stage.cache.head().clone();
    stage.cache = Replica::new(stage.now, stage.now, Incarnation([0; 16]), None, head);
    assert!(reloads_for(stage, restored), "the cache ignores the restored node");
}
