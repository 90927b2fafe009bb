//! The gate of each relation on each object that a check has come to.

use arrayvec::ArrayVec;
use foldhash::HashMap;

use super::{GateId, Goal};

/// This many stay on the stack, as the circuit's gates do.
const INLINE: usize = 256;

pub(super) struct Visited {
    /// Sorted.
    first: ArrayVec<(Goal, GateId), INLINE>,
    later: Option<HashMap<Goal, GateId>>,
}

impl Visited {
    #[inline]
    pub(super) fn new() -> Self {
        Self { first: ArrayVec::new(), later: None }
    }

    /// The gate of `goal`, or else the place to [`insert`](Self::insert) it at.
    #[inline(always)]
    pub(super) fn find(&self, goal: Goal) -> Result<GateId, usize> {
        match (self.first.binary_search_by_key(&goal, |it| it.0), &self.later) {
            (Ok(place), _) => Ok(self.first[place].1),
            (Err(place), None) => Err(place),
            (Err(place), Some(later)) => later.get(&goal).copied().ok_or(place),
        }
    }

    #[inline(always)]
    pub(super) fn insert(&mut self, place: usize, goal: Goal, gate: GateId) {
        if self.first.try_insert(place, (goal, gate)).is_err() {
            self.spill(goal, gate);
        }
    }

    #[inline(never)]
    fn spill(&mut self, goal: Goal, gate: GateId) {
        self.later.get_or_insert_default().insert(goal, gate);
    }

    pub(super) fn len(&self) -> usize {
        self.first.len() + self.later.as_ref().map_or(0, HashMap::len)
    }
}
