//! The rights as this node has applied them, so that requests are judged without waiting for the state.

use std::sync::Arc;

use inforce_api::{Administrator, Name, Rights, StateSize};
use inforce_ledger::{Sources, Suspensions};
use inforce_protocol::Position;
use inforce_rights::{Actor, Administrators, Context, Credential, Need, Refusal};
use inforce_scim::Directory;

use super::accounts::Accounts;
use super::appointments::has_other_rights;
use super::mode::Mode;

/// All that an administrator's rights and allowances depend on, at the last position applied.
/// Clones are cheap.
#[derive(Clone)]
pub struct AppliedRights {
    /// The position.
    pub applied: Position,
    /// The log's clock there.
    pub log_seconds: u32,
    /// Their rights and tokens.
    pub administrators: Arc<Administrators>,
    /// Who is locked out.
    pub suspensions: Suspensions,
    /// Which relations the sources own, and how far each has come.
    pub sources: Sources,
    /// The identity provider's users and groups.
    pub directory: Arc<Directory>,
    /// What each administrator has been charged.
    pub accounts: Accounts,
    /// The size of the state, and its ceiling.
    pub size: StateSize,
    /// Whether the cluster is held or sealed.
    pub mode: Mode,
    /// How the history began.
    pub founding_kind: crate::FoundingKind,
    /// What the last restore has copied.
    pub source: Option<Arc<crate::Source>>,
    /// Whether the audit trail has ever had a record, which the state alone does not tell.
    pub has_records: bool,
}

impl AppliedRights {
    /// Whether the administrator of this name is locked out.
    pub fn locks_out(&self, name: &str) -> bool {
        self.directory.locks_out(name, |it| self.suspensions.lock_out(it))
    }

    /// The rights of `actor`, provided that they meet `need`.
    pub fn admit(&self, actor: &Actor, need: Need, now_ms: u64) -> Result<Rights, Refusal> {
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

    /// Whether `actor` is the identity provider, and is locked out only because it could be a user who
    /// has left. Its removals must go on, or everybody who leaves later would keep their access.
    pub fn may_only_remove(&self, actor @ Actor { name, credential }: &Actor, now_ms: u64) -> bool {
        let locked_out = &|it: &str| self.suspensions.lock_out(it);
        let mut provisioners = self.administrators.all().filter(|(_, rights)| rights.provision);
        matches!(credential, Credential::Token(_))
            && self.directory.is_only_suspected(name)
            && !self.suspensions.has_groups(name)
            && (self.administrators.admit(actor, Need::Provision, Context { now_ms, locked_out }))
                .is_ok_and(|rights| !has_other_rights(rights))
            && provisioners.all(|(it, _)| it == name)
    }

    /// One administrator, with their user and their tokens.
    pub fn describe(&self, name: &Name, rights: &Rights) -> Administrator {
        Administrator {
            name: name.clone(),
            rights: rights.clone(),
            directory: self.directory.identify(name),
            tokens: self.administrators.tokens_of(name),
        }
    }

    /// The administrators who could be any of the directory's users, if it has any.
    pub fn unidentified(&self) -> Vec<Name> {
        let names = self.administrators.all().take_while(|_| self.directory.is_in_use());
        names.map(|it| it.0).filter(|it| self.directory.identify(it).is_none()).cloned().collect()
    }
}
