//! H2 and H3: a cluster that is held answers no check and obeys only root, and one that is sealed
//! accepts no change.

use inforce_api::Administration;
use inforce_ledger::{Op, Request};
use inforce_rights::{Act, Credential, Need, Refusal};
use inforce_scim::{Kind, Operation};
use serde::{Deserialize, Serialize};

use super::State;

/// The restrictions that an operator has put on the cluster.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Mode {
    /// Reaches every cache with the membership. Only a release ends it, and no new history does.
    pub held: bool,
    /// Only a restore ends it, and no other new history does.
    pub sealed: bool,
    /// Whether this history has replaced another, in which its positions may mean other things.
    pub refounded: bool,
}

impl Mode {
    /// A restore may have brought back anybody's rights, so a hold leaves only what a lock-out
    /// needs. Whether a change is one is for its position to tell.
    pub fn admit_need(self, credential: Credential, need: Need) -> Result<(), Refusal> {
        match need {
            Need::Nothing | Need::Change | Need::Provision => Ok(()),
            Need::Read | Need::ReadOwn | Need::Operate => self.admit_root(credential),
        }
    }

    /// Refuses all but root while the cluster is held.
    pub fn admit_root(self, credential: Credential) -> Result<(), Refusal> {
        if self.held && credential != Credential::Root { Err(Refusal::Held) } else { Ok(()) }
    }

    /// Other removals can give access, by ending a block. Preconditions are a way to read.
    pub(super) fn admit_write(
        self,
        credential: Credential,
        request: &Request<'_>,
    ) -> Result<(), Refusal> {
        let locks_out = |op: &Op<'_>| matches!(op, Op::Suspend { .. } | Op::RevokeAll { .. });
        if !request.preconditions.is_empty() || !request.changes.iter().all(locks_out) {
            self.admit_root(credential)?;
        }
        self.admit_change()
    }

    /// The provider may delete or deactivate a user. Returns the deactivation if only that part of
    /// the `operation` may apply.
    pub(super) fn admit_operation(
        self,
        credential: Credential,
        operation: &Operation,
    ) -> Result<Option<Operation>, Refusal> {
        self.admit_change()?;
        match (self.admit_root(credential), operation) {
            (Ok(()), _) => Ok(None),
            (Err(held), _) if operation.kind() != Kind::User => Err(held),
            (Err(_), Operation::Delete(_)) => Ok(None),
            (Err(held), _) => operation.deactivation().map(Some).ok_or(held),
        }
    }

    /// A server's own acts carry no token, and its revocation may have been lost as well.
    pub(super) fn admit_actor(self, act: &Act) -> Result<(), Refusal> {
        use Administration::{Enrol, RenewCertificate};
        match act.action {
            Enrol { .. } | RenewCertificate { .. } if self.held => Err(Refusal::Held),
            _ => self.admit_root(act.actor.credential),
        }
    }

    pub(super) fn admit_change(self) -> Result<(), Refusal> {
        if self.sealed { Err(Refusal::Sealed) } else { Ok(()) }
    }

    /// A seal stops only the acts that a restore could undo to somebody's advantage.
    pub(super) fn admit_act(self, action: &Administration) -> Result<(), Refusal> {
        use Administration::{Amend, Backup, Release, Restore, Roster, Seal};
        match action {
            Backup {} | Roster(_) | Restore {} | Release {} | Seal {} | Amend { .. } => Ok(()),
            _ => self.admit_change(),
        }
    }
}

impl State {
    /// Does its part of an act that its actor had the right to.
    pub(super) fn change_mode(&mut self, action: &Administration) {
        match action {
            Administration::Restore {} => {
                self.mode = Mode { held: true, sealed: false, ..self.mode }
            }
            Administration::Release {} => self.mode.held = false,
            Administration::Seal {} => self.mode.sealed = true,
            Administration::Amend { replaces } => {
                self.replace(replaces.iter().flat_map(|it| it.parse()))
            }
            _ => return,
        }
        self.renew_membership();
    }
}

#[cfg(test)]
mod tests {
    use inforce_log::Founding;

    use super::*;

    /// `skip` and a forced `excuse` begin a history too.
    #[test]
    fn only_a_restore_ends_a_seal() {
        let mut state = State::empty().unwrap();
        state.change_mode(&Administration::Seal {});
        state.begin_anew(Founding { id: 1, generation: 1, nodes: Vec::new() });
        assert_eq!(state.mode.admit_change(), Err(Refusal::Sealed));
        state.change_mode(&Administration::Restore {});
        assert_eq!((state.mode.admit_change(), state.mode.held), (Ok(()), true));
    }
}
