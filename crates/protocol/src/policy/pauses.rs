//! What only a cache can know about its own failures, and tells the nodes so that they judge it fairly.
//!
//! One node cannot tell a short pause from being passed over in the rota, from a broken feed or from its
//! own deafness. Nor can it tell a crash from a reload. The cache can, and no promise rests on its word.

use std::ops::Range;

use super::tuning::{OUTAGE, PAUSE, Scale};
use crate::{Health, LeaseLength, Moment, Pause};

/// Finds the gaps in which an incarnation was not running, or not in touch with any node.
#[derive(Debug)]
pub struct PauseDetector {
    process_started: Moment,
    pub(crate) scale: Scale,
    last_present: Option<Moment>,
    /// It may have been the last incarnation's.
    pub last_pause: Option<Range<Moment>>,
}

impl PauseDetector {
    /// For an incarnation that has yet to reach a node.
    pub fn new(process_started: Moment, length: LeaseLength) -> Self {
        Self { process_started, scale: Scale::of(length), last_present: None, last_pause: None }
    }

    /// The cache is running, and some node has answered all that it was asked.
    pub fn present(&mut self, now: Moment) {
        if let Some(last) = self.last_present.replace(now)
            && now.since(last) > PAUSE.at(self.scale)
        {
            self.last_pause = Some(last..now);
        }
    }

    /// What to tell a node. A pause is told for 500 ms, in which every node has had a slot. After
    /// much longer, the two clocks would no longer agree on when it was.
    pub fn health(&self, now: Moment) -> Health {
        let pause = self
            .last_pause
            .as_ref()
            .filter(|it| now.since(it.end) < OUTAGE.at(self.scale))
            .map(|it| Pause { age: now.since(it.start), lasted: it.end.since(it.start) });
        Health { running_for: now.since(self.process_started), pause, ..Health::default() }
    }
}
