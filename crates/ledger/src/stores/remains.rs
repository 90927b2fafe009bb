//! What [large removals](crate::batch) have left for the sweep.

use imbl::OrdMap;
use inforce_index::{Edge, Expiry, Id, Relation, View};
use serde::{Deserialize, Serialize};

/// The edges that one entry removes unasked, which takes about 10 ms.
pub(super) const MAX_REMOVALS: usize = 5_000;

/// The sets that have ended, and still store edges. These types are part of a snapshot's format.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Remains {
    /// By relation and owner, the target and action at which the sweep goes on.
    sets: OrdMap<(u8, u32), [u32; 2]>,
    /// [`MAX_REMOVALS`], except in tests.
    pub(crate) limit: usize,
}

impl Default for Remains {
    fn default() -> Self {
        Self { sets: OrdMap::new(), limit: MAX_REMOVALS }
    }
}

impl Remains {
    /// Whether the state stores any edge that has ended.
    pub(crate) fn are_left(&self, view: View<'_>) -> bool {
        self.has_sets() || view.clock() != Expiry::ENDED
    }

    /// Whether it stores any that did not end by the clock.
    pub(crate) fn has_sets(&self) -> bool {
        !self.sets.is_empty()
    }

    /// Has the sweep go on at `edge`.
    pub(crate) fn resume_at(&mut self, edge: Edge) {
        self.sets.insert((edge.relation as u8, edge.from.0), [edge.to.0, edge.action.0]);
    }

    pub(crate) fn pop(&mut self) -> Option<Edge> {
        let &((relation, from), [to, action]) = self.sets.get_min()?;
        self.sets.remove(&(relation, from));
        let relation = Relation::ALL[usize::from(relation)];
        Some(Edge { relation, from: Id(from), to: Id(to), action: Id(action) })
    }
}
