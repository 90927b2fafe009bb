//! Keeps the slowest of the writes that this node has lately taken, and logs the slow ones.
//!
//! One stall holds up hundreds of writes for the same reason, so each second has only its slowest.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::{Duration, Instant};

use inforce_api::{SlowWrite, Timing};
use inforce_protocol::Position;
use parking_lot::Mutex;

use super::Api;
use super::spans::Parent;
use crate::write::Proposal;

/// A quicker write is neither kept nor logged. Waiting out the shortest lease takes this long.
const KEPT_FROM: Duration = Duration::from_millis(25);

const SECOND: Duration = Duration::from_secs(1);
const KEPT_FOR: Duration = Duration::from_secs(600);
const LISTED: usize = 5;

#[derive(Default)]
pub(super) struct SlowWrites {
    /// When each of those seconds began, and its slowest. Oldest first.
    slowest: VecDeque<(Instant, SlowWrite)>,
    /// When the last line was logged, and its write's wait.
    logged: Option<(Instant, u64)>,
    /// The slow writes since then.
    unlogged: u64,
}

impl SlowWrites {
    fn keep(&mut self, now: Instant, write: &SlowWrite) {
        match self.slowest.back_mut().filter(|(began, _)| now < *began + SECOND) {
            Some((_, kept)) if kept.waited_ms < write.waited_ms => kept.clone_from(write),
            Some(_) => {}
            None => self.slowest.push_back((now, write.clone())),
        }
        while self.slowest.pop_front_if(|(began, _)| *began + KEPT_FOR < now).is_some() {}
    }

    /// If it gets a line, how many before it got none. Within a second, only one twice as slow does.
    fn admit_to_log(&mut self, now: Instant, waited_ms: u64) -> Option<u64> {
        if self.logged.is_some_and(|(at, logged_ms)| now < at + SECOND && waited_ms < 2 * logged_ms)
        {
            self.unlogged += 1;
            return None;
        }
        self.logged = Some((now, waited_ms));
        Some(std::mem::take(&mut self.unlogged))
    }

    /// The slowest first.
    pub(super) fn list(&self, now: Instant) -> Vec<SlowWrite> {
        let recent = self.slowest.iter().filter(|(began, _)| now <= *began + KEPT_FOR);
        let mut writes = Vec::from_iter(recent.map(|(_, write)| write));
        writes.sort_by_key(|it| Reverse(it.waited_ms));
        writes.into_iter().take(LISTED).cloned().collect()
    }
}

pub(super) type SharedSlowWrites = Mutex<SlowWrites>;

impl Api {
    /// Ends the timing of a write that `arrived` then, and is about to be answered with `position`.
    pub(super) fn time(&self, proposal: &Proposal, arrived: Instant, position: Position) -> Timing {
        let timing = proposal.stopwatch.stop(arrived);
        if let Some(spans) = &self.spans {
            spans.export(self.node.name().as_str(), position, &timing);
        }
        let waited = Duration::from_micros(timing.phases.total_us());
        if waited < KEPT_FROM {
            return timing;
        }
        let waited_ms = waited.as_millis() as u64;
        let at = inforce_api::time(self.peers.wall_clock.unix_ms());
        let write = SlowWrite { at, position, waited_ms, timing };
        let unlogged = {
            let mut slow_writes = self.slow_writes.lock();
            let now = Instant::now();
            slow_writes.keep(now, &write);
            write.timing.is_slow().then(|| slow_writes.admit_to_log(now, waited_ms)).flatten()
        };
        if let Some(unlogged) = unlogged {
            let phases = write.timing.phases;
            tracing::info!(
                position = position.0,
                waited_ms,
                queue_us = phases.queue_us,
                commit_us = phases.commit_us,
                servers_us = phases.servers_us,
                sessions_us = phases.sessions_us,
                receipt_us = phases.receipt_us,
                waited_for = write.timing.causes(),
                trace_id = Parent::current().trace_id(),
                unlogged,
                "a write was slow"
            );
        }
        write.timing
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_second_keeps_its_slowest_until_it_is_too_old() {
        let began = Instant::now();
        let at = |ms| began + Duration::from_millis(ms);
        let mut slow = SlowWrites::default();
        let waits = [(0, 30), (10, 90), (20, 40)];
        for (ms, waited_ms) in waits.into_iter().chain((1..=5).map(|it| (it * 2_000, 50 + it))) {
            let at_ms = inforce_api::time(ms);
            let timing = Timing::default();
            slow.keep(at(ms), &SlowWrite { at: at_ms, position: Position(ms), waited_ms, timing });
        }
        let listed = |ms| Vec::from_iter(slow.list(at(ms)).iter().map(|it| it.waited_ms));
        assert_eq!(listed(10_000), [90, 55, 54, 53, 52]);
        assert_eq!(listed(607_000), [55, 54]);
    }

    #[test]
    fn a_second_has_a_line_and_another_only_for_a_write_that_is_twice_as_slow() {
        let began = Instant::now();
        let mut slow = SlowWrites::default();
        let lines = [(0, 100), (1, 150), (2, 199), (3, 200), (900, 300), (1_003, 100)]
            .map(|(ms, waited_ms)| slow.admit_to_log(began + Duration::from_millis(ms), waited_ms));
        assert_eq!(lines, [Some(0), None, None, Some(2), None, Some(1)]);
    }
}
