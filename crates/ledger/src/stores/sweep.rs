//! Work on every tuple of a label, a bounded piece to each log entry: removing those of a deleted
//! store, and copying to their objects those that a new model starts to follow.
//!
//! It also reclaims the edges that have ended, erases the plans of retired models, and fills and
//! empties bound relations.
//!
//! No index lists tuples by label, so a pass reads all tuples, for many labels at once.

use imbl::{OrdMap, OrdSet, Vector};
use inforce_index::{Delta, Edge, Id, Space, View};
use inforce_model::Plan;
use inforce_protocol::Position;
use serde::{Deserialize, Serialize};

use super::{Binding, HOMES, MAX_LABELS, Mirror, Stores};
use crate::batch::{Batch, MAX_REMOVALS};
use crate::{Error, Ledger, Op};

/// The records and tuples that one entry reads: about 10 ms.
const READS: usize = 50_000;

/// An entry erases no further plan once it has erased this many edges.
const ERASED: usize = 10_000;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Sweep {
    /// The labels of the pass that is under way.
    current: OrdSet<u32>,
    /// Where it goes on: a subject, one of [`HOMES`], a label and the other end.
    cursor: [u32; 4],
    /// The labels of later passes.
    pub(crate) waiting: OrdSet<u32>,
    /// How many labels each deleted store has left.
    pub(crate) dying: OrdMap<String, usize>,
    /// The records of the definitions of each retired model.
    pub(crate) retired: Vector<Vec<u32>>,
}

impl Sweep {
    pub(crate) fn includes(&self, label: u32) -> bool {
        self.current.contains(&label) || self.waiting.contains(&label)
    }

    fn has_labels(&self) -> bool {
        !self.current.is_empty() || !self.waiting.is_empty()
    }

    /// The next tuples of the current labels, and whether they are the last.
    fn advance(&mut self, view: View<'_>) -> (Vec<Edge>, bool) {
        if self.current.is_empty() {
            self.current = self.waiting.iter().copied().take(MAX_LABELS).collect();
            self.current.iter().for_each(|label| _ = self.waiting.remove(label));
            self.cursor = Default::default();
        }
        let mut found = Vec::new();
        let mut reads = 0;
        while self.cursor[0] < view.id_limit(Space::Subject) {
            let [subject, home, label, end] = self.cursor;
            let first = Edge::tuple(HOMES[home as usize], Id(subject), Id(label), Id(end));
            for tuple in view.edges_from(first) {
                reads += 1;
                if self.current.contains(&tuple.to.0) {
                    found.push(tuple);
                }
                if reads >= READS || found.len() >= MAX_REMOVALS {
                    self.cursor = [subject, home, tuple.to.0, tuple.action.0 + 1];
                    return (found, false);
                }
            }
            self.cursor = [subject + home, 1 - home, 0, 0];
            reads += 1;
            if reads >= READS {
                return (found, false);
            }
        }
        (found, true)
    }
}

impl Ledger {
    /// Whether [`sweep`](Self::sweep) has work to do.
    pub fn needs_sweep(&self) -> bool {
        self.stores.remains.are_left(self.index.view()) || self.needs_sweep_of_stores()
    }

    /// Whether it has any besides reclaiming what has ended.
    pub fn needs_sweep_of_stores(&self) -> bool {
        let Stores { sweep, bindings, .. } = &self.stores;
        sweep.has_labels()
            || !sweep.retired.is_empty()
            || bindings.values().any(Binding::needs_sweep)
    }

    /// Does the next piece of that work. Only that for a binding changes an answer.
    pub fn sweep(&mut self, position: Position) -> Result<Delta, Error> {
        self.pass(position);
        let view = self.index.view();
        let mut batch = Batch::new(view, &mut self.names, &mut self.stores);
        // A pass does not see a tuple that has ended, and so must not finish while one is stored.
        // Passes come next, since a model may be waiting for one.
        if batch.stores.remains.are_left(view) {
            batch.reclaim(&self.expiries);
        } else if batch.stores.sweep.has_labels() {
            batch.sweep_tuples(view);
        } else if !batch.sweep_binding(view) {
            batch.erase_retired();
        }
        let finished = batch.finish(&mut self.expiries);
        self.publish(finished)
    }

    /// Starts the copy that a model has been told to wait for.
    pub(crate) fn start_copying(&mut self, changes: &[Op<'_>]) {
        let [Op::WriteModel { store, definition, .. }] = *changes else { return };
        let (Some(store), Ok(plan)) = (self.stores.find(store), Plan::compile(definition)) else {
            return;
        };
        for Id(id) in self.unmirrored(store, &plan) {
            let label = &mut self.stores.labels[&id];
            if label.mirror == Mirror::None {
                label.mirror = Mirror::Partial;
                self.stores.sweep.waiting.insert(id);
            }
        }
    }
}

impl Batch<'_> {
    fn sweep_tuples(&mut self, view: View<'_>) {
        let (tuples, is_over) = self.stores.sweep.advance(view);
        for tuple in tuples {
            if self.stores.labels[&tuple.to.0].is_dead {
                self.remove(tuple);
            } else if let Some(mirror) = self.stores.mirror(tuple) {
                self.add_beside(tuple, mirror);
            }
        }
        if is_over {
            self.end_pass();
        }
    }

    fn erase_retired(&mut self) {
        let mut erased = 0;
        while erased < ERASED
            && let Some(definitions) = self.stores.sweep.retired.pop_front()
        {
            erased += definitions.into_iter().map(|id| self.erase(Id(id))).sum::<usize>();
        }
    }

    fn end_pass(&mut self) {
        for id in std::mem::take(&mut self.stores.sweep.current) {
            let (label, sweep) = (&mut self.stores.labels[&id], &mut self.stores.sweep);
            if !label.is_dead {
                label.mirror = Mirror::Complete;
            // A label that died during the pass waits for a whole one.
            } else if !sweep.waiting.contains(&id) {
                sweep.dying[&label.store] -= 1;
                if sweep.dying[&label.store] == 0 {
                    sweep.dying.remove(&label.store);
                }
                self.drop_label(id);
            }
        }
    }
}
