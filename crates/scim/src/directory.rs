//! The users and groups as the provider has described them, at one position.

mod administrators;
mod amendments;
mod aspects;
mod cost;
mod follow;
mod left_out;
mod omission;
mod people;
mod provision;
mod repeated;
mod runs;
mod spellings;

use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use inforce_api::{DEACTIVATED, Name, TypedId};
use inforce_ledger::{Ledger, Reading, deactivation_bytes, fold_case, fold_subject};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::Value;
use xxhash_rust::xxh3::xxh3_64;

use self::administrators::Stated;
pub use self::amendments::Amendment;
pub(crate) use self::aspects::Aspect;
pub use self::left_out::LeftOut;
pub use self::omission::{Naming, Omission, is_repeated_apart};
pub use self::provision::{MAX_UNLISTED, Provisioned};
use self::runs::{Runs, Start};
use crate::removals::LastRemovals;
use crate::schema::items;
use crate::{Id, Kind, Object, PlainGroups};

/// What a node needs for a record besides its text, for a key, and for a membership.
const RECORD_BYTES: usize = 256;
const KEY_BYTES: usize = 48;
const MEMBERSHIP_BYTES: usize = 96;

/// Resources, by some hash.
type Index = OrdSet<(u64, Id)>;

/// Part of the log's state. A clone shares its memory, and costs next to nothing.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Directory {
    /// For each kind.
    records: [OrdMap<Id, Arc<Record>>; 2],
    /// By the [`key`] of their name, their `externalId` and each of their emails.
    by_key: Index,
    /// A group, then a member.
    members: OrdSet<(Id, Id)>,
    /// A member, then a group.
    groups: OrdSet<(Id, Id)>,
    pub(crate) removals: LastRemovals,
    /// The users who are inactive only by an administrator's word, and not by the provider's.
    deactivated_by_hand: OrdSet<Id>,
    /// What their appointments said of administrators.
    administrators: OrdMap<Name, Stated>,
    /// Whether any user has ever been deactivated or deleted.
    has_had_leaver: bool,
    /// The unidentified administrator who has written to the directory, and has sent every
    /// deactivation and deletion so far.
    sole_sender: Option<Name>,
    /// By their subject alone. The log cannot use `by_key`: any number of users may share an email.
    #[serde(skip)]
    by_subject: Index,
    /// By the [`key`] of each folded email that is not ASCII, since that alone folds only ASCII.
    #[serde(skip)]
    by_folded_email: Index,
    /// Of `records`.
    #[serde(skip)]
    runs: [Runs; 2],
    /// While a resource is [revised](Self::set_aside), its keys stay and do not count.
    #[serde(skip)]
    set_aside: Option<Id>,
    /// Keys `by_subject` at random, so that no names can be chosen to collide.
    #[serde(skip)]
    hasher: RandomState,
    pub(crate) plain_groups: PlainGroups,
    /// What a restore has left out. A snapshot holds it apart, since earlier releases had none.
    #[serde(skip)]
    pub left_out: LeftOut,
    /// The sum of [`Record::bytes`].
    #[serde(skip)]
    record_bytes: usize,
    /// What deactivating every user could add to the state.
    #[serde(skip)]
    reserved_bytes: u64,
    /// The same for their folded spellings.
    #[serde(skip)]
    folded_bytes: u64,
    /// Only a copy on which a request is planned has one.
    #[serde(skip)]
    reading: Option<Arc<Reading>>,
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
        directory.runs = directory.records.each_ref().map(Runs::of);
        let records = directory.records.iter().flatten();
        directory.by_folded_email = records.flat_map(|(&id, it)| it.folded_emails(id)).collect();
        directory.record_bytes = directory.records.iter().flatten().map(|it| it.1.bytes()).sum();
        let users = directory.all(Kind::User).iter();
        directory.reserved_bytes = users.map(|(&id, user)| user.reserved_bytes(id)).sum();
        let users = directory.all(Kind::User).iter();
        directory.folded_bytes = users.map(|(&id, user)| user.folded_bytes(id)).sum();
        Ok(directory)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Record {
    subject: Name,
    /// As JSON, which takes a fraction of the memory of a parsed object.
    attributes: Box<str>,
    pub(crate) created_unix_ms: u64,
    pub(crate) modified_unix_ms: u64,
}

