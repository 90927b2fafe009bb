//! The gate of each relation on each object that a check has come to.

use arrayvec::ArrayVec;
use foldhash::HashMap;

use super::{GateId, Goal};

/// This many stay on the stack, as the circuit's gates do.
const INLINE: usize = 256;

pub(super) struct Visited {
    /// Sorted.
    first: ArrayVec<(u64, GateId), INLINE>,
    later: Option<HashMap<u64, GateId>>,
}

/// One word, which compares without a branch.
#[inline(always)]
fn key(Goal { object, definition }: Goal) -> u64 {
    u64::from(object.0) << 32 | u64::from(definition.0)
}

impl Visited {
    #[inline]
    pub(super) fn new() -> Self {
        Self { first: ArrayVec::new(), later: None }
    }

    /// The gate of `goal`, or else the place to [`insert`](Self::insert) it at.
    #[inline(always)]
    pub(super) fn find(&self, goal: Goal) -> Result<GateId, usize> {
        match self.first.binary_search_by_key(&key(goal), |it| it.0) {
            Ok(place) => Ok(self.first[place].1),
            Err(place) if self.first.is_full() => self.find_later(goal).ok_or(place),
            Err(place) => Err(place),
        }
    }

    #[inline(never)]
    fn find_later(&self, goal: Goal) -> Option<GateId> {
        self.later.as_ref()?.get(&key(goal)).copied()
    }

    #[inline(always)]
    pub(super) fn insert(&mut self, place: usize, goal: Goal, gate: GateId) {
        if self.first.try_insert(place, (key(goal), gate)).is_err() {
            self.spill(goal, gate);
        }
    }

    #[inline(never)]
    fn spill(&mut self, goal: Goal, gate: GateId) {
        self.later.get_or_insert_default().insert(key(goal), gate);
    }

    pub(super) fn len(&self) -> usize {
        self.first.len() + self.later.as_ref().map_or(0, HashMap::len)
    }
}
