//! Tells what a role stands for, and what redefining it would cost. Like each `*_briefly`, the latter
//! only replays release 0.1.

use inforce_api::Name;
use inforce_index::{Relation, Space};

use crate::reads::checked_name;
use crate::{Ledger, Op};

/// The actions that a brief request may take from roles: about a millisecond of work.
const FEW_ACTIONS: usize = 2_000;

impl Ledger {
    /// The actions and roles that `role` lists itself.
    pub fn actions_of(&self, role: &str) -> impl Iterator<Item = Name> + use<'_> {
        let view = self.index.view();
        let role = view.id(Space::Action, role).into_iter();
        let listed = role.flat_map(move |it| view.edges(Relation::Actions, it));
        listed.map(move |it| checked_name(view, Space::Action, it.to))
    }

    /// Whether the roles that `ops` define have few actions to lose.
    pub fn redefines_briefly(&self, ops: &[Op<'_>]) -> bool {
        let view = self.index.view();
        let roles = ops.iter().filter_map(|op| match *op {
            Op::DefineRole { role, .. } => view.id(Space::Action, role),
            _ => None,
        });
        roles.flat_map(|role| view.edges(Relation::Actions, role)).nth(FEW_ACTIONS).is_none()
    }
}
