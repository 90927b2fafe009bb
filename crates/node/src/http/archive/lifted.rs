//! H2: a hold does not end while a lock-out that it acknowledged stands undone.
//!
//! During a hold root repeats changes that the restore has left out. Those are older than any
//! lock-out that the hold has taken, but apply after it. Nothing marks a change as such a repeat, so
//! the lock-out must be the last word on its subject when the hold ends.

use std::collections::HashMap;

use inforce_api::{
    Administration, AuditEntry, AuditOutcome, AuditQuery, Change, DEACTIVATED, Name, PageSize,
    Problem, ProblemKind,
};
use inforce_audit::{ReadError, Reader};
use inforce_ledger::also_covered;
use inforce_scim::Operation;

/// The lock-outs that one refusal spells out.
const MAX_NAMED: usize = 100;

/// The ways to lock a subject out. Other changes undo each.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Lock {
    Suspension,
    Deactivation,
    Offboarding,
}

/// What the newest change that bears on a lock does to it.
#[derive(Clone, Copy, PartialEq, Eq)]
enum LastWord {
    /// It locks, or is the identity provider's own, or has been reported.
    Settled,
    Lifts,
}

/// Reads the entries of a hold, the newest first.
#[derive(Default)]
struct Review {
    last_words: HashMap<(Lock, String), LastWord>,
    lifted: Vec<Change>,
}

/// The lock-outs since the last restore that a later request has undone.
pub(super) fn lifted_lockouts(trail: &Reader) -> Result<Vec<Change>, ReadError> {
    // A longer page would read on past the restore, where the trail may lack segments.
    let limit = PageSize::try_from(1).expect("a page may have 1 row");
    let mut query = AuditQuery { limit, ..AuditQuery::default() };
    let mut review = Review::default();
    loop {
        let page = trail.search(&query)?;
        for entry in page.entries.iter().filter(|it| it.outcome == AuditOutcome::Applied) {
            match entry.administration {
                Some(Administration::Restore {}) => return Ok(review.lifted),
                Some(Administration::Release {}) => return Ok(Vec::new()),
                _ => review.read(entry),
            }
        }
        query.after = page.next;
        if page.next.is_none() {
            return Ok(review.lifted);
        }
    }
}

/// Refuses a release, unless nothing is `lifted`.
pub(super) fn admit_release(lifted: &[Change]) -> Result<(), Problem> {
    if lifted.is_empty() {
        return Ok(());
    }
    let named = &lifted[..lifted.len().min(MAX_NAMED)];
    let lines = named.iter().map(|it| serde_json::to_string(it).expect("a change suits JSON"));
    let why = format!(
        "later changes have undone {} of the lock-outs that this cluster took while it was held. \
         Give these to `inforce apply -`, and release again. If somebody is meant to be back, let \
         them in after the release:\n{}",
        lifted.len(),
        Vec::from_iter(lines).join("\n")
    );
    Err(Problem::new(ProblemKind::Conflict, why))
}

impl Review {
    fn read(&mut self, entry: &AuditEntry) {
        let is_providers = entry.reason.as_ref().is_some_and(|it| Operation::is_reason(it));
        // A lock-out among other changes is itself a repeat, which the next part of a file may end.
        let is_new = is_providers || entry.changes.iter().all(|it| locked(it).is_some());
        let lifting = if is_providers { LastWord::Settled } else { LastWord::Lifts };
        for change in entry.changes.iter().rev() {
            if let Some(lock) = locked(change) {
                let last_word = self.last_words.entry(lock).or_insert(LastWord::Settled);
                if is_new && *last_word == LastWord::Lifts {
                    *last_word = LastWord::Settled;
                    self.lifted.push(change.clone());
                }
            } else if let Some(lock) = lifted(change) {
                self.last_words.entry(lock).or_insert(lifting);
            }
        }
    }
}

fn locked(change: &Change) -> Option<(Lock, String)> {
    match change {
        Change::Suspend { subject } => Some((Lock::Suspension, subject_of(subject))),
        Change::RevokeAll { subject } => Some((Lock::Offboarding, subject_of(subject))),
        Change::Join { subject, group } if group.as_str() == DEACTIVATED => {
            Some((Lock::Deactivation, subject_of(subject)))
        }
        _ => None,
    }
}

fn lifted(change: &Change) -> Option<(Lock, String)> {
    match change {
        Change::Resume { subject } => Some((Lock::Suspension, subject_of(subject))),
        Change::Leave { subject, group } if group.as_str() == DEACTIVATED => {
            Some((Lock::Deactivation, subject_of(subject)))
        }
        Change::Grant { subject, .. } | Change::Join { subject, .. } => {
            Some((Lock::Offboarding, subject_of(subject)))
        }
        Change::WriteTuple { user, tombstone: false, .. } => {
            let object = user.split_once('#').map_or(user.as_str(), |(object, _)| object);
            Some((Lock::Offboarding, also_covered(object).unwrap_or(object.into()).into_owned()))
        }
        _ => None,
    }
}

/// One spelling for `user:ana` and `ana`.
fn subject_of(name: &Name) -> String {
    also_covered(name).unwrap_or(name.as_str().into()).into_owned()
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    /// The subjects of the lock-outs that `requests` leave undone. Each has its reason and changes.
    fn undone(requests: &[(&str, Value)]) -> Vec<String> {
        let mut review = Review::default();
        for (reason, changes) in requests.iter().rev() {
            let entry = json!({"position": 7, "time": "2030-01-01T00:00:00Z", "actor": "root",
                "reason": reason, "outcome": "applied", "changes": changes, "change_count": 0, "hash": ""});
            review.read(&serde_json::from_value(entry).unwrap());
        }
        review.lifted.iter().map(|it| locked(it).unwrap().1).collect()
    }

    fn on(op: &str, subject: &str) -> Value {
        json!({"op": op, "subject": subject})
    }

    #[test]
    fn a_tuple_undoes_an_offboarding_under_either_spelling() {
        let write = |user| json!({"op": "write_tuple", "store": "s", "user": user, "relation": "r", "object": "a:1"});
        let offboard = ["ana", "user:bo", "team/x", "cy"].map(|it| on("revoke_all", it));
        let file = ["user:ana", "user:bo", "team:x#member", "user:di"].map(write);
        let requests = [("left", json!(offboard)), ("file", json!(file))];
        assert_eq!(undone(&requests), ["team/x", "bo", "ana"]);
    }

    #[test]
    fn a_file_may_end_its_own_lockouts_and_the_provider_its_own() {
        let join = json!({"op": "join", "subject": "bo", "group": DEACTIVATED});
        let leave = json!({"op": "leave", "subject": "bo", "group": DEACTIVATED});
        let requests = [
            ("part 1", json!([on("suspend", "ana"), on("resume", "cy")])),
            ("part 2", json!([on("resume", "ana")])),
            ("SCIM: update 1", json!([join])),
            ("SCIM: update 1", json!([leave])),
        ];
        assert_eq!(undone(&requests), [""; 0]);
    }
}
