//! What a cache tells the nodes of its own failures.

use std::time::Duration;

use inforce_protocol::cache::{Effect, Replica};
use inforce_protocol::{Health, Incarnation, Moment, ToGrantor};

use crate::stage::{LEASE, ROUND, Stage, node};

/// What the cache said in its last request.
fn health(stage: &Stage) -> Health {
    let told = stage.effects.iter().rev().find_map(|effect| match effect {
        Effect::Tell(_, ToGrantor::Request(request)) => Some(request.health),
        _ => None,
    });
    told.unwrap()
}

/// The cache takes its turns for `span`. Only the nodes that `answer` do.
fn run(stage: &mut Stage, span: Duration, answer: &[usize]) {
    let end = stage.now + span;
    while stage.now < end {
        stage.wait(stage.cache.next_tick().since(stage.now));
        stage.tell_cache(Replica::tick);
        let mut replies = stage.grant();
        replies.retain(|(node, _)| answer.contains(node));
        stage.deliver(replies);
    }
}

#[test]
fn it_tells_the_age_of_its_process_and_not_of_its_incarnation() {
    let stage = Stage::new();
    assert_eq!(health(&stage).running_for, stage.now.since(Moment::ZERO));
}

#[test]
fn it_owns_up_to_a_pause_for_one_lease() {
    let mut stage = Stage::new();
    stage.renew();
    stage.wait(LEASE / 2);
    run(&mut stage, LEASE - ROUND, &[0, 1, 2]);
    assert_eq!(health(&stage).pause.unwrap().lasted, LEASE / 2);
    run(&mut stage, ROUND * 2, &[0, 1, 2]);
    assert_eq!(health(&stage).pause, None);
}

#[test]
fn its_successor_owns_up_to_a_pause_after_which_it_had_to_reload() {
    let mut stage = Stage::new();
    stage.renew();
    stage.wait(LEASE / 2);
    (0..3).for_each(|it| stage.tell_cache(|cache, now| cache.compacted(now, node(it))));
    let head = stage.cache.head().clone();
    let successor = Replica::new(stage.now, Moment::ZERO, Incarnation([1; 16]), None, head);
    stage.cache = successor.after_pause(stage.cache.last_pause());
    stage.tell_cache(|cache, now| cache.connected(now, node(0)));
    assert_eq!(health(&stage).pause.unwrap().lasted, LEASE / 2);
}

/// The cache leaves, and its successor asks for a lease once it has spent this long on its `load`.
fn reload(stage: &mut Stage, load: Duration) {
    (0..3).for_each(|it| stage.tell_cache(|cache, now| cache.compacted(now, node(it))));
    stage.wait(load);
    let head = stage.cache.head().clone();
    let successor = Replica::new(stage.now, Moment::ZERO, Incarnation([1; 16]), None, head);
    stage.cache = successor.after_pause(stage.cache.last_pause());
    stage.tell_cache(|cache, now| cache.connected(now, node(0)));
}

#[test]
fn so_does_one_that_took_seconds_to_load() {
    let mut stage = Stage::new();
    stage.renew();
    stage.wait(LEASE / 2);
    reload(&mut stage, Duration::from_secs(3));
    assert_eq!(health(&stage).pause.map(|it| it.lasted), Some(LEASE / 2));
}

/// The reload may be a feeder's fault, and must not be blamed on a pause that the nodes have judged.
#[test]
fn a_successor_does_not_bring_up_an_old_pause() {
    let mut stage = Stage::new();
    stage.renew();
    stage.wait(LEASE / 2);
    for _ in 0..5 {
        stage.renew();
        stage.wait(ROUND);
    }
    reload(&mut stage, Duration::ZERO);
    assert_eq!(health(&stage).pause, None);
}

#[test]
fn it_owns_up_to_a_cut_from_all_nodes() {
    let mut stage = Stage::new();
    let held_back = stage.grant();
    run(&mut stage, LEASE / 2, &[]);
    stage.deliver(held_back);
    assert!(health(&stage).pause.unwrap().lasted >= LEASE / 2);
}

#[test]
fn it_tells_of_a_cut_only_if_it_was_running_throughout() {
    for stopped in [Duration::ZERO, LEASE / 2] {
        let mut stage = Stage::new();
        let held_back = stage.grant();
        run(&mut stage, LEASE / 2, &[]);
        stage.wait(stopped);
        stage.tell_cache(Replica::tick);
        stage.deliver(held_back);
        assert_eq!(health(&stage).pause.unwrap().was_cut, stopped.is_zero());
    }
}

#[test]
fn nodes_that_fall_silent_are_no_pause_while_one_answers() {
    let mut stage = Stage::new();
    stage.renew();
    for _ in 0..8 {
        run(&mut stage, ROUND, &[0]);
        assert_eq!(health(&stage).pause, None);
    }
}

fn shown_as_refusing(stage: &Stage) -> bool {
    stage.nodes[0].caches(stage.now).next().unwrap().refusing
}

#[test]
fn a_lapse_that_checks_wait_out_is_not_shown_as_refusing() {
    let mut stage = Stage::new();
    stage.renew();
    stage.wait(LEASE + ROUND);
    assert!(stage.check().is_none() && !shown_as_refusing(&stage));
    stage.renew();
    assert!(stage.check().is_some());
    assert!(!shown_as_refusing(&stage));
}

#[test]
fn a_lasting_lapse_is_shown_as_refusing_even_by_a_node_that_grants() {
    let mut stage = Stage::new();
    stage.renew();
    run(&mut stage, LEASE * 3, &[0]);
    assert!(shown_as_refusing(&stage));
    stage.wait(LEASE * 2);
    assert!(shown_as_refusing(&stage));
}
