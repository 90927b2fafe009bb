//! What only a cache can know about its own failures, and tells the nodes so that they judge it fairly.
//!
//! One node cannot tell a short pause from being passed over in the rota, from a broken feed or from its
//! own deafness. Nor can it tell a crash from a reload. The cache can, and no promise rests on its word.

use std::ops::Range;

use super::tuning::{OUTAGE, PAUSE, Scale};
use crate::{Health, LeaseLength, Moment, Pause};

/// Finds the gaps in which an incarnation was not running, or not in touch with any node.
#[derive(Clone, Debug)]
pub struct PauseDetector {
    process_started: Moment,
    pub(crate) scale: Scale,
    last_present: Option<Moment>,
    /// It may have been the last incarnation's.
    pub last_pause: Option<Range<Moment>>,
    /// When this incarnation could first tell of that pause.
    told_from: Moment,
    /// Whether it was running throughout that pause.
    was_cut: bool,
    /// When it was last seen to run, and whether it has been stopped since it was last present.
    ran_at: Moment,
    has_stopped: bool,
}

impl PauseDetector {
    /// For an incarnation that has yet to reach a node.
    pub fn new(process_started: Moment, length: LeaseLength) -> Self {
        Self {
            process_started,
            scale: Scale::of(length),
            last_present: None,
            last_pause: None,
            told_from: Moment::ZERO,
            was_cut: false,
            ran_at: Moment::ZERO,
            has_stopped: false,
        }
    }

    /// The cache is running, whether or not it is in touch.
    pub(crate) fn running(&mut self, now: Moment) {
        self.has_stopped |= now.since(self.ran_at) > PAUSE.at(self.scale);
        self.ran_at = now;
    }

    /// The cache is running, and some node has answered all that it was asked.
    pub fn present(&mut self, now: Moment) {
        self.running(now);
        let has_stopped = std::mem::take(&mut self.has_stopped);
        match self.last_present.replace(now) {
            None => self.told_from = now,
            Some(last) if now.since(last) > PAUSE.at(self.scale) => {
                self.last_pause = Some(last..now);
                self.was_cut = !has_stopped;
                self.told_from = now;
            }
            Some(_) => {}
        }
    }

    /// The pause that some node may not have heard of yet, for the next incarnation to tell.
    pub fn untold(&self) -> Option<Range<Moment>> {
        self.to_tell(self.last_present.unwrap_or(Moment::ZERO))
    }

    /// A pause is told for 500 ms, in which every node has had a slot. A load between two
    /// incarnations does not count, however long it takes.
    fn to_tell(&self, now: Moment) -> Option<Range<Moment>> {
        self.last_pause.clone().filter(|_| now.since(self.told_from) < OUTAGE.at(self.scale))
    }

    /// What to tell a node.
    pub fn health(&self, now: Moment) -> Health {
        let pause = self.to_tell(now).map(|it| Pause {
            age: now.since(it.start),
            lasted: it.end.since(it.start),
            was_cut: self.was_cut,
        });
        Health { running_for: now.since(self.process_started), pause, ..Health::default() }
    }
}
