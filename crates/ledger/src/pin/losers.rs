//! Whose open sessions a request answers for, going by what it names and not by what it changed (L7).

use inforce_index::people::fold_subject;
use inforce_index::{Relation, Space};

use super::Pin;
use crate::suspensions::covered;
use crate::{Op, TupleKey};

impl Pin {
    /// Whether some of these `changes` are meant to take access away at `unix_ms`, or alter the rules.
    pub fn may_end_sessions(&self, changes: &[Op<'_>], unix_ms: u64) -> bool {
        changes.iter().any(|change| match *change {
            Op::DefineRole { .. }
            | Op::UnsetParent { .. }
            | Op::DeleteStore { .. }
            | Op::WriteModel { .. }
            | Op::RetireModel { .. }
            | Op::RollBackModel { .. }
            | Op::BindGroups { relation: None, .. } => true,
            _ => self.loser(change, unix_ms).is_some(),
        })
    }

    /// The folded names of the people whom the removals and lock-outs among `changes` are aimed at.
    /// There are none to give if one is aimed at a group, a userset or a link, and so at anybody.
    pub fn losers(&self, changes: &[Op<'_>], unix_ms: u64) -> Option<Vec<String>> {
        if changes.iter().any(|it| matches!(it, Op::UnsetParent { .. })) {
            return None;
        }
        changes.iter().filter_map(|it| self.loser(it, unix_ms)).map(|it| self.person(it)).collect()
    }

    fn loser<'a>(&self, change: &Op<'a>, unix_ms: u64) -> Option<&'a str> {
        match *change {
            Op::Revoke { grant } => Some(grant.subject),
            Op::Grant { grant, expires_unix_ms: Some(end) } if end <= unix_ms => {
                Some(grant.subject)
            }
            Op::RevokeAll { subject } | Op::Suspend { subject } | Op::Leave { subject, .. } => {
                Some(subject)
            }
            Op::DeleteTuple { tuple, .. } => Some(tuple.user),
            Op::WriteTuple { tuple, expires_unix_ms, tombstone, .. } => {
                let has_ended = tombstone || expires_unix_ms.is_some_and(|end| end <= unix_ms);
                (has_ended || self.is_block(tuple)).then_some(tuple.user)
            }
            _ => None,
        }
    }

    fn is_block(&self, tuple: TupleKey<'_>) -> bool {
        let home = self.stores.home(self.index.view(), tuple);
        home.is_some_and(|home| self.stores.labels[&home.label.0].is_block())
    }

    fn person(&self, subject: &str) -> Option<String> {
        let mut ids = covered(subject).filter_map(|it| self.index.view().id(Space::Subject, &it));
        let folded = fold_subject(subject);
        let is_group = folded.contains(':')
            || folded.starts_with("group/")
            || ids.any(|id| self.edges(Relation::Members, id).next().is_some());
        (!is_group).then(|| folded.into_owned())
    }
}
