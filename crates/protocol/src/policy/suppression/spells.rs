//! When a cache last kept up, which is when a failure of its own is taken to have begun.

use std::ops::Range;

use crate::{Moment, Pause};

/// One incarnation's good and bad spells, as one node has seen them. Each bad one is judged once.
#[derive(Debug)]
pub(super) struct Spells {
    /// When the cache appeared, or was last found to be down.
    since: Moment,
    /// When the cache was last on time, unless what followed has been judged or excused.
    kept_up_at: Option<Moment>,
    /// From when the cache was last on time until it was last late.
    bad_spell: Option<Range<Moment>>,
}

impl Spells {
    pub(super) fn new(now: Moment) -> Self {
        Self { since: now, kept_up_at: Some(now), bad_spell: None }
    }

    pub(super) fn present_since(&self) -> Moment {
        self.since
    }

    pub(super) fn on_time(&mut self, now: Moment) {
        self.kept_up_at = Some(now);
    }

    pub(super) fn late(&mut self, now: Moment) {
        if let Some(began) = self.kept_up_at {
            self.bad_spell = Some(began..now);
        }
    }

    /// Whether all that has happened since the cache was last on time has been judged or excused.
    pub(super) fn is_settled(&self) -> bool {
        self.kept_up_at.is_none()
    }

    /// Nothing so far is to be held against the cache.
    pub(super) fn excuse(&mut self) {
        (self.kept_up_at, self.bad_spell) = (None, None);
    }

    /// The cache is down. Returns when it was last on time, unless that has been judged.
    pub(super) fn take_silence(&mut self, now: Moment) -> Option<Moment> {
        let began = self.kept_up_at?;
        self.excuse();
        self.since = now;
        Some(began)
    }

    /// Returns when the cache was last on time before `pause`, if that is what made it late.
    pub(super) fn take_pause(&mut self, now: Moment, pause: Pause) -> Option<Moment> {
        // The two clocks differ by a message's way, so neither end of the pause is relied on.
        let midst = now - pause.age + pause.lasted / 2;
        let began = self.bad_spell.take_if(|spell| spell.contains(&midst))?.start;
        self.excuse();
        Some(began)
    }
}
