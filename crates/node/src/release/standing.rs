//! Who may administer in the latest state, whichever acts and requests have brought that about.

use std::sync::Arc;

use inforce_api::{Administration, Name, RightsChange, unix_ms};
use inforce_rights::{Administrators, Credential};
use inforce_state::State;

use super::bars::Facts;

/// The administrators of the latest state.
#[derive(Clone)]
pub(super) struct Standing {
    administrators: Arc<Administrators>,
    pub(super) locked_out: Vec<Name>,
    /// A token that has expired by then may have been forgotten.
    now_ms: u64,
}

impl Standing {
    pub(super) fn of(state: &State, facts: &Facts) -> Self {
        let names = state.administrators.all().map(|(name, _)| name);
        Self {
            administrators: state.administrators.clone(),
            locked_out: names.filter(|it| facts.locks_out_administrator(it)).cloned().collect(),
            now_ms: state.last_stamp_ms(),
        }
    }

    /// The acts that end the appointments and tokens which `restored` has, and this has not.
    pub(super) fn ended_of(&self, restored: &Administrators) -> Vec<Administration> {
        let latest = &self.administrators;
        let gone = restored.all().filter(|(name, _)| !latest.contains(name));
        let dismissals = gone.map(|(name, _)| RightsChange::Dismiss { name: name.clone() });
        let ended = restored.tokens().filter(|it| {
            latest.contains(it.holder)
                && unix_ms(it.expires_at) > self.now_ms
                && latest.token(Credential::Token(it.id)).is_none()
        });
        let revocations =
            ended.map(|it| RightsChange::RevokeToken { name: it.holder.clone(), id: it.id });
        dismissals.chain(revocations).map(Administration::Rights).collect()
    }
}
