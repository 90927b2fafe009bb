//! G6: which small entries wait, so that a job whose plan has been spoilt gets done.
//!
//! A removal of facts never waits, and nothing waits for long. So this only makes it likely that the
//! next plan commits. A job ends because it makes only so many (G7).

use std::sync::Arc;

use foldhash::HashSet;
use inforce_ledger::{Op, Request};
use inforce_scim::Operation;
use xxhash_rust::xxh3::xxh3_64;

use super::Fork;
use crate::command::Command;

/// Tells which entries must wait for one job. Clones are cheap.
#[derive(Clone)]
pub struct Hold {
    /// It tells blocks from other tuples.
    fork: Arc<Fork>,
    /// The hashes of those whom the job's changes are about.
    subjects: Arc<HashSet<u64>>,
    /// Whether any change to a store or a model spoils its plan.
    minds_stores: bool,
    /// Whether what is about others waits too.
    pub(super) is_wide: bool,
}

fn subject_of(change: &Op<'_>) -> Option<u64> {
    let name = match *change {
        Op::Grant { grant, .. } | Op::Revoke { grant } => grant.subject,
        Op::RevokeAll { subject } | Op::Suspend { subject } | Op::Resume { subject } => subject,
        Op::Join { subject, .. } | Op::Leave { subject, .. } => subject,
        Op::SetParent { resource, .. } | Op::UnsetParent { resource, .. } => resource,
        Op::DefineRole { role, .. } => role,
        _ => change.tuple()?.user,
    };
    Some(xxh3_64(name.strip_prefix("user:").unwrap_or(name).as_bytes()))
}

impl Hold {
    pub(super) fn new(fork: Fork, changes: &[Op<'_>], minds_stores: bool) -> Self {
        let subjects = Arc::new(changes.iter().filter_map(subject_of).collect());
        Self { fork: fork.into(), subjects, minds_stores, is_wide: false }
    }

    /// Whether a small `entry` must wait.
    pub fn holds_back(&self, entry: &[u8]) -> bool {
        let is_wide = self.is_wide;
        let is_near =
            |change: &Op<'_>| subject_of(change).is_some_and(|it| self.subjects.contains(&it));
        let waits = |change: &Op<'_>| match change {
            // Tidying up must not starve an offboarding, for whose one entry lock-outs would wait.
            Op::RetireModel { .. } | Op::DeleteStore { .. } => self.minds_stores,
            _ => {
                (is_wide || is_near(change) || self.minds_stores && change.stands_alone())
                    && !self.fork.ledger().only_takes(change)
            }
        };
        match Command::decode(entry) {
            Ok((Command::Fueled(_), inner)) => self.holds_back(inner),
            Ok((Command::Write { .. }, rest)) => {
                Request::decode(rest).is_ok_and(|request| request.changes.iter().any(waits))
            }
            Ok((Command::Provision(_), rest)) => {
                is_wide && Operation::decode(rest).is_ok_and(|it| !it.is_protective())
            }
            _ => false,
        }
    }
}
