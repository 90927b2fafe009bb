//! A cluster is restored on a node that a cache knows as a learner (H1).

use std::sync::Arc;
use std::time::Duration;

use inforce_protocol::cache::{Effect, Reload, Replica};
use inforce_protocol::{Incarnation, LeaseReply, Membership, Withheld};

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

/// A cache that answers, and has not heard its learner. That node's reply after a restore is returned.
fn beside_an_unheard_learner() -> (Stage, LeaseReply) {
    let (mut stage, restored) = with_leases();
    describe(&mut stage, false);
    describe(&mut stage, true);
    assert!(answers_on_the_voters(&mut stage));
    (stage, restored)
}

/// Whether the cache answers once nodes 0 and 1 have renewed its leases.
fn answers_on_the_voters(stage: &mut Stage) -> bool {
    for _ in 0..20 {
        stage.wait(Duration::from_millis(10));
        stage.tell_cache(Replica::tick);
        let replies = stage.grant().into_iter().filter(|(number, _)| *number != 2);
        stage.deliver(replies.collect());
    }
    stage.check().is_some()
}

#[test]
fn a_cache_refuses_once_an_unheard_learner_has_shown_another_history() {
    let (mut stage, restored) = beside_an_unheard_learner();
    stage.deliver(vec![(2, restored)]);
    assert_eq!(stage.check(), None, "the cache answers on the leases that it had");
    assert!(!answers_on_the_voters(&mut stage), "the cache answers from the old nodes");

    stage.tell_cache(|cache, _| cache.disconnected(node(2)));
    assert!(!answers_on_the_voters(&mut stage), "the restored node's failure ends the refusal");
    stage.deliver(vec![(2, LeaseReply { floor: Err(Withheld::Starting), ..restored })]);
    assert!(!answers_on_the_voters(&mut stage), "the restored node's restart ends the refusal");
    describe(&mut stage, true);
    assert!(!answers_on_the_voters(&mut stage), "any news of the members ends the refusal");
}

#[test]
fn a_cache_answers_again_once_a_learner_with_a_rehearsals_disk_has_joined_or_gone() {
    for joins in [true, false] {
        let (mut stage, rehearsed) = beside_an_unheard_learner();
        stage.deliver(vec![(2, rehearsed)]);
        assert!(!answers_on_the_voters(&mut stage));
        if joins {
            let own = &stage.cache.head().history;
            let reply = LeaseReply { origin: own.origin(), latest: own.mark(), ..rehearsed };
            stage.deliver(vec![(2, reply)]);
        } else {
            describe(&mut stage, false);
        }
        assert!(answers_on_the_voters(&mut stage), "joins: {joins}");
    }
}

#[test]
fn a_learner_with_a_history_that_was_replaced_stops_no_cache() {
    let (mut stage, old) = beside_an_unheard_learner();
    let mut membership = Membership::clone(&stage.cache.head().membership);
    membership.replace([old.origin]);
    let position = stage.commit().0 as usize;
    stage.log[position].membership = Arc::new(membership);
    stage.feed(stage.range(position - 1, position));
    stage.deliver(vec![(2, old)]);
    assert!(answers_on_the_voters(&mut stage));
}

#[test]
#[should_panic(expected = "the next incarnation may answer from the old history")]
fn known_issue_a_restart_forgets_the_history_that_an_unheard_learner_has_shown() {
    let (mut stage, restored) = beside_an_unheard_learner();
    stage.deliver(vec![(2, restored)]);
    let may_load = stage.cache.histories().admit(stage.cache.head());
    assert!(!may_load, "the next incarnation may answer from the old history");
}
