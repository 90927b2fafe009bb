//! The last pauses, and for how long after each a request may still be from before its end.

use std::time::Duration;

use inforce_protocol::Moment;

use super::TICK;

/// A node has accepted the connections that waited for it once it has run for this long.
const ACCEPT_TIME: Duration = Duration::from_millis(500);

/// TCP retransmits ever more slowly, so what was sent in a pause can arrive as long again after it.
/// A node allows for up to this much.
const MAX_BACKLOG: Duration = Duration::from_secs(60);

/// One pause.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Pause {
    /// It began after this.
    pub(crate) after: Moment,
    /// A connection that was accepted before this may have been open during the pause.
    pub(crate) accepted_by: Moment,
    /// A request that is read before this may have been sent during the pause.
    read_by: Moment,
}

/// The pauses of one thread or runtime.
#[derive(Debug)]
pub(crate) struct Timeline {
    longest_gap: Duration,
    last_ran: Moment,
    /// Each ends in its own time, so a node that keeps stalling does not stay before the first stall.
    recent: Vec<Pause>,
}

impl Timeline {
    /// One in which a gap of more than `longest_gap` is a pause.
    pub(crate) fn new(longest_gap: Duration, now: Moment) -> Self {
        Self { longest_gap, last_ran: now, recent: Vec::new() }
    }

    /// Notes that it is running.
    pub(crate) fn run(&mut self, now: Moment) {
        if now - self.last_ran > self.longest_gap {
            self.note(self.last_ran, now - self.last_ran, now);
        }
        self.last_ran = self.last_ran.max(now);
    }

    /// Notes a pause of this `length`, which began `after` that moment and is over by `now`.
    pub(super) fn note(&mut self, after: Moment, length: Duration, now: Moment) {
        let accepted_by = now + ACCEPT_TIME;
        // Only time spent running reads a backlog, and the node has run for a tick to notice this.
        self.recent.retain_mut(|earlier| {
            let unread = (earlier.read_by - (after + TICK)).min(MAX_BACKLOG);
            *earlier = Pause { accepted_by, read_by: now + unread, ..*earlier };
            !unread.is_zero()
        });
        let read_by = now + length.clamp(ACCEPT_TIME, MAX_BACKLOG);
        self.recent.push(Pause { after, accepted_by, read_by });
    }

    /// Whether the last pause was noticed after `moment`.
    pub(super) fn has_ended_after(&self, moment: Moment) -> bool {
        self.recent.last().is_some_and(|it| moment + ACCEPT_TIME < it.accepted_by)
    }

    /// The earliest pause that a request which was `read` at that moment may have waited through.
    pub(crate) fn around(&self, read: Moment) -> Option<Pause> {
        self.recent.iter().filter(|it| read < it.read_by).min_by_key(|it| it.after).copied()
    }
}
