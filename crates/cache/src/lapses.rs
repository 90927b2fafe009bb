//! Logs one line when a cache starts to refuse checks, and one when it answers them again.

use inforce_protocol::{GRACE_PERIOD, Moment, Reason};

/// Follows the region's deadline, from one incarnation to the next. It goes by the deadline, and
/// not by polling, so a process that was itself stalled still reports the whole lapse.
pub(crate) struct Lapses {
    /// Until when checks are answered, or were.
    deadline: Moment,
    /// Why that deadline will have passed, if it does.
    expected: Reason,
    /// Why the present lapse began, once it has been logged.
    logged: Option<Reason>,
}

impl Lapses {
    pub(crate) fn new(now: Moment) -> Self {
        Self { deadline: now, expected: Reason::Starting, logged: None }
    }

    /// The state is about to be loaded, which can take any time.
    pub(crate) fn loading(&mut self, now: Moment) {
        self.deadline = self.deadline.min(now);
        self.expected = Reason::Starting;
        self.begin();
    }

    pub(crate) fn explain(&mut self, reason: Reason) {
        self.expected = reason;
    }

    pub(crate) fn set_deadline(&mut self, now: Moment, deadline: Moment) {
        self.tick(now);
        if deadline <= now {
            self.deadline = self.deadline.min(now);
            return;
        }
        if let Some(reason) = self.logged.take() {
            let refused_ms = now.since(self.deadline).as_millis() as u64;
            tracing::info!(refused_ms, %reason, "stopped refusing checks");
        }
        self.deadline = deadline;
    }

    pub(crate) fn tick(&mut self, now: Moment) {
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
