//! Explains why a check is allowed or denied.

use inforce_api::{Because, Explanation, Grant, Name, Verdict};
use inforce_index::{Edge, Id, Space};

use super::{LockOut, upward};
use crate::reads::{edge_of, held_grant};
use crate::{Pin, Triple};

impl Pin {
    /// What a check answers at this position, and why.
    pub fn explain(&self, check: &Grant) -> Explanation {
        let names = Triple::new(&check.subject, &check.action, &check.resource);
        let granted = match edge_of(self.view(), names) {
            Some(asked) => self.allowing(asked).map(|grant| self.granted(asked, grant)),
            None => None,
        };
        let decision = Verdict::of(granted.is_some());
        let because = granted
            .or_else(|| self.lock_out(&check.subject))
            .unwrap_or_else(|| self.not_granted(check));
        Explanation {
            position: self.position,
            decision,
            because,
            stores_not_asked: self.has_had_models(),
        }
    }

    fn granted(&self, asked: Edge, grant: Edge) -> Because {
        Because::Granted {
            grant: held_grant(self.view(), grant),
            groups: self.chain(Space::Subject, asked.from, grant.from),
            roles: self.chain(Space::Action, asked.action, grant.action),
            parents: self.chain(Space::Resource, asked.to, grant.to),
        }
    }

    /// The suspension that locks `subject` out, if one does.
    pub(crate) fn lock_out(&self, subject: &str) -> Option<Because> {
        let LockOut { spelling, suspended } = self.suspension_of_name(subject)?;
        Some(Because::Suspended {
            suspended: self.suspended_as(suspended),
            groups: self.chain(Space::Subject, spelling, suspended),
        })
    }

    fn not_granted(&self, check: &Grant) -> Because {
        Because::NotGranted {
            groups: self.names_above(Space::Subject, &check.subject),
            roles: self.names_above(Space::Action, &check.action),
            parents: self.names_above(Space::Resource, &check.resource),
        }
    }

    /// The steps of a shortest way up from `from` to `to`.
    fn chain(&self, space: Space, from: Id, to: Id) -> Vec<Name> {
        let path = self.view().path(upward(space), from, to);
        self.names_after_first(space, &path.expect("the evaluator came this way"))
    }

    pub(super) fn names_above(&self, space: Space, name: &str) -> Vec<Name> {
        let Some(id) = self.view().id(space, name) else { return Vec::new() };
        self.names_after_first(space, &self.above(space, id))
    }

    fn names_after_first(&self, space: Space, ids: &[Id]) -> Vec<Name> {
        ids.iter().skip(1).map(|&id| self.name(space, id)).collect()
    }
}
