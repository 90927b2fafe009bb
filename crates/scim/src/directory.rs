//! The users and groups as the provider has described them, at one position.

use std::collections::{BTreeMap, HashSet};
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use inforce_api::{Change, DEACTIVATED, Name, TypedId};
use inforce_ledger::{Edition, Ledger, Op};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::Value;
use xxhash_rust::xxh3::xxh3_64;

use crate::access::Access;
use crate::removals::{Entitlement, LastRemovals};
use crate::schema::{ACTIVE, EMAILS, EXTERNAL_ID, items};
use crate::{Error, Id, Kind, LogEntry, Object, Operation, PlainGroups, Revision};

/// Part of the log's state. A clone shares its memory, and costs next to nothing.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Directory {
    /// For each kind.
    records: [OrdMap<Id, Arc<Record>>; 2],
    /// By the [`key`] of their name, their `externalId` and each of their emails.
    by_key: OrdSet<(u64, Id)>,
    /// A group, then a member.
    members: OrdSet<(Id, Id)>,
    /// A member, then a group.
    groups: OrdSet<(Id, Id)>,
    removals: LastRemovals,
    /// By their subject alone. The log cannot use `by_key`: any number of users may share an email.
    #[serde(skip)]
    by_subject: OrdSet<(u64, Id)>,
    /// Keys `by_subject` at random, so that no names can be chosen to collide.
    #[serde(skip)]
    hasher: RandomState,
    /// Snapshots keep these apart from the rest, since those before the third edition lack them.
    #[serde(skip)]
    pub plain_groups: PlainGroups,
}

impl Serialize for Directory {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, to)
    }
}

impl<'de> Deserialize<'de> for Directory {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let mut directory = Self::deserialize(from)?;
        let records = directory.records.iter().flatten();
        let keys = records.map(|(&id, record)| (directory.subject_key(&record.subject), id));
        let mut keys: Vec<_> = keys.collect();
        keys.sort_unstable();
        directory.by_subject = keys.into_iter().collect();
        Ok(directory)
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Record {
    subject: Name,
    /// As JSON, which takes a fraction of the memory of a parsed object.
    attributes: Box<str>,
    pub(crate) created_unix_ms: u64,
    pub(crate) modified_unix_ms: u64,
}

/// A user or a group.
#[derive(Debug, Serialize, Deserialize)]
pub struct Resource {
    pub(crate) id: Id,
    pub(crate) record: Arc<Record>,
    pub(crate) members: Vec<Id>,
}

/// The result of an operation.
pub struct Provisioned {
    /// The directory after the operation.
    pub directory: Directory,
    /// What the ledger must apply at the same position.
    pub changes: Vec<Change>,
    /// What to reply with. A group is left out after a patch, since it may be huge.
    pub resource: Option<Resource>,
}

impl Directory {
    /// Judges an operation by the state just before it. A deactivation is never refused: if the
    /// rest of its request cannot be done, such as a rename to a name that is taken, it is done alone.
    pub fn apply(
        &self,
        operation: &Operation,
        ledger: &Ledger,
        is_administrator: &dyn Fn(&str) -> bool,
        entry: LogEntry,
    ) -> Result<Provisioned, Error> {
        let apply =
            |operation: &Operation| self.apply_whole(operation, ledger, is_administrator, entry);
        match (apply(operation), operation) {
            (Err(_), Operation::Revise(id, revision))
                if entry.edition >= Edition::Second && revision.active() == Some(false) =>
            {
                apply(&Operation::Revise(*id, Revision::deactivation()))
            }
            (outcome, _) => outcome,
        }
    }

    /// Whether `subject` is one of the provider's users.
    pub fn has_user(&self, subject: &str) -> bool {
        self.user(subject).is_some()
    }

    /// Whether a member of `name` would share a person's deactivation: `name` is one of the
    /// provider's users, or one that it has deleted or renamed.
    pub fn is_no_group(&self, name: &str, ledger: &Ledger, edition: Edition) -> bool {
        self.has_user(name)
            || (edition >= Edition::Third
                && !self.plain_groups.contains(name)
                && TypedId::of_subject(name).is_some_and(|it| it.kind == Kind::User.subject_type())
                && ledger.is_member(name, DEACTIVATED))
    }

