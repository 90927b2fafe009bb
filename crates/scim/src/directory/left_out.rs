//! The users and groups that the provider created or renamed in the part of the log that a restore
//! has left out.
//!
//! The provider goes on using their ids. So the directory gives each the name in any [`Naming`] that
//! root repeats, and a lock-out of such an id reaches its last name in any case.

use std::collections::BTreeMap;
use std::sync::Arc;

use imbl::OrdMap;
use inforce_api::{DEACTIVATED, Name, TypedId};
use inforce_ledger::{Ledger, Op};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::omission::Named;
use super::{Aspect, Directory, Naming, Omission, Provisioned, Record, active_text};
use crate::access::{Access, Staff};
use crate::{Error, Id, Kind, Operation};

/// The users whose last name root has not repeated, and who are remembered past the release. The
/// mistake that was undone may have been to create millions.
const MAX_PASSED_OVER: usize = 100_000;

/// By their ids.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct LeftOut(pub(super) OrdMap<Id, Later>);

/// A resource as it was at the end of the archive.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Later {
    record: Arc<Record>,
    /// Its name in the state that was restored, if it existed.
    was: Option<Name>,
    /// Each name that it got since, and whether that was an administrator's group in that state.
    names: BTreeMap<Name, bool>,
    /// Whether the provider had deleted it by then, which may have been the mistake.
    is_deleted: bool,
    /// Whether a release has passed it over, so that no change is left to repeat.
    is_settled: bool,
}

impl Later {
    /// The mistake may have been to let the provider have the name.
    fn may_have(&self, kind: Kind, name: &Name, ledger: &Ledger) -> bool {
        let access = Access::new(ledger, Staff::NOBODY, true);
        self.names.get(name).is_some_and(|&is_anothers| !is_anothers || access.is_handed_over(name))
            && (kind == Kind::Group || !access.has_members(name))
    }

    fn record_called(&self, kind: Kind, name: Name) -> Record {
        let mut attributes = self.record.attributes();
        let plain = TypedId::of_subject(&name).map_or(name.as_str(), |it| it.id);
        attributes.insert(kind.named_by().to_owned(), plain.into());
        let attributes = Value::from(attributes).to_string().into();
        Record { subject: name, attributes, ..*self.record }
    }
}

impl Directory {
    /// Notes the names that were given after this directory, which is being restored.
    pub fn leave_out(&mut self, Omission { end, named }: Omission, ledger: &Ledger) {
        let access = Access::new(ledger, Staff::NOBODY, true);
        // The restore that began a hold knows more than the repeats within it show.
        for (id, named) in named.into_iter().filter(|it| end.unsettled(it.0).is_none()) {
            let Named { record, names } = named;
            let judge = |name: Name| {
                let is_anothers = self.named(id.kind, &name).next().is_none()
                    && self.needs_handover(id.kind, &name, true, &access);
                (name, is_anothers)
            };
            let later = Later {
                record: end.record(id).cloned().unwrap_or(record),
                was: self.unsettled(id).map_or(self.subject(id), |it| it.was.as_ref()).cloned(),
                names: names.into_iter().map(judge).collect(),
                is_deleted: end.record(id).is_none(),
                is_settled: false,
            };
            self.left_out.0.insert(id, later);
        }
    }

    /// Only a held cluster has any.
    fn unsettled(&self, id: Id) -> Option<&Later> {
        self.note(Aspect::Record(id));
        self.left_out.0.get(&id).filter(|it| !it.is_settled)
    }

