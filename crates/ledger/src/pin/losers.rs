//! Whose open sessions a request answers for, going by what it names and not by what it changed (L7).

use inforce_index::people::fold_subject;
use inforce_index::{Relation, Space};

use super::Pin;
use crate::Op;
use crate::suspensions::covered;

/// Whom a change takes access from.
enum Aim<'a> {
    Nobody,
    Subject(&'a str),
    /// It names nobody, but alters what checks answer.
    Anybody,
}

impl Pin {
    /// Whether some of these `changes` are meant to take access away at `unix_ms`, or alter the rules.
    pub fn may_end_sessions(&self, changes: &[Op<'_>], unix_ms: u64) -> bool {
        self.aims(changes, unix_ms).any(|it| !matches!(it, Aim::Nobody))
    }

    /// The folded names of the people whom the removals and lock-outs among `changes` are aimed at.
    /// There are none to give if one is aimed at a group, a userset, a link or the rules, and so at anybody.
    pub fn losers(&self, changes: &[Op<'_>], unix_ms: u64) -> Option<Vec<String>> {
        let people = self.aims(changes, unix_ms).filter_map(|aim| match aim {
            Aim::Nobody => None,
            Aim::Subject(subject) => Some(self.person(subject)),
            Aim::Anybody => Some(None),
        });
        people.collect()
    }

    fn aims<'a>(&self, changes: &[Op<'a>], unix_ms: u64) -> impl Iterator<Item = Aim<'a>> {
        let changes = changes.iter().zip(self.lead_to_barriers(changes));
        changes.map(move |(change, locks_out)| self.aim(change, locks_out, unix_ms))
    }

    /// It names every kind of change, so that a new one cannot go unjudged.
    fn aim<'a>(&self, change: &Op<'a>, locks_out: bool, unix_ms: u64) -> Aim<'a> {
        let has_passed = |end: Option<u64>| end.is_some_and(|end| end <= unix_ms);
        let only_if = |is_so, aim| if is_so { aim } else { Aim::Nobody };
        match *change {
            Op::Revoke { grant } => Aim::Subject(grant.subject),
            Op::Grant { grant, expires_unix_ms } => {
                only_if(has_passed(expires_unix_ms), Aim::Subject(grant.subject))
            }
            Op::RevokeAll { subject } | Op::Suspend { subject } | Op::Leave { subject, .. } => {
                Aim::Subject(subject)
            }
            Op::Join { subject, .. } => only_if(locks_out, Aim::Subject(subject)),
            Op::DeleteTuple { tuple, .. } => Aim::Subject(tuple.user),
            Op::WriteTuple { tuple, expires_unix_ms, tombstone, .. } => only_if(
                locks_out || tombstone || has_passed(expires_unix_ms),
                Aim::Subject(tuple.user),
            ),
            Op::UnsetParent { .. } => Aim::Anybody,
            Op::Bind { store, relation, .. }
            | Op::BindGroups { store, relation: Some(relation) } => {
                only_if(self.can_block_groups(store, relation), Aim::Anybody)
            }
            // A name that two stores have stands for neither.
            Op::CreateStore { name, .. } => {
                only_if(self.stores.called(name).nth(1).is_some(), Aim::Anybody)
            }
            Op::DefineRole { .. }
            | Op::DeleteStore { .. }
            | Op::WriteModel { .. }
            | Op::RetireModel { .. }
            | Op::RollBackModel { .. }
            | Op::BindGroups { relation: None, .. }
            | Op::Supply { .. }
            | Op::AddPeople { .. } => Aim::Anybody,
            // Only a store without a model can be closed.
            Op::Resume { .. } | Op::SetParent { .. } | Op::SetClosed { .. } => Aim::Nobody,
        }
    }

    fn can_block_groups(&self, store: &str, relation: &str) -> bool {
        let relation = format!("group#{relation}");
        self.stores.find(store).is_some_and(|store| {
            self.stores.labels_of(store, &relation).any(|id| self.stores.labels[&id].can_deny)
        })
    }

    fn person(&self, subject: &str) -> Option<String> {
        let mut ids = covered(subject).filter_map(|it| self.index.view().id(Space::Subject, &it));
        let folded = fold_subject(subject);
        let is_group = folded.contains([':', '/'])
            || ids.any(|id| self.edges(Relation::Members, id).next().is_some());
        (!is_group).then(|| folded.into_owned())
    }
}
