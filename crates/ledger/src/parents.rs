//! Which resources have children. The reverse index knows too, but asking it takes a thread.

use foldhash::HashMap;
use inforce_index::{Edge, Id, Relation, Space, View};

/// How many children each parent has.
#[derive(Default)]
pub(crate) struct Parents(HashMap<Id, u32>);

impl Parents {
    pub(crate) fn of(view: View<'_>) -> Self {
        let mut parents = Self::default();
        parents.follow(view.all_edges(Relation::Parents).map(|edge| (edge, true)));
        parents
    }

    /// Takes in edges that were really added (true) or removed.
    pub(crate) fn follow(&mut self, changed: impl Iterator<Item = (Edge, bool)>) {
        for (link, added) in changed.filter(|(edge, _)| edge.relation == Relation::Parents) {
            let children = self.0.entry(link.to).or_default();
            *children = if added { *children + 1 } else { *children - 1 };
            if *children == 0 {
                self.0.remove(&link.to);
            }
        }
    }

    pub(crate) fn contains(&self, view: View<'_>, resource: &str) -> bool {
        let id = || view.id(Space::Resource, resource);
        !self.0.is_empty() && id().is_some_and(|id| self.0.contains_key(&id))
    }
}
