//! Notes when a request passes from one phase to the next.
//!
//! A request may go to the log several times: with more fuel, or after its leader was lost. The time of
//! each attempt in the log counts as its commit, and whatever lies before and between them as queueing.

use std::sync::Arc;
use std::time::{Duration, Instant};

use inforce_api::{Phases, Timing, WaitedFor};
use inforce_feed::clock;
use inforce_protocol::Position;
use parking_lot::Mutex;

use crate::leases::Leases;

/// Nobody is found late sooner, so a quicker write does not look.
const UNREMARKABLE: Duration = Duration::from_millis(10);

/// One attempt's way through the log.
#[derive(Clone, Copy, Debug)]
pub(super) struct Lap {
    /// From when it left for the leader, without its wait for a turn there.
    pub(super) in_log: Duration,
    pub(super) committed: Instant,
}

/// Shared by the clones of a proposal.
#[derive(Clone, Debug, Default)]
pub(crate) struct Stopwatch(Arc<Mutex<Marks>>);

#[derive(Debug, Default)]
struct Marks {
    in_log: Duration,
    committed: Option<Instant>,
    in_force: Option<Instant>,
    sessions_closed: Option<Instant>,
    waited_for: Vec<WaitedFor>,
}

impl Stopwatch {
    /// An attempt has come back from the log.
    pub(super) fn committed(&self, lap: Lap) {
        let mut marks = self.0.lock();
        let in_log = marks.in_log + lap.in_log;
        *marks = Marks { in_log, committed: Some(lap.committed), ..Marks::default() };
    }

    /// The last attempt's `position` is in force. The `leases` remember only briefly who was late.
    pub(super) fn in_force(&self, position: Position, leases: &Leases) {
        let now = Instant::now();
        let mut marks = self.0.lock();
        marks.in_force = Some(now);
        let waited = now - marks.committed.unwrap_or(now);
        if waited >= UNREMARKABLE {
            marks.waited_for = waited_for(position, waited, leases);
        }
    }

    /// It waits for no more sessions.
    pub(crate) fn sessions_closed(&self) {
        self.0.lock().sessions_closed = Some(Instant::now());
    }

    /// The phases of a request that `arrived` then, and is answered now.
    pub(crate) fn stop(&self, arrived: Instant) -> Timing {
        let Marks { in_log, committed, in_force, sessions_closed, waited_for } =
            std::mem::take(&mut *self.0.lock());
        let mut last = arrived;
        let mut until = |mark: Option<Instant>| {
            let began = last;
            last = mark.map_or(last, |it| it.max(last));
            (last - began).as_micros() as u64
        };
        let before_commit_us = until(committed);
        let commit_us = before_commit_us.min(in_log.as_micros() as u64);
        let phases = Phases {
            queue_us: before_commit_us - commit_us,
            commit_us,
            servers_us: until(in_force),
            sessions_us: until(sessions_closed),
            receipt_us: until(Some(Instant::now())),
        };
        Timing { phases, waited_for }
    }
}

/// Whom `position` has just `waited` for. Those that took under half as long as the last are no cause.
fn waited_for(position: Position, waited: Duration, leases: &Leases) -> Vec<WaitedFor> {
    let causes = leases.granting.causes_of(position);
    let now = clock::now();
    let mut named = Vec::from_iter(causes.into_iter().map(|cause| WaitedFor {
        server: cause.server,
        relay: cause.relay.1.to_string(),
        site: cause.relay.0,
        waited_ms: waited.saturating_sub(now.since(cause.until)).as_millis() as u64,
    }));
    let longest_ms = named.first().map_or(0, |it| it.waited_ms);
    named.retain(|it| it.waited_ms > longest_ms / 2);
    named
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_attempts_add_up_to_the_commit_and_the_time_between_them_is_queueing() {
        let ms = Duration::from_millis;
        let arrived = Instant::now() - ms(100);
        let stopwatch = Stopwatch::default();
        stopwatch.committed(Lap { in_log: ms(5), committed: arrived + ms(10) });
        stopwatch.committed(Lap { in_log: ms(7), committed: arrived + ms(40) });
        stopwatch.0.lock().in_force = Some(arrived + ms(90));
        let Phases { queue_us, commit_us, servers_us, sessions_us, receipt_us } =
            stopwatch.stop(arrived).phases;
        assert_eq!([queue_us, commit_us, servers_us, sessions_us], [28_000, 12_000, 50_000, 0]);
        assert!(receipt_us >= 10_000);
    }
}
