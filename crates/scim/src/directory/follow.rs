//! Keeps the directory in step with what administrators change by hand.

use std::collections::{HashMap, HashSet};

use inforce_api::{ADOPTABLE, DEACTIVATED};
use inforce_ledger::{Edition, Ledger, Op, fold_subject};

use super::{Directory, active_text};
use crate::{Id, Kind};

impl Directory {
    /// Takes note of an administrator's `changes`, which apply: of the groups that they give members,
    /// and of whom they deactivate or let back in.
    pub fn follow(&mut self, changes: &[Op<'_>], is_root: bool, ledger: &Ledger) {
        // The last word on each counts, since no `revoke_all` ends a deactivation.
        let deactivated =
            HashMap::<_, _>::from_iter(changes.iter().filter_map(|change| match *change {
                Op::Join { subject, group: DEACTIVATED } => Some((subject, true)),
                Op::Leave { subject, group: DEACTIVATED } => Some((subject, false)),
                _ => None,
            }));
        let of_root = if is_root { changes } else { &[] };
        self.follow_naming(of_root, ledger);
        self.follow_with(changes, of_root, ledger, &|it| deactivated[it]);
    }

    /// The same for some changes of a request that applied earlier, as release 0.2 staged it. `ahead`
    /// starts with them if they are root's, and is otherwise empty.
    pub fn follow_late(&mut self, changes: &[Op<'_>], ahead: &[Op<'_>], ledger: &Ledger) {
        self.follow_with(changes, ahead, ledger, &|it| ledger.is_member(it, DEACTIVATED));
    }

    fn follow_with(
        &mut self,
        changes: &[Op<'_>],
        of_root: &[Op<'_>],
        ledger: &Ledger,
        is_deactivated: &dyn Fn(&str) -> bool,
    ) {
        self.add_plain_groups(changes.iter().filter_map(|change| match *change {
            Op::Join { group, .. } => Some(group),
            _ => None,
        }));
        self.forget_vacated(of_root, ledger);
        if ledger.edition() >= Edition::Third {
            self.forget_given_up(of_root, ledger);
        }
        self.note_deactivations(changes, is_deactivated, ledger);
        self.note_reactivations(changes, is_deactivated, ledger);
    }

    /// Forgets the users whose rename or deletion is being repeated by hand, as after a restore.
    /// Their names may be somebody else's by now, whom a request for the old id must not reach.
    ///
    /// Only for root's `changes`, since a user who is forgotten can no longer be deactivated.
    fn forget_vacated(&mut self, changes: &[Op<'_>], ledger: &Ledger) {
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
                self.forget(id, ledger);
            }
        }
    }

    pub(super) fn forget(&mut self, id: Id, ledger: &Ledger) {
        if id.kind == Kind::User {
            self.note_departure();
        }
        self.take(id);
        self.unlink(id, ledger);
    }

    /// The same for groups. A provider's request for the old id would otherwise put people into
    /// whichever group has the name by now.
    fn forget_given_up(&mut self, changes: &[Op<'_>], ledger: &Ledger) {
        let mut vacated = HashSet::new();
        for change in changes {
            match *change {
                Op::RevokeAll { subject } if subject.contains('/') => _ = vacated.insert(subject),
                // What `vacate` and `give_up` write.
                Op::Leave { subject, group: ADOPTABLE } if vacated.contains(subject) => {
                    let own = self.named(Kind::Group, subject).find(|it| **it.1 == *subject);
                    if let Some((id, _)) = own {
                        self.forget(id, ledger);
                    }
                }
                _ => {}
            }
        }
    }

    /// The user who is locked out with `subject`.
    fn user_spelt(&self, subject: &str, ledger: &Ledger) -> Option<Id> {
        let folded = fold_subject(subject);
        let of_person =
            || self.named(Kind::User, &folded).next().filter(|_| ledger.is_person(subject));
        Some(self.user(subject).or_else(of_person)?.0)
    }

    /// Shows as inactive the users whom `changes` have deactivated. A provider that sends back what
    /// it read then lets nobody in.
    fn note_deactivations(
        &mut self,
        changes: &[Op<'_>],
        is_deactivated: &dyn Fn(&str) -> bool,
        ledger: &Ledger,
    ) {
        let mut seen = HashSet::new();
        for change in changes {
            let Op::Join { subject, group: DEACTIVATED } = *change else { continue };
            // An unidentified provider may have been first to deactivate or delete her own user.
            if self.has_had_leaver {
                self.note_departure();
            }
            if seen.insert(subject)
                && let Some(id) = self.user_spelt(subject, ledger)
                && let Some(record) = self.record(id)
                && is_deactivated(subject)
                && !record.attributes.contains(active_text(false))
            {
                let record = record.with_active(false);
                self.store(id, record);
                self.deactivated_by_hand.insert(id);
                self.note_departure();
            }
        }
    }

    /// Undoes that for those whom `changes` have let back in. Or a provider that sends only what
    /// differs would never deactivate them.
    fn note_reactivations(
        &mut self,
        changes: &[Op<'_>],
        is_deactivated: &dyn Fn(&str) -> bool,
        ledger: &Ledger,
    ) {
        for change in changes {
            if let Op::Leave { subject, group: DEACTIVATED } = *change
                && let Some(id) = self.user_spelt(subject, ledger)
                && let Some(record) = self.record(id)
                && self.deactivated_by_hand.contains(&id)
                && !is_deactivated(subject)
            {
                let record = record.with_active(true);
                self.store(id, record);
                self.deactivated_by_hand.remove(&id);
            }
        }
    }
}