/// A user or a group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Resource {
    pub(crate) id: Id,
    pub(crate) record: Arc<Record>,
    pub(crate) members: Vec<Id>,
}

impl Directory {
    /// About how many bytes a node needs for it. It is the same on every node.
    pub fn size(&self) -> u64 {
        let indexes = self.by_key.len() * KEY_BYTES + self.members.len() * MEMBERSHIP_BYTES;
        (self.record_bytes + indexes) as u64
    }

    /// The room that the state must keep for deactivations. A name that it knows now counts too,
    /// since any revocation may be the last that mentions it.
    pub fn reserved_bytes(&self, ignores_case: bool) -> u64 {
        self.reserved_bytes + if ignores_case { self.folded_bytes } else { 0 }
    }

    /// Whether a provider has any user or group here, or has deleted a user.
    pub fn has_provider(&self) -> bool {
        self.is_in_use() || !self.all(Kind::Group).is_empty()
    }

    /// The subject of the user or the group that has this id.
    pub fn subject(&self, id: Id) -> Option<&Name> {
        self.note(Aspect::Subject(id));
        self.all(id.kind).get(&id).map(|record| &record.subject)
    }

    /// Whether `subject` is one of the provider's users.
    pub fn has_user(&self, subject: &str) -> bool {
        self.user(subject).is_some()
    }

    /// Whether the resource `id` has exactly this `name` already.
    pub fn is_named(&self, id: Id, name: &str) -> bool {
        let subject = TypedId { kind: id.kind.subject_type(), id: name }.subject();
        self.record(id).zip(subject.ok()).is_some_and(|(record, it)| record.subject == it)
    }

    /// Whether a member of `name` would share a person's deactivation: `name` is one of the
    /// provider's users, or one that it has deleted or renamed.
    pub fn is_no_group(&self, name: &str, ledger: &Ledger) -> bool {
        self.has_user(name)
            || (TypedId::of_subject(name).is_some_and(|it| it.kind == Kind::User.subject_type())
                && ledger.is_member(name, DEACTIVATED)
                && !self.is_plain_group(name))
    }

    fn user(&self, subject: &str) -> Option<(Id, &Name)> {
        self.named(Kind::User, subject).find(|it| **it.1 == *subject)
    }

    /// The resources whose subject this is, without regard to case.
    fn named(&self, kind: Kind, subject: &str) -> impl Iterator<Item = (Id, &Name)> {
        self.note(Aspect::Named(subject));
        let ids = self.keyed(&self.by_subject, kind, self.subject_key(subject));
        let subjects = ids.filter_map(|id| Some((id, self.subject(id)?)));
        subjects.filter(move |it| fold_case(it.1) == fold_case(subject))
    }

    fn keyed(&self, index: &Index, kind: Kind, key: u64) -> impl Iterator<Item = Id> {
        paired(index, key).filter(move |&id| id.kind == kind && Some(id) != self.set_aside)
    }

    fn subject_key(&self, subject: &str) -> u64 {
        self.hasher.hash_one(fold_case(subject))
    }

    pub(crate) fn resource(&self, id: Id, with_members: bool) -> Option<Resource> {
        let members = if with_members { self.members(id).collect() } else { Vec::new() };
        Some(Resource { id, record: self.record(id)?.clone(), members })
    }

    pub(crate) fn record(&self, id: Id) -> Option<&Arc<Record>> {
        self.note(Aspect::Record(id));
        self.all(id.kind).get(&id)
    }

    pub(crate) fn all(&self, kind: Kind) -> &OrdMap<Id, Arc<Record>> {
        &self.records[kind as usize]
    }

