//! Ties administrators to the directory's users, and keeps a provider's deactivations coming.

use inforce_api::{Administration, InDirectory, Name, Rights, RightsChange};
use inforce_ledger::{Op, Request, also_covered};
use inforce_rights::{Act, Actor, Refusal};
use inforce_scim::Directory;

use super::State;

impl State {
    /// Refuses an appointment that a deactivation could miss.
    pub(super) fn admit_appointment(&self, act: &Act) -> Result<(), Refusal> {
        let Some(appointment) = Appointment::of(&act.action) else { return Ok(()) };
        self.admit_identity(appointment, &act.actor)?;
        self.admit_provider(appointment)
    }

    fn admit_identity(
        &self,
        Appointment { name, stated, .. }: Appointment<'_>,
        sender: &Actor,
    ) -> Result<(), Refusal> {
        let is_new = !self.administrators.contains(name);
        // A deactivation locks out the `externalId` only of those who were administrators then.
        if is_new && self.directory.is_alias_of_deactivated(name, &self.ledger) {
            return invalid(format!("{name:?} is the externalId of a deactivated user"));
        }
        let known = self.directory.identify(name);
        let mut senders = self.administrators.issuers_of(sender.credential).iter();
        let is_own = sender.name == *name || senders.any(|it| it == name);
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

    /// A presumed provider may be a person. She stays the only holder of `provision`, and gains no
    /// other right, until somebody says who she is.
    fn admit_provider(
        &self,
        Appointment { name, rights, stated }: Appointment<'_>,
    ) -> Result<(), Refusal> {
        let presumed = self.provisioners().find(|it| self.directory.is_presumed(it));
        let gains = |it: &&Name| match *it == name {
            true => stated.is_none() && has_other_rights(rights),
            false => rights.provision,
        };
        if let Some(presumed) = presumed.filter(gains) {
            return invalid(format!(
                "{presumed:?} is only presumed to be the identity provider: first appoint it again, \
                 with --outside-directory, or with --user if it is a person"
            ));
        }
        let will_be = match (stated, self.directory.identify(name)) {
            (Some(InDirectory::Outside), known) => known.or(Some(InDirectory::Outside)),
            (stated, known) => stated.cloned().or(known),
        };
        if is_provider(rights, will_be)
            && !self.is_provider(name)
            && let Some(group) = self.ledger.groups_of(name).next()
        {
            return invalid(format!(
                "{name:?} is in the group {group:?}, whose lock-out would stop the identity \
                 provider: take it out first"
            ));
        }
        Ok(())
    }

    /// Does the directory's part of an act that has applied.
    pub(super) fn note_appointment(&mut self, action: &Administration) {
        if let Some(Appointment { name, rights, stated }) = Appointment::of(action) {
            if let Some(stated) = stated {
                self.directory.state(name, stated);
            } else if !rights.provision && self.directory.is_presumed(name) {
                self.directory.dismiss(name);
            }
        } else if let Administration::Rights(RightsChange::Dismiss { name }) = action {
            self.directory.dismiss(name);
        }
    }

    /// An unidentified administrator writes to the directory only if she can be presumed to be the
    /// provider: nobody else could send her deactivation, and she has no other right to keep.
    pub(super) fn admit_provisioner(&self, name: &Name) -> Result<(), Refusal> {
        let Some(rights) = self.administrators.rights(name) else { return Ok(()) };
        let is_admitted = self.directory.identify(name).is_some()
            || (!has_other_rights(rights) && self.provisioners().all(|it| it == name));
        is_admitted.then_some(()).ok_or_else(|| Refusal::Unidentified(name.to_string()))
    }

    /// Takes on the directory as a request of `sender` has left it.
    pub(super) fn replace_directory(&mut self, mut directory: Directory, sender: &Name) {
        if self.administrators.contains(sender) {
            directory.note_sender(sender, &self.directory);
        }
        self.directory = directory;
    }

    /// Only an operator may lock a provider out, or put it in a group, whose lock-out it would
    /// share. Anybody with `change` could otherwise stop her own deactivation.
    pub(super) fn spare_providers(&self, request: &Request<'_>) -> Result<(), Refusal> {
        if self.administrators.rights(request.actor).is_none_or(|it| it.operate) {
            return Ok(());
        }
        let is_provider = |name: &str| self.is_provider(name);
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

    fn is_provider(&self, name: &str) -> bool {
        self.administrators.rights(name).is_some_and(|rights| {
            rights.provision
                && is_provider(rights, self.directory.identify(name))
                && !self.directory.may_have_left(name)
        })
    }

    /// The holders of `provision`.
    fn provisioners(&self) -> impl Iterator<Item = &Name> {
        self.administrators.all().filter(|(_, rights)| rights.provision).map(|(name, _)| name)
    }
}

/// Whether an administrator who `is` so, and has these rights, is a provider or could be presumed one.
fn is_provider(rights: &Rights, is: Option<InDirectory>) -> bool {
    rights.provision && is.map_or(!has_other_rights(rights), |it| it == InDirectory::Outside)
}

/// Whether there is any besides `provision`.
fn has_other_rights(rights: &Rights) -> bool {
    *rights != Rights { provision: rights.provision, ..Rights::default() }
}

/// Whom an act appoints, to what, and who it says that they are.
#[derive(Clone, Copy)]
struct Appointment<'a> {
    name: &'a Name,
    rights: &'a Rights,
    stated: Option<&'a InDirectory>,
}

impl<'a> Appointment<'a> {
    fn of(action: &'a Administration) -> Option<Self> {
        match action {
            Administration::Rights(
                RightsChange::Appoint { name, rights, directory }
                | RightsChange::Amend { name, rights, directory, .. },
            ) => Some(Self { name, rights, stated: directory.as_ref() }),
            _ => None,
        }
    }
}

fn invalid(why: String) -> Result<(), Refusal> {
    Err(Refusal::Invalid(why))
}
