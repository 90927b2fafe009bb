//! Writing a tuple again never takes its condition away unasked.

use foldhash::HashMap;
use inforce_api::OldCondition;
use inforce_index::relate::Terms;
use inforce_index::{Id, Space};

use super::Home;
use crate::objection::unless;
use crate::{Hazard, Ledger, Op};

/// Follows the conditions of tuples through one request, so that the verdict does not depend on
/// where an import cuts its file into requests.
pub(super) struct Rewrites<'a> {
    ledger: &'a Ledger,
    /// A request that only deletes has nothing to follow, and its burst should not pay for it.
    has_writes: bool,
    /// Whether any write is to leave an existing tuple as it is.
    has_keeps: bool,
    /// What the request has made of each tuple so far, by its label, its user and its object.
    earlier: HashMap<(Id, &'a str, &'a str), Option<Limits>>,
}

/// When a tuple counts.
#[derive(Clone, PartialEq)]
struct Limits {
    terms: Option<Terms>,
    expires_unix_ms: Option<u64>,
}

impl<'a> Rewrites<'a> {
    pub(super) fn new(ledger: &'a Ledger, changes: &[Op<'_>]) -> Self {
        let keeps =
            |op: &Op<'_>| matches!(op, Op::WriteTuple { old_condition: OldCondition::Keep, .. });
        let has_writes = changes.iter().any(|op| matches!(op, Op::WriteTuple { .. }));
        let has_keeps = changes.iter().any(keeps);
        Self { ledger, has_writes, has_keeps, earlier: HashMap::default() }
    }

    /// Whether a write of a tuple of `label` could be at odds with what the tuple was.
    pub(super) fn follows(&self, label: Id) -> bool {
        self.has_keeps || self.ledger.stores.labels[&label.0].has_conditions
    }

    /// Takes the request's next change to a tuple.
    pub(super) fn judge(&mut self, op: &Op<'a>) -> Result<(), Hazard> {
        let Ledger { stores, index, .. } = self.ledger;
        let Some(key) = op.tuple().filter(|_| self.has_writes) else { return Ok(()) };
        let home = stores.home(index.view(), key).filter(|home| self.follows(home.label));
        let Some(home) = home else { return Ok(()) };
        let place = (home.label, key.user, key.object);
        let Op::WriteTuple { condition, old_condition, expires_unix_ms, .. } = *op else {
            self.earlier.insert(place, None);
            return Ok(());
        };
        let terms = condition.map(|(name, context)| Terms::new(name, context));
        let new = Limits { terms, expires_unix_ms };
        let earlier = self.earlier.insert(place, Some(new.clone()));
        // No limit counts a stored context, so one is read only if it is equal or ends the request.
        let old = || earlier.unwrap_or_else(|| self.stored(&home));
        match old_condition {
            OldCondition::Keep => unless(old().is_some_and(|it| it != new), Hazard::OtherCondition),
            OldCondition::Replace if new.terms.is_none() => {
                unless(old().is_some_and(|it| it.terms.is_some()), Hazard::DropsCondition)
            }
            _ => Ok(()),
        }
    }

    /// No read shows a tombstone, so it counts as nothing here.
    fn stored(&self, home: &Home) -> Option<Limits> {
        let view = self.ledger.index.view();
        let edge = home.edge(|end| view.id(Space::Subject, end));
        let edge = edge.filter(|&it| view.contains(it) && !view.contains(it.tombstone()))?;
        let terms = Terms::read(&view, edge).expect("the index is intact");
        Some(Limits { terms, expires_unix_ms: view.expiry(edge) })
    }
}
