//! Applies a provider's operation to the directory, and collects the changes that follow from it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use inforce_api::{Change, DEACTIVATED, Name, TypedId};
use inforce_ledger::{Edition, Ledger, Op, fold_subject};
use serde_json::Value;

use super::{Directory, Record, Resource};
use crate::access::{Access, Staff};
use crate::removals::Entitlement;
use crate::schema::{ACTIVE, EXTERNAL_ID};
use crate::{Error, Id, Kind, LogEntry, Object, Operation, Revision};

/// The members that one entry takes out of a group without their being named. A group may have
/// millions, and each membership is in its member's own record.
pub const MAX_UNLISTED: usize = 50_000;

/// Any number of users may share an email. Beyond this many, one is taken to have it as an id too.
const MAX_NAMESAKES: usize = 100;

/// The result of an operation.
pub struct Provisioned {
    /// The directory after the operation.
    pub directory: Directory,
    /// What the ledger must apply at the same position.
    pub changes: Vec<Change>,
    /// What to reply with. A group is left out after a patch, since it may be huge.
    pub resource: Option<Resource>,
    /// Whether members are left to take out, so that the operation must be applied again.
    pub is_partial: bool,
}

impl Directory {
    /// Judges an operation by the state just before it. A deactivation is never refused: if the
    /// rest of its request cannot be done, such as a rename to a name that is taken, it is done alone.
    pub fn apply(
        &self,
        operation: &Operation,
        ledger: &Ledger,
        staff: Staff<'_>,
        entry: LogEntry,
    ) -> Result<Provisioned, Error> {
        let apply = |to: &Self, it: &Operation| to.apply_whole(it, ledger, staff, entry);
        let outcome = apply(self, operation)
            .or_else(|error| apply(self, &operation.deactivation().ok_or(error)?));
        self.reach_later_name(operation, outcome, ledger, apply)
    }

    fn apply_whole(
        &self,
        operation: &Operation,
        ledger: &Ledger,
        staff: Staff<'_>,
        entry: LogEntry,
    ) -> Result<Provisioned, Error> {
        let mut directory = self.clone();
        let mut access = Access::new(ledger, staff, entry.ignores_case);
        let resource = match *operation {
            Operation::Create(id, ref revision) | Operation::Revise(id, ref revision) => {
                if matches!(operation, Operation::Revise(..)) {
                    self.record(id).ok_or(Error::NotFound)?;
                }
                directory.revise(id, revision, entry, &mut access)?;
                let is_shown = (revision.is_whole && !access.is_partial) || id.kind == Kind::User;
                is_shown.then(|| directory.resource(id, true)).flatten()
            }
            Operation::Delete(id) => directory.delete(id, entry, &mut access).map(|()| None)?,
        };
        let is_partial = access.is_partial;
        let changes = access.finish();
        if ledger.first_to_await_copy(&Vec::from_iter(changes.iter().map(Op::from))).is_some() {
            return Err(Error::copying());
        }
        Ok(Provisioned { directory, changes, resource, is_partial })
    }

