//! Gives the provider back the members that a restore has lost, when root repeats their joins.

use std::collections::HashSet;

use inforce_api::Name;
use inforce_ledger::{Edition, Ledger, Op};

use super::Directory;
use crate::{Id, Kind};

impl Directory {
    /// Lists whom root's `changes` to a held cluster leave in the provider's groups. A provider that
    /// replaces a group's members removes only those who are listed.
    pub fn list_repeated_members(&mut self, changes: &[Op<'_>], ledger: &Ledger) {
        if ledger.edition() < Edition::Third {
            return;
        }
        let mut left = HashSet::new();
        for change in changes.iter().rev() {
            match *change {
                Op::Leave { subject, group } => _ = left.insert((subject, group)),
                Op::Join { subject, group } if !left.contains(&(subject, group)) => {
                    if let Some(group) = self.id_of(Kind::Group, group)
                        && let Some(member) = self.member_id(subject)
                    {
                        self.set_member(group, member, true);
                    }
                }
                _ => {}
            }
        }
    }

    /// The same for a resource that the directory did not have when root repeated those changes.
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
