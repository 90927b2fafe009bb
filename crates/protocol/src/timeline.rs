//! When a rising position passed each value.

use std::collections::VecDeque;
use std::time::Duration;

use crate::{MAX_LEASE, Moment, Position};

/// The recent steps of a position that never goes back. Nothing asks about times longer ago than
/// [`MAX_LEASE`], so older steps collapse into one.
#[derive(Clone, Debug, Default)]
pub(crate) struct Timeline {
    steps: VecDeque<(Moment, Position)>,
}

impl Timeline {
    /// Notes that the position is `position` from `from` on, and forgets the distant past.
    pub(crate) fn raise(&mut self, now: Moment, from: Moment, position: Position) {
        let (last_from, last) = self.steps.back().copied().unwrap_or_default();
        if position > last {
            self.steps.push_back((from.max(last_from), position));
        }
        while self.steps.get(1).is_some_and(|&(from, _)| from + MAX_LEASE <= now) {
            self.steps.pop_front();
        }
    }

    /// The position as it was `age` before `now`.
    pub(crate) fn ago(&self, now: Moment, age: Duration) -> Position {
        let taken = self.steps.partition_point(|&(from, _)| from + age <= now);
        taken.checked_sub(1).map_or(Position::ZERO, |last| self.steps[last].1)
    }
}