    /// The ids that have so many `before` them or more, and the steps that it took to find the first.
    pub(crate) fn ids_after(&self, kind: Kind, before: usize) -> (impl Iterator<Item = Id>, usize) {
        let mut steps = 0;
        let ids =
            self.runs[kind as usize].find(before).map(|Start { first, offset, runs_passed }| {
                let mut ids = self.all(kind).range(first..).map(|(&id, _)| id);
                steps = runs_passed + ids.by_ref().take(offset).count();
                ids
            });
        (ids.into_iter().flatten(), steps)
    }

    /// Every resource whose name, `externalId` or email is `text`, and now and then some other.
    pub(crate) fn called(&self, kind: Kind, text: &str) -> impl Iterator<Item = Id> {
        self.note(Aspect::Keyed(key(text)));
        self.keyed(&self.by_key, kind, key(text))
    }

    /// Every resource that has this email in any case, and now and then some other.
    pub(crate) fn with_email(&self, kind: Kind, email: &str) -> Vec<Id> {
        let folded = fold_case(email);
        let beyond_ascii = self.keyed(&self.by_folded_email, kind, key(&folded));
        self.called(kind, &folded).chain(beyond_ascii).collect()
    }

    /// The resources that have this name, in any case.
    pub(crate) fn with_name(&self, kind: Kind, name: &str) -> Vec<Id> {
        let Ok(subject) = TypedId { kind: kind.subject_type(), id: name }.subject() else {
            return Vec::new();
        };
        // Release 0.1 let 2 users differ only by case beyond ASCII, and a provider expects one.
        let exact = self.named(kind, &subject).find(|it| *it.1 == subject);
        exact.map_or_else(|| self.named(kind, &subject).map(|it| it.0).collect(), |it| vec![it.0])
    }

    pub(crate) fn members(&self, group: Id) -> impl Iterator<Item = Id> {
        self.note(Aspect::MembersOf(group));
        paired(&self.members, group)
    }

    pub(crate) fn has_member(&self, group: Id, member: Id) -> bool {
        self.note(Aspect::Membership(group, member));
        self.members.contains(&(group, member))
    }

    fn unlink(&mut self, id: Id, ledger: &Ledger) {
        self.note(Aspect::MembersOf(id));
        self.note(Aspect::GroupsOf(id));
        self.deactivated_by_hand.remove(&id);
        let members = self.members.clone();
        let groups = self.groups.clone();
        let below = paired(&members, id).map(|member| (id, member));
        let links = below.chain(paired(&groups, id).map(|group| (group, id)));
        for (group, member) in links.take_while(|_| ledger.pay_for_provider(1)) {
            self.set_member(group, member, false);
        }
    }

    fn insert(&mut self, id: Id, record: Record) {
        self.rekey(id, None, Some(&record));
        self.store(id, record);
    }

    /// To any reader this is the same as [taking](Self::take) the resource, which must then be
    /// [put back](Self::put_back). Most revisions keep every key, and so copy no part of any index.
    fn set_aside(&mut self, id: Id) -> Option<Arc<Record>> {
        assert!(self.set_aside.replace(id).is_none(), "one resource is revised at a time");
        self.unstore(id)
    }

    fn put_back(&mut self, id: Id, old: Option<&Record>, record: Record) {
        assert_eq!(self.set_aside.take(), Some(id));
        self.rekey(id, old, Some(&record));
        self.store(id, record);
    }

    fn rekey(&mut self, id: Id, old: Option<&Record>, new: Option<&Record>) {
        let keys = |record: Option<&Record>| {
            let subject = |it: &Record| vec![(self.subject_key(&it.subject), id)];
            record.map(|it| [it.keys(id), it.folded_emails(id), subject(it)]).unwrap_or_default()
        };
        let changes = keys(old).into_iter().zip(keys(new));
        let indexes = [&mut self.by_key, &mut self.by_folded_email, &mut self.by_subject];
        for (index, (old, new)) in indexes.into_iter().zip(changes).filter(|(_, it)| it.0 != it.1) {
            old.iter().for_each(|key| _ = index.remove(key));
            index.extend(new);
        }
    }

