//! The users and groups that the provider created or renamed in the part of the log that a restore
//! has left out.
//!
//! The provider goes on using their ids, while root repeats only the changes to their access. So a
//! lock-out of such an id reaches the later name too, and the release takes in the records whose
//! changes root has repeated.

use std::collections::HashSet;
use std::sync::Arc;

use imbl::OrdMap;
use inforce_api::{DEACTIVATED, Name};
use inforce_ledger::Ledger;
use serde::{Deserialize, Serialize};

use super::{Directory, Provisioned, Record, active_text};
use crate::access::{Access, Staff};
use crate::{Error, Id, Kind, Operation};

/// The users whom no fact mentions, and who are remembered past the release. The mistake that was
/// undone may have been to create millions.
const MAX_UNMENTIONED: usize = 100_000;

/// By their ids.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct LeftOut(pub(super) OrdMap<Id, Later>);

/// A resource as it was at the end of the archive.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Later {
    record: Arc<Record>,
    /// Its name in the state that was restored, if it existed.
    was: Option<Name>,
    /// Whether its later name was an administrator's group in that state.
    needs_handover: bool,
    /// Whether a release has passed it over, so that no change is left to repeat.
    is_settled: bool,
}

impl Later {
    /// The mistake may have been to let the provider have the name.
    fn may_have_name(&self, kind: Kind, ledger: &Ledger) -> bool {
        let access = Access::new(ledger, Staff::NOBODY, true);
        let name = &self.record.subject;
        (!self.needs_handover || access.is_handed_over(name))
            && (kind == Kind::Group || !access.has_members(name))
    }
}

impl Directory {
    /// Notes the names that the directory at the `end` of the archive has given since this one.
    /// A name that was `vacated` in between may have been given again to the resource that had it.
    pub fn leave_out(&mut self, end: &Self, vacated: &HashSet<Name>, ledger: &Ledger) {
        let access = Access::new(ledger, Staff::NOBODY, true);
        for (&id, record) in end.records.iter().flatten() {
            let name = &record.subject;
            let was = self.subject(id).cloned();
            if was.as_ref() != Some(name) || vacated.contains(name) {
                let needs_handover = self.named(id.kind, name).next().is_none()
                    && self.needs_handover(id.kind, name, true, &access);
                let later =
                    Later { record: record.clone(), was, needs_handover, is_settled: false };
                self.left_out.0.insert(id, later);
            }
        }
    }

    /// The old and the new name in each rename that was left out, unless the old one is still in use.
    pub fn left_out_renames(&self) -> impl Iterator<Item = [&Name; 2]> {
        let forgotten = self.left_out.0.iter().filter(|&(&id, _)| self.subject(id).is_none());
        forgotten
            .filter_map(|(_, it)| Some([it.was.as_ref()?, &it.record.subject]))
            .filter(|[old, new]| old != new)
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
        let is_missed = id.kind == Kind::User && self.subject(id) != Some(&later.record.subject);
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
        if !later.may_have_name(id.kind, ledger) || (later.is_settled && !holders.is_empty()) {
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

    /// Takes in, at the end of a hold, the resources whose creation or rename root has repeated.
    pub fn settle_left_out(&mut self, ledger: &Ledger) {
        for (id, later) in std::mem::take(&mut self.left_out.0) {
            let name = &later.record.subject;
            if self.subject(id).is_some()
                || self.named(id.kind, name).next().is_some()
                || !later.may_have_name(id.kind, ledger)
            {
                continue;
            }
            if !later.is_settled && (later.was.is_some() || ledger.knows_subject(name)) {
                self.take_in(id, &later.record, ledger);
            } else if id.kind == Kind::User && self.left_out.0.len() < MAX_UNMENTIONED {
                self.left_out.0.insert(id, Later { is_settled: true, ..later });
            }
        }
    }

    /// The record follows the ledger, since root may have repeated only some of its changes.
    fn take_in(&mut self, id: Id, record: &Record, ledger: &Ledger) {
        let is_active = id.kind == Kind::Group || !ledger.is_member(&record.subject, DEACTIVATED);
        if !is_active && !self.has_had_leaver {
            self.note_departure();
        }
        if !is_active && !record.attributes.contains(active_text(false)) {
            self.deactivated_by_hand.insert(id);
        }
        self.insert(id, record.with_active(is_active));
        self.forget_plain_group(&record.subject);
        self.list_memberships(id, &record.subject, ledger);
    }
}
