//! What the provider did to the directory in the part of the log that a restore leaves out.
//!
//! Root repeats only changes to access, and those do not show who was created, renamed or taken off a
//! group's list. So each such request gets a [`Naming`] among its changes. The held
//! cluster's directory follows those that are repeated.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use inforce_api::{Change, Name};
use inforce_ledger::Op;

use super::amendments::{map_changes, set_changes};
use super::{Directory, Record};
use crate::{Id, Kind};

/// An id follows. Such a group has no members, so leaving it changes no access.
const LEFT_OUT: &str = "scim/left-out/";

/// Says that a request was the provider's, which resource it was for, and what name that had after it.
#[derive(Clone, Copy)]
pub struct Naming<'a> {
    /// The user or the group.
    pub id: Id,
    /// Its subject.
    pub name: &'a str,
}

impl<'a> Naming<'a> {
    /// What `change` says, if it is one.
    pub fn of(change: &Op<'a>) -> Option<Self> {
        let Op::Leave { subject, group } = *change else { return None };
        Some(Self { id: Id::parse(group.strip_prefix(LEFT_OUT)?)?, name: subject })
    }

    fn change(id: Id, name: &Name) -> Change {
        let group = Name::new(format!("{LEFT_OUT}{id}")).expect("an id is short");
        Change::Leave { subject: name.clone(), group }
    }
}

/// Whether root repeats this change of a provider's request in a second request. Only the provider may
/// change memberships and their tombstones in one.
pub fn is_repeated_apart(change: &Change) -> bool {
    matches!(change, Change::WriteTuple { object, .. } | Change::DeleteTuple { object, .. }
        if object.starts_with("group:"))
}

impl Directory {
    /// Whether one of the provider's users or groups has this subject, in any case.
    pub fn has_subject(&self, subject: &str) -> bool {
        [Kind::User, Kind::Group].into_iter().any(|it| self.named(it, subject).next().is_some())
    }

    /// The provider's own spelling of `subject`, if that is one of its users or groups.
    pub fn spelling_of(&self, subject: &str) -> Option<&Name> {
        [Kind::User, Kind::Group].into_iter().find_map(|it| Some(self.named(it, subject).next()?.1))
    }

    /// The [`Naming`] of the user or the group that has exactly this subject.
    pub fn naming_of(&self, subject: &str) -> Option<Change> {
        let mut all = [Kind::User, Kind::Group].into_iter().flat_map(|it| self.named(it, subject));
        all.find(|it| **it.1 == *subject).map(|(id, name)| Naming::change(id, name))
    }

    /// The name `before` and the name now of each user and group that has another.
    pub fn renames_since(&self, before: &Self) -> Vec<[Name; 2]> {
        let both = before.records.iter().zip(&self.records);
        let changed = both.flat_map(|(old, new)| map_changes(old, new));
        let names =
            changed.filter_map(|(id, it)| Some([before.subject(id)?.clone(), it?.subject.clone()]));
        names.filter(|[old, new]| old != new).collect()
    }
}

/// Follows a directory through the entries that are left out.
pub struct Omission {
    pub(super) end: Directory,
    pub(super) named: BTreeMap<Id, Named>,
}

/// A resource that those entries have created or renamed.
pub(super) struct Named {
    /// As of its last new name.
    pub(super) record: Arc<Record>,
    pub(super) names: BTreeSet<Name>,
}

impl Omission {
    /// Begins at the directory that is restored.
    pub fn after(restored: &Directory) -> Self {
        Self { end: restored.clone(), named: BTreeMap::new() }
    }

    /// The names that users were given, and that none has at the end.
    pub fn former_names(&self) -> Vec<Name> {
        let of_users = self.named.iter().filter(|it| it.0.kind == Kind::User);
        let names = of_users.flat_map(|it| &it.1.names);
        names.filter(|it| self.end.named(Kind::User, it).next().is_none()).cloned().collect()
    }

    /// Takes note of the directory after the next entry. If that is a provider's request, its changes
    /// need those that are returned.
    pub fn follow(&mut self, now: &Directory) -> Vec<Change> {
        let before = std::mem::replace(&mut self.end, now.clone());
        let mut subjects = BTreeMap::new();
        for (old, new) in before.records.iter().zip(&now.records) {
            for (id, record) in map_changes(old, new) {
                if let Some(record) = record.filter(|it| before.subject(id) != Some(&it.subject)) {
                    let mut names = self.named.remove(&id).map(|it| it.names).unwrap_or_default();
                    names.insert(record.subject.clone());
                    subjects.insert(id, record.subject.clone());
                    self.named.insert(id, Named { record, names });
                }
            }
        }
        // A member whom an administrator had taken out already has no `leave` in the request.
        let mut changes = Vec::new();
        for ((id, member), _) in set_changes(&before.members, &now.members).filter(|it| !it.1) {
            if let Some((group, member)) = now.subject(id).zip(now.subject(member)) {
                subjects.entry(id).or_insert_with(|| group.clone());
                changes.push(Change::Leave { subject: member.clone(), group: group.clone() });
            }
        }
        changes.extend(subjects.iter().map(|(&id, name)| Naming::change(id, name)));
        changes
    }
}
