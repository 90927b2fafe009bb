//! H2: a held cluster takes the repeat of a provider's rename only if that moves what the old name holds.

use inforce_api::{AuditQuery, Change, PageSize, Problem, ProblemKind, WriteRequest, time};
use inforce_scim::Mismatch;

use super::{Api, Caller};
use crate::lifted::{is_id_of_repeat, is_naming, is_own_lockout, lines_of};
use crate::shared_state::with_state;

/// The changes of `request`, if it may repeat a rename that a restore has left out.
pub(super) fn repeated_in(request: &WriteRequest) -> Option<Vec<Change>> {
    let has = |wanted: fn(&Change) -> bool| request.changes.iter().any(wanted);
    let may_rename = is_id_of_repeat(&request.id)
        && has(is_naming)
        && has(|it| matches!(it, Change::RevokeAll { .. }));
    may_rename.then(|| request.changes.clone())
}

impl Api {
    pub(super) async fn vet_rename(
        &self,
        caller: &Caller,
        changes: Vec<Change>,
    ) -> Result<(), Problem> {
        let position = self.read(caller).await?.position();
        let now = time(self.node.reader.peers.wall_clock.unix_ms());
        let looked = with_state(self.node.reader.state.clone(), move |state| {
            state.mismatch_of_rename(&changes, now).zip(state.unsettled_source())
        });
        let Some((Mismatch { old, surplus, lacking }, source)) = looked.await else {
            return Ok(());
        };
        let of_hold = AuditQuery {
            subject: Some(old.clone()),
            after: Some(source.position),
            oldest_first: true,
            limit: PageSize::MAX,
            ..AuditQuery::default()
        };
        // The release demands such a lock-out of the new name.
        let page = self.consult(position, move |trail| trail.search(&of_hold)).await?;
        if page.entries.iter().any(|it| is_own_lockout(it, &old)) {
            return Ok(());
        }
        let mut why =
            format!("this request renames {old}, whose facts have changed since it was made.");
        for (what, changes) in
            [("Delete these lines", surplus), ("Add these before its first `revoke_all`", lacking)]
        {
            why.extend((!changes.is_empty()).then(|| format!("\n{what}:\n{}", lines_of(&changes))));
        }
        Err(Problem::new(ProblemKind::Conflict, why))
    }
}
