//! Tells what redefining a role would cost. Like each `*_briefly`, it only replays release 0.1.

use inforce_index::{Relation, Space};

use crate::{Ledger, Op};

/// The actions that a brief request may take from roles: about a millisecond of work.
const FEW_ACTIONS: usize = 2_000;

impl Ledger {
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
