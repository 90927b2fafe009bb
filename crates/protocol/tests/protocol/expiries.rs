//! The clock by which a cache tells that an expiry is overdue (C8).

use std::sync::Arc;
use std::time::Duration;

use inforce_protocol::cache::{Effect, Replica};

use crate::stage::{ROUND, Stage, node, roster};

const NOON: u64 = 1_800_000_000_000;
pub(crate) const ROUNDING_MS: u64 = 3;
const SLOW_MS: u64 = 750;
const SLOW: Duration = Duration::from_millis(SLOW_MS);

/// The nodes' wall clocks show these times.
fn stage_at(clocks: [u64; 3]) -> Stage {
    let mut stage = Stage::new();
    for (grantor, unix_ms) in stage.nodes.iter_mut().zip(clocks) {
        grantor.set_wall_clock(stage.now, unix_ms);
    }
    stage
}

/// The time up to which checks now take expiries to be overdue.
fn overdue(stage: &Stage) -> u64 {
    let clock = stage.effects.iter().rev().find_map(|effect| match effect {
        Effect::SetOverdue(clock) => Some(*clock),
        _ => None,
    });
    clock.unwrap_or_default().unix_ms(stage.now)
}

#[test]
fn the_clock_comes_before_the_first_deadline_and_runs_on_with_no_news() {
    let mut stage = stage_at([NOON; 3]);
    stage.renew();
    let first = stage
        .effects
        .iter()
        .find(|it| matches!(it, Effect::SetOverdue(_) | Effect::SetDeadline(_)));
    assert!(matches!(first, Some(Effect::SetOverdue(_))), "{first:?}");
    assert_eq!(overdue(&stage), NOON + ROUNDING_MS);
    stage.wait(SLOW);
    assert_eq!(overdue(&stage), NOON + SLOW_MS + ROUNDING_MS);
}

#[test]
fn one_wrong_clock_is_outvoted_even_by_a_node_that_has_gone() {
    for wrong in [NOON - 3_000, NOON + 3_000] {
        let mut stage = stage_at([NOON, wrong, NOON]);
        stage.renew();
        stage.tell_cache(|cache, _| cache.disconnected(node(2)));
        stage.wait(ROUND);
        stage.renew();
        assert_eq!(overdue(&stage), NOON + ROUND.as_millis() as u64 + ROUNDING_MS);
    }
}

#[test]
fn a_slow_request_or_reply_makes_the_clock_neither_early_nor_late() {
    for is_request_slow in [true, false] {
        let mut stage = stage_at([NOON; 3]);
        stage.renew();
        let began = stage.now;
        stage.wait(2 * ROUND);
        stage.tell_cache(|cache, now| {
            (0..3).for_each(|it| Replica::connected(cache, now, node(it)))
        });
        let early = if is_request_slow { Vec::new() } else { stage.grant() };
        stage.wait(2 * SLOW);
        let replies = [early, stage.grant()].concat();
        assert_eq!(replies.len(), 3);
        stage.deliver(replies);
        let passed = stage.now.since(began).as_millis() as u64;
        assert_eq!(overdue(&stage), NOON + passed + ROUNDING_MS);
    }
}

/// The same holds if it is the cache's own clock that drifts.
#[test]
fn a_cache_whose_every_round_trip_is_slow_still_follows_the_clocks() {
    for stepped in [NOON - 60_000, NOON + 60_000] {
        let mut stage = stage_at([NOON; 3]);
        stage.renew();
        stage.tell_cache(|cache, now| {
            (0..3).for_each(|it| Replica::connected(cache, now, node(it)))
        });
        stage.nodes.iter_mut().for_each(|it| it.set_wall_clock(stage.now, stepped));
        let replies = stage.grant();
        stage.wait(2 * SLOW);
        stage.deliver(replies);
        let possible = stepped + ROUNDING_MS..=stepped + 2 * SLOW_MS + ROUNDING_MS;
        assert!(possible.contains(&overdue(&stage)), "{} is not in {possible:?}", overdue(&stage));
    }
}

/// A check may have read the deadline that the old roster gave.
#[test]
fn the_clock_outlasts_a_roster_whose_majority_has_not_been_heard() {
    let mut stage = stage_at([NOON; 3]);
    stage.renew();
    Arc::make_mut(&mut stage.log[2].membership).roster = roster([0, 3, 4]);
    stage.feed(stage.range(1, 2));
    assert_eq!(stage.check(), None);
    assert_eq!(overdue(&stage), NOON + ROUNDING_MS);
}
