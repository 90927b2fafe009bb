//! Which user each administrator is, so that no deactivation misses anybody's rights.
//!
//! An administrator is the user whom her appointment names, or else the first whose `userName` or
//! `externalId` was her name. One who is neither, and was not said to be outside the directory, is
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
    /// The user who had her name first.
    Matched(Id),
    /// Release 0.2 had locked her out, as one whose user may have left, and kept no record of who that was.
    Lost,
}

impl Directory {
    fn stated(&self, name: &str) -> Option<&Stated> {
        self.note(Aspect::Administrator(name));
        let stated = self.administrators.get(name);
        // While the name is both that user's and another's, she could be either.
        stated.filter(|it| !matches!(it, &&Stated::Matched(id) if self.is_shared_by(id, name)))
    }

    fn is_shared_by(&self, user: Id, name: &str) -> bool {
        let own = self.subject(user);
        self.users_called(name).any(|it| Some(it) != own)
            && self.users_called(name).any(|it| Some(it) == own)
    }

    /// Whether the provider has sent any user, even if it has deleted them all since.
    pub fn is_in_use(&self) -> bool {
        self.has_had_leaver || !self.all(Kind::User).is_empty()
    }

    /// Whether some user may have been deactivated, deleted or renamed.
    pub fn may_have_leavers(&self, ledger: &Ledger) -> bool {
        self.is_in_use() && ledger.knows_subject(DEACTIVATED)
    }

    /// Whether the administrator `name` was said or found to be some user, even one who has been deleted since.
    pub fn is_stated_user(&self, name: &str) -> bool {
        matches!(self.stated(name), Some(Stated::User(_) | Stated::Matched(_)))
    }

    /// The user to whom the administrator `name` is tied, even if deleted, or who alone has that name.
    pub fn user_behind(&self, name: &str) -> Option<Id> {
        match self.stated(name) {
            Some(&(Stated::User(id) | Stated::Matched(id))) => Some(id),
            Some(Stated::Outside | Stated::Lost) => None,
            None => Some(self.user(self.only_user_called(name)?)?.0),
        }
    }

    /// Who the administrator `name` is, unless she is unidentified or her user has been deleted.
    pub fn identify(&self, name: &str) -> Option<InDirectory> {
        let stated = self.stated(name);
        let user = match stated {
            Some(&Stated::User(id)) => self.subject(id),
            Some(&Stated::Matched(id)) => {
                self.subject(id).filter(|&own| self.users_called(name).all(|it| it == own))
            }
            Some(Stated::Lost) => None,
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

    /// The users whose `userName`, in any case, or `externalId` is `name`.
    fn users_called<'a>(&'a self, name: &'a str) -> impl Iterator<Item = &'a Name> {
        let ids = self.with_name(Kind::User, name).into_iter();
        ids.filter_map(|id| self.subject(id)).chain(self.with_external_id(name))
    }

    /// Ties the administrator `name` to the one user who has that name, unless she is tied already. Her
    /// rights then end with that user, and never pass to the name's next holder.
    pub fn match_administrator(&mut self, name: &Name, is_provider: bool) {
        let is_free = match self.stated(name) {
            None => {
                !self.is_sole_sender(name)
                    && (!is_provider || self.only_user_called(name).is_some())
            }
            Some(stated) => *stated == Stated::Outside && !is_provider,
        };
        let only_user = || {
            let mut users = self.users_called(name);
            let first = users.next()?;
            users.all(|it| it == first).then(|| self.user(first))?
        };
        if let Some((id, _)) = is_free.then(only_user).flatten() {
            self.administrators.insert(name.clone(), Stated::Matched(id));
        }
    }

    /// Whether the administrator `name` was matched to a user who has gone, or whose name has passed to another.
    pub fn has_lost_match(&self, name: &str) -> bool {
        matches!(self.stated(name), Some(Stated::Matched(_))) && self.identify(name).is_none()
    }

    /// Keeps the administrator `name` locked out until she is appointed again, if she is so because
    /// her user may have left.
    pub fn keep_lost(&mut self, name: &Name) {
        if self.stated(name).is_none() && self.may_have_left(name) {
            self.administrators.insert(name.clone(), Stated::Lost);
        }
    }

    /// The `userName`s and `externalId`s that users have here, and did not have `before`.
    pub fn names_gained(&self, before: &Self) -> Vec<String> {
        let names = |directory: &Self, id| {
            let keyed = directory.record(id).map(|it| it.keyed()).unwrap_or_default();
            [keyed.user_name, keyed.external_id].map(|it| it.as_str().map(str::to_owned))
        };
        let pairs = self
            .users_unlike(before)
            .flat_map(|id| names(self, id).into_iter().zip(names(before, id)));
        pairs.filter(|(new, old)| new != old).filter_map(|(new, _)| new).collect()
    }

    /// Records who the administrator `name` is. It does nothing if there is no such user.
    pub fn state(&mut self, name: &Name, is: &InDirectory) {
        let stated = match is {
            InDirectory::User(user) => self.user(user).map(|(id, _)| Stated::User(id)),
            // One who has had a user's name counts as that user all the same.
            InDirectory::Outside if matches!(self.stated(name), Some(Stated::Matched(_))) => None,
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

    /// The deactivated administrators who are the user `id` and nobody else, under names that no user has had.
    pub(super) fn deactivated_aliases(&self, id: Id, access: &Access<'_>) -> Vec<Name> {
        let is_hers =
            |it: &Stated| matches!(*it, Stated::User(user) | Stated::Matched(user) if user == id);
        let names = self.administrators.iter().filter(|it| is_hers(it.1)).map(|it| it.0);
        let is_alias = |name: &&Name| {
            self.stated(name).is_some()
                && !access.ledger.is_person(name)
                && self.users_called(name).all(|it| Some(it) == self.subject(id))
        };
        names.filter(is_alias).filter(|it| access.is_deactivated(it)).cloned().collect()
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
            Some(&(Stated::User(id) | Stated::Matched(id))) => self.subject(id),
            _ => None,
        };
        subject_is_locked_out(name)
            || self.known_as(name).chain(stated).any(|user| subject_is_locked_out(user))
            || self.may_have_left(name)
    }
}
