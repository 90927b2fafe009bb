//! The right to change only under certain resources.

use inforce_api::Name;
use inforce_ledger::{Ledger, Op, Request};

use crate::Refusal;

/// Whether all that `request` touches was under one of `scopes` before it.
pub(crate) fn check(
    request: &Request<'_>,
    scopes: &[Name],
    ledger: &Ledger,
) -> Result<(), Refusal> {
    let within = |resource| ledger.is_under(resource, scopes);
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
    });
    outside.map_or(Ok(()), |index| Err(Refusal::OutOfScope(format!("change {index}"))))
}
