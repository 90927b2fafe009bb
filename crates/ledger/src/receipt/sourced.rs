//! The offboardings whose subject a source still has rows for, and may give its tuples back.

use std::collections::BTreeMap;

use inforce_api::{DEACTIVATED, Receipt, SourceName, Sourced};
use inforce_index::{Edge, Id, Relation, Space, View};

use super::overlay::Overlay;
use crate::suspensions::covered;
use crate::taken::{Rows, sourced_labels};
use crate::{Op, Sources, Taken};

/// Such a change is unverified, unless a lock-out, which no feed can undo, keeps out all whom the rows
/// let in. A lock-out follows no tuple, so it keeps out nobody whose check only passes through its subject.
pub(super) fn find_sourced(
    [view, reverse]: [View<'_>; 2],
    after: &Overlay<'_>,
    (sources, taken): (&Sources, &Taken),
    (changes, unix_ms): (&[Op<'_>], u64),
    receipt: &mut Receipt,
) {
    let deactivated = after.known(Space::Subject, DEACTIVATED).filter(|&it| after.is_suspended(it));
    let is_locked_out = |id: Id| {
        after.is_suspended(id)
            || deactivated.is_some_and(|it| after.contains(Edge::link(Relation::Groups, id, it)))
    };
    let stored = |id: Id| {
        let sets = [(view, Relation::Objects), (reverse, Relation::Shares)].into_iter();
        sets.flat_map(move |(view, set)| sourced_labels(view, (after.stores, sources), set, id))
    };
    for (change, op) in (0..).zip(changes) {
        let Op::RevokeAll { subject } = *op else { continue };
        let mut outlasted = BTreeMap::new();
        for name in covered(subject) {
            let is_out = after.known(Space::Subject, &name).is_some_and(is_locked_out);
            let present = view.id(Space::Subject, &name).into_iter().flat_map(stored);
            let all = present.map(|it| it.1).chain(taken.rows_of(&name, unix_ms));
            for Rows { source, reach_others } in all {
                *outlasted.entry(source).or_insert(true) &= is_out && !reach_others;
            }
        }
        for (source, is_locked_out) in outlasted {
            receipt.unverified.extend((!is_locked_out).then_some(change));
            let sourced = |source| Sourced { change, source, is_locked_out };
            receipt.sourced.extend(SourceName::new(source).map(sourced));
        }
    }
}
