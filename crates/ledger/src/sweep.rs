//! The sweep: work that is too long for one log entry, a bounded piece to each.
//!
//! It reclaims the edges that have ended, removes a deleted store's tuples, copies to their objects those
//! that a new model starts to follow, fills and empties bound relations, and erases retired models.
//! Before all that, it clears away a [stage](crate::stage) that is over.

use inforce_index::relate::plan::DIRECTORY;
use inforce_index::{Delta, Id, View};
use inforce_model::Plan;
use inforce_protocol::Position;

use crate::batch::Batch;
use crate::stores::{MembershipCopy, Mirror, Piece, Stores};
use crate::{Error, Hazard, Ledger, Op};

/// An entry erases no further plan once it has erased this many edges.
const ERASED: usize = 10_000;

impl Ledger {
    /// Whether [`sweep`](Self::sweep) has work to do.
    pub fn needs_sweep(&self) -> bool {
        self.sweeps_for_stage() > 0
            || self.stores.remains.are_left(self.index.view())
            || self.needs_sweep_of_stores()
    }

    /// Whether it has any besides reclaiming what has ended.
    pub fn needs_sweep_of_stores(&self) -> bool {
        let Stores { passes, copies, .. } = &self.stores;
        passes.has_labels()
            || !passes.retired.is_empty()
            || copies.values().any(MembershipCopy::needs_sweep)
    }

    /// Does the next piece of that work. Only that for a binding changes an answer.
    pub fn sweep(&mut self, position: Position) -> Result<Delta, Error> {
        self.pass(position);
        self.sweep_piece()
    }

    /// Does a piece that has no entry of its own, for `changes` that `hazard` would have wait. There is
    /// none if all is swept.
    pub fn sweep_ahead_of(
        &mut self,
        changes: &[Op<'_>],
        hazard: Hazard,
    ) -> Result<Option<Delta>, Error> {
        if hazard == Hazard::Copying {
            self.start_copying(changes);
        }
        self.needs_sweep().then(|| self.sweep_piece()).transpose()
    }

    fn sweep_piece(&mut self) -> Result<Delta, Error> {
        if self.sweeps_for_stage() > 0 {
            return self.sweep_stage();
        }
        let view = self.index.view();
        let mut batch = Batch::new(view, &mut self.names, &mut self.stores, self.edition);
        // A pass does not see a tuple that has ended, and so must not finish while one is stored.
        // Passes come next, since a model may be waiting for one.
        if batch.stores.remains.are_left(view) {
            batch.reclaim(&self.expiries, || self.reverse.pin());
        } else if batch.stores.passes.has_labels() {
            batch.sweep_tuples(view);
        } else if !batch.sweep_memberships(view) {
            batch.erase_retired();
        }
        let finished = batch.finish();
        self.publish(finished)
    }

    /// Does all the sweeps of a stage that is over at once, however long that takes.
    pub fn clear_stage(&mut self, position: Position) -> Result<Delta, Error> {
        self.pass(position);
        let mut delta = Delta::default();
        while self.sweeps_for_stage() > 0 {
            delta.merge(self.sweep_stage()?);
        }
        Ok(delta)
    }

    /// Starts the copy that a model or a binding has been told to wait for.
    pub(crate) fn start_copying(&mut self, changes: &[Op<'_>]) {
        let [op] = changes else { return };
        let Some(store) = op.store().and_then(|it| self.stores.find(it)) else { return };
        let unmirrored = match *op {
            Op::WriteModel { definition, .. } => {
                Plan::compile(definition).map_or(Vec::new(), |it| self.unmirrored(store, &it))
            }
            Op::Bind { relation, .. } => Vec::from_iter(self.unmirrored_members(store, relation)),
            _ => return,
        };
        for Id(id) in unmirrored {
            let label = &mut self.stores.labels[&id];
            if label.mirror == Mirror::None {
                label.mirror = Mirror::Partial;
                self.stores.passes.waiting.insert(id);
            }
        }
    }
}

impl Batch<'_> {
    fn sweep_tuples(&mut self, view: View<'_>) {
        let (tuples, is_over) = self.stores.passes.advance(view);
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

    /// Fills or empties the next piece of a copy of the memberships, and says whether one needed that.
    fn sweep_memberships(&mut self, view: View<'_>) -> bool {
        let unsettled = self.stores.copies.iter().find(|it| it.1.needs_sweep());
        let Some(key) = unsettled.map(|it| it.0.clone()) else { return false };
        let copy = &mut self.stores.copies[&key];
        let is_ending = copy.is_ending();
        let labels = copy.labels;
        let Piece { moved, buried } = copy.advance(view, self.stores.labels[&labels[0]].can_deny);
        if copy.is_over() {
            self.stores.copies.remove(&key);
            labels.into_iter().filter(|_| key == DIRECTORY).for_each(|it| self.drop_label(it));
        }
        let step = if is_ending { Self::remove } else { Self::add };
        moved.into_iter().for_each(|tuple| step(self, tuple));
        for tuple in buried {
            if is_ending {
                self.offboard(tuple);
            // A `join` copies all its member's groups ahead, and those stay in force.
            } else if !view.contains(tuple) {
                self.add(tuple);
                self.offboard(tuple);
            }
        }
        true
    }

    fn erase_retired(&mut self) {
        let mut erased = 0;
        while erased < ERASED
            && let Some(definitions) = self.stores.passes.retired.pop_front()
        {
            erased += definitions.into_iter().map(|id| self.erase(Id(id))).sum::<usize>();
        }
    }

    fn end_pass(&mut self) {
        for id in std::mem::take(&mut self.stores.passes.current) {
            let label = &mut self.stores.labels[&id];
            let passes = &mut self.stores.passes;
            if !label.is_dead {
                label.mirror = Mirror::Complete;
            // A label that died during the pass waits for a whole one.
            } else if !passes.waiting.contains(&id) {
                passes.dying[&label.store] -= 1;
                if passes.dying[&label.store] == 0 {
                    passes.dying.remove(&label.store);
                }
                self.drop_label(id);
            }
        }
    }
}
