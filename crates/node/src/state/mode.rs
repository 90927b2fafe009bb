//! H2 and H3: a cluster that is held answers no check, and one that is sealed accepts no change.

use inforce_api::Administration;
use inforce_rights::Refusal;
use serde::{Deserialize, Serialize};

use super::State;

/// The restrictions that an operator has put on the cluster.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Mode {
    /// Reaches every cache with the membership. Only a release ends it, and no new history does.
    pub(crate) held: bool,
    /// Lasts as long as the history.
    pub(crate) sealed: bool,
}

impl Mode {
    pub(super) fn admit_change(self) -> Result<(), Refusal> {
        if self.sealed { Err(Refusal::Sealed) } else { Ok(()) }
    }

    /// A seal stops only the acts that a restore could undo to somebody's advantage.
    pub(super) fn admit_act(self, action: &Administration) -> Result<(), Refusal> {
        use Administration::{Backup, Release, Restore, Roster, Seal};
        match action {
            Backup {} | Roster(_) | Restore { .. } | Release {} | Seal {} => Ok(()),
            _ => self.admit_change(),
        }
    }
}

impl State {
    /// Does its part of an act that its actor had the right to.
    pub(super) fn change_mode(&mut self, action: &Administration) {
        match action {
            Administration::Restore { held } => self.mode.held |= held,
            Administration::Release {} => self.mode.held = false,
            Administration::Seal {} => self.mode.sealed = true,
            _ => return,
        }
        self.renew_membership();
    }
}
