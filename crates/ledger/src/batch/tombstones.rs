//! Offboarding: the removal of a person or a group, which never gives access and leaves none.
//!
//! Under `but not`, removing a tuple can give access, and keeping it can leave some. So a tuple
//! that can deny becomes a *tombstone*, which a check counts as undecided: it still blocks, and it
//! grants nothing. A tombstone is one edge beside the tuple, whose expiry and terms stay as they are.

use std::collections::BTreeMap;

use inforce_api::FactKind;
use inforce_index::{Edge, Id, Relation};

use super::{Batch, Step};
use crate::effects::Implication;
use crate::{Effects, Op};

impl Batch<'_> {
    /// Takes away all that `edge` gives, and nothing that it denies.
    pub(crate) fn offboard(&mut self, edge: Edge) {
        if self.stores.can_deny(edge) { self.add(edge.tombstone()) } else { self.remove(edge) }
    }

    /// Makes a tombstone of a tuple that has just been written. In an import, the model that could
    /// subtract it may have been left behind, and may come back.
    pub(super) fn write_tombstone(&mut self, tuple: Edge) {
        self.let_deny(tuple.to);
        self.offboard(tuple);
    }

    /// Marks the labels of a request's tombstones before its first change. A departure counts tuples
    /// by what their labels can do after the request, and a small offboarding must do the same.
    pub(super) fn foresee_tombstones(&mut self, ops: &[Op<'_>]) {
        for op in ops {
            if let Op::WriteTuple { tuple, tombstone: true, .. } = *op
                && let Some(home) = self.stores.home(self.view, tuple)
            {
                self.let_deny(home.label);
            }
        }
    }

    pub(super) fn let_deny(&mut self, label: Id) {
        if !std::mem::replace(&mut self.stores.labels[&label.0].can_deny, true) {
            self.add(Edge::denial(label));
        }
    }

    /// Whatever writes a tuple revives it, and whatever removes it clears its tombstone.
    pub(super) fn forget_tombstone(&mut self, edge: Edge) {
        if self.stores.can_deny(edge) {
            self.remove(edge.tombstone());
        }
    }

    /// Has each tombstone last as long as its tuple, which cancels it if that will not be there.
    /// `last` has one step to an edge, sorted.
    pub(super) fn match_tombstones(&self, last: &mut [Step]) {
        for place in 0..last.len() {
            let Step { edge, outcome, .. } = last[place];
            if edge.relation != Relation::Tombstones || outcome.is_none() {
                continue;
            }
            let tuple = self.stores.tuple_of(edge);
            last[place].outcome = match last.binary_search_by_key(&tuple, |step| step.edge) {
                Ok(written) => last[written].outcome,
                Err(_) => self.presence_before(tuple),
            };
        }
    }

    /// To the audit trail a tuple is live or a tombstone, and never both. So a tombstone that comes
    /// or goes without its tuple moves the live tuple the other way.
    pub(super) fn imply_tombstones(&self, changed: &[(Edge, bool)], effects: &mut Effects) {
        let tombstones = changed.iter().filter(|(edge, _)| edge.relation == Relation::Tombstones);
        let tombstones = tombstones.map(|&(edge, added)| (self.stores.tuple_of(edge), added));
        let mut alone = BTreeMap::from_iter(tombstones);
        for implied in &mut effects.implied {
            if alone.remove(&implied.edge).is_some() {
                implied.kind = FactKind::Tombstone;
            }
        }
        for (edge, added) in alone {
            effects.implied.push(Implication { kind: FactKind::Tuple, edge, added: !added });
            effects.implied.push(Implication { kind: FactKind::Tombstone, edge, added });
        }
    }
}