    fn store(&mut self, id: Id, record: Record) {
        self.record_bytes += record.bytes();
        self.reserved_bytes += record.reserved_bytes(id);
        self.folded_bytes += record.folded_bytes(id);
        let records = &mut self.records[id.kind as usize];
        let Some(old) = records.insert(id, record.into()) else {
            return self.runs[id.kind as usize].add(id, records);
        };
        self.record_bytes -= old.bytes();
        self.reserved_bytes -= old.reserved_bytes(id);
        self.folded_bytes -= old.folded_bytes(id);
    }

    fn take(&mut self, id: Id) -> Option<Arc<Record>> {
        self.unstore(id).inspect(|record| self.rekey(id, Some(record), None))
    }

    fn unstore(&mut self, id: Id) -> Option<Arc<Record>> {
        self.note(Aspect::Record(id));
        let record = self.records[id.kind as usize].remove(&id)?;
        self.runs[id.kind as usize].remove(id);
        self.record_bytes -= record.bytes();
        self.reserved_bytes -= record.reserved_bytes(id);
        self.folded_bytes -= record.folded_bytes(id);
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
    /// Its attributes, as JSON.
    pub(crate) fn text(&self) -> &str {
        &self.attributes
    }

    fn bytes(&self) -> usize {
        RECORD_BYTES + self.subject.len() + self.attributes.len()
    }

    fn reserved_bytes(&self, id: Id) -> u64 {
        if id.kind == Kind::User { deactivation_bytes(&self.subject) } else { 0 }
    }

    fn folded_bytes(&self, id: Id) -> u64 {
        let folded = fold_subject(&self.subject);
        if id.kind == Kind::User && *folded != *self.subject {
            deactivation_bytes(&folded)
        } else {
            0
        }
    }

    pub(crate) fn attributes(&self) -> Object {
        serde_json::from_str(&self.attributes).expect("it was written from an object")
    }

    /// Parsing 250,000 records would hold up the log. A quote within a string is escaped, so this
    /// text can only be the attribute.
    fn with_active(&self, active: bool) -> Self {
        let attributes = self.attributes.replace(active_text(!active), active_text(active)).into();
        Self { subject: self.subject.clone(), attributes, ..*self }
    }

    /// Parses only the one attribute, since this is asked for every request of an administrator.
    fn has_external_id(&self, id: &str) -> bool {
        self.attributes.split_once(r#""externalId":"#).is_some_and(|(_, value)| {
            let value = String::deserialize(&mut serde_json::Deserializer::from_str(value));
            value.is_ok_and(|it| it == id)
        })
    }

    fn folded_emails(&self, id: Id) -> Vec<(u64, Id)> {
        if self.attributes.is_ascii() {
            return Vec::new();
        }
        let Keyed { emails, .. } = self.keyed();
        let emails = items(&emails).iter();
        let texts = emails.filter_map(|it| it.get("value")?.as_str());
        texts.filter(|it| !it.is_ascii()).map(|it| (key(&fold_case(it)), id)).collect()
    }

    fn keyed(&self) -> Keyed {
        serde_json::from_str(&self.attributes).expect("it was written from an object")
    }

    fn keys(&self, id: Id) -> Vec<(u64, Id)> {
        let Keyed { user_name, display_name, external_id, emails } = self.keyed();
        let name = if id.kind == Kind::User { user_name } else { display_name };
        let emails = items(&emails).iter().filter_map(|it| it.get("value"));
        let texts = [&name, &external_id].into_iter().chain(emails).filter_map(Value::as_str);
        texts.map(|text| (key(text), id)).collect()
    }
}

/// The attributes that resources are found by. Passing over the rest allocates nothing.
#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
struct Keyed {
    user_name: Value,
    display_name: Value,
    external_id: Value,
    emails: Value,
}

fn active_text(active: bool) -> &'static str {
    if active { r#""active":true"# } else { r#""active":false"# }
}

fn key(text: &str) -> u64 {
    xxh3_64(text.to_ascii_lowercase().as_bytes())
}

/// The ids that are paired with `first`.
fn paired<T: Ord + Copy>(pairs: &OrdSet<(T, Id)>, first: T) -> impl Iterator<Item = Id> {
    pairs.range((first, *Id::ALL.start())..=(first, *Id::ALL.end())).map(|&(_, id)| id)
}
