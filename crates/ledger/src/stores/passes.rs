//! The labels whose every tuple the sweep must visit. One pass reads all tuples, for many labels at once.

use imbl::{OrdMap, OrdSet, Vector};
use inforce_index::{Edge, View};
use serde::{Deserialize, Serialize};

use super::remains::MAX_REMOVALS;
use super::{MAX_LABELS, TupleCursor};

/// The records and tuples that one entry reads: about 10 ms.
const READS: usize = 50_000;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Passes {
    /// The labels of the pass that is under way.
    pub(crate) current: OrdSet<u32>,
    cursor: TupleCursor,
    /// The labels of later passes.
    pub(crate) waiting: OrdSet<u32>,
    /// How many labels each deleted store has left.
    pub(crate) dying: OrdMap<String, usize>,
    /// The records of the definitions of each retired model.
    pub(crate) retired: Vector<Vec<u32>>,
}

impl Passes {
    pub(crate) fn includes(&self, label: u32) -> bool {
        self.current.contains(&label) || self.waiting.contains(&label)
    }

    pub(crate) fn has_labels(&self) -> bool {
        !self.current.is_empty() || !self.waiting.is_empty()
    }

    /// The next tuples of the current labels, and whether they are the last.
    pub(crate) fn advance(&mut self, view: View<'_>) -> (Vec<Edge>, bool) {
        if self.current.is_empty() {
            self.current = self.waiting.iter().copied().take(MAX_LABELS).collect();
            self.current.iter().for_each(|label| _ = self.waiting.remove(label));
        }
        let is_current = |tuple: Edge| self.current.contains(&tuple.to.0);
        let (found, next) = self.cursor.scan(view, is_current, MAX_REMOVALS, READS);
        self.cursor = next.unwrap_or_default();
        (found, next.is_none())
    }
}
