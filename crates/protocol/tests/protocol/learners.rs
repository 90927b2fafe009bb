//! A cluster is restored on a node that a cache knows as a learner (H1).

use std::sync::Arc;
use std::time::Duration;

use inforce_protocol::cache::{Effect, Reload, Replica};
use inforce_protocol::{FoundingRecord, Incarnation, LeaseReply, Membership, Withheld};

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

#[test]
fn a_cache_follows_a_restore_to_a_learner_that_it_has_never_heard() {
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
}

/// It is the only new node that the cache reaches, and has yet to load the restored state.
#[test]
fn a_cache_refuses_once_a_learner_that_is_starting_has_shown_its_record() {
    let (mut stage, restored) = beside_an_unheard_learner();
    let replaces = vec![stage.log[1].history.origin()];
    stage.show(FoundingRecord { history: restored.origin, replaces });
    assert_eq!(stage.check(), None, "the cache answers on the leases that it had");
    assert!(!answers_on_the_voters(&mut stage) && stage.foundings.allows(restored.origin));
}

/// A rehearsal shows no record. Nor does it grant, but a cache would ignore it if it did.
#[test]
fn a_learner_with_a_rehearsals_disk_neither_takes_a_cache_nor_stops_it() {
    let (mut stage, rehearsed) = beside_an_unheard_learner();
    stage.tell_cache(|cache, now| cache.lease_reply(now, node(2), rehearsed));
    assert!(stage.check().is_some() && answers_on_the_voters(&mut stage));
}

#[test]
fn a_learner_with_a_history_that_was_replaced_stops_no_cache() {
    let (mut stage, old) = beside_an_unheard_learner();
    stage.show(FoundingRecord { replaces: vec![old.origin], ..FoundingRecord::of(&stage.log[1]) });
    stage.deliver(vec![(2, old)]);
    assert!(answers_on_the_voters(&mut stage));
}

#[test]
fn the_next_incarnation_knows_the_history_that_an_unheard_learner_has_shown() {
    let (mut stage, restored) = beside_an_unheard_learner();
    stage.deliver(vec![(2, restored)]);
    let may_load = stage.foundings.allows(stage.cache.head().history.origin());
    assert!(!may_load, "the next incarnation may answer from the old history");
}
