//! Gives the provider back the members that a restore has lost, when root repeats their joins.

use std::collections::HashSet;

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
                        && let Some(member) = [Kind::User, Kind::Group]
                            .into_iter()
                            .find_map(|it| self.id_of(it, subject))
                    {
                        self.set_member(group, member, true);
                    }
                }
                _ => {}
            }
        }
    }

    fn id_of(&self, kind: Kind, subject: &str) -> Option<Id> {
        Some(self.named(kind, subject).find(|it| **it.1 == *subject)?.0)
    }
}
