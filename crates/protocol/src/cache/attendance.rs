//! What only a cache can know about its own failures, and tells the nodes so that they judge it fairly.
//!
//! One node cannot tell a short pause from being passed over in turn, from a broken feed or from its
//! own deafness. Nor can it tell a crash from a reload. The cache can, and no promise rests on its word.

use std::ops::Range;

use crate::{Condition, LeaseLength, Moment, Pause};

/// A cache is ready to ask some node at every turn, even while the others fail, and a turn is a
/// quarter of a lease at most. So a gap of this many eighths of one is a pause, or a cut from all nodes.
const PAUSE_EIGHTHS: u32 = 3;

/// One incarnation's account of when it was running and in touch with the nodes.
#[derive(Debug)]
pub struct Attendance {
    process_started: Moment,
    length: LeaseLength,
    last_present: Option<Moment>,
    last_pause: Option<Range<Moment>>,
}

impl Attendance {
    /// The account of an incarnation that has yet to reach a node.
    pub fn new(process_started: Moment, length: LeaseLength) -> Self {
        Self { process_started, length, last_present: None, last_pause: None }
    }

    /// The cache is running, and some node has answered all that it was asked.
    pub fn present(&mut self, now: Moment) {
        if let Some(last) = self.last_present.replace(now)
            && now.since(last) > self.length.get() * PAUSE_EIGHTHS / 8
        {
            self.last_pause = Some(last..now);
        }
    }

    /// What to tell a node. A pause is told for one lease, in which every node has had a turn. After
    /// much longer, the two clocks would no longer agree on when it was.
    pub fn condition(&self, now: Moment) -> Condition {
        let pause = self
            .last_pause
            .as_ref()
            .filter(|it| now.since(it.end) < self.length.get())
            .map(|it| Pause { age: now.since(it.start), lasted: it.end.since(it.start) });
        Condition { running_for: now.since(self.process_started), pause, refusing: false }
    }
}
