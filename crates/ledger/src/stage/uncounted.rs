//! Which stores have tuples among a stage's steps. Their labels count those only after the sweep.

use imbl::OrdMap;
use inforce_index::relate::plan::DIRECTORY;
use inforce_index::{Edge, Relation};

use crate::{Edition, Ledger, Op};

/// How many steps there are of each part. It follows from the steps, so it is in no snapshot.
#[derive(Clone, Default)]
pub(crate) struct Uncounted(OrdMap<Part, usize>);

/// What an edge tells of the store that it belongs to.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Part {
    /// Nothing.
    Unknown,
    /// It has conditions.
    Terms,
    /// It has this label.
    Label(u32),
}

impl Part {
    fn of(edge: Edge) -> Option<Self> {
        match edge.relation {
            it if it.holds_tuples() || it == Relation::Tombstones => Some(Self::Label(edge.to.0)),
            Relation::Traits => Some(Self::Label(edge.from.0)),
            Relation::Text => Some(Self::Terms),
            it => (Relation::Objects..=Relation::Departures).contains(&it).then_some(Self::Unknown),
        }
    }
}

impl Uncounted {
    /// Takes in that the stage has gained a step on `edge`, or else lost it.
    pub(super) fn follow(&mut self, edge: Edge, is_gained: bool) {
        let Some(part) = Part::of(edge) else { return };
        let steps = self.0.entry(part).or_default();
        *steps = if is_gained { *steps + 1 } else { *steps - 1 };
        if *steps == 0 {
            self.0.remove(&part);
        }
    }
}

impl Ledger {
    /// Whether a commit may have changed tuples that the labels of the store of `op` do not count yet.
    pub(crate) fn is_sweeping_tuples(&self, op: &Op<'_>) -> bool {
        let Some(stage) = self.stage.as_ref().filter(|_| self.is_sweeping_commit()) else {
            return false;
        };
        if self.edition() < Edition::Third {
            return true;
        }
        let Some(store) = op.store().and_then(|it| self.stores.find(it)) else { return false };
        let is_bound = store.binding.is_some() || matches!(op, Op::Bind { .. });
        let shared = self.stores.copies.get(DIRECTORY).filter(|_| is_bound);
        stage.uncounted.0.keys().any(|part| match part {
            Part::Unknown => true,
            Part::Terms => store.labels.iter().any(|id| self.stores.labels[id].has_conditions),
            Part::Label(id) => {
                store.labels.contains(id) || shared.is_some_and(|it| it.labels.contains(id))
            }
        })
    }
}