    /// The resource that root's `changes` create or rename, and its new name.
    fn naming_in(&self, changes: &[Op<'_>], ledger: &Ledger) -> Option<(Id, Later, Name)> {
        let Naming { id, name } = changes.iter().rev().find_map(Naming::of)?;
        let later = self.unsettled(id)?;
        let name = Name::new(name).ok()?;
        let is_vacated = |old: &Name| {
            changes.iter().any(|it| matches!(*it, Op::RevokeAll { subject } if *subject == **old))
        };
        (self.subject(id).is_none_or(is_vacated) && later.may_have(id.kind, &name, ledger))
            .then(|| (id, later.clone(), name))
    }

    /// Creates or renames a resource, if root's `changes` repeat the request that did so. Whoever has
    /// the name gives way, since checks come under the names that the provider has given.
    pub(super) fn follow_naming(&mut self, changes: &[Op<'_>], ledger: &Ledger) {
        let Some((id, later, name)) = self.naming_in(changes, ledger) else { return };
        self.take(id);
        let holders = Vec::from_iter(self.named(id.kind, &name).map(|it| it.0));
        holders.iter().for_each(|&it| self.forget(it, ledger));
        self.take_in(id, &later.record_called(id.kind, name.clone()), changes, ledger);
        if !holders.is_empty() {
            self.list_memberships(id, &name, ledger);
        }
    }

    /// The record follows the ledger, to which the `changes` may have been applied or not.
    fn take_in(&mut self, id: Id, record: &Record, changes: &[Op<'_>], ledger: &Ledger) {
        let name = record.subject.as_str();
        let last_word = changes.iter().rev().find_map(|change| match *change {
            Op::Join { subject, group: DEACTIVATED } if subject == name => Some(false),
            Op::Leave { subject, group: DEACTIVATED } if subject == name => Some(true),
            _ => None,
        });
        let is_active = id.kind == Kind::Group
            || last_word.unwrap_or_else(|| !ledger.is_member(name, DEACTIVATED));
        if !is_active && !self.has_had_leaver {
            self.note_departure();
        }
        self.deactivated_by_hand.remove(&id);
        if !is_active && !record.attributes.contains(active_text(false)) {
            self.deactivated_by_hand.insert(id);
        }
        self.insert(id, record.with_active(is_active));
        self.forget_plain_group(name);
    }

    /// Extends the `outcome` of a deactivation or a deletion to the later name of its user.
    pub(super) fn reach_later_name(
        &self,
        operation: &Operation,
        outcome: Result<Provisioned, Error>,
        ledger: &Ledger,
        apply: impl Fn(&Self, &Operation) -> Result<Provisioned, Error>,
    ) -> Result<Provisioned, Error> {
        let (Operation::Revise(id, _) | Operation::Delete(id)) = *operation else { return outcome };
        let Some(later) = self.left_out.0.get(&id) else { return outcome };
        let is_missed = self.misses_last_name(id, later);
        let Some(deactivation) = operation.lock_out().filter(|_| is_missed) else {
            return outcome.map(|mut it| {
                if matches!(operation, Operation::Delete(_)) {
                    it.directory.left_out.0.remove(&id);
                }
                it
            });
        };
        let holders = self.named(id.kind, &later.record.subject).map(|it| it.0);
        let holders = Vec::from_iter(holders.filter(|it| *it != id));
        if !later.may_have(id.kind, &later.record.subject, ledger)
            || (later.is_settled && !holders.is_empty())
        {
            return outcome;
        }
        let (mut directory, mut changes) = match outcome {
            Ok(it) if !it.is_partial => (it.directory, it.changes),
            Err(Error::NotFound) => (self.clone(), Vec::new()),
            _ => return outcome,
        };
        let take = |&it: &Id| Some((it, directory.take(it)?));
        let aside = Vec::from_iter(holders.iter().chain([&id]).filter_map(take));
        directory.insert(id, Record::clone(&later.record));
        // Whoever has the name until root has repeated the changes loses nothing for good.
        let deletes = matches!(operation, Operation::Delete(_)) && holders.is_empty();
        let mut whole = apply(&directory, if deletes { operation } else { &deactivation })?;
        let record = whole.directory.take(id);
        whole.directory.set_later(id, record.map(|record| Later { record, ..later.clone() }));
        for (id, record) in aside {
            whole.directory.insert(id, Arc::unwrap_or_clone(record));
        }
        changes.append(&mut whole.changes);
        Ok(Provisioned { changes, ..whole })
    }

    pub(super) fn set_later(&mut self, id: Id, later: Option<Later>) {
        self.left_out.0.remove(&id);
        self.left_out.0.extend(later.map(|it| (id, it)));
    }

    fn misses_last_name(&self, id: Id, later: &Later) -> bool {
        id.kind == Kind::User
            && !later.is_deleted
            && self.subject(id) != Some(&later.record.subject)
    }

    /// The directory without those who have got their names during this hold.
    pub fn without_repeated(&self) -> Self {
        let mut directory = self.clone();
        for (&id, later) in &self.left_out.0 {
            if !later.is_settled && self.subject(id) != later.was.as_ref() {
                directory.take(id);
            }
        }
        directory
    }

    /// Keeps, at the end of a hold, only the last names that a lock-out would otherwise miss.
    pub fn settle_left_out(&mut self, ledger: &Ledger) {
        for (id, later) in std::mem::take(&mut self.left_out.0) {
            let name = &later.record.subject;
            let is_needed = ledger.knows_subject(name)
                || (self.subject(id).is_none() && self.left_out.0.len() < MAX_PASSED_OVER);
            if is_needed
                && self.misses_last_name(id, &later)
                && self.named(id.kind, name).next().is_none()
            {
                self.left_out.0.insert(id, Later { is_settled: true, ..later });
            }
        }
    }
}
