//! The offboardings that remove a tuple which its source still has, and so may bring back.

use inforce_api::{DEACTIVATED, Receipt, SourceName, Sourced};
use inforce_index::{Edge, Relation, Space, View};

use super::overlay::Overlay;
use crate::reads::tuples_of;
use crate::stores::Stores;
use crate::stores::supply::relation_of;
use crate::suspensions::covered;
use crate::{Op, Sources};

/// Such a change is unverified, unless its subject is locked out, which no feed can undo.
pub(super) fn find_sourced(
    [view, reverse]: [View<'_>; 2],
    after: &Overlay<'_>,
    (stores, sources): (&Stores, &Sources),
    changes: &[Op<'_>],
    receipt: &mut Receipt,
) {
    let deactivated = view.id(Space::Subject, DEACTIVATED).filter(|&it| after.is_suspended(it));
    let owner = |tuple: Edge| {
        let label = stores.labels.get(&tuple.to.0).filter(|it| it.can_grant)?;
        sources.owner(&label.store, relation_of(&label.name))
    };
    for (change, op) in (0..).zip(changes) {
        let Op::RevokeAll { subject } = *op else { continue };
        for id in covered(subject).filter_map(|it| view.id(Space::Subject, &it)) {
            let Some(source) = tuples_of(id, view, reverse).find_map(owner) else { continue };
            let is_deactivated = |it| after.contains(Edge::link(Relation::Groups, id, it));
            let is_locked_out = after.is_suspended(id) || deactivated.is_some_and(is_deactivated);
            receipt.unverified.extend((!is_locked_out).then_some(change));
            let sourced = |source| Sourced { change, source, is_locked_out };
            receipt.sourced.extend(SourceName::new(source).map(sourced));
        }
    }
}
