//! Ties administrators to the directory's users, and keeps a provider's deactivations coming.

use std::cell::LazyCell;
use std::sync::Arc;

use inforce_api::{Administration, DEACTIVATED, InDirectory, Name, Rights, RightsChange};
use inforce_ledger::{Edition, Op, Request, also_covered};
use inforce_rights::{Act, Actor, Credential, Refusal};

use super::State;

impl State {
    /// Refuses an appointment that a deactivation could miss, but none that only takes rights away.
    pub(super) fn admit_appointment(&self, act: &Act) -> Result<(), Refusal> {
        if self.administrators.only_takes_rights(&act.action) {
            return Ok(());
        }
        let Some(appointment) = Appointment::of(&act.action) else { return Ok(()) };
        self.admit_identity(appointment, &act.actor)?;
        self.admit_owner(appointment)?;
        self.admit_provider(appointment)
    }

    /// A misspelt name would give its owner whichever store came to be called so.
    fn admit_owner(
        &self,
        Appointment { name, rights, .. }: Appointment<'_>,
    ) -> Result<(), Refusal> {
        let held = self.administrators.rights(name).map_or(&[][..], |it| &it.own_stores);
        let mut gained = rights.own_stores.iter().filter(|it| !held.contains(it));
        let unknown = gained.find(|it| self.ledger.store_id(it).is_none());
        unknown.map_or(Ok(()), |it| Err(Refusal::NoSuch(format!("store as {:?}", &**it))))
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
            Some(InDirectory::Outside) if self.directory.has_lost_match(name) => invalid(format!(
                "{name:?} was a user who has been deleted, or whose name another has now: say which \
                 user they are (--user), or dismiss them first"
            )),
            Some(_) if is_own && stated != known.as_ref() => invalid(
                "nobody may say who they are themselves, even with a token that they issued".into(),
            ),
            _ => Ok(()),
        }
    }

    /// An unidentified provider may be a person, whom her own deactivations spare. So she gains no
    /// other right until somebody says who she is. Nor does a second provider come, whose first
    /// deactivation would stop her.
    fn admit_provider(
        &self,
        Appointment { name, rights, stated }: Appointment<'_>,
    ) -> Result<(), Refusal> {
        let spared = self.provisioners().find(|it| self.directory.is_sole_sender(it));
        let gains = |it: &&Name| match *it == name {
            true => stated.is_none() && has_other_rights(rights),
            false => rights.provision,
        };
        if let Some(spared) = spared.filter(gains) {
            return invalid(format!(
                "nothing says who the identity provider {spared:?} is: first appoint it again, \
                 with --provision and --outside-directory, or --user if it is a person"
            ));
        }
        let will_be = match (stated, self.directory.identify(name)) {
            (Some(InDirectory::Outside), known) => known.or(Some(InDirectory::Outside)),
            (stated, known) => stated.cloned().or(known),
        };
        let becomes_provider = is_provider(rights, will_be) && !self.is_provider(name);
        if becomes_provider && self.ledger.is_person(name) {
            return invalid(format!(
                "{name:?} is a spelling of a user's name, whose lock-out would stop the identity \
                 provider: choose another name"
            ));
        }
        if becomes_provider && let Some(group) = self.ledger.groups_of(name).next() {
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
                self.restate(name, stated);
            } else if !rights.provision && self.directory.is_sole_sender(name) {
                self.directory.dismiss(name);
            }
            self.match_administrator(name);
        } else if let Administration::Rights(RightsChange::Dismiss { name }) = action {
            self.directory.dismiss(name);
        }
    }

    /// Records who the administrator `name` is. Her tokens were handed to a person, and not to a name. So
    /// they end if the name passes to another user, or if it leaves a user who is locked out or gone.
    fn restate(&mut self, name: &Name, stated: &InDirectory) {
        let was = self.directory.user_behind(name);
        let was_locked_out = self.directory.locks_out(name, |it| self.ledger.locks_out(it));
        self.directory.state(name, stated);
        let is = self.directory.user_behind(name);
        let has_passed = was.is_some() && is != was && (is.is_some() || was_locked_out);
        if has_passed && self.ledger.edition() >= Edition::Fifth {
            Arc::make_mut(&mut self.administrators).end_tokens_of(name);
        }
    }

    /// An unidentified administrator writes to the directory only as a provider does: with an API
    /// token, which is from root, and as the only holder of `provision`.
    pub(super) fn admit_provisioner(&self, actor: &Actor) -> Result<(), Refusal> {
        let Actor { name, credential } = actor;
        let is_admitted = !self.administrators.contains(name)
            || self.directory.identify(name).is_some()
            || (matches!(credential, Credential::Token(_))
                && self.is_provider(name)
                && self.provisioners().all(|it| it == name));
        is_admitted.then_some(()).ok_or_else(|| Refusal::Unidentified(name.to_string()))
    }

    /// Only an operator may lock a provider out, or put it in a group, whose lock-out it would
    /// share, or deactivate a user who could be it. Anybody with `change` could otherwise stop her
    /// own deactivation.
    pub(super) fn spare_providers(&self, request: &Request<'_>) -> Result<(), Refusal> {
        if let [Op::AddPeople { users }] = &request.changes[..]
            && self.spells_a_provider(users)
        {
            return Err(Refusal::StopsProvider(0));
        }
        if self.administrators.rights(request.actor).is_none_or(|it| it.operate) {
            return Ok(());
        }
        let is_provider = |name: &str| self.is_provider(name);
        let one_is_unidentified = LazyCell::new(|| {
            self.provisioners().any(|it| is_provider(it) && self.directory.identify(it).is_none())
        });
        let stops_one = |change: &Op<'_>| match *change {
            Op::Suspend { subject } => {
                is_provider(subject) || also_covered(subject).is_some_and(|it| is_provider(&it))
            }
            Op::Join { subject, group } => {
                is_provider(subject) || (group == DEACTIVATED && *one_is_unidentified)
            }
            _ => false,
        };
        let index = request.changes.iter().position(stops_one);
        index.map_or(Ok(()), |index| Err(Refusal::StopsProvider(index)))
    }

    /// One who has not yet acted as a provider cannot begin from within a group. She may have been
    /// put there while she had other rights.
    fn is_provider(&self, name: &str) -> bool {
        self.administrators.rights(name).filter(|it| it.provision).is_some_and(|rights| {
            let is = self.directory.identify(name);
            let has_begun = is.is_some() || self.directory.is_sole_sender(name);
            is_provider(rights, is)
                && (has_begun || self.ledger.groups_of(name).next().is_none())
                && !self.directory.may_have_left(name)
        })
    }

    /// The holders of `provision`.
    pub(super) fn provisioners(&self) -> impl Iterator<Item = &Name> {
        self.administrators.all().filter(|(_, rights)| rights.provision).map(|(name, _)| name)
    }
}

/// Whether an administrator who `is` so, and has these rights, is a provider or could act as one.
fn is_provider(rights: &Rights, is: Option<InDirectory>) -> bool {
    rights.provision && is.map_or(!has_other_rights(rights), |it| it == InDirectory::Outside)
}

/// Whether there is any besides `provision`.
pub(super) fn has_other_rights(rights: &Rights) -> bool {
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
