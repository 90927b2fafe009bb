//! Tests whether a subject is locked out, so that a suspended administrator loses their rights.

use std::collections::BTreeSet;

use inforce_api::DEACTIVATED;
use inforce_index::{Id, Pinned, Relation, Space, View};

use crate::Ledger;

/// Who is locked out at one position. It can be asked from any thread, while writes go on.
#[derive(Clone)]
pub struct Suspensions(Pinned);

impl Suspensions {
    /// Whether `subject`, or any group above it, is suspended.
    pub fn lock_out(&self, subject: &str) -> bool {
        lock_out(self.0.view(), subject, None)
    }
}

impl Ledger {
    /// The suspensions at this position. The index reuses no memory while they are held.
    pub fn suspensions(&self) -> Suspensions {
        Suspensions(self.index.pin())
    }

    /// Whether `subject`, or any group above it, is suspended.
    pub fn locks_out(&self, subject: &str) -> bool {
        lock_out(self.index.view(), subject, None)
    }

    /// The same, if an identity provider's deactivation does not count.
    pub fn is_under_suspension(&self, subject: &str) -> bool {
        let view = self.index.view();
        lock_out(view, subject, view.id(Space::Subject, DEACTIVATED))
    }
}

/// Unlike a check's walk this one has no bound, so joining many groups hides no suspension.
fn lock_out(view: View<'_>, subject: &str, ignored: Option<Id>) -> bool {
    let mut unvisited = Vec::from_iter(view.id(Space::Subject, subject));
    let mut seen = BTreeSet::from_iter(ignored);
    while let Some(next) = unvisited.pop() {
        if view.edges(Relation::Suspended, next).next().is_some() {
            return true;
        }
        let groups = view.edges(Relation::Groups, next).map(|edge| edge.to);
        unvisited.extend(groups.filter(|&group| seen.insert(group)));
    }
    false
}
