//! The safeguard `shortens`: detects a write that would take from the grant, tuple or role that it replaces.

use foldhash::{HashMap, HashSet};
use inforce_api::Safeguard;
use inforce_index::relate::Terms;
use inforce_index::{Edge, Relation, Space};

use crate::reads::{edge_of, name_of};
use crate::{Hazard, Ledger, Op};

/// A tuple's store, if it is one, and the three names.
type Place<'a> = (Option<&'a str>, [&'a str; 3]);

/// When a grant or a tuple counts.
#[derive(Clone)]
struct Extent {
    end_ms: u64,
    terms: Option<Terms>,
    /// It then only blocks.
    is_tombstone: bool,
}

impl Extent {
    fn covers(&self, other: &Self) -> bool {
        self.end_ms >= other.end_ms
            && (!self.is_tombstone || other.is_tombstone)
            && (self.terms.is_none() || self.terms == other.terms)
    }
}

impl Ledger {
    /// It follows the request's own changes too, so it does not matter where an import cuts its file.
    pub(crate) fn first_to_shorten(
        &self,
        changes: &[Op<'_>],
        safeguards: &[Safeguard],
    ) -> Option<(Hazard, usize)> {
        if !safeguards.contains(&Safeguard::Shortens) || !changes.iter().any(is_limited) {
            return None;
        }
        let mut earlier = HashMap::default();
        changes.iter().enumerate().find_map(|(nth, op)| {
            let new = extent(op);
            let old = earlier.insert(self.place(op)?, new.clone());
            let new = new.filter(|_| is_limited(op))?;
            let old = old.unwrap_or_else(|| self.standing(op, &new))?;
            let hazard = if old.covers(&new) { Hazard::Shortens } else { Hazard::OtherCondition };
            (!new.covers(&old)).then_some((hazard, nth))
        })
    }

    /// The first definition that lacks an action which its role has by then.
    pub(crate) fn first_to_drop_action(
        &self,
        changes: &[Op<'_>],
        safeguards: &[Safeguard],
    ) -> Option<(Hazard, usize)> {
        if !safeguards.contains(&Safeguard::Shortens) {
            return None;
        }
        let view = self.index.view();
        let mut earlier = HashMap::default();
        let drops = |op| {
            let &Op::DefineRole { role, ref actions } = op else { return false };
            let kept = HashSet::from_iter(actions.iter().copied());
            if let Some(before) = earlier.insert(role, actions) {
                return before.iter().any(|it| !kept.contains(it));
            }
            let role = view.id(Space::Action, role).into_iter();
            role.flat_map(|it| view.edges(Relation::Actions, it))
                .any(|it| !kept.contains(name_of(view, Space::Action, it.to).as_str()))
        };
        changes.iter().position(drops).map(|nth| (Hazard::DropsAction, nth))
    }

    fn place<'a>(&'a self, op: &Op<'a>) -> Option<Place<'a>> {
        if let Op::Grant { grant, .. } | Op::Revoke { grant } = *op {
            return Some((None, [grant.subject, grant.action, grant.resource]));
        }
        op.tuple().map(|it| (self.store_id(it.store), [it.user, it.relation, it.object]))
    }

    /// What `op` would replace. A tombstone counts, since it still blocks.
    fn standing(&self, op: &Op<'_>, new: &Extent) -> Option<Extent> {
        let view = self.index.view();
        let edge: Edge = match *op {
            Op::Grant { grant, .. } => edge_of(view, grant)?,
            _ => self.stores.home(view, op.tuple()?)?.edge(|end| view.id(Space::Subject, end))?,
        };
        let end_ms = view.contains(edge).then(|| view.expiry(edge).unwrap_or(u64::MAX))?;
        // No limit counts a stored context, so one is read only if it is equal or ends the request.
        let matters = new.terms.is_some() || new.is_tombstone || end_ms > new.end_ms;
        let terms = (matters && op.tuple().is_some())
            .then(|| Terms::read(&view, edge).expect("the index is intact"));
        let is_tombstone = op.tuple().is_some() && view.contains(edge.tombstone());
        Some(Extent { end_ms, terms: terms.flatten(), is_tombstone })
    }
}

fn is_limited(op: &Op<'_>) -> bool {
    matches!(
        op,
        Op::Grant { expires_unix_ms: Some(_), .. }
            | Op::WriteTuple { expires_unix_ms: Some(_), .. }
            | Op::WriteTuple { condition: Some(_), .. }
            | Op::WriteTuple { tombstone: true, .. }
    )
}

/// There is none after a removal.
fn extent(op: &Op<'_>) -> Option<Extent> {
    let (end_ms, condition) = match *op {
        Op::Grant { expires_unix_ms, .. } => (expires_unix_ms, None),
        Op::WriteTuple { expires_unix_ms, condition, .. } => (expires_unix_ms, condition),
        _ => return None,
    };
    let terms = condition.map(|(name, context)| Terms::new(name, context));
    let is_tombstone = matches!(op, Op::WriteTuple { tombstone: true, .. });
    Some(Extent { end_ms: end_ms.unwrap_or(u64::MAX), terms, is_tombstone })
}
