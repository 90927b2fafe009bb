//! Gives the provider back the members and the reactivations that a restore has lost, when root
//! repeats them.

use std::collections::HashSet;

use inforce_api::{DEACTIVATED, Name};
use inforce_ledger::{Edition, Ledger, Op};

use super::{Directory, Naming};
use crate::{Id, Kind};

impl Directory {
    /// Lists whom root's `changes` to a held cluster leave in the provider's groups. A provider that
    /// replaces a group's members removes only those who are listed. It adds those who are not, so
    /// only its own removal takes somebody off the list.
    pub fn list_repeated_members(&mut self, changes: &[Op<'_>], ledger: &Ledger) {
        if ledger.edition() < Edition::Third {
            return;
        }
        let providers = changes.iter().rev().find_map(Naming::of).map(|it| it.name);
        let mut said = HashSet::new();
        for change in changes.iter().rev() {
            let (Op::Join { subject, group } | Op::Leave { subject, group }) = *change else {
                continue;
            };
            let is_in = matches!(change, Op::Join { .. });
            if !said.insert((subject, group)) {
                continue;
            }
            if !is_in && group == DEACTIVATED {
                self.show_as_active(subject);
            } else if (is_in || providers == Some(group))
                && let Some(group) = self.id_of(Kind::Group, group)
                && let Some(member) = self.member_id(subject)
            {
                self.set_member(group, member, is_in);
            }
        }
    }

    /// Or the provider's next change to the user would deactivate her again.
    fn show_as_active(&mut self, subject: &str) {
        if let Some(id) = self.id_of(Kind::User, subject)
            && let Some(record) = self.record(id).map(|it| it.with_active(true))
        {
            self.store(id, record);
            self.deactivated_by_hand.remove(&id);
        }
    }

    /// Lists the memberships that a resource takes over with the `name` of another.
    pub(super) fn list_memberships(&mut self, id: Id, name: &Name, ledger: &Ledger) {
        for group in ledger.groups_of(name) {
            if let Some(group) = self.id_of(Kind::Group, &group) {
                self.set_member(group, id, true);
            }
        }
        for member in ledger.members_of(name, usize::MAX).filter(|_| id.kind == Kind::Group) {
            if let Some(member) = self.member_id(&member) {
                self.set_member(id, member, true);
            }
        }
    }

    fn member_id(&self, subject: &str) -> Option<Id> {
        [Kind::User, Kind::Group].into_iter().find_map(|it| self.id_of(it, subject))
    }

    fn id_of(&self, kind: Kind, subject: &str) -> Option<Id> {
        Some(self.named(kind, subject).find(|it| **it.1 == *subject)?.0)
    }
}