    /// Takes note of an administrator's `changes`, which `ledger` has just applied.
    pub fn follow(&mut self, changes: &[Op<'_>], ledger: &Ledger, edition: Edition) {
        if edition >= Edition::Third {
            self.forget_vacated(changes);
            for change in changes {
                if let Op::Join { group, .. } = *change {
                    self.plain_groups.insert(group);
                }
            }
        }
        if edition >= Edition::Second {
            self.note_deactivations(changes, ledger);
        }
    }

    /// Forgets the users whose rename or deletion is being repeated by hand, as after a restore.
    /// Their names may be somebody else's by now, whom a request for the old id must not reach.
    fn forget_vacated(&mut self, changes: &[Op<'_>]) {
        for run in changes.windows(3) {
            // Exactly what `vacate` and `deactivate` write.
            if let [
                Op::RevokeAll { subject: vacated },
                Op::Suspend { subject: DEACTIVATED },
                Op::Join { subject, group: DEACTIVATED },
            ] = *run
                && vacated == subject
                && let Some((id, _)) = self.user(subject)
            {
                self.take(id);
                self.unlink(id);
            }
        }
    }

    /// Shows as inactive the users whom `changes` have deactivated. A provider that sends back what
    /// it read then lets nobody in.
    fn note_deactivations(&mut self, changes: &[Op<'_>], ledger: &Ledger) {
        let mut seen = HashSet::new();
        for change in changes {
            if let Op::Join { subject, group: DEACTIVATED } = *change
                && seen.insert(subject)
                && let Some((id, record)) = self.user(subject)
                && ledger.is_member(subject, DEACTIVATED)
            {
                let record = record.deactivated();
                self.records[Kind::User as usize].insert(id, record.into());
            }
        }
    }

    fn user(&self, subject: &str) -> Option<(Id, &Record)> {
        self.named(Kind::User, subject).find(|it| *it.1.subject == *subject)
    }

    /// The resources whose subject this is, without regard to ASCII case.
    fn named(&self, kind: Kind, subject: &str) -> impl Iterator<Item = (Id, &Record)> {
        let ids =
            paired(&self.by_subject, self.subject_key(subject)).filter(move |id| id.kind == kind);
        let records = ids.filter_map(|id| Some((id, &**self.record(id)?)));
        records.filter(move |it| it.1.subject.eq_ignore_ascii_case(subject))
    }

    fn subject_key(&self, subject: &str) -> u64 {
        self.hasher.hash_one(subject.to_ascii_lowercase())
    }

    fn apply_whole(
        &self,
        operation: &Operation,
        ledger: &Ledger,
        is_administrator: &dyn Fn(&str) -> bool,
        entry: LogEntry,
    ) -> Result<Provisioned, Error> {
        let (mut directory, mut access) =
            (self.clone(), Access::new(ledger, is_administrator, entry.edition));
        let resource = match *operation {
            Operation::Create(id, ref revision) | Operation::Revise(id, ref revision) => {
                if matches!(operation, Operation::Revise(..)) {
                    self.record(id).ok_or(Error::NotFound)?;
                }
                directory.revise(id, revision, entry, &mut access)?;
                let is_shown = revision.is_whole || id.kind == Kind::User;
                is_shown.then(|| directory.resource(id, true)).flatten()
            }
            Operation::Delete(id) => directory.delete(id, entry, &mut access).map(|()| None)?,
        };
        Ok(Provisioned { directory, changes: access.finish(), resource })
    }

    pub(crate) fn resource(&self, id: Id, with_members: bool) -> Option<Resource> {
        let members = if with_members { paired(&self.members, id).collect() } else { Vec::new() };
        Some(Resource { id, record: self.record(id)?.clone(), members })
    }

    pub(crate) fn record(&self, id: Id) -> Option<&Arc<Record>> {
        self.all(id.kind).get(&id)
    }

    pub(crate) fn all(&self, kind: Kind) -> &OrdMap<Id, Arc<Record>> {
        &self.records[kind as usize]
    }

    /// Every resource whose name, `externalId` or email is `text`, and now and then some other.
    pub(crate) fn called(&self, kind: Kind, text: &str) -> impl Iterator<Item = Id> {
        paired(&self.by_key, key(text)).filter(move |id| id.kind == kind)
    }

    pub(crate) fn has_member(&self, group: Id, member: Id) -> bool {
        self.members.contains(&(group, member))
    }

    fn revise(
        &mut self,
        id: Id,
        revision: &Revision,
        entry: LogEntry,
        access: &mut Access<'_>,
    ) -> Result<(), Error> {
        let old = self.take(id);
        let mut attributes =
            revision.apply(old.as_deref().map(Record::attributes).unwrap_or_default())?;
        let subject = self.free_subject(id.kind, &attributes)?;
        let mut active = attributes.get(ACTIVE).and_then(Value::as_bool);
        let before = old.as_ref().map(|old| &old.subject);
        if before != Some(&subject) {
            self.adopt(id.kind, &subject, entry, access)?;
        }
        if id.kind == Kind::User && entry.edition >= Edition::Second {
            // The stored `active` may be older than the ledger's state, and so lets nobody in.
            let is_locked = before.is_some_and(|it| access.is_deactivated(it))
                || access.withholds_access(&subject);
            if is_locked && revision.active().is_none() {
                active = Some(false);
                // RFC 7644 3.5.2.2: an attribute that a request removes is then unassigned.
                if !revision.mentions(ACTIVE) {
                    attributes.insert(ACTIVE.to_owned(), false.into());
                }
            }
        }
        let record = Record {
            subject: subject.clone(),
            attributes: Value::from(attributes).to_string().into(),
            created_unix_ms: old.as_ref().map_or(entry.unix_ms, |old| old.created_unix_ms),
            modified_unix_ms: entry.unix_ms,
        };
        self.by_key.extend(record.keys(id));
        self.by_subject.insert((self.subject_key(&subject), id));
        self.records[id.kind as usize].insert(id, record.into());

        let before = old.as_ref().map_or(&subject, |old| &old.subject);
        if *before != subject {
            access.rename(before, &subject)?;
        }
        if id.kind == Kind::Group {
            if entry.edition >= Edition::Second
                && *before != subject
                && access.is_deactivated(before)
            {
                access.deactivate(&subject)?;
            }
            return self.revise_members(id, revision, [before, &subject], entry, access);
        }
        let active = active.unwrap_or_else(|| old.is_none() || !access.is_deactivated(before));
        self.revise_login(active, [before, &subject], entry, access)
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
        if kind == Kind::User && entry.edition >= Edition::Second && access.is_reserved(name) {
            return Err(Error::Taken(kind.named_by().to_owned()));
        }
        if entry.edition >= Edition::Third && !access.is_handed_over(name) {
            let is_group = kind == Kind::Group;
            let guards_grants =
                self.plain_groups.contains(name) || (is_group && !entry.sender_may_change);
            if (guards_grants && access.holds_anything(name))
                || (is_group && (access.has_members(name) || access.is_object(name)))
            {
                return Err(Error::NotHandedOver(name.to_string()));
            }
            if access.bequeaths_access(name) {
                return Err(Error::bequeathed(name));
            }
        }
        self.plain_groups.remove(name);
        Ok(())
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
                self.removals.may_restore(Entitlement::Login(name), entry)?;
            }
        }
        if before != now {
            self.deactivate(before, entry, access)?;
        }
        if active { access.activate(now) } else { self.deactivate(now, entry, access) }
    }

    fn deactivate(
        &mut self,
        user: &Name,
        entry: LogEntry,
        access: &mut Access<'_>,
    ) -> Result<(), Error> {
        self.removals.record(Entitlement::Login(user), entry);
        access.deactivate(user)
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
        let earlier = self.removals.clone();
        if revision.clears_members {
            self.removals.record(Entitlement::Group(group), entry);
        }
        let cleared = paired(&self.members, group).take_while(|_| revision.clears_members);
        // The last word on each member counts.
        let wanted = cleared.map(|member| (member, false)).chain(revision.members.iter().copied());
        let wanted = BTreeMap::from_iter(wanted);
        let mut leaving = Vec::new();
        for (member, is_in) in wanted {
            let Some(record) = self.record(member).cloned() else { continue };
            let was_in = self.has_member(group, member);
            match (was_in, is_in) {
                (false, true) => {
                    earlier.may_restore(Entitlement::Group(group), entry)?;
                    earlier.may_restore(Entitlement::Membership(group, member), entry)?;
                    access.enroll(record.subject.clone(), now.clone())?;
                }
                (true, true) => continue,
                (_, false) => {
                    self.removals.record(Entitlement::Membership(group, member), entry);
                    leaving.push(record);
                }
            }
            if was_in != is_in {
                self.set_member(group, member, is_in);
            }
        }
        access.remove(leaving.iter().map(|record| record.subject.clone()), [before, now])
    }

    fn delete(&mut self, id: Id, entry: LogEntry, access: &mut Access<'_>) -> Result<(), Error> {
        let record = self.take(id).ok_or(Error::NotFound)?;
        match id.kind {
            Kind::User => {
                access.delete_tuples_on(&record.subject);
                access.vacate(&record.subject)?;
                self.deactivate(&record.subject, entry, access)?;
            }
            Kind::Group => access.disband(&record.subject)?,
        }
        self.unlink(id);
        Ok(())
    }

    fn unlink(&mut self, id: Id) {
        let (members, groups) = (self.members.clone(), self.groups.clone());
        paired(&members, id).for_each(|member| self.set_member(id, member, false));
        paired(&groups, id).for_each(|group| self.set_member(group, id, false));
    }

    /// The subject that these attributes name, unless another resource has it.
    fn free_subject(&self, kind: Kind, attributes: &Object) -> Result<Name, Error> {
        let name = attributes.get(kind.named_by()).and_then(Value::as_str).unwrap_or_default();
        let subject = TypedId { kind: kind.subject_type(), id: name }.subject();
        let subject = subject.map_err(|_| Error::Value(kind.named_by().to_owned()))?;
        if self.named(kind, &subject).next().is_some() {
            return Err(Error::Taken(kind.named_by().to_owned()));
        }
        Ok(subject)
    }

    fn take(&mut self, id: Id) -> Option<Arc<Record>> {
        let record = self.records[id.kind as usize].remove(&id)?;
        self.by_subject.remove(&(self.subject_key(&record.subject), id));
        for key in record.keys(id) {
            self.by_key.remove(&key);
        }
        Some(record)
    }

    fn set_member(&mut self, group: Id, member: Id, is_in: bool) {
        if is_in {
            self.members.insert((group, member));
            self.groups.insert((member, group));
        } else {
            self.members.remove(&(group, member));
            self.groups.remove(&(member, group));
        }
    }
}

impl Record {
    pub(crate) fn attributes(&self) -> Object {
        serde_json::from_str(&self.attributes).expect("it was written from an object")
    }

    /// Parsing 250,000 records would hold up the log. A quote within a string is escaped, so this
    /// text can only be the attribute.
    fn deactivated(&self) -> Self {
        let attributes = self.attributes.replace(r#""active":true"#, r#""active":false"#).into();
        Self { subject: self.subject.clone(), attributes, ..*self }
    }

    fn keys(&self, id: Id) -> Vec<(u64, Id)> {
        let attributes = self.attributes();
        let names = [id.kind.named_by(), EXTERNAL_ID].map(|name| attributes.get(name));
        let emails = attributes.get(EMAILS).into_iter().flat_map(items).map(|it| it.get("value"));
        names
            .into_iter()
            .chain(emails)
            .filter_map(|text| text?.as_str())
            .map(|text| (key(text), id))
            .collect()
    }
}

fn key(text: &str) -> u64 {
    xxh3_64(text.to_ascii_lowercase().as_bytes())
}

/// The ids that are paired with `first`.
fn paired<T: Ord + Copy>(pairs: &OrdSet<(T, Id)>, first: T) -> impl Iterator<Item = Id> {
    pairs.range((first, *Id::ALL.start())..=(first, *Id::ALL.end())).map(|&(_, id)| id)
}
