//! Ties administrators to the directory's users, and keeps a provider's deactivations coming.

use inforce_api::{Administration, InDirectory, Name, RightsChange};
use inforce_ledger::{Op, Request, also_covered};
use inforce_rights::{Act, Refusal};
use inforce_scim::Directory;

use super::State;

impl State {
    /// Refuses an appointment that a deactivation could miss.
    pub(super) fn admit_appointment(&self, act: &Act) -> Result<(), Refusal> {
        let Some((name, stated)) = appointment(&act.action) else { return Ok(()) };
        let is_new = !self.administrators.contains(name);
        // A deactivation locks out the `externalId` only of those who were administrators then.
        if is_new && self.directory.is_alias_of_deactivated(name, &self.ledger) {
            return invalid(format!("{name:?} is the externalId of a deactivated user"));
        }
        let known = self.directory.identify(name);
        let mut senders = self.administrators.issuers_of(act.actor.credential).iter();
        let is_own = act.actor.name == *name || senders.any(|it| it == name);
        match stated {
            None if is_new && known.is_none() && self.directory.is_in_use() => invalid(format!(
                "{name:?} is not the userName or externalId of one user, so a deactivation could miss them: \
                 say which user they are (--user), or that they are none (--outside-directory)"
            )),
            Some(InDirectory::User(user)) if !self.directory.has_user(user) => {
                Err(Refusal::NoSuch("user in the directory".to_owned()))
            }
            Some(_) if is_own && stated != known.as_ref() => invalid(
                "nobody may say who they are themselves, even with a token that they issued".into(),
            ),
            _ => Ok(()),
        }
    }

    /// Does the directory's part of an act that has applied.
    pub(super) fn note_appointment(&mut self, action: &Administration) {
        if let Some((name, Some(stated))) = appointment(action) {
            self.directory.state(name, stated);
        } else if let Administration::Rights(RightsChange::Dismiss { name }) = action {
            self.directory.dismiss(name);
        }
    }

    /// Takes on the directory as a request of `sender` has left it. Whoever keeps the directory,
    /// and was none of its users, is the provider, whose own first deactivation must not lock it out.
    pub(super) fn replace_directory(&mut self, mut directory: Directory, sender: &Name) {
        if self.administrators.contains(sender) && self.directory.identify(sender).is_none() {
            directory.state(sender, &InDirectory::Outside);
        }
        self.directory = directory;
    }

    /// Only an operator may lock a provider out, or put it in a group, whose lock-out it would
    /// share. Anybody with `change` could otherwise stop her own deactivation.
    pub(super) fn spare_providers(&self, request: &Request<'_>) -> Result<(), Refusal> {
        let rights = |name: &str| self.administrators.rights(name);
        if rights(request.actor).is_none_or(|it| it.operate) {
            return Ok(());
        }
        let is_provider = |name: &str| {
            rights(name).is_some_and(|it| it.provision)
                && self.directory.identify(name) == Some(InDirectory::Outside)
        };
        let stops_one = |change: &Op<'_>| match *change {
            Op::Suspend { subject } => {
                is_provider(subject) || also_covered(subject).is_some_and(|it| is_provider(&it))
            }
            Op::Join { subject, .. } => is_provider(subject),
            _ => false,
        };
        let index = request.changes.iter().position(stops_one);
        index.map_or(Ok(()), |index| Err(Refusal::StopsProvider(index)))
    }
}

/// Whom `action` appoints, and who it says that they are.
fn appointment(action: &Administration) -> Option<(&Name, Option<&InDirectory>)> {
    match action {
        Administration::Rights(
            RightsChange::Appoint { name, directory, .. }
            | RightsChange::Amend { name, directory, .. },
        ) => Some((name, directory.as_ref())),
        _ => None,
    }
}

fn invalid(why: String) -> Result<(), Refusal> {
    Err(Refusal::Invalid(why))
}
