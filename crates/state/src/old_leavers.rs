//! Extends the deactivations that release 0.1 made to the other spellings of their names.
//!
//! It goes once through the members of [`DEACTIVATED`], a piece in each entry of the sweep.

use std::io;

use inforce_api::{AuditOutcome, DEACTIVATED};
use inforce_audit::{Event, EventKind, InForceStamp};
use inforce_ledger::{Op, Request};
use inforce_rights::EXPIRY_ACTOR;
use serde::{Deserialize, Serialize};

use super::command::Edition;
use super::{At, Consequences, State};

const LEAVERS_PER_ENTRY: usize = 2_000;

/// How far that pass has come.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum OldLeavers {
    /// The id of the next subject to look at.
    From(u32),
    Done,
}

impl Default for OldLeavers {
    fn default() -> Self {
        Self::From(0)
    }
}

impl State {
    /// Whether an entry of the sweep has something to do.
    pub fn needs_sweep(&self) -> bool {
        self.sweeps_for_stage() > 0 || self.has_old_leavers() || self.ledger.needs_sweep()
    }

    pub(super) fn has_old_leavers(&self) -> bool {
        self.old_leavers != OldLeavers::Done && self.directory.may_have_leavers(&self.ledger)
    }

    /// There is no pass to make if nobody had left before the first entry of a later `edition`.
    pub(super) fn note_edition(&mut self, edition: Edition) {
        if edition != Edition::First && !self.has_old_leavers() {
            self.old_leavers = OldLeavers::Done;
        }
    }

    pub(super) fn sweep_old_leavers(
        &mut self,
        At { position, unix_ms, .. }: At,
        in_force: InForceStamp,
        consequences: &mut Consequences,
    ) -> io::Result<()> {
        let OldLeavers::From(first) = self.old_leavers else { return Ok(()) };
        let (leavers, next) = self.ledger.page_of_members(DEACTIVATED, first, LEAVERS_PER_ENTRY);
        self.old_leavers = next.map_or(OldLeavers::Done, OldLeavers::From);
        let changes = self
            .with_staff(|staff| self.directory.extend_deactivations(&leavers, &self.ledger, staff));
        if changes.is_empty() {
            return Ok(());
        }
        let request = Request {
            id: &position.to_string(),
            actor: EXPIRY_ACTOR,
            reason: Some("SCIM: extend deactivations to other spellings"),
            preconditions: Vec::new(),
            changes: changes.iter().map(Op::from).collect(),
        };
        let (_, delta) = self.ledger.apply(position, 0, &request).map_err(io::Error::other)?;
        consequences.delta.merge(delta);
        let kind = EventKind::Write(request.encode().into(), self.ledger.take_effects());
        let outcome = AuditOutcome::Applied;
        consequences
            .news
            .push(Event { position, unix_ms, in_force, outcome, kind, api_token: None }.into());
        Ok(())
    }
}
