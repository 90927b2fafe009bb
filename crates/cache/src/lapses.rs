//! Tells checks why a cache refuses, and logs when it starts to, when it stops, and each long wait.

use std::time::Duration;

use inforce_index::Gate;
use inforce_protocol::cache::Move;
use inforce_protocol::{GRACE_PERIOD, Moment, Reason, RelayId};

/// A gap between leases is logged from this length on.
const LONG_WAIT: Duration = Duration::from_millis(250);

/// A move is what explains most lapses that are too short to be logged.
pub(crate) fn log_move(Move { from, motive, took }: Move, to: Option<RelayId>) {
    let to = to.map(tracing::field::display);
    let took_ms = took.as_millis() as u64;
    tracing::info!(%from, to, took_ms, reason = %motive, "moved to another relay");
}

/// Follows the region's deadline, from one incarnation to the next. It goes by the deadline, and
/// not by polling, so a process that was itself stalled still reports the whole lapse.
pub(crate) struct Lapses {
    /// Until when checks are answered, or were.
    deadline: Moment,
    /// Why that deadline will have passed, if it does.
    expected: Reason,
    /// Why the present lapse began, once it has been logged.
    logged: Option<Reason>,
    /// After a restart, checks wait until then, for as long as they are told that the cache is starting.
    starting_until: Option<Moment>,
}

impl Lapses {
    pub(crate) fn new(now: Moment) -> Self {
        Self { deadline: now, expected: Reason::Starting, logged: None, starting_until: None }
    }

    /// The state is about to be loaded, which can take any time.
    pub(crate) fn loading(&mut self, now: Moment) {
        self.deadline = self.deadline.min(now);
        self.expected = Reason::Starting;
        self.begin();
    }

    /// The next region's checks are to wait until `end` for its first lease.
    pub(crate) fn wait_until(&mut self, end: Moment) {
        self.starting_until = Some(end);
    }

    pub(crate) fn explain(&mut self, gate: &Gate, reason: Reason) {
        self.expected = reason;
        self.starting_until.take_if(|_| reason == Reason::Held);
        if self.starting_until.is_none() {
            gate.explain(reason);
        }
    }

    /// A distant cache's deadline is always past, but its checks are answered while that keeps rising.
    pub(crate) fn note_deadline(&mut self, gate: &Gate, now: Moment, deadline: Moment) {
        self.tick(gate, now);
        let lapsed_at = self.deadline.min(now);
        if deadline <= lapsed_at || now >= deadline + GRACE_PERIOD {
            self.deadline = lapsed_at;
            return;
        }
        if let Some(reason) = self.logged.take() {
            let refused_ms = now.since(lapsed_at).as_millis() as u64;
            tracing::info!(refused_ms, %reason, "stopped refusing checks");
        } else if deadline.min(now) >= lapsed_at + LONG_WAIT {
            let waited_ms = now.since(lapsed_at).as_millis() as u64;
            tracing::info!(waited_ms, reason = %self.expected, "a lease came late");
        }
        self.deadline = deadline;
        if self.starting_until.take().is_some() {
            gate.explain(self.expected);
        }
    }

    pub(crate) fn tick(&mut self, gate: &Gate, now: Moment) {
        if self.starting_until.take_if(|end| now >= *end).is_some() {
            gate.explain(self.expected);
        }
        if now >= self.deadline + GRACE_PERIOD {
            self.begin();
        }
    }

    fn begin(&mut self) {
        if self.logged.is_none() {
            self.logged = Some(self.expected);
            tracing::warn!(reason = %self.expected, "started refusing checks");
        }
    }
}
