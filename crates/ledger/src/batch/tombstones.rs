//! Offboarding: the removal of a person or a group, which never gives access and leaves none.
//!
//! Under `but not`, removing a tuple can give access, and keeping it can leave some. So a tuple
//! that can deny becomes a *tombstone*, which a check counts as undecided: it still blocks, and it
//! grants nothing. A tombstone is one edge beside the tuple, whose expiry and terms stay as they are.

use std::collections::BTreeMap;

use foldhash::{HashMap, HashSet};
use inforce_api::FactKind;
use inforce_index::{Edge, Id, Relation, Space};

use super::{Batch, PRESENT, Step};
use crate::effects::Implication;
use crate::stores::former_groups::MAX_FORMER_NAMES;
use crate::{Edition, Effects, Op};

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

    /// Gives each user whom `ops` add to a group a tombstone under each of its former names, if some
    /// store [needs that](crate::stores::Stores::misses_former_names).
    pub(super) fn block_newcomers(&mut self, ops: &[Op<'_>]) {
        if self.edition < Edition::Third || !ops.iter().any(|it| matches!(it, Op::Join { .. })) {
            return;
        }
        let view = self.view;
        for copy in Vec::from_iter(self.stores.missing_former_names().cloned()) {
            let renames = self.renames(ops, Id(copy.labels[1]));
            let leaves =
                ops.iter().take_while(|_| !renames.is_empty()).filter_map(|op| match *op {
                    Op::Leave { subject, group } => {
                        Some((subject, view.id(Space::Subject, group)?))
                    }
                    _ => None,
                });
            let leaves = HashSet::from_iter(leaves);
            let mut groups = HashMap::default();
            for op in ops {
                let Op::Join { subject, group } = *op else { continue };
                let recent = renames.get(group).map_or(&[][..], Vec::as_slice);
                // The rename itself leaves tombstones for the members that it moves.
                if recent
                    .iter()
                    .take(MAX_FORMER_NAMES + 1)
                    .any(|&old| leaves.contains(&(subject, old)))
                {
                    continue;
                }
                let look_up = || {
                    let stored = view.id(Space::Subject, group);
                    let former = copy.former_names(view, stored, recent);
                    let has_any = former.as_ref().is_none_or(|it| !it.is_empty());
                    has_any.then(|| (self.built_id(Space::Subject, group), former))
                };
                let Some((id, former)) = groups.entry(group).or_insert_with(look_up) else {
                    continue;
                };
                let member = self.built_id(Space::Subject, subject);
                let membership = Edge::link(Relation::Groups, member, *id);
                let tuple = copy.tuple(membership, [subject, group]);
                let is_new =
                    |it: &Edge| it.relation == Relation::Objects && !view.contains(membership);
                match (tuple.filter(is_new), &*former) {
                    (None, _) => {}
                    (Some(_), None) => self.suspension(subject, PRESENT),
                    (Some(tuple), Some(former)) => {
                        let owed = former.iter().map(|&action| Edge { action, ..tuple });
                        for tuple in owed.filter(|&it| !view.contains(it)) {
                            self.add(tuple);
                            self.offboard(tuple);
                        }
                    }
                }
            }
        }
    }

    /// The former names that `ops` themselves record for each group, by tombstones of `nesting`.
    fn renames(&mut self, ops: &[Op<'_>], nesting: Id) -> HashMap<String, Vec<Id>> {
        let mut renames = HashMap::<_, Vec<_>>::default();
        for op in ops {
            if let Op::WriteTuple { tombstone: true, tuple, .. } = *op
                && self.stores.home(self.view, tuple).is_some_and(|it| it.label == nesting)
                && let Some([group, old]) = op.ends()
            {
                renames
                    .entry(group.to_string())
                    .or_default()
                    .push(self.built_id(Space::Subject, &old));
            }
        }
        renames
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
