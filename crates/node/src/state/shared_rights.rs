//! The rights as this node has applied them, so that requests are judged without waiting for the state.

use std::sync::Arc;

use inforce_api::{Administrator, Name, Rights, StateSize};
use inforce_ledger::Suspensions;
use inforce_protocol::Position;
use inforce_rights::{Actor, Administrators, Context, Credential, Need, Refusal};
use inforce_scim::Directory;
use tokio::sync::watch;

use super::accounts::Accounts;
use super::mode::Mode;

/// All that an administrator's rights and allowances depend on, at the last position applied.
/// Clones are cheap.
#[derive(Clone)]
pub(crate) struct AppliedRights {
    pub(crate) applied: Position,
    pub(crate) log_seconds: u32,
    pub(crate) administrators: Arc<Administrators>,
    pub(crate) suspensions: Suspensions,
    pub(crate) directory: Arc<Directory>,
    pub(crate) accounts: Accounts,
    pub(crate) size: StateSize,
    pub(crate) mode: Mode,
    /// Whether the audit trail has ever had a record, which the state alone does not tell.
    pub(crate) has_records: bool,
}

impl AppliedRights {
    /// Whether the administrator of this name is locked out.
    pub(crate) fn locks_out(&self, name: &str) -> bool {
        self.directory.locks_out(name, |it| self.suspensions.lock_out(it))
    }

    /// The rights of `actor`, provided that they meet `need`.
    pub(crate) fn admit(&self, actor: &Actor, need: Need, now_ms: u64) -> Result<Rights, Refusal> {
        let locked_out = &|it: &str| self.locks_out(it);
        let explain = |refusal| match refusal {
            Refusal::LockedOut(name) if self.directory.may_have_left(&name) => {
                Refusal::Unidentified(name)
            }
            other => other,
        };
        let admitted = self.administrators.admit(actor, need, Context { now_ms, locked_out });
        let rights = admitted.map_err(explain)?;
        // A provider's own deactivations spare its API tokens, and no person who signs in as it.
        let has_signed_in = matches!(actor.credential, Credential::Provider { .. });
        let name = &actor.name;
        if has_signed_in
            && self.directory.is_sole_sender(name)
            && self.directory.identify(name).is_none()
        {
            return Err(Refusal::Unidentified(name.to_string()));
        }
        self.mode.admit_need(actor.credential, need).map(|()| rights.clone())
    }

    /// One administrator, with their user and their tokens.
    pub(crate) fn describe(&self, name: &Name, rights: &Rights) -> Administrator {
        Administrator {
            name: name.clone(),
            rights: rights.clone(),
            directory: self.directory.identify(name),
            tokens: self.administrators.tokens_of(name),
        }
    }

    /// The administrators who could be any of the directory's users, if it has any.
    pub(crate) fn unidentified(&self) -> Vec<Name> {
        let names = self.administrators.all().take_while(|_| self.directory.is_in_use());
        names.map(|it| it.0).filter(|it| self.directory.identify(it).is_none()).cloned().collect()
    }
}

/// Hands out copies, and never a guard. A reader that held one while it read again would deadlock
/// the node if the state machine asked to write in between.
#[derive(Clone)]
pub(crate) struct SharedRights(watch::Sender<AppliedRights>);

impl SharedRights {
    pub(crate) fn new(rights: AppliedRights) -> Self {
        Self(watch::Sender::new(rights))
    }

    pub(crate) fn get(&self) -> AppliedRights {
        self.0.borrow().clone()
    }

    /// How far this node has applied the log, and the log's clock there.
    pub(crate) fn progress(&self) -> (Position, u32) {
        let rights = self.0.borrow();
        (rights.applied, rights.log_seconds)
    }

    pub(crate) fn update(&self, change: impl FnOnce(&mut AppliedRights)) {
        self.0.send_modify(change);
    }

    /// Returns once this node has applied `position`.
    pub(crate) async fn wait_for(&self, position: Position) {
        let mut rights = self.0.subscribe();
        rights.wait_for(|it| it.applied >= position).await.expect("this holds the sender");
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::thread;
    use std::time::Duration;

    use super::*;
    use crate::state::State;

    /// `status` reads the rights twice, and the state machine may write in between.
    #[test]
    fn a_reader_that_still_has_the_rights_holds_up_no_writer() {
        let rights = SharedRights::new(State::empty().unwrap().applied_rights());
        let before = rights.get();
        let (done, updated) = mpsc::channel();
        let machine = rights.clone();
        thread::spawn(move || {
            machine.update(|rights| rights.applied = Position(1));
            done.send(())
        });
        updated.recv_timeout(Duration::from_secs(30)).expect("the writer is blocked");
        assert_eq!([before.applied, rights.get().applied], [Position::ZERO, Position(1)]);
    }
}