    fn revise(
        &mut self,
        id: Id,
        revision: &Revision,
        entry: LogEntry,
        access: &mut Access<'_>,
    ) -> Result<(), Error> {
        let old = self.set_aside(id);
        if revision.active().is_some() {
            self.deactivated_by_hand.remove(&id);
        }
        let attributes = old.as_deref().map(Record::attributes).unwrap_or_default();
        let old_administrator = self.administrator(&attributes, access);
        let mut attributes = revision.apply(attributes)?;
        let administrator = self.administrator(&attributes, access);
        let subject = self.free_subject(id.kind, &attributes, entry)?;
        let mut active = revision.active().or_else(|| attributes.get(ACTIVE)?.as_bool());
        let before = old.as_ref().map(|old| &old.subject);
        if before != Some(&subject) {
            if revision.pads_name {
                return Err(Error::Padded);
            }
            self.adopt(id.kind, &subject, entry, access)?;
        }
        let is_new_name = before.is_none_or(|it| !access.is_same_name(it, &subject));
        if is_new_name {
            access.leave_rows_behind(&subject, entry.unix_ms)?;
            self.adopt_spellings(id.kind, &subject, access)?;
        }
        // The stored `active` may be older than the ledger's state, and so lets nobody in.
        let is_unsaid = id.kind == Kind::User && revision.active().is_none();
        if is_unsaid && self.is_locked(before, &subject, is_new_name, access) {
            active = Some(false);
            // RFC 7644 3.5.2.2: an attribute that a request removes is then unassigned.
            if !revision.mentions(ACTIVE) {
                attributes.insert(ACTIVE.to_owned(), false.into());
            }
        }
        let record = Record {
            subject: subject.clone(),
            attributes: Value::from(attributes).to_string().into(),
            created_unix_ms: old.as_ref().map_or(entry.unix_ms, |old| old.created_unix_ms),
            modified_unix_ms: entry.unix_ms,
        };
        self.put_back(id, old.as_deref(), record);

        let before = old.as_ref().map_or(&subject, |old| &old.subject);
        let active = active.unwrap_or_else(|| old.is_none() || !access.is_deactivated(before));
        if *before != subject {
            self.rename(id.kind, [before, &subject], !active, access)?;
        }
        if id.kind == Kind::Group {
            if *before != subject {
                access.give_up(before);
                if access.is_deactivated(before) {
                    access.deactivate(&subject);
                }
            }
            return self.revise_members(id, revision, [before, &subject], entry, access);
        }
        self.revise_login(active, [before, &subject], entry, access)?;
        if !active {
            self.note_leaver(id, old.as_deref(), access);
        } else if is_new_name || revision.active().is_some() {
            self.activate_spellings(&subject, entry, access)?;
        }
        if *before != subject {
            self.keep_locked_out(before, id, access);
        }
        if let Some(name) = &old_administrator
            && old_administrator != administrator
            && (!active || access.is_deactivated(name))
        {
            self.keep_locked_out(name, id, access);
        }
        if revision.active() == Some(true) {
            let follows_login = administrator.as_ref().filter(|_| access.is_deactivated(before));
            self.activate_aliases((id, before), follows_login, entry, access)?;
        }
        revise_administrator(active, before, [old_administrator, administrator], access)
    }

    /// Lets back in the administrators who are this user, `except` one that comes back with her login.
    /// She may have another `externalId` by now, or have been let in by hand.
    fn activate_aliases(
        &self,
        (id, user): (Id, &Name),
        except: Option<&Name>,
        entry: LogEntry,
        access: &mut Access<'_>,
    ) -> Result<(), Error> {
        if access.ledger.edition() < Edition::Third {
            return Ok(());
        }
        for name in self.deactivated_aliases(id, access).iter().filter(|&it| Some(it) != except) {
            self.may_restore(Entitlement::Login(user), entry)?;
            access.activate(name)?;
        }
        Ok(())
    }

    fn is_locked(
        &self,
        before: Option<&Name>,
        now: &Name,
        is_new_name: bool,
        access: &Access<'_>,
    ) -> bool {
        let others = || self.other_spellings(Kind::User, now, access);
        before.is_some_and(|it| access.is_deactivated(it))
            || access.withholds_access(now)
            || (is_new_name && others().iter().any(|it| access.withholds_access(it)))
    }

    /// The administrator who is appointed under a user's `externalId`. That is what most providers
    /// put in a token's `sub`. A name that is another user's goes by that user's word instead.
    fn administrator(&self, user: &Object, access: &Access<'_>) -> Option<Name> {
        let name = user.get(EXTERNAL_ID)?.as_str()?;
        let is_own_name = user.get(Kind::User.named_by()).is_some_and(|it| it == name);
        let is_alias = access.is_administrator(name) && !is_own_name && !self.has_user(name);
        is_alias.then(|| Name::new(name).ok())?
    }

    /// Whether `name` is the `externalId` of a deactivated user, and would not be locked out with her.
    pub fn is_alias_of_deactivated(&self, name: &str, ledger: &Ledger) -> bool {
        !ledger.is_member(name, DEACTIVATED)
            && self.known_as(name).any(|user| ledger.is_member(user, DEACTIVATED))
    }

    /// The subjects of the users whose `externalId` is `name`, unless that is a user's own name.
    pub(super) fn known_as<'a>(&'a self, name: &'a str) -> impl Iterator<Item = &'a Name> {
        self.with_external_id(name).filter(|_| !self.has_user(name))
    }

    pub(super) fn with_external_id<'a>(&'a self, name: &'a str) -> impl Iterator<Item = &'a Name> {
        let ids = self.called(Kind::User, name).take(MAX_NAMESAKES);
        let users = ids.filter_map(|id| self.record(id));
        users.filter(move |it| it.has_external_id(name)).map(|it| &it.subject)
    }

