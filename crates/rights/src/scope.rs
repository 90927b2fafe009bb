//! The right to change only under certain resources.

use std::fmt::Display;

use inforce_api::Name;
use inforce_ledger::{Edition, Ledger, Op, Request};

use crate::Refusal;

/// Whether all that `request` touches was under one of `scopes` before it, and whether it leaves
/// other people's checks quick.
pub(crate) fn check(
    request: &Request<'_>,
    scopes: &[Name],
    ledger: &Ledger,
    edition: Edition,
) -> Result<(), Refusal> {
    let mut subtree = ledger.subtree(scopes, edition);
    let mut within = |resource| subtree.contains(resource);
    // A precondition's outcome tells whether a grant exists.
    if let Some(index) = request.preconditions.iter().position(|it| !within(it.grant.resource)) {
        return Err(Refusal::OutOfScope(format!("precondition {index}")));
    }
    let outside = request.changes.iter().position(|change| match *change {
        Op::Grant { grant, .. } | Op::Revoke { grant } => !within(grant.resource),
        // Both must be within. Otherwise anyone could adopt any resource, and then grant on it.
        Op::SetParent { resource, parent } | Op::UnsetParent { resource, parent } => {
            !within(resource) || !within(parent)
        }
        // Subjects, groups and roles reach everywhere.
        Op::RevokeAll { .. }
        | Op::Suspend { .. }
        | Op::Resume { .. }
        | Op::Join { .. }
        | Op::Leave { .. }
        | Op::DefineRole { .. } => true,
        // A store has no tree of resources to lie in.
        Op::CreateStore { .. }
        | Op::DeleteStore { .. }
        | Op::WriteModel { .. }
        | Op::RetireModel { .. }
        | Op::WriteTuple { .. }
        | Op::DeleteTuple { .. } => true,
    });
    if let Some(index) = outside {
        return Err(Refusal::OutOfScope(format!("change {index}")));
    }
    if edition == Edition::First {
        return Ok(());
    }
    if edition >= Edition::Third {
        ledger.check_crowding(&request.changes).map_err(needs_no_scope)?;
    }
    ledger.check_ancestry(&request.changes).map_err(needs_no_scope)
}

fn needs_no_scope(error: impl Display) -> Refusal {
    Refusal::Invalid(format!("{error}: that needs the right `change`, without a scope"))
}
