//! Renewing with one node at a time: what it spares a write, and what it must not cost a check.

use std::time::Duration;

use inforce_protocol::cache::{Effect, Replica};

use crate::stage::{LEASE, ROUND, Stage};

const STEP: Duration = Duration::from_millis(1);

/// Runs the cache for `span`. Only the nodes that are `up` answer it.
fn run(stage: &mut Stage, span: Duration, up: &[usize]) {
    for _ in 0..span.div_duration_f32(STEP) as u32 {
        stage.wait(STEP);
        stage.tell_cache(Replica::tick);
        let replies = stage.grant().into_iter().filter(|(node, _)| up.contains(node)).collect();
        stage.deliver(replies);
    }
}

/// A healthy cache at each millisecond of two rounds, after which its turns repeat.
fn at_every_phase() -> impl Iterator<Item = Stage> {
    (0..2 * ROUND.as_millis() as u32).map(|phase| {
        let mut stage = Stage::new();
        run(&mut stage, 2 * LEASE + STEP * phase, &[0, 1, 2]);
        stage
    })
}

#[test]
fn a_cache_that_falls_silent_delays_a_write_by_seven_eighths_of_a_lease_at_most() {
    for mut stage in at_every_phase() {
        let write = stage.commit();
        assert!(stage.in_force() < write);
        stage.wait(LEASE * 7 / 8);
        assert_eq!((stage.in_force(), stage.check()), (write, None));
    }
}

#[test]
fn a_cache_may_stall_for_three_fifths_of_a_lease_at_any_moment() {
    for mut stage in at_every_phase() {
        stage.wait(LEASE * 3 / 5);
        assert!(stage.check().is_some());
    }
}

#[test]
fn a_node_that_falls_silent_never_brings_the_deadline_within_half_a_lease() {
    for up in [[0, 1], [0, 2], [1, 2]] {
        for mut stage in at_every_phase() {
            for _ in 0..LEASE.as_millis() {
                run(&mut stage, STEP, &up);
                assert!(stage.check_after(LEASE / 2).is_some());
            }
        }
    }
}

#[test]
fn three_nodes_are_asked_twice_a_round_in_all() {
    let mut stage = at_every_phase().next().unwrap();
    stage.effects.clear();
    run(&mut stage, ROUND * 100, &[0, 1, 2]);
    let asked = stage.effects.iter().filter(|effect| matches!(effect, Effect::Tell(..))).count();
    assert!((195..=200).contains(&asked), "{asked}");
}