    /// Suspends an administrator whose name `leaver` gives up, if it is another user's `externalId`.
    /// That user's next activation would otherwise end the deactivation.
    fn keep_locked_out(&self, name: &Name, leaver: Id, access: &mut Access<'_>) {
        let has_id = |user: &Arc<Record>| {
            user.attributes().get(EXTERNAL_ID).is_some_and(|it| it == name.as_str())
        };
        let mut others = self.called(Kind::User, name).filter(|&it| it != leaver);
        if access.is_administrator(name)
            && (others.by_ref().take(MAX_NAMESAKES).filter_map(|it| self.record(it)).any(has_id)
                || others.next().is_some())
        {
            access.suspend(name);
        }
    }

    /// Takes a name that the model may know already, unless it is an administrator's group.
    ///
    /// A user may take a name that has never had a member. Refusing would leave the person unknown
    /// to the directory, and so out of the reach of their deactivation.
    fn adopt(
        &mut self,
        kind: Kind,
        name: &Name,
        entry: LogEntry,
        access: &Access<'_>,
    ) -> Result<(), Error> {
        if kind == Kind::User && access.is_reserved(name) {
            return Err(Error::Taken(kind.named_by().to_owned()));
        }
        if !access.is_handed_over(name)
            && self.needs_handover(kind, name, entry.sender_may_change, access)
        {
            return Err(Error::NotHandedOver(name.to_string()));
        }
        self.forget_plain_group(name);
        Ok(())
    }

    pub(super) fn needs_handover(
        &self,
        kind: Kind,
        name: &Name,
        sender_may_change: bool,
        access: &Access<'_>,
    ) -> bool {
        let is_group = kind == Kind::Group;
        let guards_grants = self.is_plain_group(name) || (is_group && !sender_may_change);
        (guards_grants && access.holds_anything(name))
            || (is_group && (access.has_members(name) || access.is_object(name)))
    }

    fn revise_login(
        &mut self,
        active: bool,
        [before, now]: [&Name; 2],
        entry: LogEntry,
        access: &mut Access<'_>,
    ) -> Result<(), Error> {
        if active {
            for name in [before, now].into_iter().filter(|name| access.is_deactivated(name)) {
                self.may_restore(Entitlement::Login(name), entry)?;
            }
        }
        if !access.is_same_name(before, now) {
            self.deactivate(before, entry, access);
        }
        if active {
            access.activate(now)?;
        } else {
            self.deactivate(now, entry, access);
        }
        Ok(())
    }

    fn deactivate(&mut self, user: &Name, entry: LogEntry, access: &mut Access<'_>) {
        self.record_removal(Entitlement::Login(user), entry);
        access.deactivate(user);
        if entry.ignores_case {
            self.record_removal(Entitlement::Login(&fold_subject(user)), entry);
            self.deactivate_spellings(user, access);
        }
    }

    /// Only a member who is new to the provider's list joins. So a provider that sends its whole
    /// list again does not bring back one whom an administrator has taken out.
    fn revise_members(
        &mut self,
        group: Id,
        revision: &Revision,
        [before, now]: [&Name; 2],
        entry: LogEntry,
        access: &mut Access<'_>,
    ) -> Result<(), Error> {
        let earlier = self.clone();
        let notes_any = access.ledger.edition() >= Edition::Third;
        let may_be_overtaken =
            !notes_any || earlier.may_restore(Entitlement::AnyMembership(group), entry).is_err();
        if revision.clears_members {
            self.record_removal(Entitlement::Group(group), entry);
        }
        // The last word on each member counts.
        let mut wanted = BTreeMap::from_iter(revision.members.iter().copied());
        let cleared = revision.clears_members.then(|| self.members(group)).into_iter().flatten();
        let spared = BTreeSet::from_iter(&revision.spared);
        let cleared = cleared.filter(|it| !wanted.contains_key(it) && !spared.contains(it));
        let most = access.most_removed();
        let cleared = Vec::from_iter(cleared.take(most).take_while(|_| access.pay()));
        access.is_partial = cleared.len() == most;
        wanted.extend(cleared.into_iter().map(|member| (member, false)));
        let mut leaving = Vec::new();
        for (member, is_in) in wanted {
            access.pay().then_some(()).ok_or(Error::TooMany)?;
            let Some(subject) = self.subject(member).cloned() else { continue };
            let was_in = self.has_member(group, member);
            match (was_in, is_in) {
                (false, true) => {
                    earlier.may_restore(Entitlement::Group(group), entry)?;
                    if may_be_overtaken {
                        earlier.may_restore(Entitlement::Membership(group, member), entry)?;
                    }
                    access.enroll(subject, now.clone())?;
                }
                (true, true) => continue,
                (_, false) => {
                    self.record_removal(Entitlement::Membership(group, member), entry);
                    leaving.extend(self.other_spellings(member.kind, &subject, access));
                    leaving.push(subject);
                }
            }
            if was_in != is_in {
                self.set_member(group, member, is_in);
            }
        }
        if notes_any && !leaving.is_empty() {
            self.record_removal(Entitlement::AnyMembership(group), entry);
        }
        for [before, now] in self.successions(Kind::Group, [before, now], access)? {
            access.remove(&leaving, [&before, &now]);
        }
        Ok(())
    }

