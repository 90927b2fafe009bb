//! Which user each administrator is, so that no deactivation misses anybody's rights.
//!
//! An administrator is the user whom her appointment names, or else the one whose `userName` or
//! `externalId` is her name. One who is neither, and was not said to be outside the directory, is
//! *unidentified*. She could be any user, so the first deactivation locks her out, unless she sent
//! it herself: a provider must not stop itself.

use inforce_api::{DEACTIVATED, InDirectory, Name};
use inforce_ledger::Ledger;
use serde::{Deserialize, Serialize};

use super::{Aspect, Directory, Record};
use crate::access::Access;
use crate::schema::EXTERNAL_ID;
use crate::{Id, Kind};

/// What an appointment said of its administrator, or her first write to the directory showed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Stated {
    /// By the id, which follows a rename, and never passes to the next holder of a name.
    User(Id),
    Outside,
}

impl Directory {
    fn stated(&self, name: &str) -> Option<&Stated> {
        self.note(Aspect::Administrator(name));
        self.administrators.get(name)
    }

    /// Whether the provider has sent any user, even if it has deleted them all since.
    pub fn is_in_use(&self) -> bool {
        self.has_had_leaver || !self.all(Kind::User).is_empty()
    }

    /// Whether some user may have been deactivated, deleted or renamed.
    pub fn may_have_leavers(&self, ledger: &Ledger) -> bool {
        self.is_in_use() && ledger.knows_subject(DEACTIVATED)
    }

    /// Whether the administrator `name` was said to be some user, even one who has been deleted since.
    pub fn is_stated_user(&self, name: &str) -> bool {
        matches!(self.stated(name), Some(Stated::User(_)))
    }

    /// Who the administrator `name` is, unless she is unidentified or her user has been deleted.
    pub fn identify(&self, name: &str) -> Option<InDirectory> {
        let stated = self.stated(name);
        let user = match stated {
            Some(&Stated::User(id)) => self.subject(id),
            _ => self.only_user_called(name),
        };
        let is_outside = stated == Some(&Stated::Outside);
        user.cloned().map(InDirectory::User).or(is_outside.then_some(InDirectory::Outside))
    }

    /// A name that is one user's `userName` and another's `externalId` could be either's.
    fn only_user_called<'a>(&'a self, name: &'a str) -> Option<&'a Name> {
        let mut by_external_id = self.with_external_id(name);
        let Some((_, user)) = self.user(name) else { return by_external_id.next() };
        by_external_id.all(|it| it == user).then_some(user)
    }

    /// Records who the administrator `name` is. It does nothing if there is no such user.
    pub fn state(&mut self, name: &Name, is: &InDirectory) {
        let stated = match is {
            InDirectory::User(user) => self.user(user).map(|(id, _)| Stated::User(id)),
            InDirectory::Outside => Some(Stated::Outside),
        };
        self.administrators.extend(stated.map(|it| (name.clone(), it)));
    }

    /// Keeps the administrator `sender` who she was `before` her request, or she could hand her
    /// `externalId` to a decoy. One who was unidentified is spared by her own request.
    pub fn note_sender(&mut self, sender: &Name, before: &Self) {
        if before.stated(sender).is_some() {
            return;
        }
        match before.only_user_called(sender).and_then(|it| before.user(it)) {
            Some((id, _)) => _ = self.administrators.insert(sender.clone(), Stated::User(id)),
            None => self.sole_sender = Some(sender.clone()),
        }
    }

    /// Whether nothing was said of the administrator `name`, and every departure so far has been at
    /// her own request.
    pub fn is_sole_sender(&self, name: &str) -> bool {
        self.sole_sender.as_deref() == Some(name) && self.stated(name).is_none()
    }

    /// Forgets who an administrator is, as when she is dismissed.
    pub fn dismiss(&mut self, name: &str) {
        self.administrators.remove(name);
        self.sole_sender.take_if(|it| it.as_str() == name);
    }

    /// Notes that somebody is deactivated or deleted, who could be any unidentified administrator.
    pub(super) fn note_departure(&mut self) {
        self.has_had_leaver = true;
        self.sole_sender = None;
    }

    /// Notes that the user `id`, who `was` so until now, is deactivated or deleted. An administrator
    /// who could be her or another is taken for her, or would be the other once she was gone.
    pub(super) fn note_leaver(&mut self, id: Id, was: Option<&Record>, access: &Access<'_>) {
        self.note_departure();
        let attributes = was.map(Record::attributes).unwrap_or_default();
        if let Some(name) = attributes.get(EXTERNAL_ID).and_then(|it| it.as_str())
            && access.is_administrator(name)
            && self.user(name).is_some_and(|(other, _)| other != id)
            && let Ok(name) = Name::new(name)
            && self.stated(&name).is_none()
        {
            self.administrators.insert(name, Stated::User(id));
        }
    }

    /// Whether the administrator `name` is locked out because she may be a user who has left.
    pub fn may_have_left(&self, name: &str) -> bool {
        let could_be_a_leaver = self.has_had_leaver && !self.is_sole_sender(name);
        (could_be_a_leaver || self.is_stated_user(name)) && self.identify(name).is_none()
    }

    /// The same, if nothing ties her to any particular user.
    pub fn is_only_suspected(&self, name: &str) -> bool {
        self.may_have_left(name) && !self.is_stated_user(name) && !self.has_user(name)
    }

    /// Whether the administrator `name` is locked out: under that name, or as any user whom she is
    /// or may be. She could otherwise end any lock-out that the provider had not made.
    pub fn locks_out(&self, name: &str, subject_is_locked_out: impl Fn(&str) -> bool) -> bool {
        let stated = match self.stated(name) {
            Some(&Stated::User(id)) => self.subject(id),
            _ => None,
        };
        subject_is_locked_out(name)
            || self.known_as(name).chain(stated).any(|user| subject_is_locked_out(user))
            || self.may_have_left(name)
    }
}