    fn delete(&mut self, id: Id, entry: LogEntry, access: &mut Access<'_>) -> Result<(), Error> {
        if id.kind == Kind::Group && self.shrink(id, access) {
            return Ok(());
        }
        let subject = &self.record(id).ok_or(Error::NotFound)?.subject;
        access.offboard(subject);
        self.offboard_spellings(id.kind, subject, access);
        if access.is_partial {
            return Ok(());
        }
        let record = self.take(id).ok_or(Error::NotFound)?;
        match id.kind {
            Kind::User => {
                self.note_leaver(id, Some(&record), access);
                self.deactivate(&record.subject, entry, access);
                self.keep_locked_out(&record.subject, id, access);
                if let Some(administrator) = self.administrator(&record.attributes(), access) {
                    access.deactivate(&administrator);
                    self.keep_locked_out(&administrator, id, access);
                }
            }
            Kind::Group => {
                access.disband(&record.subject);
                access.give_up(&record.subject);
            }
        }
        self.unlink(id, access.ledger);
        Ok(())
    }

    /// If a group has too many members to be deleted at once, takes away all that it holds, and some
    /// of those members: first the provider's, and then those whom an administrator has put there.
    fn shrink(&mut self, group: Id, access: &mut Access<'_>) -> bool {
        let Some(record) = self.record(group).cloned() else { return false };
        let listed =
            Vec::from_iter(self.members(group).take(MAX_UNLISTED).take_while(|_| access.pay()));
        if listed.len() < MAX_UNLISTED && !access.has_members_from(&record.subject, MAX_UNLISTED) {
            return false;
        }
        let names = listed.iter().filter_map(|&member| self.subject(member).cloned());
        access.disband_partly(&record.subject, names.collect());
        listed.into_iter().for_each(|member| self.set_member(group, member, false));
        true
    }

    /// The subject that these attributes name, unless another resource has it.
    fn free_subject(
        &self,
        kind: Kind,
        attributes: &Object,
        entry: LogEntry,
    ) -> Result<Name, Error> {
        let name = attributes.get(kind.named_by()).and_then(Value::as_str).unwrap_or_default();
        // Its subject would be `user/NAME`, so a deactivation would miss the name that is checked.
        if kind == Kind::User && name.contains('/') {
            return Err(Error::Slash);
        }
        let subject = TypedId { kind: kind.subject_type(), id: name }.subject();
        let subject = subject.map_err(|_| Error::Value(kind.named_by().to_owned()))?;
        if self
            .named(kind, &subject)
            .any(|it| entry.ignores_case || it.1.eq_ignore_ascii_case(&subject))
        {
            return Err(Error::Taken(kind.named_by().to_owned()));
        }
        Ok(subject)
    }
}

/// Has the administrator whom `user` was before a request, and is now, follow her login.
fn revise_administrator(
    active: bool,
    user: &Name,
    [before, now]: [Option<Name>; 2],
    access: &mut Access<'_>,
) -> Result<(), Error> {
    let is_unchanged = before == now;
    // Or any user could take the id, and lock a group out or revive somebody who has left.
    let is_reserved = |it: &Name| access.is_deactivated(it) || access.has_members(it);
    if !is_unchanged && now.as_ref().is_some_and(is_reserved) {
        return Err(Error::Taken(EXTERNAL_ID.to_owned()));
    }
    if !active {
        let names = before.iter().chain(now.iter().filter(|_| !is_unchanged));
        names.for_each(|name| access.deactivate(name));
    } else if let Some(name) = now.filter(|_| access.is_deactivated(user)) {
        access.activate(&name)?;
    }
    Ok(())
}
